//! The modification time that a commit leaves.

use std::time::Duration;

use shoal_proto::meta::LastWrite;
use shoal_proto::{Attr, Timestamp};

const TICK: Duration = Duration::from_nanos(1);
/// A time that is further ahead than this is from a clock that was wrong, and gives way to ours.
const MOST_SKEW: Duration = Duration::from_secs(1);

/// Sets a file's times for a commit at `now`.
///
/// Writers commit in any order, so the file may have the time of a later write already. It then keeps
/// that time, but for one tick: programs take a file whose time has not changed for unchanged.
pub fn stamp(file: &mut Attr, last_write: Option<LastWrite>, now: Timestamp) {
    let Some(LastWrite::At(written)) = last_write else {
        (file.modified, file.changed) = (now, now);
        return;
    };
    let was_set_ahead = file.modified > file.changed.min(now + MOST_SKEW);
    let keeps_time =
        if was_set_ahead { file.modified == written } else { file.modified >= written };
    file.modified = if keeps_time { file.modified + TICK } else { written };
    file.changed = now.max(file.modified);
}
