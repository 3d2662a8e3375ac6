//! Stories for the judges of the loads that are played by name. Calls are a second apart.

use super::*;
use crate::cells::{CREATE, OPEN};
use crate::syscall::Syscall;
use crate::topic::running_programs::ProgramCall;

const KEPT: &[Promise] = &[];

/// A story on one subject, in which each client has one descriptor.
struct Tale {
    story: Story,
    path: String,
}

impl Tale {
    fn of(topic: Topic) -> Self {
        Self { story: Story::default(), path: format!("{}/x", topic.directory()) }
    }

    fn by(&mut self, client: u32, action: Action) -> &mut Record {
        let record = self.story.call(action, "ok");
        record.client = client;
        record
    }

    fn call(&mut self, client: u32, call: Call) -> &mut Record {
        let (path, descriptor) = (self.path.clone(), client.into());
        self.by(client, Action::Cells { path, descriptor, cell_bytes: 512, call })
    }

    fn calls(&mut self, client: u32, calls: &[Call]) {
        calls.iter().for_each(|&call| _ = self.call(client, call));
    }

    fn read(&mut self, client: u32, first: u64, found: &[u64]) -> &mut Record {
        let read = self.call(client, Call::Read { first, len: 2, fresh: false });
        read.outcome.cells = found.into();
        read
    }

    fn system(&mut self, client: u32, call: Syscall) -> &mut Record {
        self.by(client, Action::System { path: self.path.clone(), call })
    }

    fn stat(&mut self, client: u32, time: Nanos) {
        self.system(client, Syscall::ModifiedAt).outcome.number = Some(time as u64);
    }

    fn program(&mut self, client: u32, call: ProgramCall) -> &mut Record {
        self.by(client, Action::Program { path: self.path.clone(), call })
    }

    /// Client 0 runs the program.
    fn run(&mut self, lasts: Nanos) -> &mut Record {
        let run = self.program(0, ProgramCall::Run { is_last: false });
        run.end = run.start + lasts;
        (run.outcome.held, run.outcome.number) = (Some((run.start, run.end)), Some(0));
        run
    }

    /// A fault between the last call and the next.
    fn strike(&mut self, excuse: Excuse) {
        let end = self.story.0.records.len() as Nanos * SECOND - 1;
        let (what, victim, start) = (String::new(), String::new(), end - SECOND / 2);
        self.story.0.disturbances.push(Disturbance { what, victim, start, end, excuse });
    }

    #[track_caller]
    fn assert_breaks(&self, promise: Promise, does: bool) {
        let expected = if does { &[promise] } else { KEPT };
        assert_eq!(self.story.broken(), expected, "{:#?}", self.story.0.records.last());
    }
}

fn write(cell: u64, stamp: u64) -> Call {
    Call::Write { cell, stamp }
}

#[test]
fn a_plain_read_may_miss_a_write_only_until_its_sync_or_close_has_returned() {
    for (then, found, is_wrong) in [
        (Call::Size, &[5][..], false),
        (Call::Size, &[6, 7], false),
        (Call::Size, &[9], true),
        (Call::Sync, &[6, 7], false),
        (Call::Sync, &[5, 7], true),
        (Call::Close, &[6], true),
    ] {
        let mut tale = Tale::of(Topic::PlainReaders);
        tale.calls(0, &[CREATE, write(0, 5), Call::Sync]);
        tale.call(1, Call::OpenToRead);
        tale.calls(0, &[write(0, 6), write(1, 7), then]);
        tale.read(1, 0, found);
        tale.assert_breaks(Promise::FreshReads, is_wrong);
    }
}

#[test]
fn no_fault_excuses_a_read_that_misses_a_synced_write() {
    for excuse in [Excuse::Nothing, Excuse::SilentClient(1), Excuse::Client(0), Excuse::Client(1)] {
        let mut tale = Tale::of(Topic::PlainReaders);
        tale.call(1, Call::OpenToRead);
        tale.calls(0, &[OPEN, write(0, 5), Call::Sync]);
        tale.strike(excuse);
        tale.read(1, 0, &[]);
        tale.assert_breaks(Promise::FreshReads, true);
    }
}

#[test]
fn a_failed_sync_is_excused_only_by_a_client_that_wrote_and_was_then_struck() {
    let (lost, late) = (Excuse::Client(1), [[Call::Size; 11].as_slice(), &[write(0, 5)]].concat());
    for (before, excuse, after, is_wrong) in [
        (write(0, 5), lost, &[][..], false),
        (write(0, 5), Excuse::SilentClient(1), &[], true),
        (Call::Size, lost, &[], true),
        (Call::Size, lost, &late, true),
    ] {
        let mut tale = Tale::of(Topic::PlainReaders);
        tale.call(0, CREATE);
        tale.calls(1, &[OPEN, before]);
        tale.strike(excuse);
        tale.calls(1, after);
        tale.calls(0, &[Call::Size; 25]);
        tale.call(0, Call::Sync).outcome.result = "EIO".into();
        assert_eq!(
            tale.story.broken().contains(&Promise::Available),
            is_wrong,
            "{before:?}, {after:?}"
        );
    }
}

