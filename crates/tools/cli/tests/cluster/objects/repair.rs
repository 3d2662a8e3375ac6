//! Lost, moved and rotten fragments are made again.

use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use shoal_erasure::Servers;
use shoal_local::{Cluster, Shape};
use shoal_proto::Rights;
use shoal_proto::data::{Layout, Object, ObjectId, Placement, PlacementGroupId};
use shoal_proto::meta::SetAttr;
use shoal_proto::object::Part;
use shoal_testkit::{cluster, run};

use super::*;

/// For the file system's own blocks, which come and go. Every fragment here is larger.
const SLACK_BYTES: u64 = 64 << 10;

#[test]
fn two_emptied_servers_are_rebuilt_and_then_two_others_may_die() {
    let cluster = cluster!(object: 6);
    write_files(&cluster, 0..18);
    for server in ["object0", "object1"] {
        cluster.wipe(server);
        cluster.restart(server);
    }
    check_files(&cluster, 0..18);
    assert_whole_once_healthy(&cluster);
    cluster.kill("object2");
    cluster.kill("object3");
    check_files(&cluster, 0..18);
}

#[test]
fn a_server_with_an_old_disk_catches_up_before_it_counts_as_healthy() {
    let cluster = cluster!(object: 3);
    let (disk, old) = (cluster.node("object1").place.path(), cluster.scratch("old"));
    write_files(&cluster, 0..6);
    run(Command::new("cp").arg("-a").args([disk, &old]));
    write_files(&cluster, 6..18);

    // Too quick for the managers to see it down.
    cluster.wipe("object1");
    fs::rename(old, disk).unwrap();
    cluster.restart("object1");
    assert_whole_once_healthy(&cluster);
    cluster.kill("object2");
    check_files(&cluster, 0..18);
}

#[test]
fn what_was_written_while_servers_were_paused_has_all_its_copies() {
    let cluster = cluster!(object: 6);
    let servers = cluster.names(Role::Object);
    let (left, paused) = servers.split_at(2);
    paused.iter().for_each(|server| cluster.pause(server));
    thread::scope(|scope| {
        let writer = scope.spawn(|| write_files(&cluster, 0..6));
        eventually("missed", TIMEOUT, || !is_healthy(&cluster));
        assert!(!writer.is_finished(), "two servers cannot keep what must survive two losses");
        cluster.resume(paused[0]);
    });
    assert!(!is_healthy(&cluster));
    // Repair has had no other server to copy to.
    left.iter().for_each(|server| cluster.kill(server));
    check_files(&cluster, 0..6);

    left.iter().for_each(|server| cluster.restart(server));
    paused[1..].iter().for_each(|server| cluster.resume(server));
    assert_whole_once_healthy(&cluster);
    left.iter().for_each(|server| cluster.kill(server));
    check_files(&cluster, 0..6);
}

#[test]
fn a_lost_server_is_rebuilt_on_all_the_others_with_its_uncommitted_objects() {
    let cluster = cluster!(object: 5);
    write_files(&cluster, 0..24);
    let (writer, committed) = (User::of(&cluster), all_used_bytes(&cluster));
    let open = writer.begin(99, 99, 64 * MIB).unwrap();
    eventually("uploads", TIMEOUT, || all_used_bytes(&cluster) > committed + 64 * MIB);

    let others = &cluster.names(Role::Object)[1..];
    let before: Vec<_> = others.iter().map(|server| used_bytes(&cluster, server)).collect();
    cluster.wipe("object0");
    eventually("rebuilt with no operator", TIMEOUT, || is_healthy(&cluster));
    for (server, before) in others.iter().zip(before) {
        assert!(used_bytes(&cluster, server) > before, "{server} took no part");
    }
    writer.runtime.block_on(open.close()).unwrap();
    assert_whole_once_healthy(&cluster);
    cluster.kill("object1");
    check_files(&cluster, 0..24);
    User::of(&cluster).check(99, 99, 64 * MIB).unwrap();
}

