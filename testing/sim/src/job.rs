//! The main job. At each barrier the ranks of dozens of clients create and write a file each in a new
//! directory, while they delete some of an older checkpoint and one of them lists the new one.

mod ledger;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::rc::Rc;

use fastrand::Rng;
use futures_util::future::{OptionFuture, join_all};
use shoal_client::{Client, OpenFlags};
use shoal_proto::{Caller, Errno, FileId, Name};
use tokio::sync::watch;

use self::ledger::{Ledger, Rank, Stage};
use crate::Failure;
use crate::perform::DIRECT_READ;
use crate::perform::create_under_lent_id;
use crate::workload::{SMALL_BLOCK_BYTES, Workload};
use crate::world::{Host, Millis, World};

/// How the names of its directories begin. They are in the root, and no part of the model.
pub const PREFIX: &str = "checkpoint-";

/// What the job writes and deletes.
#[derive(Clone)]
pub struct Habit {
    clients: RangeInclusive<usize>,
    ranks_a_client: RangeInclusive<usize>,
    /// The sizes of its files, in small blocks. Ranks take them in turn.
    blocks: [usize; 5],
    /// One file in so many outlives its checkpoint.
    kept_one_in: usize,
    most_rounds: u32,
}

impl Habit {
    /// Most files live with their inodes. The others go to the object servers, as copies or in a code.
    pub const PLAIN: Self = Self {
        clients: 24..=40,
        ranks_a_client: 1..=4,
        blocks: [3, 1, 1, 33, 1],
        kept_one_in: 2,
        most_rounds: u32::MAX,
    };
    pub const PACKING: Self = Self {
        clients: 10..=16,
        ranks_a_client: 4..=9,
        blocks: [4, 9, 5, 33, 12],
        kept_one_in: 4,
        most_rounds: 16,
    };

    /// `None` if the seed runs no job.
    pub fn of(seed: u64) -> Option<Self> {
        let packing = crate::PACK_SEEDS.contains(&seed).then_some(Self::PACKING);
        let widens = crate::WIDENING_SEEDS.contains(&seed) && seed % 2 == 1;
        packing.or((widens || crate::JOB_SEEDS.contains(&seed)).then_some(Self::PLAIN))
    }

    fn contents(&self, Rank { round, number }: Rank) -> Vec<u8> {
        let length = self.blocks[number % 5] * SMALL_BLOCK_BYTES;
        format!("{round:5}{number:5}").repeat(length / 10).into()
    }
}

/// What the job's clients share.
#[derive(Clone)]
pub struct Job {
    pub hosts: Rc<[Host]>,
    habit: Habit,
    ranks_a_client: usize,
    /// How many barriers have been released.
    released: watch::Sender<u32>,
    progress: Rc<RefCell<Progress>>,
    workload: Workload,
}

#[derive(Default)]
struct Progress {
    ledger: Ledger,
    /// The live clients that are not at the barrier.
    busy: BTreeSet<Host>,
    last_close: Millis,
    failure: Option<String>,
}

impl Job {
    /// Adds the clients' hosts to the world, and starts nothing.
    pub fn new(world: &mut World, rng: &mut Rng, workload: Workload, habit: Habit) -> Self {
        let hosts = (0..rng.usize(habit.clients.clone()))
            .map(|number| world.add_host(format!("node{number}")));
        Self {
            hosts: hosts.collect(),
            ranks_a_client: rng.usize(habit.ranks_a_client.clone()),
            habit,
            released: watch::Sender::new(0),
            progress: Rc::default(),
            workload,
        }
    }

    pub fn ranks(&self) -> u64 {
        (self.hosts.len() * self.ranks_a_client) as u64
    }

    /// Begins a checkpoint. Clients that are stalled in an earlier one miss it.
    pub fn release(&self) {
        self.released.send_modify(|released| *released = self.habit.most_rounds.min(*released + 1));
    }

    /// A client that is not at the barrier, if there is one.
    pub fn straggler(&self) -> Option<Host> {
        self.progress.borrow().busy.first().copied()
    }

    /// The host's client has died.
    pub fn abandon(&self, host: Host) {
        self.progress.borrow_mut().busy.remove(&host);
    }

    /// How many files were written and closed, unless some answer was wrong.
    pub fn verdict(&self) -> Result<u64, Failure> {
        let Progress { ledger, failure, .. } = &*self.progress.borrow();
        failure.clone().map_or(Ok(ledger.closed()), |why| Err(Failure::Checkpoint(why)))
    }

    #[cfg(test)]
    pub fn last_close(&self) -> Millis {
        self.progress.borrow().last_close
    }

    /// One client's part.
    pub async fn run(self, host: Host, client: Client) {
        let node = self.hosts.iter().position(|it| *it == host).expect("it is one of the job's");
        let mut released = self.released.subscribe();
        loop {
            let round = *released.borrow();
            self.progress.borrow_mut().busy.insert(host);
            let is_made = self.make_directory(&client, round).await;
            self.progress.borrow_mut().busy.remove(&host);
            if is_made {
                drop(released.wait_for(|released| *released > round).await);
                self.progress.borrow_mut().busy.insert(host);
                self.checkpoint(&client, node, round).await;
            }
        }
    }

    /// Has a new client look at every directory, and read every file that may be there.
    pub async fn audit(&self, client: &Client) {
        let ranks = self.progress.borrow().ledger.ranks();
        for ranks in ranks.chunk_by(|one, next| one.round == next.round) {
            self.list(client, ranks[0].round).await;
            join_all(ranks.iter().map(|rank| self.read(client, *rank, DIRECT_READ))).await;
        }
    }

