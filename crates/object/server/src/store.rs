//! One server's fragments on its disk. It knows nothing of other servers.

mod index;
mod probe;
mod segment;
#[cfg(test)]
mod tests;
mod writer;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use index::{Freed, Index};
use parking_lot::{Mutex, MutexGuard};
use probe::Probe;
use rustix::io::Errno;
use segment::{Record, SegmentId};
use shoal_proto::data::Fragment;
use shoal_proto::manager::Space;
use shoal_proto::object::{Cursor, Part, Refusal};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::sleep;
use writer::Put;
pub use writer::Writer;

use crate::disk::{Disk, on_disk};

/// Rises with any change to what is stored.
pub const FORMAT: u32 = 1;
/// Begins the name of an empty file. No flipped byte can reach a name.
const FORMATION_PREFIX: &str = "formation-";
/// The most bytes of puts that wait for the disk. The network holds large puts back sooner, which
/// is cheaper than refusing them, so only a flood of small ones comes to this.
const QUEUE_BYTES: usize = 640 << 20;
const READS_AT_ONCE: usize = 4;

pub struct Store {
    disk: Arc<dyn Disk>,
    capacity_bytes: Option<u64>,
    index: Mutex<Index>,
    puts: mpsc::UnboundedSender<Put>,
    queue_room: Arc<Semaphore>,
    readers: Semaphore,
    probe: Probe,
}

impl Store {
    /// Finds what earlier runs have left on the disk.
    pub async fn open(
        disk: Arc<dyn Disk>,
        capacity_bytes: Option<u64>,
    ) -> io::Result<(Self, Writer)> {
        let (index, freed, next_number) = on_disk(&disk, load).await?;
        let (puts, queued) = mpsc::unbounded_channel();
        let store = Self {
            disk,
            capacity_bytes,
            index: Mutex::new(index),
            puts,
            queue_room: Arc::new(Semaphore::new(QUEUE_BYTES)),
            readers: Semaphore::new(READS_AT_ONCE),
            probe: Probe::default(),
        };
        store.release(freed).await;
        Ok((store, Writer { puts: queued, next_number }))
    }

    /// Which forming of the file system these fragments are from. Another would use their ids
    /// again, for other bytes.
    pub async fn formation(&self) -> Option<u64> {
        let names = on_disk(&self.disk, |disk| disk.list()).await.ok()?;
        names.iter().find_map(|name| name.strip_prefix(FORMATION_PREFIX)?.parse().ok())
    }

    /// Returns the formation if it is now on the disk.
    pub async fn set_formation(&self, formation: u64) -> Option<u64> {
        let name = format!("{FORMATION_PREFIX}{formation}");
        on_disk(&self.disk, move |disk| disk.create(&name).ok().map(|_| formation)).await
    }