#[test]
fn a_fault_excuses_one_failed_sync_of_a_descriptor_and_none_before_it_can_have_evicted() {
    for (faults, seconds, failures, is_wrong) in
        [(1, 25, 1, false), (1, 5, 1, true), (1, 25, 2, true), (2, 25, 2, false)]
    {
        let mut tale = Tale::of(Topic::PlainReaders);
        tale.call(0, CREATE);
        for _ in 0..faults {
            tale.calls(1, &[OPEN, write(0, 5)]);
            tale.strike(Excuse::Client(1));
        }
        tale.calls(0, &vec![Call::Size; seconds]);
        (0..failures).for_each(|_| tale.call(0, Call::Sync).outcome.result = "EIO".into());
        assert_eq!(tale.story.broken().contains(&Promise::Available), is_wrong);
    }
}

#[test]
fn a_client_reads_its_own_unsynced_write_unless_it_was_evicted() {
    for (excuse, is_wrong) in [(Excuse::SilentClient(0), true), (Excuse::Client(0), false)] {
        let mut tale = Tale::of(Topic::PlainReaders);
        tale.calls(0, &[CREATE, write(0, 5)]);
        tale.strike(excuse);
        tale.read(0, 0, &[]);
        tale.assert_breaks(Promise::FreshReads, is_wrong);
    }
}

#[test]
fn a_mapping_may_miss_a_write_only_if_its_mount_was_evicted() {
    for (excuse, found, is_wrong) in [
        (Excuse::Nothing, 6, false),
        (Excuse::Nothing, 5, true),
        (Excuse::SilentClient(0), 5, true),
        (Excuse::Client(0), 5, false),
    ] {
        let mut tale = Tale::of(Topic::RemappedFiles);
        tale.calls(0, &[OPEN, Call::MapAsItIs, write(0, 5), Call::Sync]);
        tale.strike(excuse);
        tale.calls(1, &[OPEN, write(0, 6), Call::Sync]);
        tale.call(0, Call::Peek { first: 0, len: 1 }).outcome.cells = vec![found];
        tale.assert_breaks(Promise::Mappings, is_wrong);
    }
}

#[test]
fn a_store_of_earlier_bytes_is_kept_unless_msync_failed() {
    for (synced, found, is_wrong) in [("ok", 5, false), ("ok", 6, true), ("EIO", 6, false)] {
        let mut tale = Tale::of(Topic::RemappedFiles);
        tale.calls(0, &[OPEN, Call::MapAsItIs, write(0, 5), Call::Sync]);
        tale.strike(Excuse::Client(0));
        tale.calls(1, &[OPEN, write(0, 6), Call::Sync]);
        tale.call(0, write(0, 5));
        tale.call(0, Call::Sync).outcome.result = synced.into();
        tale.call(0, Call::Close);
        tale.read(1, 0, &[found]);
        tale.assert_breaks(Promise::Mappings, is_wrong);
    }
}

#[test]
fn a_truncation_keeps_the_stores_before_its_end_and_none_beyond() {
    for (found, is_wrong) in [(&[7][..], false), (&[7, HOLE], false), (&[5], true), (&[7, 8], true)]
    {
        let mut tale = Tale::of(Topic::LargeMappings);
        tale.calls(0, &[CREATE, Call::WriteRun { first: 0, len: 2, stamp: 5 }, Call::MapAsItIs]);
        tale.calls(0, &[write(0, 7), write(1, 8), Call::Truncate { len: 1 }, Call::Close]);
        tale.read(1, 0, found);
        tale.assert_breaks(Promise::Mappings, is_wrong);
    }
}

#[test]
fn a_long_write_shows_whole_or_not_at_all_also_after_its_client_s_death() {
    for result in ["ok", "unknown"] {
        for (front, back, is_wrong) in [
            ([10, 11], [12, 13], false),
            ([10, 11], [22, 23], false),
            ([20, 21], [22, 23], false),
            ([20, 21], [12, 13], true),
            ([10, 11], [22, 13], true),
            ([10, 11], [12, TORN], true),
        ] {
            let mut tale = Tale::of(Topic::LongWrites);
            let run = |stamp| Call::WriteRun { first: 0, len: 4, stamp };
            tale.calls(0, &[CREATE, run(10), Call::Sync]);
            tale.call(0, run(20)).outcome.result = result.into();
            tale.strike(Excuse::Client(0));
            tale.story.0.disturbances[0].start -= SECOND;
            tale.read(1, 0, &front);
            tale.read(1, 2, &back);
            tale.assert_breaks(Promise::WholeWrites, is_wrong);
        }
    }
}

