//! Turns extents into bytes, by way of the cache, and fetches them ahead of time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_channel::oneshot::Sender;
use futures_util::future::try_join_all;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rangemap::RangeSet;
use shoal_mirror::{Mirror, Ticket};
use shoal_proto::data::{BLOCK_BYTES, Extent, Object, Source};
use shoal_proto::{Capability, Errno, FileId, HashMap, mark};
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout};

use crate::arena::Arena;
use crate::cache::{Cache, Caching, Fetch, Origin, Piece};
use crate::mirrors::Mirrors;
use crate::objects::Objects;
use crate::pack;
use crate::segments::clip;
use crate::streams::ReadAhead;
use crate::window::Window;

/// How many ranges of objects one read fetches at a time.
const FETCHES_AT_ONCE: usize = 32;
/// Wanted ranges of an object with less than this between them are fetched as one.
const BRIDGED_BYTES: u32 = 2 * BLOCK_BYTES;
/// Read-ahead of up to this size passes the window by, so that a small file waits behind no restart.
const SMALL_FETCH_BYTES: usize = 1 << 20;
/// A larger piece stays in the buffer that it came in, since the allocator gives such a buffer pages of its own.
const MOST_MOVED_BYTES: usize = 512 << 10;
/// Fetches of objects that cannot be read hold their room for a minute. Others wait only this long.
const LONGEST_WAIT_FOR_ROOM: Duration = Duration::from_secs(5);

pub struct Reader {
    objects: Arc<Objects>,
    cache: Mutex<Cache>,
    arena: Arc<Arena>,
    mirrors: Mutex<Mirrors>,
    /// For read-ahead.
    window: Arc<Window>,
    pool: Handle,
}

/// Some bytes of an object, in pieces.
struct Fetched {
    start: u32,
    pieces: Vec<Bytes>,
}

impl Reader {
    pub fn new(objects: Arc<Objects>, limit_bytes: usize, pool: Handle) -> Self {
        let (cache, window) =
            (Mutex::new(Cache::new(limit_bytes)), Arc::new(Window::new(limit_bytes)));
        Self {
            objects,
            cache,
            arena: Arena::new(limit_bytes),
            mirrors: Mutex::default(),
            window,
            pool,
        }
    }

