//! Lets a crowd's handshakes through only as fast as the server has time for them.
//!
//! One passes each time that the runtime has been round its other work. So what is already
//! connected, consensus above all, waits for a few handshakes and not for thousands, however little
//! CPU the server has.

use tokio::io::AsyncReadExt;
use tokio::sync::Mutex;
use tokio::task::yield_now;

use crate::{DialError, Stream};

#[derive(Default)]
pub(crate) struct Turnstile(Mutex<()>);

impl Turnstile {
    /// A dialer says nothing while it waits. One that hangs up leaves the line, at no further cost.
    pub async fn pass(&self, dialer: &mut dyn Stream) -> Result<(), DialError> {
        let turn = async {
            let _alone = self.0.lock().await;
            yield_now().await;
        };
        tokio::select! {
            biased;
            heard = dialer.read_u8() => Err(heard.map_or_else(DialError::Io, |_| DialError::Garbled)),
            () = turn => Ok(()),
        }
    }
}
