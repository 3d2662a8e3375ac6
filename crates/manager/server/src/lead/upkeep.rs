//! What the leading manager does unasked, at each review: it evicts, marks servers, plans, and settles fences.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use shoal_proto::timeouts::{EVICTION_TIMEOUT, HEARTBEAT_DEADLINE};
use shoal_proto::{SessionId, Time};

use super::{Lead, PUBLICATION_PERIOD};
use crate::cluster::Cluster;
use crate::jobs::export;
use crate::machine::Config;
use crate::state::{OpenSession, Record, State};
use crate::survey::Survey;
use crate::watch::Silence;
use crate::{health, review, upgrade};

/// How many sessions, with their hosts, the log names of those that are evicted together.
const EVICTIONS_NAMED: usize = 8;

impl<Ticket> Lead<Ticket> {
    pub(super) fn review(
        &mut self,
        now: Time,
        config: &Config,
        state: &State,
        cluster: &mut Cluster,
        record: &mut Record,
    ) {
        self.watch.look(now, &cluster.map);
        let survey: Survey<'_> = self.watch.heartbeats(now).collect();
        self.all_heard_at =
            self.evict_the_silent(now, state, cluster, &survey, record).then_some(now);
        if now >= self.next_publication {
            self.next_publication = now + PUBLICATION_PERIOD;
            health::publish(&health::status(cluster, &self.watch, &survey, state));
            export(self.books.latest());
            if shoal_placement::is_draining(&cluster.map) {
                self.planned_epoch = 0;
            }
            record.silences = Some(self.silences(state)).filter(|it| *it != state.silences);
        }
        // Those that hold an earlier file system are not absent, so a new one cannot do without them.
        if cluster.born() == 0 && !self.watch.objections.is_empty() {
            return;
        }
        review::mark_servers(cluster, &self.watch, now);
        upgrade::finish(cluster, &self.watch);
        review::stand_down(cluster, &self.watch);
        cluster.note_damage(&survey);
        cluster.note_collection(&survey);
        review::note_moves(cluster, &survey);
        review::note_progress(cluster, &survey);
        review::recall_groups(cluster, &survey);
        let born = review::count_born(cluster, &survey, state.ledger.fences.settled_version);
        let is_as_logged = |cluster: &Cluster| state.cluster.as_ref() == Some(cluster);
        if is_as_logged(cluster) && review::is_roll_called(cluster, &survey) {
            cluster.add_shards(config.shards_per_server);
        }
        let full = review::full_replicas_in_moves(cluster, &survey);
        if mem::replace(&mut self.planned_epoch, cluster.map.epoch) != cluster.map.epoch
            || !is_as_logged(cluster)
            || born != cluster.born()
            || !full.is_empty()
            || shoal_placement::has_news(&cluster.map, &survey.objects)
        {
            let disks = survey.servers.iter().map(|(id, heartbeat)| (*id, heartbeat.space));
            let disks = disks.filter(|(_, disk)| disk.total_bytes > 0).collect();
            cluster.place_shards(born, &disks, &full);
            if let Some(groups) = shoal_placement::plan(&cluster.map, &survey.objects) {
                cluster.map_mut().groups = groups;
            }
        }
        let in_force = review::fences_in_force(cluster, &survey);
        self.settle_fences(state, in_force, record);
    }

    /// Returns whether all the others have been heard.
    fn evict_the_silent(
        &self,
        now: Time,
        state: &State,
        cluster: &Cluster,
        survey: &Survey<'_>,
        record: &mut Record,
    ) -> bool {
        let closing = BTreeSet::from_iter(record.ended.iter().copied());
        let is_client = cluster.is_client();
        // A session may have come back while no leader listened, and got a lease. A shard without a
        // leader will not log the fence, and counts on that lease having ended.
        let is_led = cluster
            .numbered()
            .take(cluster.born())
            .all(|(id, _)| survey.shard(id).leader().is_some());
        let may_evict =
            self.watch.listened(now) >= if is_led { HEARTBEAT_DEADLINE } else { EVICTION_TIMEOUT };
        let (mut are_all_heard, mut evicted) = (true, Vec::new());
        let open = state.sessions.iter().filter(|(session, _)| !closing.contains(session));
        for (&session, OpenSession { host, .. }) in open {
            if may_evict && self.watch.silence(session).is_overdue_in(Duration::ZERO) {
                evicted.extend(is_client(host).then_some((session.0, host)));
                record.ended.push(session);
            } else {
                are_all_heard &= self.watch.is_session_heard(now, session);
            }
        }
        if !evicted.is_empty() {
            // A dead job has thousands.
            let (count, first) = (evicted.len(), &evicted[..evicted.len().min(EVICTIONS_NAMED)]);
            tracing::warn!(count, ?first, "evicting a silent client, or several");
            metrics::counter!("shoal_evictions_total").increment(count as u64);
        }
        are_all_heard
    }

    fn silences(&self, state: &State) -> BTreeMap<SessionId, Silence> {
        let all = state.sessions.keys().map(|&session| (session, self.watch.silence(session)));
        all.filter(|(_, silence)| silence.unrelayed >= HEARTBEAT_DEADLINE).collect()
    }

    fn settle_fences(&mut self, state: &State, in_force: u64, record: &mut Record) {
        let fences = &state.ledger.fences;
        if fences.settled != fences.ended {
            let version = self.settling.get_or_insert_with(|| fences.clone()).version;
            if in_force >= version {
                record.logged = self.settling.take();
            }
        }
    }
}
