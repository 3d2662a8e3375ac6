//! A mark for tests and simulations, which can lose power.

use std::sync::Arc;

use parking_lot::Mutex;
use shoal_proto::map::Role;

use super::{Birth, MarkStore, seal, xxh3_64};

/// Clones are handles on one host's mark.
#[derive(Clone, Default)]
pub struct MemoryMark(Arc<Mutex<State>>);

#[derive(Clone, Default)]
struct State {
    written: Vec<u8>,
    synced: Vec<u8>,
    lineages: u64,
}

impl MemoryMark {
    /// The mark of a host that has been copied whole.
    pub fn snapshot(&self) -> Self {
        Self(Arc::new(Mutex::new(self.0.lock().clone())))
    }

    pub fn sync(&self) {
        let state = &mut *self.0.lock();
        state.synced.clone_from(&state.written);
    }

    pub fn lose_power(&self) {
        let state = &mut *self.0.lock();
        state.written.clone_from(&state.synced);
    }

    /// The mark, as a server sees it whose directory has this birth and formation.
    pub fn beside(
        &self,
        role: Role,
        birth: Birth,
        formation: impl Fn() -> Option<u64> + Send + Sync + 'static,
    ) -> Arc<dyn MarkStore> {
        Arc::new(Store { mark: self.clone(), role, birth, formation })
    }
}

struct Store<F> {
    mark: MemoryMark,
    role: Role,
    birth: Birth,
    formation: F,
}

impl<F: Fn() -> Option<u64> + Send + Sync> MarkStore for Store<F> {
    fn read(&self) -> Vec<u8> {
        self.mark.0.lock().written.clone()
    }

    fn write(&self, bytes: &[u8]) {
        bytes.clone_into(&mut self.mark.0.lock().written);
    }

    fn sync(&self) {
        self.mark.sync();
    }

    fn birth_of_mark(&self) -> Birth {
        Birth(0)
    }

    fn birth_of_directory(&self) -> Birth {
        self.birth
    }

    fn formation(&self) -> Option<u64> {
        (self.formation)()
    }

    fn role(&self) -> Role {
        self.role
    }

    fn new_lineage(&self) -> u64 {
        let mut state = self.mark.0.lock();
        state.lineages += 1;
        xxh3_64(&seal(&(self.birth, state.lineages)))
    }
}
