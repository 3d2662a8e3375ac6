//! `shoal du`, and the scan that it shares with `find`.

use std::collections::BTreeSet;
use std::os::unix::fs::{chown, symlink};
use std::time::SystemTime;

use serde_json::json;
use shoal_client::Client;
use shoal_config::ClientConfig;
use shoal_proto::Caller;
use shoal_proto::meta::{Answer, Query};
use shoal_testkit::{chmod, cluster, run};

use super::verbs::as_nobody;
use super::*;

fn usage(files: u64, directories: u64, others: u64, bytes: u64) -> Value {
    json!({ "files": files, "directories": directories, "others": others, "bytes": bytes })
}

#[test]
fn du_sums_by_directory_owner_and_age_what_its_caller_may_list() {
    let cluster = cluster!(meta: 4, mounts: 1);
    let root = cluster.mount(0);
    for dir in ["top/a/deep", "top/b", "top/closed/open"] {
        fs::create_dir_all(root.join(dir)).unwrap();
    }
    let sizes = [("a/deep/old", 1), ("a/linked", 20), ("moved", 300), ("closed/open/secret", 4000)];
    for (path, size) in sizes {
        fs::write(root.join("top").join(path), vec![0; size]).unwrap();
    }
    fs::hard_link(root.join("top/a/linked"), root.join("top/a/deep/again")).unwrap();
    fs::rename(root.join("top/moved"), root.join("top/b/moved")).unwrap();
    symlink("a", root.join("top/link")).unwrap();
    chown(root.join("top/b/moved"), Some(1000), None).unwrap();
    chmod(&root.join("top/closed"), 0o711);
    let then = SystemTime::now() - Duration::from_secs(40 * 86_400);
    let times = fs::FileTimes::new().set_accessed(then).set_modified(then);
    File::open(root.join("top/a/deep/old")).unwrap().set_times(times).unwrap();

    let told = run(cluster.tool("du --json top").current_dir(&root));
    let told: Value = serde_json::from_str(&told).unwrap();
    assert_eq!([&told["files"], &told["directories"], &told["bytes"]], [4, 5, 4321]);
    let [a, b, closed] = [usage(2, 1, 0, 21), usage(1, 0, 0, 300), usage(1, 1, 0, 4000)];
    assert_eq!(told["by_directory"], json!({ "top/a": a, "top/b": b, "top/closed": closed }));
    assert_eq!(told["by_owner"], json!({ "0": usage(3, 5, 1, 4021), "1000": b }));
    assert_eq!(told["by_age"], json!({ "0": usage(3, 5, 1, 4320), "30": usage(1, 0, 0, 1) }));
    assert_eq!(cluster.json("du /top")["by_age"], told["by_age"]);
    assert_eq!(cluster.json("du /top/b/moved")["bytes"], 300);

    let said = as_nobody(&cluster, "du --json --depth 9 top").output().unwrap();
    let told: Value = serde_json::from_slice(&said.stdout).unwrap();
    assert!(!said.status.success() && !told.to_string().contains("open"), "{told}");
    assert_eq!([&told["files"], &told["bytes"], &told["unread"]], [3, 321, 1]);
}

#[tokio::main]
async fn listings_so_far(cluster: &TestCluster) -> u64 {
    let client = Client::connect(&ClientConfig::load(&cluster.config()).unwrap()).await.unwrap();
    let mut listings = 0;
    for shard in client.map().shard_ids() {
        let report = client.query(shard, &Caller::root(), Query::Report).await;
        let Ok(Answer::Report(report)) = report else { panic!("{report:?}") };
        listings += report.requests.get("list").unwrap_or(&0);
    }
    client.close().await;
    listings
}

#[test]
fn a_scan_through_a_mount_finds_what_the_kernel_does_and_lists_no_small_directory() {
    let cluster = cluster!(meta: 4, mounts: 2);
    let made = cluster.json("bench checkpoint --clients 8 --ranks 12000 --bytes 0");
    for number in 0..100 {
        fs::create_dir_all(cluster.mount(1).join(format!("{}/{number}", number % 7))).unwrap();
    }
    let paths = |text: String| BTreeSet::from_iter(text.lines().map(String::from));
    let listings = || listings_so_far(&cluster);
    let before = listings();
    let small = (0..7).map(|top| run(&mut as_nobody(&cluster, &format!("find {top}"))));
    assert_eq!(String::from_iter(small).lines().count(), 107);
    // A failover resets a shard's count.
    assert!(listings() <= before);
    let found = run(&mut as_nobody(&cluster, "find ."));
    // The long directory takes a request for each page and stripe. A crawl would list the small ones too.
    assert!(listings() < before + 107);
    assert_eq!(found.lines().count(), 1 + 12_001 + 107);
    assert_eq!(paths(found), paths(run(Command::new("find").current_dir(cluster.mount(1)))));

    // A directory's size is that of all its stripes.
    let large = run(&mut as_nobody(&cluster, "find . -size 12000"));
    assert_eq!(large, format!(".{}\n", made["directory"].as_str().unwrap()));
}
