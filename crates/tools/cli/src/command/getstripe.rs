use std::collections::BTreeMap;
use std::fmt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use bytesize::ByteSize;
use serde::Serialize;
use shoal_client::Client;
use shoal_proto::data::{Extent, Layout, SEGMENT_BYTES, Source};
use shoal_proto::map::ClusterMap;
use shoal_proto::meta::{Answer, Intent, Node, Query};
use shoal_proto::object::Part;
use shoal_proto::pool::{BytesByPool, PoolName};
use shoal_proto::{Caller, FileId, HashSet, Rights};

use crate::output::Output;
use crate::reach;

/// Show how a file's data is spread, or that of new files in a directory.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// Print only the stripe count.
    #[arg(short = 'c', long, group = "only")]
    stripe_count: bool,
    /// Print only the stripe size.
    #[arg(short = 'S', long, group = "only")]
    stripe_size: bool,
    /// Print only the pool of new bytes.
    #[arg(short, long, group = "only")]
    pool: bool,
    /// As in `lfs`. A directory's files are never listed, so this changes nothing.
    #[arg(short, long)]
    directory: bool,
    /// Also show where a file's bytes are. This needs the mount's client key.
    #[arg(short, long, group = "only")]
    verbose: bool,
    /// On a mount.
    path: PathBuf,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal getstripe /scratch/run7
  shoal getstripe -v /scratch/run7/restart.nc --json";

/// Zero leaves the choice to Shoal, and a count of -1 is every server.
#[derive(Serialize)]
pub struct Stripe {
    path: PathBuf,
    stripe_count: i32,
    stripe_size: u32,
    /// Of new bytes, but for the `first_bytes`.
    #[serde(skip_serializing_if = "PoolName::is_default")]
    pool: PoolName,
    #[serde(flatten)]
    first: Option<First>,
    /// Where the bytes of a file are now.
    #[serde(skip_serializing_if = "Option::is_none")]
    pools: Option<BytesByPool>,
    #[serde(flatten)]
    spread: Option<Spread>,
}

#[derive(Serialize)]
struct First {
    first_pool: PoolName,
    first_bytes: u64,
}

#[derive(Default, Serialize)]
struct Spread {
    extents: usize,
    /// The file's bytes, by how they are kept: `inline`, `3 copies`, `8+2` and so on.
    codes: BTreeMap<String, u64>,
    /// The bytes of its fragments, parity included, by server.
    servers: BTreeMap<String, u64>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let path = args.path;
    let text = reach::read_attribute(&path, shoal_vfs::LAYOUT_XATTR)?;
    let layout = Layout::parse(&text).context("the mount shows a layout that cannot be read")?;
    let mut stripe = Stripe::new(path, layout);
    if args.verbose && stripe.path.is_file() {
        stripe.spread = Some(Spread::of(&stripe.path)?);
    }
    match args.output.json {
        false if args.stripe_count => args.output.print(&stripe.stripe_count),
        false if args.stripe_size => args.output.print(&stripe.stripe_size),
        false if args.pool => args.output.print(&stripe.pool),
        _ => {
            stripe.pools = Some(reach::ask_mount(&stripe.path, shoal_vfs::BYTES_BY_POOL_XATTR)?);
            args.output.print(&stripe)
        }
    }
}

impl Stripe {
    pub fn new(path: PathBuf, layout: Layout) -> Self {
        let Layout { stripe_count, stripe_bytes, pool, first_pool, first_bytes } = layout;
        let first = (first_bytes > 0).then_some(First { first_pool, first_bytes });
        let stripe_count =
            if stripe_count == Layout::EVERY_SERVER { -1 } else { stripe_count.into() };
        Self {
            path,
            stripe_count,
            stripe_size: stripe_bytes,
            pool,
            first,
            pools: None,
            spread: None,
        }
    }
}

impl Spread {
    fn of(path: &Path) -> anyhow::Result<Self> {
        let file = FileId(path.metadata()?.ino());
        reach::with_client(&reach::locate(path)?, async |client, caller| {
            let extents = extents(client, caller, file).await?;
            Ok(Self::new(&client.map(), &extents))
        })
    }

    fn new(map: &ClusterMap, extents: &[Extent]) -> Self {
        let mut spread = Self { extents: extents.len(), ..Self::default() };
        let mut objects = HashSet::default();
        for extent in extents {
            let code = match extent.source {
                Source::Inline(_) => "inline".into(),
                Source::Object { object, .. } => {
                    objects.insert(object);
                    match (object.placement.needed, object.placement.fragments()) {
                        (data, all) if object.is_pack() => {
                            format!("{data}+{} in a pack", all.saturating_sub(data))
                        }
                        (1, copies) => format!("{copies} copies"),
                        (data, all) => format!("{data}+{}", all.saturating_sub(data)),
                    }
                }
            };
            *spread.codes.entry(code).or_default() += extent.bytes();
        }
        for part in objects.into_iter().flat_map(Part::all).filter(Part::is_well_formed) {
            let owner = map.groups.owner(part);
            let name = owner.and_then(|id| map.nodes.get(&id)).map_or("unknown", |node| &node.name);
            *spread.servers.entry(name.into()).or_default() +=
                u64::from(part.object.fragment_bytes());
        }
        spread
    }
}

async fn extents(client: &Client, caller: &Caller, file: FileId) -> anyhow::Result<Vec<Extent>> {
    let ask = |query| client.query(file.shard(), caller, query);
    let open = Query::Inode { file, intent: Intent::Open(Rights::READ), silent: Vec::new() };
    let Answer::Node(Node { attr, opened: Some(opened), .. }) = ask(open).await? else {
        bail!("it is not a regular file");
    };
    let (capability, mut first, mut extents) = (opened.capability, 0, Vec::new());
    while first < attr.size.div_ceil(SEGMENT_BYTES) {
        let page = ask(Query::Segments { capability, first, count: u32::MAX }).await?;
        let Answer::Segments { segments, next, .. } = page else {
            bail!("an odd answer: {page:?}")
        };
        extents.extend(segments.into_iter().flat_map(|segment| segment.extents));
        first = next;
    }
    Ok(extents)
}

impl fmt::Display for Stripe {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let note = |is_default, text| if is_default { text } else { "" };
        let Self { path, stripe_count: count, stripe_size: size, pool, first, pools, spread } =
            self;
        writeln!(f, "{}", path.display())?;
        writeln!(f, "stripe_count: {count}{}", note(*count == 0, " (widens as the file grows)"))?;
        writeln!(
            f,
            "stripe_size:  {size}{}",
            note(*size == 0, " (grows with the file, to 1 MiB)")
        )?;
        match first {
            Some(First { first_pool, first_bytes }) => writeln!(
                f,
                "pool:         {first_pool} up to {}, then {pool}",
                ByteSize(*first_bytes)
            )?,
            None if pool.is_default() => {}
            None => writeln!(f, "pool:         {pool}")?,
        }
        for (pool, &bytes) in
            pools.iter().filter(|it| !it.keys().all(PoolName::is_default)).flatten()
        {
            writeln!(f, "stored:       {} in {pool}", ByteSize(bytes))?;
        }
        let Some(Spread { extents, codes, servers }) = spread else { return Ok(()) };
        writeln!(f, "extents:      {extents}")?;
        for (title, table) in [("kept as:", codes), ("on servers:", servers)] {
            writeln!(f, "{title}")?;
            for (name, &bytes) in table {
                writeln!(f, "  {name:20}{:>12}", ByteSize(bytes).to_string())?;
            }
        }
        Ok(())
    }
}
