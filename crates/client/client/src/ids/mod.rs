//! The ids that a session has been lent, so that a new file's id is known before its create is sent.

mod borrow;

use std::collections::VecDeque;

use parking_lot::Mutex;
use shoal_proto::{IdLoan, LentId, ShardId};
use tokio::sync::Notify;
use tokio::time::Instant;

#[derive(Default)]
pub struct Ids {
    stock: Mutex<Stock>,
    answered: Notify,
}

#[derive(Default)]
struct Stock {
    loans: VecDeque<IdLoan>,
    /// Until when the latest lender is waited for.
    due: Option<Instant>,
}

impl Ids {
    fn take(&self, home: ShardId) -> Option<LentId> {
        let loans = &mut self.stock.lock().loans;
        loans.retain(|it| it.left() > 0);
        loans.front_mut()?.take(home)
    }
}
