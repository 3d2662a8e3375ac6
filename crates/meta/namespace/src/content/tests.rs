use bytes::Bytes;
use shoal_proto::data::{Placement, PlacementGroupId};
use shoal_proto::{Access, Attr, Entry, FileId, Kind, SessionId, Timestamp};
use shoal_state_machine::{MemoryStore, Read};

use super::*;

const FILE: FileId = FileId(7);
const SEGMENTS_USED: u64 = 12;
/// All writes are within this many bytes of a segment's start, on either side.
const REACH: u64 = 1500;

/// Where one byte of the file is kept.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Byte {
    Inline(u8),
    Object(ObjectId, u32),
}

fn bytes_of(extent: &Extent) -> impl Iterator<Item = (u64, Byte)> {
    (0..extent.bytes()).map(|nth| {
        let byte = match &extent.source {
            Source::Inline(bytes) => Byte::Inline(bytes[nth as usize]),
            Source::Object { object, skip, .. } => Byte::Object(object.id, skip + nth as u32),
        };
        (extent.offset + nth, byte)
    })
}

/// A stored file, and beside it what each of its bytes should be.
struct Model {
    random: fastrand::Rng,
    store: MemoryStore,
    inode: Inode,
    bytes: BTreeMap<u64, Byte>,
    objects: BTreeSet<ObjectId>,
    garbage: Vec<Object>,
}

impl Model {
    fn new(seed: u64) -> Self {
        let entry = Entry { file: FILE, kind: Kind::File };
        let access = Access::new(0, 0, 0);
        let attr = Attr::new(entry, access, FileId::ROOT, Timestamp::default());
        let inode = Inode::new(Attr { size: MAX_FILE_BYTES, ..attr }, Bytes::new());
        let (store, bytes, objects, garbage) = Default::default();
        Self { random: fastrand::Rng::with_seed(seed), store, inode, bytes, objects, garbage }
    }

    /// Some holes and extents in any order, with too small a budget to reclaim all that they drop.
    fn edit(&mut self) {
        let Self { random, store, inode, bytes, objects, garbage } = self;
        let place = |random: &mut fastrand::Rng| {
            let near = random.u64(1..SEGMENTS_USED) * SEGMENT_BYTES;
            if random.u8(..16) == 0 { near } else { near - REACH + random.u64(..2 * REACH) }
        };
        inode.attr.version += 1;
        let id = ObjectId { file: FILE, session: SessionId(1), serial: inode.attr.version };
        let placement = Placement { group: PlacementGroupId(0), positions: 1, needed: 1 };
        let mut budget = Budget(random.u64(..100));
        let mut editor = Editor::new(store, inode, &mut budget);
        let most = [2, 20, 2000][random.usize(..3)];
        for _ in 0..random.u32(..most) {
            let (offset, len) = (place(random), random.u32(1..8).pow(random.u32(1..3)));
            let source = match random.u32(..most.max(8)) {
                0 => {
                    let end = [offset + u64::from(len), place(random), u64::MAX][random.usize(..3)];
                    editor.punch(offset..end);
                    bytes.retain(|at, _| !(offset..end).contains(at));
                    continue;
                }
                1 => {
                    editor.reclaim();
                    continue;
                }
                odd if odd % 2 == 1 => Source::Inline((0..len).map(|_| random.u8(..)).collect()),
                skip => {
                    objects.insert(id);
                    Source::Object {
                        object: Object { id, len: 4096, placement, members: 0 },
                        skip,
                        len,
                        key: None,
                    }
                }
            };
            let extent = Extent { offset, source };
            editor.lay(&extent);
            bytes.extend(bytes_of(&extent));
        }
        editor.finish(garbage);
    }

    fn reclaim_all(&mut self) {
        while !self.inode.dropped.is_empty() {
            let mut budget = Budget(10);
            let mut editor = Editor::new(&mut self.store, &mut self.inode, &mut budget);
            editor.reclaim();
            editor.finish(&mut self.garbage);
        }
    }

    fn needed(&self) -> BTreeSet<ObjectId> {
        let id = |byte: &Byte| if let Byte::Object(id, _) = byte { Some(*id) } else { None };
        self.bytes.values().filter_map(id).collect()
    }

    fn assert_reads_right(&self) {
        let (segments, _) = View(&self.store).segments(&self.inode, 0, u64::MAX, u64::MAX);
        let read = segments.iter().flat_map(|segment| &segment.extents).flat_map(bytes_of);
        assert!(read.eq(self.bytes.iter().map(|(offset, byte)| (*offset, *byte))));
        let needed = self.needed();
        assert!(self.garbage.iter().all(|object| !needed.contains(&object.id)));
    }
}

#[test]
fn a_file_reads_as_it_was_edited_however_far_reclaiming_has_come() {
    let (mut with_backlog, mut with_pages) = (0, 0);
    for seed in 0..20 {
        let mut model = Model::new(seed);
        for _ in 0..60 {
            model.edit();
            model.assert_reads_right();
            with_backlog += usize::from(!model.inode.dropped.is_empty());
            with_pages += usize::from(SEGMENTS.all(&model.store, &()).iter().any(Root::has_pages));
        }
        model.reclaim_all();
        model.assert_reads_right();
        assert_eq!(model.inode.attr.stored, model.bytes.len() as u64);
        let garbage = model.garbage.iter().map(|object| object.id).collect();
        assert_eq!(&model.objects - &model.needed(), garbage);
    }
    assert!(with_backlog > 100 && with_pages > 100, "{with_backlog} {with_pages}");
}

#[test]
fn a_file_that_is_all_one_hole_leaves_no_row_but_its_garbage() {
    let mut model = Model::new(0);
    (0..60).for_each(|_| model.edit());
    model.inode.attr.version += 1;
    let mut nothing = Budget(0);
    let mut editor = Editor::new(&mut model.store, &mut model.inode, &mut nothing);
    editor.punch(0..MAX_FILE_BYTES);
    editor.finish(&mut model.garbage);
    model.reclaim_all();

    let mut rows = 0;
    model.store.scan(&[], &[u8::MAX], &mut |_, _| {
        rows += 1;
        ControlFlow::Continue(())
    });
    assert_eq!((rows, model.garbage.len()), (model.objects.len(), model.objects.len()));
}
