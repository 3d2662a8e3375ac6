//! Backups and repairs amid faults, and then a restore of the last backup.

#[cfg(test)]
mod damage;
#[cfg(test)]
mod futures;
#[cfg(test)]
mod reach;
#[cfg(test)]
pub mod stories;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use shoal_backup::{Backup, Operator};
use shoal_client::Client;
use shoal_fsck::{Findings, Options, Repairs};
use shoal_proto::NodeId;
use shoal_proto::map::Role;
use shoal_proto::object::Depth;
use shoal_raft::GroupId;
use tempfile::TempDir;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::world::Host;
use crate::{AUDIT_LIMIT, Failure, audit};

const LIMIT: u64 = 1 << 30;
/// For a server that was added after the backup to hand its fragments back, and for deleted files to go.
const SETTLING: Duration = Duration::from_secs(120);

/// An operator who takes a backup and repairs the file system in turn. No repair may find anything to do.
pub struct Routine {
    host: Host,
    taken: Rc<RefCell<Vec<Backup>>>,
    _dir: TempDir,
}

impl Routine {
    pub fn start(cluster: &mut Cluster) -> Self {
        let (dir, taken) = (tempfile::tempdir().unwrap(), Rc::<RefCell<Vec<_>>>::default());
        let (path, list) = (dir.path().to_owned(), taken.clone());
        let host = cluster.start_operator(async move |client, operator| {
            let session = client.session();
            for number in (0u32..).take_while(|_| !session.is_ended()) {
                let dir = path.join(format!("{}-{number}", session.id()));
                let backup = shoal_backup::take(operator, &dir, LIMIT, &drop).await;
                list.borrow_mut().extend(backup.inspect_err(|error| tracing::info!(%error)));
                if number % 2 == 1 {
                    let mut done = Repairs::default();
                    let options = Options { depth: Depth::Index, ..Options::default() };
                    _ = shoal_fsck::repair(client, operator, options, &mut done).await;
                    assert_eq!(done, Repairs::default(), "a sound file system was repaired");
                }
                sleep(Duration::from_millis(500)).await;
            }
        });
        Self { host, taken, _dir: dir }
    }

    /// Kills the operator's machine, at whatever it is doing, once there is a backup.
    pub fn stop(&self, cluster: &mut Cluster) -> Result<Backup, Failure> {
        cluster.world.run_until(AUDIT_LIMIT, || !self.taken.borrow().is_empty());
        cluster.world.kill(self.host);
        self.taken.borrow().last().cloned().ok_or(Failure::Stalled("the first backup".into()))
    }
}

/// A restored tree is sound and its quotas are right, so only files whose objects are gone need a repair.
pub fn check_restore(cluster: &mut Cluster, backup: &Backup) -> Result<(), Failure> {
    restore(cluster, |_| backup);
    match repair(cluster)? {
        (_, Repairs { mended_flaws: 0, corrected_quotas: 0, .. }) => Ok(()),
        (_, repairs) => Err(Failure::Damage(format!("the backup needed {repairs:?}"))),
    }
}

/// Destroys the disks of all managers and metadata servers, and starts each group from its backup.
pub fn restore<'a>(cluster: &mut Cluster, backup_of: impl Fn(GroupId) -> &'a Backup) {
    restore_without(cluster, &[], backup_of);
}

/// The `late` servers keep their disks, and stay down.
fn restore_without<'a>(
    cluster: &mut Cluster,
    late: &[Host],
    backup_of: impl Fn(GroupId) -> &'a Backup,
) {
    let is_on_time = |host: &Host| !late.contains(host);
    cluster.hosts_of(None).into_iter().for_each(|host| cluster.kill(host));
    for role in [Role::Manager, Role::Meta] {
        for host in cluster.hosts_of(Some(role)).into_iter().filter(is_on_time) {
            cluster.put_in(host, crate::server::Drive::empty());
            let now = cluster.world.wall_clock(host);
            cluster.servers[&host].drive.load_replicas(role, |disk| {
                for group in (0..backup_of(GroupId(0)).shards() as u32).map(GroupId) {
                    let replicas = backup_of(group).replicas(NodeId(host.0 as u32));
                    for replica in replicas.filter(|replica| replica.group == group) {
                        replica.load(disk, now).unwrap();
                    }
                }
            });
        }
    }
    cluster.hosts_of(None).into_iter().filter(is_on_time).for_each(|host| cluster.start(host));
}

/// After a repair, `fsck` must find no damage, and the cluster must become healthy.
pub fn repair(cluster: &mut Cluster) -> Result<(Findings, Repairs), Failure> {
    operate(cluster, async |client, operator| {
        let mut repairs = Repairs::default();
        sleep(Duration::from_secs(10)).await;
        let findings = shoal_fsck::repair(client, operator, Options::default(), &mut repairs).await;
        match findings {
            Ok(findings) if findings.is_sound() => {
                let health = audit::eventually(SETTLING, || audit::problems(client)).await;
                health.map(|()| (findings, repairs)).map_err(Failure::Unhealthy)
            }
            other => Err(Failure::Damage(format!("{other:?}, after {repairs:?}"))),
        }
    })?
}

/// For a story that uses a damaged tree before its repair, which level 6 would close.
#[cfg(test)]
fn tell_at_level_5(seeds: std::ops::Range<u64>, story: impl Fn(&mut Cluster)) {
    crate::user::tell_of(seeds, |cluster| {
        cluster.first_level = Some(shoal_proto::level::Level::FIVE);
        crate::slips::restart(cluster, &cluster.hosts_of(Some(Role::Manager)));
        story(cluster);
    });
}

/// For a cluster that lacks servers, and so cannot become healthy.
#[cfg(test)]
pub fn repair_at_once(cluster: &mut Cluster) -> Repairs {
    let repair = async |client: &Client, operator: &Operator| {
        let mut repairs = Repairs::default();
        let findings = shoal_fsck::repair(client, operator, Options::default(), &mut repairs).await;
        assert!(findings.unwrap().is_sound());
        repairs
    };
    operate(cluster, repair).unwrap()
}

/// Runs the world until a new operator has done `work`.
pub fn operate<T: 'static>(
    cluster: &mut Cluster,
    work: impl AsyncFn(&Client, &Operator) -> T + 'static,
) -> Result<T, Failure> {
    let outcome = Rc::new(RefCell::new(None));
    let sender = outcome.clone();
    let host = cluster.start_operator(async move |client, operator| {
        let done = work(client, operator).await;
        client.close().await;
        sender.replace(Some(done));
        std::future::pending().await
    });
    cluster.world.run_until(AUDIT_LIMIT, || outcome.borrow().is_some());
    cluster.world.kill(host);
    outcome.take().ok_or(Failure::Stalled("the operator".into()))
}
