//! What the commands that run a server have in common.

use std::path::PathBuf;

use anyhow::Context;
use shoal_config::NodeConfig;
use shoal_datadir::Anchor;
use shoal_proto::level::{Level, NotServed};
use shoal_proto::map::Role;
use shoal_rpc::Endpoint;
use shoal_session::Managers;

#[derive(clap::Args)]
pub struct Serve {
    /// This server's configuration, as `shoal init` wrote it.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl Serve {
    pub fn prepare(&self, role: Role) -> anyhow::Result<NodeConfig> {
        let config = NodeConfig::load(&self.config)?;
        let (path, meant) = (self.config.display(), config.role);
        anyhow::ensure!(meant == role, "{path} is for `shoal {meant}`, not `shoal {role}`");
        check_level(&config)?;
        config.metrics.map_or(Ok(()), |it| crate::metrics::serve(it, config.job_metrics))?;
        Ok(config)
    }
}

/// Leaves the disk of a cluster below the served levels as it is. Only the managers can tell such
/// a disk from an old one of a cluster that has gone on, which must catch up.
fn check_level(config: &NodeConfig) -> anyhow::Result<()> {
    // Whether the directory can be used at all is for its claim to say.
    let Ok(dir) = Anchor::open(&config.data_dir) else { return Ok(()) };
    let endpoint = Endpoint::for_node(config)?.pledged_in(&dir);
    let Some(level) = endpoint.pledge().level().filter(|it| *it < Level::OLDEST_SERVED) else {
        return Ok(());
    };
    let managers = Managers::new(&endpoint, &config.managers);
    let status = crate::reach::block_on(async { Ok(managers.status().await?) });
    let status = status
        .context(NotServed(level))
        .context("no manager answers, so going by this server's disk")?;
    Ok(status.level.check_served()?)
}
