use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::PathBuf;

use serde::{Serialize, Serializer};
use shoal_client::Client;
use shoal_fsck::Findings;
use shoal_proto::FileId;
use shoal_proto::object::Depth;

use crate::output::{Output, escaped, progress_to};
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
    let report = tokio::runtime::Runtime::new()?.block_on(async {
        let client = Client::connect(&config).await?;
        let report = examine(&client, depth).await;
        client.close().await;
        report
    })?;
    args.output.print(&report)?;
    anyhow::ensure!(
        report.findings.is_sound(),
        "the file system is damaged; start any server that is down, check again, and restore what \
         is still missing"
    );
    Ok(())
}

async fn examine(client: &Client, depth: Depth) -> anyhow::Result<Report> {
    // Each inode has a name. What else there is to read shows only on the way.
    let rows = client.space().await.ok().map(|capacity| 2 * capacity.inodes);
    let shown = progress_to(rows, "inodes, names, objects and fragments");
    let progress = |count| {
        shown.inc(count as u64);
        shown.set_length(shown.position().max(rows.unwrap_or(0)));
    };
    let findings = shoal_fsck::check(&client.session(), depth, &progress).await?;
    let damaged = &findings.objects.damaged_inodes;
    Ok(Report { damaged_files: shoal_fsck::paths_of(client, damaged, &progress).await, findings })
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    findings: Findings,
    /// From the file system's root.
    #[serde(serialize_with = "as_paths")]
    damaged_files: BTreeMap<PathBuf, FileId>,
}

fn as_paths<S: Serializer>(files: &BTreeMap<PathBuf, FileId>, out: S) -> Result<S::Ok, S::Error> {
    out.collect_seq(files.keys().map(|path| path.to_string_lossy()))
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Findings { tree, objects } = &self.findings;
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
        for path in self.damaged_files.keys() {
            writeln!(f, "{} has lost data", escaped(path))?;
        }
        let named = BTreeSet::from_iter(self.damaged_files.values().copied());
        for file in objects.damaged_inodes.difference(&named) {
            writeln!(f, "inode {file} has lost data, and no path to it was found")?;
        }
        for file in &objects.exposed_files {
            writeln!(f, "inode {file} survives less than is promised, for now")?;
        }
        objects.silent_servers.iter().try_for_each(|name| writeln!(f, "{name} did not answer"))
    }
}
