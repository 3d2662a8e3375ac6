//! Bounds on what may be held at once.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// So much of something, such as bytes or open files. Clones are the same budget.
#[derive(Clone)]
pub struct Budget(Arc<Account>);

struct Account {
    left: AtomicUsize,
    /// What is charged here is charged there too.
    parent: Option<Budget>,
}

/// A part of a [`Budget`], given back on drop.
pub struct Charge {
    budget: Budget,
    amount: usize,
    _of_parent: Option<Box<Charge>>,
}

impl Budget {
    pub fn new(limit: usize) -> Self {
        Self(Arc::new(Account { left: limit.into(), parent: None }))
    }

    pub fn unlimited() -> Self {
        Self::new(usize::MAX)
    }

    /// A budget that may take up to `limit` of this one. It reserves nothing.
    pub fn share(&self, limit: usize) -> Self {
        Self(Arc::new(Account { left: limit.into(), parent: Some(self.clone()) }))
    }

    /// `None` if less than `amount` is left.
    pub fn charge(&self, amount: usize) -> Option<Charge> {
        self.0.left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(amount)).ok()?;
        let mut charge = Charge { budget: self.clone(), amount, _of_parent: None };
        if let Some(parent) = &self.0.parent {
            charge._of_parent = Some(Box::new(parent.charge(amount)?));
        }
        Some(charge)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.budget.0.left.fetch_add(self.amount, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_are_bounded_each_and_together() {
        let whole = Budget::new(5);
        let (first, second) = (whole.share(3), whole.share(3));
        let held = first.charge(3).unwrap();
        assert!(first.charge(1).is_none() && second.charge(3).is_none());
        drop(held);
        assert!(second.charge(3).is_some(), "a refused charge leaves nothing behind");
    }
}
