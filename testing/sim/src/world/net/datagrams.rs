//! Datagrams beside the connections. A cut loses them, and one that is held up comes twice.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use shoal_rpc::{Datagrams, Sender};
use tokio::io::ReadBuf;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Hiccup, Host, Millis, Network, State};

#[derive(Default)]
pub struct Post {
    boxes: BTreeMap<SocketAddr, Mailbox>,
    /// By when each is due, and then in the order of their sending.
    in_flight: BTreeMap<(Millis, u64), Datagram>,
    sent: u64,
    last_port: u16,
}

struct Mailbox {
    host: Host,
    arrived: VecDeque<Datagram>,
    reader: Option<Waker>,
}

#[derive(Clone)]
struct Datagram {
    from: (Host, SocketAddr),
    to: SocketAddr,
    bytes: Bytes,
    held_since: Option<Millis>,
}

pub struct Socket {
    network: Network,
    name: (Host, SocketAddr),
}

impl Socket {
    /// Without an address, it gets a port that no other has had.
    pub fn bind(network: &Network, host: Host, address: Option<SocketAddr>) -> Box<Self> {
        let post = &mut network.0.lock().post;
        post.last_port += 1;
        let address = address.unwrap_or(([192, 0, 2, 255], post.last_port).into());
        post.boxes.insert(address, Mailbox { host, arrived: VecDeque::new(), reader: None });
        Box::new(Self { network: network.clone(), name: (host, address) })
    }
}

impl State {
    /// Delivers what is due, and says to whom.
    pub(super) fn deliver_datagrams(&mut self, now: Millis) -> Vec<Host> {
        let later = self.post.in_flight.split_off(&(now + 1, 0));
        let mut receivers = Vec::new();
        for datagram in std::mem::replace(&mut self.post.in_flight, later).into_values() {
            let Some(to) = self.post.boxes.get(&datagram.to).map(|it| it.host) else { continue };
            let (from, met_cut) = (datagram.from.0, self.is_cut(datagram.from.0, to));
            let hiccup =
                datagram.held_since.map(|it| Hiccup { from, to, during: it..now, met_cut });
            self.held_up.extend(hiccup);
            #[cfg(test)]
            if self.impairments.get(&(from, to)) == Some(&super::Impairment::NoDatagrams) {
                continue;
            }
            if !met_cut && !self.drops(from, to, datagram.bytes.len()) {
                self.digest = xxh3_64_with_seed(&datagram.bytes, self.digest ^ now);
                let mailbox = self.post.boxes.get_mut(&datagram.to).expect("it was there just now");
                mailbox.arrived.push_back(datagram);
                mailbox.reader.take().into_iter().for_each(Waker::wake);
                receivers.push(to);
            }
        }
        receivers
    }
}

impl Datagrams for Socket {
    fn send(&self, bytes: &[u8], to: Sender) -> io::Result<()> {
        let state = &mut *self.network.0.lock();
        let (now, is_hiccup) = (state.now.load(Relaxed), state.rng.u32(..state.hiccup_odds) == 0);
        let (bytes, held_since) = (Bytes::copy_from_slice(bytes), is_hiccup.then_some(now));
        let datagram = Datagram { from: self.name, to: to.address, bytes, held_since };
        for &longest in if is_hiccup { &[400, 400][..] } else { &[2] } {
            state.post.sent += 1;
            let turn = (now + state.rng.u64(1..=longest), state.post.sent);
            state.post.in_flight.insert(turn, datagram.clone());
        }
        Ok(())
    }

    fn poll_receive(&self, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<Sender> {
        let mut state = self.network.0.lock();
        let mailbox = state.post.boxes.get_mut(&self.name.1).expect("it is bound");
        mailbox.reader = Some(cx.waker().clone());
        mailbox.arrived.pop_front().map_or(Poll::Pending, |datagram| {
            buffer.put_slice(&datagram.bytes);
            Poll::Ready(Sender { address: datagram.from.1, socket: 0 })
        })
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.network.0.lock().post.boxes.remove(&self.name.1);
    }
}
