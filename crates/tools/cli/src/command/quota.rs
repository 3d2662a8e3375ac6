use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use nix::unistd::{Group, User, getegid, geteuid, getgroups};
use serde::Serialize;
use shoal_proto::meta::PAGE_ITEMS;
use shoal_proto::quota::{Account, Amount, Usage};

use crate::output::{Output, table};
use crate::reach;

/// Show what a user, a group or a project uses, and its limits; by default, your own and your group's.
///
/// Use is counted whether or not there is a limit. A `*` marks a limit that has been reached.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, disable_help_flag = true)]
#[command(group = clap::ArgGroup::new("kind"))]
pub struct Args {
    /// Of a user.
    #[arg(short, long, group = "kind")]
    user: bool,
    /// Of a group.
    #[arg(short, long, group = "kind")]
    group: bool,
    /// Of a project.
    #[arg(short, long, group = "kind", alias = "projid")]
    project: bool,
    /// Of all that you may see, the largest first.
    #[arg(short, long)]
    all: bool,
    /// The name or number for -u, -g or -p, and any path on a mount [default: the first Shoal mount].
    #[arg(value_names = ["NAME", "PATH"], num_args = 0..=2)]
    words: Vec<String>,
    /// Show sizes with units, and not in KiB.
    #[arg(short, long)]
    human_readable: bool,
    /// Leave out the heading.
    #[arg(short, long)]
    quiet: bool,
    #[command(flatten)]
    output: Output,
    /// Print help.
    #[arg(long, action = clap::ArgAction::Help)]
    help: Option<bool>,
}

const EXAMPLES: &str = "\
Examples:
  shoal quota -h /scratch
  shoal quota -g climate /scratch
  shoal quota -a -u -h /scratch";

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    User,
    Group,
    Project,
}

#[derive(Serialize)]
struct Row {
    kind: &'static str,
    id: u32,
    name: Option<String>,
    bytes: i64,
    byte_limit: Option<i64>,
    inodes: i64,
    inode_limit: Option<i64>,
}

#[derive(Serialize)]
struct Report {
    quotas: Vec<Row>,
    /// Absent from a list of all accounts.
    #[serde(skip)]
    path: Option<PathBuf>,
    #[serde(skip)]
    has_units: bool,
    #[serde(skip)]
    is_quiet: bool,
}

impl Kind {
    fn account(self, id: u32) -> Account {
        match self {
            Self::User => Account::User(id),
            Self::Group => Account::Group(id),
            Self::Project => Account::Project(id),
        }
    }
}

/// The account with this name or number.
pub fn account(kind: Kind, name: &str) -> anyhow::Result<Account> {
    let named = match kind {
        Kind::User => User::from_name(name)?.map(|user| user.uid.into()),
        Kind::Group => Group::from_name(name)?.map(|group| group.gid.into()),
        Kind::Project => None,
    };
    let id = named.or(name.parse().ok());
    Ok(kind.account(id.with_context(|| format!("there is no {} {name}", kind.account(0).kind()))?))
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let kinds = [(args.user, Kind::User), (args.group, Kind::Group), (args.project, Kind::Project)];
    let kind = kinds.into_iter().find_map(|(is_chosen, kind)| is_chosen.then_some(kind));
    let (name, path) = match (&args.words[..], kind.filter(|_| !args.all)) {
        ([], _) => (None, None),
        ([name], Some(_)) if !name.contains(['/', '.']) => (Some(name), None),
        ([path], _) => (None, Some(PathBuf::from(path))),
        ([name, path], Some(_)) => (Some(name), Some(path.into())),
        _ => bail!("a name goes with -u, -g or -p, and not with -a"),
    };
    let path = match path {
        Some(path) => path,
        None => shoal_mounts::mounts()?.first().context("Shoal is not mounted")?.mountpoint.clone(),
    };
    let own = [Account::User(geteuid().into()), Account::Group(getegid().into())];
    let is_chosen = |it: Account| kind.is_none_or(|kind| kind.account(it.id()) == it);
    let usage = match (kind, name) {
        _ if args.all => {
            every_account(&path)?.into_iter().filter(|it| is_chosen(it.account)).collect()
        }
        (Some(kind), Some(name)) => vec![usage_of(&path, account(kind, name)?)?],
        (Some(Kind::Project), None) => bail!("say which project"),
        _ => {
            let own = own.into_iter().filter(|account| is_chosen(*account));
            own.map(|account| usage_of(&path, account)).collect::<Result<Vec<_>, _>>()?
        }
    };
    let quotas = usage.into_iter().map(Row::new).collect();
    let path = (!args.all).then_some(path);
    args.output.print(&Report {
        quotas,
        path,
        has_units: args.human_readable,
        is_quiet: args.quiet,
    })
}

