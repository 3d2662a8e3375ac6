//! Losing, adding, draining and restarting servers while the file system is in use.

use shoal_local::Cluster;
use shoal_testkit::{Role, Shape, cluster, eventually, run};

use super::*;

/// How many shards each metadata server leads, and of how many it has a replica.
fn shares(cluster: &TestCluster) -> Vec<(u64, u64)> {
    let status = cluster.json("status");
    let servers = status["servers"].as_array().unwrap().iter().filter(|it| it["role"] == "meta");
    servers.map(|it| (it["leads"].as_u64().unwrap(), it["holds"].as_u64().unwrap())).collect()
}

#[test]
fn status_is_unhealthy_the_moment_any_server_dies_and_names_it() {
    let cluster = cluster!(meta: 4);
    for name in ["meta1", "object2", "manager0", "manager1"] {
        cluster.kill(name);
        let status = cluster.json("status");
        assert_eq!(status["healthy"], false);
        assert!(status["problems"][0].as_str().unwrap().starts_with(name), "{status}");
        cluster.up();
    }
    assert_eq!(shares(&cluster), [(2, 6); 4], "the leaders have spread out again");
}

#[test]
fn a_lost_servers_replicas_are_made_again_so_that_another_may_die() {
    let cluster = cluster!(meta: 4, mounts: 2);
    under_load(&cluster, "run", || {
        cluster.wipe("meta0");
        eventually("it is replaced", TIMEOUT, || cluster.json("status")["healthy"] == true);
        assert_eq!(server(&cluster, "meta0")["state"], "gone");
        assert!(shares(&cluster).iter().map(|(_, holds)| *holds).eq([0, 8, 8, 8]));

        cluster.kill("meta1");
        under_load(&cluster, "with-two-dead", || ());

        cluster.up();
        eventually("it has its share again", TIMEOUT, || shares(&cluster) == [(2, 6); 4]);
    });
}

#[test]
fn new_shards_do_not_wait_for_ever_for_a_server_that_never_starts() {
    let cluster = cluster!(meta: 4);
    let names = [Role::Manager, Role::Meta, Role::Object].map(|it| cluster.names(it)).concat();
    names.iter().for_each(|name| cluster.wipe(name));
    names.iter().filter(|name| **name != "meta3").for_each(|name| cluster.restart(name));

    run(&mut cluster.shoal("status --wait 180"));
    assert!(shares(&cluster).iter().map(|(_, holds)| *holds).eq([8, 8, 8, 0]));
}

#[test]
fn metadata_servers_are_added_drained_and_forgotten_in_use() {
    let cluster = cluster!(mounts: 2);
    under_load(&cluster, "run", || {
        let (local, shape) = (cluster.local(), Shape { meta: 5, ..cluster.local().shape() });
        Cluster::create(local.program(), local.dir(), shape).unwrap().up().unwrap();
        eventually("all five share the load", TIMEOUT, || shares(&cluster) == [(2, 6); 5]);

        assert!(complaint(&mut cluster.shoal("server forget meta0")).contains("drain it"));
        run(&mut cluster.shoal("server drain meta0 --wait"));
        cluster.kill("meta0");
        run(&mut cluster.shoal("server forget meta0"));
        run(&mut cluster.shoal("status --wait 120"));
        assert_eq!(server(&cluster, "meta0"), Value::Null);
    });

    let wide = cluster.json("setdirstripe /wide");
    assert_eq!(column(&wide["stripes"], "shard").len(), 10, "new directories use the new shards");
    let fsck = cluster.json("fsck");
    assert_eq!((&fsck["dangling_names"], &fsck["missing_objects"]), (&0.into(), &0.into()));
}

#[test]
fn the_wait_for_a_drain_that_takes_another_server_ends_and_says_so() {
    let cluster = cluster!(meta: 3, object: 3);
    for name in ["object0", "meta0"] {
        let drain = cluster.shoal(&format!("server drain {name} --wait"));
        let mut limited = std::process::Command::new("timeout");
        let said = complaint(limited.arg("180").arg(drain.get_program()).args(drain.get_args()));
        assert!(said.contains("too few"), "{said}");
    }
    let (local, shape) = (cluster.local(), Shape { meta: 4, object: 4, ..cluster.local().shape() });
    Cluster::create(local.program(), local.dir(), shape).unwrap().up().unwrap();
    run(&mut cluster.shoal("server drain object0 --wait"));
    run(&mut cluster.shoal("server drain meta0 --wait"));
}

#[test]
fn every_server_is_restarted_in_turn_and_no_program_sees_an_error() {
    let cluster = cluster!(meta: 4, object: 4, mounts: 2);
    under_load(&cluster, "run", || {
        for name in [Role::Manager, Role::Meta, Role::Object].map(|it| cluster.names(it)).concat() {
            cluster.restart(name);
            run(&mut cluster.shoal("status --wait 120"));
        }
    });
}

/// Each arena keeps the memory that is freed in it, so with one for each thread a server grows for hours.
#[test]
fn a_metadata_servers_threads_share_a_few_of_glibcs_arenas() {
    const ARENA_ALIGNMENT: u64 = 64 << 20;
    let cluster = cluster!(meta: 3);
    let server = cluster.local().pid(cluster.node("meta0")).unwrap();
    let maps = procfs::process::Process::new(server as i32).unwrap().maps().unwrap();
    let arenas = maps.iter().filter(|map| map.address.0 % ARENA_ALIGNMENT == 0).count();
    assert!(arenas < 16, "{arenas} mappings are aligned as arenas are");
}
