//! The mirrors that programs may be handed. The cache decides which of their pages are present.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use shoal_mirror::{Mirror, Ticket};
use shoal_proto::FileId;

/// Each takes a descriptor.
const MOST_MIRRORS: usize = 256;

/// Most recently used first.
#[derive(Default)]
pub struct Mirrors(VecDeque<Entry>);

struct Entry {
    /// A file, and the start of a region.
    key: (FileId, u64),
    version: u64,
    mirror: Arc<Mirror>,
}

impl Mirrors {
    /// The mirror of a region of this version, and the one that has made way for it.
    pub fn open(
        &mut self,
        file: FileId,
        version: u64,
        region: &Range<u64>,
    ) -> Option<(Arc<Mirror>, Option<Ticket>)> {
        let key = (file, region.start);
        let known = self.0.iter().position(|it| it.key == key);
        let mirror = match known.map(|at| &self.0[at]).filter(|it| it.version == version) {
            Some(current) => current.mirror.clone(),
            None => Arc::new(Mirror::new(region.clone())?),
        };
        let replaced =
            self.0.remove(known.unwrap_or(MOST_MIRRORS - 1)).map(|it| it.mirror.ticket());
        self.0.push_front(Entry { key, version, mirror: mirror.clone() });
        let replaced = replaced.filter(|ticket| *ticket != mirror.ticket());
        Some((mirror, replaced))
    }

    pub fn find(&self, ticket: Ticket) -> Option<Arc<Mirror>> {
        self.0.iter().map(|it| &it.mirror).find(|it| it.ticket() == ticket).cloned()
    }
}
