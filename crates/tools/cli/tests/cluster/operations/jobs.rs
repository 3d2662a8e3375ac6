//! Finding the job that hurts, and slowing it: `docs/admin/jobs.md`.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::process::{Child, Stdio};

use shoal_config::NodeConfig;
use shoal_testkit::{Role, chmod, cluster, eventually, run};

use super::*;

const MIB: u64 = 1 << 20;
const ALICE: u32 = 4001;
const BOB: u32 = 4002;

/// Repeats a Python statement until its input ends, and prints the times at which each repeat was over.
const LOOP: &str = "
import os, select, sys, time
data, ends = os.open('data', os.O_RDONLY), []
while not select.select([0], [], [], 0)[0]:
    exec(sys.argv[1])
    ends.append(time.time())
print(*ends, sep='\\n')";
const READ: &str = "assert len(os.pread(data, 1 << 18, 0)) == 1 << 18";
const MAKE: &str = "os.symlink('x', f'{os.getpid()}.{len(ends)}')";

fn start(dir: &Path, uid: u32, job: (&str, &str), statement: &str) -> Child {
    let mut python = Command::new("/usr/bin/python3");
    python.args(["-I", "-c", LOOP, statement]).current_dir(dir).uid(uid).gid(uid).envs([job]);
    python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
}

/// How many repeats these programs have made in the `span` that has begun at `from`.
fn stop(programs: impl IntoIterator<Item = Child>, from: f64, span: Duration) -> f64 {
    let count = |mut program: Child| {
        drop(program.stdin.take());
        let ends = BufReader::new(program.stdout.take().unwrap()).lines();
        let is_within = |end: &f64| (from..from + span.as_secs_f64()).contains(end);
        let count = ends.map(|it| it.unwrap().parse().unwrap_or(0.0)).filter(is_within).count();
        assert!(program.wait().unwrap().success());
        count as f64
    };
    programs.into_iter().map(count).sum()
}

fn now() -> f64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}

fn cluster_with_data() -> TestCluster {
    let cluster = cluster!(mounts: 2);
    chmod(&cluster.mount(0), 0o777);
    fs::write(cluster.mount(0).join("data"), vec![7; MIB as usize]).unwrap();
    // Other users cannot reach the build.
    fs::copy(cluster.local().program(), cluster.scratch("shoal")).unwrap();
    cluster
}

fn by(cluster: &TestCluster, uid: u32, arguments: &str) -> Command {
    let mut command = Command::new(cluster.scratch("shoal"));
    command.args(arguments.split_whitespace()).arg(cluster.mount(0)).uid(uid).gid(uid);
    command
}

fn json_by(cluster: &TestCluster, uid: u32, arguments: &str) -> Value {
    serde_json::from_str(&run(by(cluster, uid, arguments).arg("--json"))).unwrap()
}

/// It restarts each manager, so the lead changes too.
pub fn switch_on_job_metrics(cluster: &TestCluster) {
    for config in cluster.local().server_configs().unwrap() {
        if cluster.names(Role::Manager).contains(&&*config.name) {
            NodeConfig { job_metrics: true, ..config.clone() }.save(&config.origin).unwrap();
            cluster.restart(&config.name);
            cluster.wait_until_healthy();
        }
    }
}

#[test]
fn a_limited_job_stays_within_a_tenth_of_its_limit_and_slows_no_other() {
    const SPAN: Duration = Duration::from_secs(10);
    let cluster = cluster_with_data();
    json_by(&cluster, 0, "limit --job 7 --bytes 4M");
    json_by(&cluster, 0, &format!("limit -u {BOB} --requests 20 --for 1h"));
    let on_both = |uid, job, statement| {
        [0, 1, 1].map(|mount| start(&cluster.mount(mount), uid, ("SLURM_JOB_ID", job), statement))
    };
    let (readers, makers) = (on_both(ALICE, "7", READ), on_both(BOB, "8", MAKE));
    let others = [READ, MAKE].map(|it| start(&cluster.mount(1), ALICE, ("SLURM_JOB_ID", "9"), it));
    thread::sleep(Duration::from_secs(3));
    let requests = || json_by(&cluster, 0, "jobstats 8")["requests"].as_f64().unwrap();
    let (before, from) = (requests(), now());
    thread::sleep(SPAN);
    let request_rate = (requests() - before) / (now() - from);

    let top = cluster.json("top --delay 1");
    let row = |job| top["jobs"].as_array().unwrap().iter().find(|it| it["job"] == job).unwrap();
    assert_eq!([&row("7")["is_limited"], &row("9")["is_limited"]], [true, false], "{top}");
    assert!(row("7")["read_bytes"].as_u64() > Some(MIB) && row("7")["nodes"] == 2, "{top}");

    let (reads, made) = (stop(readers, from, SPAN), stop(makers, from, SPAN));
    let [other_reads, other_made] = others.map(|it| stop([it], from, SPAN));
    let shares = [reads / 4.0 / SPAN.as_secs_f64() / 4.0, request_rate / 20.0];
    assert!(shares.iter().all(|it| (0.8..=1.1).contains(it)), "{shares:?} of the limits");
    assert!(made > 20.0 && made <= 220.0, "{made} names were made");
    assert!(other_reads > 2.0 * reads && other_made > made, "{other_reads} and {other_made}");
}