    fn ranks_of(&self, node: usize) -> Range<usize> {
        node * self.ranks_a_client..(node + 1) * self.ranks_a_client
    }

    async fn checkpoint(&self, client: &Client, node: usize, round: u32) {
        let own = |round| self.ranks_of(node).map(move |number| Rank { round, number });
        let writes = join_all(own(round).map(|rank| self.write(client, rank)));
        let old = round
            .checked_sub(2)
            .into_iter()
            .flat_map(own)
            .filter(|it| (it.number + 1) % self.habit.kept_one_in != 0);
        let deletions = join_all(old.map(|rank| self.delete(client, rank)));
        let lists = node == round as usize % self.hosts.len();
        let listing = OptionFuture::from(lists.then(|| self.list(client, round)));
        tokio::join!(biased; writes, deletions, listing);
        let number = self.ranks_of((node + 1) % self.hosts.len()).start;
        self.read(client, Rank { round, number }, OpenFlags::READ).await;
    }

    async fn make_directory(&self, client: &Client, round: u32) -> bool {
        let mkdir = async {
            match client.paths(&Caller::root()).mkdir(directory(round), 0o755).await {
                Err(Errno::Exists) => Ok(()),
                other => other.map(drop),
            }
        };
        self.call(client, "mkdir", round, mkdir).await.is_some()
    }

    async fn write(&self, client: &Client, rank: Rank) {
        let write = async {
            let (root, flags) = (Caller::root(), OpenFlags::WRITE.create_new(0o644));
            self.note(rank, Stage::Creating);
            let file = if self.workload.lends_ids {
                let path = path(rank);
                let mut names = path.rsplit('/').map(Name::new);
                let (name, dir) = (names.next().unwrap()?, names.next().unwrap()?);
                let dir = client.lookup(&root, FileId::ROOT, &dir).await?.file;
                create_under_lent_id(client, dir, &name, flags).await?
            } else {
                client.paths(&root).open(path(rank), flags).await?
            };
            self.note(rank, Stage::Created);
            file.write(0, &self.habit.contents(rank)).await?;
            file.close().await?;
            self.note(rank, Stage::Closed);
            self.progress.borrow_mut().last_close = self.workload.now();
            Ok(())
        };
        self.call(client, "writing", rank, write).await;
    }

    async fn delete(&self, client: &Client, rank: Rank) {
        if self.progress.borrow().ledger.has_reached(rank, Stage::Closed)
            && !self.progress.borrow().ledger.has_reached(rank, Stage::Unlinking)
        {
            self.note(rank, Stage::Unlinking);
            let unlink = async { client.paths(&Caller::root()).unlink(path(rank)).await };
            if self.call(client, "unlink", rank, unlink).await.is_some() {
                self.note(rank, Stage::Unlinked);
            }
        }
    }

    async fn list(&self, client: &Client, round: u32) {
        let (began, root) = (self.progress.borrow().ledger.now(), Caller::root());
        let list = async {
            let dir = client.paths(&root).directory(directory(round)).await?;
            client.list_all(&root, dir, true).await
        };
        let Some(listed) = self.call(client, "listing", round, list).await else { return };
        let names = listed.iter().map(|it| String::from_utf8_lossy(it.name.as_bytes()).parse());
        let numbers = Vec::from_iter(names.map(|number| number.unwrap_or(usize::MAX)));
        let verdict = self.progress.borrow().ledger.judge_listing(round, began, &numbers);
        verdict.unwrap_or_else(|why| self.fail(format!("a listing of checkpoint {round}: {why}")));
    }

    async fn read(&self, client: &Client, rank: Rank, flags: OpenFlags) {
        let began = self.progress.borrow().ledger.now();
        let read = async {
            let file = match client.paths(&Caller::root()).open(path(rank), flags).await {
                Err(Errno::NotFound) => return Ok(None),
                opened => opened?,
            };
            let bytes = file.read(0, 1 << 20).await?;
            file.close().await.map(|()| Some(bytes))
        };
        let Some(found) = self.call(client, "reading", rank, read).await else { return };
        let verdict = self.progress.borrow().ledger.judge_read(
            rank,
            began,
            found.as_deref(),
            &self.habit.contents(rank),
        );
        verdict.unwrap_or_else(|why| self.fail(format!("a read of {rank:?}: {why}")));
    }

    /// Awaits calls that must succeed, unless a fault has cost the client its session.
    async fn call<T>(
        &self,
        client: &Client,
        what: &str,
        of: impl std::fmt::Debug,
        calls: impl Future<Output = Result<T, Errno>>,
    ) -> Option<T> {
        let (session, began) = (client.session(), self.workload.now());
        let outcome = calls.await;
        if let Err(errno) = outcome
            && !self.workload.excuses(errno, &session, began)
        {
            self.fail(format!("{what} of {of:?}, from {began} ms, failed with {errno:?}"));
            // It is not tried again at once, for ever.
            std::future::pending::<()>().await;
        }
        outcome.ok()
    }

    fn note(&self, rank: Rank, stage: Stage) {
        self.progress.borrow_mut().ledger.note(rank, stage);
    }

    fn fail(&self, why: String) {
        let why = format!("at {} ms, {why}", self.workload.now());
        tracing::error!(why);
        self.progress.borrow_mut().failure.get_or_insert(why);
    }
}

fn directory(round: u32) -> String {
    format!("/{PREFIX}{round}")
}

fn path(rank: Rank) -> String {
    format!("{}/{}", directory(rank.round), rank.number)
}
