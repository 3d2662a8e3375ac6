//! Raft groups that carry a ledger: on a fake network and fake disks, and on real disks.

mod ambush;
mod aside;
mod bids;
mod catch_up;
mod cluster;
mod damage;
mod divergence;
mod expiry;
mod failover;
mod five;
mod full;
mod ledger;
mod moves;
mod native;
mod power_cuts;
mod reading;
mod room;
mod seeded;
mod standing_down;
mod stories;
mod values;
mod vouches;
