//! The judge must be able to fail: each story here breaks one promise, by a hair.

mod loads;

use shoal_bench::op::{Kind, Op};

use super::*;
use crate::action::{Action, Manner, Outcome};
use crate::blocks::Run;
use crate::cells::{Call, HOLE, TORN};
use crate::history::{Disturbance, NEVER};

const ARENA: &str = "/check-names/x";
const DOCUMENT: &str = "/check-documents/x";
const LOG: &str = "/check-logs/x";

/// Builds a history in which each call starts after the one before has returned.
#[derive(Default)]
struct Story(History);

impl Story {
    fn in_an_arena() -> Self {
        let mut story = Self::default();
        for directory in ["", "/a", "/b"] {
            story.op(Op::Mkdir { path: format!("{ARENA}{directory}") }, "ok");
        }
        story.op(Op::Create { path: at("a/f0"), size: 0, seed: 0 }, "ok").outcome.seen.ino =
            Some(7);
        story
    }

    fn call(&mut self, action: Action, result: &str) -> &mut Record {
        let start = self.0.records.len() as Nanos * SECOND;
        let end = if result == "unknown" { NEVER } else { start + 1 };
        let outcome = Outcome { result: result.into(), ..Outcome::default() };
        if result == "unknown" {
            let (what, victim, excuse) = (String::new(), String::new(), Excuse::Client(0));
            self.0.disturbances.push(Disturbance { what, victim, start, end: start + 1, excuse });
        }
        self.0.records.push_mut(Record { client: 0, start, end, action, outcome })
    }

    fn op(&mut self, op: Op, result: &str) -> &mut Record {
        self.call(Action::Name(op), result)
    }

    fn rename(&mut self, from: &str, to: &str, result: &str) -> &mut Record {
        self.op(Op::Rename { path: at(from), to: at(to) }, result)
    }

    fn list(&mut self, directory: &str, names: &[&str]) {
        let names = names.iter().map(|&name| name.into()).collect();
        self.op(Op::List { path: at(directory) }, "ok").outcome.seen.names = Some(names);
    }

    fn stat(&mut self, path: &str, ino: u64, mode: u16) {
        let seen = &mut self.op(Op::Stat { path: at(path) }, "ok").outcome.seen;
        (seen.ino, seen.kind, seen.got_mode, seen.nlink) =
            (Some(ino), Some(Kind::File), Some(mode), Some(1));
    }

    fn save(&mut self, stamp: u64, result: &str) {
        self.call(
            Action::Save { path: DOCUMENT.into(), stamp, blocks: 2, manner: Manner::Close },
            result,
        );
    }

    /// Each block as (stamp, index).
    fn inspect(&mut self, path: &str, blocks: &[(u64, u64)]) {
        let mut runs = Vec::<Run>::new();
        for &(stamp, index) in blocks {
            crate::blocks::identify(&crate::blocks::make(stamp, index..index + 1), &mut runs);
        }
        self.call(Action::Inspect { path: path.into() }, "ok").outcome.runs = runs;
    }

    fn broken(&self) -> Vec<Promise> {
        Verdict::on(&self.0).broken.into_keys().collect()
    }
}

fn at(path: &str) -> String {
    format!("{ARENA}/{path}")
}

#[test]
fn a_stale_mode_is_wrong_only_once_the_chmod_has_returned() {
    let mut story = Story::in_an_arena();
    story.op(Op::Chmod { path: at("a/f0"), mode: 0o600 }, "ok");
    story.stat("a/f0", 7, 0o644);
    assert_eq!(story.broken(), [Promise::Linearizable]);
    story.0.records[4].end += SECOND;
    assert_eq!(story.broken(), []);
}

#[test]
fn a_listing_may_not_show_a_file_under_both_names_of_a_rename_or_neither() {
    for (names, is_right) in
        [(&["f0"][..], true), (&["f1"], true), (&["f0", "f1"], false), (&[], false)]
    {
        let mut story = Story::in_an_arena();
        story.rename("a/f0", "a/f1", "ok").end += 5 * SECOND;
        story.list("a", names);
        assert_eq!(story.broken().is_empty(), is_right, "{names:?}");
    }
}

#[test]
fn an_unanswered_rename_may_land_late_but_not_be_undone() {
    let mut story = Story::in_an_arena();
    story.rename("a/f0", "b/f0", "unknown");
    story.stat("a/f0", 7, 0o644);
    story.stat("b/f0", 7, 0o644);
    assert_eq!(story.broken(), []);
    story.stat("a/f0", 7, 0o644);
    assert_eq!(story.broken(), [Promise::Linearizable]);
}

