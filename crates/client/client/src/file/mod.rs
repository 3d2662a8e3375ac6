//! Open files.

mod closed;
mod eviction;
mod held;
mod inode;
mod keeper;
mod latest;
mod lock;
mod open;
mod pattern;
mod permit;
mod reports;
mod table;
mod write_lock;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_file_data::Sought;
use shoal_proto::data::MAX_FILE_BYTES;
use shoal_proto::meta::{Node, SetAttr};
use shoal_proto::{Attr, Caller, Errno, FileId, Rights, SessionId};

use crate::session_state::SessionState;
use crate::{Budget, Client};
use inode::Span;
pub use open::{Create, OpenFlags, Opening};
use pattern::Pattern;
pub(crate) use permit::Permit;
pub use reports::Reports;
use table::Binding;
pub use table::OpenFiles;

/// An open regular file.
///
/// If it is open for writing, its reads see every write that has returned on any client. If not, they
/// see this client's writes, and others' as of the latest open, `stat`, sync or lock of the file by this
/// client. Dropping it closes it in the background, where errors reach nobody.
pub struct File {
    client: Client,
    flags: OpenFlags,
    attr: Attr,
    is_new: bool,
    had_other_writers: bool,
    opened_in: SessionId,
    lock_budget: Option<Budget>,
    state: Mutex<State>,
}

struct State {
    /// Replaced after an eviction, unless that has cost the handle something.
    binding: Arc<Binding>,
    /// An eviction took its locks or its unflushed writes. It then fails for good: what the program
    /// has read under the lock may be out of date, and what it would write is the second half of
    /// something whose first half is gone.
    is_lost: bool,
    /// How many [`File::write_back`] calls are under way. Their bytes count as unflushed.
    write_backs: usize,
    pattern: Pattern,
}

