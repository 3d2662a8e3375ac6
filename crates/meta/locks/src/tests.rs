use super::*;

const KEY: LockKey = LockKey::Name(FileId::ROOT, NameHash(7));
const SCOPE: Scope = Scope::One(KEY);
const HOLDER: SessionId = SessionId(1);
const OTHER: SessionId = SessionId(2);

fn at(millis: u64) -> Time {
    Time(Duration::from_millis(millis))
}

fn table_with_holder() -> (LockTable, Grant) {
    let mut table = LockTable::new(Term(3), LOCK_ROOM);
    let grant = table.grant(at(0), HOLDER, [KEY]).unwrap();
    assert_eq!(grant.locks[..], [KEY]);
    (table, grant)
}

#[test]
fn a_lock_that_is_given_back_clears_the_way_and_spares_the_lease() {
    let (mut table, grant) = table_with_holder();
    let round = table.recall(at(10), SCOPE, None);
    let release = Release { key: KEY, stamp: grant.stamp };
    assert_eq!(table.poll(at(10)).recalls, [(HOLDER, vec![release])]);
    assert!(!table.is_clear(SCOPE, round));

    table.hear(at(15), HOLDER, [release]);
    assert!(table.is_clear(SCOPE, round));
    assert!(table.poll(at(20)).cleared.contains(&SCOPE));
    assert_eq!(table.grant(at(20), HOLDER, []).unwrap().epoch, grant.epoch);
}

#[test]
fn nobody_caches_an_inode_while_its_writer_has_yet_to_answer_a_recall() {
    let (write, inode) = (LockKey::Write(FileId(9)), LockKey::Inode(FileId(9)));
    let mut table = LockTable::new(Term(3), LOCK_ROOM);
    let stamp = table.grant(at(0), HOLDER, [write]).unwrap().stamp;
    table.recall(at(10), Scope::One(write), None);
    assert_eq!(table.grant(at(20), OTHER, [inode]).unwrap().locks[..], []);
    table.release(at(30), HOLDER, Release { key: write, stamp });
    assert_eq!(table.grant(at(40), OTHER, [inode]).unwrap().locks[..], [inode]);
}

#[test]
fn a_silent_holder_costs_the_rest_of_its_lease_and_cannot_renew_it() {
    let (mut table, grant) = table_with_holder();
    let round = table.recall(at(500), SCOPE, None);
    assert_eq!(table.grant(at(900), HOLDER, []), None);
    table.poll(at(1099));
    assert!(!table.is_clear(SCOPE, round));

    assert!(table.poll(at(1100)).cleared.contains(&SCOPE));
    assert!(table.is_clear(SCOPE, round));
    assert!(table.grant(at(1200), HOLDER, []).unwrap().epoch > grant.stamp);
}

#[test]
fn a_lapsed_holder_costs_nothing_but_loses_every_lock() {
    let (mut table, grant) = table_with_holder();
    let round = table.recall(at(2000), SCOPE, None);
    assert!(table.is_clear(SCOPE, round));
    assert_eq!(table.poll(at(2000)).recalls, []);
    assert!(table.grant(at(2000), HOLDER, []).unwrap().epoch > grant.stamp);
}

#[test]
fn a_late_release_does_not_end_a_newer_grant() {
    let (mut table, old) = table_with_holder();
    table.grant(at(5), HOLDER, [KEY]).unwrap();
    table.release(at(10), HOLDER, Release { key: KEY, stamp: old.stamp });
    let round = table.recall(at(10), SCOPE, None);
    table.release(at(10), HOLDER, Release { key: KEY, stamp: old.stamp });
    assert!(!table.is_clear(SCOPE, round));
}

#[test]
fn readers_get_no_lock_on_what_is_about_to_change() {
    let (mut table, _) = table_with_holder();
    let all = Scope::NamesIn(FileId::ROOT);
    table.withhold(all);
    let round = table.recall(at(10), all, None);
    assert!(!table.is_clear(all, round));
    assert!(table.grant(at(10), OTHER, [KEY]).unwrap().locks.is_empty());
    table.allow(all);
    assert_eq!(table.grant(at(10), OTHER, [KEY]).unwrap().locks[..], [KEY]);
}

#[test]
fn only_a_files_sole_writer_may_cache_it() {
    let mut table = LockTable::new(Term(1), LOCK_ROOM);
    let (inode, write) = (LockKey::Inode(FileId(9)), LockKey::Write(FileId(9)));
    table.grant(at(0), HOLDER, [write]).unwrap();
    assert_eq!(table.grant(at(0), HOLDER, [inode]).unwrap().locks[..], [inode]);
    assert!(table.grant(at(0), OTHER, [inode]).unwrap().locks.is_empty());
}

#[test]
fn an_idle_clients_locks_are_forgotten() {
    let (mut table, _) = table_with_holder();
    table.poll(at(62_000));
    table.poll(at(63_000));
    assert_eq!(table.count(), 0);
}

#[test]
fn a_table_says_that_locks_are_scarce_before_it_refuses_any() {
    let (mut table, grant) = table_with_holder();
    assert!(!grant.is_scarce);
    let names =
        (0..LOCK_ROOM as u64 / 4 * 3).map(|hash| LockKey::Name(FileId::ROOT, NameHash(hash)));
    table.grant(at(0), OTHER, names);
    let grant = table.grant(at(0), HOLDER, [LockKey::Access(FileId::ROOT)]).unwrap();
    assert!(grant.is_scarce && grant.locks.len() == 1);
}

const WRITE: LockKey = LockKey::Write(FileId(9));

const WRITES: Scope = Scope::One(WRITE);

