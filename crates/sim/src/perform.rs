//! Makes one call of the workload through the client library.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_client::{Client, OpenFlags};
use shoal_proto::meta::{NewNode, SetAttr};
use shoal_proto::{Caller, Entry, Errno, Kind, Name};

use crate::history::{Fill, Op, Outcome, Seen};
use crate::model::NEW_MODE;
use crate::workload::BLOCK_BYTES;

/// `meet` is shown every entry that the call comes across.
pub async fn perform(client: &Client, op: &Op, mut meet: impl FnMut(Entry)) -> Outcome {
    let root = &Caller::root();
    let mut found = |entry: Entry| {
        meet(entry);
        entry.file
    };
    match *op {
        Op::Create { at: (dir, letter), is_directory } => {
            let node =
                NewNode::new(if is_directory { Kind::Directory } else { Kind::File }, NEW_MODE);
            return Ok(Seen::File(found(
                client.make(root, dir, &name(letter), node).await?.entry(),
            )));
        }
        Op::Link { file, at: (dir, letter) } => client.link(root, file, dir, &name(letter)).await?,
        Op::Remove { at: (dir, letter), is_directory: true } => {
            client.remove_dir(root, dir, &name(letter)).await?
        }
        Op::Remove { at: (dir, letter), .. } => client.unlink(root, dir, &name(letter)).await?,
        Op::Rename { from, to, mode } => {
            client.rename(root, from.0, &name(from.1), to.0, &name(to.1), mode).await?
        }
        Op::Chmod { file, mode } => {
            client.set_attr(root, file, SetAttr { mode: Some(mode), ..SetAttr::default() }).await?;
        }
        Op::Truncate { file, blocks } => {
            let size = Some((blocks * BLOCK_BYTES) as u64);
            client.set_attr(root, file, SetAttr { size, ..SetAttr::default() }).await?;
        }
        Op::Split(dir) => match client.split(root, dir, 0).await {
            Ok(()) | Err(Errno::Exists) => {}
            Err(errno) => return Err(errno),
        },
        Op::Write { file, at, blocks, fill, hold } => {
            let file = client
                .open(root, file, OpenFlags { append: at.is_none(), ..OpenFlags::WRITE })
                .await?;
            let offset = (at.unwrap_or_default() * BLOCK_BYTES) as u64;
            file.write(offset, &block(fill).repeat(blocks)).await?;
            tokio::time::sleep(Duration::from_millis(hold)).await;
            file.close().await?;
        }
        Op::Lookup((dir, letter)) => {
            let entry = client.lookup(&Caller::new(1000, 1000), dir, &name(letter)).await?;
            return Ok(Seen::File(found(entry)));
        }
        Op::Stat(file) => {
            let attr = client.stat(root, file).await?;
            let links = (attr.kind != Kind::Directory).then_some(attr.links);
            return Ok(Seen::Attr { mode: attr.access.mode, links });
        }
        Op::Parent(dir) => return client.parent(root, dir).await.map(Seen::File),
        Op::List(dir) => {
            let mut names = BTreeMap::new();
            for listed in client.list_all(root, dir, true).await? {
                if names
                    .insert(char::from(listed.name.as_bytes()[0]), found(listed.entry))
                    .is_some()
                {
                    return Ok(Seen::Garbage);
                }
            }
            return Ok(Seen::Names(names));
        }
        Op::Read(file) => {
            let file = client.open(root, file, OpenFlags::READ).await?;
            let bytes = file.read(0, 16 << 20).await?;
            file.close().await?;
            let fills = bytes.chunks(BLOCK_BYTES).map(|bytes| {
                let fill = Fill::from_le_bytes(*bytes.first_chunk()?);
                (bytes == block(fill)).then_some(fill)
            });
            return Ok(fills.collect::<Option<_>>().map_or(Seen::Garbage, Seen::Blocks));
        }
    }
    Ok(Seen::Done)
}

fn name(letter: char) -> Name {
    Name::new(&[letter as u8]).expect("a letter is a name")
}

fn block(fill: Fill) -> Vec<u8> {
    fill.to_le_bytes().repeat(BLOCK_BYTES / size_of::<Fill>())
}
