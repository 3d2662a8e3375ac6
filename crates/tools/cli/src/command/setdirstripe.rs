use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;

use anyhow::{Context, anyhow};
use shoal_proto::Errno;

use super::getdirstripe::Spread;
use crate::output::Output;
use crate::reach::{self, Place};

/// Spread a directory's names over several shards, making the directory if there is none.
///
/// This is seldom needed: a directory spreads itself when it grows, or when many clients write to
/// it. A count that is set here is for good. Without one, a split directory widens onto all shards.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// How many stripes. -1 is one on every shard.
    #[arg(short = 'c', long, default_value_t = -1, allow_negative_numbers = true)]
    #[arg(value_parser = clap::value_parser!(i16).range(-1..))]
    count: i16,
    #[command(flatten)]
    place: Place,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal setdirstripe /scratch/run7
  shoal setdirstripe -c 4 /scratch/logs";

pub fn run(Args { count, place, output }: Args) -> anyhow::Result<()> {
    let (path, count) = (&place.path, count.max(0).unsigned_abs());
    let explain =
        |error: io::Error| anyhow!("cannot stripe {}: {}", path.display(), reason(&error));
    match &place.config {
        None => {
            reach::make_if_absent(path, || std::fs::create_dir(path))?;
            xattr::set_deref(path, shoal_vfs::STRIPES_XATTR, count.to_string().as_bytes())
                .map_err(explain)?;
        }
        Some(config) => reach::with_client(config, async |client, caller| {
            match client.paths(caller).mkdir(path.as_os_str().as_bytes(), 0o755).await {
                Ok(_) | Err(Errno::Exists) => {}
                Err(errno) => return Err(errno).context(path.display().to_string()),
            }
            let dir = reach::directory(client, caller, path).await?;
            client.split(caller, dir, count).await.map_err(|errno| explain(errno.into()))
        })?,
    }
    if output.json { output.print(&Spread::of(&place)?) } else { Ok(()) }
}

fn reason(error: &io::Error) -> String {
    match error.kind() {
        ErrorKind::AlreadyExists => "it has split already, and cannot take that count".into(),
        ErrorKind::DirectoryNotEmpty => "it has too many names".into(),
        ErrorKind::WouldBlock => {
            "a metadata server is down, or has just started; try again in a minute".into()
        }
        ErrorKind::PermissionDenied => format!("{error}; it must be your own"),
        ErrorKind::Unsupported => {
            format!("{error}; it must be on Shoal")
        }
        _ => error.to_string(),
    }
}
