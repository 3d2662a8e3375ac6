//! Two mounts, each the shipped `vfs` under a model of the kernel, change the same names and files.
//!
//! Every story is told twice: once with the hints that `/proc` gives, and once with every hint "unknown".

mod crowds;
mod locks;
mod names;
mod pages;
mod unlinks;

use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;
use shoal_kernel_model::{Hints, ModelMount};
use shoal_proto::Caller;
use shoal_proto::map::Role;
use tokio::sync::oneshot::Receiver;

use crate::cluster::Cluster;
use crate::user::{User, tell_of, users};

/// For a round of a story, with a failover in its midst.
const ROUND_LIMIT: u64 = 120_000;

struct Node {
    user: User,
    mount: ModelMount,
}

struct Stage<'a> {
    cluster: &'a mut Cluster,
    nodes: [Node; 2],
    hints: Hints,
    rng: Rng,
}

impl Stage<'_> {
    /// Runs a program on the first node.
    fn run<T: 'static>(&mut self, program: impl AsyncFnOnce(ModelMount) -> T + 'static) -> T {
        let begun = self.begin(0, program);
        self.finish(begun)
    }

    /// Runs a program on each node. Now and then a metadata server dies meanwhile.
    fn race<T: 'static>(
        &mut self,
        first: impl AsyncFnOnce(ModelMount) -> T + 'static,
        second: impl AsyncFnOnce(ModelMount) + 'static,
    ) -> T {
        let (first, second) = (self.begin(0, first), self.begin(1, second));
        let victim = self
            .rng
            .choice(self.cluster.hosts_of(Some(Role::Meta)))
            .filter(|_| self.rng.u8(..16) == 0);
        if let Some(victim) = victim {
            self.cluster.world.run_for(self.rng.u64(..200));
            self.cluster.kill(victim);
        }
        self.finish(second);
        let outcome = self.finish(first);
        if let Some(victim) = victim {
            self.cluster.start(victim);
            self.cluster.world.run_for(10_000);
        }
        outcome
    }

    fn begin<T: 'static>(
        &self,
        node: usize,
        program: impl AsyncFnOnce(ModelMount) -> T + 'static,
    ) -> Receiver<T> {
        let mount = self.nodes[node].mount.clone();
        self.nodes[node].user.begin(async move |_| program(mount).await)
    }

    fn finish<T>(&mut self, mut begun: Receiver<T>) -> T {
        assert!(self.cluster.world.run_until(ROUND_LIMIT, || !begun.is_empty()), "a call hangs");
        begun.try_recv().unwrap()
    }
}

fn tell(story: impl Fn(&mut Stage)) {
    let seeds = std::env::var("MOUNT_SEEDS").map_or(2, |it| it.parse().unwrap());
    for hints in [Hints::Known, Hints::Unknown] {
        println!("with hints {hints:?}");
        tell_of(0..seeds, |cluster| {
            cluster.world.run_for(15_000);
            let mut rng = cluster.world.rng.fork();
            let nodes = users(cluster).map(|user| {
                // Most threads get a processor at once, and a few wait for longer than a round trip.
                let delays = Mutex::new(rng.fork());
                let delay =
                    move || Duration::from_millis(delays.lock().u64(..80).saturating_sub(60));
                let mount = user.run(cluster, async move |client| {
                    let mount =
                        ModelMount::exact(client.clone(), Caller::root(), hints, Box::new(delay));
                    let daemon = mount.clone();
                    tokio::spawn(async move { daemon.run().await });
                    mount
                });
                Node { user, mount }
            });
            story(&mut Stage { cluster, nodes, hints, rng });
        });
    }
}

async fn touch(mount: &ModelMount, path: &str) {
    mount
        .close(mount.open(path, libc::O_CREAT | libc::O_WRONLY, 0o644).await.unwrap())
        .await
        .unwrap();
}
