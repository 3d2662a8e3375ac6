//! The main job, through `shoal bench`.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::process::{Child, Stdio};
use std::time::{Duration, SystemTime};
use std::{fs, io, thread};

use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use serde_json::{Value, json};
use shoal_bench::checkpoint::Round;
use shoal_bench::door::Library;
use shoal_bench::pattern;
use shoal_bench::program::Program;
use shoal_bench::servers::Census;
use shoal_testkit::{Role, TestCluster, cluster};

const RANKS: u64 = 20_000;

fn start(cluster: &TestCluster, arguments: &str) -> Child {
    cluster.shoal(arguments).arg("--json").stdout(Stdio::piped()).process_group(0).spawn().unwrap()
}

#[track_caller]
fn finish(bench: Child) -> Value {
    let output = bench.wait_with_output().unwrap();
    let report = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{report}");
    serde_json::from_str(&report).unwrap()
}

#[test]
fn twenty_thousand_ranks_spread_evenly_and_are_all_read_back() {
    let cluster = cluster!(meta: 4);
    let report =
        cluster.json(&format!("bench checkpoint --clients 200 --ranks {RANKS} --bytes 4096"));
    assert_eq!((&report["errors"], &report["verified"]), (&json!(0), &json!(RANKS)));

    let creates = report["rounds"][0]["servers"]["creates"].clone();
    let creates: BTreeMap<String, u64> = serde_json::from_value(creates).unwrap();
    assert_eq!(creates.values().sum::<u64>(), RANKS);
    assert!(creates.keys().eq(cluster.names(Role::Meta)), "{creates:?}");
    assert!(creates.values().all(|&count| count * 10 <= RANKS / 4 * 13), "{creates:?}");
}

/// Runs a checkpoint in a new directory, and does `harm` when it is under way. No create may then
/// fail, as one applied twice would, and no file may be lost.
fn survives(cluster: &TestCluster, name: &str, ranks: u64, bytes: u64, harm: impl FnOnce()) {
    let directory = cluster.mount(0).join(name);
    fs::create_dir(&directory).unwrap();
    let job = format!("--clients 200 --ranks {ranks} --bytes {bytes} --under /{name} --workers 1");
    let mut bench = start(cluster, &format!("bench checkpoint {job}"));

    // The clients run in short steps and stand still while we look, or they would outrun us.
    let group = Pid::from_raw(bench.id() as i32);
    let entries = |path: &_| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    while entries(&directory).next().is_none_or(|run| entries(&run).nth(100).is_none()) {
        killpg(group, Signal::SIGCONT).unwrap();
        thread::sleep(Duration::from_millis(2));
        killpg(group, Signal::SIGSTOP).unwrap();
        assert_eq!(bench.try_wait().unwrap(), None);
    }
    let harmed = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    killpg(group, Signal::SIGCONT).unwrap();
    harm();

    let report = finish(bench);
    assert_eq!((&report["errors"], &report["verified"]), (&json!(0), &json!(ranks)));
    let seconds = |field| report["rounds"][0][field].as_f64().unwrap();
    assert!(seconds("barrier_unix_s") + seconds("total_s") > harmed, "it was over before the harm");
}

#[track_caller]
fn assert_stored(cluster: &TestCluster, files: u64) {
    let found = cluster.json("fsck");
    let counts = ["files", "dangling_names", "missing_objects"].map(|field| &found[field]);
    assert_eq!(counts, [files, 0, 0], "{found}");
}

#[test]
fn it_finishes_without_a_server_that_is_killed_in_its_middle() {
    let cluster = cluster!(meta: 4, mounts: 1);
    let mut files = 0;
    // Only large files go to object servers. One of the three managers is the leader.
    let managers = cluster.names(Role::Manager).into_iter().map(|name| (name, RANKS / 4, 4096));
    for (victim, ranks, bytes) in
        managers.chain([("meta1", RANKS, 4096), ("object1", 2000, 100_000)])
    {
        survives(&cluster, victim, ranks, bytes, || cluster.kill(victim));
        cluster.up();
        files += ranks;
    }
    assert_stored(&cluster, files);
}

#[test]
fn it_finishes_when_every_server_is_killed_and_started_again() {
    let cluster = cluster!(meta: 4, mounts: 1);
    survives(&cluster, "all", RANKS, 4096, || {
        let servers = [Role::Meta, Role::Manager, Role::Object].map(|role| cluster.names(role));
        servers.concat().iter().for_each(|name| cluster.kill(name));
        cluster.up();
    });
    assert_stored(&cluster, RANKS);
}

