use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::{Path, PathBuf};

use serde::{Serialize, Serializer};
use shoal_client::Client;
use shoal_fsck::{Findings, Objects, Options, Repairs};
use shoal_proto::FileId;
use shoal_proto::object::Depth;

use crate::output::{Output, escaped, for_json, progress_to};
use crate::reach::Reach;

/// Check names, inodes and objects against each other, while the file system is in use.
///
/// It fails if a name dangles, an inode is unreachable or miscounted, or an object cannot be read
/// and has not been written off.
/// Degraded or exposed objects and orphans are no failure: the servers see to those by themselves.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    reach: Reach,
    /// Trust the object servers' indexes, instead of having them read every byte.
    #[arg(long)]
    quick: bool,
    /// Mend names, link counts and quotas, put unreachable files into /lost+found, and write missing
    /// objects off. Damaged files stay where they are, and are listed. This takes the servers' key.
    #[arg(long)]
    repair: bool,
    /// Repair without these stopped object servers. If they return, so do the bytes that they have.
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
        !report.findings.is_damaged(),
        "the file system is damaged; start any server that is down, check again, and then run \
         `shoal fsck --repair`"
    );
    anyhow::ensure!(
        report.findings.is_sound(),
        "some objects could not be reached, though none is known to be lost; see `shoal status`, \
         and check again"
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
            let removing = &|path: &Path, kept: Option<&Path>| {
                let reason = kept.map_or("whose inode is lost".into(), |kept| {
                    format!("a second name of {}", escaped(kept))
                });
                shown.suspend(|| eprintln!("removing {}, {reason}", escaped(path)))
            };
            let options = Options { depth, without: &args.without, progress: &progress, removing };
            shoal_fsck::repair(client, &operator, options, repairs).await?
        }
        None => shoal_fsck::check(&client.session(), depth, &progress).await?,
    };
    let Objects { damaged_inodes, written_off_inodes, .. } = &findings.objects;
    let overnamed = &repairs.as_ref().map(|it| it.overnamed_inodes.clone()).unwrap_or_default();
    let reset = &repairs.as_ref().map(|it| it.reset_inodes.clone()).unwrap_or_default();
    let damaged = &(damaged_inodes | written_off_inodes) | &(overnamed | reset);
    let paths = shoal_fsck::paths_of(&client.session(), &damaged, &progress).await?;
    let paths_to = |files: &BTreeSet<FileId>| {
        let paths = paths.iter().filter(|(_, file)| files.contains(file));
        BTreeMap::from_iter(paths.map(|(path, file)| (path.clone(), *file)))
    };
    let [mut damaged_files, written_off_files, overnamed_files, reset_directories] =
        [damaged_inodes, written_off_inodes, overnamed, reset].map(paths_to);
    if let Some(repairs) = &repairs {
        // An earlier repair may have been killed before it could list what it wrote off.
        damaged_files.extend(written_off_files.clone());
        damaged_files.extend(repairs.removed.clone());
    }
    Ok(Report {
        findings,
        repairs,
        damaged_files,
        written_off_files,
        overnamed_files,
        reset_directories,
    })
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
    #[serde(serialize_with = "as_paths")]
    written_off_files: BTreeMap<PathBuf, FileId>,
    #[serde(serialize_with = "as_paths")]
    overnamed_files: BTreeMap<PathBuf, FileId>,
    #[serde(serialize_with = "as_paths")]
    reset_directories: BTreeMap<PathBuf, FileId>,
}

fn as_paths<S: Serializer>(files: &BTreeMap<PathBuf, FileId>, out: S) -> Result<S::Ok, S::Error> {
    out.collect_seq(files.keys().map(|path| for_json(path)))
}

/// A line for each path of the `files`, and for each of them that has none.
fn list(
    f: &mut fmt::Formatter<'_>,
    files: &BTreeSet<FileId>,
    paths: &BTreeMap<PathBuf, FileId>,
    state: &str,
) -> fmt::Result {
    for (path, _) in paths.iter().filter(|(_, file)| files.contains(file)) {
        writeln!(f, "{} {state}", escaped(path))?;
    }
    for file in files.difference(&paths.values().copied().collect()) {
        writeln!(f, "inode {file} {state}, and no path to it was found")?;
    }
    Ok(())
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
            (objects.unreached_objects, "objects out of reach, and not known to be lost"),
            (objects.written_off_objects, "objects written off"),
            (
                objects.returned_objects,
                "written-off objects that are back, for a repair to reinstate",
            ),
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
            writeln!(f, "{:>12}  objects reinstated", repairs.reinstated_objects)?;
            repairs.removed.keys().try_for_each(|path| writeln!(f, "{} is lost", escaped(path)))?;
            for file in &repairs.lost_and_found {
                writeln!(f, "no path led to what is now /lost+found/{file}")?;
            }
            let state = "takes no writes until a surplus name of its file is removed";
            list(f, &repairs.overnamed_inodes, &self.overnamed_files, state)?;
            let state = "had stripes that differed; check its owner, mode, lists and project";
            list(f, &repairs.reset_inodes, &self.reset_directories, state)?;
        }
        list(f, &objects.damaged_inodes, &self.damaged_files, "has lost data")?;
        list(
            f,
            &objects.written_off_inodes,
            &self.written_off_files,
            "has lost data (written off)",
        )?;
        for file in &objects.exposed_files {
            writeln!(f, "inode {file} survives less than is promised, for now")?;
        }
        objects.silent_servers.iter().try_for_each(|name| writeln!(f, "{name} did not answer"))
    }
}
