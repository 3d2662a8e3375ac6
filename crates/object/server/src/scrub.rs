//! Reads every fragment over and over, so that rot is mended before a second copy has it too.

use std::ops::Bound;
use std::time::Duration;

use shoal_proto::object::{Cursor, Part};
use tokio::time::{sleep, timeout};

use crate::pace::Chore;
use crate::server::Server;

/// Between two scrubs, unless configured.
pub const PAUSE: Duration = Duration::from_secs(300);
/// How long a server that has started may put off being caught up for the sake of its first scrub.
/// A small disk is thus proved whole, and a large one costs no more than this.
const VETTING: Duration = Duration::from_secs(10);
/// Once vetting is over. A full disk of 20 TB takes a week.
const BYTES_PER_SECOND: f64 = (32 << 20) as f64;

pub async fn run(server: &Server, pause: Duration) {
    let mut next = Bound::Unbounded;
    let vet = async {
        while let Some(part) = first_from(server, next) {
            _ = server.read_for(Chore::Repair, part).await;
            next = Bound::Excluded(part.into());
        }
    };
    _ = timeout(VETTING, vet).await;
    server.duties.lock().note_vetted();
    loop {
        while let Some(part) = first_from(server, next) {
            _ = server.read_for(Chore::Scrub, part).await;
            // The last resort against any garbage that the sweepers have missed.
            server.duties.lock().doubt([part.into()]);
            next = Bound::Excluded(part.into());
            let bytes = f64::from(part.object.fragment_bytes());
            sleep(Duration::from_secs_f64(bytes / BYTES_PER_SECOND)).await;
        }
        sleep(pause).await;
        next = Bound::Unbounded;
    }
}

fn first_from(server: &Server, from: Bound<Cursor>) -> Option<Part> {
    server.store.index().parts(from).next()
}
