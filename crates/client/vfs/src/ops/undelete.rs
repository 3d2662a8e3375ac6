//! Runs `shoal undelete` with its caller's rights.

use std::sync::Arc;

use shoal_proto::level::Level;
use shoal_proto::{Errno, FileId};
use shoal_scan::ioctl::frame_into;
use shoal_scan::undelete::{Undelete, Wanted};

use super::scans::Feed;
use crate::fence::Fence;
use crate::ports::Capability;
use crate::request::Request;
use crate::superblock::Superblock;
use crate::types::Thread;

/// The work ends when the feed is dropped.
pub(super) async fn begin(
    sb: &Superblock,
    fence: Arc<Fence>,
    thread: Thread,
    dir: FileId,
    wanted: Wanted,
) -> Result<Feed, Errno> {
    let request = Request::begin(sb, thread).await?;
    if !sb.client.map().has_level(Level::FOUR) {
        return Err(Errno::Unsupported);
    }
    // The kernel checks none of these for an `ioctl`.
    let powers = [Capability::Administer, Capability::OverrideModes, Capability::ActAsOwner];
    if powers.into_iter().any(|it| request.is_confined_root(it)) {
        return Err(Errno::NotPermitted);
    }
    let user = sb.users.get(request.caller.uid);
    user.check_writable_mount(thread.id, dir)?;
    // The walk passes under other mounts.
    if !request.caller.is_root()
        && !sb.processes.has_only_writable_mounts(thread, user.is_trusted()).await
    {
        return Err(Errno::Denied);
    }
    let mut run = Undelete::new(&sb.client, &request.caller, user.listing_memory(), dir, wanted);
    Ok(Feed::spawn(|reader| async move {
        while !reader.is_closed()
            && let Some(outcomes) = fence.change(thread.id, run.next()).await?
        {
            let mut frames = Vec::new();
            outcomes.iter().for_each(|it| frame_into(it, &mut frames));
            if !frames.is_empty() {
                let _unless_closed = reader.send(Ok(frames.into())).await;
            }
        }
        Ok(())
    }))
}
