//! What a search asks of each path.

use std::cmp::Ordering;
use std::ffi::{CStr, CString};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::time::SystemTime;

use anyhow::{Context, bail};
use clap::{Arg, ArgAction, ArgMatches, Command};
use nix::libc;
use nix::unistd::{Group, User};
use shoal_proto::pool::PoolName;
use shoal_proto::{Kind, Timestamp};

use crate::tree::{Facts, Found, Item, facts_of};

/// A test's option with this before it is the opposite. `! -name` on the command line stands for it.
pub const NOT: &str = "not-";

const MINUTE_S: i64 = 60;
const DAY_S: i64 = 86_400;
const ACCESSED: Clock = |facts| facts.accessed;
const MODIFIED: Clock = |facts| facts.modified;
const CHANGED: Clock = |facts| facts.changed;

type Clock = fn(&Facts) -> Timestamp;
type Parse = fn(&str) -> anyhow::Result<Test>;
/// An option's names, value and help.
type Spelling = (&'static str, Option<char>, &'static str, &'static str, Parse);

#[rustfmt::skip]
const OPTIONS: [Spelling; 32] = [
    ("name", Some('n'), "PATTERN", "The last part of its path matches this shell pattern", |it| Ok(Test::Name(CString::new(it)?))),
    ("type", Some('t'), "f|d|l", "It is a file, a directory or a symlink", kind),
    ("size", Some('s'), "[+-]N", "Its size in bytes, or in k, M, G or T", |it| bound(it, crate::size::parse).map(Test::Size)),
    ("atime", Some('A'), "[+-]N", "The whole days since it was read", |it| age(it, ACCESSED, DAY_S)),
    ("mtime", Some('M'), "[+-]N", "The whole days since it was modified", |it| age(it, MODIFIED, DAY_S)),
    ("ctime", Some('C'), "[+-]N", "The whole days since it was changed", |it| age(it, CHANGED, DAY_S)),
    ("amin", None, "[+-]N", "As --atime, in minutes", |it| age(it, ACCESSED, MINUTE_S)),
    ("mmin", None, "[+-]N", "As --mtime, in minutes", |it| age(it, MODIFIED, MINUTE_S)),
    ("cmin", None, "[+-]N", "As --ctime, in minutes", |it| age(it, CHANGED, MINUTE_S)),
    ("user", Some('U'), "USER", "Its owner's name or number", user),
    ("uid", Some('u'), "N", "Its owner's number", |it| Ok(Test::Uid(it.parse()?))),
    ("group", Some('G'), "GROUP", "Its group's name or number", group),
    ("gid", Some('g'), "N", "Its group's number", |it| Ok(Test::Gid(it.parse()?))),
    ("links", None, "[+-]N", "How many names it has", |it| bound(it, |it| Ok(it.parse()?)).map(Test::Links)),
    ("inum", None, "[+-]N", "Its inode's number", |it| bound(it, |it| Ok(it.parse()?)).map(Test::Inode)),
    ("projid", None, "N", "Its project's number", |it| Ok(Test::Project(it.parse()?))),
    ("pool", None, "POOL", "Its layout names this pool, which may be `default`", |it| Ok(Test::Pool(it.parse()?))),
    ("newer", None, "FILE", "It was modified after FILE was. In -newerXY, X and Y are a, c or m for each one's time, \
        and with Y = t the value is a time such as '2027-01-09 18:00', yesterday or @1799000000", |it| newer(it, MODIFIED, Some(MODIFIED))),
    ("anewer", None, "FILE", "It was read after FILE was modified", |it| newer(it, ACCESSED, Some(MODIFIED))),
    ("cnewer", None, "FILE", "It was changed after FILE was modified", |it| newer(it, CHANGED, Some(MODIFIED))),
    ("neweraa", None, "FILE", "", |it| newer(it, ACCESSED, Some(ACCESSED))),
    ("newerac", None, "FILE", "", |it| newer(it, ACCESSED, Some(CHANGED))),
    ("neweram", None, "FILE", "", |it| newer(it, ACCESSED, Some(MODIFIED))),
    ("newerat", None, "TIME", "", |it| newer(it, ACCESSED, None)),
    ("newerca", None, "FILE", "", |it| newer(it, CHANGED, Some(ACCESSED))),
    ("newercc", None, "FILE", "", |it| newer(it, CHANGED, Some(CHANGED))),
    ("newercm", None, "FILE", "", |it| newer(it, CHANGED, Some(MODIFIED))),
    ("newerct", None, "TIME", "", |it| newer(it, CHANGED, None)),
    ("newerma", None, "FILE", "", |it| newer(it, MODIFIED, Some(ACCESSED))),
    ("newermc", None, "FILE", "", |it| newer(it, MODIFIED, Some(CHANGED))),
    ("newermm", None, "FILE", "", |it| newer(it, MODIFIED, Some(MODIFIED))),
    ("newermt", None, "TIME", "", |it| newer(it, MODIFIED, None)),
];

/// Each test, and whether it is to pass. A command whose own `--pool` names a target has no test of that name.
pub struct Criteria<const HAS_POOL: bool = true>(Vec<(Test, bool)>);

#[derive(Clone)]
enum Test {
    Name(CString),
    Kind(Kind),
    Size(Bound),
    Age { clock: Clock, unit_s: i64, bound: Bound },
    Uid(u32),
    Gid(u32),
    Links(Bound),
    Inode(Bound),
    Project(u32),
    Pool(PoolName),
    Newer(Clock, Timestamp),
}

#[derive(Clone, Copy)]
struct Bound(Ordering, u64);

impl<const HAS_POOL: bool> Criteria<HAS_POOL> {
    fn options() -> impl Iterator<Item = Spelling> {
        OPTIONS.into_iter().filter(|it| HAS_POOL || it.0 != "pool")
    }

    pub fn need_facts(&self) -> bool {
        self.0
            .iter()
            .any(|(test, _)| !matches!(test, Test::Name(_) | Test::Kind(_) | Test::Inode(_)))
    }

    pub fn admit(&self, found: &Found) -> io::Result<bool> {
        self.0
            .iter()
            .try_fold(true, |all, (test, wanted)| Ok(all && test.passes(found)? == *wanted))
    }
}

impl Test {
    fn passes(&self, found: &Found) -> io::Result<bool> {
        let (Item { name, entry, .. }, facts) = (found.item, || found.facts());
        Ok(match self {
            Self::Name(pattern) => {
                let last = name.as_bytes().rsplit(|&byte| byte == b'/').find(|it| !it.is_empty());
                CString::new(last.unwrap_or(b"/")).is_ok_and(|last| matches(pattern, &last))
            }
            Self::Kind(kind) => entry.kind == *kind,
            Self::Size(Bound(side, limit)) => facts().size.cmp(limit) == *side,
            Self::Age { clock, unit_s, bound: Bound(side, limit) } => {
                let now = Timestamp::from(SystemTime::now()).seconds;
                let age_s = now.saturating_sub(clock(&facts()).seconds).max(0);
                // As in GNU find, `-mmin +1` is over one minute, and `-mtime +1` two days or more.
                let is_rounded_up = *unit_s == MINUTE_S && side.is_ge();
                ((age_s / unit_s) as u64 + u64::from(is_rounded_up)).cmp(limit) == *side
            }
            Self::Uid(uid) => facts().uid == *uid,
            Self::Gid(gid) => facts().gid == *gid,
            Self::Links(Bound(side, limit)) => u64::from(facts().links).cmp(limit) == *side,
            Self::Inode(Bound(side, limit)) => entry.file.0.cmp(limit) == *side,
            Self::Project(project) => found.placement()?.project == *project,
            Self::Pool(pool) => {
                let layout = found.placement()?.layout;
                layout.pool == *pool || layout.first_bytes > 0 && layout.first_pool == *pool
            }
            Self::Newer(clock, than) => clock(&facts()) > *than,
        })
    }
}

/// Has patterns tell characters and ranges as the user's other programs do. Call it before any thread
/// is started.
pub fn adopt_locale() {
    for category in [libc::LC_CTYPE, libc::LC_COLLATE] {
        // SAFETY: no other thread uses the locale yet.
        unsafe { libc::setlocale(category, c"".as_ptr()) };
    }
}

fn matches(pattern: &CStr, name: &CStr) -> bool {
    // SAFETY: both are C strings.
    unsafe { libc::fnmatch(pattern.as_ptr(), name.as_ptr(), 0) == 0 }
}

fn kind(letter: &str) -> anyhow::Result<Test> {
    Ok(Test::Kind(match letter {
        "f" => Kind::File,
        "d" => Kind::Directory,
        "l" => Kind::Symlink,
        _ => bail!("use f, d or l"),
    }))
}

fn bound(text: &str, parse: impl Fn(&str) -> anyhow::Result<u64>) -> anyhow::Result<Bound> {
    let (side, number) = match text.split_at_checked(1) {
        Some(("+", number)) => (Ordering::Greater, number),
        Some(("-", number)) => (Ordering::Less, number),
        _ => (Ordering::Equal, text),
    };
    Ok(Bound(side, parse(number)?))
}

fn age(text: &str, clock: Clock, unit_s: i64) -> anyhow::Result<Test> {
    let advice = |_| {
        anyhow::anyhow!("give a whole number with no unit: -mtime counts days, and -mmin minutes")
    };
    Ok(Test::Age { clock, unit_s, bound: bound(text, |number| number.parse().map_err(advice))? })
}

/// Without a clock for `text`, it is a time and no file.
fn newer(text: &str, own: Clock, other: Option<Clock>) -> anyhow::Result<Test> {
    let than = match other {
        Some(clock) => clock(&facts_of(&std::fs::symlink_metadata(text)?)),
        None => {
            // An empty one would be today's midnight, and is more likely a variable that was not set.
            let time =
                parse_datetime::parse_datetime(text).ok().filter(|_| !text.trim().is_empty());
            let time =
                time.context("give a time such as '2027-01-09 18:00', yesterday or @1799000000")?;
            Timestamp {
                seconds: time.unix_epoch_second(),
                nanos: time.subsec_nanosecond().try_into()?,
            }
        }
    };
    Ok(Test::Newer(own, than))
}

fn user(text: &str) -> anyhow::Result<Test> {
    let named = User::from_name(text)?.map(|user| user.uid.as_raw());
    named.or(text.parse().ok()).map(Test::Uid).context("no such user")
}

fn group(text: &str) -> anyhow::Result<Test> {
    let named = Group::from_name(text)?.map(|group| group.gid.as_raw());
    named.or(text.parse().ok()).map(Test::Gid).context("no such group")
}

impl<const HAS_POOL: bool> clap::Args for Criteria<HAS_POOL> {
    fn augment_args(command: Command) -> Command {
        command.args(Self::options().flat_map(|(long, short, value, help, parse)| {
            let option = |long: String| {
                let option = Arg::new(&long).long(long).value_name(value).value_parser(parse);
                option.action(ArgAction::Append).allow_hyphen_values(true)
            };
            [
                option(long.into()).short(short).help(help).hide(help.is_empty()),
                option(format!("{NOT}{long}")).hide(true),
            ]
        }))
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl<const HAS_POOL: bool> clap::FromArgMatches for Criteria<HAS_POOL> {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let given = |(long, wanted): (String, bool)| {
            matches
                .get_many::<Test>(&long)
                .into_iter()
                .flatten()
                .map(move |it| (it.clone(), wanted))
        };
        let options =
            Self::options().flat_map(|it| [(it.0.into(), true), ([NOT, it.0].concat(), false)]);
        Ok(Self(options.flat_map(given).collect()))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|parsed| *self = parsed)
    }
}
