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

    table.release(at(0), HOLDER, release);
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
    table.release(at(0), HOLDER, Release { key: KEY, stamp: old.stamp });
    let round = table.recall(at(10), SCOPE, None);
    table.release(at(0), HOLDER, Release { key: KEY, stamp: old.stamp });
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

/// The writer's lease is over, and a reader has waited for that.
fn table_with_silent_writer() -> (LockTable, Round) {
    let mut table = LockTable::new(Term(1), LOCK_ROOM);
    table.grant(at(0), HOLDER, [WRITE]).unwrap();
    let round = table.recall(at(500), Scope::One(WRITE), None);
    assert!(!table.poll(at(1099)).calls_roll);
    assert!(table.poll(at(1100)).calls_roll);
    (table, round)
}

#[test]
fn a_silent_writer_is_given_up_once_every_relay_has_answered_since_its_lease_ended() {
    let (mut table, round) = table_with_silent_writer();
    table.all_relays_answered(at(1099));
    table.poll(at(1101));
    assert!(!table.is_clear(Scope::One(WRITE), round));
    table.all_relays_answered(at(1100));
    table.poll(at(1102));
    assert!(table.is_clear(Scope::One(WRITE), round));
}

#[test]
fn while_a_relay_is_missing_a_silent_writer_is_called_until_it_could_have_found_another() {
    let (mut table, round) = table_with_silent_writer();
    assert_eq!(table.poll(at(3000)).recalls[0].0, HOLDER);
    assert!(!table.is_clear(Scope::One(WRITE), round));
    table.poll(at(3300));
    assert!(table.is_clear(Scope::One(WRITE), round));
}

#[test]
fn a_writer_with_an_excuse_loses_its_other_locks_on_time_and_holds_up_no_change() {
    let (mut table, _) = table_with_holder();
    let grant = table.grant(at(0), HOLDER, [WRITE]).unwrap();
    let round = table.recall(at(1100), SCOPE, None);
    assert!(table.is_clear(SCOPE, round));
    assert!(!table.poll(at(1100)).calls_roll);

    let round = table.recall(at(1200), Scope::One(WRITE), None);
    assert!(!table.is_clear(Scope::One(WRITE), round));
    table.release(at(1200), HOLDER, Release { key: WRITE, stamp: grant.stamp });
    assert!(table.grant(at(2000), HOLDER, []).unwrap().epoch > grant.stamp);
}

#[test]
fn a_writer_in_arrears_gets_new_locks_but_holds_up_a_reader_no_longer_by_answering_for_those() {
    let (mut table, other) = (LockTable::new(Term(1), LOCK_ROOM), LockKey::Write(FileId(10)));
    table.grant(at(0), HOLDER, [WRITE]).unwrap();
    let round = table.recall(at(500), Scope::One(WRITE), None);
    let grant = table.grant(at(900), HOLDER, [KEY, WRITE, other]).unwrap();
    assert!(grant.is_in_arrears && *grant.locks == [other]);

    table.recall(at(1000), Scope::One(other), None);
    table.release(at(1000), HOLDER, Release { key: other, stamp: grant.stamp });
    table.all_relays_answered(at(1100));
    table.poll(at(1100));
    assert!(table.is_clear(Scope::One(WRITE), round));
}
