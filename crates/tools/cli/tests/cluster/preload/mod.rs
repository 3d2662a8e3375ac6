//! Programs that have the preload library, or link its C interface.

pub mod answers;
mod descriptors;
mod races;
mod reads;
mod unlinks;

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Once;
use std::time::Duration;

use futures_util::future::join_all;
use shoal_config::ClientConfig;
use shoal_proto::lock::LockKey;
use shoal_proto::meta::{Intent, Query};
use shoal_proto::timeouts::LEASE;
use shoal_proto::{Caller, Name};
use shoal_session::Session;
use shoal_testkit::{Starvation, TestCluster, cluster, eventually, run};
use tokio::task::spawn_blocking;

use crate::library::{Counts, LeaseWindow, ROOT, reports};
use crate::posix::{Launcher, programs, readers, suites};

/// Builds the libraries as they are shipped. In cargo's build for tests a panic unwinds, which takes
/// other code.
fn libraries() -> PathBuf {
    static BUILD: Once = Once::new();
    let target = Path::new(env!("CARGO_TARGET_TMPDIR")).join("shipped");
    BUILD.call_once(|| {
        let words =
            "build --release --locked --offline -p shoal-preload -p shoal-capi --target-dir";
        run(Command::new(env!("CARGO")).args(words.split(' ')).arg(&target));
    });
    target.join("release")
}

pub fn library() -> PathBuf {
    libraries().join("libshoal_preload.so")
}

pub fn preloaded() -> Launcher {
    Launcher { preload: Some(library()) }
}

