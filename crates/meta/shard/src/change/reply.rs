//! The end of a change: who is told, and with what locks.

use bytes::Bytes;
use shoal_namespace::{Outcome, TxnId};
use shoal_proto::lock::LockKey;
use shoal_proto::meta::{Answer, Change, Found, Node, Opened, Refusal};
use shoal_proto::{Errno, Kind, Rights};
use smallvec::{SmallVec, smallvec};

use super::{ChangeOp, Task};
use crate::leader::Turn;
use crate::waits::Event;

type Locks = SmallVec<[LockKey; 4]>;

impl Turn<'_, '_> {
    pub(super) fn succeed(&mut self, op: &mut ChangeOp, outcome: Outcome, txn: Option<TxnId>) {
        let is_done = !matches!(outcome, Outcome::Refused(_));
        match op.task {
            Task::Split(dir) => {
                self.leader.tally.splits += u64::from(is_done);
                self.leader.splitting.remove(&dir);
                self.leader.waits.signal(Event::Split(dir));
            }
            Task::Cut(dir) => {
                let txn = txn.unwrap_or_else(|| self.new_txn());
                self.on_cut(dir, if is_done { Ok(txn.into()) } else { Err(Errno::NotFound) });
            }
            Task::Reclaim(_) => self.leader.collector.end_reclaiming(),
            Task::Request { change: Change::Lock { file, .. }, .. } if is_done => {
                self.leader.waits.signal(Event::Relocked(file));
            }
            Task::Request { change: Change::Create { ref node, .. }, .. } => {
                self.leader.tally.creates += u64::from(is_done && node.kind != Kind::Directory);
            }
            Task::Request { asker, change: Change::Commit { parting: Some(lock), .. }, .. }
                if is_done =>
            {
                self.leader.locks.release(self.cx.now, asker.session, lock);
            }
            Task::Request { .. } => {}
        }
        let (answer, locks) = self.answer(&op.task, outcome);
        self.finish(op, answer, locks);
    }

    /// What to tell the client, and the locks that would let it keep that.
    pub(super) fn answer(&self, task: &Task, outcome: Outcome) -> (Result<Answer, Refusal>, Locks) {
        let node = |attr| Node { attr, target: Bytes::new(), opened: None };
        match (outcome, task) {
            (Outcome::Refused(errno), _) => (Err(errno.into()), smallvec![]),
            (
                Outcome::Created { dir: view, attr },
                Task::Request {
                    asker, change: Change::Create { dir, name, node: new, open }, ..
                },
            ) => {
                let (file, entry) = (attr.file, Some(attr.entry()));
                let mut locks = smallvec![
                    LockKey::Access(*dir),
                    LockKey::Name(*dir, self.config.name_key.hash(name))
                ];
                locks.extend((attr.kind != Kind::Directory).then_some(LockKey::Inode(file)));
                let open = open.filter(|_| attr.kind == Kind::File);
                locks.extend(
                    open.filter(|rights| rights.contains(Rights::WRITE))
                        .map(|_| LockKey::Write(file)),
                );
                let opened = open.map(|rights| Opened {
                    capability: self.config.capability_key.issue(asker.session, file, rights),
                    head: Some(Default::default()),
                });
                let node = Some(Node { attr, target: new.target.clone(), opened });
                (Ok(Answer::Found(Found { dir: view, entry, node, siblings: Vec::new() })), locks)
            }
            // Only a caller who may write the file can have truncated it.
            (Outcome::Updated(attr, scattered), Task::Request { asker, .. })
                if !scattered.is_empty() =>
            {
                let capability =
                    self.config.capability_key.issue(asker.session, attr.file, Rights::WRITE);
                (Ok(Answer::Truncated { attr, scattered, capability }), smallvec![])
            }
            (Outcome::Updated(attr, _), _) => (Ok(Answer::Node(node(attr))), smallvec![]),
            (Outcome::Committed(committed), _) => {
                let lock = LockKey::Inode(committed.attr.file);
                (Ok(Answer::Committed(committed)), smallvec![lock])
            }
            (Outcome::Done | Outcome::Created { .. }, _) => (Ok(Answer::Done), smallvec![]),
        }
    }

    pub(super) fn finish(
        &mut self,
        op: &mut ChangeOp,
        answer: Result<Answer, Refusal>,
        locks: Locks,
    ) {
        // A later change in the same entry still withholds its own locks, so none of these is
        // granted on something that the store has already moved past.
        self.retire(op);
        if let Task::Request { asker, .. } = op.task {
            self.reply(asker, answer, locks);
        }
    }
}
