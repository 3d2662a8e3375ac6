//! Answers questions about inodes: their attributes, opening them, and keeping them open.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use shoal_locks::Purpose;
use shoal_namespace::{Inode, View};
use shoal_proto::data::INLINE_BYTES;
use shoal_proto::lock::{LockKey, UseMode, WHOLE_FILE};
use shoal_proto::meta::{Answer, Intent, Node, Opened, PAGE_ITEMS};
use shoal_proto::{Attr, Caller, Capability, Errno, FileId, Kind, Rights, SessionId};

use super::{Answering, Reader};
use crate::atimes;
use crate::leader::Turn;
use crate::waits::OpId;

/// The largest first segment that comes with an open.
const HEAD_BYTES: u64 = 2 * INLINE_BYTES;
/// The most that the extents of one read may take. A frame has room for it.
const EXTENTS_BYTES: u64 = 16 << 20;

impl Turn<'_, '_> {
    /// A running program cannot be opened to write. A descriptor from before its start can be reopened.
    pub(super) fn node_unless_running(
        &mut self,
        id: OpId,
        reader: &mut Reader,
        file: FileId,
        intent: Intent,
        silent: &[SessionId],
    ) -> Answering<Node> {
        let mut node = self.node(id, reader, file, intent, silent)?;
        if let Some(opened) =
            node.opened.as_mut().filter(|it| it.capability.rights.contains(Rights::WRITE))
        {
            if self.view().has_stray_name(&node.attr) {
                return Err(Errno::NotPermitted.into());
            }
            self.refuse_if_running(id, &mut reader.holdings, file)??;
            opened.is_reusable = true;
        }
        Ok(node)
    }

    pub(super) fn node(
        &mut self,
        id: OpId,
        reader: &mut Reader,
        file: FileId,
        intent: Intent,
        silent: &[SessionId],
    ) -> Answering<Node> {
        let session = reader.asker.session;
        self.await_expiry(id, reader, file)?;
        let inode = self.settled(id, reader, file)?;
        // What a session must wait for, and may lock, depends on whether it is the writer.
        if self.has_writers(&inode) {
            reader.riders.clear();
        }
        let (mut attr, target) = (inode.attr.clone(), inode.target.clone());
        let opens_at_once = |rights| {
            attr.kind == Kind::File
                && attr.check_open(&reader.caller, rights).is_ok()
                && !self.has_other_writers(&inode, session)
        };
        let is_run = || self.namespace.uses().sessions(file, UseMode::Run).next().is_some();
        let is_guarded = || self.view().has_stray_name(&attr);
        let is_preview = matches!(intent, Intent::Preview { .. });
        let moves_atime = !reader.caller.leaves_atimes && !is_preview;
        let intent = match intent {
            Intent::WalkToRead if opens_at_once(Rights::READ) => Intent::Open(Rights::READ),
            Intent::WalkToWrite(rights) if opens_at_once(rights) && !is_run() && !is_guarded() => {
                Intent::Open(rights)
            }
            // A purge spares a file that may be open, which a `stat` must not bring about.
            Intent::Preview { .. }
                if opens_at_once(Rights::READ) && !attr.has_old_atime(self.cx.wall) =>
            {
                Intent::Open(Rights::READ)
            }
            Intent::Preview { is_stat: true } => Intent::Stat,
            Intent::WalkToRead | Intent::WalkToWrite(_) | Intent::Preview { .. } => Intent::Walk,
            intent => intent,
        };
        let rights = if let Intent::Open(rights) = intent { Some(rights) } else { None };
        if let Some(rights) = rights {
            attr.check_open(&reader.caller, rights)?;
        }
        if attr.kind == Kind::File && intent != Intent::Audit {
            let riders = reader.riders.iter().map(|rider| rider.session);
            self.admit_readers(id, riders.chain([session]), Some(file))?;
            self.await_reaping(id, &attr)?;
            if rights.is_some_and(|it| it != Rights::WRITE) && moves_atime {
                self.renew_old_atime(id, reader, &attr)?;
            }
        }
        if attr.kind == Kind::Directory {
            reader.locks.push(LockKey::Access(file));
        }
        if intent != Intent::Walk || attr.kind != Kind::Directory {
            self.offer_lock(reader, &inode);
        }
        if attr.kind != Kind::File || intent == Intent::Walk {
            return Ok(Node::new(attr, target));
        }

        let bytes = match intent {
            Intent::Read { start, end } => shown_by_read(within_file(&(start..end))?, &attr),
            _ => WHOLE_FILE,
        };
        // `sendfile` stops at the size that an open has brought, so only one that cannot read asks nobody.
        let passed_over = match rights {
            Some(Rights::WRITE) => Vec::new(),
            _ => self.await_writes(id, reader, &inode, bytes, Purpose::Inquire(silent))?,
        };
        let opened = rights.map(|rights| {
            self.note_open(file);
            let head = (rights != Rights::WRITE).then(|| {
                if moves_atime && self.leader.atimes.note(&mut attr, self.cx.wall)
                    || reader.renewed_at.is_some()
                {
                    self.leader.cache_locks.outdate(LockKey::Inode(file), Some(session));
                }
                self.view().head(&inode, HEAD_BYTES)
            });
            let riders = || reader.riders.iter().map(|rider| rider.session);
            if rights.contains(Rights::WRITE) {
                riders().chain([session]).for_each(|it| self.leader.openers.note_open(file, it));
            }
            Opened {
                capability: self.config.capability_key.issue(session, file, rights),
                head: head.flatten(),
                is_reusable: false,
                now: rights.contains(Rights::WRITE).then_some(self.cx.wall),
                owes_atime: is_preview && atimes::is_due(&attr, self.cx.wall),
                room: self.namespace.ledger().room(&attr.access),
                bytes_left: self
                    .namespace
                    .ledger()
                    .bytes_left(&attr.access, self.cx.wall)
                    .map(Box::new),
                has_writers: self.is_open_to_other_writers(&inode, session)
                    || riders().any(|it| self.leader.openers.has_other(file, it)),
            }
        });
        Ok(Node { attr, target, opened, passed_over })
    }

