//! The servers' counters, read as Prometheus reads them.

use std::io::{Read, Write};
use std::net::TcpStream;

use shoal_config::NodeConfig;
use shoal_local::Node;

use crate::Error;

/// A counter's sum over these servers. It is an error if none has it, so that a counter which has
/// been renamed does not pass for zero.
pub fn total<'a>(servers: impl Iterator<Item = &'a Node>, counter: &str) -> Result<u64, Error> {
    let mut pages = String::new();
    for server in servers {
        if let Some(address) = NodeConfig::load(&server.config)?.metrics {
            let mut connection = TcpStream::connect(address)?;
            connection.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
            connection.read_to_string(&mut pages)?;
        }
    }
    let value = |line: &str| line.strip_prefix(counter)?.trim().parse::<u64>().ok();
    let total = pages.lines().filter_map(value).reduce(|sum, value| sum + value);
    total
        .ok_or_else(|| Error::Tool { command: "GET /metrics".into(), why: format!("no {counter}") })
}
