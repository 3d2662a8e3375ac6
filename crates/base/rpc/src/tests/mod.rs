//! Real endpoints, on a network and a clock that the test controls.

mod attacks;
mod corruption;
mod datagrams;
mod traffic;

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_config::{ClusterId, ServerKeys};
use shoal_proto::{NodeId, SessionId};
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::*;

const CLUSTER: ClusterId = ClusterId([7; 16]);
const SERVER: u8 = 1;
const CONNECTION_LIMIT: usize = 100;

/// Sends back the payload, after as long as the request says.
type Echo = Remote<Duration, ()>;

fn ip(host: u8) -> IpAddr {
    [10, 0, 0, host].into()
}

fn address(host: u8) -> SocketAddr {
    (ip(host), 7000).into()
}

fn target(host: u8) -> Target {
    Target::any(address(host).to_string())
}

struct World {
    net: MemoryNet,
    keys: ServerKeys,
    /// Who made each call that was served.
    served: Arc<Mutex<Vec<Identity>>>,
}

impl World {
    fn new() -> Self {
        Self { net: MemoryNet::default(), keys: ServerKeys::from_seed(1), served: Arc::default() }
    }

    fn env(&self, host: u8) -> Env {
        self.net.host(ip(host), CONNECTION_LIMIT, host.into())
    }

    fn server(&self, host: u8) -> Endpoint {
        Endpoint::server(self.env(host), CLUSTER, NodeId(host.into()), self.keys.clone())
    }

    fn guest(&self, host: u8) -> Endpoint {
        Endpoint::guest(self.env(host), CLUSTER, self.keys.client())
    }

    fn session(&self, host: u8) -> Endpoint {
        let session = SessionId(host.into());
        self.guest(host).with_session(session, self.keys.session_secret(session))
    }

    fn echo(&self) -> Listener {
        self.echo_as(&self.server(SERVER))
    }

    fn echo_as(&self, server: &Endpoint) -> Listener {
        let listener = server.listen(address(SERVER)).unwrap();
        for lane in [Lane::Object, Lane::Consensus, Lane::Manager] {
            let served = self.served.clone();
            tokio::spawn(listener.open(lane).serve(move |caller, delay: Duration, payload| {
                served.lock().push(caller);
                async move { (sleep(delay).await, payload) }
            }));
        }
        listener
    }

    fn collect_numbers(&self, lane: Lane) -> (Listener, mpsc::Receiver<u32>) {
        let listener = self.server(SERVER).listen(address(SERVER)).unwrap();
        let (arrived, arrivals) = mpsc::channel(1);
        tokio::spawn(listener.open(lane).receive(move |_, number: u32, _| {
            let arrived = arrived.clone();
            async move { arrived.send(number).await.unwrap() }
        }));
        (listener, arrivals)
    }

    fn served(&self) -> Vec<Identity> {
        self.served.lock().clone()
    }
}

fn remote(caller: &Endpoint) -> Echo {
    Echo::new(caller, target(SERVER), Lane::Object)
}

async fn ping(remote: &Echo) -> Result<(), CallError> {
    remote.call(&Duration::ZERO, Bytes::new()).await.map(|_| ())
}
