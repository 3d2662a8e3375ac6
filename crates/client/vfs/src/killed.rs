//! Lets a killed program go, though its request still waits for the servers.
//!
//! The kernel ends no thread whose request the daemon has read, and tells the daemon of one signal at most. So the
//! thread of a request that takes long is looked at. If it is dying, the request is answered with `EINTR`, which
//! nobody hears. The work is never dropped: it goes on, and stops before its next change.
//!
//! Invariant: a change that was under way when its program was let go, a *stray*, may still apply. Until it is
//! settled, this mount starts no call on its names or its inode, and ends no file lock. Otherwise it could overwrite
//! the work of the lock's next holder (P46).

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use shoal_proto::timeouts::{FAILOVER_LIMIT, scale};
use shoal_proto::{Errno, FileId, Name};
use tokio::sync::watch;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use crate::ports::Processes;

const LOOK_PERIOD: Duration = Duration::from_millis(250);
/// How long a killed program waits for a change that is under way. Nearly every failover is over by then, so the
/// change does not outlive its program. Slurm gives up on a node whose task outlives `SIGKILL` by 60 s.
const PATIENCE: Duration = scale(FAILOVER_LIMIT, 3, 4).saturating_sub(scale(LOOK_PERIOD, 2, 1));
/// The same once another change has outlasted that. The program may have spent that time behind the other, on one
/// of the kernel's locks.
const SHORT_PATIENCE: Duration = scale(FAILOVER_LIMIT, 1, 12);

/// What a call reads or changes.
#[derive(Clone, PartialEq)]
pub(crate) enum Subject {
    Name(FileId, Name),
    Inode(FileId),
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Asking,
    Changing,
    /// It has what its reply will name, and waits for no server.
    Answering,
}

/// What the request that is being polled has done so far.
#[derive(Default)]
struct Progress {
    thread: u32,
    stage: Stage,
    /// Its program has been let go, or is about to be.
    is_unwanted: bool,
    subjects: Vec<Subject>,
    saves: Option<FileId>,
}

tokio::task_local!(static PROGRESS: RefCell<Progress>);

struct Stray {
    thread: u32,
    subjects: Vec<Subject>,
    saves: Option<FileId>,
}

pub(crate) struct Killed {
    processes: Arc<dyn Processes>,
    strays: watch::Sender<Vec<Arc<Stray>>>,
}

impl Killed {
    pub fn new(processes: Arc<dyn Processes>) -> Self {
        Self { processes, strays: watch::Sender::default() }
    }

    /// Runs `work` to its end. Calls `let_go` before that, if `thread` is killed and must wait no longer.
    pub async fn attend<F: Future>(
        &self,
        thread: u32,
        mut work: Pin<&mut F>,
        let_go: impl FnOnce(),
    ) -> F::Output {
        // A thread that was killed in line behind a stray must not begin a change of its own.
        let is_unwanted = self.has_stray(|_| true) && self.processes.is_dying(thread);
        let run = async move {
            match poll_fn(|context| Poll::Ready(work.as_mut().poll(context))).await {
                Poll::Ready(done) => done,
                Poll::Pending => Box::pin(self.attend_long(thread, work, let_go)).await,
            }
        };
        PROGRESS.scope(Progress { thread, is_unwanted, ..Progress::default() }.into(), run).await
    }

    async fn attend_long<F: Future>(
        &self,
        thread: u32,
        mut work: Pin<&mut F>,
        let_go: impl FnOnce(),
    ) -> F::Output {
        tokio::select! {
            biased;
            done = &mut work => return done,
            () = self.until_overdue(thread) => {}
        }
        let unwanted = Progress { thread, is_unwanted: true, ..Progress::default() };
        let Progress { stage, subjects, saves, .. } = PROGRESS.with(|it| it.replace(unwanted));
        let stray = (stage == Stage::Changing).then(|| Arc::new(Stray { thread, subjects, saves }));
        if let Some(stray) = &stray {
            if !self.has_stray(|it| it.thread == thread) {
                tracing::warn!(
                    thread,
                    "a killed program's change is unanswered, and may still apply"
                );
            }
            self.strays.send_modify(|all| all.push(stray.clone()));
        }
        let_go();
        let done = work.await;
        if let Some(stray) = stray {
            self.strays.send_modify(|all| all.retain(|it| !Arc::ptr_eq(it, &stray)));
        }
        done
    }

