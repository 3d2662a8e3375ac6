//! The state machine of one open file in one session: its write lock, its writers and what they have under way.
//!
//! Events come in as calls, and what must be sent comes out as their results. Nothing here waits, sends or reads
//! a clock. The unflushed bytes themselves are in the driver's `FileData`, of which an event says what matters.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;
use shoal_proto::lock::{Ahead, FencingToken, Generation, Releases, Stamp, WHOLE_FILE, WriteLock};
use shoal_proto::quota::BytesLeft;
use shoal_proto::{FileId, Time};

use super::allowance::{Allowance, Known};
use super::append_turn::AppendTurn;
use super::permit::Permit;
use super::write_lock::HeldBytes;

pub struct FileState {
    pub write_lock: HeldBytes,
    pub allowance: Allowance,
    pub long_writes: LongWrites,
    pub append_turn: AppendTurn,
    /// How many handles are open to write.
    writers: usize,
    /// How many of those have had no descriptor closed. The kernel releases a closed handle only some time later.
    unclosed_writers: usize,
    /// That of any of them, or of the author of an unflushed write that clears more.
    permit: Option<Permit>,
    /// The number of the latest write to have begun, among those to all of the session's files.
    last_write: u64,
    /// When it began.
    written_at: Time,
    /// When the first write since the last commit began.
    dirty_since: Option<Time>,
    /// From how many requests for the write lock have ended, to how many have begun.
    requests: Range<u64>,
    /// The bytes whose writes are about to ask for the lock.
    wanted: RangeSet<u64>,
    /// How many commits are under way. Nobody has been told that those writes are visible.
    commits: usize,
    /// How many of the bytes that count against the allowance may not be in the file's data yet.
    coming: u64,
    /// Some of the allowance was asked for since the last commit. Nothing sets that aside.
    is_near_quota: bool,
    /// The grants that have told of another client's mapping: from how many are outdated, to how many have come.
    mapped_grants: Range<u64>,
    /// No other client mapped the file when we got all of its write lock, and none has recalled that, as a new
    /// mapper must.
    is_private: bool,
    /// No version up to this needs to be announced.
    unmapped_through: u64,
    /// That of the session's latest commit of writes.
    own_version: u64,
    is_recalled: bool,
    has_closed: bool,
}

/// Something that is under way. Its end must reach [`FileState::end`], even if its caller gives up.
#[derive(Clone, Copy)]
pub enum Activity {
    LockRequest,
    Commit,
    /// Of so many bytes, which count against the allowance.
    Write(u64),
    LongWrite(u64),
    /// While it lasts no long write begins. Or a stream of them could keep its owner waiting for ever.
    Lull,
}

/// A shard's answer to a request for the write lock.
pub struct Grant {
    /// That of the file.
    pub version: u64,
    pub token: FencingToken,
    pub lock: WriteLock,
    pub ahead: Ahead,
    pub has_mappers: bool,
}

impl FileState {
    pub fn new(write_lock: HeldBytes, allowance: Allowance) -> Self {
        Self {
            is_private: write_lock.covers(&WHOLE_FILE),
            write_lock,
            allowance,
            long_writes: LongWrites::default(),
            append_turn: AppendTurn::default(),
            writers: 0,
            unclosed_writers: 0,
            permit: None,
            last_write: 0,
            written_at: Time::default(),
            dirty_since: None,
            requests: 0..0,
            wanted: RangeSet::new(),
            commits: 0,
            coming: 0,
            is_near_quota: false,
            mapped_grants: 0..0,
            unmapped_through: 0,
            own_version: 0,
            is_recalled: false,
            has_closed: false,
        }
    }

    pub fn end(&mut self, activity: Activity) {
        match activity {
            Activity::LockRequest => self.requests.start += 1,
            Activity::Commit => (self.commits, self.dirty_since) = (self.commits - 1, None),
            Activity::Write(bytes) => self.coming -= bytes,
            Activity::LongWrite(number) => _ = self.long_writes.ranges.remove(&number),
            Activity::Lull => self.long_writes.lulls -= 1,
        }
    }

    pub fn writers(&self) -> usize {
        self.writers
    }

    /// Whether the handles that are open to write are few enough to be one program's.
    pub fn has_lone_writer(&self) -> bool {
        self.writers > 0 && self.unclosed_writers <= 2
    }

    /// Once for each handle that is open to write, and before [`Self::close_writer`].
    pub fn on_first_close(&mut self) {
        self.unclosed_writers -= 1;
    }

    /// That in whose name the unflushed writes are committed, if any handle is open to write.
    pub fn permit(&self) -> Option<&Permit> {
        self.permit.as_ref()
    }

