//! Appends puts to the newest segment: all that have queued up meanwhile share the next sync.

use std::io;

use shoal_proto::data::Fragment;
use shoal_proto::object::{Part, Refusal};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};

use super::index::Freed;
use super::segment::{self, BATCH_BYTES, Record, SEGMENT_BYTES, SegmentId};
use super::{Store, is_full};
use crate::disk::on_disk;

pub(super) struct Put {
    pub part: Part,
    pub fragment: Fragment,
    pub done: oneshot::Sender<Result<(), Refusal>>,
    /// Its share of the queue's bound.
    pub _room: OwnedSemaphorePermit,
}

/// The segment that is being appended to.
struct Head {
    id: SegmentId,
    records: Vec<Record>,
}

impl Head {
    fn end(&self) -> u64 {
        self.records.last().map_or(0, |record| record.span().end)
    }
}

/// Puts are not stored until this runs.
pub struct Writer {
    pub(super) puts: mpsc::UnboundedReceiver<Put>,
    pub(super) next_number: u64,
}

impl Writer {
    pub async fn run(mut self, store: &Store, random: impl Fn() -> u64) {
        let mut open: Option<Head> = None;
        while let Some(first) = self.puts.recv().await {
            let batch = self.gather(store, first);
            if batch.is_empty() {
                continue;
            }
            let mut head = {
                let mut index = store.index.lock();
                // The last segment is gone if all its fragments have been deleted.
                let head = open.take().filter(|head| index.has_segment(head.id));
                let head = head.unwrap_or_else(|| self.new_head(random()));
                index.pin(head.id);
                head
            };
            let mut freed = Freed::default();
            let id = head.id;
            let result = append(store, &mut head, &batch, &mut freed).await.map_err(|error| {
                tracing::error!(segment = %id, %error, "cannot store fragments");
                if is_full(&error) { Refusal::NoSpace } else { Refusal::Io }
            });
            batch.into_iter().for_each(|put| _ = put.done.send(result));
            // After a failed sync nobody can say what the file holds, so it is left for good.
            match result {
                Ok(()) if head.end() < SEGMENT_BYTES => open = Some(head),
                Ok(()) => seal(store, head).await,
                Err(_) => {}
            }
            store.index.lock().unpin(id, &mut freed);
            store.release(freed).await;
        }
    }

    /// The next batch. Puts for which there is no room are refused here.
    fn gather(&mut self, store: &Store, first: Put) -> Vec<Put> {
        // A disk that cannot tell is not full: the write will find out what it is.
        let room = store.space().map_or(u64::MAX, |space| space.free_bytes);
        let (mut batch, mut bytes) = (Vec::new(), 0);
        for put in [first].into_iter().chain(std::iter::from_fn(|| self.puts.try_recv().ok())) {
            if bytes + Record::bytes(&put.part) > room {
                _ = put.done.send(Err(Refusal::NoSpace));
                continue;
            }
            bytes += Record::bytes(&put.part);
            batch.push(put);
            if bytes >= BATCH_BYTES {
                break;
            }
        }
        batch
    }

    fn new_head(&mut self, salt: u64) -> Head {
        self.next_number += 1;
        Head { id: SegmentId { number: self.next_number, salt }, records: Vec::new() }
    }
}

/// Writes and syncs a batch, and only then lets the index know of it.
async fn append(
    store: &Store,
    head: &mut Head,
    batch: &[Put],
    freed: &mut Freed,
) -> io::Result<()> {
    let (id, start, earlier) = (head.id, head.end(), head.records.len());
    let mut pieces = Vec::new();
    for put in batch {
        let record = Record { part: put.part, offset: head.end() };
        record.encode(id, put.fragment.clone(), &mut pieces);
        head.records.push(record);
    }
    let written = on_disk(&store.disk, move |disk| {
        let file = if start == 0 { disk.create(&id.to_string())? } else { id.open(disk)? };
        file.write(start, &pieces).map(|()| file)
    });
    let synced = match written.await {
        Ok(file) => on_disk(&store.disk, move |_| file.sync()).await,
        Err(error) => Err(error),
    };
    if synced.is_ok() {
        store.probe.note_write();
        let mut index = store.index.lock();
        head.records[earlier..].iter().for_each(|&record| index.insert(id, record, freed));
    } else {
        freed.spans.entry(id).or_default().push(start..head.end());
    }
    synced
}

async fn seal(store: &Store, head: Head) {
    let segment = head.id;
    let seal = move |disk: &dyn crate::Disk| {
        segment::seal(&*segment.open(disk)?, segment, head.end(), &head.records)
    };
    if let Err(error) = on_disk(&store.disk, seal).await {
        tracing::warn!(%segment, %error, "the segment will be searched at the next start");
    }
}
