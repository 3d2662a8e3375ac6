pub mod criteria;
mod format;

use std::io::{self, BufWriter, IsTerminal, Seek, Write};
use std::os::unix::ffi::OsStrExt;

use anyhow::ensure;
use futures_util::StreamExt;
use serde::Serialize;
use shoal_proto::Timestamp;
use shoal_proto::pool::PoolName;
use shoal_scan::Storage;
use tempfile::SpooledTempFile;

use self::criteria::Criteria;
use self::format::{Format, Names};
use crate::output::{Output, printed, progress_to};
use crate::reach::Place;
use crate::tree::{self, Facts, Found, Held, Item, Options};

/// Search a tree with your own rights, by a scan on the metadata servers.
///
/// Paths come in no particular order. As with `lfs find`, an option may have one dash or two.
/// A path is printed if it passes every test. `!` before one turns it round; +N is more than N, and -N less.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    place: Place,
    #[command(flatten)]
    criteria: Criteria,
    /// Go at most this many levels below PATH.
    #[arg(short = 'D', long, value_name = "N", default_value_t = u32::MAX, hide_default_value = true)]
    maxdepth: u32,
    /// Print nothing that is fewer levels below PATH.
    #[arg(long, value_name = "N", default_value_t = 0, hide_default_value = true)]
    mindepth: u32,
    /// Print this for each file, as GNU find does.
    ///
    /// %p path, %P path below PATH, %f name, %h directory, %H PATH, %d depth, %y type, %l a symlink's target, %i inode,
    /// %n links, %s bytes, %b blocks, %k KiB, %m and %M mode, %u and %U owner, %g and %G group. %a, %c and %t are the
    /// times, and %A, %C and %T take @, + or a letter of strftime's. As in lfs find, %LP is the project, %Lp the pool,
    /// %Lc the stripe count and %LS the stripe size.
    #[arg(long, value_name = "FORMAT", value_parser = Format::parse, allow_hyphen_values = true)]
    #[arg(conflicts_with_all = ["json", "print0"])]
    printf: Option<Format>,
    /// End each path with a newline, as is the default.
    #[arg(long, conflicts_with_all = ["json", "print0", "printf"])]
    print: bool,
    /// End each path with NUL, for `xargs -0`.
    #[arg(short = '0', long, conflicts_with = "json")]
    print0: bool,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal find /scratch --name '*.nc' --size +1G
  shoal find /scratch -type f -mmin -30 ! -user root
  shoal find /scratch -newerct 2027-01-09 -projid 17 -printf %i,%s,%C@,%p\\\\n";

const PATHS_IN_MEMORY: usize = 64 << 20;

pub fn run(args: Args) -> anyhow::Result<()> {
    criteria::adopt_locale();
    let with_facts = args.criteria.need_facts()
        || args.output.json
        || args.printf.as_ref().is_some_and(Format::needs_facts);
    let options = Options { levels: args.maxdepth, with_facts };
    let (unread, untold) = tree::search(&args.place, options, async |top, mut listings, tree| {
        let (mut printer, mut unread, mut untold) = (Printer::new(&args)?, 0, 0);
        // Paths on a terminal show by themselves that the search goes on.
        let size = || tree.and_then(Held::known_size);
        let shown = (!io::stdout().is_terminal()).then(|| progress_to(size(), "names"));
        let mut meet = |item: &Item, depth: u32| {
            let found = Found { item, tree };
            let mut line = || match depth >= args.mindepth && args.criteria.admit(&found)? {
                true => printer.render(&found).map(Some),
                false => Ok(None),
            };
            match line() {
                Ok(Some(line)) => return printed(printer.print(item, &line)),
                Ok(None) => {}
                Err(error) => {
                    untold += 1;
                    tree::complain(item, &io::Error::other(error));
                }
            }
            Ok(())
        };
        meet(top, 0)?;
        while let Some(listing) = listings.next().await {
            let (depth, children) = (listing.depth + 1, tree::children_or_complain(listing));
            unread += u64::from(children.is_none());
            let children = children.unwrap_or_default();
            shown.iter().for_each(|shown| shown.inc(children.len() as u64));
            children.iter().try_for_each(|item| meet(item, depth))?;
        }
        printed(printer.finish())?;
        Ok((unread, untold))
    })?;
    ensure!(unread == 0, "{unread} directories could not be read");
    ensure!(untold == 0, "the attributes of {untold} files could not be read");
    Ok(())
}

