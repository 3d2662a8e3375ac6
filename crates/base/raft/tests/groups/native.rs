//! Real threads, raft-engine and RocksDB.

use std::fs;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, RwLock, mpsc};
use std::time::{Duration, Instant};
use std::vec::Drain;

use bytes::Bytes;
use shoal_datadir::{ClaimError, Obstacle};
use shoal_proto::NodeId;
use shoal_proto::flow::Flow;
use shoal_proto::map::Role;
use shoal_raft::disk::{Applied, Position};
use shoal_raft::{
    GroupId, Message, Native, OpenError, Owner, Placement, Platform, Queue, Replicas,
};
use shoal_state_machine::{BULK, MemoryStore, Read, Store};
use tempfile::TempDir;

use crate::cluster::ids;
use crate::ledger::{Input, Ledger, Output};

const GROUP: GroupId = GroupId(3);

pub fn eventually<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        if let Some(result) = attempt() {
            return result;
        }
        assert!(Instant::now() < deadline, "gave up waiting");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Waits for the threads of whoever had the folder before. The mark is in the folder, and goes back with it.
pub fn open(path: &Path, cluster: &str, node: u32) -> Result<Native, OpenError> {
    eventually(|| {
        match Native::open(path, &path.join("marks"), cluster, NodeId(node), Role::Meta) {
            Err(OpenError::Claim(ClaimError { obstacle: Obstacle::InUse, .. })) => None,
            outcome => Some(outcome),
        }
    })
}

pub fn wait_until_closed(path: &Path) {
    eventually(|| fs::File::open(path).unwrap().try_lock().ok());
}

/// Three nodes that pass messages by calling each other.
#[derive(Default)]
struct Trio {
    nodes: [RwLock<Option<Replicas<Ledger>>>; 3],
    /// The length of each node's ledger when it last answered.
    lengths: [AtomicU64; 3],
}

struct Seat(Arc<Trio>, usize, mpsc::Sender<()>);

impl Owner for Seat {
    type Machine = Ledger;

    fn machine(&self, _: GroupId) -> Ledger {
        Ledger::default()
    }

    fn send(&self, to: NodeId, message: Message) {
        if let Some(node) = &*self.0.nodes[to.0 as usize].read().unwrap() {
            node.deliver(NodeId(self.1 as u32), message);
        }
    }

    fn emit(&self, _: GroupId, outputs: Drain<'_, Output>) {
        for output in outputs {
            match output {
                Output::Applied { is_acknowledged: true, .. } => _ = self.2.send(()),
                Output::Length(_, length) => self.0.lengths[self.1].store(length, Relaxed),
                _ => {}
            }
        }
    }
}

struct Rig {
    trio: Arc<Trio>,
    folders: [TempDir; 3],
    acknowledgments: (mpsc::Sender<()>, mpsc::Receiver<()>),
}

impl Rig {
    fn found() -> Self {
        let folders = [(); 3].map(|()| TempDir::new().unwrap());
        let rig = Self { trio: Arc::default(), folders, acknowledgments: mpsc::channel() };
        (0..3).for_each(|node| rig.start(node));
        rig.lead_from(0, true);
        rig
    }

    fn start(&self, node: usize) {
        let platform = Arc::new(open(self.folders[node].path(), "ours", node as u32).unwrap());
        let seat = Seat(self.trio.clone(), node, self.acknowledgments.0.clone());
        let replicas = Replicas::start(NodeId(node as u32), platform, seat);
        *self.trio.nodes[node].write().unwrap() = Some(replicas);
    }

    /// Returns once its files are closed.
    fn stop(&self, node: usize) {
        self.trio.nodes[node].write().unwrap().take();
        wait_until_closed(self.folders[node].path());
    }

    fn with<T>(&self, node: usize, act: impl FnOnce(&Replicas<Ledger>) -> T) -> T {
        act(self.trio.nodes[node].read().unwrap().as_ref().unwrap())
    }

    fn lead_from(&self, leader: usize, is_new: bool) {
        let placement = Placement {
            members: ids(&[leader, (leader + 1) % 3, (leader + 2) % 3]),
            stood_down: [].into(),
            is_new,
        };
        (0..3).for_each(|node| self.with(node, |it| it.place(GROUP, placement.clone())));
        let status = || self.with(leader, Replicas::statuses).pop();
        eventually(|| status().filter(|it| it.is_leading && it.caught_up.len() == 3));
    }

    /// Three megabytes, so that a snapshot takes several pieces.
    fn append(&self, leader: usize) -> u64 {
        for line in 0..3000u64 {
            let input = Input::Append(line.to_le_bytes().repeat(128));
            self.with(leader, |it| it.submit(GROUP, Queue::Write(Flow::default()), input)).unwrap();
        }
        let acknowledged = || self.acknowledgments.1.recv_timeout(Duration::from_secs(120)).ok();
        std::iter::from_fn(acknowledged).take(3000).count() as u64
    }

