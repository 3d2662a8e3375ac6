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
    /// For a mapping's hold the version that it has acknowledged, and for a program's its stage.
    pub holds: watch::Sender<HashMap<HoldId, u64>>,
    pub last_hold: HoldId,
    /// The latest request to log the use, and the session that sent it.
    pub beginning: Option<(SessionId, Beginning)>,
    /// It does not end with its last hold, as the next hold may come soon.
    pub lingers: bool,
    /// The latest request to end the record of starts that have given way to a writer.
    pub withdrawal: Option<Beginning>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct HoldId(pub u64);
