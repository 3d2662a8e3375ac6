//! Each rule on a history that breaks it, beside the nearest one that does not.

use super::*;
use crate::cells::{HOLE, Stamp};
use crate::{Answer, NEVER};

const SECOND: Nanos = 1_000_000_000;
/// Clients with one descriptor each. The last only reads.
const A: u32 = 0;
const B: u32 = 1;
const C: u32 = 2;
const READER: u32 = 3;

/// A history in cells of one byte, and in seconds.
#[derive(Clone)]
struct Story(Vec<Call>);

impl Story {
    fn new() -> Self {
        let open = |story: Self, by| story.call(by, Op::Open { writes: by != READER }, 0..1);
        [A, B, C, READER].into_iter().fold(Self(Vec::new()), open)
    }

    fn told(mut self, client: u32, op: Op, during: Range<Nanos>, answer: Answer) -> Self {
        let (start, end) = (during.start * SECOND, during.end * SECOND - 1);
        let (descriptor, answer) = (client.into(), Some(answer));
        self.0.push(Call { client, descriptor, op, start, end, answer });
        self
    }

    fn call(self, client: u32, op: Op, during: Range<Nanos>) -> Self {
        self.told(client, op, during, Answer::default())
    }

    fn write(self, client: u32, first: u64, stamp: Stamp, during: Range<Nanos>) -> Self {
        self.call(client, Op::Write { first, len: 1, stamp }, during)
    }

    fn append(self, client: u32, stamp: Stamp, at: Option<u64>, during: Range<Nanos>) -> Self {
        let answer = Answer { bytes: at, ..Answer::default() };
        self.told(client, Op::Append { len: 1, stamp }, during, answer)
    }

    fn read(self, client: u32, cells: &[Stamp], at: Nanos) -> Self {
        let answer = Answer { cells: cells.into(), ..Answer::default() };
        self.told(client, Op::Read { first: 0, len: 9 }, at..at + 1, answer)
    }

    fn size(self, client: u32, size: u64, during: Range<Nanos>) -> Self {
        self.told(client, Op::Size, during, Answer { bytes: Some(size), ..Answer::default() })
    }

    /// All but `lost` close the file in the end.
    fn verdict_without(mut self, lost: Option<u32>, silences: &[Silence]) -> &'static str {
        for client in [A, B, C] {
            self = self.call(client, Op::Close, 100..101);
            let close = self.0.last_mut().unwrap();
            if lost == Some(client) {
                (close.end, close.answer) = (NEVER, None);
            }
        }
        self.0.sort_by_key(|call| call.start);
        judge(&self.0, 1, silences).map_or_else(|breach| breach.why, |_| KEPT)
    }

    fn verdict(self) -> &'static str {
        self.verdict_without(None, &[])
    }
}

const KEPT: &str = "the contract is kept";
const REPLACED: &str = "a read has a write that a later change replaced";
const SHORT: &str = "the file ends short of a change";
const ZEROS: &str = "a read has zeros in place of a write";

#[test]
fn a_writer_reads_the_last_write_that_has_returned() {
    let story = || Story::new().write(A, 0, 10, 1..2).write(B, 0, 20, 2..4);
    assert_eq!(story().read(C, &[10], 3).read(C, &[20], 4).verdict(), KEPT);
    assert_eq!(story().read(C, &[10], 4).verdict(), REPLACED);
    assert_eq!(story().read(C, &[HOLE], 4).verdict(), ZEROS);
    assert_eq!(story().read(C, &[], 4).verdict(), SHORT);
    assert_eq!(story().read(C, &[20, HOLE], 4).verdict(), "no change has left the file that size");
    assert_eq!(story().read(C, &[30], 4).verdict(), "a read has bytes that nobody wrote");
}

#[test]
fn a_slow_look_shows_no_write_without_one_that_had_returned_before_it() {
    let read = |cells: &[Stamp]| {
        let answer = Answer { cells: cells.into(), ..Answer::default() };
        let story = Story::new().write(A, 0, 10, 2..3).write(B, 1, 20, 3..4);
        story.told(READER, Op::Read { first: 0, len: 9 }, 1..5, answer).verdict()
    };
    assert_eq!([read(&[]), read(&[10]), read(&[10, 20])], [KEPT; 3]);
    assert_eq!(read(&[HOLE, 20]), ZEROS);

    let size = |size, second| {
        Story::new().write(A, 1, 10, 2..4).write(B, 0, 20, second).size(C, size, 1..6).verdict()
    };
    assert_eq!([size(0, 4..5), size(2, 4..5), size(1, 3..5)], [KEPT; 3]);
    assert_eq!(size(1, 4..5), SHORT);
}