#[test]
fn servers_are_added_and_drained_while_files_are_written_and_read() {
    let cluster = cluster!(object: 4);
    write_files(&cluster, 0..24);
    let is_done = AtomicBool::new(false);
    let last = thread::scope(|scope| {
        let work = scope.spawn(|| {
            let (writer, mut number) = (User::of(&cluster), 24);
            while !is_done.load(Relaxed) {
                writer.write(number, number, size_of_file(number)).unwrap();
                check_files(&cluster, number / 2..number / 2 + 1);
                number += 1;
                thread::sleep(Duration::from_millis(100));
            }
            number
        });
        let changes = scope.spawn(|| {
            grow(&cluster, 6).up().unwrap();
            run(&mut cluster.shoal("server drain object0 --wait"));
            cluster.wait_until_healthy();
        });
        let changed = changes.join();
        is_done.store(true, Relaxed);
        changed.and(work.join()).unwrap()
    });
    assert_eq!(used_bytes(&cluster, "object0"), 0);
    cluster.wipe("object0");
    run(&mut cluster.shoal("server forget object0"));
    assert_whole_once_healthy(&cluster);
    cluster.kill("object1");
    check_files(&cluster, 0..last);
}

#[test]
fn servers_that_were_written_off_together_bring_their_data_back() {
    let cluster = cluster!(object: 3);
    write_files(&cluster, 0..18);
    let away = ["object0", "object1"];
    away.iter().for_each(|server| cluster.kill(server));
    let grown = grow(&cluster, 5);
    ["object3", "object4"].iter().for_each(|heir| grown.start(heir).unwrap());
    for server in away {
        let vouch = format!("server vouch {server}");
        let is_taken = || cluster.shoal(&vouch).output().unwrap().status.success();
        eventually("written off", TIMEOUT, is_taken);
    }
    eventually("the heirs have all positions, and report the loss", TIMEOUT, || {
        let map = User::of(&cluster).client.map();
        let is_heir = |owner| !away.contains(&&*map.nodes[owner].name);
        map.groups.list.iter().all(|it| it.catching_up == 0 && it.owners.iter().all(is_heir))
            && outcome(&cluster, "status").0["problems"].to_string().contains("cannot rebuild")
    });
    let forgotten = cluster.shoal("server forget object0").output().unwrap();
    assert!(!forgotten.status.success(), "its copies have no replacement");
    cluster.up();
    assert_whole_once_healthy(&cluster);
    check_files(&cluster, 0..18);
}

#[test]
fn a_disk_that_rotted_while_its_server_was_down_is_mended_before_it_counts_as_healthy() {
    let cluster = cluster!(object: 3);
    write_files(&cluster, 0..18);
    cluster.kill("object0");
    rot(&cluster, "object0");
    cluster.restart("object0");
    assert_whole_once_healthy(&cluster);
}

#[test]
fn scrub_mends_rot_that_nobody_has_read() {
    let cluster = cluster!(object: 3);
    reconfigure(&cluster, |config| config.scrub_pause_s = Some(1));
    write_files(&cluster, 0..6);
    let before = used_bytes(&cluster, "object0");
    // Or the scrub may punch a byte out just before it is flipped, and nothing would mend the hole.
    cluster.pause("object0");
    let flips = rot(&cluster, "object0");
    cluster.resume("object0");
    eventually("mended", TIMEOUT, || flips.iter().all(Flip::is_punched_out));
    assert!(!flips.is_empty() && used_bytes(&cluster, "object0") + SLACK_BYTES >= before);
    assert_whole_once_healthy(&cluster);
    cluster.kill("object1");
    check_files(&cluster, 0..6);
}

#[test]
fn rot_that_a_reader_meets_is_read_around_and_mended() {
    let cluster = cluster!(object: 3);
    User::of(&cluster).write(0, 0, 12 * MIB).unwrap();
    let (before, flips) = (used_bytes(&cluster, "object0"), rot(&cluster, "object0"));
    User::of(&cluster).check(0, 0, 12 * MIB).unwrap();
    // The next scrub is further off than this.
    eventually("mended", TIMEOUT, || flips.iter().any(Flip::is_punched_out));
    assert!(used_bytes(&cluster, "object0") + SLACK_BYTES >= before);
}

