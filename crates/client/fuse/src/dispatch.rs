//! Chooses the thread that runs a request.

use std::sync::{Arc, OnceLock};
use std::task::{Context, Wake, Waker};
use std::time::Instant;

use futures_util::future::BoxFuture;
use metrics::Histogram;
use parking_lot::Mutex;
use shoal_proto::Errno;
use shoal_vfs::Vfs;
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

pub struct Dispatcher {
    vfs: Slot,
    runtime: Handle,
    affinity: Arc<Affinity>,
    times: Histogram,
}

impl Dispatcher {
    pub fn new(vfs: &Slot, runtime: &Handle, affinity: &Arc<Affinity>) -> Self {
        let times = metrics::histogram!("shoal_request_seconds", "kind" => "fuse");
        Self { vfs: vfs.clone(), runtime: runtime.clone(), affinity: affinity.clone(), times }
    }

    pub fn vfs(&self) -> &Arc<Vfs> {
        self.vfs.get().expect("nothing is served without a client")
    }

    pub fn affinity(&self) -> &Arc<Affinity> {
        &self.affinity
    }

    /// Runs `task` on this thread until it first has to wait, and from then on in the runtime. So
    /// what the cache can answer wakes no other thread, and what it cannot holds none.
    pub fn run(&self, task: impl Future<Output = ()> + Send + 'static) {
        shoal_rpc::mark_guest_thread();
        Handover::start(&self.runtime, Box::pin(task));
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
            affinity.reply(|| reply.send(outcome));
        });
    }
}

/// Gives a task to its runtime only once the task is woken. That is mostly by the runtime's own thread, as a
/// server's answer arrives, so that thread sleeps until then.
struct Handover {
    runtime: Handle,
    stage: Mutex<Stage>,
}

enum Stage {
    FirstPoll,
    Waiting(BoxFuture<'static, ()>),
    Woken,
}

impl Handover {
    fn start(runtime: &Handle, mut task: BoxFuture<'static, ()>) {
        let _within = runtime.enter();
        let handover = Arc::new(Self { runtime: runtime.clone(), stage: Stage::FirstPoll.into() });
        if task.as_mut().poll(&mut Context::from_waker(&Waker::from(handover.clone()))).is_ready() {
            return;
        }
        if let stage @ Stage::FirstPoll = &mut *handover.stage.lock() {
            return *stage = Stage::Waiting(task);
        }
        runtime.spawn(task);
    }
}

impl Wake for Handover {
    fn wake(self: Arc<Self>) {
        let stage = std::mem::replace(&mut *self.stage.lock(), Stage::Woken);
        if let Stage::Waiting(task) = stage {
            self.runtime.spawn(task);
        }
    }
}

#[test]
fn a_request_reaches_the_runtime_when_it_is_woken_and_no_sooner() {
    use tokio::sync::oneshot::channel;

    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let tasks = || runtime.metrics().num_alive_tasks();
    let ((answer, answered), (reply, replied)) = (channel(), channel());
    Handover::start(runtime.handle(), Box::pin(async { reply.send(answered.await).unwrap() }));
    assert_eq!(tasks(), 0);
    answer.send(7).unwrap();
    assert_eq!(tasks(), 1);
    // This one is woken in the midst of its first poll.
    Handover::start(runtime.handle(), Box::pin(tokio::task::yield_now()));
    assert_eq!(tasks(), 2);
    assert_eq!(runtime.block_on(replied), Ok(Ok(7)));
}
