//! A file's cached bytes, in memory that a mount's daemon shares with programs.
//!
//! A [`Mirror`] has some of the pages of one region of one version of a file, and no other bytes. The daemon
//! adds and evicts pages, and a program copies them through a read-only [`View`]. Neither waits for the other.
//!
//! Invariant: a page does not change while it is marked as present. An eviction unmarks its pages, is counted,
//! and only then frees them. So a copy of present pages is right if the count is the same before and after.

mod layout;
mod owner;
#[cfg(test)]
mod tests;
mod view;

pub use layout::{PAGE_BYTES, region_around};
pub use owner::{Mirror, Ticket};
pub use view::View;
