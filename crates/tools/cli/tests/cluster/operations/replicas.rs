//! Going from three replicas to five and back, while the file system is in use.

use shoal_testkit::{cluster, eventually, run};

use super::*;

fn has_replicas(cluster: &TestCluster, count: usize) -> bool {
    let status = cluster.json("status");
    let is_whole = |members: &&Value| members.as_array().unwrap().len() == count;
    status["healthy"] == true && column(&status["shards"], "members").iter().all(is_whole)
}

#[test]
fn a_cluster_that_grows_to_five_replicas_survives_any_two_servers_and_shrinks_again() {
    let cluster = cluster!(meta: 5, mounts: 2);
    let up = |replicas| {
        let mut up = cluster.tool("local up --dir");
        run(up.arg(cluster.local().dir()).env("SHOAL_REPLICAS", replicas))
    };
    under_load(&cluster, "run", || {
        up("5");
        let report = cluster.json("replicas");
        assert_eq!([&report["replicas"], &report["managers"]], [5, 5]);
        assert!(has_replicas(&cluster, 5));

        ["meta0", "meta1", "manager0", "manager1"].iter().for_each(|name| cluster.kill(name));
        under_load(&cluster, "with-four-dead", || ());
        eventually("the managers that are left answer", TIMEOUT, || {
            cluster.shoal("replicas 3").output().unwrap().status.success()
        });
        cluster.up();
        eventually("three are left", TIMEOUT, || has_replicas(&cluster, 3));
    });
}

#[test]
fn a_count_that_cannot_be_had_is_refused() {
    let cluster = cluster!(meta: 4);
    assert!(complaint(&mut cluster.shoal("replicas 4")).contains("3 replicas or 5"));
    assert!(complaint(&mut cluster.shoal("replicas 5")).contains("as many metadata servers"));
    assert_eq!(cluster.json("replicas")["replicas"], 3);
}
