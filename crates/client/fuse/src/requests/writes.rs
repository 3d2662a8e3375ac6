//! Chooses where a write's bytes stay while it is served: in the kernel's request, or in a copy.

use fuser::ReplyWrite;
use shoal_vfs::{Ino, WriteRequest};

use super::admission::admit;
use crate::backlog::Payload;
use crate::dispatch::Dispatcher;
use crate::replies::errno;

/// From this size on, a write's bytes are worth a reader that stays with them, which spares them a copy.
const LENT_BYTES: u32 = 32 << 10;

pub fn serve(
    dispatcher: &Dispatcher,
    ino: Ino,
    write: WriteRequest,
    bytes: &[u8],
    reply: ReplyWrite,
) {
    let (vfs, thread, len) = (dispatcher.vfs(), write.thread, bytes.len() as u32);
    if let Err(refusal) = admit(thread.id) {
        return reply.error(errno(refusal));
    }
    let write = vfs.writes.begin(write);
    if len >= LENT_BYTES
        && !write.is_delayed()
        && let Some(reader) = dispatcher.spare_reader()
    {
        dispatcher.serve_in_place(reader, thread, reply, |vfs| async move {
            vfs.claim_inode(ino).await?;
            vfs.writes.write(write, std::future::ready(Ok(bytes))).await.and(Ok(len))
        });
    } else {
        let payload = Payload::take(vfs.user(thread.uid), &write, bytes);
        dispatcher.serve_thread(thread, reply, move |vfs| async move {
            vfs.claim_inode(ino).await?;
            vfs.writes.write(write, payload?.load()).await.and(Ok(len))
        });
    }
    dispatcher.affinity().after_request(Some(thread.id));
}
