use shoal_proto::SessionId;
use shoal_proto::manager::Request;

use crate::reach::Reach;

/// End a client's session at once: its locks are freed, and its unflushed writes dropped.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  shoal evict 4711")]
pub struct Args {
    /// As `shoal status` names it.
    session: u64,
    #[command(flatten)]
    reach: Reach,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.reach.operate(&Request::EndSession(SessionId(args.session)))
}
