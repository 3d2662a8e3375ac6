//! Makes a mount, serves it, and takes it away.

mod block;
pub mod connection;
mod loop_device;
mod self_test;
mod tripwire;

use std::io;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use fuser::{MountOption, Session, SessionACL};
use shoal_client::Client;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use self::block::BlockMount;
use crate::convert::IO_BYTES;
use crate::kernel::Kernel;
use crate::page_cache::PageCache;
use crate::volume::Volume;
use crate::{backlog, bypass, threads, twin, watchdog};

/// Room for some eight million names.
const LISTING_BYTES: usize = 256 << 20;

/// The kernel rounds it up to one tick.
const BRIEFEST_CACHE: Duration = Duration::from_millis(1);

/// How a [`Mount`] is made.
#[derive(Clone, Debug)]
pub struct Options {
    /// The client's config. It becomes the mount's source, by which commands find the cluster.
    pub config: PathBuf,
    /// Lets in users other than the daemon's. Only root may, unless `/etc/fuse.conf` says so.
    pub allow_other: bool,
    /// The node runs one user's job, so nothing that a user holds is limited.
    pub single_user: bool,
    /// How much of our memory one unprivileged user's open directories may take.
    pub listing_bytes: usize,
    /// How long the kernel may answer from its own copy of a name, attributes or bytes. With anything
    /// but zero, other clients' changes can go unseen here for that long, and the mount is read-only.
    pub kernel_cache: Duration,
    /// How many threads take requests from the kernel.
    pub threads: usize,
    pub flags: Vec<MountOption>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            config: PathBuf::new(),
            allow_other: true,
            single_user: false,
            listing_bytes: LISTING_BYTES,
            kernel_cache: Duration::ZERO,
            threads: 1,
            flags: Vec::new(),
        }
    }
}

impl Options {
    /// Only a mount with `kernel_cache` needs no test. If the test fails, a read-only mount becomes such a one,
    /// which no remount can make writable.
    fn pass_self_test(&mut self) -> io::Result<Option<self_test::Passed>> {
        match self.kernel_cache.is_zero().then(self_test::run).transpose() {
            Err(lack) if self.flags.contains(&MountOption::RO) => {
                tracing::warn!(
                    "{lack}, so `ro` implies kernel_cache={}",
                    BRIEFEST_CACHE.as_secs_f32()
                );
                self.kernel_cache = BRIEFEST_CACHE;
                Ok(None)
            }
            Err(lack) => Err(io::Error::other(format!(
                "{lack}. A writable mount takes root, on the host or in a privileged container; \
                 `-o ro` does not"
            ))),
            passed => passed,
        }
    }
}

/// Where requests that must wait for a server go on.
#[derive(Clone)]
pub struct Runtimes {
    /// The client's own. It should have one thread: with more, each small message wakes two.
    pub names: Handle,
    /// For reads and writes.
    pub bytes: Handle,
}

/// A mounted file system. Calls on it wait in the kernel until it is served. Dropping it unmounts.
pub struct Mount {
    mountpoint: PathBuf,
    volume: Arc<Volume>,
    names: Handle,
    session: Session<Kernel>,
    block: Option<BlockMount>,
}

