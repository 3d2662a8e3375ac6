//! The daemon's threads for calls that may block, as a look into a process or a call on its own mount does.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use shoal_proto::HashMap;
use shoal_vfs::ports::OwnCall;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::syscall;

/// For a look that only saves time.
pub(crate) const SHORT_LOOK: Duration = Duration::from_millis(100);
/// For one on which a call's atomicity depends. A process's memory cannot be read while a page fault of its waits,
/// perhaps for this very call.
const LONG_LOOK: Duration = Duration::from_secs(10);
const THREADS_PER_USER: usize = 16;

#[derive(Default)]
pub struct Workers {
    by_user: Mutex<HashMap<u32, Arc<Threads>>>,
    /// By thread.
    own_calls: Mutex<HashMap<u32, OwnCall>>,
}

/// One user's.
struct Threads {
    free: Arc<Semaphore>,
    /// It grows while their queue moves.
    begun: AtomicU64,
}

impl Threads {
    async fn run<T: Send + 'static>(
        &self,
        thread: OwnedSemaphorePermit,
        work: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Option<T> {
        self.begun.fetch_add(1, Relaxed);
        let work = move || {
            let _until_done = thread;
            work()
        };
        spawn_blocking(work).await.ok()?
    }
}

impl Workers {
    /// Runs `work`, which user `uid` may be able to hold up for ever, on one of that user's threads. A process's
    /// memory, say, may be mapped from a file system of its user's own.
    pub async fn run<T: Send + 'static>(
        &self,
        uid: u32,
        work: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Option<T> {
        let threads = self.threads_of(uid);
        let thread = threads.free.clone().acquire_owned().await.ok()?;
        threads.run(thread, work).await
    }

    /// The same, but waits no longer than `limit`.
    pub async fn within<T: Send + 'static>(
        &self,
        limit: Duration,
        uid: u32,
        work: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Option<T> {
        timeout(limit, self.run(uid, work)).await.ok()?
    }

    /// The same, but waits [`LONG_LOOK`] for the work, and as long in a queue that stands still. A long queue is no
    /// sign that anything is held up.
    pub(crate) async fn long_look<T: Send + 'static>(
        &self,
        uid: u32,
        work: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Option<T> {
        let threads = self.threads_of(uid);
        let mut turn = pin!(threads.free.clone().acquire_owned());
        loop {
            let begun = threads.begun.load(Relaxed);
            match timeout(LONG_LOOK, &mut turn).await {
                Ok(thread) => {
                    return timeout(LONG_LOOK, threads.run(thread.ok()?, work)).await.ok()?;
                }
                Err(_) if threads.begun.load(Relaxed) == begun => return None,
                Err(_) => {}
            }
        }
    }

    /// The same, but waits on while the work lacks only a processor. So a busy node loses no result.
    pub(crate) async fn unless_blocked<T: Send + 'static>(
        &self,
        limit: Duration,
        uid: u32,
        work: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Option<T> {
        let thread =
            timeout(limit, self.threads_of(uid).free.clone().acquire_owned()).await.ok()?.ok()?;
        let (begun, worker) = watch::channel(None);
        let mut done = spawn_blocking(move || {
            let (_until_done, _) = (thread, begun.send(Some(own_thread())));
            let result = work();
            begun.send_replace(None);
            result
        });
        loop {
            if let Ok(result) = timeout(limit, &mut done).await {
                return result.ok()?;
            }
            let at_work = || *worker.borrow();
            if at_work().is_some_and(|it| !syscall::is_runnable(it)) && at_work().is_some() {
                return None;
            }
        }
    }

    fn threads_of(&self, uid: u32) -> Arc<Threads> {
        let new =
            || Arc::new(Threads { free: Semaphore::new(THREADS_PER_USER).into(), begun: 0.into() });
        self.by_user.lock().entry(uid).or_insert_with(new).clone()
    }

    /// Wraps `calls` on the daemon's own mount, so that their requests are known to be for `what`.
    pub fn as_own<T, F: FnOnce() -> T>(
        self: &Arc<Self>,
        what: OwnCall,
        calls: F,
    ) -> impl FnOnce() -> T + use<T, F> {
        let workers = self.clone();
        move || {
            let thread = own_thread();
            workers.own_calls.lock().insert(thread, what);
            let result = calls();
            workers.own_calls.lock().remove(&thread);
            result
        }
    }

    pub(crate) fn own_call(&self, thread: u32) -> Option<OwnCall> {
        self.own_calls.lock().get(&thread).cloned()
    }
}

fn own_thread() -> u32 {
    rustix::thread::gettid().as_raw_pid() as u32
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use futures_util::stream::FuturesUnordered;
    use futures_util::{FutureExt, StreamExt};

    use super::*;

    #[tokio::test]
    async fn work_that_a_user_holds_up_takes_only_that_users_threads() {
        let (workers, gate) = (Workers::default(), Arc::new(tokio::sync::RwLock::new(0)));
        let _shut = gate.write().await;
        let stuck = (0..1000).map(|_| {
            let gate = gate.clone();
            workers.within(Duration::from_millis(5), 1000, move || Some(*gate.blocking_read()))
        });
        assert!(join_all(stuck).await.iter().all(Option::is_none));
        assert_eq!(workers.within(Duration::from_secs(60), 1001, || Some(())).await, Some(()));
    }

    #[tokio::test(start_paused = true)]
    async fn work_is_not_given_up_in_a_queue_that_moves() {
        let (workers, (done, work)) = (Workers::default(), std::sync::mpsc::channel());
        let work = Arc::new(Mutex::new(work));
        let earlier = (0..THREADS_PER_USER + 1).map(|_| {
            let work = work.clone();
            workers.run(1000, move || work.lock().recv().ok())
        });
        let mut earlier = FuturesUnordered::from_iter(earlier);
        assert!(earlier.next().now_or_never().is_none());
        let mut last = pin!(workers.long_look(1000, || Some(())));
        assert!(last.as_mut().now_or_never().is_none());

        done.send(()).unwrap();
        earlier.next().await.unwrap();
        assert!(earlier.next().now_or_never().is_none());
        tokio::time::advance(2 * LONG_LOOK).await;
        assert!(last.as_mut().now_or_never().is_none());
        drop(done);
        assert_eq!(last.await, Some(()));
    }

    #[tokio::test]
    async fn work_is_given_up_only_while_it_sleeps() {
        let (workers, limit) = (Workers::default(), Duration::from_millis(20));
        let spin = move || {
            let began = std::time::Instant::now();
            while began.elapsed() < limit * 5 {}
            Some(())
        };
        assert_eq!(workers.unless_blocked(limit, 1000, spin).await, Some(()));
        let (_open, never) = std::sync::mpsc::channel::<()>();
        assert_eq!(workers.unless_blocked(limit, 1000, move || never.recv().ok()).await, None);
    }
}
