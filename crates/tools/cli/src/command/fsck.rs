use std::fmt;

use serde::Serialize;
use shoal_fsck::Findings;
use shoal_proto::object::Depth;
use shoal_session::Session;

use crate::output::{Output, progress};
use crate::reach::Reach;

/// Check names, inodes and objects against each other, while the file system is in use.
///
/// It fails if a name dangles, an inode is unreachable or miscounted, or an object cannot be read.
/// Degraded or exposed objects and orphans are no failure: the servers see to those by themselves.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    reach: Reach,
    /// Trust the object servers' indexes, instead of having them read every byte.
    #[arg(long)]
    quick: bool,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal fsck --quick
  shoal fsck --config /tmp/shoal/client.toml --json";

pub fn run(args: Args) -> anyhow::Result<()> {
    let config = args.reach.load()?;
    let depth = if args.quick { Depth::Index } else { Depth::Bytes };
    let findings = tokio::runtime::Runtime::new()?.block_on(async {
        let (session, _recalls) = Session::connect(&config).await?;
        let read = progress("{human_pos} inodes, names, objects and fragments read");
        let findings = shoal_fsck::check(&session, depth, &|count| read.inc(count as u64)).await;
        session.close().await;
        anyhow::Ok(findings?)
    })?;
    args.output.print(&Shown(&findings))?;
    anyhow::ensure!(
        findings.is_sound(),
        "the file system is damaged; start any server that is down, check again, and restore what \
         is still missing"
    );
    Ok(())
}

#[derive(Serialize)]
struct Shown<'a>(&'a Findings);

impl fmt::Display for Shown<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Findings { tree, objects } = self.0;
        let counts = [
            (tree.files, "files"),
            (tree.directories, "directories"),
            (tree.dangling_names, "dangling names"),
            (tree.unreachable_inodes, "unreachable inodes"),
            (tree.miscounted_inodes, "miscounted inodes"),
            (objects.objects, "objects"),
            (objects.missing_objects, "missing objects"),
            (objects.degraded_objects, "objects that lack a fragment"),
            (objects.mended_objects, "objects mended during the check"),
            (objects.exposed_objects, "objects that survive less than is promised"),
            (objects.orphan_objects, "orphan objects"),
            (objects.pending_objects, "of those still open to a writer or a reader"),
        ];
        counts.iter().try_for_each(|(count, what)| writeln!(f, "{count:>12}  {what}"))?;
        tree.flaws.iter().try_for_each(|flaw| writeln!(f, "{flaw}"))?;
        for file in &objects.damaged_files {
            writeln!(f, "inode {file} has lost data; `find MOUNT -inum {file}` gives its name")?;
        }
        for file in &objects.exposed_files {
            writeln!(f, "inode {file} survives less than is promised, for now")?;
        }
        objects.silent_servers.iter().try_for_each(|name| writeln!(f, "{name} did not answer"))
    }
}