#[test]
fn a_limit_outlasts_the_managers_holds_no_killed_program_and_ends_when_it_is_cleared() {
    let cluster = cluster_with_data();
    json_by(&cluster, 0, "limit --job 7 --bytes 1");
    switch_on_job_metrics(&cluster);
    let copy = |name: &str| {
        let mut dd = Command::new("dd");
        dd.args(["if=/dev/zero", "bs=64k", "count=2000", "status=none", &format!("of={name}")]);
        dd.current_dir(cluster.mount(1)).env("SLURM_JOB_ID", "7").spawn().unwrap()
    };
    let [mut killed, mut cleared] = ["killed", "cleared"].map(copy);
    thread::sleep(Duration::from_secs(3));
    // Another node gets what the job has written so far, and may write there itself.
    File::options()
        .append(true)
        .open(cluster.mount(0).join("cleared"))
        .unwrap()
        .write_all(b"x")
        .unwrap();
    assert!(killed.try_wait().unwrap().is_none() && cleared.try_wait().unwrap().is_none());
    killed.kill().unwrap();
    eventually("it ends", Duration::from_secs(20), || killed.try_wait().unwrap().is_some());
    assert_eq!(json_by(&cluster, 0, "limit --clear --job 7")["limits"], Value::Array(Vec::new()));
    assert!(cleared.wait().unwrap().success());
}

#[test]
fn a_jobs_totals_are_exact_outlast_the_managers_and_show_to_no_other_user() {
    let cluster = cluster_with_data();
    let jobs = [
        ("SLURM_JOB_ID", "4711"),
        ("PBS_JOBID", "17[3].pbs1"),
        ("LSB_JOBID", "4712"),
        ("FLUX_JOB_ID", "ƒ2Gx\n7ab"),
    ];
    let script = "import os, time; os.stat('.'); time.sleep(0.5); open(str(os.getpid()), 'wb').write(open('data', 'rb').read() * 3)";
    for (variable, id) in jobs {
        for mount in [0, 1] {
            let mut job = Command::new("/usr/bin/python3");
            job.args(["-I", "-c", script]).current_dir(cluster.mount(mount)).uid(ALICE).gid(ALICE);
            run(job.env("FLUX_JOB_ID", "nested").env(variable, id));
        }
    }
    let totals = |uid, job: &str| {
        let mut command = Command::new(cluster.scratch("shoal"));
        command.args(["jobstats", "--json", job]).arg(cluster.mount(0)).uid(uid).gid(uid);
        let totals: Value = serde_json::from_str(&run(&mut command)).unwrap();
        ["read_bytes", "written_bytes", "requests"].map(|it| totals[it].as_u64().unwrap())
    };
    for (_, id) in jobs {
        eventually(
            id,
            TIMEOUT,
            || matches!(totals(ALICE, id), [read, written, (4..)] if [read, written] == [2 * MIB, 6 * MIB]),
        );
    }
    assert_eq!(column(&cluster.json("clients --job 4711")["clients"], "version"), ["0.6"; 2]);
    assert_eq!(totals(BOB, "4711"), [0; 3]);

    let before = totals(0, "4711");
    json_by(&cluster, 0, "limit --job 4711 --requests 5");
    switch_on_job_metrics(&cluster);
    assert_eq!(totals(0, "4711"), before);
    let listed = |uid| column(&json_by(&cluster, uid, "limit --list")["limits"], "job").len();
    assert_eq!([0, ALICE, BOB].map(listed), [1, 1, 0]);
    for (uid, arguments, words) in [
        (ALICE, "limit --clear --job 4711", "only root"),
        (0, "limit --job 4711 --bytes 0", "at least 1"),
        (0, "limit --job 4711 --bytes fast", "such as 500"),
        (0, "limit --bytes 1G", "--job"),
        (0, "limit -u nobody-at-all --bytes 1G", "no user"),
    ] {
        let said = complaint(&mut by(&cluster, uid, arguments));
        assert!(said.contains(words), "{arguments}: {said}");
    }
}

#[test]
fn evicting_a_host_ends_the_session_of_each_of_its_mounts() {
    let cluster = cluster!(mounts: 2);
    let before = cluster.json("clients")["clients"].clone();
    let host = before[0]["host"].as_str().unwrap();
    assert!(column(&before, "session").len() >= 2, "{before}");
    assert!(complaint(&mut cluster.shoal("evict --host elsewhere")).contains("no client is on"));
    cluster.json(&format!("evict --host {host}"));
    let after = cluster.json("clients")["clients"].clone();
    assert!(column(&after, "session").iter().all(|it| !column(&before, "session").contains(it)));
}
