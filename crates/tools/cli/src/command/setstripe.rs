use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use shoal_proto::data::{BLOCK_BYTES, Layout, MAX_FRAGMENT_BYTES};

use super::getstripe::Stripe;
use crate::output::Output;
use crate::reach;

/// Choose how a file's data is spread, or that of new files in a directory.
///
/// This is seldom needed: by default a file widens as it grows, until it is on every object server.
/// A layout holds for what is written from now on. A path that does not exist is made a file.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// How many servers hold the data, with parity on top. -1 is all, and 0 the default.
    #[arg(short = 'c', long, default_value_t = 0, allow_negative_numbers = true)]
    #[arg(value_parser = clap::value_parser!(i32).range(-1..i64::from(u16::MAX)))]
    stripe_count: i32,
    /// How many bytes go to one server before the next: 16k to 4M, or 0 for the default.
    #[arg(short = 'S', long, default_value = "0", value_parser = stripe_size)]
    stripe_size: u32,
    /// The first server. Only -1, which leaves the choice to Shoal, is accepted.
    #[arg(short = 'i', long, allow_negative_numbers = true)]
    #[arg(value_parser = clap::value_parser!(i32).range(-1..0))]
    stripe_index: Option<i32>,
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
  shoal setstripe -d /scratch/run7";

fn stripe_size(text: &str) -> anyhow::Result<u32> {
    let size = u32::try_from(crate::size::parse(text)?).unwrap_or(u32::MAX);
    ensure!(
        size <= MAX_FRAGMENT_BYTES && size % BLOCK_BYTES == 0,
        "use a multiple of 16k, up to 4M"
    );
    Ok(size)
}

pub fn run(Args { stripe_count, stripe_size, path, output, .. }: Args) -> anyhow::Result<()> {
    let stripe_count = stripe_count.try_into().unwrap_or(Layout::EVERY_SERVER);
    let layout = Layout { stripe_count, stripe_bytes: stripe_size };
    reach::make_if_absent(&path, || File::create_new(&path).map(drop))?;
    xattr::set_deref(&path, shoal_fuse::LAYOUT_XATTR, layout.to_string().as_bytes()).with_context(
        || format!("cannot set the layout of {}, which must be your own", path.display()),
    )?;
    if output.json { output.print(&Stripe::new(path, layout)) } else { Ok(()) }
}
