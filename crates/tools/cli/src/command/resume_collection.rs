use shoal_proto::manager::Request;

use crate::output::Output;
use crate::reach::Reach;

/// After a restore, let the object servers free space again.
///
/// They then erase the bytes of all files that were written after the backup. From then on neither the
/// lost metadata disks nor a later backup can bring those files back.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    reach: Reach,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal fsck --repair && shoal resume-collection";

pub fn run(Args { reach, output }: Args) -> anyhow::Result<()> {
    reach.operate(&Request::ResumeCollection)?;
    output.confirm("Collection is on.")
}