#[test]
fn a_long_write_may_stall_only_once_faults_have_begun() {
    for is_struck in [false, true] {
        let mut tale = Tale::of(Topic::LongWrites);
        tale.call(0, Call::WriteRun { first: 0, len: 4, stamp: 5 }).end += 11 * SECOND;
        if is_struck {
            tale.strike(Excuse::Nothing);
        }
        tale.assert_breaks(Promise::Available, !is_struck);
    }
}

#[test]
fn only_a_silent_mount_s_getcwd_may_tell_the_old_parent_and_only_until_it_walks_a_path() {
    use Syscall::*;
    for (excuse, calls, parent, is_wrong) in [
        (Excuse::Nothing, &[ParentByGetcwd][..], "done", false),
        (Excuse::Nothing, &[ParentByGetcwd], "runs", true),
        (Excuse::SilentClient(0), &[ParentByGetcwd], "runs", false),
        (Excuse::SilentClient(0), &[ParentByDots], "runs", true),
        (Excuse::SilentClient(0), &[CreateHere, ParentByGetcwd], "runs", true),
    ] {
        let mut tale = Tale::of(Topic::BusyParents);
        let [path, to] = ["runs", "done"].map(|it| format!("{}/{it}/job", tale.path));
        tale.by(1, Action::Name(Op::Rename { path, to }));
        tale.strike(excuse);
        calls.iter().for_each(|call| _ = tale.system(0, call.clone()));
        tale.story.0.records.last_mut().unwrap().outcome.seen.names = Some(vec![parent.into()]);
        tale.assert_breaks(Promise::Linearizable, is_wrong);
    }
}

#[test]
fn a_program_is_busy_just_while_it_runs_unless_its_own_mount_is_struck() {
    let (running, ended) = (5 * SECOND, SECOND / 4);
    for (lasts, excuse, result, is_wrong) in [
        (running, Excuse::Nothing, "ETXTBSY", false),
        (running, Excuse::Nothing, "ok", true),
        (running, Excuse::Client(1), "ok", true),
        (running, Excuse::Client(0), "ok", false),
        (running, Excuse::SilentClient(0), "ok", false),
        (ended, Excuse::Nothing, "ok", false),
        (ended, Excuse::Nothing, "ETXTBSY", true),
        (ended, Excuse::Client(0), "ETXTBSY", false),
    ] {
        let mut tale = Tale::of(Topic::RunningPrograms);
        tale.run(lasts);
        tale.strike(excuse);
        tale.program(1, ProgramCall::Truncate).outcome.result = result.into();
        tale.assert_breaks(Promise::RunningPrograms, is_wrong);
    }
}

#[test]
fn a_program_on_a_sound_mount_does_not_crash() {
    let mut tale = Tale::of(Topic::RunningPrograms);
    tale.run(SECOND).outcome.number = Some(nix::libc::SIGSEGV as u64);
    tale.assert_breaks(Promise::RunningPrograms, true);
}

#[test]
fn a_modification_time_is_off_by_no_more_than_its_commit_took() {
    let (written, closed) = (SECOND, 2 * SECOND);
    for (time, close_takes, is_wrong) in [
        (written, 1, false),
        (closed, 1, true),
        (0, 1, true),
        (written + SECOND / 2, 1, true),
        (written + SECOND / 2, SECOND / 2, false),
        (closed, SECOND / 2, true),
    ] {
        let mut tale = Tale::of(Topic::ModificationTimes);
        tale.calls(0, &[CREATE, write(0, 5)]);
        tale.call(0, Call::Close).end += close_takes;
        tale.stat(1, time);
        tale.assert_breaks(Promise::ModificationTimes, is_wrong);
    }
}

#[test]
fn a_saved_write_changes_the_time_however_soon_it_follows_the_last() {
    for (later, is_wrong) in [(SECOND + 1, false), (SECOND, true)] {
        let mut tale = Tale::of(Topic::ModificationTimes);
        for (stamp, time) in [(5, SECOND), (6, later)] {
            tale.calls(0, &[write(0, stamp), Call::Sync]);
            tale.stat(1, time);
        }
        for (record, at) in tale.story.0.records.iter_mut().zip((SECOND..).step_by(10)) {
            (record.start, record.end) = (at, at + 1);
        }
        tale.assert_breaks(Promise::ModificationTimes, is_wrong);
    }
}

#[test]
fn a_load_whose_calls_never_return_has_judged_nothing() {
    for topic in Topic::loads() {
        let mut tale = Tale::of(topic);
        tale.system(0, Syscall::Access).outcome.result = "unknown".into();
        let counts = Verdict::on(&tale.story.0).counts;
        let judged = topic.load().unwrap().judged;
        assert!(!judged.is_empty() && judged.iter().all(|it| counts.get(*it) <= Some(&0)));
    }
}
