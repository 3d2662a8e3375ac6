//! How long a message may wait for others to share its packet.
//!
//! A server runs out of packets long before it runs out of bytes. An idle one sends everything at
//! once. A busy one lingers, in proportion to how many requests it has under way, so the linger is
//! always small beside the time that those take to serve.

use std::time::Duration;

use shoal_proto::flow::Class;

/// With fewer requests under way than this, nothing lingers.
const BUSY: usize = 128;
const LINGER_PER_REQUEST: Duration = Duration::from_micros(2);
/// A request that comes alone takes so much longer to serve: it has a packet to itself, each way.
const LINGER_PER_LONE_REQUEST: Duration = Duration::from_micros(16);
const SHORTEST: Duration = Duration::from_millis(1);
const LONGEST: Duration = Duration::from_millis(10);
/// Each so many peers make a batch's linger as long again, up to the second number of times. Else a server's
/// packets would grow with its peers.
const PEERS: (usize, u32) = (8, 4);
/// How much longer a reply waits for others to a client that has many requests under way.
const COMPANY_FACTOR: u32 = 6;
/// How much longer a part of a client's replies waits for the rest.
const GATHER_FACTOR: u32 = 16;

/// Each of these has one timer, for all messages that wait so.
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
}

impl Linger {
    pub const ALL: [Self; 4] = [Self::Brief, Self::Batch, Self::Company, Self::Gather];

    /// For a request on its way to a leader, and for its reply on the way back to the relay.
    pub fn of(class: Class, load: usize) -> Option<Self> {
        if class == Class::Interactive { Self::Brief } else { Self::Batch }.under(load)
    }

    /// `None` if the server is so idle that the message goes at once.
    pub fn under(self, load: usize) -> Option<Self> {
        (load >= BUSY).then_some(self)
    }

    /// `lone` is how many of this relay's requests are interactive.
    pub fn span(self, load: usize, lone: usize, peers: usize) -> Duration {
        let proportional = (LINGER_PER_REQUEST * load as u32).min(LONGEST);
        let brief = (LINGER_PER_LONE_REQUEST * lone as u32).clamp(SHORTEST, LONGEST);
        let batch = proportional.max(brief);
        let spread = (peers.div_ceil(PEERS.0) as u32).clamp(1, PEERS.1);
        match self {
            Self::Brief => brief,
            Self::Batch => brief.max(proportional * spread),
            Self::Company => proportional * COMPANY_FACTOR,
            Self::Gather => batch * GATHER_FACTOR,
        }
    }
}
