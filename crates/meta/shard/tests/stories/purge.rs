//! A purge takes only what nobody uses.

use shoal_proto::meta::*;
use shoal_proto::timeouts::READER_GRACE;
use shoal_proto::*;

use crate::world::*;

const REMOVE: Expiry = Expiry::Remove { since: Timestamp { seconds: i64::MAX, nanos: 0 } };

fn expire(expiry: Expiry) -> Change {
    Change::Expire { dir: ROOT, name: name("old"), expiry }
}

fn open(file: FileId) -> Query {
    Query::Inode { file, intent: Intent::Open(Rights::READ), silent: Vec::new() }
}

/// Tells `story` of a watched file that is on its name's shard, and of one that is not.
fn wherever_the_file_is(story: impl Fn(&mut World, FileId)) {
    for is_elsewhere in [false, true] {
        let mut world = World::new(4, 1);
        let mut dirs = (0..).map(|number| world.mkdir(ROOT, &format!("d{number}")));
        let dir = dirs.find(|dir| (dir.shard() != ROOT.shard()) == is_elsewhere).unwrap();
        let file = world.make(dir, "new", Kind::File).attr.file;
        world.change(rename(dir, "new", ROOT, "old")).unwrap();
        world.change(expire(Expiry::Watch)).unwrap();
        story(&mut world, file);
        world.assert_sound();
    }
}

fn assert_spared(world: &mut World, expiry: Expiry) {
    let Err(Refusal::Errno(errno)) = world.change(expire(expiry)) else { panic!("it is gone") };
    assert!(matches!(errno, Errno::Busy | Errno::WouldBlock), "{errno}");
    assert!(world.lookup(ROOT, "old").is_some());
}

#[test]
fn a_file_goes_once_it_has_been_watched_for_the_readers_grace_and_not_at_a_rehearsal() {
    wherever_the_file_is(|world, _| {
        world.pass(READER_GRACE / 2);
        assert_spared(world, REMOVE);
        world.pass(READER_GRACE / 2);
        let Expiry::Remove { since } = REMOVE else { unreachable!() };
        world.change(expire(Expiry::Rehearse { since })).unwrap();
        world.change(expire(REMOVE)).unwrap();
        assert_eq!(world.lookup(ROOT, "old"), None);
    });
}

#[test]
fn an_open_or_a_report_during_the_watch_saves_a_file_until_it_is_watched_anew() {
    for sign in [open, |file| Query::Hold { open: vec![file], closed: Vec::new() }] {
        wherever_the_file_is(|world, file| {
            world.pass(READER_GRACE);
            world.query(file.shard(), sign(file)).unwrap();
            assert_spared(world, REMOVE);
            world.change(expire(Expiry::Watch)).unwrap();
            assert_spared(world, REMOVE);
            world.pass(READER_GRACE);
            world.change(expire(REMOVE)).unwrap();
        });
    }
}

#[test]
fn times_are_judged_at_the_removal() {
    wherever_the_file_is(|world, file| {
        world.pass(READER_GRACE);
        let set = SetAttr { mode: Some(0o600), ..SetAttr::default() };
        world.change(Change::SetAttr { file, set, capability: None }).unwrap();
        let since = world.view(file.shard()).attr(file).unwrap().changed;
        assert_spared(world, Expiry::Remove { since });
    });
}

#[test]
fn a_new_leader_has_seen_nothing() {
    wherever_the_file_is(|world, file| {
        world.fail_over(file.shard());
        world.pass(READER_GRACE * 2);
        assert_spared(world, REMOVE);
    });
}

#[test]
fn an_open_that_races_the_removal_saves_the_file_or_finds_it_unlinked() {
    for ticks in 0..12 {
        wherever_the_file_is(|world, file| {
            world.pass(READER_GRACE);
            let removal = world.begin(expire(REMOVE));
            (0..ticks).for_each(|_| world.tick());
            let Ok(Answer::Node(opened)) = world.query(file.shard(), open(file)) else { panic!() };
            assert_eq!(world.finish(&removal).0.is_ok(), opened.attr.links == 0, "{ticks} ticks");
        });
    }
}

#[test]
fn it_takes_the_right_to_unlink() {
    wherever_the_file_is(|world, _| {
        world.pass(READER_GRACE);
        world.caller = Caller::new(1000, 1000);
        assert_eq!(world.change(expire(REMOVE)), Err(Errno::Denied.into()));
    });
}

#[test]
fn the_first_read_after_a_day_leaves_a_trace_that_outlasts_a_failover() {
    let mut world = World::new(1, 1);
    let file = world.make(ROOT, "old", Kind::File).attr.file;
    world.now = world.now + 2 * Attr::ATIME_LAG;
    world.tick();
    world.query(file.shard(), open(file)).unwrap();
    world.fail_over(file.shard());
    let accessed = world.view(file.shard()).attr(file).unwrap().accessed;
    assert!(accessed.seconds > Attr::ATIME_LAG.as_secs() as i64);

    world.change(expire(Expiry::Watch)).unwrap();
    world.pass(READER_GRACE);
    let since = Timestamp::default() + Attr::ATIME_LAG;
    assert_spared(&mut world, Expiry::Remove { since });
}

#[test]
fn a_rehearsal_spares_an_immutable_file_as_the_purge_does() {
    wherever_the_file_is(|world, file| {
        let set = SetAttr { is_immutable: Some(true), ..SetAttr::default() };
        world.change(Change::SetAttr { file, set, capability: None }).unwrap();
        world.change(expire(Expiry::Watch)).unwrap();
        world.pass(READER_GRACE);
        let Expiry::Remove { since } = REMOVE else { unreachable!() };
        for expiry in [Expiry::Rehearse { since }, REMOVE] {
            assert_eq!(world.change(expire(expiry)), Err(Errno::NotPermitted.into()));
        }
    });
}

#[test]
fn the_removal_of_one_name_spares_no_other_unless_the_file_has_changed_since() {
    for is_changed in [false, true] {
        wherever_the_file_is(|world, file| {
            world.change(Change::Link { dir: ROOT, name: name("link"), file }).unwrap();
            let since = world.view(file.shard()).attr(file).unwrap().changed + READER_GRACE / 2;
            let expiry = Expiry::Remove { since };
            world.pass(READER_GRACE);
            world.change(Change::Expire { dir: ROOT, name: name("link"), expiry }).unwrap();
            assert_spared(world, Expiry::Remove { since: since - READER_GRACE });
            if is_changed {
                let set = SetAttr { mode: Some(0o600), ..SetAttr::default() };
                world.change(Change::SetAttr { file, set, capability: None }).unwrap();
                assert_spared(world, expiry);
            } else {
                world.change(expire(expiry)).unwrap();
            }
        });
    }
}

#[test]
fn the_later_of_two_purges_finds_the_name_gone_and_not_in_use() {
    wherever_the_file_is(|world, file| {
        let since = world.view(file.shard()).attr(file).unwrap().changed + READER_GRACE / 2;
        world.pass(READER_GRACE);
        let calls = [(); 2].map(|()| world.begin(expire(Expiry::Remove { since })));
        let outcomes = calls.map(|call| world.finish(&call).0.map(drop));
        assert_eq!(outcomes, [Ok(()), Err(Errno::NotFound.into())]);
    });
}