    pub fn open_writer(&mut self, permit: &Permit, is_creator: bool, left: BytesLeft) {
        if self.writers == 0 || !self.allowance.is_limited() {
            self.allowance.tell(left, self.allowance.settled());
        }
        self.writers += 1;
        self.unclosed_writers += 1;
        self.permit.get_or_insert_with(|| permit.clone());
        if is_creator {
            self.write_lock.expect_registration();
        }
    }

    /// Returns whether that was the last. What is still unflushed is then lost.
    pub fn close_writer(&mut self) -> bool {
        self.writers -= 1;
        if self.writers == 0 {
            self.permit = None;
            self.allowance.settle(0);
        }
        self.writers == 0
    }

    /// Whether a commit now is likely the last, and so should deregister the session. A program that has written
    /// on after one such has more descriptors, and would have to register again each time.
    pub fn begin_closing(&mut self, is_dirty: bool) -> bool {
        is_dirty && self.writers == 1 && !std::mem::replace(&mut self.has_closed, true)
    }

    /// Neighbouring writes that are ready together, as those of a node's ranks are, share one request.
    pub fn want(&mut self, bytes: Range<u64>) -> Activity {
        self.requests.end += 1;
        self.wanted.insert(bytes);
        self.is_private = false;
        Activity::LockRequest
    }

    /// The run of wanted bytes around `bytes` to ask for, unless a neighbour has asked for it already.
    pub fn take_wanted(&mut self, bytes: &Range<u64>) -> Option<(Range<u64>, Generation)> {
        let run = self.wanted.get(&bytes.start).filter(|run| bytes.end <= run.end)?.clone();
        self.wanted.remove(run.clone());
        self.write_lock.expect_registration();
        Some((run, self.write_lock.generation()))
    }

    /// From how many requests for the write lock have ended, to how many have begun.
    pub fn requests(&self) -> Range<u64> {
        self.requests.clone()
    }

    pub fn on_grant(&mut self, generation: Generation, grant: Grant) {
        let Grant { version, token, lock, ahead, has_mappers } = grant;
        self.mapped_grants.end += u64::from(has_mappers);
        for bytes in ahead.records(&lock.bytes) {
            self.write_lock.accept(generation, token, WriteLock { bytes, ..lock });
        }
        let is_whole = lock.bytes == WHOLE_FILE;
        // A truncation's grant follows no `want`, so this may still be set from a lock that was given up unasked.
        self.is_private = self.write_lock.accept(generation, token, lock)
            && is_whole
            && !has_mappers
            && !self.is_recalled;
        if self.is_private {
            self.unmapped_through = version;
            self.on_no_mappers(self.mapped_grants.end);
        }
    }

    /// Returns false for the repeat of a recall that is being answered.
    pub fn on_recall(&mut self) -> bool {
        self.is_private = false;
        !std::mem::replace(&mut self.is_recalled, true)
    }

    /// Whether a recall with this stamp may have overtaken the grant that it is to end.
    pub fn expects_grant(&self, stamp: Stamp) -> bool {
        stamp.serial > 0 && !self.requests.is_empty() && !self.write_lock.has_seen(stamp)
    }

    /// Answers a recall with the bytes that are `free` of unflushed writes, or with `None` after a commit that has
    /// failed. `gaps` finds the clean parts of a range.
    pub fn give_way(
        &mut self,
        (file, stamp): (FileId, Stamp),
        free: Option<Range<u64>>,
        gaps: impl FnOnce(&Range<u64>) -> Vec<Range<u64>>,
        next: Generation,
    ) -> Vec<Releases> {
        self.is_recalled = false;
        let Some(bytes) = free.filter(|it| self.write_lock.release(it.clone(), stamp)) else {
            // A commit that has failed may yet arrive. Only the log can rule that out.
            return vec![Releases::Files(vec![(file, self.write_lock.deregister(next))])];
        };
        // Whoever wants one gap between our records will want the next ones, as far as it can
        // lock ahead, and each would take a recall of its own.
        let gaps = gaps(&self.write_lock.run_from(bytes.end));
        gaps.iter().for_each(|gap| _ = self.write_lock.release(gap.clone(), stamp));
        let release = |bytes| Releases::WriteLock(WriteLock { file, bytes, stamp });
        std::iter::once(bytes).chain(gaps).map(release).collect()
    }

