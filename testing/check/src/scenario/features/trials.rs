//! Short uses of one feature each, on two mounts. Nobody else touches a trial's files and no mount is evicted,
//! so each call has just one right answer.

use std::ffi::CString;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, chown};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use nix::errno::Errno;
use nix::fcntl::{AT_FDCWD, AtFlags, FallocateFlags, fallocate};
use nix::libc;
use nix::sys::statvfs::statvfs;
use nix::unistd::linkat;
use serde_json::Value;
use shoal_proto::timeouts::FAILOVER_LIMIT;

use crate::rig::{Rig, run};
use crate::syscall::errno;
use crate::{Error, Promise};

pub const TRIALS: [Trial; 10] = [
    Trial("unnamed files linked", Promise::Durable, unnamed_file),
    Trial("ranges allocated and zeroed", Promise::CloseToOpen, ranges),
    Trial("birth times compared", Promise::Linearizable, birth_time),
    Trial("immutable files tried", Promise::Permissions, immutable_flag),
    Trial("handles opened", Promise::Linearizable, handle),
    Trial("trees undeleted", Promise::Durable, undelete),
    Trial("default limits reached", Promise::Linearizable, default_limit),
    Trial("grace times run out", Promise::Linearizable, soft_limit),
    Trial("projects' rooms read", Promise::Linearizable, project_room),
    Trial("batch jobs seen", Promise::Available, batch_job),
];
/// With the inode, in a pack, and in objects of its own.
const SIZES: [usize; 3] = [3000, 100_000, 3 << 20];
const DEFAULT_INODES: u32 = 8;
const REST: Duration = Duration::from_millis(200);

/// What is counted, the promise that a failure breaks, and what is done.
pub struct Trial(&'static str, Promise, fn(&Round) -> Result<()>);

struct Round<'a> {
    rig: &'a Rig,
    number: u32,
    /// A new directory in a project that keeps deleted files. It has a `file` with the `bytes`.
    here: PathBuf,
    /// The same, on the other mount.
    there: PathBuf,
    bytes: Vec<u8>,
}

fn top(rig: &Rig, mount: u32) -> PathBuf {
    rig.cluster.dir().join(format!("mnt/{}/features", mount % 2))
}

fn shoal(rig: &Rig, arguments: &str, path: &Path) -> Result<(), Error> {
    run(Command::new(&rig.shoal).args(arguments.split(' ')).arg(path))
}

pub fn set_up(rig: &Rig) -> Result<(), Error> {
    let top = top(rig, 0);
    fs::create_dir(&top)?;
    shoal(rig, "project -p 1 --keep-deleted 2m", &top)?;
    shoal(rig, "setquota -t -g -i 2s", &top)?;
    shoal(rig, &format!("setquota -U -I {DEFAULT_INODES}"), &top)
}

impl Trial {
    /// Plays the round of this number, and notes how it went.
    pub fn holds(&self, rig: &Rig, number: u32) -> bool {
        let &Self(what, promise, play) = self;
        let [here, there] =
            [number, number + 1].map(|it| top(rig, it).join(format!("{what} {number}")));
        let bytes = (0..SIZES[number as usize % SIZES.len()]).map(|_| fastrand::u8(1..)).collect();
        let round = Round { rig, number, here, there, bytes };
        let played = round.prepare().and_then(|()| play(&round));
        match &played {
            Ok(()) => rig.count(what, 1),
            Err(error) => rig.require(promise, false, format!("{what}, round {number}: {error:#}")),
        }
        sleep(REST);
        played.is_ok()
    }
}

