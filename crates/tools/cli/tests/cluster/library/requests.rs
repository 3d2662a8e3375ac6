//! What calls cost, counted at the servers.

use std::collections::BTreeSet;
use std::time::Duration;

use shoal_proto::meta::{RenameMode, SetAttr};
use shoal_proto::timeouts::LEASE;
use shoal_testkit::cluster;

use super::*;

/// A lease that lapses spares its holder a recall, so a busy machine can add none. Most of the directories are
/// on another shard than their name.
#[tokio::test(flavor = "multi_thread")]
async fn a_client_is_not_called_back_for_its_own_changes() {
    let cluster = cluster!();
    let [client, observer] = &clients(&cluster).await;
    let (paths, mut shards) = (root(client), BTreeSet::new());
    for dir in (0..24).map(|number| format!("/{number}")) {
        let [a, b, absent] = ["a", "b", "absent"].map(|name| format!("{dir}/{name}"));
        shards.insert(paths.mkdir(&dir, 0o755).await.unwrap().file.shard());
        paths.stat(&absent).await.unwrap_err();
        write_new(client, &a, b"a").await;
        paths.stat(&dir).await.unwrap();
        paths.stat(&a).await.unwrap();

        let before = Counts::take(observer).await;
        let chmod = SetAttr { mode: Some(0o700), ..SetAttr::default() };
        paths.rename(&a, &absent, RenameMode::Replace).await.unwrap();
        paths.link(&absent, &b).await.unwrap();
        paths.set_attr(&b, chmod.clone()).await.unwrap();
        paths.set_attr(&dir, chmod).await.unwrap();
        for name in [absent, b] {
            paths.stat(&name).await.unwrap();
            paths.unlink(&name).await.unwrap();
        }
        paths.stat(&dir).await.unwrap();
        paths.rmdir(&dir).await.unwrap();
        assert_eq!(Counts::take(observer).await.since(&before).0.get("recall"), None, "{dir}");
    }
    assert!(shards.len() > 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stat_sees_a_live_writers_bytes_in_a_storm() {
    use shoal_proto::lock::{FileLock, LockFamily, LockMode};

    let cluster = cluster!(meta: 4);
    let [writer, reader] = &clients(&cluster).await;
    let gate = create(reader, "/gate").await;
    let (family, mode) = (LockFamily::Fcntl, LockMode::Exclusive);
    let lock = FileLock { family, mode, owner: 1, pid: 1, first: 0, last: 9 };
    gate.try_lock(lock).await.unwrap();
    let mut dirs = Vec::new();
    for number in 0..32 {
        let dir = root(writer).mkdir(format!("/{number}"), 0o755).await.unwrap().file;
        dirs.extend((dir.shard() != gate.id().shard()).then_some(number));
    }

    // Each of these waits a second for its answer, so that many bursts are under way at once.
    let storm = async {
        loop {
            for _ in 0..16 {
                let query = Query::TestLock { file: gate.id(), lock, wait: true };
                drop(writer.session().query(gate.id().shard(), ROOT.clone(), Vec::new(), query));
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    let story = async {
        tokio::time::sleep(2 * LEASE).await;
        let mut sizes = Vec::new();
        for (dir, pause) in dirs.iter().zip([0, 200, 400, 600, 800, 1000]) {
            let path = format!("/{dir}/file");
            let file = create(writer, &path).await;
            file.write(0, b"hello").await.unwrap();
            tokio::time::sleep(Duration::from_millis(pause)).await;
            sizes.push(root(reader).stat(&path).await.unwrap().size);
            file.close().await.unwrap();
        }
        sizes
    };
    tokio::select! {
        () = storm => {}
        sizes = story => assert_eq!(sizes, [5; 6]),
    }
}
