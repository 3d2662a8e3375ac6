//! What `shoal status` says of Raft groups that survive less than is promised.

use std::collections::BTreeMap;

use shoal_proto::map::Role;
use shoal_proto::{NodeId, ReplicaCount};

use crate::cluster::Cluster;

/// Goes by where the replicas should be. A shard that has yet to get there is a problem of its own.
pub fn problems(cluster: &Cluster, managers: &[NodeId]) -> Vec<String> {
    let mut problems = Vec::new();
    // A lone manager, as on a laptop, is promised nothing.
    if let Some(domain) = cluster.fatal_domain(managers).filter(|_| managers.len() > 1) {
        problems.push(format!(
            "managers: they would stop with the loss of failure domain {domain}; move a manager \
             to another domain"
        ));
    }
    let mut crowded = BTreeMap::<_, usize>::new();
    for domain in cluster.shards.iter().filter_map(|seats| cluster.fatal_domain(&seats.members)) {
        *crowded.entry(domain).or_default() += 1;
    }
    for (domain, count) in crowded {
        problems.push(format!(
            "{count} shards would stop with the loss of failure domain {domain}; if this lasts, \
             bring back the servers that are down, or add a metadata server in a third domain"
        ));
    }
    let metas = cluster.map.nodes.iter().filter(|(_, node)| node.role == Role::Meta);
    for (id, node) in metas.clone().filter(|(_, node)| node.draining) {
        if cluster.shards.iter().any(|seats| seats.members.contains(id)) {
            problems.push(format!(
                "{} still has seats in shards; if this lasts, add a metadata server in its failure \
                 domain or a new one",
                node.name
            ));
        }
    }
    let (wanted, staying) =
        (cluster.replicas.get(), metas.filter(|(_, node)| node.stays()).count());
    let short = cluster.shards.iter().filter(|seats| seats.members.len() < wanted).count();
    if short > 0 && cluster.replicas == ReplicaCount::Five && staying >= wanted {
        problems.push(format!(
            "{short} shards have fewer than {wanted} replicas; if this lasts, add a metadata server \
             in a failure domain that has fewer than two"
        ));
    }
    problems
}