    pub fn index(&self) -> MutexGuard<'_, Index> {
        self.index.lock()
    }

    /// What puts may use. A little of the disk is left, for punching holes and for its other users.
    pub fn space(&self) -> io::Result<Space> {
        let disk = self.disk.space()?;
        let reserve = (disk.total_bytes / 50).min(1 << 30);
        let total_bytes = disk.total_bytes.min(self.capacity_bytes.unwrap_or(u64::MAX));
        let unused = total_bytes.saturating_sub(self.index().bytes());
        Ok(Space { total_bytes, free_bytes: unused.min(disk.free_bytes.saturating_sub(reserve)) })
    }

    /// Keeps [`Store::disk_fault`] up to date, with or without traffic.
    pub async fn watch_disk(&self) {
        loop {
            self.probe.run(&self.disk).await;
            sleep(probe::PERIOD).await;
        }
    }

    pub fn disk_fault(&self) -> Option<String> {
        self.probe.fault()
    }

    /// Whether a read failed for the sake of the whole disk, and not of what it read.
    async fn is_disk_at_fault(&self, error: &io::Error) -> bool {
        self.disk_fault().is_some()
            || (error.raw_os_error().is_some() && !self.probe.run(&self.disk).await)
    }

    /// Returns once the fragment is synced. One that is here and sound is never replaced.
    pub async fn put(&self, part: Part, fragment: Fragment) -> Result<(), Refusal> {
        shoal_erasure::verify(&part.object, part.index, &(0..part.object.blocks()), &fragment)
            .map_err(|_| Refusal::Corrupt)?;
        if self.index().conflicts_with(&part) {
            return Err(Refusal::Invalid);
        }
        if self.index().has_sound(&part) {
            return Ok(());
        }
        let room = self.queue_room.clone().try_acquire_many_owned(Record::bytes(&part) as u32);
        let (done, stored) = oneshot::channel();
        _ = self.puts.send(Put { part, fragment, done, _room: room.or(Err(Refusal::Overloaded))? });
        stored.await.unwrap_or(Err(Refusal::Io))
    }

    /// Fails with `Corrupt` whatever kept a working disk from giving the right bytes.
    pub async fn get(&self, part: Part, blocks: Range<u32>) -> Result<Fragment, Refusal> {
        let _turn = self.readers.acquire().await;
        loop {
            let entry = self.index().get(&part).ok_or(Refusal::Missing)?;
            let wanted = blocks.clone();
            let read =
                move |disk: &dyn Disk| entry.record.read(&*entry.segment.open(disk)?, &wanted);
            match on_disk(&self.disk, read).await {
                Ok(fragment) => {
                    if entry.is_damaged && blocks == (0..part.object.blocks()) {
                        self.index().set_damaged(&entry, false);
                    }
                    return Ok(fragment);
                }
                Err(error) if is_shortage(&error) => return Err(Refusal::Overloaded),
                Err(error) if self.is_disk_at_fault(&error).await => return Err(Refusal::Io),
                Err(error) if self.index().set_damaged(&entry, true) => {
                    if !entry.is_damaged {
                        tracing::warn!(?part, segment = %entry.segment, %error, "damaged fragment");
                    }
                    return Err(Refusal::Corrupt);
                }
                // It was deleted or replaced under the read.
                Err(_) => {}
            }
        }
    }

    /// Forgets these fragments at once; the future gives their space back.
    ///
    /// Nothing is synced. A fragment that a loss of power brings back is found to be unwanted, as
    /// it was the first time.
    pub fn delete<I: IntoIterator<Item = Cursor>>(
        &self,
        fragments: I,
    ) -> impl Future<Output = ()> + use<'_, I> {
        let (mut index, mut freed) = (self.index(), Freed::default());
        fragments.into_iter().for_each(|cursor| index.remove(cursor, &mut freed));
        self.release(freed)
    }

    async fn release(&self, freed: Freed) {
        if freed.spans.is_empty() && freed.segments.is_empty() {
            return;
        }
        on_disk(&self.disk, move |disk| {
            let removed = freed.segments.iter().map(|&id| (id, disk.remove(&id.to_string())));
            let punched = freed.spans.into_iter().map(|(id, spans)| {
                let mut spans = segment::joined(spans).into_iter();
                (id, id.open(disk).and_then(|file| spans.try_for_each(|span| file.punch(span))))
            });
            for (segment, result) in removed.chain(punched) {
                if let Some(error) = result.err().filter(|e| e.kind() != io::ErrorKind::NotFound) {
                    tracing::warn!(%segment, %error, "cannot give space back");
                }
            }
        })
        .await;
    }
}

/// Whether the process ran out of something, which says nothing of the disk.
fn is_shortage(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// The index, what it has no use for, and the number of the last segment.
fn load(disk: &dyn Disk) -> io::Result<(Index, Freed, u64)> {
    let mut segments: Vec<_> =
        disk.list()?.iter().filter_map(|name| SegmentId::parse(name)).collect();
    segments.sort();
    let (mut index, mut freed) = (Index::default(), Freed::default());
    for &id in &segments {
        index.pin(id);
        for record in segment::recover(disk, id)? {
            index.insert(id, record, &mut freed);
        }
        index.unpin(id, &mut freed);
    }
    Ok((index, freed, segments.last().map_or(0, |id| id.number)))
}
