use std::io::{self, Write, stdout};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::StreamExt;
use shoal_vfs::{PROJECT_XATTR, RETENTION_XATTR};

use crate::output::{Output, printed};
use crate::reach;
use crate::tree::{self, Held, Item, Missed};

/// Show the project of a file or directory, or as root set it. New files take their directory's.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The project to set. 0 is none.
    #[arg(short, long, value_name = "ID")]
    project: Option<u32>,
    /// Have the whole project keep deleted files for this long, for `shoal undelete`. 0 keeps none.
    #[arg(long, value_name = "AGE", value_parser = humantime::parse_duration)]
    keep_deleted: Option<Duration>,
    /// Also for all that is below a directory.
    #[arg(short, long)]
    recursive: bool,
    /// Has no effect: a directory's project is always inherited.
    #[arg(short, long)]
    set_inherit: bool,
    /// Has no effect: a directory stands for itself unless there is -r.
    #[arg(short, long)]
    directory: bool,
    /// On a mount.
    #[arg(required = true)]
    paths: Vec<PathBuf>,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal project -p 17 -r /scratch/ocean
  shoal project --keep-deleted 7d /scratch/ocean
  shoal project /scratch/ocean";

pub fn run(args: Args) -> anyhow::Result<()> {
    let (mut found, mut retentions) = (serde_json::Map::new(), serde_json::Map::new());
    let is_setting = args.project.is_some() || args.keep_deleted.is_some();
    let mut failed = 0;
    for top in &args.paths {
        let tree = Held::open(top).with_context(|| top.display().to_string())?.canonical();
        let mut meet = |item: &Item, missed: &mut Missed| {
            let (open, shown) = (tree.reach(item), || item.path().display().to_string());
            if missed.note(item, &open) {
                return Ok(());
            }
            let Some(open) = open.with_context(shown)? else { return Ok(()) };
            let id = tree::unless_gone(visit(&tree::path_of(&open), args.project));
            let id = id.inspect_err(|error| tree::complain(item, error));
            failed += u64::from(id.is_err());
            let Ok(Some(id)) = id else { return Ok(()) };
            match args.output.json {
                true => drop(found.insert(shown(), id.into())),
                false if is_setting => {}
                false => printed(writeln!(stdout(), "{id:>5} {}", tree::escaped(item)))?,
            }
            anyhow::Ok(())
        };
        // Each directory is met before it is read, so that what is made meanwhile inherits the project.
        reach::block_on(async {
            let levels = if args.recursive { u32::MAX } else { 0 };
            let (mut items, mut missed) = (vec![tree.top.clone()], Missed::default());
            while !items.is_empty() {
                items.iter().try_for_each(|item| meet(item, &mut missed))?;
                let options = tree::Options { levels, with_facts: false };
                let mut listings = pin!(tree.crawl(&items, options));
                while let Some(tree::Listing { dir, children, .. }) = listings.next().await {
                    if !missed.note(&dir, &children) {
                        let children =
                            children.with_context(|| dir.path().display().to_string())?;
                        children.iter().try_for_each(|item| meet(item, &mut missed))?;
                    }
                }
                items = missed.find(&tree, levels).await?;
            }
            Ok(())
        })?;
        // The top may be among them, and its old project must not get the retention time.
        ensure!(failed == 0, "{failed} of the files in {} were left out", top.display());

        let (open, shown) = (tree::path_of(tree.top_file()), top.display().to_string());
        if let Some(time) = args.keep_deleted {
            reach::locate(top)?;
            set_retention(&open, time).context(shown.clone())?;
        }
        let retention = retention(&open)
            .with_context(|| format!("cannot tell for how long {shown} keeps deleted files"))?;
        retentions.insert(shown, retention.as_secs().into());
        if !args.output.json && !is_setting && !retention.is_zero() {
            eprintln!("note: deleted files are kept for {}", humantime::format_duration(retention));
        }
    }
    if args.output.json {
        args.output.print(&serde_json::json!({ "projects": found, "keep_deleted_s": retentions }))
    } else {
        Ok(())
    }
}

fn visit(open: &Path, new: Option<u32>) -> io::Result<u32> {
    match new {
        Some(id) => xattr::set_deref(open, PROJECT_XATTR, id.to_string().as_bytes()).map(|()| id),
        None => {
            let id = xattr::get_deref(open, PROJECT_XATTR)?.unwrap_or_default();
            String::from_utf8_lossy(&id).parse().map_err(io::Error::other)
        }
    }
}

fn set_retention(open: &Path, time: Duration) -> anyhow::Result<()> {
    let seconds = time.as_secs().saturating_add((time.subsec_nanos() > 0).into());
    xattr::set_deref(open, RETENTION_XATTR, seconds.to_string().as_bytes()).map_err(|error| {
        let why = match error.kind() {
            io::ErrorKind::PermissionDenied => "only root may have a project keep deleted files",
            _ => "cannot have the project keep deleted files",
        };
        anyhow::Error::new(error).context(why)
    })
}

fn retention(open: &Path) -> anyhow::Result<Duration> {
    let text = xattr::get_deref(open, RETENTION_XATTR)?.unwrap_or_default();
    Ok(Duration::from_secs(str::from_utf8(&text)?.parse()?))
}
