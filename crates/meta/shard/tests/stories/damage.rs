//! Shards of which some have gone back to old disks, and the orders that mend them.

use std::time::Duration;

use shoal_proto::meta::*;
use shoal_proto::quota::{Account, SetLimit};
use shoal_proto::recovery::{LOST_AND_FOUND, Link, Order};
use shoal_proto::timeouts::READER_GRACE;
use shoal_proto::undelete::{DeletionId, FindDeletions};
use shoal_proto::*;
use shoal_shard::Input;

use crate::world::*;

const SETTLING: Duration = Duration::from_secs(3);

fn begin_order(world: &mut World, shard: ShardId, slot: usize, order: Order) -> Call {
    let key = CAPABILITY_KEY.issue(world.session, FileId::NONE, Rights::WRITE);
    world.send(shard, Body::Change(Slot(slot as u16), Change::Order(key, order.into())))
}

fn order(world: &mut World, shard: ShardId, order: Order) -> Result<Answer, Refusal> {
    let call = begin_order(world, shard, 0, order);
    world.finish(&call).0
}

fn lost_and_found(world: &mut World) -> FileId {
    order(world, ROOT.shard(), Order::MakeLostAndFound).unwrap();
    world.lookup(ROOT, LOST_AND_FOUND).unwrap()
}

/// A directory that is not on the root's shard.
fn far_dir(world: &mut World) -> FileId {
    let dir = (0..).map(|it| world.mkdir(ROOT, &format!("d{it}"))).find(|it| it.shard().0 > 0);
    world.pass(SETTLING);
    dir.unwrap()
}

fn keep_deleted(world: &mut World, time: Duration) {
    let set = SetLimit { retention: Some(time), ..SetLimit::hard(Account::Project(0), None, None) };
    world.change(Change::SetLimit(set)).unwrap();
}

fn unlink(dir: FileId, text: &str) -> Change {
    Change::Unlink { dir, name: name(text) }
}

#[test]
fn names_without_inodes_can_be_moved_replaced_and_removed_and_each_time_the_shard_tells() {
    let mut world = World::new(2, 1);
    keep_deleted(&mut world, READER_GRACE);
    let dir = far_dir(&mut world);
    let old = world.copy_disk(dir.shard());
    for text in ["a", "b", "c"] {
        world.make(dir, text, Kind::File);
        world.change(rename(dir, text, ROOT, text)).unwrap();
    }
    world.pass(SETTLING);
    world.go_back(dir.shard(), old);
    let unlink_all = Change::UnlinkAll { dir: ROOT, names: vec![name("c")] };
    for change in [rename(ROOT, "a", ROOT, "b"), unlink(ROOT, "b"), unlink_all] {
        world.change(change).unwrap();
        world.pass(SETTLING);
        assert_eq!(std::mem::take(&mut world.damage_reports), 1);
    }
    assert_eq!(["a", "b", "c"].map(|it| world.lookup(ROOT, it)), [None; 3]);
    world.assert_sound();
}

#[test]
fn a_leap_closes_a_shard_until_the_managers_have_said_since_that_it_awaits_no_repair() {
    let (mut world, shard) = (World::new(1, 1), ROOT.shard());
    let is_open_after = |world: &mut World, word: Option<(bool, Time)>| {
        word.into_iter()
            .for_each(|(is_so, asked)| world.input(shard, Input::AwaitsRepair { is_so, asked }));
        world.pass(SETTLING);
        assert!(world.query(shard, Query::Report).is_ok());
        world.query(shard, Query::Xattrs(ROOT)).err() != Some(Refusal::Overloaded)
    };
    let (before, disk) = (world.now, world.copy_disk(shard));
    world.go_back_closed(shard, disk);
    assert!(!is_open_after(&mut world, Some((false, before))));
    world.fail_over_knowing(shard, 0);
    assert!(!is_open_after(&mut world, None));
    world.tell_of_shards(shard, 1);
    for is_so in [true, false] {
        let asked = world.now;
        assert_eq!(is_open_after(&mut world, Some((is_so, asked))), !is_so);
    }
    world.fail_over(shard);
    assert!(is_open_after(&mut world, None));
}

