use std::time::Duration;

use super::*;
use crate::LOCK_ROOM;

const FILE: FileId = FileId(9);
const ONE: SessionId = SessionId(1);
const TWO: SessionId = SessionId(2);
const THREE: SessionId = SessionId(3);

fn at(millis: u64) -> Time {
    Time(Duration::from_millis(millis))
}

fn demand(id: u64, session: SessionId, bytes: Range<u64>, purpose: Purpose<'_>) -> Demand<'_> {
    Demand { id: DemandId(id), file: FILE, bytes, spared: Some(session), purpose }
}

fn stat() -> Demand<'static> {
    demand(99, THREE, WHOLE_FILE, Purpose::Inquire(&[]))
}

impl WriteLocks {
    fn take(&mut self, id: u64, by: SessionId, bytes: Range<u64>) -> Result<WriteLock, Obstacle> {
        self.clear(at(0), &demand(id, by, bytes.clone(), Purpose::Write))?;
        let (lock, _) = self.grant(at(0), FILE, by, bytes, Ahead::default());
        self.withdraw(FILE, DemandId(id));
        Ok(lock)
    }

    /// Answers the one new recall with `bytes`.
    fn answer(&mut self, bytes: Range<u64>) {
        let [(holder, lock)] = &self.poll(at(0)).recalls[..] else { panic!("not one recall") };
        self.release(*holder, WriteLock { bytes, ..lock.clone() });
    }
}

/// `ONE` has created the file, and `TWO` is registered.
fn table_with_room(room: usize) -> WriteLocks {
    let mut table = WriteLocks::new(Term(3), room, Vec::new());
    table.load(FILE, &[ONE]);
    table.add_writer(FILE, TWO);
    table
}

/// `ONE` holds bytes 0..10, and `TWO` 10..20.
fn shared() -> WriteLocks {
    let mut table = table_with_room(LOCK_ROOM);
    assert_eq!(table.take(1, TWO, 10..20), Err(Obstacle::Holder(FILE, ONE)));
    table.answer(10..WHOLE_FILE.end);
    assert_eq!(table.take(1, TWO, 10..20).unwrap().bytes, 10..20);
    table
}

#[test]
fn writers_of_disjoint_ranges_are_not_recalled_for_each_other() {
    let mut table = shared();
    for record in 2..100 {
        table.take(record, [ONE, TWO][record as usize % 2], 10 * record..10 * record + 10).unwrap();
    }
    assert_eq!(table.poll(at(0)).recalls, []);
}

#[test]
fn a_writer_that_is_left_alone_gets_the_whole_file_again() {
    let mut table = shared();
    table.remove_writer(FILE, ONE);
    assert_eq!(table.take(2, TWO, 20..30).unwrap().bytes, WHOLE_FILE);
    table.remove_writer(FILE, TWO);
    assert_eq!(table.count(), 0);
}

#[test]
fn a_grant_reaches_ahead_only_as_far_as_the_next_holder() {
    let mut table = shared();
    table.take(2, ONE, 50..60).unwrap();
    table.clear(at(0), &demand(3, TWO, 20..30, Purpose::Write)).unwrap();
    let (_, ahead) = table.grant(at(0), FILE, TWO, 20..30, Ahead { stride: 15, count: 9 });
    assert_eq!(Vec::from_iter(ahead.records(&(20..30))), [Range { start: 35, end: 45 }]);
    table.take(4, ONE, 30..35).unwrap();
    assert_eq!(table.take(5, ONE, 44..46), Err(Obstacle::Holder(FILE, TWO)));
}

#[test]
fn a_release_does_not_end_a_grant_that_its_sender_had_not_seen() {
    let mut table = shared();
    assert!(table.clear(at(0), &demand(2, ONE, 10..20, Purpose::Read)).is_err());
    table.withdraw(FILE, DemandId(2));
    table.take(3, TWO, 15..25).unwrap();
    table.answer(WHOLE_FILE);
    assert!(table.clear(at(0), &demand(4, ONE, 10..15, Purpose::Read)).is_ok());
    assert!(table.clear(at(0), &demand(5, ONE, 15..16, Purpose::Read)).is_err());
}

