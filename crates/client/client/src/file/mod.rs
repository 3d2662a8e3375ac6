//! Open files.

mod allocate;
mod announce;
mod author;
mod closed;
mod eviction;
mod held;
mod inode;
mod keeper;
mod latest;
mod lock;
mod long_write;
mod loss;
mod open;
mod pattern;
mod permit;
mod read;
mod reports;
mod room;
mod sightings;
mod table;
mod write_lock;

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use shoal_proto::data::MAX_FILE_BYTES;
use shoal_proto::lock::{Ahead, WHOLE_FILE};
use shoal_proto::meta::{Node, SetAttr};
use shoal_proto::{Attr, Caller, Errno, FileId, Rights};

use crate::session_state::SessionState;
use crate::{Budget, Client};
pub use author::{Author, for_author};
use eviction::Standing;
use inode::Span;
pub use long_write::LongWrite;
pub use loss::Losses;
pub use open::{Create, OpenFlags, Opening};
use pattern::Pattern;
pub(crate) use permit::Permit;
pub use reports::{Kept, Reports};
use table::Binding;
pub use table::OpenFiles;

/// An open regular file.
///
/// If it is open for writing, its reads see every write that has returned on any client. If not, they
/// see this client's writes, all that others have committed, and what others had written by the latest
/// open, `stat`, sync or lock of the file by this client. Dropping it closes it in the background, where
/// errors reach nobody.
///
/// If the file's unflushed writes are lost, every handle that is open by then fails until it is closed.
pub struct File {
    client: Client,
    flags: OpenFlags,
    attr: Attr,
    is_new: bool,
    lock_budget: Option<Budget>,
    standing: Standing,
    pattern: Mutex<Pattern>,
}

/// Is given what a range of the file holds, and the version since which only this client has changed
/// the file. Returns what to write at the start of that range.
pub type Merge<'a> = &'a (dyn Fn(&[u8], u64) -> Result<Vec<u8>, Errno> + Sync);

/// How a write stands to others.
#[derive(Clone, Copy)]
pub enum Manner<'a> {
    Plain,
    PieceOf(&'a LongWrite),
    /// It gives `EAGAIN`, and does nothing, unless [`File::own_end`] still has an answer.
    IfAlone,
}

