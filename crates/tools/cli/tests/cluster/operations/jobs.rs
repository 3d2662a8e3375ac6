//! Finding the job that hurts, and slowing it: `docs/admin/jobs.md`.

use std::io::{BufRead, BufReader};
use std::ops::Range;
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

/// How many repeats these programs have made in `span`.
fn stop(programs: impl IntoIterator<Item = Child>, span: &Range<f64>) -> usize {
    let count = |mut program: Child| {
        drop(program.stdin.take());
        let ends = BufReader::new(program.stdout.take().unwrap()).lines();
        let ends = ends.filter_map(|it| it.unwrap().parse().ok());
        let count = ends.filter(|it| span.contains(it)).count();
        assert!(program.wait().unwrap().success());
        count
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

fn total(cluster: &TestCluster, job: &str, figure: &str) -> u64 {
    json_by(cluster, 0, &format!("jobstats {job}"))[figure].as_u64().unwrap()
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

/// A slow machine only lowers the rates. That a job gets all of its limit is for the simulator to show.
#[test]
fn a_limited_job_goes_on_at_no_more_than_its_limit() {
    let cluster = cluster_with_data();
    json_by(&cluster, 0, "limit --job 7 --bytes 4M");
    json_by(&cluster, 0, &format!("limit -u {BOB} --requests 20 --for 1h"));
    let on_both = |uid, job, statement| {
        [0, 1, 1].map(|mount| start(&cluster.mount(mount), uid, ("SLURM_JOB_ID", job), statement))
    };
    let (readers, makers) = (on_both(ALICE, "7", READ), on_both(BOB, "8", MAKE));
    let other = start(&cluster.mount(1), ALICE, ("SLURM_JOB_ID", "9"), READ);
    eventually("top shows the jobs on their nodes", TIMEOUT, || {
        let top = cluster.json("top --delay 1");
        [("7", 2, true), ("8", 2, true), ("9", 1, false)].iter().all(|&(job, nodes, is_limited)| {
            let row = top["jobs"].as_array().unwrap().iter().find(|it| it["job"] == job);
            row.is_some_and(|it| {
                let reads = job == "8" || it["read_bytes"].as_u64() > Some(MIB);
                reads && it["nodes"] == nodes && it["is_limited"] == is_limited
            })
        })
    });
    let requests = || total(&cluster, "8", "requests");
    let go_on_for = |seconds: u64| {
        let bytes = || total(&cluster, "7", "read_bytes");
        let (enough_bytes, enough) = (bytes() + seconds * 4 * MIB, requests() + seconds * 20);
        eventually("the jobs go on", TIMEOUT, || bytes() >= enough_bytes && requests() >= enough);
    };
    // What a job has used before its mounts had their shares is then reported.
    go_on_for(2);
    let (from, before) = (now(), requests());
    go_on_for(6);
    let (sent, span) = (requests() - before, from..now());

    let counts = [stop(readers, &span) as f64 / 16.0, stop(makers, &span) as f64 / 20.0];
    let shares = [counts[0], counts[1], sent as f64 / 20.0].map(|it| it / (span.end - span.start));
    stop([other], &span);
    assert!(shares.iter().all(|it| *it > 0.0 && *it <= 1.1), "{shares:?} of the limits");
}

#[test]
fn a_job_that_its_limit_has_stopped_holds_up_no_other_in_the_same_file_and_directory() {
    let cluster = cluster_with_data();
    json_by(&cluster, 0, "limit --job 7 --bytes 1");
    json_by(&cluster, 0, &format!("limit -u {BOB} --requests 1"));
    let on_one = |uid, job, it| start(&cluster.mount(1), uid, ("SLURM_JOB_ID", job), it);
    let mut limited = Vec::from_iter((0..4).map(|_| on_one(BOB, "8", MAKE)));
    limited.push(on_one(ALICE, "7", READ));
    let has_begun = || total(&cluster, "7", "read_bytes").min(total(&cluster, "8", "requests")) > 0;
    eventually("the limited jobs begin", TIMEOUT, has_begun);
    // In step with the limited jobs, this would take over five minutes.
    let script = "for n in $(seq 300); do ln -s x $n; cat data; done > /dev/null";
    let mut other = Command::new("sh");
    other.args(["-ec", script]).current_dir(cluster.mount(1)).uid(ALICE).gid(ALICE);
    let mut other = other.env("SLURM_JOB_ID", "9").spawn().unwrap();
    eventually("the other job ends", TIMEOUT, || other.try_wait().unwrap().is_some());
    assert!(other.wait().unwrap().success());
    json_by(&cluster, 0, "limit --clear --job 7");
    json_by(&cluster, 0, &format!("limit --clear -u {BOB}"));
    stop(limited, &(0.0..0.0));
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
    // A mount sends its second report only once the answer to the first has told it of the limit.
    for job in ["first", "second"] {
        let mut cp = Command::new("cp");
        run(cp.args(["data", job]).current_dir(cluster.mount(1)).env("SLURM_JOB_ID", job));
        eventually("the mount reports", TIMEOUT, || total(&cluster, job, "requests") > 0);
    }
    let [mut killed, mut cleared] = ["killed", "cleared"].map(copy);
    let have_begun = || ["killed", "cleared"].iter().all(|it| cluster.mount(1).join(it).exists());
    eventually("both have begun", TIMEOUT, have_begun);
    thread::sleep(Duration::from_secs(2));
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