impl Mount {
    pub fn new(runtimes: Runtimes, mountpoint: &Path, mut options: Options) -> io::Result<Self> {
        let mountpoint = mountpoint.canonicalize()?;
        let needs_block_device = options.pass_self_test()?.is_some_and(|it| it.needs_block_device);
        let mut config = fuser::Config::default();
        config.n_threads = Some(options.threads);
        config.acl = if options.allow_other { SessionACL::All } else { SessionACL::Owner };
        let volume = Arc::new(Volume::new(&options, Arc::new(threads::Procfs::default())));
        match backlog::Overflow::new() {
            Ok(overflow) => _ = volume.overflow.set(overflow.into()),
            Err(error) => {
                tracing::warn!(%error, "no file for writes to wait in: too many at once will fail")
            }
        }
        config.mount_options = options.flags;
        if volume.check_writable().is_err() {
            config.mount_options.retain(|it| ![MountOption::RW, MountOption::RO].contains(it));
            config.mount_options.push(MountOption::RO);
        }
        let source = options.config.canonicalize()?;
        config.mount_options.extend([
            // Otherwise the kernel would take a step to `..` without a word.
            MountOption::DefaultPermissions,
            MountOption::FSName(source.to_string_lossy().into()),
            // fuser would pass a `MountOption::Subtype` only to fusermount, not to the kernel.
            MountOption::CUSTOM(format!("subtype={}", shoal_mounts::SUBTYPE)),
        ]);
        if options.single_user {
            // The table of mounts shows only the kernel's options, and `mount.shoal` goes by it.
            // No read is as long as this, so it is a mark and no more.
            config.mount_options.push(MountOption::CUSTOM(format!("max_read={}", i32::MAX)));
        }
        let Runtimes { names, bytes } = runtimes.clone();
        let (block, session) = if needs_block_device {
            let (block, session) =
                BlockMount::new(volume.clone(), runtimes, &source, &mountpoint, config)?;
            (Some(block), session)
        } else {
            (None, Session::new(Kernel::new(volume.clone(), runtimes), &mountpoint, &config)?)
        };
        let ours = shoal_mounts::mounts()?.into_iter().rfind(|it| it.mountpoint == mountpoint);
        let device = ours.ok_or(io::ErrorKind::NotFound)?.device;
        let page_cache = PageCache::new(&session, device)?;
        volume.page_cache.get_or_init(|| page_cache.into());
        if let Err(error) = widen_readahead(device) {
            tracing::info!(%error, "the kernel will read ahead in small pieces");
        }
        if volume.check_writable().is_ok() {
            match twin::mount(
                volume.clone(),
                bytes,
                source.clone(),
                session.as_fd().try_clone_to_owned()?,
            ) {
                Ok(nodes) => volume.mappings.lend_twins_from(nodes),
                Err(error) => tracing::warn!(
                    %error,
                    "shared mappings will give ENODEV: they need FUSE passthrough, which takes Linux 6.9, \
                     CONFIG_FUSE_PASSTHROUGH and the host's CAP_SYS_ADMIN"
                ),
            }
        }
        match volume.lock_records.begin(&source, device) {
            Ok(sweep) => drop(names.spawn(sweep)),
            Err(error) => tracing::warn!(%error, "a restart will not fence the holders of locks"),
        }
        Ok(Self { mountpoint, volume, names, session, block })
    }

    /// Serves, with threads of its own, until somebody unmounts, or until `stop`, which unmounts
    /// even if files are open: at the place that it gives, if the mount has been moved. Then it saves
    /// all that has been written, and fails if it cannot.
    pub async fn serve(
        self,
        client: Client,
        stop: impl Future<Output = Option<PathBuf>>,
    ) -> io::Result<()> {
        let Self { mountpoint, volume, names, session, mut block } = self;
        if let Some(block) = &mut block {
            block.leave();
        }
        volume.client.get_or_init(|| client).renew_space();
        // A kernel that keeps names would not hear of what is done behind its back.
        let _bypass = volume.kernel_cache.is_zero().then(|| bypass::start(&volume, &names));
        let _losses = AbortOnDropHandle::new(names.spawn(volume.clone().drop_pages_at_losses()));
        let _watches = AbortOnDropHandle::new(names.spawn(volume.clone().tend_watches()));
        let _unopened = AbortOnDropHandle::new(names.spawn(volume.clone().keep_unopened_files()));
        let (end, ended) = oneshot::channel();
        let device = volume.page_cache().device;
        std::thread::Builder::new().name("mount".into()).spawn(move || {
            let _watchdog = watchdog::start(device).inspect_err(|error| {
                tracing::warn!(%error, "no watchdog: if killed, this daemon may leave its mount hanging");
            });
            end.send(session.run())
        })?;
        let served = tokio::select! {
            biased;
            ended = ended => ended.map_err(io::Error::other).flatten(),
            moved = stop => {
                // First, as the next daemon may start as soon as the place is free.
                volume.lock_records.end();
                shoal_mounts::detach_own(&moved.unwrap_or(mountpoint), device)
            }
        };
        volume.lock_records.end();
        volume.save_all().await.and(served)
    }
}

/// Has the kernel read ahead by whole requests. Its default, 128 KiB, is the most that we may ask
/// for when we mount, and only root can raise it.
pub fn widen_readahead(device: (u32, u32)) -> io::Result<()> {
    let settings = shoal_mounts::cache_settings(device);
    std::fs::write(settings.join("read_ahead_kb"), (IO_BYTES >> 10).to_string())
}
