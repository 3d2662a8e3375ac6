//! A short run of each scenario of `shoal check`. `docs/reliability.md` has the long ones.

use std::process::Command;

use serde_json::Value;
use shoal_testkit::Room;

/// Runs a scenario, which must keep every promise but those of a few seconds: this machine is busy.
#[track_caller]
pub fn check(scenario: &str) -> Value {
    let (_room, dir) = (Room::take(), tempfile::tempdir().unwrap());
    let mut command = Command::new(env!("CARGO_BIN_EXE_shoal"));
    command
        .arg("check")
        .args(scenario.split_whitespace())
        .arg("--json")
        .arg("--dir")
        .arg(dir.path());
    let output = command.output().unwrap();
    let verdict: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    if !verdict["broken"].as_object().is_some_and(|broken| broken.keys().all(|it| it == "prompt")) {
        let log = String::from_utf8_lossy(&output.stderr);
        panic!("{log}\n{verdict:#}\nthe logs and the history are in {}", dir.keep().display());
    }
    verdict
}

#[track_caller]
fn assert_at_least(verdict: &Value, what: &str, least: u64) {
    assert!(verdict["counts"][what].as_u64() >= Some(least), "too few {what}: {verdict:#}");
}

#[test]
fn contended_histories_from_four_mounts_are_linearizable() {
    let verdict = check("contention --seconds 16");
    assert_at_least(&verdict, "calls on names", 2000);
    assert_at_least(&verdict, "listings of many pages", 5);
}

#[test]
fn random_overlapping_faults_cost_only_time() {
    let verdict = check("faults --count 16 --brief");
    assert_at_least(&verdict, "calls on names", 2000);
    assert_at_least(&verdict, "checkpoint files verified", 1000);
}

#[test]
fn a_silent_death_in_mid_checkpoint_doubles_nothing_and_its_orphans_are_collected() {
    check("recovery-storm --clients 400 --ranks 40000");
}

#[test]
fn a_stuck_lock_holder_is_evicted_whole_and_never_sees_a_stale_answer() {
    check("stuck-holder --clients 200");
}

#[test]
fn a_shard_that_cannot_trust_its_disks_waits_until_an_operator_vouches() {
    check("vouch");
}