/// The coordinator of a rename has the old name, so that name is closed however the others decide.
#[test]
fn a_rename_that_only_one_participant_commits_leaves_no_file_two_open_names() {
    let mut outcomes = std::collections::BTreeSet::new();
    for (ticks, deaf) in (0..12).flat_map(|ticks| [1, 2].map(|it| (ticks, ShardId(it)))) {
        let mut world = World::new(3, 1);
        let [to, home] = [1, 2].map(|shard| {
            let mut dirs = (0..).map(|it| world.mkdir(ROOT, &format!("{shard}-{it}")));
            dirs.find(|dir| dir.shard().0 == shard).unwrap()
        });
        let [moved, replaced] = [(ROOT, "staged"), (to, "final")].map(|(dir, text)| {
            let file = world.make(home, text, Kind::File).attr.file;
            world.change(rename(home, text, dir, text)).unwrap();
            file
        });
        world.pass(SETTLING);
        world.shards().for_each(|shard| world.input(shard, Input::TrustLinks(false)));
        let old = world.copy_disk(ROOT.shard());
        world.begin(rename(ROOT, "staged", to, "final"));
        (0..ticks).for_each(|_| world.tick());
        world.deaf = Some(deaf);
        world.pass(SETTLING);
        world.go_back_closed(ROOT.shard(), old);
        world.deaf = None;
        world.pass(10 * SETTLING);

        assert_eq!(world.query(ROOT.shard(), Query::Xattrs(ROOT)).err(), Some(Refusal::Overloaded));
        assert_eq!([to, home].map(|dir| world.list(dir).len()), [1, 0]);
        let links = [moved, replaced].map(|it| world.view(home.shard()).attr(it).unwrap().links);
        outcomes.insert((world.lookup(to, "final") == Some(moved), links));
    }
    let all = [(false, [1, 0]), (false, [1, 1]), (true, [1, 0]), (true, [1, 1])];
    assert_eq!(outcomes, all.into());
}

/// A file of one link, named `final` in the root and `staged` in the returned directory.
fn undo_half_a_rename(world: &mut World) -> (FileId, FileId) {
    let dir = far_dir(world);
    let file = world.make(dir, "staged", Kind::File).attr.file;
    let old = world.copy_disk(dir.shard());
    world.change(rename(dir, "staged", ROOT, "final")).unwrap();
    world.pass(SETTLING);
    world.go_back(dir.shard(), old);
    (dir, file)
}

#[test]
fn a_file_whose_count_was_too_low_outlives_an_unlink_until_the_repair() {
    for retention in [Duration::ZERO, SETTLING] {
        let mut world = World::new(2, 1);
        keep_deleted(&mut world, retention);
        let (dir, file) = undo_half_a_rename(&mut world);
        world.input(dir.shard(), Input::TrustLinks(false));
        let deleted = world.make(dir, "deleted", Kind::File).attr.file;
        world.change(unlink(dir, "staged")).and(world.change(unlink(dir, "deleted"))).unwrap();
        world.pass(READER_GRACE + SETTLING);

        let changed = world.view(file.shard()).attr(file).expect("it was destroyed").changed;
        let drop = Order::DropDangling(Link { dir: ROOT, name: name("final"), file });
        assert_eq!(order(&mut world, ROOT.shard(), drop), Err(Errno::Stale.into()));
        order(&mut world, file.shard(), Order::SetLinks { file, changed, links: 1 }).unwrap();
        world.input(dir.shard(), Input::TrustLinks(true));
        world.pass(READER_GRACE);
        assert_eq!(world.view(file.shard()).attr(deleted), None);
        assert_eq!(world.lookup(ROOT, "final"), Some(file));
        world.assert_sound();
    }
}