#[test]
fn a_holder_that_has_let_go_does_not_get_its_bytes_back_before_those_who_waited() {
    let mut table = shared();
    assert!(table.take(2, TWO, 0..10).is_err());
    table.answer(WHOLE_FILE);
    assert_eq!(table.take(3, ONE, 5..6), Err(Obstacle::Earlier(DemandId(2))));
    table.take(4, ONE, 30..40).unwrap();
    table.take(2, TWO, 0..10).unwrap();
    assert_eq!(table.take(3, ONE, 5..6), Err(Obstacle::Holder(FILE, TWO)));
}

/// Or writers that read before they write could keep a `stat` or a truncation waiting for ever.
#[test]
fn a_read_that_comes_and_goes_lets_no_write_past_those_who_waited() {
    for is_gone_first in [true, false] {
        let mut table = shared();
        assert!(table.clear(at(0), &stat()).is_err());
        table.clear(at(0), &demand(2, ONE, 30..50, Purpose::Read)).unwrap();
        if !is_gone_first {
            assert!(table.take(3, ONE, 30..40).is_err());
        }
        table.withdraw(FILE, DemandId(2));
        assert_eq!(table.take(3, ONE, 30..40), Err(Obstacle::Earlier(stat().id)));
        table.withdraw(FILE, stat().id);
        table.take(3, ONE, 30..40).unwrap();
    }
}

#[test]
fn a_stat_asks_all_holders_at_once() {
    let mut table = shared();
    assert!(table.clear(at(0), &stat()).is_err());
    assert_eq!(Vec::from_iter(table.owed()), [(FILE, ONE), (FILE, TWO)]);
}

#[test]
fn a_holder_is_waited_for_while_it_speaks_and_for_one_deadline_more() {
    let mut table = table_with_room(LOCK_ROOM);
    for millis in (0..=61_500).step_by(50) {
        table.poll(at(millis));
        assert!(table.clear(at(millis), &stat()).is_err(), "at {millis} ms");
        if millis % 1200 == 0 && millis <= 60_000 {
            table.hear(ONE);
        }
    }
    assert_eq!(table.poll(at(61_750)).cleared, [Obstacle::Holder(FILE, ONE)]);
    assert_eq!(table.clear(at(61_750), &stat()), Ok(vec![ONE]));
    assert!(table.clear(at(61_750), &demand(1, TWO, 0..1, Purpose::Read)).is_err());

    table.hear(ONE);
    assert!(table.clear(at(61_750), &stat()).is_err());
}

#[test]
fn silence_counts_from_the_recall_of_a_cache_lock_unless_that_was_answered() {
    for (is_answered, deadline) in [(false, 1500), (true, 2700)] {
        let mut table = table_with_room(LOCK_ROOM);
        table.expect_word(at(0), ONE);
        if is_answered {
            table.hear(ONE);
        }
        let passed_at = (0..5000).step_by(50).find(|millis| {
            table.poll(at(*millis));
            *millis >= 1200 && table.clear(at(*millis), &stat()).is_ok()
        });
        assert_eq!(passed_at, Some(deadline));
    }
}

#[test]
fn a_leader_that_was_paused_takes_nobody_for_silent() {
    let mut table = table_with_room(LOCK_ROOM);
    assert!(table.clear(at(0), &stat()).is_err());
    assert_eq!(table.poll(at(20_000)).repeats.len(), 1);
    assert!(!table.is_silent(ONE));
}

#[test]
fn a_holder_that_the_reader_knows_for_silent_is_asked_but_not_waited_for() {
    let mut table = table_with_room(LOCK_ROOM);
    let stat = Demand { purpose: Purpose::Inquire(&[ONE]), ..stat() };
    assert_eq!(table.clear(at(0), &stat), Ok(vec![ONE]));
    assert_eq!(table.poll(at(0)).recalls.len(), 1);
}

#[test]
fn a_writer_that_adds_to_a_full_table_is_asked_for_all_that_it_has() {
    let mut table = table_with_room(4);
    assert!(table.take(0, TWO, 10..20).is_err());
    table.answer(10..WHOLE_FILE.end);
    for record in 0..4 {
        assert_eq!(table.owed().count(), 0);
        table.take(record, TWO, 20 * record + 10..20 * record + 20).unwrap();
    }
    table.answer(WHOLE_FILE);
    assert_eq!(table.count(), 2);
}
