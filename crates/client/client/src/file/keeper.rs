//! What a session has to do by the clock while it has files open.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shoal_proto::lock::{Generation, Releases};
use shoal_proto::meta::PAGE_ITEMS;
use shoal_proto::{FileId, HashMap};
use tokio::time::sleep;

use super::inode::OpenInode;
use super::table::Duties;
use crate::session_state::SessionState;

const TICK: Duration = Duration::from_secs(1);
/// The longest that a write stays unflushed, to the nearest tick.
const COMMIT_PERIOD: Duration = Duration::from_secs(30);

/// Runs until the last file is closed, and its shard has been told.
pub async fn keep(session_state: Arc<SessionState>) {
    loop {
        sleep(TICK).await;
        let duties = session_state.files.duties().filter(|_| !session_state.session.is_ended());
        let Some(Duties { open, closed }) = duties else { return };
        deregister(&session_state, closed);
        if open.iter().any(|inode| inode.is_held_at_rest()) {
            session_state.session.check_relay();
        }
        open.into_iter().for_each(|inode| tidy(&session_state, inode));
    }
}

/// If this is lost, the next to want one of the files has the shard ask.
fn deregister(session_state: &SessionState, closed: HashMap<FileId, Generation>) {
    let mut by_shard = BTreeMap::<_, Vec<_>>::new();
    closed.into_iter().for_each(|it| by_shard.entry(it.0.shard()).or_default().push(it));
    for (shard, files) in by_shard {
        for files in files.chunks(PAGE_ITEMS) {
            session_state.session.release(shard, Releases::Files(files.to_vec()));
        }
    }
}

fn tidy(session_state: &Arc<SessionState>, inode: Arc<OpenInode>) {
    if inode.failure().is_some() {
        let owner = session_state.clone();
        session_state.runtime.spawn(async move { inode.write_off(&owner).await });
    } else if let Some(lock) = inode.release_committed() {
        session_state.session.release(inode.file.shard(), Releases::WriteLock(lock));
    } else if inode
        .dirty_for(session_state.now())
        .is_some_and(|span| span + TICK / 2 >= COMMIT_PERIOD)
    {
        // In a task of its own, so that a shard without a leader holds up no other.
        session_state.runtime.spawn(async move {
            let _told_to_writers = inode.commit().await;
        });
    }
}
