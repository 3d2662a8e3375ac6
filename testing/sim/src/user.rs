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

type Errand = Box<dyn for<'a> FnOnce(&'a Client) -> LocalBoxFuture<'a, ()>>;

/// A client that does as it is told.
pub struct User {
    pub host: Host,
    errands: mpsc::Sender<Errand>,
    is_busy: Rc<Cell<bool>>,
}

impl User {
    pub fn start(cluster: &mut Cluster, host: Host) -> Self {
        let ((errands, mut inbox), is_busy) =
            (mpsc::channel::<Errand>(1), Rc::new(Cell::new(true)));
        let user = Self { host, errands, is_busy: is_busy.clone() };
        cluster.start_client(host, async move |client| {
            is_busy.set(false);
            while let Some(errand) = inbox.recv().await {
                errand(&client).await;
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
        errand: impl AsyncFnOnce(&Client) -> T + 'static,
    ) -> T {
        let mut result = self.begin(errand);
        assert!(cluster.world.run_until(PROMPT, || !self.is_busy.get()), "it has stalled");
        result.try_recv().unwrap()
    }

    /// The errand goes on while the world runs.
    pub fn begin<T: 'static>(
        &self,
        errand: impl AsyncFnOnce(&Client) -> T + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, result) = oneshot::channel();
        self.is_busy.set(true);
        let errand: Errand =
            Box::new(|client| async move { drop(sender.send(errand(client).await)) }.boxed_local());
        self.errands.try_send(errand).unwrap();
        result
    }
}
