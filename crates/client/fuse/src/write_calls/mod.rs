//! What the kernel leaves out of a write's request: that more of its call is to come, and the call's own
//! `RWF_APPEND` or `RWF_NOAPPEND`.
//!
//! The thread's registers tell both. We spare ourselves most of the look where neither can matter: for a request
//! that is not full, in a file that no other client has changed. Some calls stay *unseen*, such as those of
//! io_uring and of 32-bit programs. For those, [`ending`] finds the end, and [`append`] guards others' bytes.

mod append;
mod author;
mod ending;
mod intent;
mod seen;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use fuser::{FileHandle, INodeNo};
use futures_util::FutureExt;
use parking_lot::Mutex;
use shoal_client::{LongWrite, Manner};
use shoal_proto::{Errno, FileId, HashMap};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::calls::{LOOK_TIMEOUT, REQUEST_LIMITS, WATCH_PERIOD, has_left};
use crate::files::OpenFile;
use crate::threads::writes_one_buffer;
use crate::users::User;
use crate::volume::Volume;
pub use append::{AppendGuard, should_truncate};
pub use author::Changer;
use ending::Writer;
pub use ending::is_barrier;
use seen::Seen;

/// How soon we look again at a thread for whose unseen write somebody waits. It doubles with each look.
const FIRST_PAUSE: Duration = Duration::from_millis(1);

/// The mount's calls that are between two of their requests, by thread.
#[derive(Default)]
pub struct WriteCalls(Mutex<HashMap<u32, Call>>);

/// What each further request of a call has.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Sequel {
    pub handle: FileHandle,
    pub offset: u64,
    pub flags: i32,
}

pub struct Call {
    file: FileId,
    next: Sequel,
    sight: Sight,
    whole: LongWrite,
    _watch: AbortOnDropHandle<()>,
}

enum Sight {
    Seen {
        seen: Seen,
        called: Instant,
    },
    /// It may be several calls, each of which began where the last had ended.
    Unseen {
        may_be_append: bool,
    },
}

impl WriteCalls {
    /// The call that a request goes on with. Any other call of its thread has ended.
    pub fn resume(&self, thread: u32, request: Sequel) -> Option<Call> {
        self.0.lock().remove(&thread).filter(|call| call.next == request)
    }

    /// For one who has the kernel's inode locked alone.
    pub fn end_all_in(&self, file: FileId) {
        self.0.lock().retain(|_, call| call.file != file);
    }

    fn next_of(&self, thread: u32) -> Option<Sequel> {
        self.0.lock().get(&thread).map(|call| call.next)
    }

    /// Ends a call, unless it has come further meanwhile.
    fn end_before(&self, thread: u32, next: Sequel) {
        let mut calls = self.0.lock();
        if calls.get(&thread).is_some_and(|call| call.next == next) {
            calls.remove(&thread);
        }
    }
}

impl Call {
    /// When its first request came.
    pub fn called(&self) -> Option<Instant> {
        match self.sight {
            Sight::Seen { called, .. } => Some(called),
            Sight::Unseen { .. } => None,
        }
    }
}

/// One request of a call that `thread` is in.
pub struct WriteRequest<'a> {
    pub volume: &'a Arc<Volume>,
    pub handle: FileHandle,
    pub open: &'a OpenFile,
    pub user: Arc<User>,
    pub thread: u32,
    /// When the call began.
    pub called: Instant,
    pub offset: u64,
    pub bytes: &'a [u8],
    /// The descriptor's.
    pub flags: i32,
}

