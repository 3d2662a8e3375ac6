//! A slice of the seeds. `cargo run --release -p shoal-sim -- 0 10000` runs more.

use parking_lot::Mutex;
use shoal_sim::{
    BACKUP_SEEDS, FEED_SEEDS, FIRST_PARTIAL_SEED, FIRST_SEED_TO_FORM_ANEW,
    FIRST_SEED_TO_LOSE_TABLES, FIRST_SEED_TO_RECOUNT, FIRST_SEED_TO_SLIP_OBJECTS,
    FIRST_SEED_TO_UNLOCK, FIRST_SLOW_SEED_OF_FIVE, FIRST_STRAINED_SEED, FIVE_REPLICA_SEEDS,
    FULL_DISK_SEEDS, Fault, JOB_SEEDS, LENDING_SEEDS, OLD_LEASE_SEEDS, PACK_SEEDS,
    SHARED_FILE_SEEDS, SLIP_SEEDS, SLOW_SEEDS, Summary, WIDENING_SEEDS,
};

fn pass(seeds: std::ops::Range<u64>) -> Summary {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let (total, failures) = (Mutex::new(Summary::default()), Mutex::new(Vec::new()));
    shoal_sim::run_all(seeds, threads, |seed, result| {
        match result {
            Ok(summary) => total.lock().add(&summary),
            Err(failure) => failures.lock().push(format!("seed {seed}: {failure}")),
        }
        true
    });
    assert_eq!(*failures.lock(), Vec::<String>::new());
    total.into_inner()
}

#[test]
fn every_promise_is_kept_when_two_of_five_replicas_are_lost() {
    let total = pass(FIVE_REPLICA_SEEDS.start..FIVE_REPLICA_SEEDS.start + 24);
    assert!(total.faults[&Fault::DoubleLoss] >= 8, "{total:?}");
}

#[test]
fn every_promise_is_kept_while_the_count_of_replicas_changes() {
    let total = pass(FIRST_SEED_TO_RECOUNT..FIRST_SEED_TO_RECOUNT + 24);
    assert!(total.faults[&Fault::Recount] >= 24, "{total:?}");
}

#[test]
fn a_backup_that_is_taken_amid_faults_is_a_sound_tree_and_a_repair_does_no_harm() {
    let total = pass(BACKUP_SEEDS.start..BACKUP_SEEDS.start + 24);
    assert!(total.changes > 1000 && total.checkpointed > 1000, "it did too little: {total:?}");
}

#[test]
fn a_reader_of_the_change_feed_comes_to_know_the_tree_amid_faults() {
    for seeds in FEED_SEEDS {
        let total = pass(seeds.start..seeds.start + 6);
        assert!(total.changes > 200 && total.checkpointed > 200, "it did too little: {total:?}");
    }
}

#[test]
fn every_promise_is_kept_while_leads_leave_slow_servers() {
    for first in [SLOW_SEEDS.start, FIRST_SLOW_SEED_OF_FIVE] {
        let total = pass(first..first + 12);
        let granted = total.marks.iter().find(|(mark, _)| mark.0 == "a leader granted a bid");
        assert!(granted.is_some_and(|(_, runs)| *runs >= 6), "it did too little: {total:?}");
    }
}

#[test]
fn work_goes_on_while_a_partial_fault_lasts() {
    let total = pass(FIRST_PARTIAL_SEED..FIRST_PARTIAL_SEED + 40);
    assert!(total.changes > 5000 && total.faults.len() == 4, "it did too little: {total:?}");
}

#[test]
fn nothing_is_lost_or_stale_when_a_whole_role_or_a_majority_runs_on_the_wrong_disks() {
    let total = pass(SLIP_SEEDS.start..SLIP_SEEDS.start + 24);
    let slips = [Fault::BareRole, Fault::OldRole, Fault::TwoEmptyDisks];
    assert!(slips.iter().all(|slip| total.faults.contains_key(slip)), "{total:?}");
}

#[test]
fn nothing_is_lost_or_stale_when_object_servers_or_two_roles_run_on_the_wrong_disks() {
    let total = pass(FIRST_SEED_TO_SLIP_OBJECTS..FIRST_SEED_TO_SLIP_OBJECTS + 24);
    let slips = [Fault::BareRole, Fault::OldRole, Fault::TwoOldDisks];
    assert!(slips.iter().all(|slip| total.faults.contains_key(slip)), "{total:?}");
}

#[test]
fn nothing_is_lost_or_stale_when_the_wrong_disks_are_in_hosts_that_keep_their_marks() {
    for first in [SLIP_SEEDS.start, FIRST_SEED_TO_SLIP_OBJECTS] {
        pass(first + 50_000..first + 50_012);
    }
}

#[test]
fn no_client_is_answered_by_a_file_system_that_was_formed_beside_its_own() {
    pass(FIRST_SEED_TO_FORM_ANEW..FIRST_SEED_TO_FORM_ANEW + 4);
}

#[test]
fn no_cache_is_stale_after_its_leader_was_cut_off() {
    pass(OLD_LEASE_SEEDS.start..OLD_LEASE_SEEDS.start + 30);
}

#[test]
fn an_unlock_makes_writes_as_safe_as_a_sync_does() {
    let total = pass(FIRST_SEED_TO_UNLOCK..FIRST_SEED_TO_UNLOCK + 20);
    assert!(total.reads_of_unsynced > 3000, "it did too little: {total:?}");
}

