//! Names, within a shard and across shards.

use shoal_proto::meta::*;
use shoal_proto::*;

use crate::world::*;

#[test]
fn a_create_resent_after_a_failover_and_a_split_is_applied_once() {
    let mut world = World::new(4, 1);
    let dir = world.mkdir(ROOT, "run");
    let calls: Vec<_> =
        (0..8).map(|rank| world.begin(create(dir, &format!("r{rank}"), Kind::File))).collect();
    let answers: Vec<_> = calls.iter().map(|call| world.finish(call).0).collect();

    world.change(Change::Split { dir, stripes: 0 }).unwrap();
    world.fail_over(dir.shard());
    for (call, answer) in calls.iter().zip(answers) {
        world.resend(call);
        assert_eq!(world.finish(call).0, answer);
    }
    assert_eq!(world.list(dir).len(), 8);
    world.assert_sound();
}

#[test]
fn a_refusal_is_remembered_so_that_a_late_copy_cannot_apply() {
    let mut world = World::new(1, 1);
    world.make(ROOT, "taken", Kind::File);
    let call = world.begin(create(ROOT, "taken", Kind::File));
    assert_eq!(world.finish(&call).0, Err(Errno::Exists.into()));

    world.change(Change::Unlink { dir: ROOT, name: name("taken") }).unwrap();
    world.resend(&call);
    assert_eq!(world.finish(&call).0, Err(Errno::Exists.into()));
    assert_eq!(world.lookup(ROOT, "taken"), None);
}

/// How many of so many sessions' simultaneous creates in a new directory its home takes.
fn creates_taken_before_a_split(sessions: u64) -> usize {
    let mut world = World::new(8, 1);
    let dir = world.mkdir(ROOT, "checkpoint");
    let calls: Vec<_> = (0..sessions)
        .map(|rank| {
            world.session = SessionId(100 + rank);
            world.begin(create(dir, &format!("r{rank}"), Kind::File))
        })
        .collect();
    let taken = calls.iter().filter(|call| world.finish(call).0.is_ok()).count();
    assert_eq!(world.list(dir).len(), taken);
    world.assert_sound();
    taken
}

#[test]
fn a_checkpoint_splits_its_directory_after_a_few_names() {
    // The home keeps an eighth of the later ones.
    let taken = creates_taken_before_a_split(1000);
    assert!((128..300).contains(&taken), "{taken}");
}

#[test]
fn a_small_directory_stays_whole_however_many_sessions_fill_it() {
    assert_eq!(creates_taken_before_a_split(100), 100);
}

#[test]
fn a_directory_that_only_renames_fill_splits_too() {
    let mut world = World::new(4, 1);
    let scratch = world.split_dir(ROOT, "scratch");
    let dir = world.mkdir(ROOT, "results");
    for number in 0..1100 {
        world.make(scratch, "draft", Kind::File);
        world.change(rename(scratch, "draft", dir, &number.to_string())).unwrap();
    }
    assert!(world.view(dir.shard()).attr(dir).unwrap().stripes.is_split());
    assert_eq!(world.list(dir).len(), 1100);
}

#[test]
fn of_two_moves_that_would_close_a_cycle_one_is_refused() {
    for seed in 0..50 {
        let mut world = World::new(6, seed);
        let (a, b) = (world.mkdir(ROOT, "a"), world.mkdir(ROOT, "b"));
        let (x, y) = (world.mkdir(a, "x"), world.mkdir(b, "y"));
        let (inside_x, inside_y) = (world.mkdir(x, "deep"), world.mkdir(y, "deep"));
        world.unreliability = 0.1;
        let calls = [rename(a, "x", inside_y, "x"), rename(b, "y", inside_x, "y")]
            .map(|change| world.begin(change));
        let results = calls.map(|call| world.finish(&call).0);
        assert!(results.contains(&Ok(Answer::Done)), "{results:?}");
        assert!(results.contains(&Err(Errno::Invalid.into())), "{results:?}");
        world.assert_sound();
    }
}

#[test]
fn rmdir_of_a_split_directory_and_a_racing_create_never_both_succeed() {
    let mut winners = HashSet::default();
    for delay in 0..24 {
        let mut world = World::new(4, delay);
        let dir = world.split_dir(ROOT, "doomed");
        let removal =
            world.begin(Change::RemoveDir { dir: ROOT, name: name("doomed"), only: None });
        for _ in 0..delay {
            world.answer_recalls();
            world.tick();
        }
        let creation = world.begin(create(dir, &format!("late{delay}"), Kind::File));
        let (removed, created) =
            (world.finish(&removal).0.is_ok(), world.finish(&creation).0.is_ok());
        assert_ne!(removed, created);
        winners.insert(removed);
        world.assert_sound();
    }
    assert_eq!(winners.len(), 2, "the race was never close");
}

