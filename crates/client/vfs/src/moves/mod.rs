//! Directories that another client has moved.
//!
//! The kernel takes `..` from its own tree, and moves a directory there only when a lookup finds it
//! elsewhere. So a thread of the daemon's makes that lookup. It needs locks that a program's call may hold, so
//! only a call that holds none waits for it: one that is walking a path, or has come to its end.

mod attempt;
mod gates;
mod patience;

use std::future::ready;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use shoal_client::Attributes;
use shoal_proto::{Caller, Errno, FileId, Name};
use tokio::time::{sleep, timeout};

use self::attempt::{Attempt, Moving};
use self::gates::Gates;
use self::patience::{Headway, Holds, Patience, TICK, Verdict};
use crate::lookups::Retry;
use crate::ports::{Activity, Purpose};
use crate::request::Request;
use crate::superblock::Superblock;
use crate::tombstones;
use crate::types::{Ino, unless_gone};

/// The kernel tells nobody when its locks are free. So a move is tried this often.
const PAUSE: Duration = Duration::from_millis(1);

pub(crate) struct Moves {
    sb: Arc<Superblock>,
    moving: Moving,
    gates: Gates,
    /// Each move that has lasted a [`TICK`] has a copy.
    slow: Arc<()>,
}

impl Moves {
    pub fn new(sb: Arc<Superblock>) -> Self {
        Self { sb, moving: Moving::default(), gates: Gates::default(), slow: Arc::default() }
    }

    /// Before what may be a step out of `ino`, and so to its `..`.
    pub async fn step_out(
        &self,
        request: &mut Request<'_>,
        ino: Ino,
        why: Purpose,
    ) -> Result<(), Errno> {
        // The first step of a second try holds no lock.
        if let Some(turn) = request.lookups.awaited_turn.take() {
            Box::pin(turn.wait()).await;
            request.lookups.turn = Some(turn);
        }
        if why == Purpose::Walk {
            let is_rename = async {
                self.sb.processes.is_in(request.thread.id, Activity::Rename).await != Some(false)
            };
            self.gates.pass(&self.sb.client, ino, is_rename).await;
        }
        let may_hold_locks = why == Purpose::Unknown && !request.lookups.is_second_try();
        let holds = if may_hold_locks { Holds::MaybeLocks } else { Holds::Nothing };
        match self.follow(&request.caller, ino, holds).await {
            Err(Errno::Stale) if may_hold_locks => Err(request.retry(Retry::Moved)),
            Err(Errno::Stale) => Err(self.sb.lookups.note_stale(request.thread.id)),
            followed => followed,
        }
    }

    /// Whether the cache shows that [`Self::step_out`] would have nothing to do.
    pub fn is_settled(&self, ino: Ino) -> bool {
        let (dir, place) = (self.sb.file(ino), self.sb.inodes().parent_and_name(ino));
        let has_dir = |(parent, name)| self.sb.client.cached_file(parent, &name) == Some(dir);
        self.gates.are_all_open() && place.is_none_or(has_dir)
    }

    /// Whether some move has taken so long that it may be waiting for the kernel's locks.
    pub fn is_blocked(&self) -> bool {
        Arc::strong_count(&self.slow) > 1
    }

    /// Has `getcwd` in the directory `ino` tell where it is, or fail.
    pub async fn keep_in_place(&self, caller: &Caller, ino: Ino) {
        let is_lost = match self.follow(caller, ino, Holds::Nothing).await {
            Ok(()) => self.is_removed(caller, ino).await,
            Err(errno) => errno == Errno::Stale,
        };
        if is_lost {
            let _asked_again = tombstones::read(&self.sb, self.sb.file(ino)).await;
            let dentry = self.sb.inodes().evict(ino);
            if let Some(dentry) = dentry {
                self.sb.kernel.invalidate_name(caller.uid, dentry).await;
            }
        }
    }

    /// `getcwd` fails in a directory whose name the kernel has for another number of it. Below such a one
    /// it would miss the kernel's own renames.
    pub async fn give_name_to(&self, caller: &Caller, ino: Ino) {
        let has_name = || self.sb.inodes().is_reachable(ino);
        if !has_name() {
            let bring = self.bring(caller, ino, Holds::Nothing, || ready(Ok(has_name())));
            let _or_getcwd_fails = bring.await;
        }
    }

    /// Which of a directory's numbers its path leads to.
    pub async fn number_with_name(&self, caller: &Caller, numbers: &[Ino]) -> Option<Ino> {
        for &ino in numbers.iter().rev() {
            let is_reachable = self.sb.inodes().is_reachable(ino);
            if is_reachable && self.is_in_place(caller, ino).await == Ok(true) {
                return Some(ino);
            }
        }
        None
    }

    async fn is_removed(&self, caller: &Caller, ino: Ino) -> bool {
        let is_directory = self.sb.inodes().is_directory(ino);
        is_directory
            && self.sb.client.directory_access(caller, self.sb.file(ino)).await == Err(Errno::Stale)
    }

    /// Returns once the kernel has the directory `ino` in the right parent, or fails.
    async fn follow(&self, caller: &Caller, ino: Ino, holds: Holds) -> Result<(), Errno> {
        let (dir, is_done) = (self.sb.file(ino), || self.is_in_place(caller, ino));
        if is_done().await? || Box::pin(self.bring(caller, ino, holds, is_done)).await? {
            return Ok(());
        }
        let parent = unless_gone(self.sb.client.parent(caller, dir).await)?;
        let shown = self.sb.inodes().parent_and_name(ino);
        let is_right = parent.is_none() || parent == shown.map(|it| it.0);
        is_right.then_some(()).ok_or(Errno::Stale)
    }

