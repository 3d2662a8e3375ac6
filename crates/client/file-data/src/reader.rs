//! Turns extents into bytes, and holds the objects that were fetched ahead of time.
//!
//! Objects never change, so nothing here is ever out of date. An object is dropped as soon as all
//! of it has been read: this is a pipeline, and the cache is the kernel's.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::future::{BoxFuture, Shared};
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use shoal_proto::data::{BLOCK_BYTES, Extent, Object, ObjectId, Source};
use shoal_proto::{Capability, Errno, FileId, HashMap};
use tokio::runtime::Handle;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::objects::Objects;
use crate::pack;

/// How many ranges of objects one read fetches at a time.
const FETCHES_AT_ONCE: usize = 32;
/// Wanted ranges of an object with less than this between them are fetched as one.
const BRIDGED_BYTES: u32 = 2 * BLOCK_BYTES;
/// When memory is short, an object makes way this long after it was asked for, or last read from.
const UNREAD_LIFE: Duration = Duration::from_secs(15);
const PARTLY_READ_LIFE: Duration = Duration::from_secs(1);

type Fetch = Shared<BoxFuture<'static, Result<Arc<[Bytes]>, Errno>>>;

pub struct Reader {
    objects: Arc<Objects>,
    limit_bytes: usize,
    pool: Handle,
    ahead: Mutex<BTreeMap<ObjectId, Ahead>>,
}

struct Ahead {
    fetch: Fetch,
    len: u32,
    unread: u32,
    expires: Instant,
}

/// Some bytes of an object, in pieces.
struct Fetched {
    start: u32,
    pieces: Arc<[Bytes]>,
}

impl Reader {
    pub fn new(objects: Arc<Objects>, limit_bytes: usize, pool: Handle) -> Self {
        Self { objects, limit_bytes, pool, ahead: Mutex::default() }
    }

    /// The bytes of a `range` of a file that has these `extents` there, and holes between them.
    pub async fn gather(
        &self,
        capability: Capability,
        range: &Range<u64>,
        extents: &[Extent],
    ) -> Result<Bytes, Errno> {
        let len = (range.end - range.start) as usize;
        let pieces = self.fetch(capability, extents).await?;
        if let [(_, only)] = &pieces[..]
            && only.len() == len
        {
            return Ok(only.clone());
        }
        let mut bytes = BytesMut::with_capacity(len);
        for (offset, piece) in pieces {
            bytes.resize((offset - range.start) as usize, 0);
            bytes.extend_from_slice(&piece);
        }
        bytes.resize(len, 0);
        Ok(bytes.freeze())
    }

    /// The bytes of `extents` in order, in pieces, each with its offset in the file.
    pub async fn fetch(
        &self,
        capability: Capability,
        extents: &[Extent],
    ) -> Result<Vec<(u64, Bytes)>, Errno> {
        let fetches = wanted_ranges(extents).into_iter().map(|(object, range)| async move {
            let key = (object.id, range.start);
            Ok::<_, Errno>((key, self.fetch_range(capability, object, range).await?))
        });
        let fetched: BTreeMap<_, _> =
            stream::iter(fetches).buffer_unordered(FETCHES_AT_ONCE).try_collect().await?;

        let mut pieces = Vec::with_capacity(extents.len());
        for extent in extents {
            match extent.source {
                Source::Inline(ref bytes) => pieces.push((extent.offset, bytes.clone())),
                Source::Object { object, skip, len, key } => {
                    let (_, around) =
                        fetched.range(..=(object.id, skip)).next_back().ok_or(Errno::Io)?;
                    let mut offset = extent.offset;
                    for mut piece in around.slice(skip..skip.saturating_add(len)) {
                        if let Some(key) = key {
                            let mut plain = BytesMut::from(&piece[..]);
                            pack::crypt(key, skip + (offset - extent.offset) as u32, &mut plain);
                            piece = plain.freeze();
                        }
                        let next = offset + piece.len() as u64;
                        pieces.push((std::mem::replace(&mut offset, next), piece));
                    }
                    // An extent that reaches past its object must not read as a hole.
                    if offset != extent.end() {
                        return Err(Errno::Io);
                    }
                }
            }
        }
        Ok(pieces)
    }

