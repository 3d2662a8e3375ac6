//! Where things are, by server name: what `shoal getdirstripe` and `shoal df` show.

use serde::{Deserialize, Serialize};
use shoal_proto::manager::{ServerStatus, Space};
use shoal_proto::map::Role;
use shoal_proto::{Attr, Caller, Errno, FileId, ShardId};

use crate::Client;

/// One shard's share of a directory's names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirStripe {
    pub shard: ShardId,
    /// The shard's leader, if the managers can tell.
    pub server: Option<String>,
    pub entries: u64,
}

/// A server's disk, as it last reported it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Disk {
    pub server: String,
    pub role: Role,
    pub is_up: bool,
    pub space: Space,
}

impl Client {
    /// Its home first.
    pub async fn dir_stripes(&self, caller: &Caller, dir: FileId) -> Result<Vec<DirStripe>, Errno> {
        let stripes = self.stripes(caller, dir).await?;
        let status = self.session().managers().status().await;
        let mut leaders = status.map(|status| status.leaders()).unwrap_or_default();
        let describe = |(shard, attr): (ShardId, Attr)| DirStripe {
            shard,
            server: leaders.remove(&shard),
            entries: attr.size,
        };
        Ok(stripes.into_iter().map(describe).collect())
    }

    /// Those of the metadata and object servers.
    pub async fn disks(&self) -> Result<Vec<Disk>, Errno> {
        let status = self.session().managers().status().await.map_err(|_| Errno::TimedOut)?;
        let servers = status.servers.into_iter().filter(|it| it.node.role != Role::Manager);
        let describe = |ServerStatus { node, space, .. }| Disk {
            server: node.name,
            role: node.role,
            is_up: node.up,
            space,
        };
        Ok(servers.map(describe).collect())
    }
}
