//! What shards promise, one story each. The simulator tries the same with real clients and Raft.

mod bounds;
mod damage;
mod data;
mod drains;
mod feed;
mod hot_spots;
mod limits;
mod locks;
mod names;
mod powers;
mod purge;
mod quotas;
mod splits;
mod times;
mod trash;
mod unfenced;
mod uses;
mod watchers;
mod world;
mod writers;