/// One element of `"files"`. Times are in nanoseconds since 1970.
#[derive(Serialize)]
struct Attributes {
    path: String,
    /// Only for a path that is no UTF-8, and so is not exact in `path`.
    #[serde(skip_serializing_if = "Option::is_none")]
    path_hex: Option<String>,
    r#type: char,
    inode: u64,
    size: u64,
    blocks: u64,
    links: u32,
    mode: u16,
    uid: u32,
    gid: u32,
    atime_ns: i128,
    mtime_ns: i128,
    ctime_ns: i128,
    /// Null, as is the next, if the mount would not tell it.
    project: Option<u32>,
    pool: Option<PoolName>,
}

impl Attributes {
    fn of(found: &Found) -> io::Result<Self> {
        let Facts { size, links, uid, gid, accessed, modified, changed, .. } = found.facts();
        let (Storage { mode, blocks }, placement) = (found.storage()?, found.placement().ok());
        let nanos = |it: Timestamp| i128::from(it.seconds) * 1_000_000_000 + i128::from(it.nanos);
        let path = found.item.path();
        Ok(Self {
            path_hex: path.to_str().is_none().then(|| hex::encode(path.as_os_str().as_bytes())),
            path: path.to_string_lossy().into(),
            r#type: format::letter_of(found.item.entry.kind),
            inode: found.item.entry.file.0,
            size,
            blocks,
            links,
            mode,
            uid,
            gid,
            atime_ns: nanos(accessed),
            mtime_ns: nanos(modified),
            ctime_ns: nanos(changed),
            project: placement.map(|it| it.project),
            pool: placement.map(|it| it.layout.pool),
        })
    }
}

/// Prints each file as it comes, in JSON too.
struct Printer {
    out: BufWriter<io::Stdout>,
    /// `None` for JSON.
    format: Option<Format>,
    names: Names,
    /// The list that follows `"files"`.
    paths: BufWriter<SpooledTempFile>,
    is_first: bool,
}

impl Printer {
    fn new(args: &Args) -> anyhow::Result<Self> {
        let mut out = BufWriter::new(io::stdout());
        if args.output.json {
            out.write_all(br#"{"files":["#)?;
        }
        let plain = Format::parse(if args.print0 { r"%p\0" } else { r"%p\n" })?;
        let format = (!args.output.json).then(|| args.printf.clone().unwrap_or(plain));
        let paths = BufWriter::new(SpooledTempFile::new(PATHS_IN_MEMORY));
        Ok(Self { out, format, names: Names::new(), paths, is_first: true })
    }

    fn render(&mut self, found: &Found) -> anyhow::Result<Vec<u8>> {
        match &self.format {
            Some(format) => format.render(found, &mut self.names),
            None => Ok(serde_json::to_vec(&Attributes::of(found)?)?),
        }
    }

    fn print(&mut self, item: &Item, rendered: &[u8]) -> io::Result<()> {
        if self.format.is_none() {
            if !std::mem::take(&mut self.is_first) {
                self.out.write_all(b",").and(self.paths.write_all(b","))?;
            }
            serde_json::to_writer(&mut self.paths, &item.path().to_string_lossy())?;
        }
        self.out.write_all(rendered)
    }

    fn finish(mut self) -> io::Result<()> {
        if self.format.is_none() {
            self.out.write_all(br#"],"paths":["#)?;
            self.paths.rewind()?;
            io::copy(self.paths.get_mut(), &mut self.out)?;
            self.out.write_all(b"]}\n")?;
        }
        self.out.flush()
    }
}