    /// Reads the node's own table, by making it lead.
    fn length_at(&self, node: usize) -> u64 {
        self.lead_from(node, false);
        eventually(|| {
            self.with(node, |it| it.submit(GROUP, Queue::Control, Input::Length)).unwrap();
            Some(self.trio.lengths[node].load(Relaxed)).filter(|length| *length > 0)
        })
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        (0..3).for_each(|node| self.stop(node));
    }
}

#[test]
fn acknowledged_lines_survive_a_restart_of_every_node() {
    let rig = Rig::found();
    assert_eq!(rig.append(0), 3000);
    (0..3).for_each(|node| rig.stop(node));
    (0..3).for_each(|node| rig.start(node));
    assert_eq!(rig.length_at(0), 3000);
}

#[test]
fn a_node_whose_table_is_damaged_keeps_its_log_and_borrows_a_table() {
    let rig = Rig::found();
    assert_eq!(rig.append(0), 3000);
    (0..3).for_each(|node| rig.stop(node));
    for file in fs::read_dir(rig.folders[2].path().join("table")).unwrap() {
        let path = file.unwrap().path();
        let flipped: Vec<_> = fs::read(&path).unwrap().iter().map(|byte| byte ^ 0x10).collect();
        fs::write(path, flipped).unwrap();
    }
    (0..3).for_each(|node| rig.start(node));
    assert_eq!(rig.length_at(2), 3000);
    assert!(rig.folders[2].path().join("damaged/table").exists());
    assert!(!rig.folders[2].path().join("damaged/log").exists());
}

#[test]
fn a_leader_whose_row_has_rotted_gets_the_others_table() {
    let rig = Rig::found();
    assert_eq!(rig.append(0), 3000);
    rig.with(0, |it| it.submit(GROUP, Queue::Control, Input::Rot(1500))).unwrap();
    let differing = |node| rig.with(node, Replicas::statuses).pop().unwrap().differing;
    eventually(|| (differing(1) == ids(&[0])).then_some(()));
    eventually(|| differing(1).is_empty().then_some(()));
    assert_eq!(rig.length_at(0), 3000);

    rig.stop(0);
    let disk = open(rig.folders[0].path(), "ours", 0).unwrap().disk();
    let line = disk.table(GROUP).get(&1500_u64.to_be_bytes()).unwrap().into_owned();
    assert_eq!(line, 1500_u64.to_le_bytes().repeat(128));
}

fn rows(store: &dyn Read, from: &[u8], until: &[u8], limit: usize) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut rows = Vec::new();
    store.scan(from, until, &mut |key, value| {
        rows.push((key.to_vec(), value.to_vec()));
        if rows.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    rows
}

#[test]
fn a_table_and_its_snapshots_read_like_a_map_whatever_has_been_saved() {
    let folder = TempDir::new().unwrap();
    let disk = open(folder.path(), "ours", 1).unwrap().disk();
    let (mut table, mut neighbour) = (disk.table(GROUP), disk.table(GroupId(4)));
    let (mut model, mut rng) = (MemoryStore::default(), fastrand::Rng::with_seed(1));
    let mut snapshots = (table.whole_snapshot(), model.snapshot());
    let mut listings = (table.snapshot(), model.snapshot());
    for index in 1..20_000u64 {
        let mut key = || Vec::from_iter((0..rng.usize(..3)).map(|_| rng.u8(..12) * 23));
        let (key, until, value) =
            (key(), key(), Bytes::from(index.to_string().repeat(index as usize % 4)));
        let applied = Applied { position: Position { term: 1, index }, ..Applied::default() };
        // A row that was read ahead must not hide a later write.
        table.prefetch(&until, None);
        table.take_served();
        match rng.u16(..1000) {
            0 => {
                table.stage(&[(key.clone().into(), value.clone())]);
                table.install(&applied);
                model = MemoryStore::default();
                model.put(&key, &value);
            }
            1..10 => listings = (table.snapshot(), model.snapshot()),
            10..20 => snapshots = (table.whole_snapshot(), model.snapshot()),
            20..50 => {
                neighbour.put(&key, &value);
                for table in [&mut table, &mut neighbour] {
                    table.advance(&applied);
                    table.checkpoint();
                }
            }
            50..400 => _ = (table.delete(&key), model.delete(&key)),
            _ => _ = (table.put(&key, &value), model.put(&key, &value)),
        }
        if until.first() != Some(&BULK) {
            assert_eq!(listings.0.get(&until), listings.1.get(&until));
        }
        let pairs: [(&dyn Read, &dyn Read); 2] =
            [(&*table, &model), (&*snapshots.0, &*snapshots.1)];
        for (real, model) in pairs {
            let limit = rng.usize(1..40);
            assert_eq!(real.get(&until), model.get(&until));
            assert_eq!(rows(real, &key, &until, limit), rows(model, &key, &until, limit));
        }
    }
    drop((table, neighbour, snapshots, listings, disk));
    wait_until_closed(folder.path());
}
