//! Stands witness to the object servers' disks while the managers cannot.
//!
//! An object server that starts without the managers takes no fragment until it has been told the
//! age that they last knew of its disk. So it learns if it has come back on an earlier copy.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use parking_lot::Mutex;
use shoal_proto::manager::Ages;
use shoal_proto::map::{Node, Role};
use shoal_proto::object::{Reply, Request};
use shoal_rpc::{Endpoint, Lane, Remote, Target};
use shoal_session::Gossip;
use tokio::time::{Instant, sleep};

use crate::ServerDisk;

const PAUSE: Duration = Duration::from_millis(500);
/// How often the ages are saved while the managers answer. An earlier age bars no latest disk.
const SAVE_PERIOD: Duration = Duration::from_secs(60);

pub struct Witness {
    /// And whether they came with the answer to the last heartbeat.
    ages: Mutex<(Arc<Ages>, bool)>,
}

impl Witness {
    pub fn new(server_disk: &impl ServerDisk) -> Self {
        Self { ages: Mutex::new((server_disk.load_ages().into(), true)) }
    }

    /// `None` if the managers have not answered.
    pub fn hear(&self, ages: Option<Ages>) {
        let mut known = self.ages.lock();
        known.1 = ages.is_some();
        known.0 = ages.map_or(known.0.clone(), Arc::new);
    }

    pub async fn run(&self, endpoint: &Endpoint, maps: &Gossip, server_disk: &impl ServerDisk) {
        let mut servers = BTreeMap::<_, Remote<Request, Reply>>::new();
        let (mut saved, mut save_due) = (self.ages.lock().0.clone(), Instant::now());
        loop {
            sleep(PAUSE).await;
            let (ages, is_in_touch) = self.ages.lock().clone();
            if ages != saved && (!is_in_touch || Instant::now() >= save_due) {
                server_disk.keep_ages(Ages::clone(&ages));
                (saved, save_due) = (ages.clone(), Instant::now() + SAVE_PERIOD);
            }
            let Some(map) = maps.map() else {
                continue;
            };
            // One that the managers call down may be cut off from them alone.
            let unheard = (map.nodes.iter())
                .filter(|(_, node)| node.role == Role::Object && !(is_in_touch && node.up));
            let dial = |(&id, node): (_, &Node)| {
                let target = Target::node(id, &node.address);
                let known = servers.remove(&id).filter(|server| *server.target() == target);
                (id, known.unwrap_or_else(|| Remote::new(endpoint, target, Lane::Object)))
            };
            servers = unheard.map(dial).collect();
            let calls = servers.iter().map(async |(id, server)| {
                let age = ages.get(id).copied().unwrap_or(0);
                let _repeated = server.call(&Request::Testify { age }, Bytes::new()).await;
            });
            join_all(calls).await;
        }
    }
}