    pub(super) fn flushed(
        &mut self,
        id: OpId,
        reader: &mut Reader,
        capability: &Capability,
        bytes: Range<u64>,
    ) -> Answering<Node> {
        let inode = self.opened(id, reader, capability, Rights::WRITE)?;
        let bytes = shown_by_read(bytes, &inode.attr);
        self.await_writes(id, reader, &inode, bytes, Purpose::Read)?;
        self.offer_lock(reader, &inode);
        Ok(Node::new(inode.attr, inode.target))
    }

    pub(super) fn at_rest(
        &mut self,
        id: OpId,
        reader: &mut Reader,
        file: FileId,
        read: Option<&(Capability, Range<u64>)>,
        awaits_silent: bool,
    ) -> Answering {
        self.admit_readers(id, [reader.asker.session].into_iter(), Some(file))?;
        let (inode, bytes, shown) = match read {
            None => (self.settled(id, reader, file)?, 0..0, WHOLE_FILE),
            Some((capability, _)) if capability.file != file => return Err(Errno::Invalid.into()),
            Some((capability, bytes)) => {
                let inode = self.opened(id, reader, capability, Rights(0))?;
                let shown = shown_by_read(within_file(bytes)?, &inode.attr);
                (inode, bytes.clone(), shown)
            }
        };
        if self.has_writers(&inode) {
            let purpose = if awaits_silent { Purpose::Read } else { Purpose::Inquire(&[]) };
            self.clear(id, &mut reader.holdings, &inode, shown, None, purpose)?;
        }
        self.extents(inode, &bytes)
    }

    pub(super) fn extents(&self, inode: Inode, bytes: &Range<u64>) -> Answering {
        let found = self.view().extents(&inode, bytes, EXTENTS_BYTES);
        let (segments, next) = found.ok_or(Errno::TooLarge)?;
        Ok(Answer::Segments { attr: inode.attr, segments, next })
    }

