//! The client library against real servers.

mod files;
mod lease_window;
mod listings;
mod requests;
mod tree;

use std::collections::BTreeMap;
use std::sync::LazyLock;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use shoal_client::{Client, File, OpenFlags, Paths};
use shoal_proto::Caller;
use shoal_proto::meta::{Answer, Query, Report};
use shoal_testkit::TestCluster;

pub use self::lease_window::LeaseWindow;

pub static ROOT: LazyLock<Caller> = LazyLock::new(Caller::root);
const NEW_FILE: OpenFlags = OpenFlags::READ_WRITE.create_new(0o644);

async fn clients<const N: usize>(cluster: &TestCluster) -> [Client; N] {
    let clients = join_all([(); N].map(|()| cluster.client())).await;
    clients.try_into().unwrap_or_else(|_| unreachable!())
}

pub fn root(client: &Client) -> Paths<'_> {
    client.paths(&ROOT)
}

async fn create(client: &Client, path: &str) -> File {
    root(client).open(path, NEW_FILE).await.unwrap()
}

pub async fn write_new(client: &Client, path: &str, bytes: &[u8]) {
    let file = create(client, path).await;
    file.write(0, bytes).await.unwrap();
    file.close().await.unwrap();
}

pub async fn read(client: &Client, path: &str) -> Vec<u8> {
    let file = root(client).open(path, OpenFlags::READ).await.unwrap();
    let bytes = file.read(0, 1 << 24).await.unwrap();
    file.close().await.unwrap();
    bytes.into()
}

/// In order, and with any repeats.
pub async fn names(client: &Client, path: &str) -> Vec<String> {
    let dir = root(client).directory(path).await.unwrap();
    let listed = client.list_all(&ROOT, dir, false).await.unwrap();
    let mut names: Vec<_> = listed.iter().map(|listed| listed.name.to_string()).collect();
    names.sort();
    names
}

async fn make_split(client: &Client, path: &str) {
    let dir = root(client).mkdir(path, 0o777).await.unwrap().file;
    client.split(&ROOT, dir, 0).await.unwrap();
}

/// Runs `job` for each number below `count`, many at once.
async fn for_each<F: Future<Output = ()>>(count: usize, job: impl FnMut(usize) -> F) {
    stream::iter(0..count).for_each_concurrent(1024, job).await;
}

pub async fn reports(observer: &Client) -> Vec<Report> {
    let shards = observer.map().shard_ids();
    let answers = join_all(shards.map(|shard| observer.query(shard, &ROOT, Query::Report))).await;
    let unpack = |answer| match answer {
        Ok(Answer::Report(report)) => *report,
        other => panic!("{other:?} is no report"),
    };
    answers.into_iter().map(unpack).collect()
}

/// What the shards have counted of clients' requests by verb, and of their own recalls.
#[derive(Debug, Default, PartialEq)]
pub struct Counts(pub BTreeMap<String, u64>);

impl Counts {
    pub async fn take(observer: &Client) -> Self {
        let mut counts = BTreeMap::new();
        for report in reports(observer).await {
            for (verb, count) in
                report.requests.into_iter().chain([("recall".into(), report.recalls)])
            {
                *counts.entry(verb).or_default() += count;
            }
        }
        counts.retain(|verb, _| verb != "inspect" && verb != "collect");
        Self(counts)
    }

    pub fn since(mut self, earlier: &Self) -> Self {
        self.0.retain(|verb, count| {
            *count -= earlier.0.get(verb).unwrap_or(&0);
            *count > 0
        });
        self
    }

    pub fn of<const N: usize>(counts: [(&str, u64); N]) -> Self {
        Self(counts.map(|(verb, count)| (verb.into(), count)).into())
    }

    fn total(&self) -> u64 {
        self.0.values().sum()
    }
}
