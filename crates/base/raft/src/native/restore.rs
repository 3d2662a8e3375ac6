//! Puts back what was set aside, once it can be read.
//!
//! A log and a table serve many groups, and some may have gone on without the old ones. So the old
//! are first given whatever the present ones hold that is later, and only then take their place.
//!
//! Invariant: that is done to copies. The originals stay aside, unless the copies have all that they had.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;

use super::folder::{Folder, OpenError, Part};
use super::surge::Surge;
use super::{log, table, values};
use crate::disk::Position;

/// What a merge has done with the contents of the part that it merged into.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Merged {
    KeptAll,
    /// It has cut an end off, or has replaced a group with one that may be of another history.
    GaveUpSome,
}

impl Merged {
    /// Only within one term is the `later` of two positions sure to follow from the `earlier`.
    pub fn note_replacement(&mut self, earlier: Position, later: Position) {
        if earlier != Position::default() && earlier.term != later.term {
            *self = Self::GaveUpSome;
        }
    }
}

/// If that fails, the server goes on with what it has, and keeps what is aside.
pub fn run_if_asked(folder: &Arc<Folder>, surge: &Arc<Surge>) -> Result<(), OpenError> {
    Ok(folder.restore_if_asked(|drafts| {
        let (mut originals, mut merged) = (Vec::new(), Merged::KeptAll);
        for part in Part::ALL {
            let Some(original) = folder.asides(part).into_iter().next() else { continue };
            match draft(folder, surge, part, drafts) {
                Ok(outcome) => merged = merged.max(outcome),
                // An earlier restore has left it behind, and it may be damaged for good.
                Err(OpenError::Damaged(_)) if original != folder.first_aside(part) => continue,
                Err(error) => return Err(error),
            }
            originals.push((part, original));
        }
        for (part, original) in originals {
            let kept = folder.next_aside(part, 2);
            fs::rename(original, &kept)?;
            fs::rename(drafts.join(part.name()), folder.first_aside(part))?;
            File::open(kept.with_file_name(""))?.sync_all()?;
            if merged == Merged::KeptAll {
                // At once, or a crash would leave a part of it to be put back.
                fs::rename(kept, drafts.join(part.name()))?;
            }
        }
        Ok(())
    })?)
}

/// Makes a part in `drafts` that has the latest of each group.
fn draft(
    folder: &Arc<Folder>,
    surge: &Arc<Surge>,
    part: Part,
    drafts: &Path,
) -> Result<Merged, OpenError> {
    let copy = |aside: &Path, name: &str| {
        let copy = drafts.join(name);
        fs::create_dir_all(&copy)?;
        match part {
            Part::Log => log::copy_files(aside, &copy),
            Part::Table => copy_table(aside, &copy),
        }?;
        File::open(&copy)?.sync_all().map(|()| copy)
    };
    let asides = folder.asides(part);
    let draft = copy(&asides[0], part.name())?;
    let merge = |from: &Path| match part {
        Part::Log => log::merge(folder, surge, from, &draft),
        Part::Table => table::merge(folder, from, &draft),
    };
    let mut merged = Merged::KeptAll;
    // These stay where they are, since they may be damaged for good.
    for (nth, later) in asides.iter().enumerate().skip(1) {
        let later = copy(later, &format!("{}.{nth}", part.name())).map_err(OpenError::from);
        merged = merged.max(later.and_then(|it| merge(&it)).unwrap_or(Merged::GaveUpSome));
    }
    Ok(merged.max(merge(&folder.path(part))?))
}

/// No row or value changes once it is in a file, so those are linked.
fn copy_table(from: &Path, to: &Path) -> io::Result<()> {
    for entry in fs::read_dir(from)? {
        let file = entry?.path();
        let copy = to.join(file.file_name().unwrap_or_default());
        if file.extension().is_some_and(|it| it == "sst" || it == "blob" || it == values::EXTENSION)
        {
            fs::hard_link(file, copy)?;
        } else {
            fs::copy(file, &copy)?;
            File::open(copy)?.sync_all()?;
        }
    }
    Ok(())
}
