use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, bail};
use shoal_proto::data::{BLOCK_BYTES, Layout, MAX_FRAGMENT_BYTES};
use shoal_proto::pool::PoolName;

use super::getstripe::Stripe;
use crate::output::Output;
use crate::reach;

/// Choose how a file's data is spread, or that of new files in a directory.
///
/// This is seldom needed: by default a file widens as it grows, until it is on every object server.
/// A layout holds for what is written from now on. A path that does not exist is made a file. What
/// job scripts pass to `lfs setstripe` is accepted, with a note where it has no effect.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, args_override_self = true, allow_negative_numbers = true)]
pub struct Args {
    /// How many servers hold the data, with parity on top. -1 is all, and 0 the default.
    #[arg(short = 'c', long, short_alias = 'C', alias = "overstripe-count", default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(i32).range(-1..i64::from(u16::MAX)))]
    stripe_count: i32,
    /// How many bytes go to one server before the next: 16k to 4M, or 0 for the default.
    #[arg(short = 'S', long, default_value = "0", value_parser = crate::size::parse)]
    stripe_size: u64,
    /// The pool of new bytes. When it is full they go to another. `shoal df` lists the pools.
    #[arg(short, long)]
    pool: Vec<String>,
    /// Ends one part of a progressive layout. Only the parts' pools count: give each its own -p.
    #[arg(short = 'E', long, value_name = "END")]
    component_end: Vec<String>,
    /// No effect: Shoal chooses the servers.
    #[arg(short = 'i', long, short_alias = 'o', alias = "ost")]
    stripe_index: Option<String>,
    /// No effect: the smallest files are kept apart anyway.
    #[arg(short = 'L', long, short_alias = 'z', alias = "extension-size")]
    layout: Option<String>,
    /// Go back to the default.
    #[arg(short, long, conflicts_with_all = ["stripe_count", "stripe_size", "pool"])]
    delete: bool,
    /// On a mount.
    path: PathBuf,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal setstripe -c 4 -S 4M /scratch/run7
  shoal setstripe -E 64M -c 1 -E -1 -c -1 -S 16M /scratch/run7
  shoal setstripe -p flash /scratch/run7
  shoal setstripe -E 8M -p flash -E -1 -p disk /scratch
  shoal setstripe -d /scratch/run7";

pub fn run(args: Args) -> anyhow::Result<()> {
    let (layout, Args { path, output, .. }) = (args.with_pools(args.nearest_layout())?, args);
    reach::make_if_absent(&path, || File::create_new(&path).map(drop))?;
    xattr::set_deref(&path, shoal_vfs::LAYOUT_XATTR, layout.to_string().as_bytes()).with_context(
        || format!("cannot set the layout of {}, which must be your own", path.display()),
    )?;
    if output.json { output.print(&Stripe::new(path, layout)) } else { Ok(()) }
}

fn note(text: &str) {
    eprintln!("shoal: note: {text}");
}

impl Args {
    fn with_pools(&self, layout: Layout) -> anyhow::Result<Layout> {
        if self.pool.is_empty() {
            return Ok(layout);
        }
        let path = std::path::absolute(&self.path)?;
        let mounted = path.ancestors().find(|it| it.exists()).unwrap_or(&path);
        let known: Vec<PoolName> = reach::ask_mount(mounted, shoal_vfs::POOLS_XATTR)?;
        if known.iter().all(PoolName::is_default) {
            note("-p has no effect: this mount knows of no pools");
            return Ok(layout);
        }
        let find = |name: &str| {
            let pool: PoolName = name.parse()?;
            if !pool.is_default() {
                reach::check_pool(mounted, pool)?;
            }
            anyhow::Ok(pool)
        };
        match Vec::from_iter(self.pool.chunk_by(String::eq))[..] {
            _ if self.pool.len() != self.component_end.len().max(1) => {
                bail!("give one -p for each -E, as in: -E 8M -p flash -E -1 -p disk")
            }
            [all] => Ok(Layout { pool: find(&all[0])?, ..layout }),
            [first, rest] => {
                let end = &self.component_end[first.len() - 1];
                let first_bytes = crate::size::parse(end).with_context(|| format!("-E {end}"))?;
                Ok(Layout {
                    first_pool: find(&first[0])?,
                    first_bytes,
                    pool: find(&rest[0])?,
                    ..layout
                })
            }
            _ => bail!(
                "a layout has two pools at most: one for a file's first bytes, and one for the rest"
            ),
        }
    }

    /// Says how it differs from what was asked for.
    fn nearest_layout(&self) -> Layout {
        if self.stripe_index.as_ref().is_some_and(|index| index != "-1") {
            note("-i and -o have no effect: Shoal chooses the servers");
        }
        if self.layout.is_some() {
            note("-L and -z have no effect");
        }
        if !self.component_end.is_empty() {
            if self.pool.is_empty() || (self.stripe_count, self.stripe_size) != (0, 0) {
                note(
                    "-E only parts pools: the default stripes are taken, which widen as a file grows",
                );
            }
            return Layout::default();
        }
        let stripe_bytes = self.stripe_size.min(MAX_FRAGMENT_BYTES.into()) as u32;
        let stripe_bytes = stripe_bytes.next_multiple_of(BLOCK_BYTES);
        if u64::from(stripe_bytes) != self.stripe_size {
            note(&format!("the stripe size is {}k, the nearest there is", stripe_bytes >> 10));
        }
        let stripe_count = self.stripe_count.try_into().unwrap_or(Layout::EVERY_SERVER);
        Layout { stripe_count, stripe_bytes, ..Layout::default() }
    }
}
