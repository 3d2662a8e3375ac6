//! Creates that the kernel has been told of before their shards have answered.
//!
//! The kernel holds the directory's lock until a create is answered, and checks the new file's permissions after it
//! has let go. So in a crowd a create is answered at once, under an id that the session has been lent, and its caller
//! is held in that check.
//!
//! Invariant: no program learns anything of such a file before its shard has answered. A lookup of its name, a
//! request for its inode, and a listing or removal of its directory all wait for that answer.
//!
//! Invariant: the create is not sent before its caller is held. Until then the kernel would let a killed caller go.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_proto::{Errno, FileId, Name};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::open::OpenInode;
use crate::types::{Handle, Stat};

/// A caller that takes longer to reach its check has its create refused, and tries again.
const CALLER_PATIENCE: Duration = Duration::from_secs(1);
/// How long a new watch waits for the release of a create that has failed. That comes only when the `open` returns,
/// whose second try may wait for anything, as for the other end of a FIFO.
const RELEASE_PATIENCE: Duration = Duration::from_secs(5);

/// Each is here until its caller's check has succeeded, or its handle is released.
#[derive(Default)]
pub struct EarlyCreates(Mutex<Vec<Arc<EarlyCreate>>>);

pub struct EarlyCreate {
    pub file: FileId,
    pub dir: FileId,
    pub name: Name,
    pub thread: u32,
    pub handle: Handle,
    /// It keeps the twin that the reply has named. The kernel may open that after the create has failed.
    inode: Arc<OpenInode>,
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Default)]
struct State {
    outcome: Option<Result<Stat, Errno>>,
    /// The kernel has opened the twin before there was an open file to tell.
    has_opened_twin: bool,
    /// Another thread has reached the inode, and may have changed the file since the answer.
    is_shared: bool,
    caller: Whereabouts,
    /// Its caller's check has failed. The create may have applied even so, and a second try then finds this very file.
    is_refused: bool,
    is_over: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Whereabouts {
    #[default]
    BeforeCheck,
    InCheck,
    /// The kernel has released the handle.
    Gone,
}

impl EarlyCreates {
    pub fn begin(
        &self,
        (file, inode): (FileId, Arc<OpenInode>),
        (dir, name): (FileId, Name),
        thread: u32,
        handle: Handle,
    ) -> Arc<EarlyCreate> {
        let (state, changed) = Default::default();
        let create =
            Arc::new(EarlyCreate { file, dir, name, thread, handle, inode, state, changed });
        self.0.lock().push(create.clone());
        create
    }

    pub fn end(&self, create: &EarlyCreate) {
        self.0.lock().retain(|it| it.file != create.file);
        create.state.lock().is_over = true;
        create.changed.notify_waiters();
    }

    /// After a check that has failed.
    pub async fn end_soon(&self, create: &EarlyCreate) {
        if timeout(RELEASE_PATIENCE, create.await_end()).await.is_err() {
            self.end(create);
        }
    }

    pub fn find(&self, is_it: impl Fn(&EarlyCreate) -> bool) -> Option<Arc<EarlyCreate>> {
        self.0.lock().iter().find(|it| is_it(it)).cloned()
    }

    /// The create that a request for `file` must wait for.
    pub fn of_file(&self, file: FileId) -> Option<Arc<EarlyCreate>> {
        self.find(|it| it.file == file).filter(|it| !it.state.lock().is_refused)
    }

    pub fn has_any_in(&self, dir: FileId) -> bool {
        self.0.lock().iter().any(|it| it.dir == dir)
    }

    /// Waits for the answers to those that are under way now.
    pub async fn await_answers(&self, is_wanted: impl Fn(&EarlyCreate) -> bool) {
        for create in self.select(is_wanted) {
            let _its_callers = Box::pin(create.outcome()).await;
        }
    }

    /// Waits for those whose callers have been killed before their checks, and so have not waited themselves.
    pub async fn await_abandoned(&self, is_dying: impl Fn(u32) -> bool) {
        for create in self.select(|it| it.state.lock().caller != Whereabouts::InCheck) {
            if is_dying(create.thread) || create.state.lock().caller == Whereabouts::Gone {
                let _unheard = create.outcome().await;
            }
        }
    }

    /// Waits until the kernel has nothing more to tell a watcher of any that fail.
    pub async fn await_ends(&self, is_wanted: impl Fn(&EarlyCreate) -> bool) {
        for create in self.select(is_wanted) {
            create.await_end().await;
        }
    }

    fn select(&self, is_wanted: impl Fn(&EarlyCreate) -> bool) -> Vec<Arc<EarlyCreate>> {
        self.0.lock().iter().filter(|it| is_wanted(it)).cloned().collect()
    }
}

impl EarlyCreate {
    /// With success the handle has been filled, for an open with these `flags`.
    pub fn answer(&self, outcome: Result<Stat, Errno>, flags: i32) {
        let mut state = self.state.lock();
        if state.has_opened_twin {
            self.inode.open_twin(self.thread, flags);
        }
        state.outcome = Some(outcome);
        drop(state);
        self.changed.notify_waiters();
    }

    /// Whether the create is to be sent. A `fanotify` listener may hold the caller until it has the file itself.
    pub async fn is_awaited(&self) -> bool {
        let verdict = self.until(|state| match state.caller {
            Whereabouts::BeforeCheck => state.is_shared.then_some(true),
            caller => Some(caller == Whereabouts::InCheck),
        });
        timeout(CALLER_PATIENCE, verdict).await == Ok(true)
    }

    async fn await_end(&self) {
        self.until(|state| state.is_over.then_some(())).await;
    }

    async fn outcome(&self) -> Result<Stat, Errno> {
        self.until(|state| state.outcome).await
    }

    /// For its caller.
    pub async fn check(&self) -> Result<Stat, Errno> {
        self.state.lock().caller = Whereabouts::InCheck;
        self.changed.notify_waiters();
        self.outcome().await.inspect_err(|_| self.state.lock().is_refused = true)
    }

    /// For the release of its handle.
    pub async fn abandon(&self) {
        self.state.lock().caller = Whereabouts::Gone;
        self.changed.notify_waiters();
        let _unheard = self.outcome().await;
    }

    /// For any thread but its caller. After a failure only the shard can tell whether there is a file.
    pub async fn share(&self) {
        self.state.lock().is_shared = true;
        self.changed.notify_waiters();
        let _its_callers = self.outcome().await;
    }

    pub fn is_shared(&self) -> bool {
        self.state.lock().is_shared
    }

    /// The handle for its caller's open of the twin, unless there is an open file by now.
    pub fn open_twin(&self) -> Option<Handle> {
        let mut state = self.state.lock();
        state.has_opened_twin = true;
        (!matches!(state.outcome, Some(Ok(_)))).then_some(self.handle)
    }

    async fn until<T>(&self, look: impl Fn(&State) -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(seen) = look(&self.state.lock()) {
                return seen;
            }
            changed.await;
        }
    }
}
