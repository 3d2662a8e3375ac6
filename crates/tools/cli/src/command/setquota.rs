use std::io;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use shoal_proto::codec;
use shoal_proto::quota::{SetLimit, SetPolicy};

use super::quota::{Defaults, Kind, account};
use crate::output::Output;
use crate::reach;

/// Limit the bytes and the inodes of a user, a group or a project. Only root may.
///
/// A hard limit holds on all servers when this returns. A soft limit may be passed for the grace time, and then acts as
/// a hard one. A limit that is not named stays, and 0 lifts it.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
#[command(group = clap::ArgGroup::new("whose").required(true))]
#[command(group = clap::ArgGroup::new("limits").required(true).multiple(true))]
pub struct Args {
    /// A name or a number, unless with -t.
    #[arg(short, long, group = "whose")]
    user: Option<Option<String>>,
    /// A name or a number, unless with -t.
    #[arg(short, long, group = "whose")]
    group: Option<Option<String>>,
    /// A number, as `shoal project` gives to directories, unless with -t.
    #[arg(short, long, group = "whose", alias = "projid")]
    project: Option<Option<String>>,
    #[command(flatten)]
    defaults: Defaults,
    /// The most bytes, with k, M, G, T or P. A bare number is in KiB.
    #[arg(short = 'B', long, group = "limits", value_name = "SIZE", value_parser = kibibytes)]
    block_hardlimit: Option<u64>,
    /// The most files, directories and other inodes. k, M and G are powers of two.
    #[arg(short = 'I', long, group = "limits", value_name = "COUNT", value_parser = crate::size::parse)]
    inode_hardlimit: Option<u64>,
    /// The soft limit on bytes. With -t, their grace time.
    #[arg(short = 'b', long, alias = "block-grace", group = "limits", value_name = "SIZE")]
    block_softlimit: Option<String>,
    /// The soft limit on inodes. With -t, their grace time.
    #[arg(short = 'i', long, alias = "inode-grace", group = "limits", value_name = "COUNT")]
    inode_softlimit: Option<String>,
    /// Set the grace times of all users, groups or projects, in seconds or as in 1w4d. They begin at a week.
    #[arg(short = 't', long, conflicts_with_all = ["block_hardlimit", "inode_hardlimit"])]
    times: bool,
    /// Drop the account's own limits, so that the defaults hold for it.
    #[arg(short = 'D', long, short_alias = 'd', group = "limits")]
    #[arg(conflicts_with_all = ["block_hardlimit", "inode_hardlimit", "block_softlimit", "inode_softlimit", "times"])]
    default: bool,
    /// Any path on a mount.
    path: PathBuf,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal setquota -u alice -b 8T -B 10T -I 1M /scratch
  shoal setquota -p 17 -B 0 /scratch
  shoal setquota -U -b 1T -B 2T /scratch
  shoal setquota -t -u -b 2w -i 3d /scratch";

fn kibibytes(text: &str) -> anyhow::Result<u64> {
    let is_bare = text.ends_with(|last: char| last.is_ascii_digit());
    crate::size::parse(&format!("{text}{}", if is_bare { "k" } else { "" }))
}

fn grace_time(text: &str) -> anyhow::Result<Duration> {
    let seconds = text.parse().map(Duration::from_secs);
    Ok(seconds.or_else(|_| humantime::parse_duration(text))?)
}

fn parsed<T>(
    text: &Option<String>,
    parse: fn(&str) -> anyhow::Result<T>,
) -> anyhow::Result<Option<T>> {
    text.as_deref()
        .map(|text| parse(text).with_context(|| format!("{text:?} is not valid")))
        .transpose()
}

impl Args {
    fn policy(&self) -> anyhow::Result<SetPolicy> {
        let (bytes, inodes) = (&self.block_softlimit, &self.inode_softlimit);
        if self.times {
            let grace_time = [parsed(bytes, grace_time)?, parsed(inodes, grace_time)?];
            return Ok(SetPolicy { grace_time, ..SetPolicy::default() });
        }
        let soft = [parsed(bytes, kibibytes)?, parsed(inodes, crate::size::parse)?];
        for (soft, hard) in soft.into_iter().zip([self.block_hardlimit, self.inode_hardlimit]) {
            ensure!(
                hard.is_none_or(|it| it == 0 || soft <= hard),
                "a soft limit is above its hard limit"
            );
        }
        Ok(SetPolicy { soft, returns_to_default: self.default, ..SetPolicy::default() })
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let named =
        [(Kind::User, &args.user), (Kind::Group, &args.group), (Kind::Project, &args.project)];
    let named = named.into_iter().find_map(|(kind, name)| Some((kind, name.as_ref()?)));
    let (is_for_all, path) = (named.is_none() || args.times, &args.path);
    let account = match named {
        None => args.defaults.kind().expect("one is required").account(0),
        Some((kind, None)) if args.times => kind.account(0),
        Some((kind, Some(name))) if !args.times => account(kind, name)?,
        Some((_, None)) => bail!("say whose quota it is"),
        Some(_) => bail!("grace times hold for all users, groups or projects, so -t takes no name"),
    };
    ensure!(is_for_all || !account.holds_defaults(), "{account} cannot have a quota");
    ensure!(!(is_for_all && args.default), "-D goes with a name");
    let whose = if is_for_all { format!("every {}", account.kind()) } else { account.to_string() };
    let (policy, hard) = (args.policy()?, [args.block_hardlimit, args.inode_hardlimit]);
    let policy = (is_for_all || policy != SetPolicy::default()).then_some(policy);
    let set = SetLimit { account, bytes: hard[0], inodes: hard[1], policy, retention: None };
    reach::locate(path)?;
    xattr::set_deref(path, shoal_vfs::LIMIT_XATTR, &codec::encode(&set)).map_err(|error| {
        let is_denied = error.kind() == io::ErrorKind::PermissionDenied;
        let why = if is_denied { ", as only root may" } else { "" };
        anyhow::Error::new(error).context(format!("cannot set the quota of {whose}{why}"))
    })?;
    if args.output.json { args.output.confirm(format!("{whose} has its quota")) } else { Ok(()) }
}
