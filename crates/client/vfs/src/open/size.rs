//! Changes the size that the kernel holds of an open inode, by a `stat` of the daemon's own, whose end it sees.
//! Under pages, a notification makes the inode longer.

use std::ops::{Range, RangeInclusive};
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use rustix::param::page_size;
use shoal_proto::Errno;
use tokio::sync::{Mutex, Notify, OwnedMutexGuard, RwLock, RwLockReadGuard, watch};
use tokio::time::timeout;

use super::own_changes::OwnChanges;
use crate::cached::CachedCell;
use crate::ports::{InodeRef, Kernel};
use crate::types::{Ino, WHOLE_FILE};

/// How long writes pause at most for a try at a size. It doubles whenever it is too short.
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A try that has lasted so long may be waiting for the pages of a fetch, and that fetch for a smaller size.
const JOIN_AFTER: Duration = Duration::from_millis(20);

/// The lock on `resizing`, which several tries at a smaller size may share.
type Turn = Arc<OwnedMutexGuard<()>>;

#[derive(Default)]
pub struct Resizer {
    /// Held while the kernel takes a new size. It comes before `writes`.
    resizing: Arc<Mutex<()>>,
    turn: parking_lot::Mutex<Weak<OwnedMutexGuard<()>>>,
    /// Each write shares this, so that a probe of the size can pause them.
    writes: RwLock<()>,
    is_frozen: watch::Sender<bool>,
    /// Counts the cuts that may overtake a growth. Held while the kernel is notified of a larger size.
    cuts: Mutex<u64>,
    pub own_changes: OwnChanges,
    /// At each look of a fetch that waits for a smaller size.
    pub fetch_waits: Notify,
}

/// An inode whose size is to be seen or changed.
#[derive(Clone)]
pub struct Probe {
    pub kernel: Arc<dyn Kernel>,
    pub ino: Ino,
    pub inode: Arc<dyn InodeRef>,
}

impl Probe {
    /// The record is locked meanwhile, so that no other size is sent between the look and its note.
    pub fn observe(&self, cached: &CachedCell) -> Option<u64> {
        cached.with(|cached| self.size().inspect(|size| cached.observe(*size)))?
    }

    pub fn size(&self) -> Option<u64> {
        Some(self.inode.cached()?.size)
    }

    /// The kernel holds the size `held`, and is to ask for another.
    async fn ask(self, held: u64, _turn: Turn) -> Option<()> {
        let sent = self.inode.probe_size().await?;
        // It has discarded the reply. A drop would wait for a fetch that may be waiting for the next try.
        if sent < held && self.size()? == held {
            return Some(());
        }
        // The kernel has put zeros after each of the two ends, which would pass for the file's.
        let tail = held.min(sent)..WHOLE_FILE.end;
        self.kernel.invalidate_pages(self.ino, tail).await.ok()
    }
}

impl Resizer {
    /// Has the kernel hold one of `sizes`, or one between those and the `latest`. Returns what it holds.
    pub async fn correct<F: Future<Output = Result<u64, Errno>>>(
        &self,
        probe: &Probe,
        cached: &CachedCell,
        sizes: RangeInclusive<u64>,
        has_pages: bool,
        latest: impl Fn() -> F,
    ) -> Option<u64> {
        let (least, most) = sizes.into_inner();
        let (mut newest, mut pause) = (most, FIRST_PAUSE);
        let is_right = |held, newest| (least.min(newest)..=most.max(newest)).contains(&held);
        loop {
            let (turn, has_joined) = self.take_turn().await;
            let (held, cuts) = (self.observe(probe, cached)?, *self.cuts.lock().await);
            if !is_right(held, newest) {
                newest = latest().await.ok()?;
            }
            if is_right(held, newest) {
                return Some(held);
            }
            if has_joined && held < newest {
                continue;
            } else if has_joined {
                self.note_cut().await;
            } else if has_pages && held < newest {
                if self.grow(probe, cached, held..newest, cuts).await == Some(newest) {
                    return Some(newest);
                } else if *self.cuts.lock().await != cuts {
                    continue;
                }
            }
            // A write that ends meanwhile has the reply discarded, so writes pause. Not to the end: a kernel that
            // takes the reply drops its last pages, and may wait for a write to do that, or for this call's
            // caller. And a write under way may be waiting for a silent client.
            let paused = timeout(pause, self.writes.write()).await;
            match timeout(pause, tokio::spawn(probe.clone().ask(held, turn))).await {
                Ok(Ok(Some(()))) if paused.is_ok() => {}
                Ok(Ok(Some(()))) | Err(_) => pause = (2 * pause).min(LONGEST_PAUSE),
                Ok(_) => return None,
            }
        }
    }

