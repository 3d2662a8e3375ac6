use std::path::PathBuf;

use anyhow::{Context, ensure};
use shoal_proto::codec;
use shoal_proto::quota::{Account, SetLimit};

use super::quota::{Kind, account};
use crate::output::Output;
use crate::reach;

/// Limit the bytes and the inodes of a user, a group or a project. Only root may.
///
/// The limit holds on all servers when this returns. A limit that is not named stays, and 0 lifts it.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
#[command(group = clap::ArgGroup::new("whose").required(true))]
#[command(group = clap::ArgGroup::new("limits").required(true).multiple(true))]
pub struct Args {
    /// A name or a number.
    #[arg(short, long, group = "whose")]
    user: Option<String>,
    /// A name or a number.
    #[arg(short, long, group = "whose")]
    group: Option<String>,
    /// A number, as `shoal project` gives to directories.
    #[arg(short, long, group = "whose", alias = "projid")]
    project: Option<String>,
    /// The most bytes, with k, M, G, T or P. A bare number is in KiB.
    #[arg(short = 'B', long, group = "limits", value_name = "SIZE", value_parser = kibibytes)]
    block_hardlimit: Option<u64>,
    /// The most files, directories and other inodes. k, M and G are powers of two.
    #[arg(short = 'I', long, group = "limits", value_name = "COUNT", value_parser = crate::size::parse)]
    inode_hardlimit: Option<u64>,
    /// Has no effect: there are no soft limits.
    #[arg(short = 'b', long, group = "limits", value_name = "SIZE", value_parser = kibibytes)]
    block_softlimit: Option<u64>,
    /// Has no effect either.
    #[arg(short = 'i', long, group = "limits", value_name = "COUNT", value_parser = crate::size::parse)]
    inode_softlimit: Option<u64>,
    /// Any path on a mount.
    path: PathBuf,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal setquota -u alice -B 10T -I 1M /scratch
  shoal setquota -p 17 -B 0 /scratch";

fn kibibytes(text: &str) -> anyhow::Result<u64> {
    let is_bare = text.ends_with(|last: char| last.is_ascii_digit());
    crate::size::parse(&format!("{text}{}", if is_bare { "k" } else { "" }))
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let named = [(Kind::User, args.user), (Kind::Group, args.group), (Kind::Project, args.project)];
    let found = named.into_iter().find_map(|(kind, name)| Some(account(kind, &name?)));
    let account: Account = found.expect("one is required")?;
    ensure!(account.id() != 0, "{account} cannot have a quota");
    if args.block_softlimit.max(args.inode_softlimit) > Some(0) {
        eprintln!("note: Shoal has no soft limits; only -B and -I have an effect");
    }
    reach::locate(&args.path)?;
    let set = SetLimit { account, bytes: args.block_hardlimit, inodes: args.inode_hardlimit };
    xattr::set_deref(&args.path, shoal_fuse::LIMIT_XATTR, &codec::encode(&set))
        .with_context(|| format!("cannot set the quota of {account}, as only root may"))?;
    if args.output.json { args.output.confirm(format!("{account} has its quota")) } else { Ok(()) }
}