fn usage_of(path: &Path, account: Account) -> anyhow::Result<Usage> {
    // The servers would say nothing, which looks like no use.
    let is_visible = match account {
        Account::User(uid) => uid == geteuid().as_raw(),
        Account::Group(gid) => gid == getegid().as_raw() || getgroups()?.contains(&gid.into()),
        Account::Project(_) => true,
    };
    ensure!(is_visible || geteuid().is_root(), "only root may see the quota of {account}");
    let page: Vec<Usage> = reach::ask_mount(path, &shoal_fuse::usage_xattr(account, 1))?;
    let unused = Usage { account, used: Amount::ZERO, limit: Amount::UNLIMITED };
    Ok(page.into_iter().find(|usage| usage.account == account).unwrap_or(unused))
}

/// Those that use anything or have a limit.
fn every_account(path: &Path) -> anyhow::Result<Vec<Usage>> {
    let (mut all, mut first) = (Vec::new(), Some(Account::User(0)));
    while let Some(from) = first {
        let name = shoal_fuse::usage_xattr(from, PAGE_ITEMS as u16);
        let mut page: Vec<Usage> = reach::ask_mount(path, &name)?;
        first = (page.len() == PAGE_ITEMS).then(|| page.remove(PAGE_ITEMS - 1).account);
        all.extend(page);
    }
    all.retain(|usage| (usage.used, usage.limit) != (Amount::ZERO, Amount::UNLIMITED));
    all.sort_by_key(|usage| (-usage.used.bytes, -usage.used.inodes));
    Ok(all)
}

impl Row {
    fn new(Usage { account, used, limit }: Usage) -> Self {
        let name = match account {
            Account::User(uid) => User::from_uid(uid.into()).ok().flatten().map(|it| it.name),
            Account::Group(gid) => Group::from_gid(gid.into()).ok().flatten().map(|it| it.name),
            Account::Project(_) => None,
        };
        let [byte_limit, inode_limit] =
            [limit.bytes, limit.inodes].map(|limit| (limit < i64::MAX).then_some(limit));
        let Amount { bytes, inodes } = used;
        Self {
            kind: account.kind(),
            id: account.id(),
            name,
            bytes,
            byte_limit,
            inodes,
            inode_limit,
        }
    }
}

/// The columns are those of `lfs quota`, which scripts read. Its soft limits and grace times stay empty.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let size = |bytes: i64| match self.has_units {
            true => ByteSize(bytes.unsigned_abs()).display().iec_short().to_string(),
            false => bytes.unsigned_abs().div_ceil(1024).to_string(),
        };
        let star =
            |used, limit: Option<i64>| if limit.is_some_and(|it| used >= it) { "*" } else { "" };
        let cells = |first: String, row: &Row| {
            let bytes = size(row.bytes) + star(row.bytes, row.byte_limit);
            let files = row.inodes.to_string() + star(row.inodes, row.inode_limit);
            let most_bytes = size(row.byte_limit.unwrap_or(0));
            let most_files = row.inode_limit.unwrap_or(0).to_string();
            [&first, &bytes, "0", &most_bytes, "-", &files, "0", &most_files, "-"].map(String::from)
        };
        let print = |f: &mut fmt::Formatter<'_>, first, rows: Vec<_>| {
            let used = if self.has_units { "used" } else { "kbytes" };
            let heading =
                [first, used, "quota", "limit", "grace", "files", "quota", "limit", "grace"];
            let table = table(heading, rows);
            table.lines().skip(self.is_quiet.into()).try_for_each(|line| writeln!(f, "{line}"))
        };
        let name = |row: &Row| row.name.clone().unwrap_or(row.id.to_string());
        let Some(path) = &self.path else {
            let rows =
                self.quotas.iter().map(|row| cells(format!("{}:{}", row.kind, name(row)), row));
            return print(f, "Account", rows.collect());
        };
        for row in &self.quotas {
            if !self.is_quiet {
                writeln!(f, "Disk quotas for {} {} (id {}):", row.kind, name(row), row.id)?;
            }
            print(f, "Filesystem", vec![cells(path.display().to_string(), row)])?;
        }
        Ok(())
    }
}