    /// Also returns whether the turn is another try's.
    async fn take_turn(&self) -> (Turn, bool) {
        let mut own = pin!(self.resizing.clone().lock_owned());
        loop {
            if let Ok(turn) = timeout(JOIN_AFTER, &mut own).await.map(Arc::new) {
                *self.turn.lock() = Arc::downgrade(&turn);
                return (turn, false);
            }
            if let Some(turn) = self.turn.lock().upgrade() {
                return (turn, true);
            }
        }
    }

    pub fn observe(&self, probe: &Probe, cached: &CachedCell) -> Option<u64> {
        self.own_changes.observe(|| probe.observe(cached))
    }

    /// Has the kernel grow by `growth`, which was found after so many `cuts`, and returns what it then surely holds.
    /// The zeros that fill up its last page must go first, and a `stat` would put them back.
    async fn grow(
        &self,
        probe: &Probe,
        cached: &CachedCell,
        growth: Range<u64>,
        cuts: u64,
    ) -> Option<u64> {
        probe.kernel.invalidate_pages(probe.ino, growth.start..WHOLE_FILE.end).await.ok()?;
        let _no_cut_ends = Some(self.cuts.lock().await).filter(|it| **it == cuts)?;
        let is_settled = cached.with(|cached| {
            cached.send_size(growth.end);
            cached.in_flight.is_none()
        })?;
        let _growth = self.own_changes.begin_growth(growth.end);
        probe.kernel.extend_size(probe.ino, growth.end).await;
        // Only a `stat` waits for a reply that may yet bring an older size.
        self.observe(probe, cached).filter(|_| is_settled)
    }

    /// Before a truncation's reply, after which the kernel must be given no older and larger size. This waits for no
    /// page: a fetch may be waiting for that reply.
    pub async fn note_cut(&self) {
        *self.cuts.lock().await += 1;
    }

    /// Before the reply to a truncation. The kernel zeroes the rest of its new last page, also in the pipe of a
    /// `splice`. A fetch that waits for that reply may hold the page, which then is in no pipe.
    ///
    /// The drop then keeps a thread until that fetch ends. So no call may do this of which many can come meanwhile.
    pub async fn drop_cut_page(&self, kernel: &dyn Kernel, ino: Ino, size: u64) {
        let rest = size..size.next_multiple_of(page_size() as u64);
        if !rest.is_empty() {
            tokio::select! {
                _has_none = kernel.invalidate_pages(ino, rest) => {}
                () = self.fetch_waits.notified() => {}
            }
        }
    }

    pub async fn turn_to_write(&self) -> RwLockReadGuard<'_, ()> {
        self.writes.read().await
    }

    /// Returns once the kernel is done with every probe that has begun by now. The caller keeps no later one out,
    /// since it may go on to wait for a fetch that needs one.
    pub async fn await_earlier_probes(&self) {
        drop(self.resizing.lock().await);
    }

    /// Waits for other mounts within a truncation or an allocation, of which the kernel makes one at a time.
    /// It takes no size from a `stat` meanwhile.
    pub async fn while_frozen<T>(&self, wait: impl Future<Output = T>) -> T {
        self.is_frozen.send_replace(true);
        let outcome = wait.await;
        self.is_frozen.send_replace(false);
        outcome
    }

    /// Returns during such a wait.
    pub async fn frozen(&self) {
        let _has_a_sender = self.is_frozen.subscribe().wait_for(|it| *it).await.is_ok();
    }
}
