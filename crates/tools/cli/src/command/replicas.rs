use std::fmt;

use anyhow::bail;
use serde::Serialize;
use shoal_config::ClientConfig;
use shoal_proto::ReplicaCount;
use shoal_proto::manager::{Answer, Request};
use shoal_proto::map::Role;
use shoal_proto::timeouts::INSPECTION_TIMEOUT;
use shoal_rpc::Endpoint;
use shoal_session::{ManagerError, Managers};

use crate::output::Output;
use crate::reach::{self, Reach};

/// Show how many replicas each shard has, or change that while the file system is in use.
///
/// Three survive the loss of one metadata server. Five survive any two, and come back by themselves
/// from a power cut that has killed one. `shoal status` is healthy again once the change is done.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  shoal replicas\n  shoal replicas 5 && shoal status --wait 3600"
)]
pub struct Args {
    /// 3 or 5.
    count: Option<ReplicaCount>,
    #[command(flatten)]
    reach: Reach,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Report {
    replicas: ReplicaCount,
    meta_servers: usize,
    managers: usize,
}

pub fn run(Args { count, reach, output }: Args) -> anyhow::Result<()> {
    let config = reach.load()?;
    let status = reach::block_on(reach::status(&config))?;
    let replicas = match count {
        Some(count) => reach.operate(&Request::SetReplicas(count)).map(|()| count)?,
        None => reach::block_on(ask(&config))?,
    };
    let staying = status.servers.iter().map(|server| &server.node).filter(|node| !node.draining);
    let of_role = |role| staying.clone().filter(|node| node.role == role).count();
    let (meta_servers, managers) = (of_role(Role::Meta), of_role(Role::Manager));
    output.print(&Report { replicas, meta_servers, managers })
}

async fn ask(config: &ClientConfig) -> anyhow::Result<ReplicaCount> {
    let managers = Managers::new(&Endpoint::for_client(config)?, &config.managers);
    match managers.call_within(INSPECTION_TIMEOUT, &Request::Replicas).await? {
        Answer::Replicas(count) => Ok(count),
        _ => bail!(ManagerError::Unexpected),
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { replicas, meta_servers, managers } = *self;
        write!(f, "Each shard is to have {replicas} replicas.")?;
        for (count, what) in [(meta_servers, "metadata servers"), (managers, "managers")] {
            if count < replicas.get() {
                write!(
                    f,
                    "\nThere are only {count} {what}. To add more, see `shoal init --help`."
                )?;
            }
        }
        Ok(())
    }
}
