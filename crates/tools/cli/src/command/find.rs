pub mod criteria;

use std::io::{self, BufWriter, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, ensure};
use futures_util::StreamExt;

use self::criteria::Criteria;
use crate::output::{Output, printed};
use crate::reach::{self, Place};
use crate::tree::{self, Held, Item, Servers, Source};

/// Search a tree, many directories at a time, by asking the servers directly.
///
/// Paths come in no particular order. For a user who may not read the client's key, it goes through
/// the mount instead. As with `lfs find`, an option may have one dash or two.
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
        let Place { path, config } = &self.place;
        let shown = || path.display().to_string();
        if let Some(config) = config {
            return reach::with_client(config, async |client, caller| {
                let servers = Servers { client, caller };
                self.walk(&servers, &servers.top(path).await.with_context(shown)?, print).await
            });
        }
        let tree = Held::open(path).with_context(shown)?;
        // The servers would list what other mounts cover.
        let covered = shoal_mounts::covered_names(&std::fs::read("/proc/self/mountinfo")?);
        if reach::with_key(&tree.config).is_err() || !covered.is_empty() {
            return reach::block_on(self.walk(&tree, &tree.top, print));
        }
        reach::with_client(&tree.config, async |client, caller| {
            self.walk(&Servers { client, caller }, &tree.top, print).await
        })
    }

    async fn walk(
        &self,
        source: &impl Source,
        top: &Arc<Item>,
        mut print: impl FnMut(&Path) -> anyhow::Result<()>,
    ) -> anyhow::Result<usize> {
        let mut meet =
            |item: &Arc<Item>| if self.criteria.admit(item) { print(&item.path()) } else { Ok(()) };
        meet(top)?;
        let listings = tree::walk(source, top, self.maxdepth, self.criteria.need_facts());
        let (mut listings, mut unread) = (pin!(listings), 0);
        while let Some(listing) = listings.next().await {
            match listing.or_complain() {
                Some(children) => children.iter().try_for_each(&mut meet)?,
                None => unread += 1,
            }
        }
        Ok(unread)
    }
}
