//! What the commands that run a server have in common.

use std::path::PathBuf;

use shoal_config::NodeConfig;
use shoal_proto::map::Role;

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
        config.metrics.map_or(Ok(()), crate::metrics::serve)?;
        Ok(config)
    }
}