    /// A write begins. It `is_first` if no other is unflushed or under way.
    pub fn on_write(&mut self, now: Time, number: u64, by: &Permit, is_first: bool) {
        (self.last_write, self.written_at) = (number, now);
        self.dirty_since.get_or_insert(now);
        let so_far = self.permit.as_ref().map(|it| it.clearing);
        if so_far.is_some_and(|it| it < by.clearing || it > by.clearing && is_first) {
            self.permit = Some(by.clone());
        }
    }

    pub fn written_at(&self) -> Time {
        self.written_at
    }

    pub fn last_write(&self) -> u64 {
        self.last_write
    }

    /// Counts so many more bytes, if they may be left unflushed.
    pub fn take_allowance(&mut self, bytes: u64) -> Option<Activity> {
        self.allowance.fits(bytes).then(|| self.count_write(bytes))
    }

    /// The shard has said that the quotas take so many more `bytes`, and leave `left` after them.
    pub fn on_allowance(&mut self, bytes: u64, left: Option<u64>, known: Known) -> Activity {
        self.allowance.raise(left, known);
        self.is_near_quota = true;
        self.count_write(bytes)
    }

    fn count_write(&mut self, bytes: u64) -> Activity {
        self.allowance.take(bytes);
        self.coming += bytes;
        Activity::Write(bytes)
    }

    pub fn is_near_quota(&self) -> bool {
        self.is_near_quota
    }

    pub fn begin_commit(&mut self) -> Activity {
        self.commits += 1;
        Activity::Commit
    }

    pub fn is_committing(&self) -> bool {
        self.commits > 0
    }

    /// Takes what a commit's answer says. Writes that wait behind that commit are not counted in it.
    pub fn on_committed(&mut self, version: u64, left: BytesLeft, settled: Known) {
        self.allowance.settle_commit(self.coming, left, settled);
        (self.is_near_quota, self.own_version) = (false, version);
        if self.is_private {
            self.unmapped_through = version;
        }
    }

    /// For how long a file that is dirty has had writes that no commit has taken up.
    pub fn dirty_for(&mut self, now: Time) -> Option<Duration> {
        (self.commits == 0).then(|| now - *self.dirty_since.get_or_insert(now))
    }

    /// Whether another client's kernel would miss a write that was not committed and announced.
    pub fn is_mapped_elsewhere(&self) -> bool {
        !self.mapped_grants.is_empty()
    }

    /// What to give to [`Self::on_no_mappers`], unless no other client can have mapped the file.
    pub fn begin_announcement(&self) -> Option<u64> {
        (!self.is_private).then_some(self.mapped_grants.end)
    }

    pub fn own_version(&self) -> u64 {
        self.own_version
    }

    pub fn needs_announcing(&self, version: u64) -> bool {
        version > self.unmapped_through
    }

    pub fn on_no_mappers(&mut self, grants: u64) {
        self.mapped_grants.start = grants;
    }
}

/// The writes that are under way in several pieces.
#[derive(Default)]
pub struct LongWrites {
    /// By their numbers. Invariant: disjoint, and added to only with the gate alone.
    ranges: BTreeMap<u64, Range<u64>>,
    /// How often one has begun or grown.
    claims: u64,
    pub pieces: u64,
    lulls: usize,
}

impl LongWrites {
    pub fn overlaps(&self, bytes: &Range<u64>) -> bool {
        self.ranges.values().any(|other| other.start < bytes.end && bytes.start < other.end)
    }

    /// `Some` if none is under way in `bytes`. Two that are equal show that none has been in between.
    pub fn calm(&self, bytes: &Range<u64>) -> Option<u64> {
        (!self.overlaps(bytes)).then_some(self.claims)
    }

    /// The number of a new write, unless it must wait.
    pub fn begin(&mut self, bytes: &Range<u64>) -> Option<u64> {
        (self.lulls == 0 && !self.overlaps(bytes)).then(|| {
            self.claims += 1;
            self.ranges.insert(self.claims, bytes.clone());
            self.claims
        })
    }

    /// Fails with the bytes that the write `number` lacks, if another has any of them.
    pub fn extend(&mut self, number: u64, end: u64) -> Result<(), Range<u64>> {
        let Some(own) = self.ranges.get(&number).filter(|it| it.end < end).cloned() else {
            return Ok(());
        };
        if self.overlaps(&(own.end..end)) {
            return Err(own.end..end);
        }
        self.claims += 1;
        self.ranges.insert(number, own.start..end);
        Ok(())
    }

    pub fn begin_lull(&mut self) -> Activity {
        self.lulls += 1;
        Activity::Lull
    }

    /// Whether somebody waits for a long write to end.
    pub fn is_awaited(&self) -> bool {
        self.lulls > 0
    }

    pub fn abandon_all(&mut self) {
        self.ranges.clear();
    }
}