#[test]
fn a_count_of_no_links_does_not_wrap() {
    let mut world = World::new(2, 1);
    let (dir, file) = undo_half_a_rename(&mut world);
    world.change(unlink(dir, "staged")).and(world.change(unlink(ROOT, "final"))).unwrap();
    world.pass(SETTLING);
    assert_eq!(world.view(file.shard()).attr(file).unwrap().links, 0);
}

#[test]
fn a_shard_breaks_no_cycle_that_is_not_there() {
    let mut world = World::new(3, 1);
    let (lost, dir) = (lost_and_found(&mut world), world.mkdir(ROOT, "a"));
    let link = Link { dir, name: name("b"), file: world.mkdir(dir, "b") };
    let outcome = order(&mut world, link.file.shard(), Order::BreakCycle { link, lost });
    assert_eq!(outcome, Err(Errno::Stale.into()));
}

#[test]
fn an_order_that_is_refused_halfway_does_nothing() {
    let mut world = World::new(2, 1);
    let file = far_dir(&mut world);
    let (lost, changed) =
        (lost_and_found(&mut world), world.view(file.shard()).attr(file).unwrap().changed);
    order(&mut world, file.shard(), Order::Adopt { file, changed, lost }).unwrap();
    let names = world.view(ROOT.shard()).names(ROOT, None, usize::MAX);
    let kept = (ROOT, names.into_iter().find(|(_, it)| it.file == file).unwrap().0);
    let link = Link { dir: lost, name: name(&file.to_string()), file };
    // The rule has planned to remove the name when it finds itself on the wrong shard.
    let outcome = order(&mut world, ROOT.shard(), Order::DropSecondName { link, kept });
    assert_eq!(outcome, Err(Errno::Invalid.into()));
    assert_eq!(world.lookup(lost, &file.to_string()), Some(file));
}

#[test]
fn lost_and_found_takes_so_many_files_that_it_splits() {
    let mut world = World::new(4, 1);
    let (lost, dir) = (lost_and_found(&mut world), world.split_dir(ROOT, "dir"));
    let mut files =
        Vec::from_iter((0..1500).map(|it| world.make(dir, &it.to_string(), Kind::File).attr));
    for _ in 0..30 {
        let batch = files.split_off(files.len().saturating_sub(128));
        let calls =
            Vec::from_iter(batch.iter().zip(0..).map(|(&Attr { file, changed, .. }, slot)| {
                begin_order(&mut world, file.shard(), slot, Order::Adopt { file, changed, lost })
            }));
        let refused = batch.into_iter().zip(calls).filter(|(_, it)| world.finish(it).0.is_err());
        files.extend(refused.map(|(attr, _)| attr));
    }
    assert_eq!(files, []);
    assert!(world.view(lost.shard()).attr(lost).unwrap().stripes.is_split());
}

#[test]
fn the_order_to_make_lost_and_found_is_sent_on_by_the_wrong_stripes() {
    let mut world = World::new(3, 1);
    world.change(Change::Split { dir: ROOT, stripes: 0 }).unwrap();
    let outcomes = world.shards().map(|shard| order(&mut world, shard, Order::MakeLostAndFound));
    assert_eq!(outcomes.filter(|it| matches!(it, Err(Refusal::Moved(_)))).count(), 2);
}

fn make_immutable(world: &mut World, file: FileId) {
    let set = SetAttr { is_immutable: Some(true), ..SetAttr::default() };
    world.change(Change::SetAttr { file, set, capability: None }).unwrap();
}