    /// The bytes of a `range` of a file that has these `extents` there, and holes between them.
    pub async fn gather(
        &self,
        capability: Capability,
        caching: Caching,
        range: &Range<u64>,
        extents: &[Extent],
    ) -> Result<Bytes, Errno> {
        let len = (range.end - range.start) as usize;
        let pieces = self.fetch(capability, caching, extents).await?;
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
        caching: Caching,
        extents: &[Extent],
    ) -> Result<Vec<(u64, Bytes)>, Errno> {
        let fetches = wanted_ranges(extents).into_iter().map(|(object, range)| async move {
            let origin = Origin { file: capability.file, caching, object };
            Ok::<_, Errno>((
                (object.id, range.start),
                self.fetch_range(capability, origin, range).await?,
            ))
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

    /// Starts to fetch the bytes of `extents`, in order and while the stream's memory lasts.
    pub fn prefetch(
        &self,
        capability: Capability,
        caching: Caching,
        ahead: &ReadAhead,
        extents: &[Extent],
    ) {
        let ranges = ranges_ahead(extents, ahead.is_long).into_iter();
        let ranges = ranges
            .map(|(object, range)| (Origin { file: capability.file, caching, object }, range));
        let fetches = self.cache.lock().read_ahead(ahead.stream, ranges, Instant::now());
        for (origin, fetch) in fetches {
            let (objects, arena, window) =
                (self.objects.clone(), self.arena.clone(), self.window.clone());
            self.pool.spawn(async move {
                let room = match fetch.range.len() {
                    ..=SMALL_FETCH_BYTES => None,
                    len => timeout(LONGEST_WAIT_FOR_ROOM, window.room_for(len, Instant::now()))
                        .await
                        .ok(),
                };
                if !fetch.pieces.iter().all(Sender::is_canceled)
                    && deliver(&objects, &arena, capability, origin, fetch, Instant::now())
                        .await
                        .is_ok()
                    && let Some(room) = room
                {
                    room.finish(objects.have_slack());
                }
            });
        }
    }

    pub fn close(&self, file: FileId) {
        self.cache.lock().close(file);
    }

    pub fn open_mirror(
        &self,
        file: FileId,
        version: u64,
        region: &Range<u64>,
    ) -> Option<Arc<Mirror>> {
        let (mirror, replaced) = self.mirrors.lock().open(file, version, region)?;
        replaced.inspect(|ticket| self.cache.lock().drop_copies(*ticket));
        Some(mirror)
    }

    pub fn find_mirror(&self, ticket: Ticket) -> Option<Arc<Mirror>> {
        self.mirrors.lock().find(ticket)
    }

    /// The `wanted` bytes of a file, widened to whole pieces as far as its `extents` go.
    pub fn pieces_around(
        &self,
        file: FileId,
        wanted: &Range<u64>,
        extents: &[Extent],
    ) -> Range<u64> {
        let (cache, mut around) = (self.cache.lock(), wanted.clone());
        for (offset, origin, range) in clip(extents, wanted).filter_map(|it| as_cached(file, &it)) {
            let whole = &extents[extents.partition_point(|it| it.end() <= offset)];
            let pieces = cache.pieces_around(origin, &range);
            let start =
                offset.saturating_sub((range.start - pieces.start).into()).max(whole.offset);
            let end = whole.end().min(offset + u64::from(pieces.end - range.start));
            around = around.start.min(start)..around.end.max(end);
        }
        around
    }

    /// Has the cache hold the `span` of a file that a mirror has just been filled with. A piece that the
    /// mirror has whole lives there from now on, and so takes its memory only once.
    pub fn move_to_mirror(
        &self,
        file: FileId,
        mirror: &Mirror,
        span: Range<u64>,
        extents: &[Extent],
    ) {
        let (mut cache, mut copied) = (self.cache.lock(), RangeSet::from_iter([span]));
        for (offset, origin, range) in extents.iter().filter_map(|it| as_cached(file, it)) {
            let in_file = |at: u32| offset + u64::from(at - range.start);
            cache.relocate(origin, &range, |piece| {
                copied.remove(in_file(piece.start)..in_file(piece.end));
                mirror.hold(in_file(piece.start)..in_file(piece.end))
            });
        }
        for (offset, bytes) in
            copied.into_iter().filter_map(|it| Some((it.start, mirror.hold(it)?)))
        {
            cache.keep_copy(mirror.ticket(), offset, bytes);
        }
    }

    async fn fetch_range(
        &self,
        capability: Capability,
        origin: Origin,
        range: Range<u32>,
    ) -> Result<Fetched, Errno> {
        let (object, called) = (origin.object, Instant::now());
        if !lies_in(object, &range) {
            return Err(Errno::Io);
        }
        let (pieces, fetches) = self.cache.lock().read(origin, &range, called);
        if fetches.is_empty() {
            mark!("a read was served from the cache of objects");
        }
        let own =
            |fetch| deliver(&self.objects, &self.arena, capability, origin, fetch, called).boxed();
        try_join_all(fetches.into_iter().map(own)).await?;
        let start = pieces.first().map_or(range.start, |first| first.range.start);
        match try_join_all(pieces.into_iter().map(|Piece { bytes, .. }| bytes)).await {
            Ok(pieces) => Ok(Fetched { start, pieces }),
            // Another's fetch was cancelled, or took in a part of the object that is past saving.
            Err(_) => {
                let pieces = self.objects.get(capability, object, range.clone(), called).boxed();
                Ok(Fetched { start: range.start, pieces: pieces.await? })
            }
        }
    }
}

/// Fetches pieces, and hands them to the cache and to all who wait for them.
async fn deliver(
    objects: &Arc<Objects>,
    arena: &Arc<Arena>,
    capability: Capability,
    Origin { object, caching, .. }: Origin,
    Fetch { range, pieces }: Fetch,
    called: Instant,
) -> Result<(), Errno> {
    let fetched = objects.get(capability, object, range, called).await?;
    assert_eq!(fetched.len(), pieces.len(), "{object:?} was not fetched by its data fragments");
    for (piece, bytes) in pieces.into_iter().zip(fetched) {
        let is_moved = caching == Caching::Cached && bytes.len() <= MOST_MOVED_BYTES;
        let moved = is_moved.then(|| arena.copy(&bytes)).flatten();
        let _ = piece.send(moved.unwrap_or(bytes));
    }
    Ok(())
}

/// An extent's offset and where the cache has its bytes, if it has them just as they are read.
fn as_cached(file: FileId, extent: &Extent) -> Option<(u64, Origin, Range<u32>)> {
    let Source::Object { object, skip, len, key: None } = extent.source else { return None };
    let (origin, range) =
        (Origin { file, caching: Caching::Cached, object }, skip..skip.saturating_add(len));
    lies_in(object, &range).then_some((extent.offset, origin, range))
}

fn lies_in(object: Object, range: &Range<u32>) -> bool {
    object.is_well_formed() && !range.is_empty() && range.end <= object.len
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

/// The ranges of objects to read ahead for `extents`, in the order in which they will be needed.
///
/// A long stream that wants a quarter of an object fetches all the rest of it too, since a whole object
/// costs no more with a server down. For that reason it leaves alone an object that it has barely reached.
fn ranges_ahead(extents: &[Extent], is_long: bool) -> Vec<(Object, Range<u32>)> {
    let mut wanted: HashMap<Object, (usize, u64)> = HashMap::default();
    for (nth, extent) in extents.iter().enumerate() {
        if let Source::Object { object, .. } = extent.source {
            wanted.entry(object).or_insert((nth, 0)).1 += extent.bytes();
        }
    }
    let mut ranges = wanted_ranges(extents);
    ranges.retain_mut(|(object, range)| {
        let ((first, bytes), is_stream) = (wanted[object], is_long && !object.is_pack());
        let is_whole = is_stream && bytes >= u64::from(object.len / 4);
        let is_barely_reached = is_stream && !is_whole && first > 0 && first + 1 == extents.len();
        if is_whole {
            range.end = object.len;
        }
        lies_in(*object, range) && !is_barely_reached
    });
    ranges.sort_by_key(|(object, _)| wanted[object].0);
    ranges
}
