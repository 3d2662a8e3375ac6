//! What `shoal limit` does to calls through a descriptor, for which the kernel may lock the file.

use std::process::Child;
use std::time::Instant;

use shoal_testkit::{cluster, eventually, known_bug, run};

use super::*;

/// Repeats `statement` on an open file that has the name of its `job`.
fn start_limited(cluster: &TestCluster, job: &str, limit: &str, statement: &str) -> Child {
    run(cluster.tool(&format!("limit --job {job} {limit}")).arg(cluster.mount(0)));
    let script = format!(
        "import fcntl, itertools, os, threading
file = os.open('{job}', os.O_RDWR | os.O_CREAT)
for n in itertools.count(1): {statement}"
    );
    let mut python = Command::new("python3");
    python.args(["-I", "-c", &script]).current_dir(cluster.mount(0)).env("SLURM_JOB_ID", job);
    python.spawn().unwrap()
}

/// It takes a second.
fn total(cluster: &TestCluster, job: &str, figure: &str) -> u64 {
    let shown = run(cluster.tool(&format!("jobstats --json {job}")).arg(cluster.mount(0)));
    serde_json::from_str::<Value>(&shown).unwrap()[figure].as_u64().unwrap()
}

fn until_it_waits(cluster: &TestCluster, job: &str) {
    eventually("the writer waits", TIMEOUT, || {
        let before = total(cluster, job, "written_bytes");
        before > 0 && before == total(cluster, job, "written_bytes")
    })
}

fn start_unlimited(cluster: &TestCluster, script: &str) -> Child {
    Command::new("sh").args(["-ec", script]).current_dir(cluster.mount(0)).spawn().unwrap()
}

fn run_unlimited(cluster: &TestCluster, script: &str) {
    let mut program = start_unlimited(cluster, script);
    eventually("the other job ends", TIMEOUT, || program.try_wait().unwrap().is_some());
    assert!(program.wait().unwrap().success());
}

fn end(mut program: Child) {
    assert!(program.try_wait().unwrap().is_none(), "a limited call has failed");
    program.kill().unwrap();
    let before_slurm_gives_up = Duration::from_secs(60);
    eventually("it ends", before_slurm_gives_up, || program.try_wait().unwrap().is_some());
}

#[test]
fn a_limit_on_requests_holds_a_job_that_names_no_path() {
    let cluster = cluster!(mounts: 1);
    let jobs = [
        ("chmod", "os.fchmod(file, 0o600 + n % 2)"),
        ("truncate", "os.ftruncate(file, n)"),
        ("label", "os.setxattr(file, 'user.step', b'%d' % n)"),
        ("lock", "fcntl.lockf(file, fcntl.LOCK_EX); fcntl.lockf(file, fcntl.LOCK_UN)"),
    ];
    let programs = jobs.map(|(job, it)| start_limited(&cluster, job, "--requests 2", it));
    for ((job, _), program) in jobs.into_iter().zip(programs) {
        eventually(&format!("{job} goes on within its limit"), TIMEOUT, || {
            let (began, before) = (Instant::now(), total(&cluster, job, "requests"));
            thread::sleep(Duration::from_secs(1));
            let sent = total(&cluster, job, "requests") - before;
            before > 10 && sent > 0 && sent <= 2 * began.elapsed().as_secs()
        });
        end(program);
    }
}

#[test]
fn a_write_that_waits_for_its_limit_gives_way_to_another_jobs_write_and_sync() {
    let cluster = cluster!(mounts: 1);
    let writer = start_limited(&cluster, "log", "--bytes 1", "os.pwrite(file, bytes(4096), 0)");
    until_it_waits(&cluster, "log");
    run_unlimited(&cluster, "exec 3>>log; echo more >&3; sync log");

    until_it_waits(&cluster, "log");
    let mut removal = start_unlimited(&cluster, "rm log");
    known_bug::always("limited-write-holds-its-file", || {
        thread::sleep(Duration::from_secs(2));
        removal.try_wait().unwrap().map(drop).ok_or("an unlink waits for the limited write".into())
    });
    end(writer);
    assert!(removal.wait().unwrap().success());
}

#[test]
fn writes_that_wait_for_their_limit_leave_their_users_memory_to_other_jobs() {
    /// Their writes of 1 MiB are more than a user may have in memory. Their files are more than an exit could close
    /// in time, if each `close` were delayed.
    const RANKS: usize = 300;
    let cluster = cluster!(mounts: 1);
    let first = start_limited(&cluster, "crowd", "--bytes 1", "os.pwrite(file, bytes(4096), 0)");
    until_it_waits(&cluster, "crowd");
    let script = format!(
        "data, files = bytes(1 << 20), [os.open(str(it), os.O_WRONLY | os.O_CREAT) for it in range({RANKS})]; \
         write = lambda file: [os.pwrite(file, data, 0) for _ in itertools.count()]; \
         [threading.Thread(target=write, args=[it]).start() for it in files]; threading.Event().wait()"
    );
    let crowd = start_limited(&cluster, "crowd", "--bytes 1", &script);
    eventually("the ranks are in their writes", TIMEOUT, || {
        let threads = fs::read_dir(format!("/proc/{}/task", crowd.id())).unwrap();
        let stacks = threads.flat_map(|it| fs::read_to_string(it.unwrap().path().join("stack")));
        stacks.filter(|it| it.contains("fuse_direct_io")).count() == RANKS
    });
    run_unlimited(&cluster, "dd if=/dev/zero of=other bs=1M count=1 status=none");
    [first, crowd].into_iter().for_each(end);
}
