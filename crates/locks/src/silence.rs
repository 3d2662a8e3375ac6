//! When a writer counts as silent.
//!
//! Not when its lease lapses. That says only that it has not spoken, and a client that is closing a
//! file, or has just woken, has had no reason to. It is silent once it has been *asked*, and has then
//! said nothing at all for [`PATIENCE`].

use std::time::Duration;

use shoal_proto::Time;

/// What a stuck writer costs its first reader, and so the longest stop that hides no live one.
pub const PATIENCE: Duration = Duration::from_millis(1500);

/// What has happened since a session's last word.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Silence {
    #[default]
    Unasked,
    Asked(Time),
    /// Others have found it silent, so only its lease is waited out.
    Known,
}

impl Silence {
    pub fn after_word(now: Time, is_owing: bool) -> Self {
        if is_owing { Self::Asked(now) } else { Self::Unasked }
    }

    pub fn ask(&mut self, now: Time) {
        if *self == Self::Unasked {
            *self = Self::Asked(now);
        }
    }

    /// From when it is silent. That is never before its lease has ended.
    pub fn begins(self, lease_end: Time) -> Option<Time> {
        match self {
            Self::Unasked => None,
            Self::Asked(at) => Some(lease_end.max(at + PATIENCE)),
            Self::Known => Some(lease_end),
        }
    }
}
