//! Puts back what was set aside, once it can be read.
//!
//! A log and a table serve many groups, and some may have gone on without the old ones. So the old
//! are first given whatever the present ones hold that is later, and only then take their place.

use std::path::Path;
use std::sync::Arc;

use super::folder::{Folder, OpenError, Part};
use super::surge::Surge;
use super::{log, table};

/// If that fails, the server goes on with what it has, and keeps what is aside.
pub fn run_if_asked(folder: &Arc<Folder>, surge: &Arc<Surge>) -> Result<(), OpenError> {
    let merge_part = |part| {
        let merge = |from: &Path, into: &Path| match part {
            Part::Log => log::merge(folder, surge, from, into),
            Part::Table => table::merge(folder, from, into),
        };
        let mut asides = folder.asides(part).take_while(|path| path.exists());
        let Some(first) = asides.next() else { return Ok(()) };
        // These stay where they are, since they may be damaged for good.
        asides.for_each(|later| _ = merge(&later, &first));
        merge(&folder.path(part), &first)
    };
    Ok(folder.restore_if_asked(|| Part::ALL.into_iter().try_for_each(merge_part))?)
}
