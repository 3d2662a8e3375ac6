//! A leader is cut off, and renews a client's lease for as long as it may. Its successor knows nothing of
//! that client's locks, so it must change nothing until the lease has run out.
//!
//! That takes under a second from the election, in which a random call is rarely made, and more rarely
//! followed by a look. So here changes begin throughout, and the holder looks as each ends.

use std::time::Duration;

use futures_util::future::join_all;
use shoal_client::Client;
use shoal_proto::map::Role;
use shoal_proto::meta::NewNode;
use shoal_proto::timeouts::{LEASE, LONGEST_ELECTION_TIMEOUT};
use shoal_proto::{Caller, Errno, FileId, Kind, Name};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::user::User;
use crate::world::{Host, Millis};
use crate::{Failure, STALL_LIMIT, job};

/// The changes are spread over the election and the last lease.
const SPAN: Millis = (LONGEST_ELECTION_TIMEOUT.as_millis() + LEASE.as_millis()) as Millis;
const CHANGES: u64 = 20;
/// Only a pair whose holder is routed to the old leader, and whose changer past it, meets the lease.
const PAIRS: usize = 6;
/// A pause that just avoids an election.
const STRAIN: Millis = 700;
/// Long enough for a server to get its shards back.
const RECOVERY: Millis = 6000;

/// What the holder has cached when the leader is cut off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Cached {
    /// They are then created.
    AbsentNames,
    /// The names of a listing with attributes. They are then removed.
    Listing,
    /// How many names the directory has. More are then created.
    DirectorySize,
}

#[derive(Clone, Copy)]
struct Round {
    cached: Cached,
    dir: FileId,
    victim: Host,
}

/// Two clients with a directory of their own.
struct Pair {
    holder: User,
    changer: User,
    cached: Cached,
    dir: FileId,
}

/// Cuts each metadata server off in turn, and returns when all are back.
pub fn strike(cluster: &mut Cluster) -> Result<(), Failure> {
    cut_off_each_server(cluster, &[Cached::AbsentNames, Cached::Listing, Cached::DirectorySize])
}

fn cut_off_each_server(cluster: &mut Cluster, cached: &[Cached]) -> Result<(), Failure> {
    let pairs =
        Vec::from_iter((0..PAIRS).map(|it| Pair::start(cluster, it, cached[it % cached.len()])));
    for victim in cluster.hosts_of(Some(Role::Meta)) {
        cluster.world.run_for(RECOVERY);
        if cluster.world.rng.bool() {
            strain(cluster, victim);
        }
        cut_off(cluster, victim, &pairs)?;
    }
    for user in pairs.iter().flat_map(|pair| [&pair.holder, &pair.changer]) {
        user.run(cluster, async |client| _ = client.close().await);
    }
    Ok(())
}

/// Has a leader grant whole leases for a while. Its usual ones are over before anybody else is elected.
fn strain(cluster: &mut Cluster, server: Host) {
    for (is_paused, span) in [(true, STRAIN), (false, 300)] {
        cluster.world.set_paused(server, is_paused);
        cluster.world.run_for(span);
    }
}

fn cut_off(cluster: &mut Cluster, victim: Host, pairs: &[Pair]) -> Result<(), Failure> {
    let (acknowledgers, mut missed): (Vec<_>, Vec<_>) =
        pairs.iter().map(|pair| pair.begin_looks(cluster, victim)).unzip();
    let phase = cluster.world.rng.u64(1000..2000);
    cluster.world.run_for(phase);

    // Either all clients still reach the old leader, or the holders alone do.
    let mut others = match cluster.world.rng.bool() {
        true => cluster.hosts_of(None),
        false => cluster.world.hosts().collect(),
    };
    others.retain(|&host| host != victim && pairs.iter().all(|pair| pair.holder.host != host));
    cluster.part(&[victim], &others);
    let changed = Vec::from_iter(
        pairs.iter().zip(acknowledgers).map(|(pair, it)| pair.begin_changes(victim, it)),
    );
    cluster.world.run_for(SPAN);
    cluster.reunite(&[victim], &others);

    let is_over =
        || changed.iter().all(|it| !it.is_empty()) && missed.iter().all(|it| !it.is_empty());
    if !cluster.world.run_until(STALL_LIMIT, is_over) {
        return Err(Failure::Stalled("the changes beside a leader that was cut off".into()));
    }
    pairs.iter().zip(&mut missed).try_for_each(|(Pair { cached, .. }, missed)| {
        match missed.try_recv().expect("the holder has ended") {
            Some(number) => Err(Failure::StaleCache(format!("{cached:?}, at change {number}"))),
            None => Ok(()),
        }
    })
}

