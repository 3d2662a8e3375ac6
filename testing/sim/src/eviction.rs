//! When a client is evicted, what that takes from it, and what it keeps until then.

use std::future::pending;
use std::rc::Rc;

use shoal_client::{Client, File, OpenFlags};
use shoal_proto::lock::{FileLock, LockFamily, LockMode};
use shoal_proto::map::Role;
use shoal_proto::{Caller, Errno, FileId};

use crate::cluster::Cluster;
use crate::panics;
use crate::user::User;
use crate::world::Host;

const FLOCK: FileLock = FileLock {
    family: LockFamily::Flock,
    mode: LockMode::Exclusive,
    owner: 1,
    pid: 1,
    first: 0,
    last: u64::MAX,
};

/// Tells `story` of a settled cluster of five metadata servers, a victim and another client.
fn tell(story: impl Fn(&mut Cluster, &User, &User)) {
    let outcome = panics::catch(|| {
        let mut cluster = Cluster::boot(0);
        while cluster.hosts_of(Some(Role::Meta)).len() < 5 {
            cluster.add_server(Role::Meta);
        }
        cluster.world.run_for(40_000);
        let [victim, other] = [0, 1].map(|at| cluster.clients[at]);
        let [victim, other] = [victim, other].map(|host| User::start(&mut cluster, host));
        story(&mut cluster, &victim, &other);
    });
    assert_eq!(outcome, Ok(()));
}

/// A file in the root, and so on the root's shard.
async fn open(client: &Client, path: &str) -> Rc<File> {
    let flags = OpenFlags::READ_WRITE.create(0o644);
    Rc::new(client.paths(&Caller::root()).open(path, flags).await.unwrap())
}

async fn take_flock(client: &Client) -> Result<Rc<File>, Errno> {
    let file = open(client, "/locked").await;
    file.lock(FLOCK, pending()).await.map(|()| file)
}

#[test]
fn a_leaderless_shard_does_not_delay_an_eviction_on_the_others() {
    tell(|cluster, victim, other| {
        let _held = victim.run(cluster, take_flock).unwrap();
        let shards = other.run(cluster, async |client| client.map().shards.clone());
        let home = &shards[usize::from(FileId::ROOT.shard().0)];
        let quorums = shards.iter().flat_map(|members| members.windows(2));
        let mut spare = quorums.filter(|two| !two.iter().all(|server| home.contains(server)));
        for server in spare.next().expect("the story needs another seed") {
            cluster.kill(Host(server.0 as usize));
        }
        cluster.world.set_paused(victim.host, true);

        let mut successor = other.begin(take_flock);
        assert!(
            cluster.world.run_until(40_000, || successor.try_recv().is_ok_and(|it| it.is_ok()))
        );
    });
}