impl WriteRequest<'_> {
    /// `earlier` is the call, if this is not its first request.
    pub async fn serve(&self, earlier: Option<Call>) -> Result<(), Errno> {
        let outcome = self.write_piece(earlier).await;
        if self.thread == 0 {
            Box::pin(self.note_blind_outcome(outcome)).await;
        }
        outcome
    }

    async fn write_piece(&self, earlier: Option<Call>) -> Result<(), Errno> {
        let unfinished = match earlier {
            Some(call) => Box::pin(self.go_on(call)).await?,
            None if self.write_alone().await? => None,
            None => Box::pin(self.begin()).await?,
        };
        let Some(call) = unfinished else {
            return self.open.end_write(self.called, self.flags).await;
        };
        // Whatever then cuts the call short, the kernel tells its caller that these bytes are written.
        if self.flags & libc::O_DSYNC != 0 {
            self.open.file.save_pieces().await?;
        }
        self.volume.write_calls.0.lock().insert(self.thread, call);
        Ok(())
    }

    /// Writes a request that is all of its call and needs no look at its flags. Returns whether it is one.
    async fn write_alone(&self) -> Result<bool, Errno> {
        let (limits, len) = (*REQUEST_LIMITS, self.bytes.len());
        let is_all = || {
            !limits.may_cut_vector(len)
                || !limits.may_cut_buffer(len) && writes_one_buffer(self.thread)
        };
        if !self.is_well_placed() || !is_all() {
            return Ok(false);
        }
        match self.write(Manner::IfAlone, self.flags).await {
            Err(Errno::WouldBlock) => Ok(false),
            written => written.and(Ok(true)),
        }
    }

    /// Whether the request goes to the same bytes whatever its call's flags are. The kernel gives an append
    /// the offset at which it takes the file to end.
    fn is_well_placed(&self) -> bool {
        let may_append =
            || self.flags & libc::O_APPEND != 0 || self.open.kernel_size() == Some(self.offset);
        self.open.file.own_end().is_some_and(|end| end == self.offset || !may_append())
    }

    /// Writes a call's first request. Returns the call if more of it may come.
    async fn begin(&self) -> Result<Option<Call>, Errno> {
        let (thread, first, flags) = (self.thread, self.offset..self.end(), self.flags);
        match self.look(move || Seen::of(thread, first, flags)).await {
            Some(seen) => self.begin_seen(seen).await,
            None => self.begin_unseen().await,
        }
    }

    async fn begin_seen(&self, seen: Seen) -> Result<Option<Call>, Errno> {
        if seen.end <= self.end() {
            return self.write(Manner::Plain, seen.flags).await.and(Ok(None));
        }
        let (place, len) = (self.place(seen.flags), seen.end - self.offset);
        let whole = self.open.file.begin_long_write(place, len).await?;
        let watch = self.watch_seen(&seen);
        self.go_on(self.new_call(Sight::Seen { seen, called: self.called }, whole, watch)).await
    }

    async fn begin_unseen(&self) -> Result<Option<Call>, Errno> {
        let (file, thread, len) = (&self.open.file, self.thread, self.bytes.len());
        let may_be_append = self.may_be_append().await;
        let mut unfinished = None;
        if REQUEST_LIMITS.may_cut_vector_of_pages(len)
            && !self.open.must_save(self.flags)
            && let Some(writer) = self.look(move || Writer::find(thread)).await
        {
            let whole = file.begin_open_ended_write(self.place(self.flags), len as u64).await?;
            let sight = Sight::Unseen { may_be_append: may_be_append && self.offset < file.size() };
            let watch = self.watch_unseen(writer, &whole);
            unfinished = self.go_on(self.new_call(sight, whole, watch)).await?;
        } else if may_be_append {
            let whole = file.begin_long_write(Some(self.offset), len as u64).await?;
            self.check_append().await?;
            self.write(Manner::PieceOf(&whole), self.flags).await?;
        } else {
            self.write(Manner::Plain, self.flags).await?;
        }
        // Or the kernel would take this write's end for the file's, and the next write for an append.
        if self.open.kernel_size() < Some(file.size()) {
            self.open.show_size().await?;
        }
        Ok(unfinished)
    }

    /// Writes one piece of `call`. Returns the call if more of it may come.
    async fn go_on(&self, mut call: Call) -> Result<Option<Call>, Errno> {
        let (limits, len, piece) =
            (*REQUEST_LIMITS, self.bytes.len(), Manner::PieceOf(&call.whole));
        let may_go_on = match &mut call.sight {
            Sight::Seen { seen, .. } => {
                self.write(piece, seen.flags).await?;
                self.end() < seen.end && (!seen.has_one_buffer() || limits.may_cut_buffer(len))
            }
            Sight::Unseen { may_be_append } => {
                call.whole.extend_to(self.end()).await;
                if *may_be_append {
                    *may_be_append = self.check_append().await?;
                }
                self.write(piece, self.flags).await?;
                // Any piece may be the last, so what must be saved before the call returns is saved now.
                limits.may_cut_vector_of_pages(len) && !self.open.must_save(self.flags)
            }
        };
        call.next.offset = self.end();
        Ok(may_go_on.then_some(call))
    }

    fn new_call(
        &self,
        sight: Sight,
        whole: LongWrite,
        watch: impl Future<Output = ()> + Send + 'static,
    ) -> Call {
        let next = Sequel { handle: self.handle, offset: self.offset, flags: self.flags };
        let _watch = AbortOnDropHandle::new(tokio::spawn(watch));
        Call { file: self.open.file.id(), next, sight, whole, _watch }
    }

    /// Ends a call that a fatal signal or a bad address has cut short, so that nobody waits for its rest.
    fn watch_seen(&self, &Seen { registers, .. }: &Seen) -> impl Future<Output = ()> + use<> {
        let (volume, user, thread) = (self.volume.clone(), self.user.clone(), self.thread);
        async move {
            loop {
                sleep(WATCH_PERIOD).await;
                if let Some(next) = volume.write_calls.next_of(thread)
                    && user.run_blocking(move || Some(has_left(thread, registers))).await
                        != Some(false)
                {
                    volume.write_calls.end_before(thread, next);
                }
            }
        }
    }

    /// Ends an unseen call once it is over. It sends no barrier until somebody waits for that.
    fn watch_unseen(
        &self,
        mut writer: Writer,
        whole: &LongWrite,
    ) -> impl Future<Output = ()> + use<> {
        let (volume, user, thread) = (self.volume.clone(), self.user.clone(), self.thread);
        let (inode, awaited) = (INodeNo(self.open.file.id().0), whole.awaited());
        async move {
            let (mut awaited, mut pause) = (pin!(awaited.fuse()), WATCH_PERIOD);
            loop {
                let is_newly_awaited = timeout(pause, &mut awaited).await.is_ok();
                pause = if is_newly_awaited { FIRST_PAUSE } else { WATCH_PERIOD.min(2 * pause) };
                if let Some(next) = volume.write_calls.next_of(thread) {
                    match user.run_blocking(move || writer.follow(next.offset)).await {
                        Some(followed) => writer = followed,
                        None => volume.write_calls.end_before(thread, next),
                    }
                }
                if is_newly_awaited && let Some(descriptor) = volume.descriptor(0, inode).await {
                    ending::send_barrier(descriptor);
                }
            }
        }
    }

    async fn look<T: Send + 'static>(
        &self,
        look: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Option<T> {
        timeout(LOOK_TIMEOUT, self.user.run_blocking(look)).await.ok()?
    }

    async fn write(&self, manner: Manner<'_>, flags: i32) -> Result<(), Errno> {
        self.open.write(manner, self.offset, self.bytes, flags).await
    }

    /// `None` for an append.
    fn place(&self, flags: i32) -> Option<u64> {
        (flags & libc::O_APPEND == 0).then_some(self.offset)
    }

    fn end(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }
}
