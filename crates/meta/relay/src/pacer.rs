//! How long a message may wait for others to share its packet.
//!
//! A server runs out of packets long before it runs out of bytes. An idle one sends everything at
//! once. A busy one lingers, in proportion to how many requests it has under way, so the linger is
//! always small beside the time that those take to serve.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// With fewer requests under way than this, nothing lingers.
const BUSY: usize = 128;
const LINGER_PER_REQUEST: Duration = Duration::from_micros(2);
const SHORTEST: Duration = Duration::from_millis(1);
const LONGEST: Duration = Duration::from_millis(10);
/// How much longer a reply waits for others to a client that has many requests under way.
const COMPANY_FACTOR: u32 = 6;
/// How much longer a part of a client's replies waits for the rest.
const GATHER_FACTOR: u32 = 16;
/// Well within what is left of a lease when its upkeep is sent.
const LEISURE: Duration = Duration::from_millis(100);

/// How badly a request's client wants the answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Haste {
    /// It came by itself, so its client probably does nothing but wait for it.
    Lone,
    Burst,
    /// Nobody waits for it, so it lingers even on an idle server.
    Upkeep,
}

impl Haste {
    pub fn to_leader(self, load: usize) -> Urgency {
        match self {
            Self::Lone => Linger::Brief.urgency(load),
            Self::Burst => Linger::Batch.urgency(load),
            Self::Upkeep => Linger::Leisure.urgency(load),
        }
    }

    pub fn to_relay(self, load: usize) -> Urgency {
        match self {
            // They came together, and are answered together.
            Self::Upkeep => Urgency::After(Linger::Brief),
            _ => self.to_leader(load),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    Now,
    After(Linger),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Linger {
    /// Somebody waits for this alone.
    Brief,
    /// Part of a burst, between servers.
    Batch,
    /// To a client that has plenty else to wait for.
    Company,
    /// To a client that has more replies of the same burst to come. The last of them takes it along.
    Gather,
    /// Upkeep, which goes along with anything else.
    Leisure,
}

impl Linger {
    pub const ALL: [Self; 5] =
        [Self::Brief, Self::Batch, Self::Company, Self::Gather, Self::Leisure];

    pub fn urgency(self, load: usize) -> Urgency {
        if load < BUSY && self != Self::Leisure { Urgency::Now } else { Urgency::After(self) }
    }

    pub fn span(self, load: usize) -> Duration {
        let proportional = (LINGER_PER_REQUEST * load as u32).min(LONGEST);
        let batch = proportional.max(SHORTEST);
        match self {
            Self::Brief => SHORTEST,
            Self::Batch => batch,
            Self::Company => proportional * COMPANY_FACTOR,
            Self::Gather => batch * GATHER_FACTOR,
            Self::Leisure => LEISURE,
        }
    }
}