    /// Before a directory is opened, or becomes a working directory. The kernel keeps a `flock` with its
    /// inode, so if the directory has been entered under another number, that takes this one's place.
    pub async fn enter_directory(&self, request: &Request<'_>, ino: Ino) -> Result<(), Errno> {
        let Some(entered) = self.sb.inodes().enter(ino) else { return Ok(()) };
        if !request.lookups.is_second_try()
            && request.is_by_name(ino).await
            && Box::pin(self.bring(&request.caller, entered, Holds::Nothing, async || Ok(false)))
                .await?
        {
            return Err(request.retry(Retry::Plain));
        }
        Ok(())
    }

    /// A removed directory stays where it is.
    async fn is_in_place(&self, caller: &Caller, ino: Ino) -> Result<bool, Errno> {
        let Some((parent, name)) = self.sb.inodes().parent_and_name(ino) else {
            return Ok(true);
        };
        let dir = self.sb.file(ino);
        let asker =
            if self.sb.client.session().is_root_squashed() { caller } else { &Caller::root() };
        let is_hidden = match self.sb.client.lookup(asker, parent, &name).await {
            Ok(found) if found.file == dir => return Ok(true),
            Ok(_) | Err(Errno::NotFound | Errno::Stale) => false,
            Err(Errno::Denied) => true,
            Err(errno) => return Err(errno),
        };
        let now = unless_gone(self.sb.client.parent(caller, dir).await)?;
        Ok(now.is_none() || (is_hidden && now == Some(parent)))
    }

    /// False if the kernel cannot be led to the directory's place, or keeps refusing the move.
    async fn bring<F: Future<Output = Result<bool, Errno>>>(
        &self,
        waiter: &Caller,
        ino: Ino,
        holds: Holds,
        is_done: impl Fn() -> F,
    ) -> Result<bool, Errno> {
        let mut tries = pin!(self.keep_trying(waiter, ino, is_done));
        let mut patience = Patience::new(holds, Headway::of(&self.sb.client));
        let mut _slow;
        loop {
            if let Ok(outcome) = timeout(TICK, &mut tries).await {
                return outcome;
            }
            _slow = self.slow.clone();
            match patience.tick(Headway::of(&self.sb.client)) {
                Verdict::Wait => {}
                Verdict::Refused => return Ok(false),
                Verdict::Overdue => return Err(Errno::TimedOut),
            }
        }
    }

    /// False if the kernel cannot be led to the directory's place.
    async fn keep_trying<F: Future<Output = Result<bool, Errno>>>(
        &self,
        waiter: &Caller,
        ino: Ino,
        is_done: impl Fn() -> F,
    ) -> Result<bool, Errno> {
        let (user, mut caller, mut _gate) = (self.sb.users.get(waiter.uid), Caller::root(), None);
        loop {
            let turn = user.turn_to_move().await;
            if is_done().await? {
                return Ok(true);
            }
            // The kernel may have forgotten the inode by now, and the shard the directory.
            let dir = self.sb.file(ino);
            if !self.sb.inodes().is_directory(ino) {
                break;
            }
            let Some(parent) = unless_gone(self.sb.client.parent(&caller, dir).await)? else {
                break;
            };
            match self.try_move(waiter.uid, &caller, ino, (dir, parent)).await {
                Ok(()) => return Ok(true),
                Err(Errno::Denied) if caller.uid != waiter.uid => caller = waiter.clone(),
                Err(Errno::Busy) => {
                    let old_parent = self.sb.inodes().parent(ino);
                    _gate = old_parent.map(|dir| self.gates.close(dir));
                }
                // Something has moved again.
                Err(Errno::Stale | Errno::NotFound) => {}
                Err(Errno::TimedOut) => return Err(Errno::TimedOut),
                Err(_) => break,
            }
            drop(turn);
            sleep(PAUSE).await;
        }
        Ok(false)
    }

    /// `EBUSY` if the kernel found its locks taken.
    async fn try_move(
        &self,
        uid: u32,
        caller: &Caller,
        ino: Ino,
        (mut dir, mut parent): (FileId, FileId),
    ) -> Result<(), Errno> {
        let (mut names, mut stale) = (Vec::new(), Vec::new());
        while dir != FileId::ROOT {
            let name = self.name_of(uid, caller, parent, dir).await?;
            // A kernel that keeps names would not ask for these.
            if self.sb.is_cached() {
                let is_right =
                    |shown, file| if names.is_empty() { shown == ino } else { file == dir };
                stale.extend(self.sb.inodes().dentries_unless(parent, &name, is_right));
            }
            names.push(name);
            (dir, parent) = (parent, self.sb.client.parent(caller, parent).await?);
        }
        names.reverse();
        let attempt = Attempt::new(self.sb.clone(), self.moving.clone(), caller.clone(), ino);
        self.sb.kernel.follow_move(uid, stale, names, Arc::new(attempt)).await
    }

    /// No shard keeps it with the directory. It is mostly one that the kernel knows.
    async fn name_of(
        &self,
        uid: u32,
        caller: &Caller,
        parent: FileId,
        dir: FileId,
    ) -> Result<Name, Errno> {
        let known = self.sb.inodes().names(dir);
        for name in known {
            if self.sb.client.lookup(caller, parent, &name).await.is_ok_and(|it| it.file == dir) {
                return Ok(name);
            }
        }
        let user = self.sb.users.get(uid);
        let mut listing = self
            .sb
            .client
            .list_within(user.listing_memory(), caller, parent, Attributes::Ignored)
            .await?;
        while let Some(listed) = listing.next().await? {
            if listed.entry.file == dir {
                return Ok(listed.name);
            }
        }
        Err(Errno::NotFound)
    }
}
