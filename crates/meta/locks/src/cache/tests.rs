use super::*;
use crate::LOCK_ROOM;

const KEY: LockKey = LockKey::Name(FileId::ROOT, NameHash(7));
const SCOPE: Scope = Scope::One(KEY);
const HOLDER: SessionId = SessionId(1);
const OTHER: SessionId = SessionId(2);

fn at(millis: u64) -> Time {
    Time(Duration::from_millis(millis))
}

fn table_with_holder() -> (CacheLocks, Grant) {
    let mut table = CacheLocks::new(Term(3), LOCK_ROOM);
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

    table.release(HOLDER, release);
    assert!(table.is_clear(SCOPE, round));
    assert!(table.poll(at(20)).cleared.contains(&SCOPE));
    assert_eq!(table.grant(at(20), HOLDER, []).unwrap().epoch, grant.epoch);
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
fn a_watch_that_is_asked_for_in_debt_is_recalled_and_renews_nothing() {
    let (mut table, grant) = table_with_holder();
    let watch = LockKey::Watch(FileId::ROOT);
    table.recall(at(10), SCOPE, None);
    assert_eq!(table.grant(at(20), HOLDER, [watch]), None);
    table.release(HOLDER, Release { key: KEY, stamp: grant.stamp });
    table.recall(at(30), Scope::One(watch), None);
    assert_eq!(table.grant(at(40), HOLDER, [watch]), None);
    let round = table.recall(at(50), Scope::One(watch), None);
    table.poll(at(1099));
    assert!(!table.is_clear(Scope::One(watch), round));
    table.poll(at(1100));
    assert!(table.is_clear(Scope::One(watch), round));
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
    table.release(HOLDER, Release { key: KEY, stamp: old.stamp });
    let round = table.recall(at(10), SCOPE, None);
    table.release(HOLDER, Release { key: KEY, stamp: old.stamp });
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