enum Edit<'a> {
    Write { offset: u64, bytes: &'a [u8] },
    Append(&'a [u8]),
    Punch { offset: u64, len: u64 },
    Allocate { size: u64 },
}

impl Client {
    fn bind(
        &self,
        session_state: Arc<SessionState>,
        caller: &Caller,
        Node { mut attr, opened, .. }: Node,
        flags: OpenFlags,
        is_new: bool,
    ) -> Result<File, Errno> {
        let opened_in = session_state.session.id();
        let opened = opened.ok_or(Errno::Io)?;
        let had_other_writers = opened.has_writers;
        let binding = Binding::new(session_state, caller.clone(), &attr, opened, is_new);
        attr.size = binding.inode.data.size();
        let state = Mutex::new(State {
            binding: Arc::new(binding),
            is_lost: false,
            write_backs: 0,
            pattern: Pattern::default(),
        });
        self.begin_reporting(attr.file);
        Ok(File {
            client: self.clone(),
            flags,
            attr,
            is_new,
            had_other_writers,
            opened_in,
            lock_budget: None,
            state,
        })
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

    /// The size as this handle's reads see it. Asks nobody.
    pub fn size(&self) -> u64 {
        self.bound().inode.data.size()
    }

    /// The version that this handle's reads see at least, unless they may see unflushed writes too.
    pub fn version(&self) -> Option<u64> {
        self.bound().inode.data.clean_version()
    }

    /// Whether another client seemed to have the file open to write when this was opened.
    pub fn had_other_writers(&self) -> bool {
        self.had_other_writers
    }

    /// Whether any of the session's handles has the file open to write.
    pub fn has_writers(&self) -> bool {
        self.bound().permit.session_state.files.writers(self.id()) > 0
    }

    pub async fn stat(&self) -> Result<Attr, Errno> {
        self.client.stat(&self.bound().permit.caller, self.id()).await
    }

    /// As [`Client::set_attr`], but a file that is open to write can be truncated whatever its mode.
    pub async fn set_attr(&self, set: SetAttr) -> Result<Attr, Errno> {
        loop {
            let binding = self.binding().await?;
            let permit = &binding.permit;
            let capability = permit.may_write().then_some(permit.capability);
            match self
                .client
                .set_attr_with(&permit.caller, self.id(), set.clone(), capability)
                .await
            {
                // It went out in the next session, where that capability is void.
                Err(Errno::Denied) if binding.has_ended() => {}
                result => return result,
            }
        }
    }

    /// Up to `len` bytes, fewer only at the end of the file.
    pub async fn read(&self, offset: u64, len: usize) -> Result<Bytes, Errno> {
        if self.flags.rights == Rights::WRITE {
            return Err(Errno::BadHandle);
        }
        let bytes = offset..offset.saturating_add(len as u64).min(MAX_FILE_BYTES);
        self.look_at(bytes, |binding| async move {
            binding.inode.data.read(&binding.permit, offset, len).await
        })
        .await
    }

    /// As `lseek` with `SEEK_DATA` or `SEEK_HOLE`, in the file that a read would see.
    pub async fn seek(&self, from: u64, sought: Sought) -> Result<Option<u64>, Errno> {
        let from = from.min(MAX_FILE_BYTES);
        self.look_at(from..MAX_FILE_BYTES, |binding| async move {
            binding.inode.data.seek(&binding.permit, from, sought).await
        })
        .await
    }

    /// A writer first has other clients commit what they have written of `bytes`.
    async fn look_at<T, F: Future<Output = Result<T, Errno>>>(
        &self,
        bytes: Range<u64>,
        look: impl Fn(Arc<Binding>) -> F,
    ) -> Result<T, Errno> {
        loop {
            let binding = self.binding().await?;
            let found = async {
                if self.is_writable() && !bytes.is_empty() {
                    let flushed = binding.permit.flushed(bytes.clone()).await?;
                    binding.inode.data.refresh(&flushed.attr, None);
                }
                look(binding.clone()).await
            };
            match found.await {
                Err(_) if binding.has_ended() => {}
                result => return result,
            }
        }
    }

    pub async fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), Errno> {
        let edit =
            if self.flags.append { Edit::Append(bytes) } else { Edit::Write { offset, bytes } };
        self.edit(edit).await.map(drop)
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

    /// As `fsync`: makes all of this client's writes to the file durable and visible, together.
    pub async fn sync(&self) -> Result<(), Errno> {
        self.intact()?.inode.commit().await?;
        self.catch_up().await
    }

    /// Has later reads see what others have written so far. Those of a writer do so anyway.
    async fn catch_up(&self) -> Result<(), Errno> {
        if self.is_writable() {
            return Ok(());
        }
        match Box::pin(self.stat()).await {
            Ok(_) | Err(Errno::Stale) => Ok(()),
            Err(errno) => Err(errno),
        }
    }

    /// What closing one descriptor does: as [`Self::sync`], unless the file is open only to read.
    pub async fn flush(&self) -> Result<(), Errno> {
        if !self.is_writable() {
            return Ok(());
        }
        let binding = self.bound();
        if binding.has_fellow_writers() {
            Box::pin(binding.inode.gather_writes()).await;
        }
        let binding = self.intact()?;
        binding.inode.commit_last(&binding.permit.session_state).await
    }

    /// As [`Self::flush`], and ends the locks that were taken through this handle.
    pub async fn close(self) -> Result<(), Errno> {
        self.flush().await.and(self.bound().end_locks().await)
    }

    fn is_writable(&self) -> bool {
        self.flags.rights.contains(Rights::WRITE)
    }

    /// Returns where the edit begins.
    async fn edit(&self, edit: Edit<'_>) -> Result<u64, Errno> {
        if !self.is_writable() {
            return Err(Errno::BadHandle);
        }
        let Some(span) = self.span(&edit)? else { return Ok(self.size()) };
        loop {
            let binding = self.binding().await?;
            let (data, link) = (&binding.inode.data, &binding.permit);
            let has_room = match edit {
                Edit::Write { bytes, .. } | Edit::Append(bytes) => {
                    binding.inode.take_room(bytes.len() as u64)
                }
                Edit::Punch { .. } | Edit::Allocate { .. } => true,
            };
            let _gate = match binding.inode.lock(link, span.clone(), !has_room).await {
                Err(_) if binding.has_ended() => continue,
                gate => gate?,
            };
            let apply = async {
                match edit {
                    Edit::Write { offset, bytes } => {
                        data.write(link, offset, bytes).await.and(Ok(offset))
                    }
                    Edit::Append(bytes) => {
                        let end = data.size();
                        data.write(link, end, bytes).await.and(Ok(end))
                    }
                    Edit::Punch { offset, len } => {
                        data.punch(link, offset, len).await.and(Ok(offset))
                    }
                    Edit::Allocate { size } => data.allocate(link, size).await.and(Ok(0)),
                }
            };
            let start = match has_room {
                true => apply.await?,
                false => Box::pin(binding.inode.write_through(apply)).await?,
            };
            // Another thread may have found nothing unflushed just before, and opened the file anew.
            if binding.has_ended() {
                self.state.lock().is_lost = true;
                return Err(Errno::Io);
            }
            return Ok(start);
        }
    }

    /// What an edit needs the write lock on, unless it changes nothing.
    fn span(&self, edit: &Edit<'_>) -> Result<Option<Span>, Errno> {
        let (start, len) = match *edit {
            Edit::Append(bytes) => return Ok((!bytes.is_empty()).then_some(Span::Tail)),
            Edit::Write { offset, bytes } => (offset, bytes.len() as u64),
            Edit::Punch { offset, len } => (offset, len),
            Edit::Allocate { size } => (size.saturating_sub(1), size.min(1)),
        };
        let end =
            start.checked_add(len).filter(|end| *end <= MAX_FILE_BYTES).ok_or(Errno::TooLarge)?;
        Ok((len > 0).then(|| Span::Bytes(start..end, self.state.lock().pattern.note(start..end))))
    }
}

impl Drop for File {
    fn drop(&mut self) {
        self.client.end_reporting(self.id());
        let binding = &self.state.get_mut().binding;
        let is_unsettled = binding.permit.may_write() && binding.inode.is_unsettled();
        if is_unsettled || binding.holds_locks() {
            // The binding keeps the file in the table, where its next handle finds these locks.
            let binding = binding.clone();
            self.client.0.runtime.spawn(async move {
                let _told_to_writers = binding.inode.commit().await;
                binding.end_locks().await
            });
        }
    }
}
