use std::fs;
use std::io::{Write, stdout};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use shoal_fuse::PROJECT_XATTR;

use crate::output::{Output, printed};
use crate::reach;

/// Show the project of a file or directory, or as root set it. New files take their directory's.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The project to set. 0 is none.
    #[arg(short, long, value_name = "ID")]
    project: Option<u32>,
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
  shoal project /scratch/ocean";

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut found = serde_json::Map::new();
    for top in &args.paths {
        reach::locate(top)?;
        let (device, mut stack) = (top.metadata()?.dev(), vec![top.canonicalize()?]);
        while let Some(path) = stack.pop() {
            let context = || path.display().to_string();
            let id = visit(&path, args.project).with_context(context)?;
            match args.output.json {
                true => drop(found.insert(context(), id.into())),
                false if args.project.is_some() => {}
                false => printed(writeln!(stdout(), "{id:>5} {}", path.display()))?,
            }
            // Only now, so that what is made meanwhile inherits the project.
            if args.recursive && path.symlink_metadata().with_context(context)?.is_dir() {
                for entry in fs::read_dir(&path).with_context(context)? {
                    let entry = entry?;
                    stack.extend((entry.metadata()?.dev() == device).then(|| entry.path()));
                }
            }
        }
    }
    if args.output.json {
        args.output.print(&serde_json::json!({ "projects": found }))
    } else {
        Ok(())
    }
}

fn visit(path: &Path, new: Option<u32>) -> anyhow::Result<u32> {
    match new {
        Some(id) => Ok(xattr::set(path, PROJECT_XATTR, id.to_string().as_bytes()).map(|()| id)?),
        None => {
            Ok(String::from_utf8(xattr::get(path, PROJECT_XATTR)?.unwrap_or_default())?.parse()?)
        }
    }
}
