//! The mount: the kernel's requests, answered by a client.

pub mod table;
