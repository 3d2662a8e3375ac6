//! The uses that a client has.

use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use shoal_proto::lock::UseMode;
use shoal_proto::meta::Refusal;
use shoal_proto::{FileId, HashMap, SessionId};
use tokio::sync::watch;

pub type Key = (FileId, UseMode);
pub type Beginning = Shared<BoxFuture<'static, Result<(), Refusal>>>;

/// It outlives a session, as a mapping or a program does.
#[derive(Default)]
pub struct Uses(pub Mutex<HashMap<Key, Use>>);

#[derive(Default)]
pub struct Use {
    /// For each hold, the version that it has acknowledged, if it is a mapping's.
    pub holds: watch::Sender<HashMap<HoldId, u64>>,
    pub last_hold: HoldId,
    /// The latest request to log the use, and the session that sent it.
    pub beginning: Option<(SessionId, Beginning)>,
    /// It does not end with its last hold, as the next hold may come soon.
    pub lingers: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct HoldId(pub u64);
