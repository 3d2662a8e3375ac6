//! How full the file system is, as `df` shows it.

use shoal_proto::NodeId;
use shoal_proto::manager::{Capacity, Heartbeat, Refusal, Space};
use shoal_proto::map::Role;

use crate::cluster::Cluster;
use crate::watch::Watch;

pub fn capacity(cluster: &Cluster, watch: &Watch) -> Result<Capacity, Refusal> {
    let disk = |server: &NodeId| watch.last_heartbeat(*server).map(|heartbeat| heartbeat.space);
    let servers = cluster.map.nodes.iter().filter(|(_, node)| node.role == Role::Meta && node.up);
    let heard = servers.filter_map(|(server, _)| watch.last_heartbeat(*server));
    let mut metadata: Space = heard.clone().map(|heartbeat| heartbeat.space).sum();
    let inodes = heard.map(Heartbeat::inodes).fold(0, u64::saturating_add);
    let lacks_a_quorum_with_room = |members: &[NodeId]| {
        2 * members.iter().filter_map(disk).filter(|disk| disk.is_full()).count() >= members.len()
    };
    if cluster.numbered().any(|(_, seats)| lacks_a_quorum_with_room(&seats.members)) {
        metadata.free_bytes = 0;
    }
    Ok(Capacity { data: watch.space(&cluster.map)?, metadata, inodes })
}
