//! One file, as its shard would keep it.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use shoal_file_data::{Link, SegmentPage};
use shoal_proto::data::{Extent, Layout, Object, SEGMENT_BYTES, Segment, Source};
use shoal_proto::meta::{Commit, Committed, Scattered};
use shoal_proto::*;
use tokio::time::Instant;

#[derive(Clone, Default)]
pub struct Shard(Arc<Mutex<File>>);

#[derive(Default)]
pub struct File {
    id: FileId,
    pub layout: Layout,
    size: u64,
    version: u64,
    /// The version of the last change that was not past the last extent.
    altered: u64,
    /// By offset. None crosses the end of a segment.
    pub extents: BTreeMap<u64, Extent>,
    pub commits: Vec<Commit>,
    pub refusal: Option<Errno>,
    /// Another client writes the same bytes again right after each commit.
    pub is_contended: bool,
    /// Each segment is so large that it fills an answer.
    pub has_large_segments: bool,
    /// How often segments were asked for.
    pub queries: usize,
    /// When the calls began that write it, if not just now.
    pub called: Option<Instant>,
}

impl Shard {
    pub fn new(id: u64) -> Self {
        Self(Arc::new(Mutex::new(File { id: FileId(id), ..File::default() })))
    }

    pub fn file(&self) -> MutexGuard<'_, File> {
        self.0.lock()
    }

    pub fn attr(&self) -> Attr {
        self.file().attr()
    }

    pub fn truncate(&self, size: u64) {
        let mut file = self.file();
        file.cut(size, u64::MAX);
        (file.size, file.version, file.altered) = (size, file.version + 1, file.version + 1);
    }

    /// The objects that the file refers to, in the order of its bytes.
    pub fn objects(&self) -> Vec<Object> {
        let mut objects = Vec::new();
        for extent in self.file().extents.values() {
            match extent.source {
                Source::Object { object, .. } if !objects.contains(&object) => objects.push(object),
                _ => {}
            }
        }
        objects
    }
}

impl File {
    fn attr(&self) -> Attr {
        let entry = Entry { file: self.id, kind: Kind::File };
        let access = Access::new(0, 0, 0o644);
        let new = Attr::new(entry, access, FileId::ROOT, Timestamp::default());
        Attr { size: self.size, version: self.version, layout: self.layout, ..new }
    }

    fn cut(&mut self, from: u64, to: u64) {
        let hit = self.extents.range(..to).rev().take_while(|(_, extent)| extent.end() > from);
        for extent in hit.map(|(_, extent)| extent.clone()).collect::<Vec<_>>() {
            self.extents.remove(&extent.offset);
            let rest = extent.clip(0, from).into_iter().chain(extent.clip(to, u64::MAX));
            self.extents.extend(rest.map(|rest| (rest.offset, rest)));
        }
    }

    fn segment(&self, index: u64) -> Segment {
        let within = self.extents.range(index * SEGMENT_BYTES..(index + 1) * SEGMENT_BYTES);
        let extents = within.map(|(_, extent)| extent.clone()).collect();
        Segment { index, version: self.altered, extents }
    }

    /// How many times over it is due for compaction, by its extents and by its inline bytes.
    fn scatter(&self, index: u64) -> (usize, u64) {
        let extents = self.segment(index).extents;
        let inline = extents.iter().filter(|extent| extent.is_inline()).map(Extent::bytes);
        (extents.len() / 1024, inline.sum::<u64>() / (256 << 10))
    }

    fn apply(&mut self, commit: &Commit) -> Result<Committed, Errno> {
        self.refusal.take().map_or(Ok(()), Err)?;
        if commit.extents.len() > 100_000 {
            return Err(Errno::Invalid);
        }
        let old_size = self.size;
        if commit.mode.compacted().is_some_and(|(_, version)| version != self.altered) {
            return Err(Errno::WouldBlock);
        }
        let all = 0..old_size.max(commit.min_size).div_ceil(SEGMENT_BYTES);
        let before: Vec<_> = all.clone().map(|index| self.scatter(index)).collect();
        let end = self.extents.values().next_back().map_or(0, Extent::end);
        if !commit.holes.is_empty() || commit.extents.iter().any(|it| it.offset < end) {
            self.altered = self.version + 1;
        }
        commit.holes.iter().for_each(|hole| self.cut(hole.start, hole.end));
        for extent in &commit.extents {
            self.cut(extent.offset, extent.end());
            let pieces = (extent.offset / SEGMENT_BYTES..)
                .map_while(|index| extent.clip(index * SEGMENT_BYTES, (index + 1) * SEGMENT_BYTES));
            self.extents.extend(pieces.map(|piece| (piece.offset, piece)));
        }
        (self.size, self.version) = (old_size.max(commit.min_size), self.version + 1);
        let scattered = all.filter(|&index| {
            let (before, after) = (before[index as usize], self.scatter(index));
            after.0 > before.0 || after.1 > before.1
        });
        let scattered = scattered.map(|segment| Scattered { segment, thin: Vec::new() }).collect();
        Ok(Committed { attr: self.attr(), scattered, room: None })
    }
}

impl Link for Shard {
    fn called(&self) -> Instant {
        self.file().called.unwrap_or_else(Instant::now)
    }

    fn capability(&self) -> Capability {
        CapabilityKey([0; 32]).issue(SessionId(0), self.file().id, Rights::READ | Rights::WRITE)
    }

    async fn segments(&self, first: u64, count: u32) -> Result<SegmentPage, Errno> {
        tokio::task::yield_now().await;
        let mut file = self.file();
        file.queries += 1;
        let next = first + u64::from(if file.has_large_segments { count.min(1) } else { count });
        let used = file.extents.keys().next_back().map_or(0, |last| last / SEGMENT_BYTES + 1);
        let segments = (first..next.min(used)).map(|index| file.segment(index));
        let segments = segments.filter(|segment| !segment.extents.is_empty()).collect();
        Ok(SegmentPage { attr: file.attr(), segments, next })
    }

    async fn commit(&self, commit: Commit) -> Result<Committed, Errno> {
        tokio::task::yield_now().await;
        let mut file = self.file();
        let result = file.apply(&commit);
        if file.is_contended {
            let _ = file.apply(&commit);
        }
        file.commits.push(commit);
        result
    }
}
