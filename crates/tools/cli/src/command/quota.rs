use std::fmt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use nix::unistd::{Group, User, getegid, geteuid, getgroups};
use serde::Serialize;
use shoal_proto::Timestamp;
use shoal_proto::meta::PAGE_ITEMS;
use shoal_proto::quota::{Account, Amount, Grace, Rule, Usage};

use crate::output::{Output, table};
use crate::reach;

/// Show what a user, a group or a project uses, and its limits; by default, your own and your group's.
///
/// Use is counted whether or not there is a limit. A `*` marks a limit that has been reached.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, disable_help_flag = true)]
#[command(group = clap::ArgGroup::new("whose"))]
pub struct Args {
    /// Of a user.
    #[arg(short, long, group = "whose")]
    user: bool,
    /// Of a group.
    #[arg(short, long, group = "whose")]
    group: bool,
    /// Of a project.
    #[arg(short, long, group = "whose", alias = "projid")]
    project: bool,
    #[command(flatten)]
    defaults: Defaults,
    /// Of all that you may see, the largest first.
    #[arg(short, long, conflicts_with_all = ["default_usr", "default_grp", "default_prj", "times"])]
    all: bool,
    /// Show the grace times of users, groups or projects.
    #[arg(short = 't', long)]
    times: bool,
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

#[derive(clap::Args)]
pub struct Defaults {
    /// The limits of users who have none of their own.
    #[arg(short = 'U', long, group = "whose")]
    default_usr: bool,
    /// The same for groups.
    #[arg(short = 'G', long, group = "whose")]
    default_grp: bool,
    /// The same for projects.
    #[arg(short = 'P', long, group = "whose")]
    default_prj: bool,
}

impl Defaults {
    pub fn kind(&self) -> Option<Kind> {
        Kind::chosen([self.default_usr, self.default_grp, self.default_prj])
    }
}

/// So many accounts with their policies fit in an extended attribute.
const PAGE_ACCOUNTS: usize = PAGE_ITEMS / 2;

const EXAMPLES: &str = "\
Examples:
  shoal quota -h /scratch
  shoal quota -g climate /scratch
  shoal quota -a -u -h /scratch
  shoal quota -U -h /scratch
  shoal quota -t -g /scratch";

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
    byte_policy: SoftLimit,
    inode_policy: SoftLimit,
}

#[derive(Default, Serialize)]
struct SoftLimit {
    soft_limit: Option<i64>,
    grace_time_s: Option<u64>,
    /// While the soft limit is passed.
    grace_left_s: Option<u64>,
    /// The account has no limits of its own.
    is_default: bool,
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
    #[serde(skip)]
    shows_times: bool,
}

impl Kind {
    fn chosen(flags: [bool; 3]) -> Option<Self> {
        let mut kinds = [Self::User, Self::Group, Self::Project].into_iter().zip(flags);
        kinds.find_map(|(kind, is_chosen)| is_chosen.then_some(kind))
    }

