use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::ensure;
use bytesize::ByteSize;
use futures_util::StreamExt;
use nix::unistd::User;
use serde::Serialize;
use shoal_proto::{FileId, Kind, Timestamp};

use crate::output::{Output, progress_to, table};
use crate::reach::Place;
use crate::tree::{self, Item, Options};

/// Sum up what is below a directory, by subdirectory, owner and age.
///
/// It counts what you may list. Bytes are the sum of the regular files' sizes, and a file with several
/// names counts once. Its age is the time since it was last read or modified.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    place: Place,
    /// Show the directories down to this many levels below PATH.
    #[arg(short, long, value_name = "N", default_value_t = 1)]
    depth: u32,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal du /scratch/ocean
  shoal du --depth 2 --json /scratch";

/// Where each class of age begins.
const AGES_IN_DAYS: [i64; 6] = [0, 1, 7, 30, 90, 365];
const DAY_S: i64 = 86_400;

#[derive(Clone, Copy, Default, Serialize)]
struct Usage {
    /// Regular ones.
    files: u64,
    directories: u64,
    /// Symlinks and special files.
    others: u64,
    bytes: u64,
}

#[derive(Default, Serialize)]
struct Report {
    #[serde(flatten)]
    total: Usage,
    /// What is below each.
    by_directory: BTreeMap<String, Usage>,
    /// By user id.
    by_owner: BTreeMap<u32, Usage>,
    /// By the least age in days.
    by_age: BTreeMap<i64, Usage>,
    /// Directories that could not be read.
    unread: u64,
}

struct Counter {
    report: Report,
    now: Timestamp,
    /// How many names have yet to come of each file that has been counted.
    linked: HashMap<FileId, u32>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (report, linked) = Default::default();
    let mut counter = Counter { report, linked, now: SystemTime::now().into() };
    let options = Options { levels: u32::MAX, with_facts: true };
    tree::search(&args.place, options, async |top, mut listings, held| {
        let size = held.and_then(tree::Held::known_size);
        if !top.is_directory() {
            counter.count(std::slice::from_ref(top));
        }
        let shown = progress_to(size, "names");
        while let Some(listing) = listings.next().await {
            let (dir, depth) = (listing.dir.clone(), listing.depth);
            let children = tree::children_or_complain(listing);
            counter.report.unread += u64::from(children.is_none());
            let children = children.unwrap_or_default();
            shown.inc(children.len() as u64);
            let usage = counter.count(&children);
            let above = dir.lineage().take(depth as usize);
            for dir in above.skip(depth.saturating_sub(args.depth) as usize) {
                counter.report.by_directory.entry(tree::escaped(dir)).or_default().add(usage);
            }
        }
        Ok(())
    })?;
    let report = counter.report;
    args.output.print(&report)?;
    ensure!(report.unread == 0, "{} directories could not be read", report.unread);
    Ok(())
}

impl Counter {
    /// Returns what these items have added to the total.
    fn count(&mut self, items: &[Arc<Item>]) -> Usage {
        let mut sum = Usage::default();
        for item in items {
            let facts = item.facts.expect("facts were asked for");
            let usage = match item.entry.kind {
                Kind::Directory => Usage { directories: 1, ..Usage::default() },
                _ if facts.links > 1 && self.is_counted(item.entry.file, facts.links) => continue,
                Kind::File => Usage { files: 1, bytes: facts.size, ..Usage::default() },
                _ => Usage { others: 1, ..Usage::default() },
            };
            let used = facts.accessed.max(facts.modified);
            let days = self.now.seconds.saturating_sub(used.seconds) / DAY_S;
            let age = AGES_IN_DAYS.into_iter().rfind(|least| *least <= days).unwrap_or(0);
            self.report.by_age.entry(age).or_default().add(usage);
            self.report.by_owner.entry(facts.uid).or_default().add(usage);
            sum.add(usage);
        }
        self.report.total.add(sum);
        sum
    }

    /// Notes one name of a file that has several.
    fn is_counted(&mut self, file: FileId, links: u32) -> bool {
        match self.linked.entry(file) {
            Entry::Vacant(first) => {
                first.insert(links - 1);
                return false;
            }
            Entry::Occupied(last) if *last.get() == 1 => _ = last.remove(),
            Entry::Occupied(mut left) => *left.get_mut() -= 1,
        }
        true
    }
}

impl Usage {
    fn add(&mut self, other: Self) {
        self.files += other.files;
        self.directories += other.directories;
        self.others += other.others;
        // Sixteen sparse files can be larger than that.
        self.bytes = self.bytes.saturating_add(other.bytes);
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let owner = |uid: u32| match User::from_uid(uid.into()) {
            Ok(Some(user)) => user.name,
            _ => uid.to_string(),
        };
        let age = |least: i64| match AGES_IN_DAYS.into_iter().find(|next| *next > least) {
            Some(next) => format!("{least}d to {next}d"),
            None => format!("over {least}d"),
        };
        let directories = self.by_directory.iter().map(|(path, usage)| (path.clone(), usage));
        let parts: [(_, Vec<_>); 3] = [
            ("DIRECTORY", directories.chain([("total".into(), &self.total)]).collect()),
            ("OWNER", self.by_owner.iter().map(|(uid, usage)| (owner(*uid), usage)).collect()),
            ("UNUSED FOR", self.by_age.iter().map(|(days, usage)| (age(*days), usage)).collect()),
        ];
        parts.into_iter().try_for_each(|(heading, rows)| {
            let rows = rows.into_iter().map(|(label, Usage { files, directories, bytes, .. })| {
                [ByteSize(*bytes).to_string(), files.to_string(), directories.to_string(), label]
            });
            writeln!(f, "{}\n", table(["BYTES", "FILES", "DIRECTORIES", heading], rows))
        })
    }
}
