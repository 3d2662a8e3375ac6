use std::fs::{self, Permissions};
use std::io::ErrorKind;
use std::mem::{discriminant, forget};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::FutureExt;
use nix::sys::signal::{SigHandler, Signal};
use shoal_client::Client;
use shoal_config::ClientConfig;
use shoal_fuse::{BRIEFEST_CACHE, Fsid, Mount, MountOption, Options, Runtimes, UNLISTED_XATTR};
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};

/// Mount the file system, and serve it until it is unmounted or this process is told to stop.
///
/// A writable mount takes root. Any user may mount with ro or kernel_cache, by fusermount3.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The client's config.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// An existing directory.
    mountpoint: PathBuf,
    /// Any of ro, suid, dev, noexec, noatime, sync, subdir=PATH, allow_other (implied for root), threads=N, bg,
    /// single_user, fsid=N, listing_memory=MIB and kernel_cache=SECONDS. subdir, for root, shows only that
    /// directory of the file system. With noatime a purge takes files that are read only here. With bg it mounts at once, and
    /// calls wait for as long as the managers are away. single_user lifts the limits on what a user
    /// may hold of the daemon, for a node that runs one user's job. listing_memory is
    /// what one user's open directories may take (256). kernel_cache lets the kernel answer lookups,
    /// stats and reads by itself, which is much faster, but may hide other clients' changes for that long. It implies ro.
    /// fsid mounts on the device loopN or fails. Without it, the cluster's id picks a device, if that is free.
    /// In /etc/fstab and to mount(8), say allow_suid and allow_dev: it drops suid and dev.
    #[arg(short, long = "options", value_delimiter = ',', value_name = "OPTION,...")]
    options: Vec<Setting>,
    /// For mount.shoal: mount nothing, and fail if the mount that is there differs in an option that the
    /// kernel's table omits.
    #[arg(long, hide = true)]
    compare: bool,
}

const EXAMPLES: &str = "\
Examples:
  shoal mount --config /etc/shoal/client.toml /scratch
  shoal mount --config /etc/shoal/client.toml -o ro,kernel_cache=60 /software";

/// More threads than this only take turns at the kernel's one queue of requests.
const MOST_THREADS: usize = 8;

#[derive(Clone, PartialEq)]
enum Setting {
    Flag(MountOption),
    AllowOther,
    Background,
    SingleUser,
    Subdirectory(PathBuf),
    Fsid(u16),
    ListingMib(u32),
    Threads(usize),
    KernelCache(Duration),
}

impl FromStr for Setting {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        Ok(match text.split_once('=').unwrap_or((text, "")) {
            ("ro", "") => Self::Flag(MountOption::RO),
            ("rw", "") => Self::Flag(MountOption::RW),
            // mount(8) takes the short names for its defaults, and does not pass them on.
            ("suid" | "allow_suid", "") => Self::Flag(MountOption::Suid),
            ("nosuid", "") => Self::Flag(MountOption::NoSuid),
            ("dev" | "allow_dev", "") => Self::Flag(MountOption::Dev),
            ("nodev", "") => Self::Flag(MountOption::NoDev),
            ("noexec", "") => Self::Flag(MountOption::NoExec),
            ("noatime", "") => Self::Flag(MountOption::NoAtime),
            ("subdir", path) => Self::Subdirectory(path.trim_start_matches('/').into()),
            ("sync", "") => Self::Flag(MountOption::Sync),
            ("allow_other", "") => Self::AllowOther,
            ("bg", "") => Self::Background,
            ("single_user", "") => Self::SingleUser,
            ("fsid", number) => Self::Fsid(number.parse()?),
            ("listing_memory", mib) => Self::ListingMib(mib.parse()?),
            ("threads", count) => Self::Threads(count.parse::<std::num::NonZero<usize>>()?.get()),
            ("kernel_cache", span) => {
                Self::KernelCache(Duration::try_from_secs_f64(span.parse()?)?)
            }
            _ => bail!("`shoal mount --help` lists the options"),
        })
    }
}