    pub fn account(self, id: u32) -> Account {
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
    let kind = Kind::chosen([args.user, args.group, args.project]);
    let defaults = args.defaults.kind().or(args.times.then(|| kind.unwrap_or(Kind::User)));
    let (name, path) = match (&args.words[..], kind.filter(|_| !args.all && !args.times)) {
        ([], _) => (None, None),
        ([name], Some(_)) if !name.contains(['/', '.']) => (Some(name), None),
        ([path], _) => (None, Some(PathBuf::from(path))),
        ([name, path], Some(_)) => (Some(name), Some(path.into())),
        _ => bail!("a name goes with -u, -g or -p, and not with -a or -t"),
    };
    let path = match path {
        Some(path) => path,
        None => shoal_mounts::mounts()?.first().context("Shoal is not mounted")?.mountpoint.clone(),
    };
    let own = [Account::User(geteuid().into()), Account::Group(getegid().into())];
    let is_chosen = |it: Account| kind.is_none_or(|kind| kind.account(it.id()) == it);
    let usage = match (kind, name) {
        _ if let Some(kind) = defaults => {
            let usage =
                page_from(&path, kind.account(0), 1)?.pop().filter(|it| it.policy.is_some());
            vec![Usage { used: Amount::ZERO, ..usage.context("the mount told of no defaults")? }]
        }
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
    let quotas = usage.into_iter().map(|usage| Row::new(usage, defaults.is_some())).collect();
    let path = (!args.all).then_some(path);
    args.output.print(&Report {
        quotas,
        path,
        has_units: args.human_readable,
        is_quiet: args.quiet,
        shows_times: args.times,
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
    let unused = Usage::new(account, Amount::ZERO, Amount::UNLIMITED);
    Ok(page_from(path, account, 1)?.into_iter().find(|it| it.account == account).unwrap_or(unused))
}

fn page_from(path: &Path, first: Account, count: usize) -> anyhow::Result<Vec<Usage>> {
    reach::ask_mount(path, &shoal_vfs::usage_xattr(first, count as u16))
}

/// Those that use anything or have a limit.
fn every_account(path: &Path) -> anyhow::Result<Vec<Usage>> {
    let (mut all, mut first) = (Vec::new(), Some(Account::User(0)));
    while let Some(from) = first {
        let mut page = page_from(path, from, PAGE_ACCOUNTS)?;
        first = (page.len() == PAGE_ACCOUNTS).then(|| page.remove(PAGE_ACCOUNTS - 1).account);
        all.extend(page);
    }
    all.retain(|usage| {
        usage.used != Amount::ZERO
            || usage.limit != Amount::UNLIMITED && !usage.account.holds_defaults()
    });
    all.sort_by_key(|usage| (-usage.used.bytes, -usage.used.inodes));
    Ok(all)
}

fn unless_unlimited(limit: i64) -> Option<i64> {
    (limit < i64::MAX).then_some(limit)
}

impl SoftLimit {
    fn new(rule: Rule, used: i64) -> Self {
        let left = match rule.grace {
            // The quota master has yet to notice.
            Grace::Unused => rule.grace_time.as_secs(),
            Grace::Since(since) => {
                let now = Timestamp::from(SystemTime::now());
                (since + rule.grace_time).seconds.saturating_sub(now.seconds).max(1).unsigned_abs()
            }
            Grace::Expired => 0,
        };
        Self {
            soft_limit: unless_unlimited(rule.soft),
            grace_time_s: Some(rule.grace_time.as_secs()),
            grace_left_s: (used > rule.soft).then_some(left),
            is_default: rule.is_default,
        }
    }
}

/// With no space, so that it stays one column.
fn span(seconds: u64) -> String {
    let units = [(604_800, 'w'), (86_400, 'd'), (3600, 'h'), (60, 'm'), (1, 's')];
    let parts = units.into_iter().scan(seconds, |rest, (unit, sign)| {
        let count = *rest / unit;
        *rest %= unit;
        Some((count > 0).then(|| format!("{count}{sign}")))
    });
    if seconds == 0 { "none".into() } else { parts.flatten().collect() }
}

impl Row {
    /// An id 0 comes with its kind's defaults, which do not hold for it.
    fn new(Usage { account, used, limit, policy }: Usage, shows_defaults: bool) -> Self {
        let (limit, policy) = match policy {
            _ if account.holds_defaults() && !shows_defaults => (Amount::UNLIMITED, None),
            Some(policy) => (policy.0.map(|rule| rule.hard).into(), Some(policy)),
            None => (limit, None),
        };
        let [byte_policy, inode_policy] = [0, 1].map(|part| {
            policy.map(|it| SoftLimit::new(it.0[part], used.parts()[part])).unwrap_or_default()
        });
        let name = match account {
            _ if shows_defaults => Some("default".into()),
            Account::User(uid) => User::from_uid(uid.into()).ok().flatten().map(|it| it.name),
            Account::Group(gid) => Group::from_gid(gid.into()).ok().flatten().map(|it| it.name),
            Account::Project(_) => None,
        };
        let [byte_limit, inode_limit] = limit.parts().map(unless_unlimited);
        let Amount { bytes, inodes } = used;
        Self {
            kind: account.kind(),
            id: account.id(),
            name,
            bytes,
            byte_limit,
            inodes,
            inode_limit,
            byte_policy,
            inode_policy,
        }
    }
}

/// The columns are those of `lfs quota`, which scripts read.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let size = |bytes: i64| match self.has_units {
            true => ByteSize(bytes.unsigned_abs()).display().iec_short().to_string(),
            false => bytes.unsigned_abs().div_ceil(1024).to_string(),
        };
        let columns = |show: &dyn Fn(i64) -> String, used, hard: Option<i64>, soft: &SoftLimit| {
            let is_reached = hard.is_some_and(|it| used >= it) || soft.grace_left_s.is_some();
            [
                show(used) + if is_reached { "*" } else { "" },
                soft.soft_limit.map_or("0".into(), show),
                show(hard.unwrap_or(0)),
                soft.grace_left_s.map_or("-".into(), span),
            ]
        };
        let cells = |first: String, row: &Row| {
            let [a, b, c, d] = columns(&size, row.bytes, row.byte_limit, &row.byte_policy);
            let [e, f, g, h] =
                columns(&|it| it.to_string(), row.inodes, row.inode_limit, &row.inode_policy);
            [first, a, b, c, d, e, f, g, h]
        };
        if let ([row], true) = (&self.quotas[..], self.shows_times) {
            let [bytes, inodes] =
                [&row.byte_policy, &row.inode_policy].map(|it| span(it.grace_time_s.unwrap_or(0)));
            return writeln!(f, "Block grace time: {bytes}; Inode grace time: {inodes}");
        }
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