    async fn until_overdue(&self, thread: u32) {
        // The first poll is on the thread that has read the request, whose timer would wake the runtime once more.
        yield_now().await;
        // An exit closes its files one by one, and ranks save a shared file one by one. The first has had the wait.
        let saves = PROGRESS.with(|it| it.borrow().saves);
        if is_unwanted()
            && self.has_stray(|it| it.thread == thread || saves.is_some() && it.saves == saves)
        {
            return;
        }
        let mut deadline = None;
        loop {
            sleep(LOOK_PERIOD).await;
            if deadline.is_none() && self.processes.is_dying(thread) {
                let patience = if self.has_stray(|_| true) { SHORT_PATIENCE } else { PATIENCE };
                deadline = Some(Instant::now() + patience);
            }
            match (deadline, PROGRESS.with(|it| it.borrow().stage)) {
                (None, _) | (_, Stage::Answering) => {}
                (Some(deadline), Stage::Changing) if Instant::now() < deadline => {}
                _ => return,
            }
        }
    }

    /// Waits for the strays on `subject`, and notes it for the change that the request may go on to make.
    pub async fn claim(&self, subject: Subject) -> Result<(), Errno> {
        let is_rival = |stray: &Stray| stray.subjects.contains(&subject);
        if self.has_stray(is_rival) {
            Box::pin(unless_let_go(self.outwait(is_rival))).await?;
        }
        let _outside_a_request = PROGRESS.try_with(|it| it.borrow_mut().subjects.push(subject));
        Ok(())
    }

    /// Before a handle of `file` is closed, as a stray may yet write or lock through it.
    pub async fn before_close(&self, file: FileId) {
        let is_rival = |stray: &Stray| stray.subjects.contains(&Subject::Inode(file));
        if self.has_stray(is_rival) {
            Box::pin(self.outwait(is_rival)).await;
        }
    }

    /// Before a lock ends or is weakened. Nobody can tell which changes it guards. The unlock commits the files itself.
    pub async fn before_unlock(&self) {
        self.outwait(|stray| !stray.subjects.is_empty()).await;
    }

    fn has_stray(&self, is_wanted: impl Fn(&Stray) -> bool) -> bool {
        self.strays.borrow().iter().any(|it| is_wanted(it))
    }

    async fn outwait(&self, is_rival: impl Fn(&Stray) -> bool) {
        // A stray may be waiting for the daemon's own call.
        let thread = PROGRESS.try_with(|it| it.borrow().thread).ok();
        if thread.and_then(|it| self.processes.own_call(it)).is_none() {
            let mut strays = self.strays.subscribe();
            let _never_closed = strays.wait_for(|all| !all.iter().any(|it| is_rival(it))).await;
        }
    }
}

/// Before a change leaves the node. It fails if the program has been let go.
pub(crate) fn begin_change() -> Result<(), Errno> {
    as_heard(Ok(())).map(|()| advance(Stage::Changing))
}

/// Before a request saves what has been written to `file`. That is wanted though its program has gone.
pub(crate) fn begin_saving(file: FileId) {
    let _outside_a_request = PROGRESS.try_with(|it| it.borrow_mut().saves = Some(file));
    advance(Stage::Changing);
}

/// After that, for a wait that a killed program need not sit out.
pub(crate) fn end_saving() {
    advance(Stage::Asking);
}

/// Before the request takes something that only its reply can hand to the kernel. It fails as a change does.
pub(crate) fn begin_answer() -> Result<(), Errno> {
    as_heard(Ok(())).map(|()| advance(Stage::Answering))
}

/// The outcome of a change. That of a stray is unknown to the kernel, as after a timeout, so it is that to us.
pub(crate) fn as_heard<T>(outcome: Result<T, Errno>) -> Result<T, Errno> {
    if is_unwanted() { Err(Errno::Interrupted) } else { outcome }
}

/// For a wait that serves only the request's own program.
pub(crate) async fn unless_let_go<T>(wait: impl Future<Output = T>) -> Result<T, Errno> {
    let mut wait = pin!(wait);
    // Whoever lets the program go polls its request next, so this needs no waker.
    poll_fn(|context| match is_unwanted() {
        true => Poll::Ready(Err(Errno::Interrupted)),
        false => wait.as_mut().poll(context).map(Ok),
    })
    .await
}

fn is_unwanted() -> bool {
    PROGRESS.try_with(|it| it.borrow().is_unwanted) == Ok(true)
}

fn advance(to: Stage) {
    let _outside_a_request = PROGRESS.try_with(|it| it.borrow_mut().stage = to);
}

#[cfg(test)]
mod tests;
