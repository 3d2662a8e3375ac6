//! The daemon's end of the bypass: programs that ask it directly, over a Unix socket.
//!
//! `socket` admits them, `calls` answers them, and `handoff` turns a file that one has opened here
//! into a descriptor of the kernel's. `connection` and `confinement` guard against those who mean harm.
//! A program may keep answers while the `board` upholds them, and is sent those to what it has `listed`.

mod board;
mod calls;
mod confinement;
mod connection;
mod handoff;
mod listed;
mod socket;

use std::sync::Arc;

pub use confinement::Confinement;
pub use handoff::Handoffs;
pub use listed::Listed;
pub use socket::Door;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use crate::volume::Volume;

/// A mount that cannot have its socket works all the same.
pub fn start(volume: &Arc<Volume>, runtime: &Handle) -> Option<AbortOnDropHandle<()>> {
    let _within = runtime.enter();
    let listener = socket::Listener::bind(volume.clone()).inspect_err(|error| {
        tracing::warn!(%error, "no socket: preloaded programs will go through the kernel");
    });
    Some(AbortOnDropHandle::new(runtime.spawn(listener.ok()?.run())))
}