impl Pair {
    fn start(cluster: &mut Cluster, number: usize, cached: Cached) -> Self {
        let [holder, changer] = ["holder", "changer"].map(|name| {
            let host = cluster.world.add_host(format!("{name}{number}"));
            User::start(cluster, host)
        });
        // The workload passes over what is named like the job's.
        let name = Name::new(format!("{}leases{number}", job::PREFIX)).expect("it is a name");
        let dir = changer.run(cluster, async move |client| {
            make(client, FileId::ROOT, &name, Kind::Directory).await
        });
        Self { holder, changer, cached, dir }
    }

    /// Returns where the holder hears of each change's acknowledgment, and the first that it then misses.
    fn begin_looks(
        &self,
        cluster: &mut Cluster,
        victim: Host,
    ) -> (mpsc::Sender<u64>, oneshot::Receiver<Option<u64>>) {
        let round = self.round(victim);
        if self.cached == Cached::Listing {
            self.changer.run(cluster, async move |client| {
                join_all((0..CHANGES).map(|number| round.create(client, number))).await;
            });
        }
        let (acknowledge, acknowledged) = mpsc::channel(CHANGES as usize);
        let size = self.holder.run(cluster, async move |client| round.size(client).await);
        let missed = self.holder.begin(async move |client| {
            tokio::select! {
                biased;
                missed = round.first_missed(client, size, acknowledged) => missed,
                never = round.keep_cached(client) => never,
            }
        });
        (acknowledge, missed)
    }

    fn begin_changes(&self, victim: Host, acknowledge: mpsc::Sender<u64>) -> oneshot::Receiver<()> {
        let round = self.round(victim);
        self.changer.begin(async move |client| {
            let change = async |number| {
                sleep(Duration::from_millis(SPAN * number / CHANGES)).await;
                round.change(client, number).await;
                let _unless_one_was_missed = acknowledge.send(number).await;
            };
            join_all((0..CHANGES).map(change)).await;
        })
    }

    fn round(&self, victim: Host) -> Round {
        Round { cached: self.cached, dir: self.dir, victim }
    }
}

impl Round {
    /// Fills the cache, and then has its lease renewed by asking what is not in it.
    async fn keep_cached(self, client: &Client) -> ! {
        match self.cached {
            Cached::AbsentNames => _ = join_all((0..CHANGES).map(|it| self.has(client, it))).await,
            Cached::Listing => _ = client.list_all(&Caller::root(), self.dir, true).await.unwrap(),
            Cached::DirectorySize => _ = self.size(client).await,
        }
        let mut unused = CHANGES;
        loop {
            assert!(!self.has(client, unused).await);
            unused += 1;
            sleep(LEASE / 20).await;
        }
    }

    /// The first change that the holder does not see, though it looks after the acknowledgment.
    async fn first_missed(
        self,
        client: &Client,
        mut size: u64,
        mut acknowledged: mpsc::Receiver<u64>,
    ) -> Option<u64> {
        while let Some(number) = acknowledged.recv().await {
            size += 1;
            let is_seen = match self.cached {
                Cached::AbsentNames => self.has(client, number).await,
                Cached::Listing => !self.has(client, number).await,
                Cached::DirectorySize => self.size(client).await >= size,
            };
            if !is_seen {
                return Some(number);
            }
        }
        None
    }

    async fn change(self, client: &Client, number: u64) {
        match self.cached {
            Cached::Listing => {
                client.unlink(&Caller::root(), self.dir, &self.name(number)).await.unwrap();
            }
            _ => self.create(client, number).await,
        }
    }

    async fn create(self, client: &Client, number: u64) {
        make(client, self.dir, &self.name(number), Kind::File).await;
    }

    async fn has(self, client: &Client, number: u64) -> bool {
        match client.lookup(&Caller::root(), self.dir, &self.name(number)).await {
            Err(Errno::NotFound) => false,
            found => found.map(|_| true).unwrap(),
        }
    }

    async fn size(self, client: &Client) -> u64 {
        client.stat(&Caller::root(), self.dir).await.unwrap().size
    }

    fn name(self, number: u64) -> Name {
        Name::new(format!("{}.{number}", self.victim.0)).expect("it is a name")
    }
}

async fn make(client: &Client, dir: FileId, name: &Name, kind: Kind) -> FileId {
    client.make(&Caller::root(), dir, name, NewNode::new(kind, 0o755)).await.unwrap().file
}

#[cfg(test)]
mod stories {
    use super::*;
    use crate::user::tell_of;

    fn tell(cached: Cached) {
        tell_of(0..8, |cluster| cut_off_each_server(cluster, &[cached]).unwrap());
    }

    #[test]
    fn a_new_leader_creates_no_name_that_an_old_lease_holds_absent() {
        tell(Cached::AbsentNames);
    }

    #[test]
    fn a_new_leader_removes_no_name_that_an_old_lease_holds_listed() {
        tell(Cached::Listing);
    }

    #[test]
    fn a_new_leader_grows_no_directory_whose_size_an_old_lease_holds() {
        tell(Cached::DirectorySize);
    }
}
