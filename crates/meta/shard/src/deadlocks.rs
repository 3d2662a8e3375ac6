//! Finds cycles among the processes that wait for each other's `fcntl` locks.
//!
//! Waiters report whom they wait for, and never that they have stopped. So a cycle in the graph may be made
//! of waits that did not overlap. It counts only once each member has looked again and found the same
//! holder, and after that each has done so once more. The second pass shows that every holder still waited
//! when the first found it. Nothing is logged: a new leader learns all from the next reports.

use std::collections::{BTreeMap, BTreeSet};

use shoal_proto::lock::{LockWait, WaitVerdict};
use shoal_proto::timeouts::LOCK_WAIT_LIFETIME;
use shoal_proto::{SessionId, Time};

/// A wait beyond these bounds is not noted, and so goes on.
const MOST_WAITS: usize = 1 << 16;
const MOST_WAITS_OF_A_SESSION: usize = 1 << 10;
/// How many waits one search visits, and so the longest cycle that is found.
const LONGEST_SEARCH: usize = 1 << 10;

/// A session, and one of its lock owners.
type Process = (SessionId, u64);

/// Counts the reports that this leader has taken.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Tick(u64);

#[derive(Default)]
pub struct WaitGraph {
    /// By waiter and [`LockWait::id`].
    edges: BTreeMap<(Process, u64), Edge>,
    tick: Tick,
    next_sweep: Time,
}

#[derive(Clone, Copy)]
struct Edge {
    holder: Process,
    round: u64,
    expires: Time,
    /// The first report that named this holder.
    first: Tick,
    latest: Tick,
    /// The holder was last found after this, which is the report before the latest.
    found_after: Tick,
    proof: Proof,
}

/// How far it is proven that a wait is the latest of a cycle.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Proof {
    None,
    FirstPass(Tick),
    Complete,
}

impl WaitGraph {
    pub fn report(&mut self, now: Time, session: SessionId, wait: LockWait) -> WaitVerdict {
        if now >= self.next_sweep {
            self.edges.retain(|_, edge| now < edge.expires);
            self.next_sweep = now + LOCK_WAIT_LIFETIME;
        }
        let key @ (waiter, _) = ((session, wait.owner), wait.id);
        let edge = match self.edges.get(&key).copied() {
            Some(known) if wait.round <= known.round => known,
            None if !self.has_room_for(session) => return WaitVerdict::Wait,
            known => {
                let mut edge = self.renewed(now, known, wait);
                edge.proof = self.prove(now, waiter, &edge);
                self.edges.insert(key, edge);
                edge
            }
        };
        match edge.proof {
            Proof::Complete => WaitVerdict::Deadlock,
            _ if self.leads(now, edge.holder, waiter, |_| true) => WaitVerdict::ReportSoon,
            _ => WaitVerdict::Wait,
        }
    }

    fn has_room_for(&self, session: SessionId) -> bool {
        let own = self.edges.range(((session, 0), 0)..=((session, u64::MAX), u64::MAX));
        self.edges.len() < MOST_WAITS && own.count() < MOST_WAITS_OF_A_SESSION
    }

    fn renewed(&mut self, now: Time, known: Option<Edge>, wait: LockWait) -> Edge {
        self.tick.0 += 1;
        let LockWait { holder, round, .. } = wait;
        let (latest, expires) = (self.tick, now + LOCK_WAIT_LIFETIME);
        let (first, found_after, proof) = match known.filter(|it| it.holder == holder) {
            Some(known) => (known.first, known.latest, known.proof),
            None => (latest, Tick::default(), Proof::None),
        };
        Edge { holder, round, expires, first, latest, found_after, proof }
    }

    /// Only a cycle's latest wait gets a proof, so only one of its members fails.
    fn prove(&self, now: Time, waiter: Process, edge: &Edge) -> Proof {
        let (pass_began, next) = match edge.proof {
            Proof::None => (edge.first, Proof::FirstPass(self.tick)),
            Proof::FirstPass(ended) => (ended, Proof::Complete),
            Proof::Complete => return Proof::Complete,
        };
        let counts = |it: &Edge| it.first <= edge.first && it.found_after >= pass_began;
        if counts(edge) && self.leads(now, edge.holder, waiter, counts) { next } else { edge.proof }
    }

