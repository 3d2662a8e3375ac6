//! The level below which a server will not work again.

use std::io;
use std::path::PathBuf;

use parking_lot::Mutex;
use shoal_proto::level::{Level, Levels};

/// See [`Switch`](shoal_proto::level::Switch). The default is for those who have no disk of their own.
#[derive(Default)]
pub struct Pledge {
    /// Never above what the disk says.
    level: Mutex<Option<Level>>,
    data_dir: Option<PathBuf>,
}

impl Pledge {
    /// Whether the directory can be used at all is for its claim to say.
    pub(crate) fn of(data_dir: PathBuf) -> Self {
        let level = shoal_datadir::pledged(&data_dir).unwrap_or_default();
        Self { level: level.into(), data_dir: Some(data_dir) }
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
        if let Some(data_dir) = self.data_dir.clone() {
            tokio::task::spawn_blocking(move || shoal_datadir::pledge(&data_dir, level)).await??;
        }
        let mut pledged = self.level.lock();
        *pledged = pledged.max(Some(level));
        Ok(())
    }
}
