//! The mirrors that a thread has been lent, and when it is worth asking for another.

use std::cell::RefCell;
use std::mem::{ManuallyDrop, replace, take};
use std::os::fd::RawFd;
use std::rc::Rc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::compiler_fence;

use shoal_mirror::{View, region_around};
use shoal_proto::Time;

use crate::board::MappedBoard;
use crate::message::Terms;

const MOST_LOANS: usize = 16;
/// Descriptors whose numbers are this far apart share a [`Habit`].
const HABITS: usize = 16;
/// A loan costs about as much as this many reads through the kernel, so those come first.
const LEAST_PATIENCE: u16 = 16;
/// A descriptor whose loans are refused, or end soon, makes up to this many between two requests.
const MOST_PATIENCE: u16 = 128;

/// A mount's id, its device, and an inode number.
pub type Identity = (u64, u32, u32, u64);

pub struct Loan {
    pub file: Identity,
    pub terms: Terms,
    pub view: View,
    pub board: Rc<MappedBoard>,
    pub asked: Time,
}

pub struct Loans {
    /// The latest comes last.
    held: Vec<Loan>,
    habits: [Habit; HABITS],
}

/// What a descriptor's reads have come to. It is only a hint: the number may be another file's by now.
#[derive(Clone, Copy)]
pub struct Habit {
    inode: u64,
    /// How many reads go to the kernel without a look at the descriptor.
    skips: u16,
    /// How many reads have had no loan, and how many it takes to ask for one.
    misses: u16,
    patience: u16,
    is_foreign: bool,
}

thread_local! {
    /// A destructor would call the program's `malloc`, so the thread's end calls [`clear`].
    static LOANS: ManuallyDrop<RefCell<Loans>> = const {
        ManuallyDrop::new(RefCell::new(Loans { held: Vec::new(), habits: [Habit::NEW; HABITS] }))
    };
}

/// Does nothing in a signal's handler that has interrupted this.
pub fn with<T>(call: impl FnOnce(&mut Loans) -> Option<T>) -> Option<T> {
    LOANS.with(|loans| {
        let mut loans = loans.try_borrow_mut().ok()?;
        compiler_fence(SeqCst);
        let result = call(&mut loans);
        compiler_fence(SeqCst);
        result
    })
}

pub fn clear() {
    with(|loans| Some(take(&mut loans.held)));
}

/// `descriptor` has just been opened.
pub fn forget_habit(descriptor: RawFd) {
    with(|loans| Some(replace(loans.habit(descriptor), Habit::NEW)));
}

impl Loan {
    fn serves(&self, file: Identity, offset: u64) -> bool {
        self.file == file && *self.view.region() == region_around(offset, self.terms.size)
    }

    pub fn holds(&self, now: Time) -> bool {
        self.board.upholds(&self.terms.proof, now)
    }

    /// How many bytes a read of `len` at `offset` gives.
    pub fn count(&self, offset: u64, len: usize) -> usize {
        self.terms.size.saturating_sub(offset).min(len as u64) as usize
    }

    pub fn has(&self, offset: u64, len: usize) -> bool {
        let count = self.count(offset, len) as u64;
        count == 0 || self.view.has(&(offset..offset + count))
    }
}

impl Loans {
    pub fn find(&self, file: Identity, offset: u64) -> Option<&Loan> {
        self.held.iter().rev().find(|loan| loan.serves(file, offset))
    }

    pub fn take(&mut self, file: Identity, offset: u64) -> Option<Loan> {
        Some(self.held.remove(self.held.iter().position(|loan| loan.serves(file, offset))?))
    }

    pub fn add(&mut self, loan: Loan) {
        self.held.retain(|it| it.file != loan.file || it.holds(loan.asked));
        if self.held.len() == MOST_LOANS {
            self.held.remove(0);
        }
        self.held.push(loan);
    }

    pub fn habit(&mut self, descriptor: RawFd) -> &mut Habit {
        &mut self.habits[descriptor as usize % HABITS]
    }
}

impl Habit {
    const NEW: Self =
        Self { inode: 0, skips: 0, misses: 0, patience: LEAST_PATIENCE, is_foreign: false };

    pub fn skips_read(&mut self) -> bool {
        self.skips.checked_sub(1).inspect(|left| self.skips = *left).is_some()
    }

    /// Returns whether the file may be on a Shoal mount.
    pub fn note_file(&mut self, inode: u64, is_regular: bool) -> bool {
        if self.inode != inode {
            *self = Self { inode, ..Self::NEW };
        }
        if self.is_foreign || !is_regular {
            (self.skips, self.is_foreign) = (MOST_PATIENCE, true);
        }
        !self.is_foreign
    }

    pub fn note_foreign(&mut self) {
        self.is_foreign = true;
    }

    pub fn note_hit(&mut self) {
        self.patience = LEAST_PATIENCE.max(self.patience - 1);
    }

    /// Returns whether to ask for a loan.
    pub fn note_miss(&mut self) -> bool {
        self.misses += 1;
        let is_due = self.misses >= self.patience;
        if is_due {
            (self.misses, self.patience) = (0, MOST_PATIENCE.min(2 * self.patience));
        }
        is_due
    }
}