impl Round<'_> {
    fn prepare(&self) -> Result<()> {
        fs::create_dir(&self.here)?;
        Ok(fs::write(self.here.join("file"), &self.bytes)?)
    }

    fn expect(&self, name: &str, bytes: &[u8]) -> Result<()> {
        ensure!(fs::read(self.there.join(name))? == bytes, "{name} has other bytes");
        Ok(())
    }

    /// A user, group or project that no earlier round has used.
    fn account(&self) -> u32 {
        10_000 + self.number
    }

    /// Makes a directory, which lies on any shard, and gives it away.
    fn give(&self, name: u32, user: Option<u32>, group: Option<u32>) -> Result<io::Result<()>> {
        fs::create_dir(self.here.join(name.to_string()))?;
        Ok(chown(self.there.join(name.to_string()), user, group))
    }
}

fn expect_refusal<T>(wanted: Errno, result: io::Result<T>) -> Result<()> {
    let got = result.err().map(errno);
    ensure!(got == Some(wanted), "a call gave {got:?} in place of {wanted}");
    Ok(())
}

fn eventually(what: &str, mut holds: impl FnMut() -> Result<bool>) -> Result<()> {
    let began = Instant::now();
    while !holds()? {
        ensure!(began.elapsed() < FAILOVER_LIMIT, "waited in vain for {what}");
        sleep(REST);
    }
    Ok(())
}

fn unnamed_file(round: &Round) -> Result<()> {
    let mut file = File::options().write(true).custom_flags(libc::O_TMPFILE).open(&round.here)?;
    file.write_all(&round.bytes)?;
    ensure!(fs::read_dir(&round.there)?.count() == 1, "the unnamed file is listed");
    fs::create_dir(round.here.join("dir"))?;
    let (held, name) =
        (format!("/proc/self/fd/{}", file.as_raw_fd()), round.here.join("dir/linked"));
    linkat(AT_FDCWD, &*held, AT_FDCWD, &name, AtFlags::AT_SYMLINK_FOLLOW)?;
    file.sync_all()?;
    ensure!(fs::metadata(round.there.join("dir/linked"))?.nlink() == 1);
    round.expect("dir/linked", &round.bytes)
}

fn ranges(round: &Round) -> Result<()> {
    let (file, len) =
        (File::options().write(true).open(round.here.join("file"))?, round.bytes.len());
    fallocate(&file, FallocateFlags::FALLOC_FL_KEEP_SIZE, 0, 3 * len as i64)?;
    round.expect("file", &round.bytes)?;
    fallocate(&file, FallocateFlags::FALLOC_FL_ZERO_RANGE, len as i64 / 2, len as i64)?;
    file.sync_all()?;
    round.expect("file", &[&round.bytes[..len / 2], &vec![0; len]].concat())
}

fn birth_time(round: &Round) -> Result<()> {
    let born = fs::metadata(round.here.join("file"))?.created()?;
    round.expect("file", &round.bytes)?;
    run(Command::new("touch").args(["-d", "2001-02-03"]).arg(round.here.join("file")))?;
    fs::write(round.there.join("file"), "anew")?;
    ensure!(fs::metadata(round.there.join("file"))?.created()? == born);
    Ok(())
}

fn immutable_flag(round: &Round) -> Result<()> {
    let chattr = |change| run(Command::new("chattr").arg(change).arg(round.here.join("file")));
    let file = round.there.join("file");
    chattr("+i")?;
    expect_refusal(Errno::EPERM, fs::write(&file, "other"))?;
    expect_refusal(Errno::EPERM, fs::rename(&file, round.there.join("other")))?;
    expect_refusal(Errno::EPERM, fs::remove_file(&file))?;
    round.expect("file", &round.bytes)?;
    chattr("-i")?;
    Ok(fs::remove_file(file)?)
}

fn handle(round: &Round) -> Result<()> {
    let (handle, mut bytes) = (Handle::of(&round.here.join("file"))?, Vec::new());
    fs::rename(round.here.join("file"), round.here.join("moved"))?;
    handle.open(&round.there)?.read_to_end(&mut bytes)?;
    ensure!(bytes == round.bytes, "the handle leads to other bytes");
    Ok(())
}