#[test]
fn any_of_several_unanswered_calls_may_have_landed_but_only_once() {
    for landed in 0o700..0o704 {
        let mut story = Story::in_an_arena();
        for mode in 0o700..0o704 {
            story.op(Op::Chmod { path: at("a/f0"), mode }, "unknown");
        }
        story.stat("a/f0", 7, landed);
        assert_eq!(story.broken(), []);
        story.op(Op::Chmod { path: at("a/f0"), mode: 0o600 }, "ok");
        story.stat("a/f0", 7, landed);
        assert_eq!(story.broken(), [Promise::Linearizable]);
    }
}

#[test]
fn the_calls_to_a_dead_mount_do_not_exhaust_the_search() {
    let mut story = Story::in_an_arena();
    story.rename("a/f0", "b/f0", "unknown");
    for mode in 0o700..0o740 {
        let failed_at_once = story.op(Op::Chmod { path: at("b/f0"), mode }, "unknown");
        failed_at_once.end = failed_at_once.start + 1;
    }
    story.stat("b/f0", 7, 0o644);
    assert_eq!(story.broken(), []);
}

#[test]
fn a_create_that_is_retried_into_its_own_name_is_caught() {
    let mut story = Story::in_an_arena();
    story.op(Op::Create { path: at("b/f0"), size: 0, seed: 0 }, "EEXIST");
    assert_eq!(story.broken(), [Promise::Linearizable]);
}

#[test]
fn rmdir_and_a_racing_create_cannot_both_succeed() {
    let mut story = Story::in_an_arena();
    story.op(Op::Mkdir { path: at("a/d0") }, "ok");
    story.op(Op::Rmdir { path: at("a/d0") }, "ok").end += 5 * SECOND;
    story.op(Op::Create { path: at("a/d0/f0"), size: 0, seed: 0 }, "ok");
    assert_eq!(story.broken(), [Promise::Linearizable]);
}

#[test]
fn an_open_after_a_close_must_get_every_block_of_it() {
    let mut story = Story::default();
    story.save(1, "ok");
    story.save(2, "ok");
    story.inspect(DOCUMENT, &[(2, 0), (2, 1)]);
    assert_eq!(story.broken(), []);
    story.inspect(DOCUMENT, &[(2, 0), (1, 1)]);
    assert_eq!(story.broken(), [Promise::CloseToOpen]);
}

#[test]
fn a_dead_writer_s_bytes_are_all_there_or_not_at_all() {
    for (stamps, is_right) in [([1, 1], true), ([2, 2], true), ([2, 1], false)] {
        let mut story = Story::default();
        story.save(1, "ok");
        story.save(2, "unknown");
        (0..2).for_each(|_| story.inspect(DOCUMENT, &[(stamps[0], 0), (stamps[1], 1)]));
        assert_eq!(story.broken(), Vec::from_iter((!is_right).then_some(Promise::DroppedWhole)));
    }
}

#[test]
fn an_append_counts_once() {
    for (copies, broken) in [(0, &[Promise::Durable][..]), (1, &[]), (2, &[Promise::ExactlyOnce])] {
        let mut story = Story::default();
        story.call(Action::Append { path: LOG.into(), stamp: 5 }, "ok");
        story.inspect(LOG, &vec![(5, 0); copies]);
        assert_eq!(story.broken(), broken);
    }
}

#[test]
fn a_sound_client_may_neither_fail_nor_wait_over_a_minute() {
    let (mut failing, mut waiting) = (Story::in_an_arena(), Story::in_an_arena());
    failing.rename("a/f0", "a/f1", "EIO");
    waiting.rename("a/f0", "a/f1", "ok").end += 61 * SECOND;
    assert_eq!([failing.broken(), waiting.broken()], [[Promise::Available]; 2]);
}

#[test]
fn bytes_that_a_truncation_cut_off_stay_gone_when_the_file_grows_again() {
    let path = || String::from("/check-truncate-xattr/x");
    for (second, broken) in [(None, &[][..]), (Some(1), &[Promise::CloseToOpen])] {
        let mut story = Story::default();
        story.call(
            Action::Save { path: path(), stamp: 1, blocks: 2, manner: Manner::Replace },
            "ok",
        );
        for size in [512, 1024] {
            story.op(Op::Truncate { path: path(), size }, "ok");
        }
        let runs = [(Some(1), 0), (second, 1)].map(|(stamp, first)| Run { stamp, first, count: 1 });
        story.call(Action::Inspect { path: path() }, "ok").outcome.runs = runs.into();
        story.call(Action::Label { path: path(), stamp: 2 }, "ok");
        story.call(Action::ReadLabel { path: path() }, "ok").outcome.number = Some(2);
        assert_eq!(story.broken(), broken);
        story.call(Action::ReadLabel { path: path() }, "ok");
        assert_eq!(story.broken(), [Promise::CloseToOpen]);
    }
}

