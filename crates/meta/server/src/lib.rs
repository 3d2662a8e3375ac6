//! The metadata server. It decides nothing itself, and only joins the parts that do:
//!
//! ```text
//! clients, other servers ── Relay ──(Intake)──▶ Replicas of Shards ──(Host)──▶ Relay, Peers
//!                             ▲                        ▲
//!                             └───── ManagerAgent ─────┘── heartbeats ──▶ managers
//! ```

mod blame;
mod burst;
mod host;
mod manager_agent;
mod meter;
mod monitor;
mod planner;
mod progress;
mod server_disk;
mod witness;

use std::sync::Arc;

use host::{Host, Intake};
use manager_agent::ManagerAgent;
use monitor::Monitor;
use server_disk::Directory;
pub use server_disk::ServerDisk;
use shoal_config::NodeConfig;
use shoal_node::{Error, Peers};
use shoal_raft::{Platform, Replicas};
use shoal_relay::Relay;
use shoal_rpc::{Endpoint, Lane};
use shoal_session::{Gossip, ManagerProxy};
use witness::Witness;

/// Each replica has a thread besides.
const NETWORK_THREADS: usize = 4;

/// Runs a metadata server on this machine's disk and network, until the process ends.
pub fn run(config: &NodeConfig) -> Result<(), Error> {
    let (endpoint, disk) = (Endpoint::for_node(config)?, shoal_node::open_disk(config)?);
    let (endpoint, dir) = (endpoint.pledged_in(disk.anchor()), disk.anchor().clone());
    shoal_node::run(NETWORK_THREADS, async {
        serve(endpoint, config, Arc::new(disk), Directory::new(dir)).await
    })
}

/// Runs a metadata server in any world. Dropping the future is a crash.
pub async fn serve(
    endpoint: Endpoint,
    config: &NodeConfig,
    platform: Arc<dyn Platform>,
    server_disk: impl ServerDisk,
) -> Result<(), Error> {
    let listener = endpoint.listen(config.listen)?;
    let intake = Arc::new(Intake::new(config.squash_root));
    let relay = Relay::start(
        &endpoint,
        &listener,
        intake.clone(),
        server_disk.thresholds().credit_window_bytes,
        server_disk.thresholds().lone_askers,
    );
    let host = Host::new(&endpoint, config, relay, Peers::new(&endpoint), server_disk.thresholds());
    let replicas = Arc::new(Replicas::start(config.id, platform, host.clone()));
    intake.connect(&replicas);
    tracing::info!(address = config.address(), "serving");

    let (gossip, monitor) = (Gossip::new(&endpoint), Monitor::default());
    let manager_agent = ManagerAgent::new(
        &endpoint,
        &listener,
        config,
        &host,
        &replicas,
        &server_disk,
        gossip.clone(),
    );
    let proxy = ManagerProxy::new(&endpoint, manager_agent.uplink().clone(), gossip.clone());
    let calls = proxy.serve(listener.open(Lane::ManagerProxy));
    let maps = gossip.clone().serve(listener.open(Lane::Gossip));
    let witness = Witness::new(&server_disk);
    let testifying = witness.run(&endpoint, &gossip, &server_disk);
    let prober = manager_agent.prober().clone();
    let measuring = monitor.run(endpoint.env(), &prober, &replicas, &server_disk);
    let watching = progress::watch(&host, &gossip, &replicas, server_disk.thresholds());
    let peers = host.peers.serve(&listener, &replicas);
    let reporting = manager_agent.run(&monitor, &intake, &witness);
    tokio::join!(biased; peers, reporting, watching, measuring, calls, maps, testifying);
    Ok(())
}
