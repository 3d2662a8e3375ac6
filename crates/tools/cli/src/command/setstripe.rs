use std::fs::File;
use std::path::PathBuf;

use anyhow::Context;
use shoal_proto::data::{BLOCK_BYTES, Layout, MAX_FRAGMENT_BYTES};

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
    /// Ends one part of a progressive layout. The default layout is one, and is taken instead.
    #[arg(short = 'E', long, value_name = "END")]
    component_end: Option<String>,
    /// No effect: Shoal chooses the servers.
    #[arg(short = 'i', long, short_aliases = ['o', 'p'], aliases = ["ost", "pool"])]
    stripe_index: Option<String>,
    /// No effect: the smallest files are kept apart anyway.
    #[arg(short = 'L', long, short_alias = 'z', alias = "extension-size")]
    layout: Option<String>,
    /// Go back to the default.
    #[arg(short, long, conflicts_with_all = ["stripe_count", "stripe_size"])]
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
  shoal setstripe -d /scratch/run7";

pub fn run(args: Args) -> anyhow::Result<()> {
    let (layout, Args { path, output, .. }) = (args.nearest_layout(), args);
    reach::make_if_absent(&path, || File::create_new(&path).map(drop))?;
    xattr::set_deref(&path, shoal_vfs::LAYOUT_XATTR, layout.to_string().as_bytes()).with_context(
        || format!("cannot set the layout of {}, which must be your own", path.display()),
    )?;
    if output.json { output.print(&Stripe::new(path, layout)) } else { Ok(()) }
}

impl Args {
    /// Says how it differs from what was asked for.
    fn nearest_layout(&self) -> Layout {
        let note = |text: &str| eprintln!("shoal: note: {text}");
        if self.stripe_index.as_ref().is_some_and(|index| index != "-1") {
            note("-i, -o and -p have no effect: Shoal chooses the servers");
        }
        if self.layout.is_some() {
            note("-L and -z have no effect");
        }
        if self.component_end.is_some() {
            note("-E has no effect: the default layout is taken, which widens as a file grows");
            return Layout::default();
        }
        let stripe_bytes = self.stripe_size.min(MAX_FRAGMENT_BYTES.into()) as u32;
        let stripe_bytes = stripe_bytes.next_multiple_of(BLOCK_BYTES);
        if u64::from(stripe_bytes) != self.stripe_size {
            note(&format!("the stripe size is {}k, the nearest there is", stripe_bytes >> 10));
        }
        let stripe_count = self.stripe_count.try_into().unwrap_or(Layout::EVERY_SERVER);
        Layout { stripe_count, stripe_bytes }
    }
}
