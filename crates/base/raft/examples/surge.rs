//! Measures one node's log and table under something like creates: `surge FOLDER COUNT`.
//!
//! Three groups of one member share the count. Run it again on the same folder to time a restart.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::vec::Drain;

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use shoal_proto::flow::Flow;
use shoal_proto::{NodeId, Term, Time};
use shoal_raft::{GroupId, Message, Native, Owner, Placement, Queue, Replicas};
use shoal_state_machine::{Context, Machine, Read};

const GROUPS: [GroupId; 3] = [GroupId(0), GroupId(1), GroupId(2)];
const RECORD_BYTES: usize = 128;
/// Creates in one entry, and entries in flight.
const BATCH: usize = 100;
const WINDOW: usize = 48;

#[derive(Default)]
struct Creates(u64);

impl Machine for Creates {
    type Input = Vec<u8>;
    type Output = ();

    fn load(&mut self, store: &dyn Read) {
        let count = store.get(b"count").and_then(|bytes| bytes.first_chunk().copied());
        self.0 = count.map_or(0, u64::from_be_bytes);
    }

    fn apply(&mut self, cx: &mut Context<'_, ()>, entry: &[u8]) {
        for record in entry.chunks(RECORD_BYTES) {
            self.0 += 1;
            let directory = (self.0 / 50_000).to_be_bytes();
            let name = [b"n", &directory[..], &record[..20]].concat();
            let reply = [b"r", &record[..2]].concat();
            assert!(cx.store.get(&name).is_none());
            cx.store.get(&reply);
            cx.store.put(&name, &record[..10]);
            cx.store.put(&reply, &record[..100]);
            let inode = [b"i", &self.0.to_be_bytes()[..]].concat();
            cx.store.put(&inode, &record[..80]);
            cx.store.put(b"count", &self.0.to_be_bytes());
        }
        cx.outputs.push(());
    }

    fn handle(&mut self, cx: &mut Context<'_, ()>, entry: Vec<u8>) {
        cx.proposals.push(entry);
    }

    fn lead(&mut self, _: &mut Context<'_, ()>, _: Term, _: Time) {}

    fn follow(&mut self, _: &mut Context<'_, ()>) {}

    fn flush(&mut self, _: &mut Context<'_, ()>) {}
}

struct Acknowledge(mpsc::Sender<()>);

impl Owner for Acknowledge {
    type Machine = Creates;

    fn machine(&self, _: GroupId) -> Creates {
        Creates::default()
    }

    fn send(&self, _: NodeId, _: Message) {}

    fn emit(&self, _: GroupId, outputs: Drain<'_, ()>) {
        outputs.for_each(|()| _ = self.0.send(()));
    }
}

/// CPU time in microseconds, and the most memory held in MiB.
fn usage() -> (i64, i64) {
    let usage = getrusage(UsageWho::RUSAGE_SELF).expect("Linux has it");
    ((usage.user_time() + usage.system_time()).num_microseconds(), usage.max_rss() >> 10)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, folder, count] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: surge FOLDER COUNT".into());
    };
    let (count, began): (usize, _) = (count.parse()?, Instant::now());
    let (sender, acknowledgments) = mpsc::channel();
    let (folder, role) = (std::path::Path::new(&folder), shoal_proto::map::Role::Meta);
    let platform = Arc::new(Native::open(folder, &folder.join("marks"), "surge", NodeId(1), role)?);
    let replicas = Replicas::start(NodeId(1), platform, Acknowledge(sender));
    for group in GROUPS {
        replicas.place(
            group,
            Placement { members: vec![NodeId(1)], stood_down: [].into(), is_new: true },
        );
    }
    while replicas.statuses().iter().filter(|status| status.is_leading).count() < GROUPS.len() {
        std::thread::sleep(Duration::from_millis(1));
    }
    println!("leading after {:.2?}", began.elapsed());
    acknowledgments.try_iter().count();

    let submit = |turn: usize, creates: usize| {
        let mut entry = vec![0; creates * RECORD_BYTES];
        entry.chunks_mut(RECORD_BYTES).for_each(|record| fastrand::fill(&mut record[..20]));
        let group = GROUPS[turn % GROUPS.len()];
        replicas.submit(group, Queue::Write(Flow::default()), entry).expect("the window is small");
    };
    let mut lone = Vec::new();
    for turn in 0..500 {
        let began = Instant::now();
        submit(turn, 1);
        acknowledgments.recv()?;
        lone.push(began.elapsed());
    }
    lone.sort();
    println!("a lone change: median {:.0?}, 99th percentile {:.0?}", lone[250], lone[495]);

    let (began, (cpu_before, _), entries) = (Instant::now(), usage(), count / BATCH);
    for turn in 0..entries + WINDOW {
        if turn >= WINDOW {
            acknowledgments.recv()?;
        }
        if turn < entries {
            submit(turn, BATCH);
        }
    }
    let ((cpu, memory), rate) = (usage(), count as f64 / began.elapsed().as_secs_f64());
    let each = (cpu - cpu_before) as f64 / count as f64;
    println!("{rate:.0} creates a second, {each:.1} µs of CPU each, {memory} MiB at most");
    // As a crash would: the next run then has a log to apply again.
    std::process::abort()
}
