mod source;

use std::cmp::Ordering;
use std::io::{self, BufWriter, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, bail, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use shoal_config::ClientConfig;
use shoal_mounts::Located;
use shoal_proto::Kind;

use self::source::{Facts, Item, Mount, Servers, Source};
use crate::output::{Output, printed};
use crate::reach::{self, Place};

/// Search a tree, many directories at a time, by asking the servers directly.
///
/// Paths come in no particular order. For a user who may not read the client's key, it goes through
/// the mount instead. As with `lfs find`, an option may have one dash or two.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    place: Place,
    #[command(flatten)]
    tests: Tests,
    /// Go at most this many levels below PATH.
    #[arg(short = 'D', long, value_name = "N", default_value_t = u32::MAX, hide_default_value = true)]
    maxdepth: u32,
    /// End each path with NUL, for `xargs -0`.
    #[arg(short = '0', long, conflicts_with = "json")]
    print0: bool,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal find /scratch --name '*.nc' --size +1G
  shoal find /scratch -type f -atime +60 -print0 | xargs -0 rm";

const DIRECTORIES_AT_ONCE: usize = 64;
const DAY_S: u64 = 86_400;

/// A path is printed if it passes all that are given. +N is more than N, and -N less.
#[derive(clap::Args)]
struct Tests {
    /// The last part of its path matches this shell pattern.
    #[arg(short, long, value_name = "PATTERN")]
    name: Option<glob::Pattern>,
    /// It is a file (f), a directory (d) or a symlink (l).
    #[arg(short = 't', long = "type", value_parser = kind)]
    kind: Option<Kind>,
    /// Its size in bytes, or in k, M, G or T.
    #[arg(short, long, value_name = "[+-]N", value_parser = bound, allow_hyphen_values = true)]
    size: Option<Bound>,
    /// The whole days since it was modified.
    #[arg(short = 'M', long, value_name = "[+-]N", value_parser = bound, allow_hyphen_values = true)]
    mtime: Option<Bound>,
    /// The whole days since it was read.
    #[arg(short = 'A', long, value_name = "[+-]N", value_parser = bound, allow_hyphen_values = true)]
    atime: Option<Bound>,
    /// Its owner's number.
    #[arg(short, long)]
    uid: Option<u32>,
}

#[derive(Clone, Copy)]
struct Bound(Ordering, u64);

fn kind(letter: &str) -> anyhow::Result<Kind> {
    Ok(match letter {
        "f" => Kind::File,
        "d" => Kind::Directory,
        "l" => Kind::Symlink,
        _ => bail!("use f, d or l"),
    })
}

fn bound(text: &str) -> anyhow::Result<Bound> {
    let (side, number) = match text.split_at_checked(1) {
        Some(("+", number)) => (Ordering::Greater, number),
        Some(("-", number)) => (Ordering::Less, number),
        _ => (Ordering::Equal, text),
    };
    Ok(Bound(side, crate::size::parse(number)?))
}

impl Tests {
    fn need_facts(&self) -> bool {
        self.size.is_some() || self.mtime.is_some() || self.atime.is_some() || self.uid.is_some()
    }

    fn pass(&self, Item { path, entry, facts }: &Item) -> bool {
        let name = path.file_name().unwrap_or(path.as_os_str());
        self.kind.is_none_or(|wanted| wanted == entry.kind)
            && self.name.as_ref().is_none_or(|pattern| pattern.matches(&name.to_string_lossy()))
            && facts.is_none_or(|facts| self.pass_facts(facts))
    }

    fn pass_facts(&self, facts: Facts) -> bool {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let days_since = |seconds| now.saturating_sub_signed(seconds) / DAY_S;
        let is_within = |bound: Option<Bound>, value: u64| {
            bound.is_none_or(|Bound(side, limit)| value.cmp(&limit) == side)
        };
        is_within(self.size, facts.size)
            && is_within(self.mtime, days_since(facts.modified_s))
            && is_within(self.atime, days_since(facts.accessed_s))
            && self.uid.is_none_or(|uid| uid == facts.uid)
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (mut out, mut paths) = (BufWriter::new(io::stdout().lock()), Vec::new());
    let end = if args.print0 { b"\0" } else { b"\n" };
    let unread = args.search(|path| {
        if args.output.json {
            paths.push(path.to_string_lossy().into_owned());
            return Ok(());
        }
        printed(out.write_all(path.as_os_str().as_bytes()).and_then(|()| out.write_all(end)))
    })?;
    printed(out.flush())?;
    if args.output.json {
        args.output.print(&serde_json::json!({ "paths": paths }))?;
    }
    ensure!(unread == 0, "{unread} directories could not be read");
    Ok(())
}

impl Args {
    /// Returns how many directories could not be read.
    fn search(&self, print: impl FnMut(&Path) -> anyhow::Result<()>) -> anyhow::Result<usize> {
        let Place { path: shown, config } = &self.place;
        let start = match config.clone() {
            Some(config) => Located { config, path: shown.clone() },
            None => reach::locate(shown)?,
        };
        let has_key = || ClientConfig::load(&start.config).is_ok_and(|it| it.keys().is_ok());
        if config.is_none() && !has_key() {
            return reach::block_on(self.walk(&Mount, Mount::item(shown)?, print));
        }
        reach::with_client(&start.config, async |client, caller| {
            let servers = Servers { client, caller };
            let top = servers.item(&start.path, shown).await;
            self.walk(&servers, top.with_context(|| shown.display().to_string())?, print).await
        })
    }

    async fn walk(
        &self,
        source: &impl Source,
        top: Item,
        mut print: impl FnMut(&Path) -> anyhow::Result<()>,
    ) -> anyhow::Result<usize> {
        let read = async |dir: Item, depth: u32| {
            (source.children(&dir, self.tests.need_facts()).await, dir.path, depth + 1)
        };
        let (mut met, mut depth, mut unread) = (vec![top], 0, 0);
        let (mut waiting, mut reading) = (Vec::new(), FuturesUnordered::new());
        loop {
            for item in met {
                if self.tests.pass(&item) {
                    print(&item.path)?;
                }
                if item.entry.kind == Kind::Directory && depth < self.maxdepth {
                    waiting.push((item, depth));
                }
            }
            while reading.len() < DIRECTORIES_AT_ONCE
                && let Some((dir, depth)) = waiting.pop()
            {
                reading.push(read(dir, depth));
            }
            let Some((children, dir, below)) = reading.next().await else { return Ok(unread) };
            if let Err(error) = &children {
                eprintln!("shoal: {}: {error}", dir.display());
                unread += 1;
            }
            (met, depth) = (children.unwrap_or_default(), below);
        }
    }
}