    pub(super) fn attrs(
        &mut self,
        id: OpId,
        reader: &mut Reader,
        files: &[FileId],
    ) -> Answering<Vec<Attr>> {
        if files.len() > PAGE_ITEMS {
            return Err(Errno::Invalid.into());
        }
        files
            .iter()
            .try_for_each(|file| self.await_outcome(id, LockKey::Inode(*file), reader.horizon))?;
        let inodes = files.iter().filter_map(|file| self.view().inode(*file));
        Ok(inodes
            .inspect(|inode| self.note_listed(reader, inode))
            .map(|inode| inode.attr)
            .collect())
    }

    pub(super) fn hold(
        &mut self,
        id: OpId,
        reader: &Reader,
        open: &[FileId],
        closed: &[FileId],
    ) -> Answering<Vec<Attr>> {
        if open.len() + closed.len() > PAGE_ITEMS {
            return Err(Errno::Invalid.into());
        }
        for &file in open {
            self.note_reader(reader.asker.session, Some(file));
            self.note_open(file);
        }
        open.iter()
            .try_for_each(|file| self.await_outcome(id, LockKey::Inode(*file), reader.horizon))?;
        self.await_recount(id, open)?;
        let (session, unlinked) = (reader.asker.session, &mut self.leader.quotas.unlinked);
        closed.iter().for_each(|file| _ = unlinked.set_holder(*file, session, false));
        let held = open.iter().filter(|file| unlinked.set_holder(**file, session, true));
        Ok(held.filter_map(|file| View(self.cx.store).attr(*file)).collect())
    }

    /// Asks for the lock on an inode, unless it would hide unflushed writes, or only be recalled by
    /// the next create.
    pub fn offer_lock(&self, reader: &mut Reader, inode @ Inode { attr, .. }: &Inode) {
        if !attr.stripes.is_split()
            && !self.has_other_writers(inode, reader.asker.session)
            && !self.leader.heat.is_contended(attr.file, reader.asker.session)
        {
            reader.locks.push(LockKey::Inode(attr.file));
        }
    }

    /// An inode with every change in it that may have been acknowledged.
    pub(super) fn settled(&mut self, id: OpId, reader: &Reader, file: FileId) -> Answering<Inode> {
        self.await_outcome(id, LockKey::Inode(file), reader.horizon)?;
        let mut inode = self.view().inode(file).ok_or(Errno::Stale)?;
        self.leader.atimes.show(&mut inode.attr);
        self.show_lost_writers(id, &mut inode)?;
        Ok(inode)
    }

    pub(super) fn opened(
        &mut self,
        id: OpId,
        reader: &Reader,
        shown: &Capability,
        rights: Rights,
    ) -> Answering<Inode> {
        self.config.capability_key.check(reader.asker.session, shown, rights)?;
        self.settled(id, reader, shown.file)
    }
}

pub(super) fn visible_xattrs(
    caller: &Caller,
    (attr, mut xattrs): (Attr, BTreeMap<Bytes, Bytes>),
) -> Answer {
    let may_read = attr.access.check(attr.kind, caller, Rights::READ).is_ok();
    xattrs.retain(|name, _| caller.is_root() || !name.starts_with(b"trusted."));
    // Anyone may list the names.
    let hidden = xattrs.iter_mut().filter(|(name, _)| !may_read && name.starts_with(b"user."));
    hidden.for_each(|(_, value)| value.clear());
    Answer::Xattrs { attr, xattrs }
}

/// Past the end, any later write decides whether `bytes` are a hole or not there at all.
fn shown_by_read(bytes: Range<u64>, file: &Attr) -> Range<u64> {
    if bytes.end > file.size { bytes.start..WHOLE_FILE.end } else { bytes }
}

pub(super) fn within_file(bytes: &Range<u64>) -> Result<Range<u64>, Errno> {
    (!bytes.is_empty() && bytes.end <= WHOLE_FILE.end).then(|| bytes.clone()).ok_or(Errno::Invalid)
}
