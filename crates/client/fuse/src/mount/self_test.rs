//! Finds out what this kernel does for this daemon, on a small private mount, before any program depends on it.

use std::io;
use std::sync::{Arc, OnceLock};

use fuser::{Config, Filesystem, InitFlags, KernelConfig, Request};

use super::connection;

/// fuser has no name for it.
pub const FUSE_HAS_SYNCFS: InitFlags = InitFlags::from_bits_retain(1 << 44);

/// Whether the kernel passes `sync` and `syncfs` on to a mount of the type `fuse`.
pub fn passes_syncs() -> io::Result<bool> {
    let offered = Arc::new(OnceLock::new());
    connection::private(Specimen { offered: offered.clone() }, &[], Config::default())?;
    Ok(offered.get().is_some_and(|it| it.contains(FUSE_HAS_SYNCFS)))
}

struct Specimen {
    offered: Arc<OnceLock<InitFlags>>,
}

impl Filesystem for Specimen {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        self.offered.get_or_init(|| config.capabilities());
        Ok(())
    }
}
