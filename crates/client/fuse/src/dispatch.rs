//! Chooses the thread that runs a request.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Waker};
use std::time::Instant;

use metrics::Histogram;
use shoal_client::{Budget, Charge};
use shoal_proto::Errno;
use shoal_vfs::{Thread, Vfs};
use tokio::runtime::Handle;

use crate::affinity::Affinity;
use crate::replies::Reply;

/// Set before the first request of a program's is taken from the kernel, which may be long after mounting.
pub type Slot = Arc<OnceLock<Arc<Vfs>>>;

/// Where requests that must wait for a server go on.
#[derive(Clone)]
pub struct Runtimes {
    /// The client's own. It should have one thread: with more, each small message wakes two.
    pub names: Handle,
    /// For reads and writes.
    pub bytes: Handle,
}

#[derive(Clone)]
pub struct Dispatcher {
    vfs: Slot,
    runtime: Handle,
    affinity: Arc<Affinity>,
    times: Histogram,
    /// The readers that may stay with a request. The others take the requests for which those may be waiting.
    spare_readers: Budget,
}

impl Dispatcher {
    pub fn new(vfs: &Slot, runtime: &Handle, affinity: &Arc<Affinity>) -> Self {
        let times = metrics::histogram!("shoal_request_seconds", "kind" => "fuse");
        let spare_readers = Budget::new((affinity.readers() - 1) / 2);
        Self {
            vfs: vfs.clone(),
            runtime: runtime.clone(),
            affinity: affinity.clone(),
            times,
            spare_readers,
        }
    }

    pub fn vfs(&self) -> &Arc<Vfs> {
        self.vfs.get().expect("nothing is served without a client")
    }

    pub fn affinity(&self) -> &Affinity {
        &self.affinity
    }

    /// Runs `task` on this thread until it first has to wait, and from then on in the runtime. So
    /// what the cache can answer wakes no other thread, and what it cannot holds none.
    pub fn run(&self, task: impl Future<Output = ()> + Send + 'static) {
        let _within = self.runtime.enter();
        let mut task = Box::pin(task);
        if task.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            // A wake-up before this is not lost: spawning polls the task again.
            self.runtime.spawn(task);
        }
    }

    /// Runs `work`, and sends its outcome as the reply.
    pub fn serve<R: Reply, F>(&self, reply: R, work: impl FnOnce(Arc<Vfs>) -> F + Send + 'static)
    where
        F: Future<Output = Result<R::Answer, Errno>> + Send + 'static,
    {
        let (began, vfs) = (Instant::now(), self.vfs().clone());
        let (affinity, times) = (self.affinity.clone(), self.times.clone());
        self.run(async move {
            let outcome = work(vfs).await;
            times.record(began.elapsed());
            affinity.before_reply();
            reply.send(outcome);
        });
    }

    /// The same for a request that `thread` waits for, which is answered early if that thread is killed.
    pub fn serve_thread<R: Reply, F>(
        &self,
        thread: Thread,
        reply: R,
        work: impl FnOnce(Arc<Vfs>) -> F + Send + 'static,
    ) where
        F: Future<Output = Result<R::Answer, Errno>> + Send + 'static,
        R::Answer: Send,
    {
        self.run(self.answer(thread, reply, work));
    }

    /// The right to [`Self::serve_in_place`].
    pub fn spare_reader(&self) -> Option<Charge> {
        self.spare_readers.charge(1)
    }

    /// As [`Self::serve_thread`], but this reader stays with `work` to its end. So that may borrow from the request.
    pub fn serve_in_place<R: Reply, F: Future<Output = Result<R::Answer, Errno>>>(
        &self,
        _reader: Charge,
        thread: Thread,
        reply: R,
        work: impl FnOnce(Arc<Vfs>) -> F,
    ) {
        self.runtime.block_on(self.answer(thread, reply, work));
    }

    fn answer<R: Reply, F: Future<Output = Result<R::Answer, Errno>>, W: FnOnce(Arc<Vfs>) -> F>(
        &self,
        thread: Thread,
        reply: R,
        work: W,
    ) -> impl Future<Output = ()> + use<R, F, W> {
        let (began, vfs) = (Instant::now(), self.vfs().clone());
        let (affinity, times) = (self.affinity.clone(), self.times.clone());
        async move {
            let mut reply = Some(reply);
            let let_go =
                || reply.take().into_iter().for_each(|it| it.send(Err(Errno::Interrupted)));
            let outcome = vfs.attend(thread, pin!(work(vfs.clone())), let_go).await;
            times.record(began.elapsed());
            match reply {
                Some(reply) => {
                    affinity.before_reply();
                    reply.send(outcome)
                }
                None => outcome.into_iter().for_each(|answer| R::discard(&vfs, answer)),
            }
        }
    }
}
