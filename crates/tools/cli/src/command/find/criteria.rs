//! What a search asks of each path.

use std::cmp::Ordering;
use std::ffi::{CStr, CString};
use std::os::unix::ffi::OsStrExt;
use std::time::SystemTime;

use anyhow::{Context, bail};
use clap::{Arg, ArgAction, ArgMatches, Command};
use nix::libc;
use nix::unistd::{Group, User};
use shoal_proto::{Kind, Timestamp};

use crate::tree::{Facts, Item};

/// A test's option with this before it is the opposite. `! -name` on the command line stands for it.
pub const NOT: &str = "not-";

const MINUTE_S: i64 = 60;
const DAY_S: i64 = 86_400;
const ACCESSED: Clock = |facts| facts.accessed;
const MODIFIED: Clock = |facts| facts.modified;
const CHANGED: Clock = |facts| facts.changed;

type Clock = fn(&Facts) -> Timestamp;
type Parse = fn(&str) -> anyhow::Result<Test>;

/// Each option's names, value and help.
#[rustfmt::skip]
const OPTIONS: [(&str, Option<char>, &str, &str, Parse); 13] = [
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
];

/// Each test, and whether it is to pass.
pub struct Criteria(Vec<(Test, bool)>);

#[derive(Clone)]
enum Test {
    Name(CString),
    Kind(Kind),
    Size(Bound),
    Age { clock: Clock, unit_s: i64, bound: Bound },
    Uid(u32),
    Gid(u32),
}

#[derive(Clone, Copy)]
struct Bound(Ordering, u64);

impl Criteria {
    pub fn need_facts(&self) -> bool {
        self.0.iter().any(|(test, _)| !matches!(test, Test::Name(_) | Test::Kind(_)))
    }

    pub fn admit(&self, item: &Item) -> bool {
        self.0.iter().all(|(test, wanted)| test.passes(item) == *wanted)
    }
}

impl Test {
    fn passes(&self, Item { name, entry, facts, .. }: &Item) -> bool {
        let facts = || facts.expect("facts are fetched if a test needs them");
        match self {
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
        }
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

fn user(text: &str) -> anyhow::Result<Test> {
    let named = User::from_name(text)?.map(|user| user.uid.as_raw());
    named.or(text.parse().ok()).map(Test::Uid).context("no such user")
}

fn group(text: &str) -> anyhow::Result<Test> {
    let named = Group::from_name(text)?.map(|group| group.gid.as_raw());
    named.or(text.parse().ok()).map(Test::Gid).context("no such group")
}

impl clap::Args for Criteria {
    fn augment_args(command: Command) -> Command {
        command.args(OPTIONS.into_iter().flat_map(|(long, short, value, help, parse)| {
            let option = |long: String| {
                let option = Arg::new(&long).long(long).value_name(value).value_parser(parse);
                option.action(ArgAction::Append).allow_hyphen_values(true)
            };
            [option(long.into()).short(short).help(help), option(format!("{NOT}{long}")).hide(true)]
        }))
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl clap::FromArgMatches for Criteria {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let given = |(long, wanted): (String, bool)| {
            matches
                .get_many::<Test>(&long)
                .into_iter()
                .flatten()
                .map(move |it| (it.clone(), wanted))
        };
        let options =
            OPTIONS.iter().flat_map(|it| [(it.0.into(), true), ([NOT, it.0].concat(), false)]);
        Ok(Self(options.flat_map(given).collect()))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|parsed| *self = parsed)
    }
}
