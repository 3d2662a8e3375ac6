use std::cell::{Cell, RefCell};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::*;

const USER: u32 = 1000;
const EVICTED: Epoch = (SessionId(1), true);

thread_local! {
    /// How often a handle has been asked whether it has a lock.
    static LOOKS: Cell<usize> = const { Cell::new(0) };
}

/// Its lock counts as lost.
struct Fake {
    handle: u64,
    is_locked: AtomicBool,
}

impl Holder for Fake {
    fn key(&self) -> Key {
        (FileId::ROOT, Handle(self.handle))
    }

    fn opened_by(&self) -> (u32, u32) {
        (1, USER)
    }

    fn session(&self) -> SessionId {
        EVICTED.0
    }

    fn holds_lock(&self) -> bool {
        LOOKS.set(LOOKS.get() + 1);
        self.is_locked.load(Relaxed)
    }

    fn holds_lost_lock(&self) -> bool {
        self.is_locked.load(Relaxed)
    }
}

impl Records for RefCell<BTreeSet<u32>> {
    fn set(&self, user: u32, has_locks: bool) -> bool {
        let mut users = self.borrow_mut();
        if has_locks { users.insert(user) } else { users.remove(&user) }
    }
}

#[derive(Default)]
struct Mount {
    holders: Holders<Fake>,
    records: RefCell<BTreeSet<u32>>,
}

impl Mount {
    fn lock(&mut self, handle: u64, family: LockFamily) -> Arc<Fake> {
        let open = Arc::new(Fake { handle, is_locked: true.into() });
        let locker = Thread { id: 1, uid: USER, gid: USER };
        assert!(self.holders.grant(&open, locker, family, &self.records));
        self.holders.review(&open, &self.records);
        open
    }

    /// A call on `through` ends the lock that was taken through `open`.
    fn unlock(&mut self, open: &Fake, through: &Fake) {
        open.is_locked.store(false, Relaxed);
        self.holders.review(through, &self.records);
    }

    fn is_fenced(&mut self) -> bool {
        let is_fenced = self.holders.losers(EVICTED).eq([USER]);
        assert_eq!(self.records.borrow().contains(&USER), is_fenced);
        is_fenced
    }
}

#[test]
fn a_call_looks_at_no_other_handles_flock_and_the_last_unlock_ends_the_fence() {
    const HANDLES: usize = 1000;
    let mut mount = Mount::default();
    let all = Vec::from_iter((0..HANDLES as u64).map(|it| mount.lock(it, LockFamily::Flock)));
    for open in all {
        assert!(mount.is_fenced());
        mount.unlock(&open, &open);
    }
    assert!(!mount.is_fenced());
    assert_eq!(LOOKS.get(), 2 * HANDLES);
}

#[test]
fn an_fcntl_lock_that_ends_through_another_handle_ends_the_fence_for_later_changes_only() {
    for (locked, closed) in [(1, 2), (2, 1)] {
        let mut mount = Mount::default();
        let open = mount.lock(locked, LockFamily::Fcntl);
        let before = mount.holders.now();
        mount.unlock(&open, &Fake { handle: closed, is_locked: false.into() });
        assert!(!mount.is_fenced());
        assert!(mount.holders.losers_since(before, EVICTED).eq([USER]));
        assert_eq!(mount.holders.losers_since(mount.holders.now(), EVICTED).count(), 0);
        assert!(mount.holders.ranged.is_empty());
    }
}
