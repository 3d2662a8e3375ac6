//! Settings of which every shard has a copy, after some shards have gone back to before them.

use shoal_proto::meta::SetTime;
use shoal_proto::{Acl, AclKind, Masked, Rights};

use super::*;

/// Restores the shards for which `is_old` holds from before `change` of a split directory.
fn undo_half_of(
    cluster: &mut Cluster,
    change: impl AsyncFn(&Client, FileId) + 'static,
    is_old: impl Fn(ShardId, FileId) -> bool,
) -> FileId {
    let folder = tempfile::tempdir().unwrap();
    cluster.world.run_for(15_000);
    let make = async |client: &Client, _: &Operator| {
        let root = Caller::root();
        let dir = client.paths(&root).mkdir("/run", 0o777).await.unwrap().file;
        client.split(&root, dir, 0).await.unwrap();
        let set = SetAttr { project: Some(7), ..SetAttr::default() };
        client.set_attr(&root, dir, set).await.unwrap().file
    };
    let dir = operate(cluster, make).unwrap();
    let old = back_up(cluster, &folder.path().join("old"), LIMIT);
    operate(cluster, async move |client: &Client, _: &Operator| change(client, dir).await).unwrap();
    let new = back_up(cluster, &folder.path().join("new"), LIMIT);
    restore(cluster, |group| if is_old(ShardId(group.0 as u16), dir) { &old } else { &new });
    cluster.world.run_for(15_000);
    dir
}

#[test]
fn after_a_repair_every_stripe_goes_by_the_mode_and_project_that_the_directory_shows() {
    for is_home_old in [false, true] {
        tell_of(0..2, |cluster| {
            let shut = async |client: &Client, dir| {
                let set = SetAttr { mode: Some(0o755), project: Some(8), ..SetAttr::default() };
                client.set_attr(&Caller::root(), dir, set).await.unwrap();
            };
            let is_old = |shard, dir: FileId| (shard == dir.shard()) == is_home_old;
            let dir = undo_half_of(cluster, shut, is_old);
            let repairs = repair(cluster).unwrap().1;
            let check = async move |client: &Client, _: &Operator| {
                let (root, stranger) = (Caller::root(), Caller::new(1000, 1000));
                let project = if is_home_old { 7 } else { 8 };
                let shown = client.stat(&root, dir).await.unwrap().access;
                assert_eq!((shown.mode, shown.project), (0o755, project));
                for number in 0..40 {
                    let made = client.paths(&root).mkdir(format!("/run/{number}"), 0o755).await;
                    assert_eq!(made.unwrap().access.project, project);
                    let made = client.paths(&stranger).mkdir(format!("/run/s{number}"), 0).await;
                    assert_eq!(made.err(), Some(Errno::Denied));
                }
            };
            operate(cluster, check).unwrap();
            assert_eq!((repairs.mended_flaws, repairs.reset_inodes), (1, [dir].into()));
        });
    }
}

#[test]
fn a_repair_gives_the_quota_master_a_retention_time_that_only_the_other_shards_know() {
    const TIME: Duration = Duration::from_secs(3600);
    tell_of(0..2, |cluster| {
        let keep = async |client: &Client, _| {
            client.set_retention(&Caller::root(), 7, TIME).await.unwrap()
        };
        undo_half_of(cluster, keep, |shard, _| shard == QUOTA_MASTER);
        repair(cluster).unwrap();
        let check = async |client: &Client, _: &Operator| {
            for shard in client.map().shard_ids() {
                assert_eq!(client.retention(shard, &Caller::root(), 7).await, Ok(TIME), "{shard}");
            }
        };
        operate(cluster, check).unwrap();
    });
}

