//! Each kind of `--calls` is held to the real program, on a real mount.

use std::collections::BTreeMap;
use std::fs;
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{chown, symlink};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::thread;

use shoal_bench::door::{Door, Mount};
use shoal_bench::op::Op;
use shoal_bench::program::Program;
use shoal_client::Client;
use shoal_proto::timeouts::LEASE;
use shoal_testkit::{TestCluster, cluster, open};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::{caused_since, has_run_apart, like_mount, perform};
use crate::library::{Counts, LeaseWindow, root};
use crate::posix::with_own_descriptors;

/// Runs the command `build` among the sources, with the program's path as `$0`.
async fn compile(cluster: &TestCluster, build: &str) -> PathBuf {
    let sources = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cluster/like_mount");
    let (mut shell, program) = (Command::new("sh"), cluster.scratch("writer"));
    shell.args(["-c", build]).arg(&program).current_dir(sources);
    assert!(shell.status().await.unwrap().success());
    program
}

enum Rank {
    Real { process: Child, mount: PathBuf },
    Imitated(Door, Program),
}

impl Rank {
    async fn real(cluster: &TestCluster, program: Program) -> Self {
        let build = match program {
            Program::Fortran => r#"gfortran writer.f90 -o "$0""#,
            _ => r#"cc writer.c -o "$0" $(pkg-config --cflags --libs netcdf)"#,
        };
        let mut writer = Command::new(compile(cluster, build).await);
        writer.arg(program.to_string()).stdin(Stdio::piped()).stdout(Stdio::piped());
        Self::Real { process: writer.kill_on_drop(true).spawn().unwrap(), mount: cluster.mount(0) }
    }

    async fn write(&mut self, path: &str) {
        match self {
            Self::Real { process, mount } => {
                let line = format!("{}{path}\n", mount.display());
                process.stdin.as_mut().unwrap().write_all(line.as_bytes()).await.unwrap();
                let mut answer = [0; "closed\n".len()];
                process.stdout.as_mut().unwrap().read_exact(&mut answer).await.unwrap();
            }
            Self::Imitated(door, program) => {
                let create = Op::Create { path: path.into(), size: 4096, seed: 1 };
                assert_eq!(perform(door, *program, &create).await.error, None);
            }
        }
    }

    /// The requests of each of so many writings of one name. Each begins with every lease lapsed, and
    /// counts what is sent after its close too. If a lease may have lapsed in the midst of one, which
    /// costs requests, all are made again under another name.
    async fn costs(
        mut self,
        observer: &Client,
        name: &str,
        writings: usize,
    ) -> Vec<BTreeMap<String, u64>> {
        // A client asks about a directory in another way once it has been there.
        self.write(&format!("/run/restart/{name}")).await;
        sleep(LEASE * 2).await;
        let (mut trial, mut costs) = (0, Vec::new());
        while costs.len() < writings {
            let before = Counts::take(observer).await;
            let window = LeaseWindow::open(observer).await;
            self.write(&format!("/run/restart/{name}.{trial}")).await;
            let is_in_time = window.close().await.is_some();
            sleep(LEASE * 2).await;
            costs.push(caused_since(observer, &before).await);
            if !is_in_time {
                (trial, costs) = (trial + 1, Vec::new());
            }
        }
        costs
    }
}

