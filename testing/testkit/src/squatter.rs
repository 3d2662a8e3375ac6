//! A stranger on a server's port.

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use crate::eventually;

/// Runs `test` while `address` is taken, and returns once it is free again.
pub fn with_squatter<T>(address: SocketAddr, test: impl FnOnce() -> T) -> T {
    let squatter = TcpListener::bind(address).expect("nobody else has the port");
    let outcome = test();
    drop(squatter);
    // A child that another test has just forked holds a copy of it, until its exec.
    let is_free = || TcpStream::connect(address).is_err();
    eventually("the port is free", Duration::from_secs(60), is_free);
    outcome
}