/// A reader has asked for its bytes at 5 s, when its lease was long over.
fn table_with_asked_writer() -> (LockTable, Round) {
    let mut table = LockTable::new(Term(1), LOCK_ROOM);
    table.grant(at(1000), HOLDER, [WRITE]).unwrap();
    let round = table.recall(at(5000), WRITES, None);
    assert_eq!(table.poll(at(5000)).recalls[0].0, HOLDER);
    (table, round)
}

/// With every relay at work.
fn pass_time(table: &mut LockTable, millis: u64) -> Effects {
    table.all_relays_answered(at(millis));
    table.poll(at(millis))
}

#[test]
fn a_silent_writer_is_given_up_once_every_relay_has_answered_since_it_was_due() {
    let (mut table, round) = table_with_asked_writer();
    assert!(!pass_time(&mut table, 6499).calls_roll);
    assert!(table.poll(at(6500)).calls_roll);
    assert!(!table.is_clear(WRITES, round));
    assert_eq!(pass_time(&mut table, 6500).silent, [HOLDER]);
    assert!(table.is_clear(WRITES, round));
}

#[test]
fn while_a_relay_is_missing_a_silent_writer_is_called_until_it_could_have_found_another() {
    let (mut table, round) = table_with_asked_writer();
    assert_eq!(table.poll(at(8400)).recalls[0].0, HOLDER);
    assert!(!table.is_clear(WRITES, round));
    table.poll(at(8700));
    assert!(table.is_clear(WRITES, round));
}

#[test]
fn a_writer_that_keeps_speaking_is_waited_for_long_but_not_for_ever() {
    let (mut table, round) = table_with_asked_writer();
    for millis in (6000..=20_000).step_by(1000) {
        assert!(!table.is_clear(WRITES, round));
        assert_eq!(pass_time(&mut table, millis).silent, []);
        table.hear(at(millis), HOLDER, []);
    }
    assert!(table.is_clear(WRITES, round));
}

#[test]
fn a_writer_that_others_found_silent_is_not_waited_for_unless_it_has_spoken_since() {
    for has_spoken in [false, true] {
        let (mut table, round) = table_with_asked_writer();
        table.note_silent(at(5001), HOLDER);
        if has_spoken {
            table.hear(at(5002), HOLDER, []);
        }
        assert_eq!(pass_time(&mut table, 5003).silent, []);
        assert_eq!(table.is_clear(WRITES, round), !has_spoken);
    }
}

#[test]
fn word_of_a_writers_silence_does_not_shorten_its_lease() {
    let (mut table, _) = table_with_holder();
    let round = table.recall(at(10), SCOPE, None);
    table.note_silent(at(20), HOLDER);
    pass_time(&mut table, 1099);
    assert!(!table.is_clear(SCOPE, round));
}

#[test]
fn a_writer_loses_its_other_locks_on_time_and_its_silence_counts_from_their_recall() {
    let (mut table, _) = table_with_holder();
    table.grant(at(0), HOLDER, [WRITE]).unwrap();
    let round = table.recall(at(0), SCOPE, None);
    assert!(!table.poll(at(1100)).calls_roll);
    assert!(table.is_clear(SCOPE, round));

    let round = table.recall(at(1200), WRITES, None);
    pass_time(&mut table, 1499);
    assert!(!table.is_clear(WRITES, round));
    pass_time(&mut table, 1500);
    assert!(table.is_clear(WRITES, round));
}

#[test]
fn a_writer_in_arrears_gets_only_the_write_locks_that_it_does_not_owe() {
    let ((mut table, _), other) = (table_with_asked_writer(), LockKey::Write(FileId(10)));
    let grant = table.grant(at(5100), HOLDER, [KEY, WRITE, other]).unwrap();
    assert!(grant.is_in_arrears && *grant.locks == [other]);
}

#[test]
fn a_writer_that_is_long_unheard_is_not_waited_for() {
    let mut table = LockTable::new(Term(1), LOCK_ROOM);
    table.grant(at(0), HOLDER, [WRITE]).unwrap();
    let round = table.recall(at(5000), WRITES, None);
    assert_eq!(pass_time(&mut table, 5000).recalls, []);
    assert!(table.is_clear(WRITES, round));
}

#[test]
fn a_crowded_table_keeps_the_write_locks_of_a_writer_that_speaks_without_renewing() {
    let mut table = LockTable::new(Term(1), 1);
    table.grant(at(0), HOLDER, [WRITE]).unwrap();
    for millis in (2500..=20_000).step_by(2500) {
        pass_time(&mut table, millis);
        table.hear(at(millis), HOLDER, []);
    }
    let round = table.recall(at(20_000), WRITES, None);
    assert!(!table.is_clear(WRITES, round));
}

#[test]
fn a_lapsed_writer_keeps_its_write_locks_when_it_loses_the_others() {
    for is_owing in [false, true] {
        let ((mut table, first), other) = (table_with_holder(), LockKey::Write(FileId(10)));
        let stamp = table.grant(at(0), HOLDER, [WRITE, other]).unwrap().stamp;
        if is_owing {
            table.recall(at(1000), Scope::One(other), None);
        }
        let round = table.recall(at(1100), SCOPE, None);
        assert!(table.is_clear(SCOPE, round));
        let round = table.recall(at(1200), WRITES, None);
        assert!(!table.is_clear(WRITES, round));
        table.hear(at(1200), HOLDER, [WRITE, other].map(|key| Release { key, stamp }));
        assert!(table.grant(at(2000), HOLDER, []).unwrap().epoch > first.stamp);
    }
}

#[test]
fn a_writer_that_was_given_up_learns_so_from_its_next_grant() {
    let (mut table, _) = table_with_asked_writer();
    pass_time(&mut table, 6500);
    let grant = table.grant(at(7000), HOLDER, []).unwrap();
    assert_eq!(grant.epoch, grant.stamp);
}