fn compile(cluster: &TestCluster, compiler: &str, source: &str) -> PathBuf {
    let program = cluster.scratch(&format!("{compiler} {source}.out"));
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cluster/preload").join(source);
    let command = format!(r#"{compiler} -pthread "$0" -o "$1""#);
    run(Command::new("sh").args(["-c", &command]).args([&source, &program]));
    program
}

/// A running `rank.c` or `rank.f90`, killed when dropped.
struct Rank(Child);

impl Rank {
    fn start(launcher: &Launcher, program: &Path) -> Self {
        Self(
            launcher.command(program).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap(),
        )
    }

    fn begin(&mut self, path: &Path) {
        writeln!(self.0.stdin.as_ref().unwrap(), "{}", path.display()).unwrap();
    }

    fn errno(&mut self) -> i32 {
        let line = BufReader::new(self.0.stdout.as_mut().unwrap()).lines().next();
        line.unwrap().unwrap().parse().unwrap()
    }

    fn create(&mut self, path: &Path) -> i32 {
        self.begin(path);
        self.errno()
    }

    /// Pauses the metadata servers, and begins a create, which the daemon then has and cannot answer.
    fn hold_in_create(&mut self, cluster: &TestCluster, path: &Path) {
        cluster.names(shoal_testkit::Role::Meta).iter().for_each(|server| cluster.pause(server));
        self.begin(path);
        self.await_wait();
    }

    /// Until it waits for the daemon, in the kernel or on the socket.
    fn await_wait(&self) {
        eventually("the rank waits for the daemon", Duration::from_secs(60), || {
            let stack = fs::read_to_string(format!("/proc/{}/stack", self.0.id())).unwrap();
            stack.contains(" fuse_") || stack.contains("_sys_recv")
        });
    }

    fn open_paths(&self) -> Vec<PathBuf> {
        let held = fs::read_dir(format!("/proc/{}/fd", self.0.id())).unwrap();
        held.filter_map(|it| fs::read_link(it.unwrap().path()).ok()).collect()
    }

    /// Has a rank that `LOOKS` connect to the daemon. One that is slow to greet it leaves its calls to the kernel.
    fn link(&mut self, path: &Path) {
        let mut paths = (0..).map(|it: u32| path.with_extension(it.to_string()));
        eventually("the rank has its link to the daemon", Duration::from_secs(60), || {
            assert_eq!(self.create(&paths.next().unwrap()), 0);
            self.open_paths().iter().any(|it| it.to_string_lossy().starts_with("socket:"))
        });
    }
}

impl Drop for Rank {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

/// What one create costs just after another in the same directory, under the same lease.
async fn cost_of_a_create(cluster: &TestCluster, mut rank: Rank) -> Counts {
    let observer = cluster.client().await;
    loop {
        // An older lease would be renewed in the midst of the count.
        tokio::time::sleep(LEASE).await;
        let (window, name) =
            (LeaseWindow::open(&observer).await, observer.session().env().random());
        let dir = cluster.mount(0).join(name.to_string());
        fs::create_dir(&dir).unwrap();
        assert_eq!(rank.create(&dir.join("first")), 0);
        let before = Counts::take(&observer).await;
        assert_eq!(rank.create(&dir.join("second")), 0);
        if let Some(counts) = window.counts_since(&before).await {
            return counts;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_exclusive_create_in_c_or_fortran_is_one_request() {
    let cluster = cluster!(mounts: 1);
    let c = compile(&cluster, "cc", "rank.c");
    let stdio = compile(&cluster, "cc -DSTDIO", "rank.c");
    let fortran = compile(&cluster, "gfortran", "rank.f90");

    let plain = cost_of_a_create(&cluster, Rank::start(&Launcher::default(), &c)).await;
    assert_eq!(plain, Counts::of([("create", 1)]));
    for program in [c, stdio, fortran] {
        let counts = cost_of_a_create(&cluster, Rank::start(&preloaded(), &program)).await;
        assert_eq!(counts, Counts::of([("create", 1)]), "{program:?}");
    }
}

/// The most creates that the shards hold at once, when 20 ranks of one mount each begin one. What
/// keeps them there to be counted is a deaf client, which has locks on their names.
///
/// `None` if a create was sent twice or a leader changed, as the shards' counts then say nothing.
async fn most_in_flight(cluster: &TestCluster, launcher: &Launcher, name: &str) -> Option<u64> {
    let (observer, program) = (cluster.client().await, compile(cluster, "cc", "rank.c"));
    let dir = observer.paths(&ROOT).mkdir(name, 0o755).await.unwrap().file;
    observer.split(&ROOT, dir, 0).await.unwrap();
    let path = |file: String| cluster.mount(0).join(name).join(file);
    let mut ranks: Vec<_> = (0..20).map(|_| Rank::start(launcher, &program)).collect();
    for (number, rank) in ranks.iter_mut().enumerate() {
        assert_eq!(rank.create(&path(format!("first{number}"))), 0);
    }
    // As before a checkpoint, the leases lapse. So no rank is through its path before the others have begun.
    tokio::time::sleep(shoal_proto::timeouts::LEASE).await;
    // The second is counted later, so the difference is never too large.
    let count = async || {
        let received = Counts::take(&observer).await.0.remove("create").unwrap_or(0);
        (received, reports(&observer).await.iter().map(|it| it.creates).sum::<u64>())
    };
    let before = count().await;

    let config = ClientConfig::load(&cluster.config()).unwrap();
    let (deaf, _unread_recalls) = Session::connect(&config).await.unwrap();
    let stripes = observer.stat(&ROOT, dir).await.unwrap().stripes;
    // All wait for the daemon before the deaf client's lease begins, so only their creates must fit into that.
    cluster.pause("mount0");
    ranks.iter_mut().enumerate().for_each(|(number, rank)| rank.begin(&path(number.to_string())));
    ranks.iter().for_each(Rank::await_wait);
    let lookups = (0..20).map(|number: u8| {
        let name = Name::new(number.to_string()).unwrap();
        let hash = deaf.map().name_key.hash(&name);
        let lookup = Query::Lookup {
            dir,
            name,
            intent: Intent::Walk,
            with_siblings: false,
            silent: Vec::new(),
        };
        let outcome = deaf.query(stripes.locate(dir, hash), Caller::root(), Vec::new(), lookup);
        async move { outcome.await.grant.unwrap().locks.contains(&LockKey::Name(dir, hash)) }
    });
    assert_eq!(join_all(lookups).await, [true; 20]);
    cluster.resume("mount0");
    let all_succeed = spawn_blocking(move || ranks.iter_mut().all(|rank| rank.errno() == 0));
    let mut most = 0;
    while !all_succeed.is_finished() {
        let (received, applied) = count().await;
        most = most.max((received + before.1).saturating_sub(applied + before.0));
    }
    assert!(all_succeed.await.unwrap());
    (count().await == (before.0 + 20, before.1 + 20)).then_some(most)
}

#[tokio::test(flavor = "multi_thread")]
async fn twenty_ranks_of_one_mount_have_twenty_creates_in_flight_in_one_directory() {
    let cluster = cluster!(mounts: 1);
    for (name, launcher) in [("plain", Launcher::default()), ("preloaded", preloaded())] {
        let mut most = None;
        for trial in 0..10 {
            let starvation = Starvation::watch(&cluster);
            most = most_in_flight(&cluster, &launcher, &format!("{name}.{trial}")).await;
            if most >= Some(20) {
                break;
            }
            starvation.must_explain(&format!("{most:?} were in flight"));
        }
        assert_eq!(most, Some(20), "{name}");
    }
}

#[test]
fn programs_cannot_tell_that_it_is_there() {
    for launcher in [Launcher::default(), preloaded()] {
        let cluster = cluster!(mounts: 1);
        let dirs = [cluster.mount(0).join("habits"), cluster.scratch("local")];
        dirs.iter().for_each(|dir| fs::create_dir(dir).unwrap());
        run(launcher.command(compile(&cluster, "cc", "habits.c")).args(dirs));
    }
}

#[test]
fn a_cancelled_thread_ends_alone_and_leaves_no_descriptor() {
    let cluster = cluster!(mounts: 1);
    run(preloaded().command(compile(&cluster, "cc", "cancelled.c")).arg(cluster.mount(0)));
}

#[test]
fn a_killed_rank_leaves_nothing_in_the_daemon_and_a_killed_daemon_hangs_no_rank() {
    let cluster = cluster!(mounts: 1);
    let program = compile(&cluster, "cc -DLOOKS", "rank.c");
    let path = |name: &str| cluster.mount(0).join(name);
    let address = xattr::get(path(""), "system.shoal.bypass").unwrap().unwrap();
    let sockets = || {
        let table = fs::read_to_string("/proc/net/unix").unwrap();
        table.matches(str::from_utf8(&address).unwrap()).count()
    };
    let [mut killed, mut waiting, mut idle] = ["a", "b", "c"].map(|name| {
        let mut rank = Rank::start(&preloaded(), &program);
        rank.link(&path(name));
        rank
    });
    let servers = cluster.names(shoal_testkit::Role::Meta);
    let connected = sockets();
    killed.hold_in_create(&cluster, &path("orphan"));
    killed.0.kill().unwrap();
    servers.iter().for_each(|server| cluster.resume(server));
    drop(killed);
    eventually("its connection is gone", Duration::from_secs(60), || sockets() == connected - 1);

    waiting.hold_in_create(&cluster, &path("unknown"));
    cluster.kill("mount0");
    assert_eq!(waiting.errno(), libc::ECONNABORTED);
    assert_eq!(idle.create(&path("dead")), libc::ENOTCONN);

    servers.iter().for_each(|server| cluster.resume(server));
    cluster.up();
    assert_eq!(idle.create(&path("again")), 0);
}

#[test]
fn the_example_builds_with_pkg_config_and_saves_a_file() {
    let cluster = cluster!(mounts: 1);
    let script = r#"
        cd "$PROJECT"
        cc -Wall -Werror -o "$SAVE" examples/linked/save.c $(pkg-config --cflags --libs \
            --define-variable=includedir=crates/client/capi --define-variable=libdir="$LD_LIBRARY_PATH" \
            crates/client/capi/shoal.pc)
        echo hello | "$SAVE" "$NOTE"
        ! "$SAVE" "$NOTE" </dev/null && cat "$NOTE"
    "#;
    let said = run(Command::new("sh").args(["-ec", script]).envs([
        ("PROJECT", Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..")),
        ("LD_LIBRARY_PATH", libraries()),
        ("SAVE", cluster.scratch("save")),
        ("NOTE", cluster.mount(0).join("note")),
    ]));
    assert_eq!(said, "saved 6 bytes\nhello\n");
}

#[test]
fn mounts_preloaded_processes_and_library_clients_share_files_through_failovers_and_an_eviction() {
    let library = library();
    crate::promises::check(&format!(
        "overlapping-writes --count 4 --preload {}",
        library.display()
    ));
}

#[test]
fn histories_of_preloaded_and_plain_processes_together_are_linearizable() {
    crate::promises::check(&format!("contention --seconds 16 --preload {}", library().display()));
}

#[test]
fn a_program_that_another_mount_runs_cannot_be_overwritten() {
    crate::posix::uses::overwrite_a_running_program(&preloaded());
}

#[test]
fn pjdfstest_passes() {
    suites::pjdfstest(&preloaded());
}

#[test]
fn fsx_passes() {
    suites::fsx(&preloaded());
}

#[test]
fn mpi_and_netcdf_work() {
    programs::netcdf_checkpoint(&preloaded());
}

#[test]
fn hdf5_and_mpi_io_work() {
    programs::shared_file(&preloaded());
}

#[test]
fn live_hdf5_and_netcdf_readers_work() {
    programs::live_readers(&preloaded());
}

#[test]
fn git_tar_and_rsync_work() {
    programs::source_tree(&preloaded());
}

#[test]
fn a_preloaded_stat_drops_a_readers_old_pages() {
    readers::stat_drops_old_pages(&preloaded());
}

#[test]
fn sendfile_and_its_like_reach_what_another_mount_has_appended() {
    let cluster = cluster!(mounts: 2);
    let program = compile(&cluster, "cc", "sent.c");
    run(preloaded().command(program).args([cluster.mount(0), cluster.mount(1)]));
}

#[test]
fn sendfile_reaches_what_another_mount_has_appended_though_no_descriptor_is_free() {
    let cluster = cluster!(mounts: 2);
    let program = compile(&cluster, "cc", "sent_at_limit.c");
    run(preloaded().command(program).args([0, 1].map(|it| cluster.mount(it).join("file"))));
}
