//! What a user without a key may see of the servers: for `shoal getdirstripe`, `df` and `status`.

use serde::{Deserialize, Serialize};
use shoal_proto::manager::{ServerStatus, Space};
use shoal_proto::map::Role;
use shoal_proto::pool::PoolName;
use shoal_proto::{Attr, Caller, Errno, FileId, ShardId};

use crate::Client;

const MOST_PROBLEMS: usize = 32;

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
#[serde(remote = "Self")]
pub struct Disk {
    pub server: String,
    pub role: Role,
    pub is_up: bool,
    pub space: Space,
    /// Those of the shards that it leads.
    pub inodes: u64,
    #[serde(skip)]
    pub pool: PoolName,
}

shoal_proto::optional_fields!(Disk { pool });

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

    /// The first of what keeps the cluster from being healthy.
    pub async fn problems(&self) -> Result<Vec<String>, Errno> {
        let status = self.session().managers().status().await.map_err(|_| Errno::TimedOut)?;
        Ok(status.problems.into_iter().take(MOST_PROBLEMS).collect())
    }

    /// Those of the metadata and object servers.
    pub async fn disks(&self) -> Result<Vec<Disk>, Errno> {
        let status = self.session().managers().status().await.map_err(|_| Errno::TimedOut)?;
        let servers = status.servers.into_iter().filter(|it| it.node.role != Role::Manager);
        let map = self.map();
        let describe = |ServerStatus { id, node, space, inodes, .. }| Disk {
            pool: map.groups.pool_of_server(id),
            server: node.name,
            role: node.role,
            is_up: node.up,
            space,
            inodes,
        };
        Ok(servers.map(describe).collect())
    }
}

#[test]
fn it_is_encoded_as_listed() {
    shoal_encodings::check::<(DirStripe, Disk)>("mount: stripes and disks");
}
