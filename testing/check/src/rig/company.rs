//! The actors' processes: one on each mount, and some that use the library.

use std::fs::File;
use std::io::Write;
use std::net::{IpAddr, Ipv4Addr};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use parking_lot::Mutex;
use shoal_config::ClientConfig;
use shoal_local::{Node, Role as NodeRole};

use super::Rig;
use crate::{Error, Repertoire, Role, Way};

/// An action that has not ended by then is left unanswered in the history, as a stall. It is no limit for one call,
/// which the verdict holds to 60 s: an actor's last actions may be a hundred calls, on a starved machine.
const LAST_CALLS: Duration = Duration::from_secs(300);

/// Who plays what, beside an actor on each mount.
#[derive(Clone, Copy)]
pub struct Cast<'a> {
    pub libraries: u8,
    pub preload: Option<Preload<'a>>,
    pub repertoire: Repertoire,
    pub seed: u64,
}

/// How every second mount gets an actor that has this library preloaded.
#[derive(Clone, Copy)]
pub enum Preload<'a> {
    Beside(&'a Path),
    /// So that a fault of the mount strikes one actor only.
    Instead(&'a Path),
}

impl Cast<'_> {
    pub fn plain(libraries: u8, seed: u64) -> Self {
        Self { libraries, preload: None, repertoire: Repertoire::Basic, seed }
    }
}

pub struct Company<'a> {
    rig: &'a Rig,
    pub members: Vec<Member<'a>>,
}

pub struct Member<'a> {
    pub role: Role,
    /// The daemon that is the real client, if the actor works on a mount.
    pub mount: Option<&'a Node>,
    pub address: IpAddr,
    preload: Option<PathBuf>,
    process: Mutex<Option<Child>>,
}

impl<'a> Company<'a> {
    pub fn start(rig: &'a Rig, cast: Cast) -> Result<Self, Error> {
        let Cast { libraries, preload, repertoire, seed } = cast;
        crate::set_up(&rig.cluster.client_config(), &rig.history(), repertoire)?;
        let mounts: Vec<_> = rig.cluster.of_role(NodeRole::Mount).collect();
        let on_mount = |node: &'a Node, preload| {
            (Way::Mount(node.place.path().into()), Some(node), node.address.ip(), preload)
        };
        let mut seats: Vec<_> = mounts.iter().map(|node| on_mount(node, None)).collect();
        for (seat, node) in mounts.iter().enumerate().step_by(2) {
            let preloaded =
                |library: &Path| Ok::<_, Error>(on_mount(node, Some(library.canonicalize()?)));
            match preload {
                Some(Preload::Beside(library)) => seats.push(preloaded(library)?),
                Some(Preload::Instead(library)) => seats[seat] = preloaded(library)?,
                None => {}
            }
        }
        for number in 0..libraries {
            let address = Ipv4Addr::new(127, 0, 1, number).into();
            let path = rig.cluster.dir().join(format!("config/library{number}.toml"));
            let config = ClientConfig::load(&rig.cluster.client_config())?;
            ClientConfig { source: Some(address), ..config }.save(&path)?;
            seats.push((Way::Library(path), None, address, None));
        }

        let company = seats.len() as u32;
        let member = |(number, (way, mount, address, preload))| {
            let (clock, history) = (rig.journal.clock, rig.history());
            let role = Role { way, number, company, repertoire, seed, clock, history };
            Member { role, mount, address, preload, process: Mutex::new(None) }
        };
        let this = Self { rig, members: (0..).zip(seats).map(member).collect() };
        this.members.iter().try_for_each(|member| this.revive(member))?;
        Ok(this)
    }

    /// Starts an actor, and its mount, unless they run.
    pub fn revive(&self, member: &Member) -> Result<(), Error> {
        if let Some(mount) = member.mount.filter(|mount| self.rig.cluster.pid(mount).is_none()) {
            // Between the two mounts it would work on the bare mount point.
            member.kill()?;
            self.rig.cluster.start(&mount.name)?;
        }
        if member.demise().is_some() || member.process.lock().is_none() {
            let log = self.rig.cluster.dir().join(format!("log/actor{}.log", member.role.number));
            let mut command = Command::new(std::env::current_exe()?);
            command.arg("actor").stdin(Stdio::piped()).stdout(Stdio::null());
            // In our group, a paused actor would be hung up on when the shell that started us left.
            command.process_group(0);
            command.stderr(File::options().create(true).append(true).open(log)?);
            let mut child =
                command.envs(member.preload.iter().map(|path| ("LD_PRELOAD", path))).spawn()?;
            let role = serde_json::to_string(&member.role).expect("a role has a JSON form");
            writeln!(child.stdin.as_mut().expect("it was piped"), "{role}")?;
            *member.process.lock() = Some(child);
        }
        Ok(())
    }

    /// Lets the calls in flight end. Returns how many actors did not come to a good end.
    pub fn dismiss(self) -> Result<usize, Error> {
        let mut children: Vec<_> =
            self.members.iter().filter_map(|it| it.process.lock().take()).collect();
        children.iter_mut().for_each(|child| drop(child.stdin.take()));
        let (deadline, mut good) = (Instant::now() + LAST_CALLS, 0);
        for child in &mut children {
            while child.try_wait()?.is_none() && Instant::now() < deadline {
                sleep(Duration::from_millis(50));
            }
            good += usize::from(child.try_wait()?.is_some_and(|status| status.success()));
            child.kill()?;
        }
        Ok(self.members.len() - good)
    }
}

impl Member<'_> {
    /// How the actor has ended by itself, if it has.
    pub fn demise(&self) -> Option<ExitStatus> {
        self.process.lock().as_mut()?.try_wait().ok()?
    }

    pub fn kill(&self) -> Result<(), Error> {
        if let Some(mut child) = self.process.lock().take() {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    /// Kills the client. The daemon first: a program's death alone would close its files, and flush them.
    pub fn crash(&self, rig: &Rig) -> Result<(), Error> {
        self.mount.map(|mount| rig.cluster.kill(&mount.name)).transpose()?;
        self.kill()
    }

    /// Stops the client, which on a mount is the daemon, for this long.
    pub fn pause(&self, rig: &Rig, span: Duration) -> Result<(), Error> {
        let Some(Node { name, .. }) = self.mount else {
            self.signal(Signal::SIGSTOP)?;
            sleep(span);
            return self.signal(Signal::SIGCONT);
        };
        rig.cluster.pause(name)?;
        sleep(span);
        Ok(rig.cluster.resume(name)?)
    }

    pub fn signal(&self, signal: Signal) -> Result<(), Error> {
        let process = self.process.lock();
        Ok(process.iter().try_for_each(|child| kill(Pid::from_raw(child.id() as i32), signal))?)
    }
}