    /// Starts to fetch, in order and while memory lasts, the objects of which `extents` hold much.
    pub fn prefetch(&self, capability: Capability, extents: &[Extent]) {
        let mut wanted: HashMap<ObjectId, u32> = HashMap::default();
        let (mut ahead, now) = (self.ahead.lock(), Instant::now());
        for extent in extents {
            let Source::Object { object, len, key: None, .. } = extent.source else { continue };
            let wanted = wanted.entry(object.id).or_default();
            *wanted = wanted.saturating_add(len);
            if *wanted < object.len / 4 || ahead.contains_key(&object.id) {
                continue;
            }
            if !self.has_room(&ahead, object) {
                ahead.retain(|_, held| now < held.expires);
                if !self.has_room(&ahead, object) {
                    return;
                }
            }
            let objects = self.objects.clone();
            let task =
                async move { objects.get(capability, object, 0..object.len, Instant::now()).await };
            let task = AbortOnDropHandle::new(self.pool.spawn(task));
            let fetch = task.map(|ended| Ok(ended.or(Err(Errno::Io))??.into()));
            let (fetch, len) = (fetch.boxed().shared(), object.len);
            ahead.insert(object.id, Ahead { fetch, len, unread: len, expires: now + UNREAD_LIFE });
        }
    }

    pub fn forget(&self, file: FileId) {
        self.ahead.lock().retain(|object, _| object.file != file);
    }

    /// Files share the memory evenly, so that the first readers do not starve the rest.
    fn has_room(&self, ahead: &BTreeMap<ObjectId, Ahead>, object: Object) -> bool {
        let (mut all, mut own, mut files, mut last) = (object.len as usize, 0, 1, object.id.file);
        for (id, held) in ahead {
            all += held.len as usize;
            if id.file == object.id.file {
                own += held.len as usize;
            } else if std::mem::replace(&mut last, id.file) != id.file {
                files += 1;
            }
        }
        all <= self.limit_bytes && own < self.limit_bytes / files
    }

    async fn fetch_range(
        &self,
        capability: Capability,
        object: Object,
        range: Range<u32>,
    ) -> Result<Fetched, Errno> {
        let called = Instant::now();
        let held = self.ahead.lock().get(&object.id).map(|held| held.fetch.clone());
        if let Some(fetch) = held {
            let whole = fetch.await;
            self.consume(object.id, if whole.is_ok() { range.len() as u32 } else { object.len });
            // The object as a whole may be past saving while this part of it is not.
            if let Ok(pieces) = whole {
                return Ok(Fetched { start: 0, pieces });
            }
        }
        let start = range.start;
        Ok(Fetched {
            start,
            pieces: self.objects.get(capability, object, range, called).await?.into(),
        })
    }

    fn consume(&self, object: ObjectId, bytes: u32) {
        let mut ahead = self.ahead.lock();
        let Some(held) = ahead.get_mut(&object) else { return };
        held.unread = held.unread.saturating_sub(bytes);
        held.expires = Instant::now() + PARTLY_READ_LIFE;
        if held.unread == 0 {
            ahead.remove(&object);
        }
    }
}

impl Fetched {
    fn slice(&self, range: Range<u32>) -> impl Iterator<Item = Bytes> {
        let mut next = self.start as usize;
        self.pieces.iter().filter_map(move |piece| {
            let start = next;
            next += piece.len();
            let (from, to) = (start.max(range.start as usize), next.min(range.end as usize));
            (from < to).then(|| piece.slice(from - start..to - start))
        })
    }
}

/// The ranges of objects to fetch for `extents`, with near ones joined.
fn wanted_ranges(extents: &[Extent]) -> Vec<(Object, Range<u32>)> {
    let ranges = extents.iter().filter_map(|extent| match extent.source {
        Source::Object { object, skip, len, .. } => Some((object, skip..skip.saturating_add(len))),
        Source::Inline(_) => None,
    });
    let mut ranges: Vec<_> = ranges.collect();
    ranges.sort_unstable_by_key(|(object, range)| (object.id, range.start));
    ranges.dedup_by(|(object, range), (before, joined)| {
        let is_near = object == before && range.start.saturating_sub(joined.end) < BRIDGED_BYTES;
        if is_near {
            joined.end = joined.end.max(range.end);
        }
        is_near
    });
    ranges
}
