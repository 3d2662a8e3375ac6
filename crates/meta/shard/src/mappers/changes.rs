//! Where mapped files have lately changed, so that their mappers need drop no other pages. It is not logged.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use shoal_proto::lock::WHOLE_FILE;
use shoal_proto::meta::Change;
use shoal_proto::{Attr, FileId, SessionId};

const MOST_CHANGES: usize = 4096;
/// More than these are told as one.
const MOST_RANGES: usize = 256;

#[derive(Default)]
pub struct ChangedRanges {
    /// By the version that each has made.
    changes: BTreeMap<(FileId, u64), Changed>,
    /// Their keys, oldest first.
    order: VecDeque<(FileId, u64)>,
}

struct Changed {
    writer: SessionId,
    bytes: Vec<Range<u64>>,
}

impl ChangedRanges {
    /// `attr` is the outcome of `change`.
    pub fn note(&mut self, writer: SessionId, change: &Change, attr: &Attr, is_mapped: bool) {
        // A gap in the versions would make the next mapper compare all its pages.
        let is_noted = self.changes.contains_key(&(attr.file, attr.version.wrapping_sub(1)));
        if !is_noted && !is_mapped {
            return;
        }
        let bytes = match change {
            Change::SetAttr { set, .. } => Vec::from_iter(set.size.map(|it| it..WHOLE_FILE.end)),
            Change::Commit { commit, .. } if commit.writes() => {
                let extents = commit.extents.iter().map(|it| it.offset..it.end());
                extents.chain(commit.holes.iter().cloned()).collect()
            }
            // A compaction. One without extents may have made no version.
            Change::Commit { commit, .. } if !commit.extents.is_empty() => Vec::new(),
            _ => return,
        };
        self.changes.insert((attr.file, attr.version), Changed { writer, bytes: join(bytes) });
        self.order.push_back((attr.file, attr.version));
        if self.order.len() > MOST_CHANGES {
            self.order.pop_front().map(|oldest| self.changes.remove(&oldest));
        }
    }

    /// The bytes in which the others have changed these versions. `None` unless we know of each.
    pub fn between(
        &self,
        asker: SessionId,
        file: FileId,
        versions: Range<u64>,
    ) -> Option<Vec<Range<u64>>> {
        let mut all = Vec::new();
        for version in versions {
            let Changed { writer, bytes } = self.changes.get(&(file, version + 1))?;
            all.extend(bytes.iter().filter(|_| *writer != asker).cloned());
        }
        Some(join(all))
    }
}

/// Few, in order and none empty, that cover them all.
fn join(mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    ranges.retain(|it| !it.is_empty());
    ranges.sort_by_key(|it| it.start);
    ranges.dedup_by(|next, last| {
        let touches = next.start <= last.end;
        if touches {
            last.end = last.end.max(next.end);
        }
        touches
    });
    if ranges.len() > MOST_RANGES {
        ranges[0].end = ranges[ranges.len() - 1].end;
        ranges.truncate(1);
    }
    ranges.shrink_to_fit();
    ranges
}
