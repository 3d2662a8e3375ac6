//! Names that a loss has brought back, by undoing half of a rename.
//!
//! Nothing that is stored tells such a name from the right one. A job that overwrote the file by it, or emptied
//! the directory, would destroy what it has saved under the other. So until the repair no earlier file is
//! overwritten or unlinked. The repair leaves a directory one name. A file keeps all, and takes no writes until
//! its owner has removed as many as were not counted.

use shoal_proto::{Attr, FileId};

use crate::tables::COUNTED_LINKS;
use crate::{Step, Update, View};

fn is_suspect(file: FileId, last_suspect: Option<FileId>) -> bool {
    last_suspect.is_some_and(|last| !file.is_minted_after(last))
}

impl View<'_> {
    pub fn may_have_stray_name(self, attr: &Attr, last_suspect: Option<FileId>) -> bool {
        is_suspect(attr.file, last_suspect)
            || attr.links > 1 && COUNTED_LINKS.get(self.0, &attr.file).is_some()
    }

    pub(crate) fn may_destroy_unseen(self, step: &Step, last_suspect: Option<FileId>) -> bool {
        match step {
            Step::Unlink(file) | Step::Replaced(file) => is_suspect(*file, last_suspect),
            Step::Update(file, Update { size: Some(_), .. }) => {
                self.attr(*file).is_some_and(|attr| self.may_have_stray_name(&attr, last_suspect))
            }
            _ => false,
        }
    }
}