#[test]
fn each_round_can_remove_the_last_ones_directory() {
    let cluster = cluster!();
    let job = "bench checkpoint --clients 4 --ranks 200 --rounds 3 --cleaners 1 --remove tree";
    let report = finish(start(&cluster, job));
    assert_eq!((&report["errors"], &report["verified"]), (&json!(0), &json!(600)));
    assert!(report["rounds"][2]["delete_s"].is_f64(), "{report}");
    assert_stored(&cluster, 200);
}

/// An address for a barrier that no other test has.
fn barrier(cluster: &TestCluster) -> String {
    format!("{}:9999", cluster.node("manager0").address.ip())
}

#[test]
fn two_parts_and_a_mount_share_rounds_beside_analysis_and_cleaning() {
    let cluster = cluster!(mounts: 1);
    let job = format!(
        "bench checkpoint --clients 9 --ranks 200 --rounds 3 --cached --cleaners 2 --pause 0.3 \
         --analysis --analysis-rate 2000 --analysis-files 500 --barrier {}",
        barrier(&cluster)
    );
    let follower =
        start(&cluster, &format!("{job} --part 1/2 --mount {}", cluster.mount(0).display()));
    let report = finish(start(&cluster, &format!("{job} --part 0/2")));
    assert_eq!(finish(follower)["directory"], report["directory"]);

    assert_eq!((&report["errors"], &report["verified"]), (&json!(0), &json!(600)));
    assert!(report["rounds"][2]["analysis_before"]["operations"].as_u64() > Some(100), "{report}");
    assert_stored(&cluster, 200 + 500);

    // Part 0 has five clients, with 22 or 23 ranks each. The real mount's 22 ranks have no known relay.
    let round: Round = serde_json::from_value(report["rounds"][2].clone()).unwrap();
    assert_eq!(Vec::from_iter(round.parts.iter().map(|part| part.ranks.ranks)), [112, 88]);
    assert_eq!(round.relays.values().map(|relay| relay.ranks).sum::<u64>(), 200 - 22);
    assert_eq!(round.shards.values().map(|shard| shard.slowest_ranks).sum::<u64>(), 2);
    let last = round.parts.iter().map(|part| part.ranks.total_s).fold(0.0, f64::max);
    assert!((last..last * 1.002 + 1e-6).contains(&round.total_s), "{round:?}");
    assert!(report["rounds"][2]["parts"][1]["stolen"].is_f64(), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn analysis_is_a_job_of_its_own_in_workers_of_its_own() {
    let cluster = cluster!();
    let mut bench = cluster.shoal(
        "bench checkpoint --clients 4 --ranks 40 --workers 1 --pause 0.3 --json \
         --analysis --analysis-rate 1000 --analysis-files 100 --analysis-workers 3",
    );
    let report = finish(bench.env("SLURM_JOB_ID", "71").stdout(Stdio::piped()).spawn().unwrap());
    let round = &report["rounds"][0];
    let workers = [round, &round["analysis_during"]].map(|it| &it["generator"]["workers"]);
    assert_eq!(workers, [1, 3]);

    let census = Census::take(&Library::connect(&cluster.config()).await.unwrap()).await;
    for job in ["71", "analysis-71"] {
        assert!(census.reports().flat_map(|(_, it)| &it.jobs).any(|it| it.1 == job), "{job}");
    }
}

/// The report of a run that must fail because `side` fell behind.
#[track_caller]
fn overloaded(bench: Child, side: &str) -> Value {
    let output = bench.wait_with_output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(
        (output.status.code(), &report["overload"]["side"]),
        (Some(1), &json!(side)),
        "{report}"
    );
    report
}

#[test]
fn a_run_ends_and_blames_the_generator_if_no_core_could_keep_its_rate() {
    let cluster = cluster!();
    let job = "bench checkpoint --clients 20 --ranks 40 --like mount --pause 2 \
         --analysis --analysis-rate 2000000 --analysis-files 10 --analysis-workers 1";
    let report = overloaded(start(&cluster, job), "generator");
    assert_eq!((&report["errors"], &report["verified"]), (&json!(0), &json!(40)));
    // Those that were given up count too, each with at least the ten seconds that it was waited for.
    let during = &report["rounds"][0]["analysis_during"];
    assert!(during["latency"]["p99_ms"].as_f64() >= Some(10_000.0), "{during}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_ends_and_blames_the_file_system_if_that_stops_answering() {
    let cluster = cluster!();
    let observer = Library::connect(&cluster.config()).await.unwrap();
    let job =
        "bench analysis --clients 1 --ranks 4 --analysis-rate 100 --analysis-files 10 --seconds 8";
    let bench = start(&cluster, job);
    let is_analysis = |job: &(_, bytes::Bytes, _)| job.1.starts_with(b"analysis-");
    while !Census::take(&observer).await.reports().flat_map(|(_, it)| &it.jobs).any(is_analysis) {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    cluster.names(Role::Meta).iter().for_each(|name| cluster.kill(name));
    overloaded(bench, "file_system");
}

#[test]
fn every_kind_of_program_overwrites_its_files_in_a_deep_directory() {
    let cluster = cluster!(mounts: 1);
    let mut files = 0;
    for like in ["library", "mount"] {
        for calls in Program::ALL {
            let report = cluster.json(&format!(
                "bench checkpoint --clients 3 --ranks 30 --rounds 2 --overwrite --depth 9 \
                 --calls {calls} --like {like} --mount {}",
                cluster.mount(0).display()
            ));
            assert_eq!((&report["errors"], &report["verified"]), (&json!(0), &json!(60)));
            assert_eq!(report["directory"].as_str().unwrap().matches('/').count(), 9);
            files += 30;
        }
    }
    assert_stored(&cluster, files);
}

#[test]
fn every_kind_of_operation_can_be_timed() {
    let cluster = cluster!();
    let report = cluster.json("bench ops --clients 8 --ranks 64 --count 1000");
    let phases = report["phases"].as_array().unwrap();
    let operations: Vec<_> = phases.iter().map(|phase| &phase["operations"]).collect();
    assert_eq!(operations, [1000, 1000, 64, 1000, 1000, 1000]);
    assert!(phases[1]["servers"]["requests"]["lookup"].as_u64() >= Some(1000), "stats were cached");
    assert_stored(&cluster, 0);
}

#[test]
fn a_replay_writes_down_what_each_operation_got() {
    let cluster = cluster!();
    let crc32 = pattern::crc32(9, 100);
    // Each line of the workload, with what the history must add to it.
    let script = [
        (json!({"workload": "tour", "clients": 2, "ranks": 4}), json!(null)),
        (json!({"phase": "make"}), json!(null)),
        (
            json!({"rank": 0, "op": "mkdir", "path": "/d", "note": [1]}),
            json!({"client": 0, "phase": "make"}),
        ),
        (json!({"rank": 0, "op": "create", "path": "/d/f", "size": 61, "seed": 9}), json!({})),
        (
            json!({"rank": 0, "op": "write", "path": "/d/f", "offset": 61, "size": 70, "seed": 9}),
            json!({}),
        ),
        (json!({"rank": 0, "op": "truncate", "path": "/d/f", "size": 100}), json!({})),
        (json!({"rank": 0, "op": "chmod", "path": "/d/f", "mode": 0o600}), json!({})),
        (json!({"rank": 0, "op": "link", "path": "/d/f", "to": "/g"}), json!({})),
        (json!({"rank": 0, "op": "rename", "path": "/d/f", "to": "/d/h"}), json!({})),
        (json!({"phase": "look"}), json!(null)),
        (
            json!({"rank": 2, "op": "read", "path": "/g"}),
            json!({"client": 1, "got_size": 100, "crc32": crc32}),
        ),
        (
            json!({"rank": 2, "op": "stat", "path": "/g"}),
            json!({"kind": "file", "got_mode": 0o600, "nlink": 2}),
        ),
        (json!({"rank": 2, "op": "unlink", "path": "/g"}), json!({})),
        (json!({"rank": 3, "op": "rmdir", "path": "/d"}), json!({"result": "ENOTEMPTY"})),
        (
            json!({"rank": 3, "op": "read", "path": "/d/f"}),
            json!({"result": "ENOENT", "opened_ns": null}),
        ),
        (json!({"rank": 3, "op": "list", "path": "/d", "at_ms": 200}), json!({"names": ["h"]})),
    ];
    let workload = cluster.scratch("workload");
    fs::write(&workload, script.iter().map(|(line, _)| format!("{line}\n")).collect::<String>())
        .unwrap();

    let parts = [0, 1].map(|part| {
        let history = cluster.scratch(&format!("history{part}"));
        let (workload, path, barrier) = (workload.display(), history.display(), barrier(&cluster));
        let replay =
            format!("bench replay {workload} --history {path} --part {part}/2 --barrier {barrier}");
        (start(&cluster, &replay), history)
    });
    let histories =
        parts.map(|(bench, history)| (finish(bench), fs::read_to_string(history).unwrap()).1);
    let history: Vec<Value> =
        histories.concat().lines().map(|line| line.parse().unwrap()).collect();

    let fields = |object: &Value| object.as_object().unwrap().clone().into_iter();
    assert_eq!(history.len(), 13);
    for (line, added) in script.iter().filter(|(_, added)| added.is_object()) {
        let got =
            history.iter().find(|got| fields(line).all(|(key, value)| got[key] == value)).unwrap();
        assert_eq!(&got["result"], added.get("result").unwrap_or(&json!("ok")), "{got}");
        assert!(fields(added).all(|(key, value)| got[key] == value), "{got}");
    }
    let nanos =
        |op, field| history.iter().find(|it| it["op"] == op).unwrap()[field].as_u64().unwrap();
    assert!(nanos("list", "start_ns") >= nanos("rename", "end_ns") + 200_000_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_servers_count_each_operation_of_a_replay_for_its_job() {
    let cluster = cluster!(mounts: 1);
    let observer = Library::connect(&cluster.config()).await.unwrap();
    let (workload, history) = (cluster.scratch("workload"), cluster.scratch("history"));
    let real = format!("--mount {}", cluster.mount(0).display());
    for (door, flag) in [("library", ""), ("model", "--like mount"), ("real", &real)] {
        // One rank works for both jobs in turn, and for the run's own.
        let jobs = [Some(format!("{door}-ocean")), Some(format!("{door}-ice")), None];
        let steps = jobs.iter().cycle().take(300).enumerate().map(|(step, job)| {
            json!({"rank": 0, "op": "stat", "path": format!("/{door}{step}"), "job": job})
        });
        let lines =
            [json!({"clients": 1, "ranks": 1}), json!({"phase": "one"})].into_iter().chain(steps);
        fs::write(&workload, lines.map(|line| format!("{line}\n")).collect::<String>()).unwrap();
        let (workload, history) = (workload.display(), history.display());
        let summary = cluster.json(&format!("bench replay {workload} --history {history} {flag}"));
        assert_eq!(summary["phases"][0]["failed"], json!({"ENOENT": 300}));

        let census = Census::take(&observer).await;
        for job in jobs.into_iter().flatten() {
            let counts = census.reports().flat_map(|(_, report)| &report.jobs);
            let requests: u64 = counts.filter(|it| it.1 == job).map(|it| it.2).sum();
            // A real mount may learn a thread's job only after its first request.
            assert!((50..200).contains(&requests), "{job} sent {requests}");
        }
    }
}

#[test]
fn a_ranks_times_never_run_backwards() {
    let cluster = cluster!();
    let (workload, history) = (cluster.scratch("workload"), cluster.scratch("history"));
    let stats =
        (0..200_000).map(|step| json!({"rank": 0, "op": "stat", "path": "/", "step": step}));
    let lines =
        [json!({"clients": 1, "ranks": 1}), json!({"phase": "one"})].into_iter().chain(stats);
    fs::write(&workload, lines.map(|line| format!("{line}\n")).collect::<String>()).unwrap();
    cluster.json(&format!("bench replay {} --history {}", workload.display(), history.display()));

    let history = fs::read_to_string(history).unwrap();
    let lines = history.lines().map(|line| line.parse::<Value>().unwrap());
    let times = lines.flat_map(|line| ["start_ns", "end_ns"].map(|it| line[it].as_u64().unwrap()));
    assert!(times.is_sorted());
}

#[test]
fn an_echo_server_is_sent_a_message_for_each_rank() {
    let cluster = cluster!(meta: 3);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let echo = thread::spawn(move || {
        let (socket, _) = listener.accept().unwrap();
        io::copy(&mut &socket, &mut &socket).unwrap()
    });
    let report = cluster.json(&format!("bench checkpoint --clients 1 --ranks 21 --echo {address}"));
    assert!(report["rounds"][0]["echo_s"].as_f64().unwrap() > 0.0);
    assert_eq!(echo.join().unwrap(), 21 * 160);
}