/// Nobody could clear the obstacle away on a shard that is closed until the repair.
#[test]
fn lost_and_found_is_made_despite_an_immutable_root_a_short_disk_or_a_quota() {
    let obstacles: [fn(&mut World); 3] = [
        |world| make_immutable(world, ROOT),
        |world| world.is_short_of_space = true,
        |world| {
            let set = SetAttr { mode: Some(0o2755), gid: Some(7), ..SetAttr::default() };
            world.change(Change::SetAttr { file: ROOT, set, capability: None }).unwrap();
            let limit = SetLimit::hard(Account::Group(7), None, Some(1));
            world.change(Change::SetLimit(limit)).unwrap();
            world.pass(SETTLING);
        },
    ];
    for obstacle in obstacles {
        let mut world = World::new(3, 1);
        obstacle(&mut world);
        let lost = lost_and_found(&mut world);
        world.pass(SETTLING);
        assert!(world.view(lost.shard()).attr(lost).unwrap().access.is_only_roots());
    }
}

#[test]
fn a_lost_and_found_is_moved_aside_though_it_is_immutable_and_its_new_name_is_taken() {
    let mut world = World::new(3, 1);
    let exposed = world.mkdir(ROOT, LOST_AND_FOUND);
    let aside = |number| format!("{LOST_AND_FOUND}.{number}");
    let squatter = world.mkdir(ROOT, &aside(exposed.0));
    [exposed, ROOT].into_iter().for_each(|dir| make_immutable(&mut world, dir));
    order(&mut world, ROOT.shard(), Order::RenameLostAndFound).unwrap();
    assert_ne!(lost_and_found(&mut world), exposed);
    assert_eq!(world.lookup(ROOT, &aside(exposed.0)), Some(squatter));
    assert_eq!(world.lookup(ROOT, &aside(exposed.0 + 1)), Some(exposed));
}

/// All inodes that there have been, lost or not.
struct Known {
    dirs: Vec<FileId>,
    files: Vec<FileId>,
}

/// Any change of names or inodes, by a user or by a repair.
fn begin_any(world: &mut World, Known { dirs, files }: &Known) -> Call {
    let mut random = world.random.fork();
    let [dir, to_dir, file] = [dirs, dirs, files].map(|all| *random.choice(all).unwrap());
    let [name, to_name] = [(); 2].map(|()| name(&random.u8(..4).to_string()));
    let any = if random.bool() { dir } else { file };
    let (shard, choice) = (ShardId(random.u16(..3)), random.usize(..));
    let named = world.view(shard).entry(dir, &name).map_or(any, |it| it.file);
    let link = Link { dir, name: name.clone(), file: named };
    let change = match random.u8(..24) {
        0..4 => create(dir, &name.to_string(), Kind::File),
        4..6 => create(dir, &name.to_string(), Kind::Directory),
        6..8 => Change::Link { dir, name, file },
        8 => Change::Unlink { dir, name },
        9 => Change::UnlinkAll { dir, names: vec![name] },
        10 => Change::RemoveDir { dir, name, only: None },
        11..15 => {
            let mode = [RenameMode::Replace, RenameMode::Exchange][choice % 2];
            Change::Rename { dir, name, to_dir, to_name, to_stripes: Stripes::ONE, mode }
        }
        15 => Change::Split { dir, stripes: shard.0 + 1 },
        16 => Change::Undelete { id: DeletionId { dir, serial: random.u64(1..6) }, dir },
        17 => {
            let sets = [
                SetAttr { mode: Some(0o700), ..SetAttr::default() },
                SetAttr { size: Some(7), ..SetAttr::default() },
                SetAttr { is_immutable: Some(random.u8(..4) == 0), ..SetAttr::default() },
            ];
            Change::SetAttr { file: any, set: sets[choice % 3].clone(), capability: None }
        }
        18 => {
            let (name, value) = ("user.a".into(), random.bool().then(|| "b".into()));
            Change::SetXattr { file: any, name, value, mode: XattrMode::Either }
        }
        19 => Change::CreateUnnamed { dir, node: NewNode::new(Kind::File, 0), open: Rights::READ },
        20 => {
            let since = Timestamp { seconds: i64::MAX, nanos: 0 };
            let expiry = [Expiry::Watch, Expiry::Remove { since }][choice % 2];
            Change::Expire { dir, name, expiry }
        }
        21 if random.bool() => return world.begin_lookup(dir, &name.to_string()),
        21 => return world.send(dir.shard(), Body::Query(Query::List { dir, with_attrs: true })),
        _ => {
            let changed =
                world.view(any.shard()).attr(any).map(|it| it.changed).unwrap_or_default();
            let orders = [
                (shard, Order::DropDangling(link.clone())),
                (shard, Order::MoveName(link.clone())),
                (shard, Order::CountNames(dir)),
                (shard, Order::AddStripes { dir, parent: to_dir }),
                (named.shard(), Order::SetParent(link.clone())),
                (named.shard(), Order::BreakCycle { link: link.clone(), lost: to_dir }),
                (named.shard(), Order::DropSecondName { link, kept: (to_dir, to_name) }),
                (any.shard(), Order::SetLinks { file: any, changed, links: 1 }),
                (any.shard(), Order::Adopt { file: any, changed, lost: to_dir }),
            ];
            let (shard, order) = random.choice(orders).unwrap();
            return begin_order(world, shard, choice, order);
        }
    };
    world.begin(change)
}

