//! Actors on one machine take turns by signals. A signal is a file beside the history, so it sends
//! the file system under test no request that could hide a stale cache.

use std::fs;
use std::path::{Path, PathBuf};

pub struct Signals(PathBuf);

impl Signals {
    pub fn beside(history: &Path) -> Self {
        Self(history.with_file_name("signals"))
    }

    fn file(&self, subject: &str, event: &str) -> PathBuf {
        self.0.join(format!("{subject}/{event}").replace('/', "_"))
    }

    pub fn give(&self, subject: &str, event: &str) {
        fs::create_dir_all(&self.0)
            .and_then(|()| fs::write(self.file(subject, event), ""))
            .expect("a run that cannot write beside its history must not go on");
    }

    pub fn is_given(&self, subject: &str, event: &str) -> bool {
        self.file(subject, event).exists()
    }
}
