//! Watches the relay's creates and commits, and tells the replicas what follows from them.

use std::time::Duration;

use shoal_proto::level::Level;
use shoal_raft::{Crowd, Replicas};
use shoal_session::Gossip;
use shoal_shard::{Shard, Thresholds};
use tokio::time::sleep;

use crate::burst::Burst;
use crate::host::{Host, group_of};
use crate::planner::Planner;

const IDLE_PERIOD: Duration = Duration::from_millis(100);
const BURST_PERIOD: Duration = Duration::from_millis(25);
const BID_TURN: Duration = Duration::from_millis(100);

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
        let wanted = planner.look(now, is_in_burst, &backlogs);
        host.relay.set_behind(planner.is_behind());
        if !wanted.is_empty() && gossip.map().is_some_and(|map| map.has_level(Level::SIX)) {
            let statuses = replicas.statuses();
            let may_bid = |group: &_| statuses.iter().any(|it| it.group == *group && it.may_bid);
            let groups = Vec::from_iter(wanted.into_iter().map(group_of).filter(may_bid));
            // One at a time, and each in turn: a leader refuses a follower that it does not feed.
            let turn = (now.0.as_millis() / BID_TURN.as_millis()) as usize;
            turn.checked_rem(groups.len()).into_iter().for_each(|it| replicas.bid(groups[it]));
        }
        sleep(if is_in_burst { BURST_PERIOD } else { IDLE_PERIOD }).await;
    }
}