#[test]
fn a_listing_shows_a_file_that_is_being_renamed_under_one_name() {
    let mut world = World::new(4, 1);
    let dir = world.split_dir(ROOT, "dir");
    world.make(dir, "0", Kind::File);
    for step in 0..60 {
        let (old, new) = (step.to_string(), (step + 1).to_string());
        let call = world.begin(rename(dir, &old, dir, &new));
        (0..step % 10).for_each(|_| world.tick());
        let names = world.list(dir);
        assert!(names == [old] || names == [new], "{names:?}");
        world.finish(&call).0.unwrap();
    }
}

#[test]
fn contended_changes_under_failovers_and_a_bad_network_all_finish_and_leave_one_tree() {
    for seed in 0..40 {
        let mut world = World::new(5, seed);
        let mut dirs = vec![ROOT, world.split_dir(ROOT, "wide")];
        let (mut files, mut calls) =
            (vec![world.make(ROOT, "first", Kind::File).attr.file], Vec::new());
        world.unreliability = 0.05;
        for _ in 0..400 {
            let random = &mut world.random;
            let [dir, to_dir] = [(); 2].map(|()| *random.choice(&dirs).unwrap());
            let [from, to] = [(); 2].map(|()| random.choice(["a", "b", "c"]).unwrap());
            let set = SetAttr { mode: Some(random.u16(0..0o777)), ..SetAttr::default() };
            let change = match random.u8(0..12) {
                0 | 1 => create(dir, from, Kind::Directory),
                2 => create(dir, from, Kind::File),
                3 => Change::Link { dir, name: name(from), file: *random.choice(&files).unwrap() },
                4 => Change::Unlink { dir, name: name(from) },
                5 => Change::RemoveDir { dir, name: name(from), only: None },
                6 => Change::Split { dir, stripes: 3 },
                7 => Change::SetAttr { file: dir, set, capability: None },
                _ => rename(dir, from, to_dir, to),
            };
            calls.push(world.begin(change));
            if world.random.u8(0..100) == 0 {
                let shard = ShardId(world.random.u16(0..5));
                world.fail_over(shard);
            }
            (0..4).for_each(|_| world.tick());
            world.answer_recalls();
            calls.retain(|call| match world.poll(call).map(|reply| reply.result) {
                Some(Ok(Answer::Found(Found { entry: Some(Entry { file, kind }), .. }))) => {
                    if kind == Kind::Directory { &mut dirs } else { &mut files }.push(file);
                    false
                }
                reply => reply.is_none(),
            });
        }
        calls.iter().for_each(|call| drop(world.finish(call)));
        world.assert_sound();
    }
}

#[test]
fn a_sticky_directory_guards_a_name_whose_inode_is_on_another_shard() {
    let mut world = World::new(4, 1);
    let dir = world.mkdir(ROOT, "tmp");
    let set = SetAttr { mode: Some(0o1777), ..SetAttr::default() };
    world.change(Change::SetAttr { file: dir, set, capability: None }).unwrap();
    world.caller = Caller::new(1000, 1000);
    let names: Vec<_> = (0..8).map(|n| n.to_string()).collect();
    names.iter().for_each(|text| drop(world.make(dir, text, Kind::File)));
    world.caller = Caller::root();
    world.change(Change::Split { dir, stripes: 0 }).unwrap();

    for text in &names {
        let unlink = Change::Unlink { dir, name: name(text) };
        world.caller = Caller::new(2000, 2000);
        assert_eq!(world.change(unlink.clone()), Err(Errno::NotPermitted.into()));
        world.caller = Caller::new(1000, 1000);
        assert_eq!(world.change(unlink), Ok(Answer::Done));
    }
    world.assert_sound();
}

#[test]
fn a_file_takes_as_many_links_as_on_ext4() {
    let mut world = World::new(1, 1);
    let file = world.make(ROOT, "1", Kind::File).attr.file;
    let link = |number: u32| Change::Link { dir: ROOT, name: name(&number.to_string()), file };
    (2..=65_000).for_each(|number| _ = world.change(link(number)).unwrap());
    assert_eq!(world.change(link(65_001)), Err(Errno::TooManyLinks.into()));
}

#[test]
fn a_new_leader_does_not_go_on_with_a_listing_whose_snapshot_it_lacks() {
    let mut world = World::new(2, 0);
    let dir = world.split_dir(ROOT, "dir");
    let first = world.query(dir.shard(), Query::List { dir, with_attrs: false });
    let Ok(Answer::Page(Page { cut, .. })) = first else { panic!("{first:?}") };
    let page = Query::Page { dir, cut, after: None, with_attrs: false };
    for shard in world.shards() {
        assert!(world.query(shard, page.clone()).is_ok());
        world.fail_over(shard);
        assert_eq!(world.query(shard, page.clone()), Err(Errno::Stale.into()));
    }
}

#[test]
fn a_new_shard_splits_a_directory_before_it_has_heard_that_it_is_counted() {
    let (mut world, newest) = (World::new(4, 0), ShardId(3));
    let mut dirs = (0..).map(|number| world.mkdir(ROOT, &format!("dir{number}")));
    let dir = dirs.find(|dir| dir.shard() == newest).unwrap();
    world.pass(std::time::Duration::from_secs(1));
    world.fail_over_knowing(newest, 3);
    assert_eq!(world.change(Change::Split { dir, stripes: 0 }), Ok(Answer::Done));
    world.assert_sound();
}

