use std::fs;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use anyhow::Context;
use shoal_proto::Errno;

use super::getdirstripe::Spread;
use crate::output::Output;
use crate::reach::{self, Place};

/// Spread a directory's names over several shards, making the directory if there is none.
///
/// This is seldom needed: a directory spreads itself when it grows, or when many clients write to
/// it. A count below the number of shards is for good. Without a count, a split directory widens onto
/// all shards.
///
/// To choose a count, let this command make the directory. If `mkdir` makes the next of a series of
/// checkpoints, that may have split already.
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
    let attempt = || match &place.config {
        None => through_mount(path, count),
        Some(config) => reach::with_client(config, async |client, caller| {
            let (paths, bytes) = (client.paths(caller), path.as_os_str().as_bytes());
            let is_new = match paths.mkdir(bytes, 0o755).await {
                Ok(_) => true,
                Err(Errno::Exists) => false,
                Err(errno) => return Err(errno).context(path.display().to_string()),
            };
            let dir = reach::directory(client, caller, path).await?;
            match client.split(caller, dir, count).await {
                Err(Errno::Exists) if is_new && count > 0 && paths.rmdir(bytes).await.is_ok() => {
                    Ok(Attempt::Undone)
                }
                result => result.map(|()| Attempt::Done).with_context(|| refusal(path)),
            }
        }),
    };
    while let Attempt::Undone = attempt()? {}
    if output.json { output.print(&Spread::of(&place)?) } else { Ok(()) }
}

enum Attempt {
    Done,
    /// We made the directory, it came already split as the next of a series of checkpoints, and we have
    /// removed it. Only one `mkdir` after each checkpoint is treated so.
    Undone,
}

fn through_mount(path: &Path, count: u16) -> anyhow::Result<Attempt> {
    let mut is_new = false;
    reach::make_if_absent(path, || fs::create_dir(path).map(|()| is_new = true))?;
    let result = xattr::set_deref(path, shoal_vfs::STRIPES_XATTR, count.to_string().as_bytes());
    let has_split = result.as_ref().is_err_and(|it| it.kind() == ErrorKind::AlreadyExists);
    if has_split && is_new && count > 0 && fs::remove_dir(path).is_ok() {
        return Ok(Attempt::Undone);
    }
    result.map(|()| Attempt::Done).with_context(|| refusal(path))
}

fn refusal(path: &Path) -> String {
    let terms = "it must be your own, small, and not yet split, or else be made by this command";
    format!("cannot stripe {}; {terms}", path.display())
}
