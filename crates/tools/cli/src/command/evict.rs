use shoal_proto::SessionId;
use shoal_proto::manager::Request;

use crate::output::Output;
use crate::reach::Reach;

/// End a client's session at once: its locks are freed, and its unflushed writes dropped.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  shoal evict 4711")]
pub struct Args {
    /// As `shoal status` names it.
    session: u64,
    #[command(flatten)]
    reach: Reach,
    #[command(flatten)]
    output: Output,
}

pub fn run(Args { session, reach, output }: Args) -> anyhow::Result<()> {
    reach.operate(&Request::EndSession(SessionId(session)))?;
    output.confirm(format_args!("Session {session} has ended."))
}
