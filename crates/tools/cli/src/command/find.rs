pub mod criteria;

use std::io::{self, BufWriter, IsTerminal, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use anyhow::ensure;
use futures_util::StreamExt;

use self::criteria::Criteria;
use crate::output::{Output, printed, progress_to};
use crate::reach::Place;
use crate::tree::{self, Item, Options};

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
    /// End each path with NUL, for `xargs -0`.
    #[arg(short = '0', long, conflicts_with = "json")]
    print0: bool,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal find /scratch --name '*.nc' --size +1G
  shoal find /scratch -type f -mmin -30 ! -user root";

pub fn run(args: Args) -> anyhow::Result<()> {
    criteria::adopt_locale();
    let options = Options { levels: args.maxdepth, with_facts: args.criteria.need_facts() };
    let unread = tree::search(&args.place, options, async |top, mut listings, size| {
        let (mut printer, mut unread) = (Printer::new(&args)?, 0);
        // Paths on a terminal show by themselves that the search goes on.
        let shown = (!io::stdout().is_terminal()).then(|| progress_to(size, "names"));
        let mut meet = |item: &Item| match args.criteria.admit(item) {
            true => printed(printer.print(&item.path())),
            false => Ok(()),
        };
        meet(top)?;
        while let Some(listing) = listings.next().await {
            let children = tree::children_or_complain(listing);
            unread += u64::from(children.is_none());
            let children = children.unwrap_or_default();
            shown.iter().for_each(|shown| shown.inc(children.len() as u64));
            children.iter().try_for_each(|item| meet(item))?;
        }
        printed(printer.finish())?;
        Ok(unread)
    })?;
    ensure!(unread == 0, "{unread} directories could not be read");
    Ok(())
}

/// Prints each path as it comes, in JSON too.
struct Printer {
    out: BufWriter<io::Stdout>,
    /// What ends a path, unless it is in JSON.
    end: Option<u8>,
    is_first: bool,
}

impl Printer {
    fn new(args: &Args) -> io::Result<Self> {
        let mut out = BufWriter::new(io::stdout());
        if args.output.json {
            out.write_all(br#"{"paths":["#)?;
        }
        let end = (!args.output.json).then_some(if args.print0 { b'\0' } else { b'\n' });
        Ok(Self { out, end, is_first: true })
    }

    fn print(&mut self, path: &Path) -> io::Result<()> {
        if let Some(end) = self.end {
            self.out.write_all(path.as_os_str().as_bytes())?;
            return self.out.write_all(&[end]);
        }
        if !std::mem::take(&mut self.is_first) {
            self.out.write_all(b",")?;
        }
        Ok(serde_json::to_writer(&mut self.out, &path.to_string_lossy())?)
    }

    fn finish(mut self) -> io::Result<()> {
        if self.end.is_none() {
            self.out.write_all(b"]}\n")?;
        }
        self.out.flush()
    }
}
