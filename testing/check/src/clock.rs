//! The one clock on which all calls of a history are timed.
//!
//! Clocks that are merely close will not do. Allowing for their skew would make each client's own
//! calls overlap, and at 2 ms the search for an order no longer ends. So a client on another machine
//! asks for the time before and after each call, which only lengthens the call.

use std::cell::OnceCell;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, SystemTime};

use nix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Nanoseconds on a [`Clock`].
pub type Nanos = i64;
pub const SECOND: Nanos = 1_000_000_000;

/// Where a client gets the time from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Clock {
    /// This machine's monotonic clock, set to the wall clock once. Copies agree exactly, whatever
    /// the wall clock does later.
    Here { offset: Nanos },
    /// The clock that [`Clock::serve`] tells at this address.
    At(SocketAddr),
}

impl Clock {
    pub fn set_now() -> Self {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self::Here { offset: nanos(wall) - Self::Here { offset: 0 }.now() }
    }

    pub fn now(self) -> Nanos {
        match self {
            Self::Here { offset } => {
                let reading =
                    clock_gettime(ClockId::CLOCK_MONOTONIC).expect("Linux has this clock");
                nanos(reading.into()) + offset
            }
            Self::At(address) => ask(address).expect("without its clock a run must not go on"),
        }
    }

    /// Answers each byte that anyone sends with the time.
    pub fn serve(self, listener: &TcpListener) -> io::Result<()> {
        loop {
            let (mut asker, _) = listener.accept()?;
            std::thread::spawn(move || {
                while asker.read_exact(&mut [0]).is_ok() {
                    asker.write_all(&self.now().to_le_bytes()).ok();
                }
            });
        }
    }
}

fn ask(address: SocketAddr) -> io::Result<Nanos> {
    thread_local!(static LINE: OnceCell<io::Result<TcpStream>> = const { OnceCell::new() });
    LINE.with(|line| {
        let mut line =
            line.get_or_init(|| TcpStream::connect(address)).as_ref().map_err(io::Error::kind)?;
        let mut time = [0; 8];
        line.write_all(&[0])?;
        line.read_exact(&mut time)?;
        Ok(Nanos::from_le_bytes(time))
    })
}

pub fn nanos(span: Duration) -> Nanos {
    span.as_nanos() as Nanos
}

pub fn seconds(span: Nanos) -> f64 {
    span as f64 / SECOND as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_from_afar_lies_between_the_asking_and_the_answer() {
        let (here, listener) =
            (Clock::Here { offset: -7 * SECOND }, TcpListener::bind("127.0.0.1:0").unwrap());
        let afar = Clock::At(listener.local_addr().unwrap());
        std::thread::spawn(move || here.serve(&listener));
        assert!([here, afar, afar, here].map(Clock::now).is_sorted());
    }
}