#[test]
fn writes_that_overlap_in_time_have_either_order_but_only_one() {
    let story = || Story::new().write(A, 0, 10, 1..3).write(B, 0, 20, 2..4).read(C, &[10], 5);
    assert_eq!(story().read(B, &[10], 6).verdict(), KEPT);
    assert_eq!(story().read(A, &[20], 6).verdict(), "reads disagree on the order of these changes");
}

#[test]
fn a_truncation_and_a_punch_stay_done() {
    let cut = || Story::new().write(A, 1, 10, 1..2).call(B, Op::Truncate { len: 1 }, 2..3);
    assert_eq!(cut().read(C, &[HOLE], 3).size(C, 1, 4..5).verdict(), KEPT);
    assert_eq!(cut().read(C, &[HOLE, 10], 3).verdict(), REPLACED);
    assert_eq!(cut().size(C, 2, 3..4).verdict(), "no change has left the file that size");

    let punched =
        || Story::new().write(A, 0, 10, 1..2).call(B, Op::Punch { first: 0, len: 5 }, 2..3);
    assert_eq!(punched().read(C, &[HOLE], 3).verdict(), KEPT);
    assert_eq!(punched().read(C, &[10], 3).verdict(), REPLACED);
}

#[test]
fn no_append_takes_the_place_of_another() {
    let story = |at: [_; 2]| Story::new().append(A, 10, at[0], 1..3).append(B, 20, at[1], 2..4);
    assert_eq!(story([Some(1), Some(0)]).read(C, &[20, 10], 5).verdict(), KEPT);
    assert_eq!(story([Some(0), Some(0)]).verdict(), "two appends went to the same bytes");
    let lost = story([None, None]).read(C, &[20], 5);
    assert_eq!(lost.verdict(), "the file is shorter than its appends together");
}

#[test]
fn a_lost_clients_writes_are_dropped_whole_and_unread() {
    let story = || Story::new().write(A, 0, 10, 1..2).write(A, 1, 20, 2..3).read(A, &[10, 20], 3);
    let verdict = |story: Story| story.verdict_without(Some(A), &[]);
    assert_eq!(verdict(story().read(B, &[], 50)), KEPT);
    assert_eq!(verdict(story().read(B, &[HOLE, 20], 50)), ZEROS);
    assert_eq!(verdict(story().read(READER, &[10], 5).read(B, &[], 50)), SHORT);
    assert_eq!(verdict(story().call(A, Op::Sync, 4..5).read(B, &[], 50)), SHORT);
    // It was told of no loss.
    assert_eq!(story().read(B, &[], 50).verdict(), SHORT);
}

#[test]
fn a_reader_that_only_reads_sees_what_even_a_silent_writer_had_committed() {
    let silent = [Silence { client: None, during: 0..20 * SECOND }];
    let verdict = |story: Story| story.verdict_without(None, &silent);
    let story = || Story::new().write(A, 0, 10, 1..2).call(A, Op::Sync, 2..4);
    assert_eq!(verdict(story().read(READER, &[], 3).read(READER, &[10], 4)), KEPT);
    assert_eq!(verdict(story().read(READER, &[], 4)), SHORT);

    let overwritten = || story().write(B, 0, 20, 4..5);
    assert_eq!(verdict(overwritten().read(READER, &[10], 6)), KEPT);
    assert_eq!(verdict(overwritten().call(B, Op::Close, 5..6).read(READER, &[10], 6)), REPLACED);
    let cut = story().call(B, Op::Truncate { len: 0 }, 4..5);
    assert_eq!(verdict(cut.read(READER, &[10], 6)), REPLACED);
}

#[test]
fn a_reader_passes_over_only_the_unflushed_writes_of_a_writer_that_was_silent_for_the_deadline() {
    let silent = |client| [Silence { client: Some(client), during: 3 * SECOND..20 * SECOND }];
    let story = || Story::new().write(A, 0, 10, 1..2);
    assert_eq!(story().read(READER, &[], 5).verdict(), SHORT);

    let verdict = |story: Story, client| story.verdict_without(None, &silent(client));
    assert_eq!(verdict(story().read(READER, &[], 5), A), KEPT);
    assert_eq!(verdict(story().call(READER, Op::Sync, 3..4).read(READER, &[], 5), A), SHORT);
    assert_eq!(verdict(story().size(READER, 0, 3..5), A), KEPT);
    assert_eq!(verdict(story().size(READER, 0, 3..4), A), SHORT);
    assert_eq!(verdict(story().size(READER, 0, 21..23), A), SHORT);
    assert_eq!(verdict(story().size(READER, 0, 3..5), B), SHORT);
    assert_eq!(verdict(story().size(B, 0, 3..5), A), SHORT);
    assert_eq!(verdict(story().call(A, Op::Sync, 2..3).size(READER, 0, 3..5), A), SHORT);
}
