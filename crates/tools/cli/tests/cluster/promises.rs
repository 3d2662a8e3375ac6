//! A short run of each scenario of `shoal-check`. `testing/README.md` has the long ones.
//!
//! The other tests keep this machine busy, so the limits of a few seconds have slack here. The
//! simulator's `deadlines` holds the same scenarios to them with none.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use serde_json::Value;
use shoal_testkit::{Room, cluster, eventually, run};

const MOST_RUNS: usize = 4;

/// `shoal-check ARGUMENTS`, on the `shoal` of this build.
fn shoal_check(arguments: &str) -> Command {
    let shoal = Path::new(env!("CARGO_BIN_EXE_shoal"));
    let program = shoal.with_file_name("shoal-check");
    assert!(
        program.exists(),
        "run `cargo test --test cluster` without `-p`, which builds {program:?}"
    );
    let mut command = Command::new(program);
    command.args(arguments.split_whitespace()).env("SHOAL", shoal);
    command
}

/// Runs a scenario, which must keep every promise.
#[track_caller]
pub fn check(scenario: &str) -> Value {
    let (_room, dir) = (Room::take(), tempfile::tempdir().unwrap());
    let output = shoal_check(scenario).args(["--json", "--dir"]).arg(dir.path()).output().unwrap();
    let verdict: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    if !output.status.success() {
        let log = String::from_utf8_lossy(&output.stderr);
        panic!("{log}\n{verdict:#}\nthe logs and the history are in {}", dir.keep().display());
    }
    verdict
}

#[track_caller]
fn assert_at_least(verdict: &Value, what: &str, least: u64) {
    assert!(verdict["counts"][what].as_u64() >= Some(least), "too few {what}: {verdict:#}");
}

/// Runs a scenario until its runs together have done so much. A slow machine needs more of them, and each must keep
/// every promise. Not for one with faults, whose counts also show that work goes on between them.
#[track_caller]
fn check_enough<const N: usize>(scenario: &str, mut lacking: [(&str, u64); N]) {
    for _ in 0..MOST_RUNS {
        let counts = &check(scenario)["counts"];
        for (what, left) in &mut lacking {
            *left = left.saturating_sub(counts[*what].as_u64().unwrap_or(0));
        }
        if lacking.iter().all(|(_, left)| *left == 0) {
            return;
        }
    }
    panic!("after {MOST_RUNS} runs it lacks {lacking:?}");
}

#[test]
fn contended_histories_from_four_mounts_are_linearizable() {
    check_enough(
        "contention --seconds 16",
        [("calls on names", 2000), ("listings of many pages", 5)],
    );
}

#[test]
fn random_overlapping_faults_cost_only_time() {
    let verdict = check("faults --count 16 --brief");
    assert_at_least(&verdict, "calls on names", 2000);
    assert_at_least(&verdict, "checkpoint files verified", 1000);
}

#[test]
fn truncations_labels_and_range_locks_hold_under_faults_while_servers_come_and_go() {
    let verdict = check("faults --count 12 --brief --wide");
    assert_at_least(&verdict, "reads of truncated and labelled files", 100);
    assert_at_least(&verdict, "counts raised under a range lock", 30);
}

#[test]
fn readers_see_what_live_writers_have_not_flushed() {
    check("live-writers --count 2");
}

#[test]
fn threads_and_mounts_that_share_a_file_read_what_was_written() {
    check("shared-files --count 2");
}

#[test]
fn cached_readers_miss_nothing_that_is_due_to_them_while_their_files_are_overwritten() {
    check("cached-readers --count 2");
}

#[test]
fn no_cache_outlives_a_deposed_leader_or_a_directory() {
    check("stale-caches --rounds 3");
}

#[test]
fn a_silent_death_in_mid_checkpoint_doubles_nothing_and_its_orphans_are_collected() {
    check("recovery-storm --clients 400 --ranks 40000 --slack 4");
}

