//! What a node is bound to for good: a level below which it will not work, and one formation.
//!
//! Managers whose disks all seem empty form a new file system from the same configuration and keys.
//! It has none of the old one's files, and uses its ids again. So nothing of one formation may talk
//! to another, and the handshake sees to that.

use std::io;
use std::path::Path;
use std::sync::OnceLock;

use parking_lot::Mutex;
use shoal_datadir::Anchor;
use shoal_proto::level::{Level, Levels};

/// See [`Switch`](shoal_proto::level::Switch). The default is for those who have no disk of their own.
#[derive(Default)]
pub struct Pledge {
    /// Never above what the disk says.
    level: Mutex<Option<Level>>,
    formation: OnceLock<u64>,
    data_dir: Option<Anchor>,
}

impl Pledge {
    pub(crate) fn of(data_dir: Anchor) -> Self {
        let level = shoal_datadir::pledged(&data_dir).unwrap_or_default();
        let formation = shoal_datadir::formation(&data_dir).unwrap_or_default();
        let formation = formation.map(OnceLock::from).unwrap_or_default();
        Self { level: level.into(), formation, data_dir: Some(data_dir) }
    }

    /// What a copy of its disk would have.
    #[cfg(feature = "fakes")]
    pub fn copy(&self) -> Self {
        Self { level: self.level().into(), formation: self.formation.clone(), data_dir: None }
    }

    /// `None` until a new disk has heard from the managers, or a client has had a session.
    pub fn formation(&self) -> Option<u64> {
        self.formation.get().copied()
    }

    /// Takes a formation that needs no mark on a disk, unless it has one.
    pub fn assume(&self, formation: Option<u64>) {
        formation.into_iter().for_each(|formation| _ = self.formation.set(formation));
    }

    /// Takes a formation unless it has one, and returns once that is durable.
    pub async fn join(&self, formation: u64) -> io::Result<()> {
        if self.formation().is_none() {
            self.mark(move |data_dir| shoal_datadir::join(data_dir, formation)).await?;
            self.assume(Some(formation));
        }
        Ok(())
    }

    /// `None` until a new disk has heard from the managers.
    pub fn level(&self) -> Option<Level> {
        *self.level.lock()
    }

    /// Those at which it can still work with another server.
    pub(crate) fn levels(&self) -> Levels {
        let oldest = Levels::OURS.oldest.max(self.level().unwrap_or_default());
        Levels { oldest, ..Levels::OURS }
    }

    /// Returns once it is durable.
    pub async fn raise(&self, level: Level) -> io::Result<()> {
        if self.level() >= Some(level) {
            return Ok(());
        }
        self.mark(move |data_dir| shoal_datadir::pledge(data_dir, level)).await?;
        let mut pledged = self.level.lock();
        *pledged = pledged.max(Some(level));
        Ok(())
    }

    async fn mark(
        &self,
        write: impl FnOnce(&Path) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let Some(data_dir) = self.data_dir.clone() else { return Ok(()) };
        tokio::task::spawn_blocking(move || write(&data_dir)).await?
    }
}
