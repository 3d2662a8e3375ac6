//! The load generator's clients are held to what a user's mount does.

pub mod apart;
mod programs;

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;

use serde_json::{Value, json};
use shoal_bench::door::{Door, Library, LikeMount, Mount};
use shoal_bench::op::{Op, Seen};
use shoal_bench::program::Program;
use shoal_client::Client;
use shoal_proto::meta::SetAttr;
use shoal_proto::timeouts::LEASE;
use shoal_testkit::{Starvation, TestCluster, cluster, run};

use self::apart::{call_alone, has_run_apart};
use crate::library::{Counts, LeaseWindow, ROOT, root, write_new};

/// Each scene must match exactly in the end.
const MOST_LOST_HINTS: u32 = 5;

pub async fn like_mount(cluster: &TestCluster) -> Door {
    Door::LikeMount(LikeMount::new(Library::connect(&cluster.config()).await.unwrap()).into())
}

/// The requests that calls have caused, by verb.
pub async fn caused_since(observer: &Client, before: &Counts) -> BTreeMap<String, u64> {
    let mut counts = Counts::take(observer).await.since(before).0;
    // These are sent when a timer says so, or to other clients.
    counts.retain(|verb, _| !["recall", "release", "renew"].contains(&verb.as_str()));
    counts
}

/// As [`Door::perform_as`], but no other thread can add to its requests. Of a mount it tells only the error.
async fn perform(door: &Door, program: Program, op: &Op) -> Seen {
    let Door::Mount(mount) = door else { return door.perform_as(program, op).await };
    let error = call_alone(|| Mount::block(op.perform_as(program, &**mount)).error);
    Seen { error, ..Seen::default() }
}

/// Short runs of calls that begin with every lease lapsed. `mine` begins the names of one client,
/// which has been left a file `old`.
fn scenes(mine: &str) -> Vec<Vec<Op>> {
    let at = |name| format!("{mine}{name}");
    let create = |name, size| Op::Create { path: at(name), size, seed: 1 };
    let stat = |name| Op::Stat { path: at(name) };
    vec![
        vec![create("empty", 0), create("small", 4096), create("old", 0)],
        vec![stat("new"), create("new", 0), stat("new")],
        vec![Op::Read { path: at("old") }, stat("old"), Op::Stat { path: "/run/split".into() }],
        vec![Op::Write { path: at("old"), offset: 2, size: 9, seed: 2 }, stat("old")],
        vec![Op::Chmod { path: at("old"), mode: 0o600 }, Op::Truncate { path: at("old"), size: 1 }],
        vec![Op::Link { path: at("old"), to: at("link") }, Op::Unlink { path: at("old") }],
        vec![Op::Rename { path: at("old"), to: at("new") }, Op::Unlink { path: at("old") }],
        vec![Op::Mkdir { path: at("old") }, Op::Rmdir { path: at("none") }],
        vec![Op::Mkdir { path: at("dir") }],
        vec![Op::List { path: "/run/split".into() }],
    ]
}

