//! The writes that are between two of their requests. Other clients wait for each, so each is watched until its
//! thread has left it, as it does without a word after a fatal signal or a bad address.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use shoal_client::LongWrite;
use shoal_proto::{FileId, HashMap};
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::open::OpenFile;
use crate::ports::{SeenWrite, Writer};
use crate::types::Handle;

/// How often a thread is made sure to be still in its call.
const WATCH_PERIOD: Duration = Duration::from_millis(100);
/// The same once somebody waits for an unseen write. It doubles with each look.
const FIRST_PAUSE: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Calls(Mutex<HashMap<Maker, Call>>);

/// Who is in a call.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Maker {
    Thread(u32),
    /// Threads outside the daemon's namespace of process ids have no number. But an append has its inode locked
    /// alone, so its file names it.
    Outsider(FileId),
}

/// A thread that cannot be looked at. A barrier or another call with the inode's lock shows its append's end.
/// Failing both, it has left once it has paused for longer than any long write may.
#[derive(Default)]
pub struct OutsideAppender(Mutex<Option<(u64, Instant)>>);

impl Writer for OutsideAppender {
    fn has_left(&self, offset: u64) -> BoxFuture<'_, bool> {
        let mut progress = self.0.lock();
        progress.take_if(|it| it.0 != offset);
        let (_, since) = progress.get_or_insert((offset, Instant::now()));
        Box::pin(std::future::ready(since.elapsed() > LongWrite::PIECE_TIMEOUT))
    }
}

impl Maker {
    pub fn new(thread: u32, file: FileId) -> Self {
        if thread == 0 { Self::Outsider(file) } else { Self::Thread(thread) }
    }
}

/// What each further request of a call has.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Sequel {
    pub handle: Handle,
    pub offset: u64,
    pub flags: i32,
}

pub struct Call {
    pub next: Sequel,
    pub sight: Sight,
    pub whole: LongWrite,
    file: FileId,
    _watch: AbortOnDropHandle<()>,
}

pub enum Sight {
    Seen {
        call: SeenWrite,
        began: Option<Instant>,
    },
    /// It may be several calls, each of which began where the last had ended.
    Unseen {
        may_be_append: bool,
        began: Option<Instant>,
    },
}

impl Call {
    /// When its first request came. Unseen calls count as one only while no object gets stored, or a long
    /// series of them would have no time left when it meets an outage.
    pub fn called(&self, last_stored: Option<Instant>) -> Option<Instant> {
        match self.sight {
            Sight::Seen { began, .. } => began,
            Sight::Unseen { began, .. } => began.filter(|_| began > last_stored),
        }
    }
}

impl Calls {
    /// A call whose `first` request has come through `open`.
    pub fn begin(
        self: &Arc<Self>,
        (maker, writer): (Maker, Arc<dyn Writer>),
        open: &OpenFile,
        first: Sequel,
        sight: Sight,
        whole: LongWrite,
    ) -> Call {
        // An unseen call may have ended with any request. The barrier that shows this is sent only once somebody
        // waits. But that one may hold the inode's lock, as an `fsync` does, so the thread is looked at too.
        let awaited = matches!(sight, Sight::Unseen { .. }).then(|| whole.awaited());
        let awaited = async {
            awaited.map_or(std::future::pending().left_future(), FutureExt::right_future).await
        };
        let (calls, inode) = (self.clone(), open.inode().clone());
        let watch = tokio::spawn(async move {
            let (mut awaited, mut pause) = (pin!(awaited.fuse()), WATCH_PERIOD);
            loop {
                let is_newly_awaited = timeout(pause, &mut awaited).await.is_ok();
                pause = if is_newly_awaited { FIRST_PAUSE } else { WATCH_PERIOD.min(2 * pause) };
                if let Some(next) = calls.next_of(maker)
                    && writer.has_left(next.offset).await
                {
                    calls.end_before(maker, next);
                }
                if is_newly_awaited {
                    inode.send_write_barrier().await;
                }
            }
        });
        Call {
            next: first,
            sight,
            whole,
            file: open.file().id(),
            _watch: AbortOnDropHandle::new(watch),
        }
    }

    pub fn suspend(&self, maker: Maker, call: Call) {
        self.0.lock().insert(maker, call);
    }

    /// The call that a request goes on with. Any other call of its thread has ended.
    pub fn resume(&self, maker: Maker, request: Sequel) -> Option<Call> {
        self.0.lock().remove(&maker).filter(|call| call.next == request)
    }

    /// For any other call that has got the inode's lock.
    pub fn end_outsiders(&self, file: FileId) {
        self.0.lock().remove(&Maker::Outsider(file));
    }

    pub fn end_all_in(&self, file: FileId) {
        self.0.lock().retain(|_, call| call.file != file);
    }

    fn next_of(&self, maker: Maker) -> Option<Sequel> {
        self.0.lock().get(&maker).map(|call| call.next)
    }

    /// Ends a call, unless it has come further meanwhile.
    fn end_before(&self, maker: Maker, next: Sequel) {
        let mut calls = self.0.lock();
        if calls.get(&maker).is_some_and(|call| call.next == next) {
            calls.remove(&maker);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_outsiders_append_may_pause_for_ten_seconds_after_each_request() {
        let appender = OutsideAppender::default();
        for offset in [1, 2] {
            assert!(!appender.has_left(offset).await);
            tokio::time::advance(Duration::from_secs(10)).await;
            assert!(!appender.has_left(offset).await);
        }
        tokio::time::advance(WATCH_PERIOD).await;
        assert!(appender.has_left(2).await);
    }
}
