//! A reader of the change feed amid faults. In the end it must know the whole tree, though it has never scanned it.

#[cfg(test)]
mod stories;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use shoal_client::Client;
use shoal_proto::feed::{Event, Place, Reader, Record};
use shoal_proto::meta::{Answer, Query, Row, Table};
use shoal_proto::{Attr, Caller, Errno, FileId, Kind, Name, Timestamp};
use shoal_scan::feed::Feed;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::{AUDIT_LIMIT, Failure};

const PAUSE: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Follower {
    is_registered: Cell<bool>,
    /// Nothing changes any more.
    is_last_round: Cell<bool>,
    verdict: RefCell<Option<Result<(), String>>>,
}

/// What the records tell.
#[derive(Debug, Default, PartialEq)]
struct Picture {
    names: BTreeSet<(FileId, Place)>,
    /// The size, mode and time of each regular file, at some time after its last record.
    files: BTreeMap<FileId, (u64, u16, Timestamp)>,
}

impl Follower {
    /// Returns once its reader is registered.
    pub fn start(cluster: &mut Cluster) -> Rc<Self> {
        let follower = Rc::new(Self::default());
        let shared = follower.clone();
        cluster.start_operator(async move |client, _| {
            shared.verdict.replace(Some(shared.follow(client).await));
            std::future::pending().await
        });
        assert!(cluster.world.run_until(AUDIT_LIMIT, || follower.is_registered.get()));
        follower
    }

    pub fn verdict(&self, cluster: &mut Cluster) -> Result<(), Failure> {
        self.is_last_round.set(true);
        cluster.world.run_until(AUDIT_LIMIT, || self.verdict.borrow().is_some());
        let verdict = self.verdict.take().ok_or(Failure::Stalled("the feed's reader".into()))?;
        verdict.map_err(Failure::Feed)
    }

    /// It clears each batch before it reads on, so no record may come twice.
    async fn follow(&self, client: &Client) -> Result<(), String> {
        let (root, name) = (&Caller::root(), &Name::new("follower").expect("it is a name"));
        let feed = async || Feed::of(client, root).await;
        let registered = Timestamp::default();
        let reader = Reader { name: name.clone(), project: None, most_bytes: u64::MAX, registered };
        let registered = insist(feed).await.register(reader).await;
        self.is_registered.set(true);
        registered.map_err(|errno| format!("it was not registered: {errno}"))?;

        let mut picture = Picture::default();
        loop {
            let is_last_round = self.is_last_round.get();
            let batch = insist(async || feed().await?.read(name).await).await;
            if batch.has_gap {
                return Err("it has a gap".into());
            }
            batch.records.iter().try_for_each(|record| picture.follow(record))?;
            for file in BTreeSet::from_iter(batch.records.iter().map(|it| it.entry.file)) {
                let ask =
                    async || client.query(file.shard(), root, Query::ScanInodes(vec![file])).await;
                let Answer::Attrs(attrs) = insist(ask).await else { unreachable!() };
                picture.files.remove(&file);
                attrs.iter().for_each(|attr| picture.look_at(attr));
            }
            insist(async || feed().await?.clear(name, &batch.cursor).await).await;
            if is_last_round && !batch.has_more {
                let tree = insist(async || Picture::of_tree(client).await).await;
                return (picture == tree)
                    .then_some(())
                    .ok_or(format!("{picture:?} is not {tree:?}"));
            }
            sleep(PAUSE).await;
        }
    }
}

async fn insist<T>(attempt: impl AsyncFn() -> Result<T, Errno>) -> T {
    loop {
        match attempt().await {
            Ok(outcome) => return outcome,
            Err(_) => sleep(PAUSE).await,
        }
    }
}

impl Picture {
    /// Fails unless the record fits those of its file that came before.
    fn follow(&mut self, record: &Record) -> Result<(), String> {
        let named = |place: &Place| (record.entry.file, place.clone());
        let has_name = self.names.iter().any(|(file, _)| *file == record.entry.file);
        let fits = match &record.event {
            Event::Made(place) => !has_name && self.names.insert(named(place)),
            Event::Linked(place) => has_name && self.names.insert(named(place)),
            Event::Removed(place) => self.names.remove(&named(place)),
            Event::Moved { from, to } => {
                self.names.remove(&named(from)) && self.names.insert(named(to))
            }
            _ => has_name || record.entry.file == FileId::ROOT,
        };
        fits.then_some(()).ok_or(format!("{record:?} is out of order"))
    }

    fn look_at(&mut self, attr: &Attr) {
        if attr.kind == Kind::File && attr.links > 0 {
            self.files.insert(attr.file, (attr.size, attr.access.mode, attr.modified));
        }
    }

    async fn of_tree(client: &Client) -> Result<Self, Errno> {
        let mut tree = Self::default();
        for shard in client.all_shards().await? {
            for table in [Table::Names, Table::Inodes] {
                let mut from = Some(None);
                while let Some(after) = from {
                    let scan = Query::Scan { table, after };
                    let Answer::Rows { rows, next } =
                        client.query(shard, &Caller::root(), scan).await?
                    else {
                        unreachable!()
                    };
                    for row in rows {
                        match row {
                            Row::Name { dir, name, entry } => {
                                tree.names.insert((entry.file, Place { dir, name }));
                            }
                            Row::Inode(attr) => tree.look_at(&attr),
                            _ => unreachable!(),
                        }
                    }
                    from = next.map(Some);
                }
            }
        }
        Ok(tree)
    }
}