#[test]
fn a_count_under_a_lock_neither_repeats_nor_falls() {
    for (counts, is_right) in [([0, 1], true), ([0, 0], false), ([1, 0], false), ([0, 2], false)] {
        let mut story = Story::default();
        for count in counts {
            let tally = Action::Tally { path: "/check-range-locks/counters".into(), counter: 0 };
            story.call(tally, "ok").outcome.number = Some(count);
        }
        assert_eq!(story.broken(), Vec::from_iter((!is_right).then_some(Promise::FileLocks)));
    }
}

#[test]
fn a_stat_must_count_every_write_that_has_returned_though_the_file_is_open() {
    let folder = "/check-live-writers/x";
    for (size, waits, broken) in [
        (512, 0, vec![]),
        (0, 0, vec![Promise::LiveWriter]),
        (1536, 0, vec![Promise::LiveWriter]),
        // Though it was slow, or lasted into the close.
        (0, 2 * SECOND, vec![Promise::LiveWriter]),
        (0, 4 * SECOND, vec![Promise::LiveWriter]),
    ] {
        let mut story = Story::default();
        let writer =
            story.call(Action::Dictate { path: folder.into(), stamp: 1, files: 2, lines: 2 }, "ok");
        writer.outcome.written = vec![1, 2, 3, SECOND + 1];
        (writer.outcome.held, writer.end) = (Some((0, 4 * SECOND)), 5 * SECOND);
        let look = story.op(Op::Stat { path: format!("{folder}/1") }, "ok");
        (look.outcome.seen.got_size, look.end) = (Some(size), look.end + waits);
        assert_eq!(story.broken(), broken);
    }
}

#[test]
fn only_a_client_that_reads_may_pass_over_a_writer_and_only_after_a_silence_of_the_deadline() {
    let path = || String::from("/check-live-writers/x/0");
    let (stat, proofread) =
        (Action::Name(Op::Stat { path: path() }), Action::Proofread { path: path() });
    for (action, client, excuse, waits, was_seen, is_excused) in [
        (&stat, 1, Excuse::SilentClient(0), 2 * SECOND, false, true),
        (&stat, 1, Excuse::SilentClient(0), SECOND, false, false),
        (&stat, 1, Excuse::SilentClient(0), 2 * SECOND, true, false),
        (&stat, 1, Excuse::Nothing, 2 * SECOND, false, false),
        (&stat, 0, Excuse::SilentClient(0), 2 * SECOND, false, false),
        (&proofread, 1, Excuse::SilentClient(0), 2 * SECOND, false, false),
    ] {
        let (mut story, folder) = (Story::default(), "/check-live-writers/x".into());
        let writer =
            story.call(Action::Dictate { path: folder, stamp: 1, files: 1, lines: 1 }, "ok");
        (writer.outcome.written, writer.end) = (vec![2 * SECOND / 3], 9 * SECOND);
        let earlier = story.call(stat.clone(), "ok");
        earlier.outcome.seen.got_size = Some(512);
        earlier.client = if was_seen { 2 } else { 0 };
        let look = story.call(action.clone(), "ok");
        (look.client, look.end) = (client, look.end + waits);
        let (start, end, (what, victim)) = (look.start, 7 * SECOND, Default::default());
        story.0.disturbances.push(Disturbance { what, victim, start, end, excuse });
        assert_eq!(story.broken(), Vec::from_iter((!is_excused).then_some(Promise::LiveWriter)));
    }
}

#[test]
fn a_dictation_stalls_if_its_opens_or_a_write_or_its_closes_do() {
    for (seconds, is_stalled) in
        [([59, 59, 59], false), ([65, 0, 0], true), ([0, 65, 0], true), ([0, 0, 65], true)]
    {
        let (mut story, path) = (Story::default(), "/check-live-writers/x".into());
        let writer = story.call(Action::Dictate { path, stamp: 1, files: 2, lines: 1 }, "ok");
        let [opens, write, closes] = seconds.map(|it| it * SECOND);
        (writer.outcome.written, writer.end) = (vec![opens, opens + write], opens + write + closes);
        assert_eq!(story.broken(), Vec::from_iter(is_stalled.then_some(Promise::Available)));
    }
}

#[test]
fn appends_lie_in_the_order_in_which_they_were_made() {
    for (order, broken) in [([5, 6], &[][..]), ([6, 5], &[Promise::CloseToOpen])] {
        let mut story = Story::default();
        for stamp in [5, 6] {
            story.call(Action::Append { path: LOG.into(), stamp }, "ok");
        }
        story.inspect(LOG, &order.map(|stamp| (stamp, 0)));
        assert_eq!(story.broken(), broken);
    }
}

