//! The keys that an endpoint holds now, which follow their file as it is rotated.

use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use shoal_config::{ClientKeys, Fingerprint, ServerKeys};
use shoal_proto::NodeId;

pub(crate) enum Keys {
    Server(NodeId, ServerKeys),
    Client(ClientKeys),
}

impl Keys {
    /// Of each generation, newest first.
    pub fn fingerprints(&self) -> Vec<Fingerprint> {
        match self {
            Self::Server(_, keys) => keys.fingerprints().collect(),
            Self::Client(keys) => vec![keys.key.fingerprint()],
        }
    }
}

pub(crate) struct Keyring {
    current: Mutex<Arc<Keys>>,
    file: Option<PathBuf>,
}

impl Keyring {
    pub fn new(keys: Keys, file: Option<PathBuf>) -> Self {
        Self { current: Mutex::new(Arc::new(keys)), file }
    }

    pub fn current(&self) -> Arc<Keys> {
        self.current.lock().clone()
    }

    /// Reads the file again. If that fails, perhaps because it is being copied, the keys stay.
    pub fn reload(&self) {
        let (Some(file), old) = (&self.file, self.current()) else { return };
        let new = match &*old {
            Keys::Server(id, _) => ServerKeys::load(file).map(|keys| Keys::Server(*id, keys)),
            Keys::Client(_) => ClientKeys::load(file).map(Keys::Client),
        };
        match new {
            Ok(new) if new.fingerprints() != old.fingerprints() => {
                let keys = Vec::from_iter(new.fingerprints().iter().map(Fingerprint::to_string));
                tracing::info!(?keys, "took up changed keys");
                *self.current.lock() = Arc::new(new);
            }
            Ok(_) => {}
            Err(error) => tracing::warn!(%error, "keeping the keys that were read before"),
        }
    }
}
