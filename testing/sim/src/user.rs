//! A client for stories, in which faults come between its calls.

use std::cell::Cell;
use std::rc::Rc;

use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use shoal_client::Client;
use tokio::sync::{mpsc, oneshot};

use crate::cluster::Cluster;
use crate::world::{Host, Millis};

/// The longest that a few calls may take, with all their stalls.
const PROMPT: Millis = 15_000;

type Task = Box<dyn for<'a> FnOnce(&'a Client) -> LocalBoxFuture<'a, ()>>;

/// Tells `story` of each seed's cluster. A panic in any of its tasks fails the test.
#[cfg(test)]
pub fn tell_of(seeds: std::ops::Range<u64>, story: impl Fn(&mut Cluster)) {
    crate::log_if_asked();
    for seed in seeds {
        assert_eq!(crate::panics::catch(|| story(&mut Cluster::boot(seed))), Ok(()), "seed {seed}");
    }
}

/// One on each of the cluster's first clients.
#[cfg(test)]
pub fn users<const N: usize>(cluster: &mut Cluster) -> [User; N] {
    std::array::from_fn(|client| User::on(cluster, client))
}

/// A client that does as it is told.
pub struct User {
    pub host: Host,
    tasks: mpsc::Sender<Task>,
    is_busy: Rc<Cell<bool>>,
}

impl User {
    #[cfg(test)]
    pub fn on(cluster: &mut Cluster, client: usize) -> Self {
        Self::start(cluster, cluster.clients[client])
    }

    pub fn on_new_host(cluster: &mut Cluster, name: &str) -> Self {
        let host = cluster.world.add_host(name.into());
        Self::start(cluster, host)
    }

    pub fn start(cluster: &mut Cluster, host: Host) -> Self {
        let ((tasks, mut inbox), is_busy) = (mpsc::channel::<Task>(1), Rc::new(Cell::new(true)));
        let user = Self { host, tasks, is_busy: is_busy.clone() };
        cluster.start_client(host, async move |client| {
            is_busy.set(false);
            while let Some(task) = inbox.recv().await {
                task(&client).await;
                is_busy.set(false);
            }
        });
        assert!(cluster.world.run_until(60_000, || !user.is_busy.get()));
        user
    }

    #[track_caller]
    pub fn run<T: 'static>(
        &self,
        cluster: &mut Cluster,
        task: impl AsyncFnOnce(&Client) -> T + 'static,
    ) -> T {
        let mut result = self.begin(task);
        assert!(cluster.world.run_until(PROMPT, || !self.is_busy.get()), "it has stalled");
        result.try_recv().unwrap()
    }

    /// The task goes on while the world runs.
    pub fn begin<T: 'static>(
        &self,
        task: impl AsyncFnOnce(&Client) -> T + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, result) = oneshot::channel();
        self.is_busy.set(true);
        let task: Task =
            Box::new(|client| async move { drop(sender.send(task(client).await)) }.boxed_local());
        self.tasks.try_send(task).unwrap();
        result
    }
}
