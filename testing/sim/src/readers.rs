//! What a handle that only reads sees of other clients' commits, and what that costs.

use std::time::Duration;

use shoal_client::{Client, File, OpenFlags};
use shoal_proto::meta::{Answer, Query, SetAttr};
use shoal_proto::timeouts::{LEASE, WRITER_DEADLINE};
use shoal_proto::{Caller, ShardId};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::eviction::open;
use crate::opener::Opener;
use crate::user::{User, tell_of, users};

const OLD: &str = "old";
const NEW: &str = "new and longer";

/// Tells `story` of a writer, and of a reader that has read what the writer has saved.
fn tell(story: impl Fn(&mut Cluster, &Opener, &Opener)) {
    tell_of(0..4, |cluster| {
        cluster.world.run_for(15_000);
        let [writer, reader] = users(cluster);
        let writer = Opener::open(cluster, writer, OpenFlags::WRITE.create_new(0o644));
        writer.save(cluster, OLD);
        let reader = Opener::open(cluster, reader, OpenFlags::READ);
        assert_eq!(reader.read(cluster), OLD);
        story(cluster, &writer, &reader);
    });
}

/// How many commits, and requests for an inode or its extents, the shard has had.
async fn requests(client: &Client, shard: ShardId) -> u64 {
    let report = client.query(shard, &Caller::root(), Query::Report).await;
    let Ok(Answer::Report(report)) = report else { panic!("{report:?}") };
    ["getattr", "segments", "commit"].iter().filter_map(|verb| report.requests.get(*verb)).sum()
}

/// Reads so many times in ten leases. Returns how many requests that took.
fn requests_of_reads(cluster: &mut Cluster, reader: &Opener, reads: u32) -> u64 {
    reader.run(cluster, async move |client, file| {
        let before = requests(client, file.id().shard()).await;
        for _ in 0..reads {
            file.read(0, 100).await.unwrap();
            sleep(10 * LEASE / reads).await;
        }
        requests(client, file.id().shard()).await - before
    })
}

#[test]
fn a_reader_that_only_reads_sees_each_commit_and_truncation() {
    tell(|cluster, writer, reader| {
        writer.save(cluster, NEW);
        let past_the_end = async |_: &Client, file: &File| file.read(OLD.len() as u64, 100).await;
        assert_eq!(reader.run(cluster, past_the_end).unwrap(), NEW[OLD.len()..]);
        assert_eq!(reader.read(cluster), NEW);

        let cut = SetAttr { size: Some(1), ..SetAttr::default() };
        writer.run(cluster, async |_, file| file.set_attr(cut).await.unwrap());
        assert_eq!(reader.read(cluster), NEW[..1]);
    });
}

#[test]
fn a_reader_that_has_slept_through_a_recall_or_its_eviction_sees_the_commit() {
    for pause in [0, 60_000] {
        tell(|cluster, writer, reader| {
            cluster.world.set_paused(reader.user.host, true);
            writer.save(cluster, NEW);
            cluster.world.run_for(pause);
            cluster.world.set_paused(reader.user.host, false);
            assert_eq!(reader.read(cluster), NEW);
        });
    }
}

#[test]
fn a_read_takes_a_request_only_while_the_file_has_a_writer_and_no_commit_of_other_bytes() {
    const READS: u32 = 100;
    tell(|cluster, writer, reader| {
        assert_eq!(requests_of_reads(cluster, reader, READS), 0);
        writer.run(cluster, async |_, file| {
            file.allocate(1000).await.and(file.save().await).unwrap();
            file.write(500, b"unflushed").await.unwrap();
        });
        reader.read(cluster);
        assert_eq!(requests_of_reads(cluster, reader, READS), u64::from(READS));
    });
}

#[test]
fn a_read_fetches_a_live_writers_unflushed_bytes() {
    tell(|cluster, writer, reader| {
        writer.write(cluster, NEW);
        assert_eq!(reader.read(cluster), NEW);
    });
}

#[test]
fn a_silent_writer_costs_a_reader_one_deadline_and_hides_no_commit() {
    tell(|cluster, writer, reader| {
        writer.save(cluster, NEW);
        writer.write(cluster, "unflushed");
        cluster.world.set_paused(writer.user.host, true);
        let began = cluster.world.now();
        (0..10).for_each(|_| assert_eq!(reader.read(cluster), NEW));
        let took = Duration::from_millis(cluster.world.now() - began);
        assert!(took < WRITER_DEADLINE + LEASE / 2, "{took:?}");
        cluster.world.set_paused(writer.user.host, false);
    });
}

#[test]
fn writers_that_have_died_together_cost_a_reader_of_all_their_files_one_deadline_each() {
    tell_of(0..1, |cluster| {
        cluster.world.run_for(15_000);
        let [reader] = users(cluster);
        let paths = ["/a", "/b", "/c", "/d"];
        let writers = paths.map(|path| {
            let writer = User::on_new_host(cluster, path);
            let unflushed = writer.run(cluster, async move |client| {
                let file = open(client, path).await;
                file.write(0, b"unflushed").await.and(Ok(file)).unwrap()
            });
            (writer, unflushed)
        });
        writers.iter().for_each(|(writer, _)| cluster.world.set_paused(writer.host, true));
        let began = cluster.world.now();
        reader.run(cluster, async move |client| {
            for path in paths {
                client.paths(&Caller::root()).open(path, OpenFlags::READ).await.unwrap();
            }
        });
        let took = Duration::from_millis(cluster.world.now() - began);
        assert!(took <= paths.len() as u32 * WRITER_DEADLINE, "four opens take {took:?}");
    });
}