#[test]
fn a_stuck_lock_holder_is_evicted_whole_and_never_sees_a_stale_answer() {
    check("stuck-holder --clients 200 --slack 4");
}

#[test]
fn idle_descriptors_act_in_the_present_session_and_no_refused_write_is_silent() {
    check("lost-writes --count 1");
}

#[test]
fn no_call_waits_for_managers_that_died_with_a_map_half_given_out() {
    check("managers-away");
}

#[test]
fn two_networks_share_the_load_and_no_call_fails_while_either_is_cut() {
    check("networks --slack 4");
}

#[test]
fn work_goes_on_while_a_link_or_a_disk_half_works() {
    check("partial-faults --count 4");
}

#[test]
fn bits_that_flip_on_the_wire_reach_no_answer_and_no_disk() {
    check("flipped-bits --count 2");
}

#[test]
fn a_crowd_comes_stays_and_leaves_and_nobody_is_taken_for_dead() {
    check("rush --clients 400 --meta 3 --object 6");
}

#[test]
fn undelete_quotas_and_rarer_calls_hold_while_servers_fail() {
    check("features --count 2");
}

#[test]
fn permissions_replaced_names_and_awaited_locks_hold_while_servers_stop() {
    check("system-calls --count 2");
}

/// Two of the four mounts are preloaded. A load that judges no call fails by itself.
#[track_caller]
fn check_loads(loads: &str, faults: usize) {
    let library = crate::preload::library();
    check(&format!("loads {loads} --count {faults} --preload {}", library.display()));
}

#[test]
fn plain_reads_times_and_working_directories_are_right_through_an_eviction() {
    check_loads("plain-readers modification-times busy-parents", 5);
}

#[test]
fn remapped_files_large_mappings_and_long_writes_lose_nothing_through_an_eviction() {
    check_loads("remapped-files large-mappings long-writes", 5);
}

#[test]
fn a_running_program_is_busy_on_every_mount_through_failovers() {
    check_loads("running-programs", 4);
}

#[test]
fn what_is_saved_after_a_failed_sync_outlasts_the_page_cache() {
    check("failed-syncs --count 3");
}

#[test]
fn a_shard_that_cannot_trust_its_disks_waits_until_an_operator_vouches() {
    check("vouch");
}

#[test]
fn an_upgrade_and_a_roll_back_cost_only_time_and_old_mounts_work_on() {
    let previous = crate::previous_release();
    let verdict = check(&format!("upgrade --previous {}", previous.display()));
    assert_at_least(&verdict, "calls on names", 2000);
    assert_at_least(&verdict, "checkpoint files verified", 1000);
}

#[test]
fn clients_record_on_a_shared_clock_while_a_fault_is_inflicted_from_outside() {
    let cluster = cluster!(mounts: 1);
    let history = cluster.scratch("history");
    let target = format!("--history {} --config {}", history.display(), cluster.config().display());
    let address = format!("{}:9999", cluster.node("manager0").address.ip());
    let mut clock = shoal_check(&format!("clock {address}")).spawn().unwrap();
    run(&mut shoal_check(&format!("prepare {target}")));

    let record = format!("record {target} --clock {address} --of 2 --seconds 5");
    let on_mount = format!("{record} --number 1 --mount {}", cluster.mount(0).display());
    let recorders = [format!("{record} --number 0"), on_mount];
    let recorders = recorders.map(|recorder| shoal_check(&recorder).spawn().unwrap());
    let is_under_way = || cluster.mount(0).join("check-logs").read_dir().unwrap().next().is_some();
    eventually("the clients work", Duration::from_secs(60), is_under_way);
    cluster.restart("meta0");
    let ends = recorders.map(|mut recorder| recorder.wait().unwrap().success());
    clock.kill().and_then(|()| clock.wait()).unwrap();

    assert_eq!(ends, [true; 2]);
    let verdict = run(&mut shoal_check(&format!("judge {target} --json")));
    assert_at_least(&serde_json::from_str(&verdict).unwrap(), "calls on names", 30);
}