enum Edit<'a> {
    Write { offset: u64, bytes: &'a [u8] },
    Append(&'a [u8]),
    Merge { offset: u64, len: usize, merge: Merge<'a> },
    Punch { offset: u64, len: u64 },
    Allocate { size: u64 },
}

/// What an open notes before it asks.
struct Start {
    /// So that a capability is never from an older session than its handle.
    session_state: Arc<SessionState>,
    censuses: u64,
}

impl Client {
    async fn start_open(&self) -> Result<Start, Errno> {
        Ok(Start { session_state: self.session_state().await?, censuses: self.censuses() })
    }

    async fn bind(
        &self,
        Start { session_state, censuses }: Start,
        caller: &Caller,
        Node { mut attr, opened, .. }: Node,
        flags: OpenFlags,
        is_new: bool,
    ) -> Result<File, Errno> {
        let opened = opened.ok_or(Errno::Io)?;
        if let Some(open) = session_state.files.get(attr.file) {
            open.write_off(&session_state).await;
        }
        let binding = Binding::new(session_state, caller.clone(), &attr, opened, is_new);
        attr.size = binding.inode.data.size();
        self.begin_reporting(&attr, caller, flags.rights);
        // A census may have had it reaped since the shard answered, or since the answer was cached.
        let is_in_doubt = attr.links == 0 || self.censuses() != censuses;
        let query = is_in_doubt.then(|| binding.permit.reopening());
        let file = File {
            client: self.clone(),
            flags,
            attr,
            is_new,
            lock_budget: None,
            standing: Standing::new(binding),
            pattern: Mutex::default(),
        };
        if let Some(query) = query {
            Box::pin(self.query(file.id().shard(), caller, query)).await?;
        }
        Ok(file)
    }
}

impl File {
    pub fn id(&self) -> FileId {
        self.attr.file
    }

    /// The attributes when it was opened.
    pub fn attr(&self) -> &Attr {
        &self.attr
    }

    /// Whether the open created it.
    pub fn is_new(&self) -> bool {
        self.is_new
    }

    /// The size as far as this client has heard. Asks nobody.
    pub fn size(&self) -> u64 {
        self.latest_inode().data.size()
    }

    /// The version that this handle's reads see at least, unless they may see unflushed writes too.
    pub fn version(&self) -> Option<u64> {
        self.latest_inode().data.clean_version()
    }

    /// The version that this handle's reads see at least, under any unflushed writes.
    pub fn committed_version(&self) -> u64 {
        *self.latest_inode().data.versions().end()
    }

    /// Whether the client holds a lock on the file, through any handle.
    pub fn has_locks(&self) -> bool {
        !self.latest_inode().locks.is_empty()
    }

    /// The size, if this client has all of the file's write lock, and no other has changed it while it was open.
    pub fn own_end(&self) -> Option<u64> {
        self.present()?.1.own_end()
    }

    pub async fn stat(&self) -> Result<Attr, Errno> {
        self.client.stat(&self.caller(), self.id()).await
    }

    /// As [`Client::set_attr`], but a file that is open to write can be truncated whatever its mode.
    pub async fn set_attr(&self, set: SetAttr) -> Result<Attr, Errno> {
        self.set_attr_as(&self.caller(), set).await
    }

    /// The same for whoever has been given the handle.
    pub async fn set_attr_as(&self, caller: &Caller, set: SetAttr) -> Result<Attr, Errno> {
        loop {
            let binding = self.binding().await?;
            // Or it could follow writes that are then lost.
            binding.inode.commit_last(&binding.permit.session_state).await?;
            self.check()?;
            let permit = &binding.permit;
            let capability = permit.may_write().then_some(permit.capability);
            match self.client.set_attr_with(caller, self.id(), set.clone(), capability).await {
                // It went out in the next session, where that capability is void.
                Err(Errno::Denied) if binding.has_ended() => {}
                result => return result,
            }
        }
    }

    pub async fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), Errno> {
        let offset = (!self.flags.append).then_some(offset);
        self.write_as(Manner::Plain, offset, bytes).await.map(drop)
    }

    /// Writes at `offset`, or else appends. Returns where.
    pub async fn write_as(
        &self,
        manner: Manner<'_>,
        offset: Option<u64>,
        bytes: &[u8],
    ) -> Result<u64, Errno> {
        let edit = offset.map_or(Edit::Append(bytes), |offset| Edit::Write { offset, bytes });
        self.edit_as(manner, edit).await
    }

    /// Writes after every write that has returned on any client, and says where that is.
    pub async fn append(&self, bytes: &[u8]) -> Result<u64, Errno> {
        self.edit(Edit::Append(bytes)).await
    }

    /// Makes a hole. The size stays.
    pub async fn punch(&self, offset: u64, len: u64) -> Result<(), Errno> {
        self.edit(Edit::Punch { offset, len }).await.map(drop)
    }

    /// Makes the file at least `size` bytes long.
    pub async fn allocate(&self, size: u64) -> Result<(), Errno> {
        self.edit(Edit::Allocate { size }).await.map(drop)
    }

    /// As `fsync`: as [`Self::save`], and other clients commit what they have written so far.
    pub async fn sync(&self) -> Result<(), Errno> {
        self.save().await?;
        match self.present().is_some_and(|(_, inode)| inode.is_sole_writer()) {
            true => Ok(()),
            false => self.ask_writers().await,
        }
    }

    /// Makes all of this client's writes to the file durable and visible, together.
    pub async fn save(&self) -> Result<(), Errno> {
        let committed = match self.present() {
            Some((_, inode)) => inode.commit().await,
            None => Ok(()),
        };
        self.check_synced().and(committed)
    }

    /// Has later reads see what others have written so far. Those of a writer do so anyway.
    async fn catch_up(&self) -> Result<(), Errno> {
        if self.is_writable() { Ok(()) } else { self.ask_writers().await }
    }

    async fn ask_writers(&self) -> Result<(), Errno> {
        match Box::pin(self.stat()).await {
            Ok(_) | Err(Errno::Stale) => Ok(()),
            Err(errno) => Err(errno),
        }
    }

    /// What closing one descriptor does: as [`Self::save`], unless the file is open only to read.
    pub async fn flush(&self) -> Result<(), Errno> {
        if !self.is_writable() {
            return Ok(());
        }
        if let Some((session_state, inode)) = self.present() {
            if session_state.files.writers(self.id()) > 1 {
                Box::pin(inode.gather_writes()).await;
            }
            inode.commit_last(&session_state).await?;
        }
        self.check()
    }

    /// As [`Self::flush`], and ends the locks that were taken through this handle.
    pub async fn close(self) -> Result<(), Errno> {
        self.flush().await.and(self.end_locks().await)
    }

    pub fn is_writable(&self) -> bool {
        self.flags.rights.contains(Rights::WRITE)
    }

    fn edit(&self, edit: Edit<'_>) -> impl Future<Output = Result<u64, Errno>> {
        self.edit_as(Manner::Plain, edit)
    }

    /// Returns where the edit begins.
    async fn edit_as(&self, manner: Manner<'_>, edit: Edit<'_>) -> Result<u64, Errno> {
        if !self.is_writable() {
            return Err(Errno::BadHandle);
        }
        let is_piece = matches!(manner, Manner::PieceOf(_));
        let Some(span) = self.span(&edit, is_piece)? else { return Ok(self.size()) };
        // A long write's next piece may be waiting for the page that is written back.
        let awaits_long_writes = !is_piece && !matches!(edit, Edit::Merge { .. });
        loop {
            let binding = self.binding().await?;
            let author = match edit {
                Edit::Merge { .. } => binding.permit.of_stores(),
                _ => binding.permit.of_author(),
            };
            let (data, link) = (&binding.inode.data, &*author);
            if awaits_long_writes {
                binding.inode.commit_if_scattered().await?;
            }
            let len = match edit {
                Edit::Write { bytes, .. } | Edit::Append(bytes) => bytes.len() as u64,
                Edit::Merge { len, .. } => len as u64,
                Edit::Punch { .. } | Edit::Allocate { .. } => 0,
            };
            let has_room = binding.inode.has_room(len);
            let is_alone = !has_room || matches!(edit, Edit::Merge { .. });
            let _between = match !has_room && awaits_long_writes {
                true => Some(Box::pin(binding.inode.between_long_writes(&WHOLE_FILE)).await),
                false => None,
            };
            let locked = binding.inode.lock(link, span.clone(), is_alone, awaits_long_writes);
            let _gate = match locked.await {
                Err(_) if binding.has_ended() => continue,
                gate => gate?,
            };
            // Writes may have been dropped during the wait, and this one must not follow the gap.
            self.check()?;
            if self.client.0.refuses_writes.load(SeqCst) {
                return Err(Errno::Io);
            }
            if matches!(manner, Manner::IfAlone) && binding.inode.own_end().is_none() {
                return Err(Errno::WouldBlock);
            }
            // Only now, or a write that went through alone meanwhile could have spent it.
            let room = binding.inode.take_room(len);
            if has_room && room.is_none() {
                continue;
            }
            let has_room = room.is_some();
            let start = match edit {
                Edit::Write { offset, bytes } => {
                    binding.inode.write(link, offset, bytes, has_room).await.and(Ok(offset))
                }
                Edit::Append(bytes) => {
                    let end = data.size();
                    binding.inode.write(link, end, bytes, has_room).await.and(Ok(end))
                }
                Edit::Merge { offset, len, merge } => {
                    let old = Box::pin(data.read(link, offset, len)).await?;
                    let new = merge(&old, data.own_since().await)?;
                    self.check()?;
                    binding.inode.write(link, offset, &new, has_room).await.and(Ok(offset))
                }
                Edit::Punch { offset, len } => data.punch(link, offset, len).await.and(Ok(offset)),
                Edit::Allocate { size } => data.allocate(link, size).await.and(Ok(0)),
            }?;
            if is_piece {
                binding.inode.long_writes.note_piece();
            }
            // Another thread may have found nothing unflushed just before, and opened the file anew.
            if binding.has_ended() {
                self.note_eviction();
                return Err(Errno::Io);
            }
            return Ok(start);
        }
    }

    /// What an edit needs the write lock on, unless it changes nothing.
    fn span(&self, edit: &Edit<'_>, is_piece: bool) -> Result<Option<Span>, Errno> {
        let (start, len) = match *edit {
            Edit::Append(bytes) => return Ok((!bytes.is_empty()).then_some(Span::Tail)),
            Edit::Write { offset, bytes } => (offset, bytes.len() as u64),
            Edit::Merge { offset, len, .. } => (offset, len as u64),
            Edit::Punch { offset, len } => (offset, len),
            Edit::Allocate { size } => (size.saturating_sub(1), size.min(1)),
        };
        let end =
            start.checked_add(len).filter(|end| *end <= MAX_FILE_BYTES).ok_or(Errno::TooLarge)?;
        let ahead =
            || if is_piece { Ahead::default() } else { self.pattern.lock().note(start..end) };
        Ok((len > 0).then(|| Span::Bytes(start..end, ahead())))
    }
}
