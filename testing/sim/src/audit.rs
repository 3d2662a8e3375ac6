//! What a new client finds once the faults are over.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_client::Client;
use shoal_proto::data::Object;
use shoal_proto::meta::{self, Query, Row, Table};
use shoal_proto::object::Depth;
use shoal_proto::{Caller, Entry, FileId, HashMap, Kind, manager};
use tokio::time::{Instant, sleep};

use crate::Failure;
use crate::history::Op;
use crate::job::Job;
use crate::perform::{DIRECT_READ, Performer};
use crate::workload::Workload;
use crate::world::Host;

/// How long the cluster may take to be whole again.
const RECOVERY: Duration = Duration::from_secs(60);
/// How long space may take to come back: an eviction, and the two minutes promised after it.
const COLLECTION: Duration = Duration::from_secs(150);

pub async fn audit(
    workload: &Workload,
    job: Option<&Job>,
    host: Host,
    client: &Client,
    is_patient: bool,
) -> Result<(), Failure> {
    let session = client.session();
    eventually(RECOVERY, || problems(client)).await.map_err(Failure::Unhealthy)?;
    read_everything(workload, job, host, client).await;
    let findings = fsck(client).await?;
    if !findings.is_sound() {
        return Err(Failure::Damage(format!("{findings:?}")));
    }
    eventually(RECOVERY, || unfinished_work(client)).await.map_err(Failure::Leftovers)?;
    if is_patient {
        let orphans = async || {
            sleep(Duration::from_secs(10)).await;
            let objects = fsck(client).await.map_err(|failure| failure.to_string())?.objects;
            if objects.orphan_objects == 0 { Ok(()) } else { Err(format!("{objects:?}")) }
        };
        eventually(COLLECTION, orphans).await.map_err(Failure::Leftovers)?;
        eventually(COLLECTION, || sparse_packs(client)).await.map_err(Failure::Leftovers)?;
        // The collector must have taken nothing else.
        read_everything(workload, job, host, client).await;
    }
    match session.is_ended() {
        true => Err(Failure::Unhealthy("the auditor was evicted, so may have seen nothing".into())),
        false => Ok(()),
    }
}

pub async fn eventually<F>(limit: Duration, check: impl Fn() -> F) -> Result<(), String>
where
    F: Future<Output = Result<(), String>>,
{
    let deadline = Instant::now() + limit;
    loop {
        match check().await {
            Err(_) if Instant::now() < deadline => sleep(Duration::from_millis(500)).await,
            verdict => return verdict,
        }
    }
}

pub async fn problems(client: &Client) -> Result<(), String> {
    match client.session().managers().call(&manager::Request::Status).await {
        Ok(manager::Answer::Status(status)) if status.problems.is_empty() => Ok(()),
        Ok(manager::Answer::Status(status)) => Err(status.problems.join("; ")),
        other => Err(format!("{other:?}")),
    }
}

/// These calls join the history, so whatever was acknowledged and then lost makes it inexplicable.
async fn read_everything(workload: &Workload, job: Option<&Job>, host: Host, client: &Client) {
    if let Some(job) = job {
        job.audit(client).await;
    }
    let mut agenda = vec![Op::List(FileId::ROOT)];
    while let Some(op) = agenda.pop() {
        let mut performer = Performer { reading: DIRECT_READ, ..workload.performer(client) };
        workload.call(host, &mut performer, op, None).await;
        for Entry { file, kind } in performer.met {
            agenda.push(Op::Stat(file));
            agenda.push(if kind == Kind::Directory { Op::List(file) } else { Op::Read(file) });
        }
    }
}

async fn fsck(client: &Client) -> Result<shoal_fsck::Findings, Failure> {
    let findings = shoal_fsck::check(&client.session(), Depth::Bytes, &drop).await;
    findings.map_err(|error| Failure::Damage(error.to_string()))
}

pub async fn sparse_packs(client: &Client) -> Result<(), String> {
    match sparse_pack(client).await? {
        Some((pack, sizes)) => Err(format!("only {sizes:?} bytes are in use of {pack:?}")),
        None => Ok(()),
    }
}

/// A pack and the sizes of the files that are left in it, if those are less than half of it.
pub async fn sparse_pack(client: &Client) -> Result<Option<(Object, Vec<u64>)>, String> {
    let ask = async |shard, query| {
        let outcome = client.session().query(shard, Caller::root(), Vec::new(), query).await;
        outcome.result.map_err(|refusal| format!("shard {shard}: {refusal:?}"))
    };
    let (mut sizes, mut shares) = (BTreeMap::new(), Vec::new());
    for shard in client.map().shard_ids() {
        for table in [Table::Inodes, Table::Objects] {
            let mut next = Some(None);
            while let Some(after) = next {
                let meta::Answer::Rows { rows, next: more } =
                    ask(shard, Query::Scan { table, after }).await?
                else {
                    return Err(format!("shard {shard} gave no rows"));
                };
                for row in rows {
                    match row {
                        Row::Inode(attr) if attr.links > 0 => {
                            _ = sizes.insert(attr.file, attr.size)
                        }
                        Row::Object(object) if object.is_pack() => shares.push(object),
                        _ => {}
                    }
                }
                next = more.map(Some);
            }
        }
    }
    let mut in_use = HashMap::<_, Vec<u64>>::default();
    for share in shares {
        in_use.entry(share.stored()).or_default().extend(sizes.get(&share.id.file));
    }
    // Files that are too few for a code would be copies, up to three of each, and a disk holds
    // whole pages. A pack is right to stay if that takes no less room than it does.
    let pages = |bytes: u64| (bytes + 256).div_ceil(4096);
    let is_wasteful = |(pack, sizes): &(Object, Vec<u64>)| {
        let bytes: u64 = sizes.iter().sum();
        let copies: u64 = sizes.iter().map(|size| 3 * pages(*size)).sum();
        let stored =
            u64::from(pack.fragment_bytes()).div_ceil(4096) * u64::from(pack.placement.fragments());
        2 * bytes < pack.len.into() && (bytes >= 32 << 10 || copies < stored)
    };
    Ok(in_use.into_iter().find(is_wasteful))
}

async fn unfinished_work(client: &Client) -> Result<(), String> {
    for shard in client.map().shard_ids() {
        match client.session().query(shard, Caller::root(), Vec::new(), Query::Report).await.result
        {
            Ok(meta::Answer::Report(report)) if report.in_doubt + report.pending == 0 => {}
            other => return Err(format!("shard {shard}: {other:?}")),
        }
    }
    Ok(())
}
