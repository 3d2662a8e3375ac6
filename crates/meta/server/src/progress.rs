//! Watches the relay's creates and commits, and carries out what the planner makes of them.

use std::time::Duration;

use shoal_proto::ShardId;
use shoal_proto::level::Level;
use shoal_raft::{Crowd, Replicas, Wish};
use shoal_session::Gossip;
use shoal_shard::{Shard, Thresholds};
use tokio::time::sleep;

use crate::burst::Burst;
use crate::host::{Host, group_of, shard_of};
use crate::planner::{Planner, Sight};

const IDLE_PERIOD: Duration = Duration::from_millis(100);
const BURST_PERIOD: Duration = Duration::from_millis(25);

/// Runs until it is dropped.
pub async fn watch(
    host: &Host,
    gossip: &Gossip,
    replicas: &Replicas<Shard>,
    thresholds: Thresholds,
) {
    let (mut burst, mut planner) = (Burst::default(), Planner::new(host.me, thresholds));
    let disk = replicas.platform().disk();
    loop {
        let (backlogs, now) = (host.relay.backlogs(), host.env.now());
        let waiting: usize = backlogs.iter().map(|(.., it)| it.waiting).sum();
        // A slow server's sessions leave it, and its shards still have the burst.
        let waiting = waiting.max(host.relay.commits_at_shards(thresholds.burst_requests));
        let is_in_burst = burst.note(now, waiting >= thresholds.burst_requests);
        disk.set_in_burst(is_in_burst);
        let crowd = host.relay.largest_crowd();
        replicas.gather(crowd.and_then(|(job, sessions)| Crowd::of(job, sessions)));
        if let Some(map) = gossip.map().filter(|map| map.has_level(Level::SIX)) {
            let statuses = if is_in_burst { replicas.statuses() } else { Vec::new() };
            let sight = |&(shard, leader, backlog): &(ShardId, _, _)| {
                let first = *map.shards.get(usize::from(shard.0))?.first()?;
                let may_bid = statuses.iter().any(|it| it.group == group_of(shard) && it.may_bid);
                Some(Sight { shard, leader, first, backlog, may_bid })
            };
            let sights = Vec::from_iter(backlogs.iter().filter_map(sight));
            let laggards = planner.look(now, is_in_burst, host.relay.accused_by(), &sights);
            laggards.into_iter().for_each(|server| host.relay.accuse(server));
            let stays = map.nodes.get(&host.me).is_some_and(|node| node.stays());
            replicas
                .wish(|group| if stays { planner.wish(shard_of(group)) } else { Wish::AsPlaced });
        }
        sleep(if is_in_burst { BURST_PERIOD } else { IDLE_PERIOD }).await;
    }
}
