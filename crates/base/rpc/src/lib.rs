//! Authenticated connections that carry framed messages.
//!
//! An [`Endpoint`] is who a node is, in the [`Env`] where it runs. It listens and dials. On top of
//! the [`Connection`]s that result there are two ways to talk: a [`Link`] sends one way and may
//! lose messages, and a [`Remote`] makes calls that [`Incoming::serve`] answers. A session's
//! connection may also have datagrams beside it, through an [`Exchange`].
//!
//! A frame is a small encoded *head* and a *payload* of raw bytes, which is copied only if it is
//! small. Whatever is queued when a connection gets its turn leaves in one system call.

mod call;
mod connection;
mod datagrams;
mod endpoint;
mod env;
mod frame;
mod handshake;
mod keyring;
mod link;
mod listener;
mod liveness;
#[cfg(feature = "fakes")]
mod memory;
mod outbox;
mod pledge;
mod rails;
mod seats;
mod system;
#[cfg(test)]
mod tests;
mod threads;
mod tls;
mod turnstile;

pub use call::{CallError, Remote};
pub use connection::{Closed, Connection};
pub use datagrams::Exchange;
pub use endpoint::{Endpoint, Identity, Lane, Target};
pub use env::{Accept, Backoff, BoxFuture, Clock, Datagrams, Env, Net, Path, Sender, Stream};
pub use frame::{Corrupt, Frame, Frames, MAX_FRAME_BYTES, framed};
pub use handshake::{DialError, Rejection, lead_in};
pub use link::{Link, LinkEvent};
pub use listener::{Incoming, ListenError, Listener};
#[cfg(feature = "fakes")]
pub use memory::MemoryNet;
pub use outbox::{Outbox, Unsent};
pub use pledge::Pledge;
pub use system::reserved_files;
pub use threads::Thread;