fn every_promise_is_kept_under_random_faults() -> Summary {
    let total = pass(0..120);
    assert!(total.changes > 5000 && total.unknown > 0, "it did too little: {total:?}");
    assert_eq!(total.faults.len(), Fault::BASIC.len(), "{total:?}");
    total
}

fn every_promise_is_kept_when_tables_are_lost_too() -> Summary {
    let total = pass(FIRST_SEED_TO_LOSE_TABLES..FIRST_SEED_TO_LOSE_TABLES + 30);
    assert!(total.faults[&Fault::LostTable] >= 10, "{total:?}");
    total
}

fn every_promise_is_kept_in_bursts_and_when_locks_are_scarce() -> Summary {
    let total = pass(FIRST_STRAINED_SEED..FIRST_STRAINED_SEED + 30);
    assert!(total.changes > 1000, "it did too little: {total:?}");
    total
}

fn every_promise_is_kept_when_metadata_disks_are_nearly_full() -> Summary {
    let total = pass(FULL_DISK_SEEDS.start..FULL_DISK_SEEDS.start + 40);
    assert!(total.faults[&Fault::FullDisks] >= 10, "{total:?}");
    assert!(total.faults[&Fault::CrampedDisk] >= 10, "{total:?}");
    total
}

fn checkpoints_survive_faults_while_directories_split_and_queues_fill() -> Summary {
    let total = pass(JOB_SEEDS.start..JOB_SEEDS.start + 80);
    assert!(total.checkpointed > 20_000, "it did too little: {total:?}");
    total
}

fn every_promise_is_kept_while_directories_widen() -> Summary {
    let total = pass(WIDENING_SEEDS.start..WIDENING_SEEDS.start + 40);
    let widened = total.marks.iter().find(|(mark, _)| mark.0 == "a directory widened");
    assert!(widened.is_some_and(|(_, runs)| *runs >= 30), "it did too little: {total:?}");
    total
}

fn every_promise_is_kept_for_files_that_are_made_under_lent_ids() -> Summary {
    let total = pass(LENDING_SEEDS.start..LENDING_SEEDS.start + 20);
    let apart =
        total.marks.iter().find(|(mark, _)| mark.0 == "a file was made apart from its name");
    assert!(apart.is_some_and(|(_, runs)| *runs >= 10), "it did too little: {total:?}");
    total
}

fn packs_survive_faults_while_they_are_written_and_emptied() -> Summary {
    let total = pass(PACK_SEEDS.start..PACK_SEEDS.start + 80);
    let runs_with =
        |what| total.marks.iter().find(|(mark, _)| mark.0 == what).map(|(_, runs)| *runs);
    assert!(runs_with("files shared a pack") >= Some(60), "it did too little: {total:?}");
    // Twenty seeds begin with a sparse pack, and fail unless it is emptied. A keeper may die before its mark.
    assert!(runs_with("a file was moved out of a sparse pack") >= Some(15), "{total:?}");
    total
}

fn clients_share_open_files_as_on_one_machine() -> Summary {
    let total = pass(SHARED_FILE_SEEDS.start..SHARED_FILE_SEEDS.start + 60);
    assert!(
        total.reads_of_unsynced > 10_000 && total.unconfirmed > 20,
        "it did too little: {total:?}"
    );
    total
}

/// These families are one test, since each test has a process of its own, and the marks need them all.
#[test]
fn the_main_families_keep_every_promise_and_reach_every_mark() {
    let families = [
        every_promise_is_kept_under_random_faults,
        every_promise_is_kept_when_tables_are_lost_too,
        every_promise_is_kept_in_bursts_and_when_locks_are_scarce,
        every_promise_is_kept_when_metadata_disks_are_nearly_full,
        checkpoints_survive_faults_while_directories_split_and_queues_fill,
        every_promise_is_kept_while_directories_widen,
        every_promise_is_kept_for_files_that_are_made_under_lent_ids,
        packs_survive_faults_while_they_are_written_and_emptied,
        clients_share_open_files_as_on_one_machine,
    ];
    let mut total = Summary::default();
    families.iter().for_each(|family| total.add(&family()));
    let required_by_stories = [
        // Only two seeds in 500 reach this one. Its story is in `launches`.
        "a reader went back to the owner of a hot fragment",
        // No seed has so many clients. The story is in `beat`.
        "a crowd's change waited for a beat",
        // A test of its own requires it of the seeds with slow servers.
        "a leader granted a bid",
        // These families take no shard back. The story is in `backups::damage::closure`.
        "a closed shard turned a request away",
        "a shard reopened after a vouch or a restore",
    ];
    let mut unreached = total.unreached_marks();
    unreached.retain(|it| !required_by_stories.contains(&it.0));
    assert_eq!(unreached, []);
}

#[test]
fn a_seed_replays_to_the_byte() {
    for seed in (0..6).chain([JOB_SEEDS.start, SHARED_FILE_SEEDS.start]) {
        assert_eq!(shoal_sim::run(seed).ok(), shoal_sim::run(seed).ok(), "seed {seed}");
    }
}

/// Changes of the protocol have dealt them afresh, so each one's bug has a story as well.
#[test]
fn the_seeds_that_once_failed_pass() {
    for seed in [103_185, 140_991, 2_030_034, 2_601_417, 4_041_106, 4_531_027] {
        pass(seed..seed + 1);
    }
}