    /// Whether `from` waits for `to`, by edges that count. A wait that has been told to fail is over.
    fn leads(&self, now: Time, from: Process, to: Process, counts: impl Fn(&Edge) -> bool) -> bool {
        let (mut reached, mut open, mut steps) = (BTreeSet::new(), vec![from], 0..LONGEST_SEARCH);
        while let Some(process) = open.pop() {
            for ((_, edge), _) in
                self.edges.range((process, 0)..=(process, u64::MAX)).zip(&mut steps)
            {
                let is_live = now < edge.expires && edge.proof != Proof::Complete;
                if is_live && counts(edge) && reached.insert(edge.holder) {
                    open.push(edge.holder);
                }
            }
        }
        reached.contains(&to)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each process is the only one of its session.
    fn is_told(graph: &mut WaitGraph, (waiter, holder): (u64, u64), round: u64) -> bool {
        let wait = LockWait { owner: 0, id: 0, round, holder: (SessionId(holder), 0) };
        graph.report(Time::default(), SessionId(waiter), wait) == WaitVerdict::Deadlock
    }

    /// Who is told of a deadlock while these waits keep being reported.
    fn victims(graph: &mut WaitGraph, waits: &[(u64, u64)]) -> Vec<u64> {
        let reports = (10..20).flat_map(|round| waits.iter().map(move |wait| (*wait, round)));
        let told = reports.filter(|(wait, round)| is_told(graph, *wait, *round));
        Vec::from_iter(BTreeSet::from_iter(told.map(|((waiter, _), _)| waiter)))
    }

    #[test]
    fn only_the_latest_wait_of_a_cycle_fails() {
        let ring_and_bystander = [(1, 2), (3, 1), (2, 3), (4, 1)];
        assert_eq!(victims(&mut WaitGraph::default(), &ring_and_bystander), [2]);
    }

    #[test]
    fn a_wait_that_is_no_longer_reported_closes_no_cycle() {
        let mut graph = WaitGraph::default();
        assert!(victims(&mut graph, &[(1, 2)]).is_empty());
        assert!(victims(&mut graph, &[(2, 1)]).is_empty());
    }

    #[test]
    fn copies_of_a_late_report_prove_nothing() {
        let mut graph = WaitGraph::default();
        for round in 0..10 {
            assert!(!is_told(&mut graph, (1, 2), round.min(1)));
            assert!(!is_told(&mut graph, (2, 1), round));
        }
    }

    #[test]
    fn a_holder_that_stops_waiting_after_the_first_pass_closes_no_cycle() {
        let mut graph = WaitGraph::default();
        assert!(!is_told(&mut graph, (1, 2), 0) && !is_told(&mut graph, (2, 1), 0));
        assert!(victims(&mut graph, &[(1, 2)]).is_empty());
        assert!(victims(&mut graph, &[(2, 1)]).is_empty());
    }

    #[test]
    fn a_cycle_is_found_though_a_members_session_has_many_other_waits() {
        let mut graph = WaitGraph::default();
        for owner in 1..=1024 {
            let wait = LockWait { owner, id: 0, round: 0, holder: (SessionId(8), 0) };
            graph.report(Time::default(), SessionId(1), wait);
        }
        let told = victims(&mut graph, &[(1, 2), (2, 1)]);
        shoal_testkit::known_bug::always("deadlocks-go-unnoticed", || {
            (told == [2]).then_some(()).ok_or(format!("{told:?} were told"))
        });
    }

    #[test]
    fn one_session_cannot_fill_the_graph_and_silent_waits_are_forgotten() {
        let (mut graph, flooder) = (WaitGraph::default(), SessionId(9));
        let wait = |id| LockWait { owner: 0, id, round: 0, holder: (SessionId(8), 0) };
        (0..5000).for_each(|id| _ = graph.report(Time::default(), flooder, wait(id)));
        assert_eq!(graph.edges.len(), MOST_WAITS_OF_A_SESSION);
        assert_eq!(victims(&mut graph, &[(1, 2), (2, 1)]), [2]);
        graph.report(Time::default() + LOCK_WAIT_LIFETIME, flooder, wait(0));
        assert_eq!(graph.edges.len(), 1);
    }
}