fn undelete(round: &Round) -> Result<()> {
    let (tree, file) = (round.here.join("tree"), "tree/dir/file");
    fs::create_dir_all(tree.join("dir"))?;
    fs::rename(round.here.join("file"), round.here.join(file))?;
    fs::hard_link(round.here.join(file), tree.join("link"))?;
    let describe =
        || fs::metadata(round.there.join(file)).map(|it| (it.ino(), it.nlink(), it.mode()));
    let before = describe()?;
    fs::remove_dir_all(&tree)?;
    expect_refusal(Errno::ENOENT, describe())?;
    shoal(round.rig, "undelete --since 1h", &tree)?;
    ensure!(describe()? == before);
    round.expect(file, &round.bytes)
}

fn default_limit(round: &Round) -> Result<()> {
    let give = |name| round.give(name, Some(round.account()), None);
    for name in 0..DEFAULT_INODES {
        give(name)??;
    }
    expect_refusal(Errno::EDQUOT, give(DEFAULT_INODES)?)
}

fn soft_limit(round: &Round) -> Result<()> {
    let (group, mut names) = (round.account(), 0..);
    let mut give = || round.give(names.next().unwrap_or_default(), None, Some(group));
    shoal(round.rig, &format!("setquota -g {group} -i 1"), &round.here)?;
    give()?.and(give()?)?;
    eventually("the end of the grace time", || match give()? {
        Ok(()) => Ok(false),
        refusal => expect_refusal(Errno::EDQUOT, refusal).map(|()| true),
    })
}

fn project_room(round: &Round) -> Result<()> {
    let project = round.account();
    shoal(round.rig, &format!("setquota -p {project} -I 100"), &round.here)?;
    shoal(round.rig, &format!("project -p {project} -r"), &round.here)?;
    eventually("`df` to show the project", || {
        let room = statvfs(&round.there)?;
        Ok((room.files(), room.files_free()) == (100, 98))
    })
}

fn batch_job(round: &Round) -> Result<()> {
    let id = round.account().to_string();
    let mut job = Command::new("sh");
    job.args(["-ec", "while [ -e file ]; do mkdir dir; rmdir dir; sleep 0.1; done"]);
    let mut job = job.env("SLURM_JOB_ID", &id).current_dir(&round.here).spawn()?;
    let seen = eventually("`shoal top` to show the job", || {
        let load: Value = round.rig.json("top --delay 1").unwrap_or_default();
        Ok(load["jobs"].as_array().is_some_and(|all| all.iter().any(|it| it["job"] == *id)))
    });
    fs::remove_file(round.there.join("file"))?;
    ensure!(job.wait()?.success(), "the job failed");
    seen
}

/// The kernel's `struct file_handle`.
#[repr(C)]
struct Handle {
    len: u32,
    kind: i32,
    bytes: [u8; 128],
}

impl Handle {
    fn of(path: &Path) -> io::Result<Self> {
        let path = CString::new(path.as_os_str().as_bytes())?;
        let (mut handle, mut mount) = (Self { len: 128, kind: 0, bytes: [0; _] }, 0_i32);
        // SAFETY: the pointers are valid, and the handle has the room that it says.
        Errno::result(unsafe {
            libc::syscall(
                libc::SYS_name_to_handle_at,
                libc::AT_FDCWD,
                path.as_ptr(),
                &raw mut handle,
                &raw mut mount,
                0,
            )
        })?;
        Ok(handle)
    }

    fn open(&self, on_mount: &Path) -> io::Result<File> {
        let mount = File::open(on_mount)?;
        // SAFETY: the kernel only reads the handle, and the descriptor that it returns is ours alone.
        unsafe {
            let opened = libc::syscall(
                libc::SYS_open_by_handle_at,
                mount.as_raw_fd(),
                self,
                libc::O_CLOEXEC,
            );
            Ok(File::from_raw_fd(Errno::result(opened)? as i32))
        }
    }
}