impl Args {
    fn mount_options(&self) -> Options {
        let mut options = Options {
            config: self.config.clone(),
            allow_other: nix::unistd::geteuid().is_root(),
            threads: std::thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS),
            ..Options::default()
        };
        for setting in self.options.iter().cloned() {
            match setting {
                Setting::Flag(flag) => options.flags.push(flag),
                Setting::AllowOther => options.allow_other = true,
                Setting::Background | Setting::Subdirectory(_) => {}
                Setting::SingleUser => options.vfs.single_user = true,
                Setting::Fsid(number) => options.fsid = Fsid::Required(number),
                Setting::ListingMib(mib) => options.vfs.listing_bytes = (mib as usize) << 20,
                Setting::Threads(count) => options.threads = count,
                Setting::KernelCache(span) => options.vfs.kernel_cache = span,
            }
        }
        options
    }

    fn subdirectory(&self) -> Option<&Path> {
        self.options.iter().rev().find_map(|setting| match setting {
            Setting::Subdirectory(path) => Some(path.as_path()),
            _ => None,
        })
    }

    /// Only `kernel_cache` changes what programs see, so the others count only where they are given.
    fn compare(&self) -> anyhow::Result<()> {
        let shown = xattr::get_deref(&self.mountpoint, UNLISTED_XATTR)?;
        let shown = String::from_utf8(shown.unwrap_or_default())?;
        let cache = self.mount_options().vfs.kernel_cache;
        let may_imply_cache =
            cache.is_zero() && self.options.contains(&Setting::Flag(MountOption::RO));
        for text in shown.split(',') {
            let is_as_asked = match text.parse() {
                Ok(Setting::KernelCache(span)) => {
                    span == cache || may_imply_cache && span == BRIEFEST_CACHE
                }
                Ok(found) => {
                    let asked =
                        self.options.iter().rfind(|it| discriminant(*it) == discriminant(&found));
                    asked.is_none_or(|it| *it == found)
                }
                Err(_of_a_later_release) => true,
            };
            ensure!(is_as_asked, "the mount has {text}; to change that, unmount and mount again");
        }
        Ok(())
    }

    fn mount(&self, runtimes: &Runtimes, mountpoint: &Path) -> anyhow::Result<Mount> {
        let mut options = self.mount_options();
        if matches!(options.fsid, Fsid::Any) {
            options.fsid = Fsid::of_cluster(ClientConfig::load(&self.config)?.cluster.0);
        }
        let mount = Mount::new(runtimes.clone(), mountpoint, options);
        let mountpoint = mountpoint.display();
        let is_dead = mount.as_ref().is_err_and(|it| it.kind() == ErrorKind::NotConnected);
        let hint = if is_dead { " (`umount -l` clears a dead mount)" } else { "" };
        let mount = mount.with_context(|| format!("cannot mount on {mountpoint}{hint}"))?;
        tracing::info!(%mountpoint, "mounted");
        Ok(mount)
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    if args.compare {
        return args.compare();
    }
    let config = ClientConfig::load(&args.config)?;
    config.metrics.map_or(Ok(()), |it| crate::metrics::serve(it, false))?;
    let start = |name, threads| {
        Builder::new_multi_thread()
            .thread_name(name)
            .worker_threads(threads)
            .on_thread_start(shoal_fuse::release_new_thread)
            .enable_all()
            .build()
    };
    let (runtime, pool) = (start("names", 1)?, start("bytes", args.mount_options().threads)?);
    let runtimes = Runtimes { names: runtime.handle().clone(), bytes: pool.handle().clone() };
    let result = runtime.block_on(serve(&args, &config, runtimes));
    // They end with the process. The kernel's requests are taken until then, and would panic without a runtime. Nor
    // can we wait: a thread may be reading `/proc` for a process that waits for us to be gone.
    forget((runtime, pool));
    result
}

async fn serve(args: &Args, config: &ClientConfig, runtimes: Runtimes) -> anyhow::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    // SAFETY: ignoring a signal runs no handler.
    let before = unsafe { nix::sys::signal::signal(Signal::SIGHUP, SigHandler::SigIgn) }?;
    // Under `nohup` it stays ignored.
    let is_ignored = matches!(before, SigHandler::SigIgn);
    let mut hangup = signal(SignalKind::hangup())?;
    let mut stop = async || {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
            _ = hangup.recv(), if !is_ignored => {}
        }
    };
    let is_patient = args.options.contains(&Setting::Background);
    ensure!(!is_patient || args.subdirectory().is_none(), "subdir must ask the servers: no bg");
    let early = is_patient.then(|| args.mount(&runtimes, &args.mountpoint)).transpose()?;
    let client = loop {
        tokio::select! {
            connected = Client::connect_with_pool(config, runtimes.bytes.clone()) => match connected {
                Err(error) if is_patient && error.may_pass() => tracing::warn!(%error, "waiting"),
                connected => break connected?,
            },
            () = stop() => return Ok(()),
        }
    };
    let served = async {
        if let Some(subdirectory) = args.subdirectory() {
            return serve_part(args, subdirectory, &runtimes, client.clone(), stop()).await;
        }
        let mount = early.map_or_else(|| args.mount(&runtimes, &args.mountpoint), Ok)?;
        Ok(mount.serve(client.clone(), stop().map(|()| None)).await?)
    };
    let served = served.await;
    client.close().await;
    served
}

/// Mounts the whole where no user can see it, binds the part, and lets the whole go. So it is the kernel
/// that keeps programs within the part.
async fn serve_part(
    args: &Args,
    subdirectory: &Path,
    runtimes: &Runtimes,
    client: Client,
    stop: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let private = tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir()?;
    // It would be removed recursively, and may have the file system in it.
    let private = private.keep();
    let whole = private.join("whole");
    fs::create_dir(&whole)?;
    let (stop_at, stopped) = tokio::sync::oneshot::channel();
    let mut served =
        tokio::spawn(args.mount(runtimes, &whole)?.serve(client, stopped.map(Result::ok)));
    let (part, mountpoint) = (Path::new(".").join(subdirectory), args.mountpoint.clone());
    let bind = tokio::task::spawn_blocking(move || {
        let bound = shoal_mounts::bind_beneath(&whole, &part, &mountpoint);
        shoal_mounts::detach(&whole)?;
        bound.and(fs::remove_dir(whole)).and(fs::remove_dir(private))
    });
    bind.await?.with_context(|| format!("cannot mount /{}", subdirectory.display()))?;
    tokio::select! {
        served = &mut served => return Ok(served??),
        () = stop => drop(stop_at.send(args.mountpoint.clone())),
    }
    Ok(served.await??)
}
