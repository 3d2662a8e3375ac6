//! The metadata server. It decides nothing itself, and only joins the parts that do:
//!
//! ```text
//! clients, other servers ── Relay ──(Intake)──▶ Replicas of Shards ──(Host)──▶ Relay, Peers
//!                             ▲                        ▲
//!                             └──────── Steward ───────┘── heartbeats ──▶ managers
//! ```

mod home;
mod host;
mod meter;
mod monitor;
mod steward;

use std::sync::Arc;

use home::Directory;
pub use home::Home;
use host::{Host, Intake};
use shoal_config::NodeConfig;
use shoal_node::{Error, Peers};
use shoal_raft::{Platform, Replicas};
use shoal_relay::Relay;
use shoal_rpc::{Endpoint, Lane};
use shoal_session::{Deputy, Gossip};
use steward::Steward;

/// Each replica has a thread besides.
const NETWORK_THREADS: usize = 4;

/// Runs a metadata server on this machine's disk and network, until the process ends.
pub fn run(config: &NodeConfig) -> Result<(), Error> {
    let (endpoint, disk) = (Endpoint::for_node(config)?, shoal_node::open_disk(config)?);
    shoal_node::run(NETWORK_THREADS, async {
        serve(endpoint, config, Arc::new(disk), Directory::new(config.data_dir.clone())).await
    })
}

/// Runs a metadata server in any world. Dropping the future is a crash.
pub async fn serve(
    endpoint: Endpoint,
    config: &NodeConfig,
    platform: Arc<dyn Platform>,
    home: impl Home,
) -> Result<(), Error> {
    let listener = endpoint.listen(config.listen)?;
    let intake = Arc::new(Intake::default());
    let relay =
        Relay::start(&endpoint, &listener, intake.clone(), home.thresholds().credit_window_bytes);
    let host = Host::new(&endpoint, config, relay, Peers::new(&endpoint), home.thresholds());
    let replicas = Arc::new(Replicas::start(config.id, platform, host.clone()));
    intake.connect(&replicas);
    tracing::info!(address = config.address(), "serving");

    let gossip = Gossip::new(&endpoint);
    let steward =
        Steward::new(&endpoint, &listener, config, &host, &replicas, &home, gossip.clone());
    let deputy = Deputy::new(&endpoint, steward.uplink().clone(), gossip.clone());
    let (calls, maps) =
        (deputy.serve(listener.open(Lane::Deputy)), gossip.serve(listener.open(Lane::Gossip)));
    let prober = steward.prober().clone();
    let monitor = monitor::run(endpoint.env(), &prober, &replicas, &home);
    let peers = host.peers.serve(&listener, &replicas);
    tokio::join!(biased; peers, steward.run(), monitor, calls, maps);
    Ok(())
}
