//! Names that a loss has brought back, by undoing half of a rename.
//!
//! Nothing that is stored tells such a name from the right one. A job that overwrote the file by it would destroy
//! what it has saved under the other. So the repair lets a file keep all its names, and the file takes no writes
//! until its owner has removed as many as were not counted.

use shoal_proto::Attr;

use crate::tables::COUNTED_LINKS;
use crate::{Step, Update, View};

impl View<'_> {
    pub fn has_stray_name(self, attr: &Attr) -> bool {
        attr.links > 1 && COUNTED_LINKS.get(self.0, &attr.file).is_some()
    }

    pub(crate) fn may_destroy_unseen(self, step: &Step) -> bool {
        let Step::Update(file, Update { size: Some(_), .. }) = step else { return false };
        self.attr(*file).is_some_and(|attr| self.has_stray_name(&attr))
    }
}