/// The disks are copied in the midst of transactions, which no backup is.
#[test]
fn no_request_ends_a_shard_whatever_the_others_have_lost() {
    let mut damage_reports = 0;
    for seed in 0..60 {
        let mut world = World::new(3, seed);
        keep_deleted(&mut world, SETTLING * (seed % 3) as u32);
        let limit = SetLimit::hard(Account::Project(0), None, Some(1000));
        world.change(Change::SetLimit(limit)).ok();
        let (mut known, mut disks) = (Known { dirs: vec![ROOT], files: vec![ROOT] }, Vec::new());
        let mut calls = Vec::new();
        for turn in 1..2000 {
            calls.push(begin_any(&mut world, &known));
            world.answer_recalls();
            world.tick();
            calls.retain(|call| {
                let Some(reply) = world.poll(call) else { return true };
                if let Ok(Answer::Found(Found { node: Some(it), .. }) | Answer::Node(it)) =
                    reply.result
                {
                    let is_dir = it.attr.kind == Kind::Directory;
                    if is_dir { &mut known.dirs } else { &mut known.files }.push(it.attr.file);
                }
                false
            });
            let shard = ShardId(world.random.u16(..3));
            if turn % 23 == 0 {
                disks.push((shard, world.copy_disk(shard)));
            } else if turn % 300 == 0 {
                let (shard, disk) = world.random.choice(&disks).unwrap().clone();
                world.go_back(shard, disk);
                world.pass(SETTLING);
            }
        }
        calls.iter().for_each(|call| drop(world.finish(call)));
        world.pass(READER_GRACE + SETTLING);
        damage_reports += world.damage_reports;
    }
    assert!(damage_reports > 100, "{damage_reports}");
}

#[test]
fn every_leap_of_the_term_skips_inode_numbers() {
    let (mut world, mut used) = (World::new(1, 1), std::collections::BTreeSet::new());
    world.make(ROOT, "early", Kind::File);
    let disk = world.copy_disk(ROOT.shard());
    for leap in 1..=200 {
        world.go_back(ROOT.shard(), disk.clone());
        assert!(used.insert(world.mkdir(ROOT, "late")), "a number repeats after leap {leap}");
    }
}

