//! Changing an open file's bytes, and making the changes durable.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use shoal_proto::data::MAX_FILE_BYTES;
use shoal_proto::lock::{Ahead, WHOLE_FILE};
use shoal_proto::meta::{SetAttr, SetTime};
use shoal_proto::{Attr, Caller, Errno, SessionId};
use tokio::time::Instant;

use super::driver::Span;
use super::handle::File;
use super::long_write::LongWrite;
use super::permit::Author;

/// What a change of bytes must know of the system call that it serves.
#[derive(Clone, Default)]
pub struct WriteCall {
    pub author: Author,
    /// When it began, if not just now. Its waits to store objects count from then.
    pub began: Option<Instant>,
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

impl File {
    /// As [`Client::set_attr`](crate::Client::set_attr), but a file that is open to write can be truncated whatever its mode.
    pub async fn set_attr(&self, set: SetAttr) -> Result<Attr, Errno> {
        let (caller, truncates) = (self.caller(), set.size.is_some());
        self.client.announce_if(truncates, Box::pin(self.set_attr_as(&caller, set))).await
    }

    /// The same for whoever has been given the handle. The caller must announce a truncation.
    pub async fn set_attr_as(&self, caller: &Caller, set: SetAttr) -> Result<Attr, Errno> {
        if let Some(attr) = Box::pin(self.grow_with_commit(caller, &set)).await? {
            return Ok(attr);
        }
        loop {
            let binding = self.binding().await?;
            // Or it could follow writes that are then lost.
            binding.inode.commit_last(None).await?;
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

    /// A truncation must commit the unflushed writes first. If it cuts nothing off, that commit can set the size.
    async fn grow_with_commit(
        &self,
        caller: &Caller,
        set: &SetAttr,
    ) -> Result<Option<Attr>, Errno> {
        let binding = self.binding().await?;
        let only_size = SetAttr {
            size: set.size,
            modified: set.modified.and(Some(SetTime::Now)),
            ..SetAttr::default()
        };
        let grows = |size: &u64| {
            *set == only_size
                && self.is_writable()
                && *caller == binding.permit.caller
                && binding.inode.data.is_dirty()
                && binding.inode.own_end().is_some_and(|end| 0 < end && end <= *size)
        };
        let Some(size) = set.size.filter(grows) else { return Ok(None) };
        match self.edit(&WriteCall::default(), Manner::IfAlone, Edit::Allocate { size }).await {
            Err(Errno::WouldBlock) => return Ok(None),
            grown => grown?,
        };
        binding.inode.commit_last(None).await?;
        self.check()?;
        let mut attr = self.attr.clone();
        binding.files.reconcile(&mut attr);
        Ok(Some(attr))
    }

    pub async fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), Errno> {
        let offset = (!self.flags.append).then_some(offset);
        self.published(|| self.write_as(Manner::Plain, offset, bytes)).await.map(drop)
    }

    /// Writes at `offset`, or else appends. Returns where. The caller must [publish](Self::publish) it.
    pub async fn write_as(
        &self,
        manner: Manner<'_>,
        offset: Option<u64>,
        bytes: &[u8],
    ) -> Result<u64, Errno> {
        self.write_for(&WriteCall::default(), manner, offset, bytes).await
    }

    /// The same, as a part of `call`.
    pub async fn write_for(
        &self,
        call: &WriteCall,
        manner: Manner<'_>,
        offset: Option<u64>,
        bytes: &[u8],
    ) -> Result<u64, Errno> {
        let edit = offset.map_or(Edit::Append(bytes), |offset| Edit::Write { offset, bytes });
        self.edit(call, manner, edit).await
    }

    /// Writes after every write that has returned on any client, and says where that is.
    pub async fn append(&self, bytes: &[u8]) -> Result<u64, Errno> {
        self.published(|| self.write_as(Manner::Plain, None, bytes)).await
    }

    /// Makes a hole. The size stays.
    pub async fn punch(&self, offset: u64, len: u64) -> Result<(), Errno> {
        let call = WriteCall::default();
        self.published(|| self.punch_for(&call, offset, len)).await
    }

    pub async fn punch_for(&self, call: &WriteCall, offset: u64, len: u64) -> Result<(), Errno> {
        self.edit(call, Manner::Plain, Edit::Punch { offset, len }).await.map(drop)
    }

    /// Makes the file at least `size` bytes long.
    pub async fn allocate(&self, size: u64) -> Result<(), Errno> {
        let call = WriteCall::default();
        self.published(|| self.allocate_for(&call, size)).await
    }

    pub async fn allocate_for(&self, call: &WriteCall, size: u64) -> Result<(), Errno> {
        self.edit(call, Manner::Plain, Edit::Allocate { size }).await.map(drop)
    }

    /// Writes bytes that have waited in a cache of the caller's, such as a mapping's pages, which
    /// was empty before the session `cached_since`. If they may have been there during an eviction,
    /// or cannot be written, they are lost as any other unflushed write is. No other write comes
    /// between `merge` and its own.
    pub async fn write_back(
        &self,
        cached_since: SessionId,
        offset: u64,
        len: usize,
        merge: Merge<'_>,
    ) -> Result<(), Errno> {
        self.note_write();
        let written = async {
            self.binding().await?;
            let _writing_back = self.begin_write_back();
            if self.session() > cached_since {
                self.note_eviction();
            }
            // Stores leave the setuid and setgid bits, as on ext4. Only root's commits can do that.
            let is_squashed = self.client.session().is_root_squashed();
            let author = if is_squashed { Author::Opener } else { Author::Root };
            let (call, edit) =
                (WriteCall { author, began: None }, Edit::Merge { offset, len, merge });
            self.edit(&call, Manner::Plain, edit).await.map(drop)
        };
        written.await.inspect_err(|errno| self.lose(*errno))
    }

    /// As `fsync`: as [`Self::save`], and other clients commit what they have written so far. It waits for a
    /// silent one. It gives `EIO` once if one has lost writes.
    pub async fn sync(&self) -> Result<(), Errno> {
        let commits =
            self.present().is_some_and(|it| it.data.is_dirty() && !it.state.lock().is_committing());
        self.tell_by_sync(self.save().await).await?;
        // An eviction ends the write lock unheard. Only a new commit or a cache lock shows that it still stands.
        let stands = || commits || self.bound().link().cached().is_some();
        let attr = match self.present().is_some_and(|inode| inode.is_sole_writer()) && stands() {
            true => None,
            false => Box::pin(self.client.await_writers(&self.caller(), self.id())).await?,
        };
        // That question may have brought word of an eviction, and is then answered in the next session.
        if self.is_lost() {
            return Box::pin(self.tell_by_sync(self.check())).await;
        }
        let has_lost = self.learn_of_lost_writers(attr.as_ref());
        let is_untold = self.bound().inode.losses.foreign.lock().take_untold();
        if is_untold {
            Box::pin(self.report_told()).await;
        }
        if has_lost {
            tracing::warn!(file = %self.id(), "a sync has failed, as another writer was lost");
            return Err(Errno::Io);
        }
        Ok(())
    }

    /// Makes all of this client's writes to the file durable and visible, together.
    pub async fn save(&self) -> Result<(), Errno> {
        self.save_for(&WriteCall::default(), Manner::Plain).await
    }

    /// The same as a part of `call`. A piece waits for no long write, as two such would wait for each other.
    pub async fn save_for(&self, call: &WriteCall, manner: Manner<'_>) -> Result<(), Errno> {
        let committed = match (self.present(), manner) {
            (None, _) => Ok(()),
            (Some(inode), Manner::PieceOf(_)) => inode.commit_now(call.began).await,
            (Some(inode), _) => inode.commit(call.began).await,
        };
        self.check_synced().and(committed)
    }

    /// What closing one descriptor does: as [`Self::save`], unless the file is open only to read.
    pub async fn flush(&self) -> Result<(), Errno> {
        self.commit_guarded_files().await;
        self.tell_by_close(self.flush_ending(false).await).await
    }

    /// As [`Self::flush`], where no program hears of the outcome.
    pub async fn flush_unheard(&self) -> Result<(), Errno> {
        self.flush_ending(false).await
    }

    /// As [`Self::flush`], and ends the locks that were taken through this handle.
    pub async fn close(self) -> Result<(), Errno> {
        self.commit_guarded_files().await;
        self.tell_by_close(self.flush_ending(true).await).await.and(self.end_locks().await)
    }

    async fn flush_ending(&self, is_closing: bool) -> Result<(), Errno> {
        if !self.is_writable() {
            return Ok(());
        }
        self.bound().note_close();
        if let Some(inode) = self.present() {
            if inode.state.lock().writers() > 1 {
                Box::pin(inode.gather_writes()).await;
            }
            // The handle may lie in an ended session, and another have its number in this one.
            let own = is_closing.then(|| self.bound()).filter(|it| Arc::ptr_eq(&it.inode, &inode));
            inode.commit_last(own.map(|it| it.handle)).await?;
        }
        self.check()
    }

    /// Whether a long write has come so near a quota that it must be saved before it returns. Or the next
    /// write to any other file could take its allowance.
    pub fn is_near_quota(&self) -> bool {
        self.latest_inode().state.lock().is_near_quota()
    }

    /// Returns where the edit begins.
    async fn edit(
        &self,
        call: &WriteCall,
        manner: Manner<'_>,
        edit: Edit<'_>,
    ) -> Result<u64, Errno> {
        if !self.is_writable() {
            return Err(Errno::BadHandle);
        }
        let is_piece = matches!(manner, Manner::PieceOf(_));
        let Some(span) = self.span(&edit, is_piece)? else { return Ok(self.size()) };
        self.note_write();
        // A long write's next piece may be waiting for the page that is written back.
        let awaits_long_writes = !is_piece && !matches!(edit, Edit::Merge { .. });
        let len = match edit {
            Edit::Write { bytes, .. } | Edit::Append(bytes) => bytes.len() as u64,
            Edit::Merge { len, .. } => len as u64,
            Edit::Punch { .. } | Edit::Allocate { .. } => 0,
        };
        loop {
            let binding = self.binding().await?;
            let (inode, permit) = (&binding.inode, binding.permit.lent_to(&call.author));
            let (data, mut link) = (&inode.data, inode.link(&permit));
            link.began = call.began;
            if awaits_long_writes {
                inode.commit_if_scattered(call.began).await?;
            }
            if inode.state.lock().allowance.is_outdated() {
                match Box::pin(inode.renew_allowance(link)).await {
                    Err(_) if binding.has_ended() => continue,
                    renewed => renewed?,
                }
            }
            let fits = inode.state.lock().allowance.fits(len);
            let is_alone = !fits || matches!(edit, Edit::Merge { .. });
            let _lull = match !fits && awaits_long_writes {
                true => Some(Box::pin(inode.lull(&WHOLE_FILE)).await),
                false => None,
            };
            let _gate = match inode.begin_write(link, &span, is_alone, awaits_long_writes).await {
                Err(_) if binding.has_ended() => continue,
                gate => gate?,
            };
            // Writes may have been dropped during the wait, and this one must not follow the gap.
            self.check()?;
            if self.client.0.refuses_writes.load(SeqCst) {
                return Err(Errno::Io);
            }
            if matches!(manner, Manner::IfAlone) && inode.own_end().is_none() {
                return Err(Errno::WouldBlock);
            }
            // Only now, or a write that went through alone meanwhile could have spent it.
            let allowed = inode.take_allowance(len);
            if fits && allowed.is_none() {
                continue;
            }
            let merged;
            let (start, bytes) = match edit {
                Edit::Write { offset, bytes } => (offset, Some(bytes)),
                Edit::Append(bytes) => (data.size(), Some(bytes)),
                Edit::Merge { offset, len, merge } => {
                    let old = Box::pin(data.read(&link, self.flags.caching, offset, len)).await?;
                    merged = merge(&old, data.own_since().await)?;
                    self.check().and(Ok((offset, Some(&merged[..]))))?
                }
                Edit::Punch { offset, len } => {
                    data.punch(&link, offset, len).await.and(Ok((offset, None)))?
                }
                Edit::Allocate { size } => data.allocate(&link, size).await.and(Ok((0, None)))?,
            };
            match bytes {
                Some(bytes) if allowed.is_some() => data.write(&link, start, bytes).await?,
                Some(bytes) => {
                    // With the gate, or a long write that waits here would be taken for abandoned.
                    Box::pin(binding.files.commit_sharers(inode, bytes.len() as u64)).await;
                    Box::pin(inode.write_beyond_allowance(link, start, bytes)).await?
                }
                None => {}
            }
            if is_piece {
                inode.state.lock().long_writes.pieces += 1;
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

    /// Gives `EDQUOT` or `ENOSPC` if those of `bytes` that lie past the file's end could not be written now.
    /// Nothing sets that space aside.
    pub async fn check_room(&self, bytes: Range<u64>) -> Result<(), Errno> {
        if bytes.end > MAX_FILE_BYTES {
            return Err(Errno::TooLarge);
        }
        if self.check_growth(&bytes).await.is_ok() {
            return Ok(());
        }
        // Other clients may have made the file longer already.
        self.ask_writers().await?;
        self.check_growth(&bytes).await
    }

    async fn check_growth(&self, bytes: &Range<u64>) -> Result<(), Errno> {
        let binding = self.binding().await?;
        let growth = bytes.end.saturating_sub(self.size().max(bytes.start));
        if growth == 0 {
            return Ok(());
        }
        if !binding.inode.state.lock().allowance.fits(growth) {
            binding.inode.left_after(binding.link(), growth, bytes.end).await?;
        }
        self.client.may_have_space(growth).await.then_some(()).ok_or(Errno::NoSpace)
    }
}