async fn costs_what_the_real_program_does(program: Program) {
    if has_run_apart() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let observer = cluster.client().await;
    for directory in ["/run", "/run/restart"] {
        root(&observer).mkdir(directory, 0o755).await.unwrap();
    }
    let writings = if program == Program::Exclusive { 1 } else { 2 };
    let real = Rank::real(&cluster, program).await.costs(&observer, "real", writings).await;
    assert!(real.iter().all(|requests| requests.contains_key("commit")), "{real:?}");
    println!("{program}: {real:?}");
    let (new, overwritten) = (&real[0], &real[writings - 1]);
    let verbs = ["create", "open", "setattr", "write", "pages", "lock", "commit"];
    assert_eq!(verbs.iter().filter_map(|it| new.get(*it)).sum::<u64>(), 2, "{real:?}");
    // A `flock` is free only with a create.
    let flocks = u64::from(program == Program::Netcdf4);
    assert!(
        overwritten.values().sum::<u64>() <= new.values().sum::<u64>() + 1 + flocks,
        "{real:?}"
    );
    let mount = Door::Mount(Arc::new(Mount(cluster.mount(0))));
    for (name, door) in [("mount", mount), ("model", like_mount(&cluster).await)] {
        let imitated = Rank::Imitated(door, program).costs(&observer, name, writings).await;
        assert_eq!(imitated, real, "on the {name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn exclusive_calls_cost_what_a_c_programs_do() {
    costs_what_the_real_program_does(Program::Exclusive).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn fortran_calls_cost_what_gfortrans_do_for_a_new_file_and_an_old_one() {
    costs_what_the_real_program_does(Program::Fortran).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stdio_calls_cost_what_libcs_do_for_a_new_file_and_an_old_one() {
    costs_what_the_real_program_does(Program::Stdio).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn netcdf4_calls_cost_what_the_librarys_do_for_a_new_file_and_an_old_one() {
    costs_what_the_real_program_does(Program::Netcdf4).await;
}

/// While the result lives, `path` has one open handle, and so many more that are `closed` but not released.
async fn hold_handles(path: PathBuf, closed: usize) -> oneshot::Sender<()> {
    let ((hold, held), (release, released)) = (oneshot::channel(), oneshot::channel());
    let holder = move || {
        let _open = open(&path);
        let _copies = Vec::from_iter((0..closed).map(|_| open(&path).try_clone().unwrap()));
        hold.send(()).unwrap();
        let _dropped = released.blocking_recv();
    };
    thread::spawn(|| with_own_descriptors(holder));
    held.await.unwrap();
    release
}

/// The kernel tells of the close of HDF5's trial open some time later.
#[tokio::test(flavor = "multi_thread")]
async fn a_netcdf4_overwrite_asks_only_for_its_flock_though_its_trial_open_is_released_late() {
    a_netcdf4_overwrite_asks_only_for_its_flock(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_netcdf4_overwrite_asks_only_for_its_flock_however_many_closed_handles_await_their_release()
 {
    a_netcdf4_overwrite_asks_only_for_its_flock(3).await;
}

async fn a_netcdf4_overwrite_asks_only_for_its_flock(closed_handles: usize) {
    if has_run_apart() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let (observer, mut rank) =
        (cluster.client().await, Rank::real(&cluster, Program::Netcdf4).await);
    let requests = loop {
        rank.write("/file").await;
        sleep(LEASE * 2).await;
        let before = Counts::take(&observer).await;
        let window = LeaseWindow::open(&observer).await;
        let _trials = hold_handles(cluster.mount(0).join("file"), closed_handles).await;
        rank.write("/file").await;
        if window.close().await.is_some() {
            break caused_since(&observer, &before).await;
        }
    };
    assert!(["pages", "write"].iter().all(|it| !requests.contains_key(*it)), "{requests:?}");
    assert_eq!((requests["lock"], requests["commit"]), (1, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_that_is_taken_for_absent_without_a_lookup_is_opened_as_what_it_is() {
    let cluster = cluster!(mounts: 2);
    let (here, there) = (cluster.mount(0), cluster.mount(1));
    for name in ["file", "log", "target"] {
        fs::write(there.join(name), "older").unwrap();
    }
    symlink("target", there.join("link")).unwrap();
    fs::create_dir(there.join("dir")).unwrap();
    let write = |name: &str, appends: bool| {
        fs::write(here.join(format!("new-{name}")), "").unwrap();
        let mut options = fs::File::options();
        options.write(true).create(true).append(appends).truncate(!appends);
        options.open(here.join(name))?.write_all(b"new")
    };
    for (name, read, appends, bytes) in [
        ("file", "file", false, "new"),
        ("log", "log", true, "oldernew"),
        ("link", "target", false, "new"),
    ] {
        write(name, appends).unwrap();
        assert_eq!(fs::read_to_string(there.join(read)).unwrap(), bytes);
    }
    assert_eq!(write("dir", false).unwrap_err().kind(), ErrorKind::IsADirectory);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_name_is_taken_for_absent_for_a_program_that_may_write_but_not_create() {
    const OPENS: &str = "
import errno, os
for name, flags in ('old', 0), ('taken', os.O_EXCL), ('absent', 0):
    try: print(os.write(os.open(name, os.O_WRONLY | os.O_CREAT | flags), b'new'))
    except OSError as error: print(errno.errorcode[error.errno])";
    let cluster = cluster!(mounts: 2);
    let sandbox = compile(&cluster, r#"cc sandbox.c -o "$0""#).await;
    let landlock = [sandbox.to_str().unwrap()];
    let weak_root = ["setpriv", "--inh-caps=-all", "--bounding-set=-dac_override"];
    for (dir, confinement) in [("landlock", &landlock[..]), ("weak-root", &weak_root)] {
        let (here, there) = (cluster.mount(0).join(dir), cluster.mount(1).join(dir));
        fs::create_dir(&there).unwrap();
        chown(&there, Some(1000), Some(1000)).unwrap();
        for name in ["old", "taken"] {
            fs::write(there.join(name), "old").unwrap();
        }
        fs::write(here.join("first"), "").unwrap();
        let mut program = Command::new(confinement[0]);
        program.args(&confinement[1..]).args(["python3", "-Ic", OPENS]).current_dir(here);
        let output = program.output().await.unwrap();
        assert_eq!(output.stdout, b"3\nEEXIST\nEACCES\n", "{dir}: {output:?}");
        assert_eq!(fs::read_to_string(there.join("old")).unwrap(), "new");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_preloaded_program_makes_no_file_that_landlock_forbids() {
    let cluster = cluster!(mounts: 1);
    let mut sandbox = Command::new(compile(&cluster, r#"cc sandbox.c -o "$0""#).await);
    sandbox.envs(crate::preload::preloaded().preload.map(|library| ("LD_PRELOAD", library)));
    let paths = Vec::from_iter((0..20).map(|it| cluster.mount(0).join(it.to_string())));
    crate::preload::answers::await_service(&cluster.mount(0));
    sandbox.arg("touch").args(&paths).output().await.unwrap();
    assert_eq!(paths.iter().filter(|it| it.exists()).count(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sandbox_that_needs_no_privilege_holds_for_a_preloaded_program() {
    const CREATES: &str = "
import ctypes, errno, os
def create(name):
    try: os.close(os.open(name, os.O_WRONLY | os.O_CREAT)); print('made')
    except OSError as error: print(errno.errorcode[error.errno])
NO_NEW_PRIVS, CREATE_RULESET, RESTRICT_SELF, MAKE_REG = 38, 444, 446, 1 << 8
libc = ctypes.CDLL(None)
create('before')
assert libc.prctl(NO_NEW_PRIVS, 1, 0, 0, 0) == 0
rules = libc.syscall(CREATE_RULESET, ctypes.byref(ctypes.c_uint64(MAKE_REG)), 8, 0)
assert libc.syscall(RESTRICT_SELF, rules, 0) == 0
for name in 'second', 'third', 'before': create(name)";
    let cluster = cluster!(mounts: 1);
    crate::preload::answers::await_service(&cluster.mount(0));
    let mut program = Command::new("python3");
    program.envs(crate::preload::preloaded().preload.map(|library| ("LD_PRELOAD", library)));
    let output = program.args(["-Ic", CREATES]).current_dir(cluster.mount(0)).output().await;
    let output = output.unwrap();
    assert_eq!(output.stdout, b"made\nEACCES\nEACCES\nmade\n", "{output:?}");
    assert_eq!(fs::read_dir(cluster.mount(0)).unwrap().count(), 1);
}
