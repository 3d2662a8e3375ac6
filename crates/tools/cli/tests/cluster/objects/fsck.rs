//! What `shoal fsck` finds of the objects.

use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use shoal_proto::ShardId;
use shoal_proto::meta::RenameMode;
use shoal_testkit::{cluster, run};

use super::*;

#[test]
fn lost_and_rotten_objects_are_found_and_their_readers_get_eio() {
    let cluster = cluster!(object: 3);
    write_files(&cluster, 0..3);
    let found = cluster.json("fsck");
    assert_eq!((&found["files"], &found["directories"]), (&3.into(), &1.into()));
    let objects = &found["objects"];

    log_files(&cluster, "object0").iter().for_each(|path| fs::remove_file(path).unwrap());
    let found = cluster.json("fsck");
    let lacking = ["degraded_objects", "mended_objects"].map(|it| found[it].as_u64().unwrap());
    assert!(found["missing_objects"] == 0 && lacking != [0, 0], "{found}");
    assert_whole_once_healthy(&cluster);

    cluster.names(Role::Object).iter().for_each(|server| _ = rot(&cluster, server));
    let (found, is_sound) = outcome(&cluster, "fsck");
    assert!(!is_sound && found["missing_objects"] == *objects, "{found}");
    assert_eq!(found["damaged_files"], serde_json::json!(["/0", "/1", "/2"]));
    assert!(!is_healthy(&cluster));
    let user = User::of(&cluster);
    for number in 0..3 {
        assert_eq!(user.check(number, number, size_of_file(number)), Err(Errno::Io));
        user.unlink(number);
    }
    eventually("deleting the damaged files heals", TIMEOUT, || is_healthy(&cluster));
}

#[test]
fn work_that_is_under_way_raises_no_alarm() {
    let cluster = cluster!(meta: 4, object: 4);
    let is_done = AtomicBool::new(false);
    let churn = |worker: u64| {
        let user = User::of(&cluster);
        let paths = user.client.paths(&user.caller);
        let place = |round: u64| format!("/{worker}-{}", round % 8);
        let mode = RenameMode::Replace;
        user.write(worker, 0, 100_000).unwrap();
        user.runtime.block_on(async {
            for round in 0..8 {
                paths.mkdir(place(round), 0o755).await.unwrap();
            }
            paths.mkdir(format!("{}/tree", place(0)), 0o755).await.unwrap();
            paths.link(format!("/{worker}"), format!("{}/file", place(0))).await.unwrap();
        });
        for round in (0..).take_while(|_| !is_done.load(Relaxed)) {
            let (from, to) = (place(round), place(round + 1));
            user.runtime.block_on(async {
                for name in ["tree", "file"] {
                    paths
                        .rename(format!("{from}/{name}"), format!("{to}/{name}"), mode)
                        .await
                        .unwrap();
                }
                paths.mkdir(format!("{to}/tree/{round}"), 0o755).await.unwrap();
                paths.rmdir(format!("{to}/tree/{round}")).await.unwrap();
            });
            user.write(100 + worker, round, 100_000).unwrap();
            if round % 2 == 0 {
                user.unlink(100 + worker);
            }
        }
    };
    let checks: Vec<_> = thread::scope(|scope| {
        (0..4).for_each(|worker| _ = scope.spawn(move || churn(worker)));
        let checks = scope.spawn(|| (0..10).map(|_| outcome(&cluster, "fsck")).collect()).join();
        is_done.store(true, Relaxed);
        checks.unwrap()
    });
    for (found, is_sound) in checks {
        assert!(is_sound && found["degraded_objects"] == 0, "{found}");
    }
}

#[test]
fn a_shard_whose_every_disk_was_rolled_back_leaves_dangling_names() {
    let cluster = cluster!(meta: 6);
    let map = User::of(&cluster).client.map();
    let spares_root = |members: &&Vec<_>| map.shards[0].iter().all(|id| !members.contains(id));
    let victim = map.shards.iter().find(spares_root).expect("a shard apart from the root's");
    let servers: Vec<_> = victim.iter().map(|id| map.nodes[id].name.as_str()).collect();
    servers.iter().for_each(|server| cluster.kill(server));
    for server in &servers {
        let (disk, old) = (cluster.node(server).place.path(), cluster.scratch(server));
        run(Command::new("cp").arg("-a").args([disk, &old]));
    }
    cluster.up();

    // A directory's name is on its parent's shard, and its inode on any.
    let user = User::of(&cluster);
    let paths = user.client.paths(&user.caller);
    let mkdir = |number| user.runtime.block_on(paths.mkdir(format!("/{number}"), 0o755)).unwrap();
    let homes: Vec<_> = (0..60).map(|number| mkdir(number).file.shard()).collect();
    assert_eq!(cluster.json("fsck")["directories"], 61);

    servers.iter().for_each(|server| cluster.wipe(server));
    for server in &servers {
        fs::rename(cluster.scratch(server), cluster.node(server).place.path()).unwrap();
    }
    // The managers have seen those shards further on, so they stop until the loss is accepted.
    servers.iter().for_each(|server| cluster.local().start(server).unwrap());
    eventually("the operator has done as told", TIMEOUT, || {
        let (status, _) = outcome(&cluster, "status");
        for advice in status["problems"].to_string().split("accept the loss with `shoal ").skip(1) {
            let _told_again = cluster.shoal(advice.split_once('`').unwrap().0).output();
        }
        let problems = status["problems"].as_array().map_or(&[][..], Vec::as_slice);
        matches!(problems, [closed, due] if closed.to_string().contains("programs wait there")
            && due.to_string().contains("names and inodes may disagree"))
    });
    let is_lost =
        |home: &&ShardId| map.shards[usize::from(home.0)].iter().all(|it| victim.contains(it));
    let lost = homes.iter().filter(is_lost).count();
    let (found, is_sound) = outcome(&cluster, "fsck");
    assert!(!is_sound && lost > 0 && found["dangling_names"] == lost, "{lost} lost: {found}");
    assert_eq!(cluster.json("fsck --repair")["damaged_files"].as_array().unwrap().len(), lost);
    run(&mut cluster.shoal("status --wait 120"));
}