#[tokio::test(flavor = "multi_thread")]
async fn the_servers_count_the_same_requests_as_from_a_real_mount() {
    if has_run_apart() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let observer = cluster.client().await;
    root(&observer).mkdir("/run", 0o755).await.unwrap();
    let split = root(&observer).mkdir("/run/split", 0o755).await.unwrap().file;
    observer.split(&ROOT, split, 0).await.unwrap();
    let doors = [Door::Mount(Arc::new(Mount(cluster.mount(0)))), like_mount(&cluster).await];

    // `None` if a lease may have lapsed on the way, which costs requests.
    let cost = async |door: &Door, ops: &[Op]| {
        let (before, mut results) = (Counts::take(&observer).await, vec![]);
        let window = LeaseWindow::open(&observer).await;
        for op in ops {
            results.push(perform(door, Program::Exclusive, op).await.result());
        }
        window.close().await?;
        Some((results, caused_since(&observer, &before).await))
    };
    let (mut scene, mut trials) = (0, 0u16..);
    let mut lost_hints = 0;
    while scene < scenes("").len() {
        let trial = trials.next().unwrap();
        let owners = ["real", "like"].map(|door| format!("/run/{door}{trial}."));
        for owner in &owners {
            write_new(&observer, &format!("{owner}old"), b"text").await;
        }
        // A recall takes all of a shard's locks from a client whose lease has lapsed there. This one does that to
        // both doors, where the first door's calls would do it to the second, or not, by a tenth of a second.
        tokio::time::sleep(2 * LEASE).await;
        let mode = Some(0o755 ^ (trial % 2));
        root(&observer).set_attr("/run", SetAttr { mode, ..SetAttr::default() }).await.unwrap();
        let [real, like] = owners.map(|owner| scenes(&owner).swap_remove(scene));
        let starvation = Starvation::watch(&cluster);
        if let (Some(of_real), Some(of_like)) =
            (cost(&doors[0], &real).await, cost(&doors[1], &like).await)
        {
            // A daemon gives up a slow look at its caller's path, and then asks one more question.
            let has_one_more = |verb: &str| {
                let mut costlier = of_like.clone();
                *costlier.1.entry(verb.into()).or_default() += 1;
                costlier == of_real
            };
            if lost_hints < MOST_LOST_HINTS && ["lookup", "getattr"].into_iter().any(has_one_more) {
                starvation.must_explain(&format!("{real:?} cost {of_real:?}, not {of_like:?}"));
                lost_hints += 1;
                continue;
            }
            assert_eq!(of_like, of_real, "{real:?}");
            assert!(!of_real.1.is_empty());
            scene += 1;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_stat_or_read_in_a_directory_that_was_never_entered_is_one_request() {
    if has_run_apart() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let observer = cluster.client().await;
    let doors = [Door::Mount(Arc::new(Mount(cluster.mount(0)))), like_mount(&cluster).await];
    let ops: [fn(String) -> Op; 3] = [
        |dir| Op::Stat { path: dir + "/file" },
        |dir| Op::Read { path: dir + "/file" },
        |dir| Op::Stat { path: dir + "/none" },
    ];
    let mut dirs = (0..).map(|number| format!("/{number}"));
    for (door, op) in doors.iter().flat_map(|door| ops.map(|op| (door, op))) {
        let counts = loop {
            let dir = dirs.next().unwrap();
            root(&observer).mkdir(&dir, 0o755).await.unwrap();
            write_new(&observer, &format!("{dir}/file"), b"text").await;
            tokio::time::sleep(LEASE).await;
            let window = LeaseWindow::open(&observer).await;
            door.perform(&Op::Stat { path: "/none".into() }).await;
            let before = Counts::take(&observer).await;
            perform(door, Program::Exclusive, &op(dir)).await;
            if let Some(counts) = window.counts_since(&before).await {
                break counts;
            }
        };
        // The other one finds the directory.
        assert_eq!(counts, Counts::of([("lookup", 2)]), "{:?}", op(String::new()));
    }
}

#[test]
fn a_checkpoint_like_mounts_is_read_back_and_tells_the_generators_load() {
    let cluster = cluster!();
    let report = cluster.json("bench checkpoint --clients 20 --ranks 420 --like mount");
    assert_eq!((&report["errors"], &report["verified"]), (&json!(0), &json!(420)));
    assert!(report["rounds"][0]["generator"]["busiest_s"].as_f64() > Some(0.0), "{report}");
}

/// The dynamic loader writes down what it loads, in a file for each process.
#[test]
fn the_ranks_of_a_mount_can_have_the_preload_library() {
    let cluster = cluster!(mounts: 1);
    let (workload, history) = (cluster.scratch("workload"), cluster.scratch("history"));
    let preload = format!("--preload {}", crate::preload::library().display());
    for (name, option, is_loaded) in [("preloaded", &preload[..], true), ("plain", "", false)] {
        let create = json!({"rank": 0, "op": "create", "path": name, "size": 1, "seed": 1});
        let lines = [json!({"clients": 1, "ranks": 1}), json!({"phase": "one"}), create];
        fs::write(&workload, lines.map(|line| format!("{line}\n")).concat()).unwrap();
        let (workload, history, mount) = (workload.display(), history.display(), cluster.mount(0));
        let mount = mount.display();
        let logs = cluster.scratch(name);
        fs::create_dir(&logs).unwrap();
        let mut bench = cluster.shoal(&format!(
            "bench replay {workload} --history {history} --mount {mount} --json {option}"
        ));
        let summary = run(bench.env("LD_DEBUG", "files").env("LD_DEBUG_OUTPUT", logs.join("log")));
        assert_eq!(serde_json::from_str::<Value>(&summary).unwrap()["phases"][0]["ok"], 1);
        let mut logs =
            fs::read_dir(logs).unwrap().map(|it| fs::read_to_string(it.unwrap().path()).unwrap());
        assert_eq!(logs.any(|it| it.contains("libshoal_preload.so")), is_loaded, "{name}");
    }
}
