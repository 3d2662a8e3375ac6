use std::cmp::Ordering;
use std::ffi::OsStr;
use std::io::{self, BufWriter, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{bail, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use shoal_client::Client;
use shoal_mounts::Located;
use shoal_proto::meta::Listed;
use shoal_proto::{Attr, Caller, Errno, FileId, Kind};

use crate::output::{Output, printed};
use crate::reach::{self, Place};

/// Search a tree, many directories at a time, by asking the servers directly.
///
/// Paths come in no particular order. It takes the client's key, which usually means root.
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
  shoal find /scratch --type f --atime +60 --print0 | xargs -0 rm";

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
    fn need_attrs(&self) -> bool {
        self.size.is_some() || self.mtime.is_some() || self.atime.is_some() || self.uid.is_some()
    }

    fn pass_name(&self, name: &OsStr, kind: Kind) -> bool {
        self.kind.is_none_or(|wanted| wanted == kind)
            && self.name.as_ref().is_none_or(|pattern| pattern.matches(&name.to_string_lossy()))
    }

    fn pass_attr(&self, attr: &Attr) -> bool {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let days_since = |seconds| now.saturating_sub_signed(seconds) / DAY_S;
        let is_within = |bound: Option<Bound>, value: u64| {
            bound.is_none_or(|Bound(side, limit)| value.cmp(&limit) == side)
        };
        is_within(self.size, attr.size)
            && is_within(self.mtime, days_since(attr.modified.seconds))
            && is_within(self.atime, days_since(attr.accessed.seconds))
            && self.uid.is_none_or(|uid| uid == attr.access.uid)
    }
}

struct Search<'a> {
    client: &'a Client,
    caller: &'a Caller,
    args: &'a Args,
}

struct Directory {
    file: FileId,
    path: PathBuf,
    depth: u32,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Place { path, config } = &args.place;
    let start = match config.clone() {
        Some(config) => Located { config, path: path.clone() },
        None => reach::locate(path)?,
    };
    let (mut out, mut paths) = (BufWriter::new(io::stdout().lock()), Vec::new());
    let print = |path: PathBuf| {
        if args.output.json {
            paths.push(path.to_string_lossy().into_owned());
            return Ok(());
        }
        let end = if args.print0 { b"\0" } else { b"\n" };
        printed(out.write_all(path.as_os_str().as_bytes()).and_then(|()| out.write_all(end)))
    };
    let unread = reach::with_client(&start.config, async |client, caller| {
        let file = reach::directory(client, caller, &start.path).await?;
        Search { client, caller, args: &args }.run(file, print).await
    })?;
    printed(out.flush())?;
    if args.output.json {
        args.output.print(&serde_json::json!({ "paths": paths }))?;
    }
    ensure!(unread == 0, "{unread} directories could not be read");
    Ok(())
}

impl Search<'_> {
    /// Returns how many directories could not be read.
    async fn run(
        &self,
        file: FileId,
        mut print: impl FnMut(PathBuf) -> anyhow::Result<()>,
    ) -> anyhow::Result<usize> {
        let path = self.args.place.path.clone();
        let name = path.file_name().unwrap_or(path.as_os_str());
        if self.passes(name, Kind::Directory, file, None).await? {
            print(path.clone())?;
        }
        let mut waiting = vec![Directory { file, path, depth: 0 }];
        let (mut reading, mut unread) = (FuturesUnordered::new(), 0);
        loop {
            while reading.len() < DIRECTORIES_AT_ONCE
                && let Some(dir) = waiting.pop()
            {
                if dir.depth < self.args.maxdepth {
                    reading.push(async move { (self.read(&dir).await, dir.path) });
                }
            }
            match reading.next().await {
                Some((Ok((found, children)), _)) => {
                    found.into_iter().try_for_each(&mut print)?;
                    waiting.extend(children);
                }
                // It has been removed since its parent was read.
                Some((Err(Errno::NotFound), _)) => {}
                Some((Err(errno), path)) => {
                    eprintln!("shoal: {}: {errno}", path.display());
                    unread += 1;
                }
                None => return Ok(unread),
            }
        }
    }

    /// The paths in `dir` that pass, and its subdirectories.
    async fn read(&self, dir: &Directory) -> Result<(Vec<PathBuf>, Vec<Directory>), Errno> {
        let names = self.client.list_all(self.caller, dir.file, self.args.tests.need_attrs());
        let (mut found, mut children) = (Vec::new(), Vec::new());
        for Listed { name, entry, attr } in names.await? {
            let name = OsStr::from_bytes(name.as_bytes());
            if self.passes(name, entry.kind, entry.file, attr).await? {
                found.push(dir.path.join(name));
            }
            if entry.kind == Kind::Directory {
                let (path, depth) = (dir.path.join(name), dir.depth + 1);
                children.push(Directory { file: entry.file, path, depth });
            }
        }
        Ok((found, children))
    }

    async fn passes(
        &self,
        name: &OsStr,
        kind: Kind,
        file: FileId,
        listed: Option<Attr>,
    ) -> Result<bool, Errno> {
        let tests = &self.args.tests;
        match (tests.pass_name(name, kind), listed) {
            (false, _) => Ok(false),
            _ if !tests.need_attrs() => Ok(true),
            (true, Some(attr)) => Ok(tests.pass_attr(&attr)),
            (true, None) => match self.client.stat(self.caller, file).await {
                Err(Errno::Stale | Errno::NotFound) => Ok(false),
                attr => Ok(tests.pass_attr(&attr?)),
            },
        }
    }
}