#[test]
fn a_crowd_that_renames_onto_one_name_takes_turns() {
    const RANKS: usize = 600;
    let mut world = World::new(8, 1);
    let dir = world.split_dir(ROOT, "run");
    let names = Vec::from_iter((0..RANKS).map(|rank| format!("r{rank}")));
    names.iter().for_each(|name| drop(world.make(dir, name, Kind::File)));
    world.pass(2 * timeouts::LEASE);

    world.peer_messages = 0;
    let calls =
        Vec::from_iter(names.iter().map(|name| world.begin(rename(dir, name, dir, "last"))));
    calls.iter().for_each(|call| assert_eq!(world.finish(call).0, Ok(Answer::Done)));
    let each = world.peer_messages / RANKS;
    assert!(each < 20, "{each} messages between shards for each");
    assert_eq!(world.list(dir), ["last"]);
    world.assert_sound();
}

#[test]
fn a_rename_that_waits_for_a_dead_shard_holds_up_nobody_in_its_line() {
    let mut world = World::new(8, 1);
    let dirs = Vec::from_iter((0..40).map(|at| world.mkdir(ROOT, &format!("d{at}"))));
    let on = |shard| *dirs.iter().find(|dir| dir.shard() == ShardId(shard)).unwrap();
    let (from, to, doomed) = (on(1), on(2), on(3));
    world.make(doomed, "stuck", Kind::File);
    world.change(rename(doomed, "stuck", from, "stuck")).unwrap();
    ["a", "b"].iter().for_each(|free| drop(world.make(from, free, Kind::File)));
    world.pass(2 * timeouts::LEASE);

    // The first loses for want of its inode's shard. One of the others then loses to its fellow.
    world.deaf = Some(doomed.shard());
    let stuck = world.begin(rename(from, "stuck", to, "last"));
    world.pass(timeouts::LEASE * 5 / 2);
    let free = ["a", "b"].map(|free| world.begin(rename(from, free, to, "last")));
    world.pass(20 * timeouts::LEASE);
    assert!(free.iter().all(|free| world.poll(free).unwrap().result == Ok(Answer::Done)));
    assert!(world.poll(&stuck).is_none());
}

#[test]
fn many_names_are_unlinked_together_or_not_at_all_wherever_their_files_are() {
    let mut world = World::new(4, 1);
    let mut dirs = (0..).map(|number| world.mkdir(ROOT, &format!("d{number}")));
    let other = dirs.find(|dir| dir.shard() != ROOT.shard()).unwrap();
    let before = world.list(ROOT);
    let file = world.make(other, "a", Kind::File).attr.file;
    world.change(Change::Link { dir: ROOT, name: name("b"), file }).unwrap();
    world.change(rename(other, "a", ROOT, "a")).unwrap();
    world.make(ROOT, "c", Kind::File);
    let all = |names: &[&str]| Change::UnlinkAll {
        dir: ROOT,
        names: names.iter().map(|it| name(it)).collect(),
    };

    let refusals = [
        (["a", "c", "c"], Errno::Invalid),
        (["a", "c", "x"], Errno::NotFound),
        (["a", "c", "d0"], Errno::IsDirectory),
    ];
    for (names, errno) in refusals {
        assert_eq!(world.change(all(&names)), Err(errno.into()));
    }
    let root = std::mem::replace(&mut world.caller, Caller::new(1000, 1000));
    assert_eq!(world.change(all(&["a", "b"])), Err(Errno::Denied.into()));
    world.caller = root;
    assert_eq!(world.list(ROOT).len(), before.len() + 3);

    let call = world.begin(all(&["a", "b", "c"]));
    assert_eq!(world.finish(&call).0, Ok(Answer::Done));
    world.fail_over(ROOT.shard());
    world.resend(&call);
    assert_eq!(world.finish(&call).0, Ok(Answer::Done));
    assert_eq!(world.list(ROOT), before);
    world.assert_sound();
}

#[test]
fn reading_a_split_directory_as_it_is_logs_nothing_and_each_change_moves_a_version() {
    let mut world = World::new(4, 1);
    let dir = world.split_dir(ROOT, "run");
    let versions = |world: &mut World| -> u64 {
        let version = |shard| match world
            .query(shard, Query::Names { dir, cut: None, after: None, with_attrs: false })
        {
            Ok(Answer::Page(page)) => page.version.unwrap(),
            other => panic!("{other:?}"),
        };
        (0..4).map(ShardId).map(version).sum()
    };
    world.pass(std::time::Duration::from_secs(5));
    let mut before = 0;
    let costs = world.measure(|world| before = versions(world));
    assert!(costs.iter().all(|turn| turn.logged_bytes == 0));

    world.make(dir, "draft", Kind::File);
    world.change(rename(dir, "draft", dir, "final")).unwrap();
    assert_eq!(versions(&mut world), before + 3);
}
