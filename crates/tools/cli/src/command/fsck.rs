use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::PathBuf;

use serde::{Serialize, Serializer};
use shoal_client::Client;
use shoal_fsck::{Findings, Repairs};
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
    /// Mend names, link counts and quotas, and move what is left of unreachable or damaged files into
    /// /lost+found. The paths of damaged files are removed, and listed. This takes the servers' key.
    #[arg(long)]
    repair: bool,
    /// Repair without these object servers, which were added after the restored backup and are lost for good.
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', requires = "repair")]
    without: Vec<String>,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal fsck --quick
  shoal fsck --config /tmp/shoal/client.toml --json";

pub fn run(args: Args) -> anyhow::Result<()> {
    let config = args.reach.load()?;
    let report = tokio::runtime::Runtime::new()?.block_on(async {
        let client = Client::connect(&config).await?;
        let report = examine(&args, &client).await;
        client.close().await;
        report
    })?;
    args.output.print(&report)?;
    anyhow::ensure!(
        report.findings.is_sound(),
        "the file system is damaged; start any server that is down, check again, and then run \
         `shoal fsck --repair`"
    );
    Ok(())
}

async fn examine(args: &Args, client: &Client) -> anyhow::Result<Report> {
    let depth = if args.quick { Depth::Index } else { Depth::Bytes };
    // Each inode has a name. What else there is to read shows only on the way.
    let rows = client.space().await.ok().map(|capacity| 2 * capacity.inodes);
    let shown = progress_to(rows, "inodes, names, objects and fragments");
    let progress = |count| {
        shown.inc(count as u64);
        shown.set_length(shown.position().max(rows.unwrap_or(0)));
    };
    let mut repairs = args.repair.then(Repairs::default);
    let findings = match &mut repairs {
        Some(repairs) => {
            let operator = args.reach.operator(client)?;
            let outcome =
                shoal_fsck::repair(client, &operator, depth, &args.without, &progress, repairs)
                    .await;
            // No later run could tell of the paths that are gone.
            outcome.inspect_err(|_| losses(repairs).for_each(|loss| eprintln!("{loss}")))?
        }
        None => shoal_fsck::check(&client.session(), depth, &progress).await?,
    };
    let damaged = match findings.tree.can_be_walked() {
        true => shoal_fsck::paths_of(client, &findings.objects.damaged_inodes, &progress).await,
        false => BTreeMap::new(),
    };
    let damaged = damaged.into_iter().map(|(path, link)| (path, link.file));
    let removed = repairs.iter().flat_map(|repairs| repairs.removed.clone());
    Ok(Report { findings, damaged_files: damaged.chain(removed).collect(), repairs })
}

/// A line for each path that a repair has removed, and for each other inode that it has put into lost+found.
fn losses(Repairs { removed, lost_and_found, .. }: &Repairs) -> impl Iterator<Item = String> {
    let named = BTreeSet::from_iter(removed.values());
    let removed = removed.iter().map(|(path, file)| match lost_and_found.contains(file) {
        true => format!("{} has lost data; the rest is /lost+found/{file}", escaped(path)),
        false => format!("{} is lost", escaped(path)),
    });
    let unreachable = lost_and_found.iter().filter(move |file| !named.contains(file));
    removed.chain(unreachable.map(|file| format!("no path led to what is now /lost+found/{file}")))
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    findings: Findings,
    #[serde(flatten)]
    repairs: Option<Repairs>,
    /// From the file system's root.
    #[serde(serialize_with = "as_paths")]
    damaged_files: BTreeMap<PathBuf, FileId>,
}

/// JSON takes only UTF-8, so any other path is quoted and escaped. A lossy one could stand for several files.
fn as_paths<S: Serializer>(files: &BTreeMap<PathBuf, FileId>, out: S) -> Result<S::Ok, S::Error> {
    out.collect_seq(
        files.keys().map(|path| path.to_str().map_or_else(|| escaped(path), Into::into)),
    )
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
            (objects.retained_objects, "objects retained for the last backup"),
        ];
        counts.iter().try_for_each(|(count, what)| writeln!(f, "{count:>12}  {what}"))?;
        tree.flaws.iter().try_for_each(|flaw| writeln!(f, "{flaw}"))?;
        if let Some(repairs) = &self.repairs {
            writeln!(f, "{:>12}  flaws mended", repairs.mended_flaws)?;
            writeln!(f, "{:>12}  quota records corrected", repairs.corrected_quotas)?;
            losses(repairs).try_for_each(|loss| writeln!(f, "{loss}"))?;
        }
        for (path, _) in
            self.damaged_files.iter().filter(|it| objects.damaged_inodes.contains(it.1))
        {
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