#[test]
fn a_file_that_nobody_unlinks_is_absent_only_until_it_is_made() {
    let mut story = Story::default();
    story.call(Action::Inspect { path: LOG.into() }, "ENOENT");
    story.call(Action::Append { path: LOG.into(), stamp: 5 }, "ok");
    assert_eq!(story.broken(), []);
    story.call(Action::Append { path: LOG.into(), stamp: 6 }, "ENOENT");
    assert_eq!(story.broken(), [Promise::Durable]);
}

#[test]
fn an_unlinked_file_is_absent_by_name_and_not_through_a_descriptor() {
    let path = || String::from("/check-disjoint-writes/x");
    let cells = |call| Action::Cells { path: path(), descriptor: 0, cell_bytes: 512, call };
    let (mut story, open) = (Story::default(), Call::Open { creates: false, truncates: false });
    story.call(cells(open), "ok");
    story.op(Op::Unlink { path: path() }, "ok");
    story.call(cells(open), "ENOENT");
    assert_eq!(story.broken(), []);
    story.call(cells(Call::Read { first: 0, len: 1, fresh: false }), "ENOENT");
    assert_eq!(story.broken(), [Promise::Durable]);
}

#[test]
fn a_struck_client_s_call_may_be_cut_short_but_not_refused_for_a_false_reason() {
    for (result, broken) in [("EIO", &[][..]), ("EACCES", &[Promise::Available])] {
        let mut story = Story::in_an_arena();
        story.rename("a/f0", "b/f0", "unknown");
        story.rename("a/f0", "a/f1", result);
        assert_eq!(story.broken(), broken);
    }
}

#[test]
fn a_history_does_not_pass_for_having_nothing_to_judge() {
    let [empty, mut strange, mut refused] = [(); 3].map(|()| Story::default());
    strange.save(1, "ok");
    strange.op(Op::Stat { path: "/elsewhere/x".into() }, "ok");
    refused.call(Action::Inspect { path: LOG.into() }, "ENOENT");
    assert_eq!([empty.broken(), strange.broken(), refused.broken()], [[Promise::Exercised]; 3]);
}

#[test]
fn a_read_is_not_torn_even_by_a_write_that_overlaps_it() {
    let cells = |call| Action::Cells {
        path: "/check-one-mount-threads/x".into(),
        descriptor: 0,
        cell_bytes: 512,
        call,
    };
    let wrong = &[Promise::OneMount][..];
    for (found, broken) in [([5, 6], &[][..]), ([5, TORN], wrong), ([HOLE, 6], wrong)] {
        let mut story = Story::default();
        story.call(cells(Call::Open { creates: true, truncates: false }), "ok");
        story.call(cells(Call::Write { cell: 0, stamp: 5 }), "ok");
        story.call(cells(Call::Write { cell: 1, stamp: 6 }), "ok").end += 2 * SECOND;
        story.call(cells(Call::Read { first: 0, len: 2, fresh: false }), "ok").outcome.cells =
            found.into();
        assert_eq!(story.broken(), broken);
    }
}

#[test]
fn a_moved_directory_ends_up_where_it_was_last_put_and_no_move_is_stale() {
    let path = |rest: &str| format!("/check-rename-cycles/x{rest}");
    for (result, end, broken) in [
        ("ok", "/k0/k1", &[][..]),
        ("ok", "/k1", &[Promise::Linearizable]),
        ("ENOENT", "/k0/k1", &[Promise::Linearizable]),
        ("unknown", "/k0/k1", &[]),
        ("unknown", "/k1", &[]),
        ("ESTALE", "/k1", &[Promise::Available]),
    ] {
        let mut story = Story::default();
        ["", "/k0", "/k1"].iter().for_each(|it| _ = story.op(Op::Mkdir { path: path(it) }, "ok"));
        story.op(Op::Rename { path: path("/k1"), to: path("/k0/k1") }, result);
        let audit = story.call(Action::Walk { path: path("") }, "ok");
        (audit.client, audit.outcome.seen.names) =
            (crate::actor::OUTSIDER, Some(vec![path("/k0"), path(end)]));
        assert_eq!(story.broken(), broken, "{result} {end}");
    }
}

#[test]
fn a_tree_of_moves_exists_only_if_an_earlier_call_may_have_made_it() {
    for (earlier, broken) in [("/x", &[][..]), ("/y", &[Promise::ExactlyOnce])] {
        let mut story = Story::default();
        story.op(Op::Mkdir { path: format!("/check-rename-cycles{earlier}") }, "ok");
        story.op(Op::Mkdir { path: "/check-rename-cycles/x".into() }, "EEXIST");
        assert_eq!(story.broken(), broken);
    }
}