#[test]
fn a_shard_that_has_made_very_many_inodes_skips_numbers_too_or_else_refuses() {
    for (last_serial, has_more) in [(1 << 40, true), (FileId::SERIALS - 10, false)] {
        let mut world = World::new(1, 1);
        world.make(ROOT, "early", Kind::File);
        let mut disk = world.copy_disk(ROOT.shard());
        let age = vec![shoal_namespace::Record::SkipSerials { skipped: 0, last_serial }];
        let mut namespace = shoal_namespace::Namespace::load(ROOT.shard(), NameKey(0), &disk);
        namespace.apply(&mut disk, Timestamp::default(), age);
        world.go_back(ROOT.shard(), disk.clone());
        if has_more {
            let lost = world.mkdir(ROOT, "late");
            world.go_back(ROOT.shard(), disk);
            assert_ne!(world.mkdir(ROOT, "late"), lost);
        } else {
            let refusal = order(&mut world, ROOT.shard(), Order::MakeLostAndFound);
            assert_eq!(refusal, Err(Errno::NoSpace.into()));
        }
    }
}

#[test]
fn a_shard_that_has_gone_back_learns_the_limits_and_retention_times_again() {
    let mut world = World::new(2, 1);
    let dir = far_dir(&mut world);
    open_to_all(&mut world, dir);
    let old = world.copy_disk(dir.shard());
    keep_deleted(&mut world, READER_GRACE);
    limit_inodes(&mut world, 4);
    world.go_back(dir.shard(), old);
    world.input(dir.shard(), Input::TrustLinks(false));
    world.pass(SETTLING);
    assert_eq!(world.view(dir.shard()).retention(0), READER_GRACE);
    assert_eq!(fill(&mut world, dir), 4);
}

#[test]
fn a_shard_that_has_gone_back_spends_no_allowance_that_it_had_given_up() {
    let mut world = World::new(2, 1);
    let dir = far_dir(&mut world);
    [ROOT, dir].into_iter().for_each(|it| open_to_all(&mut world, it));
    limit_inodes(&mut world, 16);
    let old = world.copy_disk(dir.shard());
    assert_eq!(fill(&mut world, ROOT), 16);
    world.go_back(dir.shard(), old);
    world.input(dir.shard(), Input::TrustLinks(false));
    world.pass(SETTLING);
    assert_eq!(fill(&mut world, dir), 0);
}

fn open_to_all(world: &mut World, file: FileId) {
    let set = SetAttr { mode: Some(0o777), ..SetAttr::default() };
    world.change(Change::SetAttr { file, set, capability: None }).unwrap();
}

/// Of a user, who is the caller from now on.
fn limit_inodes(world: &mut World, limit: u64) {
    world.change(Change::SetLimit(SetLimit::hard(Account::User(1000), None, Some(limit)))).unwrap();
    world.pass(SETTLING);
    world.caller = Caller::new(1000, 1000);
}

/// How many of 20 files can be made.
fn fill(world: &mut World, dir: FileId) -> usize {
    (0..20).filter(|it| world.change(create(dir, &format!("f{it}"), Kind::File)).is_ok()).count()
}

#[test]
fn a_deletion_outranks_those_that_its_directory_has_forgotten() {
    let mut world = World::new(2, 1);
    keep_deleted(&mut world, READER_GRACE);
    let dir = far_dir(&mut world);
    let old = world.copy_disk(dir.shard());
    let save = |world: &mut World| {
        let file = world.make(ROOT, "draft", Kind::File).attr.file;
        world.change(rename(ROOT, "draft", dir, "result")).unwrap();
        file
    };
    (0..10).for_each(|_| _ = save(&mut world));
    world.pass(SETTLING);
    world.go_back(dir.shard(), old);
    let (replaced, unlinked) = (save(&mut world), save(&mut world));
    world.change(unlink(dir, "result")).unwrap();
    world.pass(SETTLING);

    let find = FindDeletions {
        dirs: vec![dir],
        first_serial: 0,
        since: READER_GRACE,
        knows_level_5: true,
    };
    let (mut all, _) =
        world.view(ROOT.shard()).deletions(&find, Timestamp::default(), Timestamp::default());
    all.sort_by_key(|it| it.filing.unwrap().rank);
    assert_eq!(Vec::from_iter(all[9..].iter().map(|it| it.entry.file)), [replaced, unlinked]);
}
