//! The managers are off the path of every file operation.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::process::Child;

use serde_json::json;
use shoal_config::NodeConfig;
use shoal_proto::timeouts::{EVICTION_TIMEOUT, HEARTBEAT_PERIOD};
use shoal_testkit::{Role, cluster, eventually, run};

use super::*;

#[test]
fn with_all_managers_down_work_goes_on_servers_restart_and_nobody_is_evicted() {
    let cluster = cluster!(mounts: 2);
    let (holder, rival) = (cluster.mount(0).join("lock"), cluster.mount(1).join("lock"));
    let holder = File::create(holder).unwrap();
    holder.lock().unwrap();

    cluster.names(Role::Manager).iter().for_each(|name| cluster.kill(name));
    under_load(&cluster, "run", || {
        let status = cluster.shoal("status --json").output().unwrap();
        assert_eq!(serde_json::from_slice::<Value>(&status.stdout).unwrap()["healthy"], false);
        cluster.names(Role::Meta).iter().for_each(|name| cluster.restart(name));
        thread::sleep(EVICTION_TIMEOUT);
    });

    cluster.up();
    thread::sleep(HEARTBEAT_PERIOD);
    assert!(File::open(rival).unwrap().try_lock().is_err(), "an eviction would have freed it");
}

#[test]
fn a_manager_on_an_empty_disk_catches_up_and_then_another_may_die() {
    let cluster = cluster!(mounts: 2);
    under_load(&cluster, "run", || {
        for name in cluster.names(Role::Manager) {
            cluster.wipe(name);
            cluster.up();
        }
        cluster.kill("manager0");
        cluster.json("getdirstripe /run");
    });
}

#[test]
fn a_manager_moves_under_running_servers_even_if_its_old_process_is_left() {
    struct Moved(Child);
    impl Drop for Moved {
        fn drop(&mut self) {
            let _ = (self.0.kill(), self.0.wait());
        }
    }

    let cluster = cluster!(mounts: 2);
    let (old, log) = (cluster.node("manager0"), cluster.scratch("moved.log"));
    let IpAddr::V4(ip) = old.address.ip() else { panic!("loopback addresses are IPv4") };
    let new = SocketAddr::from((Ipv4Addr::from_bits(ip.to_bits() + 100), old.address.port()));
    for path in cluster.local().nodes().iter().map(|node| &node.config).chain([&cluster.config()]) {
        let text = fs::read_to_string(path).unwrap();
        fs::write(path, text.replace(&old.address.to_string(), &new.to_string())).unwrap();
    }
    let (data_dir, config) = (cluster.scratch("moved"), NodeConfig::load(&old.config).unwrap());
    NodeConfig { data_dir, metrics: None, ..config }.save(&old.config).unwrap();
    let mut moved = cluster.tool("manager --config");
    moved.arg(&old.config).stderr(File::create(&log).unwrap());
    let _moved = Moved(moved.spawn().unwrap());
    let says = |log: &Path, words| fs::read_to_string(log).unwrap().contains(words);

    ["manager1", "manager2"].iter().for_each(|name| cluster.restart(name));
    eventually("the old process yields", TIMEOUT, || says(&old.log, "at another address"));
    eventually("the moved manager leads", TIMEOUT, || says(&log, "elected"));
    run(&mut cluster.shoal("status --wait 120"));
    under_load(&cluster, "run", || _ = cluster.json("fsck"));
}

#[test]
fn status_names_the_holder_of_a_contended_lock_and_evict_frees_it() {
    let cluster = cluster!(mounts: 2);
    let (_holder, mut waiter, blocker) = contend(&cluster);
    assert_eq!(blocker["waiting"], 1);
    assert_eq!(blocker["host"], run(Command::new("uname").arg("-n")).trim());

    run(&mut cluster.shoal(&format!("evict {}", blocker["session"])));
    assert!(waiter.wait().unwrap().success());
    assert!(complaint(&mut cluster.shoal("evict 999999999999999")).contains("never opened"));
}

#[test]
fn a_leader_that_cannot_reach_the_managers_does_not_hold_up_an_eviction() {
    with_own_network(|| {
        let cluster = cluster!(mounts: 2);
        cluster.kill("meta0");
        let meta = cluster.node("meta0").address.ip();
        let managers = cluster.local().of_role(Role::Manager).map(|it| it.address.ip().to_string());
        let managers = Vec::from_iter(managers).join(", ");
        let rule = format!("ip saddr {meta} ip daddr {{ {managers} }} drop");
        let chain = format!("chain input {{ type filter hook input priority 0; {rule}; }}");
        run(Command::new("nft").arg(format!("table ip cut {{ {chain}; }}")));
        cluster.restart("meta0");
        let cut = "packets are lost or slow between meta0 and manager0, manager1, manager2";
        eventually("the cut is the only problem", Duration::from_secs(60), || {
            let status = cluster.shoal("status --json").output().unwrap();
            serde_json::from_slice::<Value>(&status.stdout).unwrap()["problems"] == json!([cut])
        });
        assert_eq!(server(&cluster, "meta0")["leads"], 2);

        let (_holder, mut waiter, blocker) = contend(&cluster);
        run(&mut cluster.shoal(&format!("evict {}", blocker["session"])));
        eventually("the lock is freed", TIMEOUT, || waiter.try_wait().unwrap().is_some());
    });
}

/// The rules of the firewall that `test` makes touch nothing else, and end with its processes.
fn with_own_network(test: impl FnOnce() + Send) {
    thread::scope(|scope| {
        scope.spawn(|| {
            // SAFETY: the table of descriptors stays shared.
            assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNET) }, 0);
            run(Command::new("ip").args(["link", "set", "lo", "up"]));
            test();
        });
    });
}

#[test]
fn what_has_lost_every_disk_refuses_to_serve_and_does_not_start_afresh() {
    let sign_of_loss =
        [(Role::Meta, "may have lost saved changes"), (Role::Manager, "another file system")];
    for (role, sign) in sign_of_loss {
        let cluster = cluster!();
        cluster.names(role).iter().for_each(|name| cluster.wipe(name));
        cluster.names(role).iter().for_each(|name| cluster.restart(name));
        eventually(sign, TIMEOUT, || {
            let status = cluster.shoal("status").output().unwrap();
            String::from_utf8_lossy(&status.stdout).contains(sign)
        });
        let status = cluster.json("status");
        assert!(column(&status["shards"], "leader").iter().all(|leader| leader.is_null()));
    }
}

/// Mount 0 holds a lock, and a program on mount 1 waits for it. Also returns what status says.
fn contend(cluster: &TestCluster) -> (File, Child, Value) {
    let holder = File::create(cluster.mount(0).join("lock")).unwrap();
    holder.lock().unwrap();
    let waiter = Command::new("flock").arg(cluster.mount(1).join("lock")).arg("true").spawn();
    let mut blocker = Value::Null;
    eventually("the holder is named", TIMEOUT, || {
        blocker = cluster.json("status")["blockers"][0].clone();
        !blocker.is_null()
    });
    (holder, waiter.unwrap(), blocker)
}
