mod report;

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, anyhow, ensure};
use shoal_proto::feed::{MOST_READERS, Reader};
use shoal_proto::level::Level;
use shoal_proto::manager::Refusal;
use shoal_proto::{Errno, Name, NameKey, codec};
use shoal_scan::feed::{Cursor, Feed};

use self::report::{Readers, Records};
use crate::output::Output;
use crate::reach;

/// Tell root's programs what has changed, so that a copy to tape or a policy engine needs no scan.
///
/// The servers keep a record of each change for every registered reader, until that reader clears it.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal changelog register tape -p 17 /scratch
  shoal changelog read tape /scratch --json
  shoal changelog clear tape CURSOR /scratch
  shoal changelog list /scratch";

#[derive(clap::Subcommand)]
enum Verb {
    /// Keep records for a new reader, from now on.
    Register {
        #[arg(value_parser = reader_name)]
        name: Name,
        /// Only of the changes in this project.
        #[arg(short, long, value_name = "ID")]
        project: Option<u32>,
        /// How far it may fall behind before it gets a gap. Each shard has an equal share of this.
        #[arg(long, value_name = "SIZE", default_value = "10G", value_parser = crate::size::parse)]
        max_size: u64,
        /// Any path on a mount.
        mount: PathBuf,
    },
    /// Forget a reader, and drop its records.
    Deregister {
        #[arg(value_parser = reader_name)]
        name: Name,
        /// Any path on a mount.
        mount: PathBuf,
    },
    /// Show the readers, and how far each is behind.
    List {
        /// Any path on a mount.
        mount: PathBuf,
    },
    /// Print a batch of the oldest records that are not cleared, and the cursor that clears them.
    Read {
        #[arg(value_parser = reader_name)]
        name: Name,
        /// Any path on a mount.
        mount: PathBuf,
    },
    /// Say that the reader has dealt with a batch, and with its gap.
    Clear {
        #[arg(value_parser = reader_name)]
        name: Name,
        /// As `read` has printed it.
        cursor: String,
        /// Any path on a mount.
        mount: PathBuf,
    },
}

fn reader_name(text: &str) -> anyhow::Result<Name> {
    let is_plain = text.chars().all(|it| it.is_ascii_alphanumeric() || "._-".contains(it));
    let name = Name::new(text).ok().filter(|_| is_plain && text.len() <= 64);
    name.context("a reader's name has 1 to 64 letters, digits, dots, hyphens and underscores")
}

pub fn run(Args { verb, output }: Args) -> anyhow::Result<()> {
    match verb {
        Verb::Register { name, project, max_size, mount } => {
            ensure!(max_size > 0, "with a --max-size of 0 the reader would lose every record");
            with_feed(&mount, Some(&name), async |feed, _| {
                let most_bytes = max_size.div_ceil(feed.shards() as u64);
                let registered = SystemTime::now().into();
                feed.register(Reader { name: name.clone(), project, most_bytes, registered }).await
            })?;
            output.confirm(format!("{name} is registered"))
        }
        Verb::Deregister { name, mount } => {
            with_feed(&mount, Some(&name), async |feed, _| feed.deregister(&name).await)?;
            output.confirm(format!("{name} is deregistered"))
        }
        Verb::List { mount } => output.print(&with_feed(&mount, None, async |feed, _| {
            Ok(Readers::of(feed.list().await?, feed.shards()))
        })?),
        Verb::Read { name, mount } => {
            let records = with_feed(&mount, Some(&name), async |feed, key| {
                let batch = feed.read(&name).await?;
                Ok(Records::of(write_cursor(key, &name, &batch.cursor), batch))
            })?;
            output.print(&records)?;
            ensure!(
                output.json || !records.gap,
                "records were lost; scan the tree, and then clear with this cursor"
            );
            Ok(())
        }
        Verb::Clear { name, cursor, mount } => {
            with_feed(&mount, Some(&name), async |feed, key| {
                feed.clear(&name, &read_cursor(key, &name, &cursor).ok_or(Errno::Invalid)?).await
            })?;
            if output.json { output.confirm("the records are cleared") } else { Ok(()) }
        }
    }
}

fn with_feed<T>(
    mount: &Path,
    reader: Option<&Name>,
    work: impl AsyncFnOnce(&Feed<'_>, NameKey) -> Result<T, Errno>,
) -> anyhow::Result<T> {
    let name = reader.map(Name::to_string).unwrap_or_default();
    let explain = |errno| match errno {
        Errno::NotFound => anyhow!("no reader {name} is registered; see `shoal changelog list`"),
        Errno::Exists => anyhow!("a reader {name} is registered already"),
        Errno::Range => anyhow!("a file system has at most {MOST_READERS} readers"),
        Errno::Invalid => anyhow!("that is not a cursor which `read` has printed for {name}"),
        Errno::Unsupported => Refusal::NeedsLevel(Level::SIX).into(),
        _ => anyhow::Error::new(errno).context("not all shards have answered; see `shoal status`"),
    };
    reach::as_root(mount, async |client, caller| {
        let feed = Feed::of(client, caller).await.map_err(explain)?;
        ensure!(client.map().has_level(Level::SIX), Refusal::NeedsLevel(Level::SIX));
        work(&feed, client.map().name_key).await.map_err(explain)
    })
}

/// It has a checksum, since another reader's or file system's cursor would clear records that nobody has read.
fn write_cursor(key: NameKey, reader: &Name, cursor: &Cursor) -> String {
    let checksum = key.hash_bytes(&codec::encode(&(reader, cursor))).0 as u32;
    hex::encode(codec::encode(&(checksum, cursor)))
}

fn read_cursor(key: NameKey, reader: &Name, text: &str) -> Option<Cursor> {
    let (_, cursor): (u32, Cursor) = codec::decode(&hex::decode(text).ok()?).ok()?;
    (write_cursor(key, reader, &cursor) == text).then_some(cursor)
}