#[test]
fn a_repair_gives_a_directory_to_root_alone_if_its_stripes_name_two_owners() {
    tell_of(0..1, |cluster| {
        let give = async |client: &Client, dir| {
            let set = SetAttr { uid: Some(1000), ..SetAttr::default() };
            client.set_attr(&Caller::root(), dir, set).await.unwrap();
        };
        let dir = undo_half_of(cluster, give, |shard, dir| shard != dir.shard());
        repair(cluster).unwrap();
        let stat =
            async move |client: &Client, _: &Operator| client.stat(&Caller::root(), dir).await;
        assert!(operate(cluster, stat).unwrap().unwrap().access.is_only_roots());
    });
}

fn chmod(mode: u16) -> SetAttr {
    SetAttr { mode: Some(mode), ..SetAttr::default() }
}

/// An access list that lets others write, but not these users.
fn shut_out(users: &[u32]) -> SetAttr {
    let (users, groups) = (users.iter().map(|it| (*it, Rights::READ)).collect(), [].into());
    let masked = Some(Masked { own_group: Rights::READ, users, groups });
    SetAttr {
        acl: Some((AclKind::Access, Some(Acl { mode: 0o777, masked }))),
        ..SetAttr::default()
    }
}

/// Undoes the change `lost` on a directory's home, applies `set` and repairs. Returns the mode, and whether it is listed.
fn repair_after(cluster: &mut Cluster, lost: SetAttr, set: SetAttr) -> (u16, bool) {
    let shut = async move |client: &Client, dir| {
        client.set_attr(&Caller::root(), dir, lost.clone()).await.unwrap();
    };
    let dir = undo_half_of(cluster, shut, |shard, dir| shard == dir.shard());
    let change = async move |client: &Client, _: &Operator| {
        client.set_attr(&Caller::root(), dir, set.clone()).await.unwrap();
    };
    operate(cluster, change).unwrap();
    let repairs = repair(cluster).unwrap().1;
    let stat = async move |client: &Client, _: &Operator| client.stat(&Caller::root(), dir).await;
    (operate(cluster, stat).unwrap().unwrap().access.mode, repairs.reset_inodes == [dir].into())
}

#[test]
fn a_change_of_something_else_before_the_repair_does_not_open_a_closed_directory() {
    for (modified, gid) in [(Some(SetTime::Now), None), (None, Some(5))] {
        tell_at_level_5(0..1, |cluster| {
            let set = SetAttr { modified, gid, ..SetAttr::default() };
            assert_eq!(repair_after(cluster, chmod(0o700), set), (0o700, true));
        });
    }
}

/// As `chmod g+s`, which reads the home's old mode.
#[test]
fn a_chmod_of_one_bit_before_the_repair_does_not_open_a_closed_directory() {
    for (lost, left) in [(0o700, 0o2700), (0o1777, 0o3777)] {
        tell_at_level_5(0..1, |cluster| {
            assert_eq!(repair_after(cluster, chmod(lost), chmod(0o2777)), (left, true));
        });
    }
}

/// As `setfacl -m`, which reads the home's old mode and list.
#[test]
fn a_new_entry_of_a_list_before_the_repair_does_not_open_a_closed_directory() {
    for lost in [chmod(0o700), shut_out(&[1000])] {
        tell_at_level_5(0..1, |cluster| {
            assert_eq!(repair_after(cluster, lost.clone(), shut_out(&[2000])), (0o700, true));
        });
    }
}

#[test]
fn a_repair_leaves_a_directory_immutable_if_its_home_has_lost_that_flag() {
    tell_of(0..1, |cluster| {
        let freeze = async |client: &Client, dir| {
            let set = SetAttr { is_immutable: Some(true), ..SetAttr::default() };
            client.set_attr(&Caller::root(), dir, set).await.unwrap();
        };
        let dir = undo_half_of(cluster, freeze, |shard, dir| shard == dir.shard());
        assert_eq!(repair(cluster).unwrap().1.reset_inodes, [dir].into());
        let stat =
            async move |client: &Client, _: &Operator| client.stat(&Caller::root(), dir).await;
        assert!(operate(cluster, stat).unwrap().unwrap().is_immutable);
    });
}
