//! A crowd of sessions costs the managers one brief connection each, and none of it is evicted,
//! whichever servers are away.

use std::cell::RefCell;
use std::rc::Rc;

use futures_util::future::join_all;
use shoal_config::RoutePolicy;
use shoal_proto::map::Role;
use shoal_session::{Options, Session};
use tokio::sync::oneshot;

use crate::cluster::Cluster;
use crate::user::{User, tell_of};
use crate::world::{Host, Millis};

/// Between them they have three and four metadata servers.
const SEEDS: std::ops::Range<u64> = 0..4;
const SESSIONS: usize = 600;
/// Time for anyone who is going to be evicted.
const LONG: Millis = 45_000;

/// One process with many sessions, which has just begun to open them.
struct Crowd {
    host: Host,
    sessions: Rc<RefCell<Vec<Session>>>,
    dismissal: oneshot::Sender<()>,
}

impl Crowd {
    fn start(cluster: &mut Cluster) -> Self {
        let (host, sessions) =
            (cluster.world.add_host("crowd".into()), Rc::<RefCell<Vec<_>>>::default());
        let (opened, (dismissal, dismissed)) = (sessions.clone(), oneshot::channel());
        let (managers, route) = (cluster.managers(), RoutePolicy::Auto);
        let options = Options { managers, route, name: "crowd".into() };
        cluster.start_guest(host, async move |endpoint| {
            let open = async |_| Session::open(&endpoint, options.clone()).await.unwrap().0;
            let sessions = join_all((0..SESSIONS).map(open)).await;
            opened.replace(sessions.clone());
            if dismissed.await.is_ok() {
                join_all(sessions.iter().map(Session::close)).await;
            }
        });
        Self { host, sessions, dismissal }
    }

    #[track_caller]
    fn await_opening(&self, cluster: &mut Cluster) {
        assert!(cluster.world.run_until(60_000, || !self.sessions.borrow().is_empty()));
    }

    #[track_caller]
    fn assert_nobody_is_evicted(&self, cluster: &mut Cluster) {
        cluster.world.run_for(LONG);
        assert_eq!(self.sessions.borrow().iter().filter(|it| it.is_ended()).count(), 0);
    }
}

fn connections_to_managers(cluster: &Cluster, from: Host) -> usize {
    let managers = cluster.hosts_of(Some(Role::Manager));
    managers.into_iter().map(|manager| cluster.world.network.connections(from, manager)).sum()
}

/// As the managers count them, but for the asker's.
fn open_sessions(cluster: &mut Cluster, asker: &User) -> usize {
    let status = asker.run(cluster, async |client| client.session().managers().status().await);
    status.unwrap().sessions as usize - 1
}

fn tell(story: impl Fn(&mut Cluster, Crowd, &User)) {
    tell_of(SEEDS, |cluster| {
        cluster.world.run_for(15_000);
        let operator = User::on(cluster, 1);
        let crowd = Crowd::start(cluster);
        story(cluster, crowd, &operator);
    });
}

#[test]
fn a_session_dials_a_manager_once_in_its_life_though_they_go_away_and_come_back() {
    tell(|cluster, crowd, operator| {
        crowd.await_opening(cluster);
        // The one that is left can still be dialled.
        let majority = &cluster.hosts_of(Some(Role::Manager))[..2];
        majority.iter().for_each(|&manager| cluster.kill(manager));
        cluster.world.run_for(LONG);
        majority.iter().for_each(|&manager| cluster.start(manager));
        crowd.assert_nobody_is_evicted(cluster);
        assert_eq!(open_sessions(cluster, operator), SESSIONS);

        crowd.dismissal.send(()).unwrap();
        cluster.world.run_for(2000);
        assert_eq!(open_sessions(cluster, operator), 0);
        assert_eq!(connections_to_managers(cluster, crowd.host), SESSIONS);
    });
}

#[test]
fn openers_who_lose_their_answers_and_then_the_leader_leave_no_session_behind() {
    tell(|cluster, first, operator| {
        // They leave the proxies connected to the leader.
        first.await_opening(cluster);
        let crowd = Crowd::start(cluster);
        let (leader, proxies) = (Host(0), cluster.hosts_of(Some(Role::Meta)));
        proxies.into_iter().for_each(|to| cluster.world.network.set_cut(leader, to, true));
        cluster.world.run_for(500);
        assert!(crowd.sessions.borrow().is_empty());
        cluster.kill(leader);
        crowd.await_opening(cluster);
        assert_eq!(open_sessions(cluster, operator), 2 * SESSIONS);
    });
}

#[test]
fn the_sessions_of_relays_that_only_clients_can_reach_move_to_others() {
    tell(|cluster, crowd, _| {
        crowd.await_opening(cluster);
        let relays = cluster.hosts_of(Some(Role::Meta));
        let (lonely, mut servers) = (&relays[..relays.len() / 2], cluster.hosts_of(None));
        servers.retain(|server| !lonely.contains(server));
        cluster.part(lonely, &servers);
        crowd.assert_nobody_is_evicted(cluster);
        assert!(connections_to_managers(cluster, crowd.host) < SESSIONS * 3 / 2);
    });
}

#[test]
fn proxies_that_are_cut_off_from_the_managers_open_sessions_through_one_that_is_not() {
    tell(|cluster, first, _| {
        first.await_opening(cluster);
        let proxies = cluster.hosts_of(Some(Role::Meta));
        cluster.part(&proxies[1..], &cluster.hosts_of(Some(Role::Manager)));
        cluster.world.run_for(10_000);
        let crowd = Crowd::start(cluster);
        crowd.await_opening(cluster);
        let dials =
            proxies.iter().map(|&proxy| cluster.world.network.connections(crowd.host, proxy));
        assert_eq!(dials.sum::<usize>(), 2 * SESSIONS, "one proxy and one relay for each");
    });
}

#[test]
fn sessions_outlive_the_loss_of_all_metadata_servers() {
    tell(|cluster, crowd, operator| {
        crowd.await_opening(cluster);
        let relays = cluster.hosts_of(Some(Role::Meta));
        relays.iter().for_each(|&relay| cluster.kill(relay));
        cluster.world.run_for(LONG);
        relays.iter().for_each(|&relay| cluster.start(relay));
        crowd.assert_nobody_is_evicted(cluster);
        assert_eq!(open_sessions(cluster, operator), SESSIONS);
    });
}

#[test]
fn sessions_that_reach_only_the_managers_are_kept_alive_there() {
    tell(|cluster, crowd, operator| {
        crowd.await_opening(cluster);
        cluster.part(&[crowd.host], &cluster.hosts_of(Some(Role::Meta)));
        crowd.assert_nobody_is_evicted(cluster);
        assert_eq!(open_sessions(cluster, operator), SESSIONS);
    });
}
