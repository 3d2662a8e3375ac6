//! The managers' state machine.

use shoal_proto::level::Level;
use shoal_proto::manager::{Answer, Profile, Refusal, Reply, Request};
use shoal_proto::{NameKey, NodeId, ReplicaCount, Term, Time};
use shoal_rpc::Identity;
use shoal_state_machine::{Context, Machine, Read};

use crate::cluster::Cluster;
use crate::lead::Lead;
use crate::state::State;

/// What all managers must be given alike, but for `me` and the seed.
#[derive(Clone)]
pub struct Config {
    pub me: NodeId,
    pub name_key: NameKey,
    /// The servers of a new cluster. Once it has formed, the log knows better.
    pub founders: Vec<(NodeId, Profile)>,
    pub shards_per_server: u16,
    /// Of a new cluster's shards.
    pub replicas: ReplicaCount,
    pub first_level: Level,
    pub seed: u64,
}

/// A request, and a ticket that comes back with its reply.
pub struct Call<Ticket> {
    pub ticket: Ticket,
    pub asker: Identity,
    pub request: Request,
}

/// One replica of the managers' state. A `Ticket` is whatever its host answers a call by.
pub struct Manager<Ticket> {
    config: Config,
    state: State,
    lead: Option<Lead<Ticket>>,
}

pub type Cx<'a, Ticket> = Context<'a, (Ticket, Reply)>;

impl<Ticket> Manager<Ticket> {
    pub fn new(config: Config) -> Self {
        Self { config, state: State::default(), lead: None }
    }
}

fn is_served(cluster: &Cluster) -> bool {
    cluster.map.level.check_served().is_ok()
}

impl<Ticket: Send + 'static> Machine for Manager<Ticket> {
    type Input = Call<Ticket>;
    type Output = (Ticket, Reply);

    fn load(&mut self, store: &dyn Read) {
        self.state = State::load(store);
    }

    fn apply(&mut self, cx: &mut Cx<'_, Ticket>, entry: &[u8]) {
        self.state.apply(cx.store, entry);
        if let Some(lead) = &mut self.lead {
            lead.applied(cx);
        }
    }

    fn lead(&mut self, cx: &mut Cx<'_, Ticket>, term: Term, _: Time) {
        self.lead = Some(Lead::new(cx.now, term, self.config.me, &self.state));
    }

    fn follow(&mut self, cx: &mut Cx<'_, Ticket>) {
        if let Some(lead) = self.lead.take() {
            lead.resign(cx);
        }
    }

    fn handle(&mut self, cx: &mut Cx<'_, Ticket>, call: Call<Ticket>) {
        let reply = match (&mut self.lead, &self.state.cluster) {
            // A follower may be on an old disk of a cluster that has gone on.
            (Some(_), Some(cluster)) if cx.is_confirmed && !is_served(cluster) => {
                Some((call.ticket, Err(Refusal::NeedsLevel(Level::OLDEST_SERVED))))
            }
            // An old list does no harm, so followers take their share of a crowd.
            (_, Some(cluster)) if call.request == Request::Proxies => {
                Some((call.ticket, cluster.proxies().map(Answer::Proxies)))
            }
            // A deposed leader's orders could call a shard new after clients have used it.
            (Some(lead), Some(cluster)) if cx.is_confirmed => {
                lead.take((cx.now, cx.wall), &self.state, cluster, call)
            }
            _ => Some((call.ticket, Err(Refusal::NotLeader))),
        };
        cx.outputs.extend(reply);
    }

    fn flush(&mut self, cx: &mut Cx<'_, Ticket>) {
        let Some(lead) = self.lead.as_mut().filter(|_| cx.is_confirmed) else { return };
        match &self.state.cluster {
            Some(cluster) if !is_served(cluster) => {}
            Some(cluster) => lead.decide(cx, &self.config, &self.state, cluster),
            None if self.state.restored.is_some() => lead.restore(cx, &self.config, &self.state),
            None => lead.form(cx, &self.config),
        }
    }
}