#[test]
fn a_running_server_whose_index_is_damaged_reads_its_segments_again() {
    // Stripes so small that some server has an index, even if the writer goes around a slow one.
    const BYTES: u64 = 160 * MIB;
    let cluster = cluster!(object: 3);
    let user = User::of(&cluster);
    let layout = Some(Layout { stripe_count: 0, stripe_bytes: 16 << 10, ..Layout::default() });
    let narrow =
        user.client.paths(&user.caller).set_attr("/", SetAttr { layout, ..SetAttr::default() });
    user.runtime.block_on(narrow).unwrap();
    user.write(0, 0, BYTES).unwrap();
    let servers = cluster.names(Role::Object);
    let index_of = |at: usize| cluster.node(servers[at]).place.path().join("index");
    let indexed = || (0..servers.len()).find(|at| index_of(*at).exists());
    eventually("an index", TIMEOUT, || indexed().is_some());
    let victim = indexed().unwrap();

    let damaged = fs::File::options().write(true).open(index_of(victim)).unwrap();
    damaged.write_all_at(&[0xff; 4096], 4096).unwrap();
    User::of(&cluster).check(0, 0, BYTES).unwrap();
    eventually("thrown away", TIMEOUT, || damaged.metadata().unwrap().nlink() == 0);
    assert_whole_once_healthy(&cluster);
    cluster.kill(servers[(victim + 1) % servers.len()]);
    User::of(&cluster).check(0, 0, BYTES).unwrap();
}

fn metrics(cluster: &TestCluster, server: &str) -> String {
    let address = NodeConfig::load(&cluster.node(server).config).unwrap().metrics.unwrap();
    run(Command::new("curl").arg("-s").arg(format!("http://{address}/metrics")))
}

#[test]
fn all_the_other_servers_decode_for_one_that_was_emptied() {
    let cluster = cluster!(object: 6);
    write_files(&cluster, 0..36);
    cluster.wipe("object0");
    cluster.restart("object0");
    assert_whole_once_healthy(&cluster);
    for server in &cluster.names(Role::Object)[1..] {
        let page = metrics(&cluster, server);
        let decoded = page.lines().find_map(|it| it.strip_prefix("shoal_decoded_bytes_total "));
        assert_ne!(decoded.unwrap(), "0", "{server} took no part");
    }
}

/// Configures more object servers, and starts none.
fn grow(cluster: &TestCluster, object: usize) -> Cluster {
    let local = cluster.local();
    Cluster::create(local.program(), local.dir(), Shape { object, ..local.shape() }).unwrap()
}

#[test]
fn what_a_writer_had_got_halfway_with_costs_repair_no_fetch() {
    let cluster = cluster!(object: 7);
    write_files(&cluster, 0..3);
    let user = User::of(&cluster);
    let (file, session) = (user.begin(3, 0, 0).unwrap().id(), user.client.session());
    user.runtime.block_on(async {
        let shown = access::open(&session, file, Rights::WRITE).await;
        let (map, servers) = (session.map(), Servers::new(session.endpoint()));
        let placement = Placement { group: PlacementGroupId(0), positions: 0b11_1111, needed: 4 };
        for serial in 1..=100 {
            let id = ObjectId { file, session: session.id(), serial };
            let object = Object { id, len: 40_000, placement, members: 0 };
            let fragments = shoal_erasure::encode(&object, &pattern::bytes(1, 0..40_000), &[]);
            for (part, fragment) in Part::all(object).zip(fragments).take(3) {
                let owner = servers.at(&map, map.groups.owner(part).unwrap());
                owner.put(shown, part, fragment).await.unwrap();
            }
        }
    });

    cluster.names(Role::Object).iter().for_each(|server| cluster.restart(server));
    cluster.wait_until_healthy();
    for server in cluster.names(Role::Object) {
        let page = metrics(&cluster, server);
        assert!(page.contains("shoal_request_seconds_count{kind=\"get\"} 0\n"), "{page}");
    }
    assert_eq!(cluster.json("fsck")["pending_objects"], 100);
    assert_whole_once_healthy(&cluster);
}
