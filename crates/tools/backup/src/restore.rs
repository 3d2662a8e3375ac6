//! Loads a stopped server's empty disk with its share of a backup.
//!
//! Every member of a group gets the same rows at the same position, as if each had just installed a Raft
//! snapshot. So the servers then start as they always do.

use std::io::ErrorKind;
use std::task::Waker;
use std::time::{Duration, SystemTime};

use shoal_config::NodeConfig;
use shoal_proto::map::{Role, leap_millis};
use shoal_proto::{Membership, NodeId, Position, Timestamp};
use shoal_raft::disk::{Applied, Discard, Disk, Log, LogHead, LogWrite};
use shoal_raft::{GroupId, Platform};
use shoal_state_machine::VOUCH_LEAP;

use crate::folder::Group;
use crate::{Backup, Error, at};

impl Backup {
    /// Whether this server could be restored. It changes nothing, and reads only the manifest.
    pub fn check_fits(&self, config: &NodeConfig) -> Result<(), Error> {
        let dir = &config.data_dir;
        if config.cluster != self.manifest.cluster {
            return Err(Error::OtherCluster(self.manifest.cluster));
        }
        let mut names = match dir.read_dir() {
            Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(()),
            names => names.map_err(at(dir))?,
        };
        if config.role == Role::Object {
            let formation = shoal_datadir::formation(dir).map_err(at(dir))?;
            let is_ours = formation.is_none_or(|it| it == self.manifest.formation);
            return is_ours.then_some(()).ok_or(Error::OtherFormation(dir.clone()));
        }
        // A new disk's own file system has that name.
        let is_empty = names.all(|entry| entry.is_ok_and(|it| it.file_name() == "lost+found"));
        is_empty.then_some(()).ok_or(Error::NotEmpty(dir.clone()))
    }

    /// Returns how many replicas the server has been given. The directory stays claimed until this process ends.
    pub fn restore(&self, config: &NodeConfig) -> Result<usize, Error> {
        self.check_fits(config)?;
        if config.role == Role::Object {
            return Ok(0);
        }
        self.replicas(config.id).try_for_each(|replica| self.read(replica.saved, |_| {}))?;
        let (native, dir) = (shoal_node::open_disk(config)?, &config.data_dir);
        shoal_datadir::pledge(native.anchor(), self.manifest.level).map_err(at(dir))?;
        shoal_datadir::join(native.anchor(), self.manifest.formation).map_err(at(dir))?;
        let now = SystemTime::now().into();
        let logs = self.replicas(config.id).map(|replica| replica.load(&*native.disk(), now));
        let logs: Vec<_> = logs.collect::<Result<_, _>>()?;
        while logs.iter().any(|log| log.synced() == 0) {
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(logs.len())
    }

    pub fn replicas(&self, server: NodeId) -> impl Iterator<Item = Replica<'_>> {
        let shards = (0..).map(GroupId).zip(&self.manifest.shards);
        let all = shards.chain([(GroupId(0), &self.manifest.managers)]);
        let own = all.filter(move |(_, saved)| saved.members.contains(&server));
        own.map(|(group, saved)| Replica { backup: self, group, saved })
    }
}

/// One server's copy of one Raft group in a backup.
pub struct Replica<'a> {
    backup: &'a Backup,
    pub group: GroupId,
    saved: &'a Group,
}

impl Replica<'_> {
    /// Returns the group's log, with one write that has yet to be synced.
    pub fn load(&self, disk: &dyn Disk, now: Timestamp) -> Result<Box<dyn Log>, Error> {
        // As after a vouch, no term or file id of the lost future is used again. The index tells two
        // backups apart, so a member that was given an earlier one is sent a snapshot.
        let (term, index) = (self.saved.term.0 + VOUCH_LEAP, self.backup.began().millis());
        let (position, mut table) = (Position { term, index }, disk.table(self.group));
        self.backup.read(self.saved, |rows| table.stage(rows))?;
        // It must be later than any membership on a disk that was left over.
        let membership =
            Membership { since: position, ..Membership::founded_by(&self.saved.members) };
        table.install(&Applied { position, membership, ..Applied::default() });
        // No group has an election a second for long, so this passes the terms of earlier restores too.
        let term = term + leap_millis(now.millis()) / 1000;
        let head = LogHead { term, vote: 0, committed: index, base: position };
        let mut log = disk.log(self.group, Waker::noop().clone());
        log.write(LogWrite { head, discard: Discard::Everything, entries: Vec::new() });
        Ok(log)
    }
}
