//! An operator's or a user's mistake gets a clear error, and harms nothing.

use std::fs;
use std::path::Path;
use std::process::Command;

use shoal_config::{ClientConfig, ClusterId, ServerKeys};
use shoal_proto::Errno;
use shoal_testkit::{TestCluster, cluster, with_squatter};

use crate::library::{read, root, write_new};

/// Runs `shoal VERB --config CONFIG`, which must fail, and say `complaint`.
#[track_caller]
fn expect_complaint(verb: &str, config: &Path, complaint: &str) {
    let mut command = Command::new("timeout");
    command.args(["50", env!("CARGO_BIN_EXE_shoal"), verb, "--config"]).arg(config);
    let output = command.output().unwrap();
    let said = [output.stdout, output.stderr].concat();
    let said = String::from_utf8_lossy(&said);
    assert!(
        output.status.code() == Some(1) && said.contains(complaint),
        "{}: {said}",
        output.status
    );
}

async fn with_a_file() -> TestCluster {
    let cluster = cluster!();
    write_new(&cluster.client().await, "/kept", b"intact").await;
    cluster
}

async fn expect_unharmed(cluster: &TestCluster) {
    cluster.up();
    assert_eq!(read(&cluster.client().await, "/kept").await, b"intact");
}

#[tokio::test]
async fn a_bad_config_or_a_port_in_use_stops_only_the_server_that_has_it() {
    let cluster = with_a_file().await;
    for role in ["manager", "meta", "object"] {
        let (node, bad) = (cluster.node(&format!("{role}0")), cluster.scratch("bad.toml"));
        expect_complaint(role, &cluster.scratch("absent.toml"), "absent.toml: No such file");
        fs::write(&bad, fs::read_to_string(&node.config).unwrap().replacen("listen", "lisen", 1))
            .unwrap();
        expect_complaint(role, &bad, "unknown field `lisen`");
        // A second copy of a server that is running.
        expect_complaint(role, &node.config, "in use");

        cluster.kill(&node.name);
        let complaint = format!("cannot listen on {}: Address already in use", node.address);
        with_squatter(node.address, || expect_complaint(role, &node.config, &complaint));
    }
    expect_unharmed(&cluster).await;
}

#[tokio::test]
async fn a_wrong_key_a_wrong_cluster_and_a_long_name_are_refused() {
    let cluster = with_a_file().await;
    let right = ClientConfig::load(&cluster.config()).unwrap();
    let (path, key_file) = (cluster.scratch("wrong.toml"), cluster.scratch("wrong.key"));

    ServerKeys::generate().client().save(&key_file).unwrap();
    ClientConfig { key_file, ..right.clone() }.save(&path).unwrap();
    expect_complaint("status", &path, "the key is wrong or has been revoked");
    expect_complaint("fsck", &path, "the key is wrong or has been revoked");
    ClientConfig { cluster: ClusterId::generate(), ..right }.save(&path).unwrap();
    expect_complaint("status", &path, "it belongs to another cluster");

    let client = cluster.client().await;
    assert_eq!(root(&client).mkdir([b'n'; 256], 0o755).await.err(), Some(Errno::NameTooLong));
    root(&client).mkdir([b'n'; 255], 0o755).await.unwrap();
    expect_unharmed(&cluster).await;
}

#[test]
fn a_server_goes_on_when_its_log_cannot_be_written() {
    const TIMED_OUT: i32 = 124;
    let (cluster, mut server) = (cluster!(), Command::new("timeout"));
    cluster.kill("object0");
    server.args(["3", env!("CARGO_BIN_EXE_shoal"), "object", "--config"]);
    server.arg(&cluster.node("object0").config).stderr(fs::File::create("/dev/full").unwrap());
    assert_eq!(server.status().unwrap().code(), Some(TIMED_OUT));
}

#[test]
fn a_wait_too_long_for_any_clock_is_refused_without_a_panic() {
    for (verb, option) in [("status", "--wait"), ("top", "--delay")] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_shoal"));
        let output = command.args([verb, option, &u64::MAX.to_string()]).output().unwrap();
        assert_eq!(output.status.code(), Some(2), "{output:?}");
    }
}
