//! What writers meet when another mount maps or runs their file.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{Barrier, Mutex};
use std::thread;
use std::time::Duration;

use rustix::fs::{FallocateFlags, fallocate};
use shoal_proto::timeouts::LEASE;
use shoal_testkit::{chmod, cluster, eventually, open, run};

use super::eviction::{with_eviction, with_eviction_during};
use super::mappings::map;
use super::page_cache::number_at;
use super::{Launcher, PAGE, errno, on_both, with_own_descriptors};

pub fn overwrite_a_running_program(launcher: &Launcher) {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "program");
    let copy = |source| launcher.command("cp").env("LC_ALL", "C").arg(source).arg(&here).output();
    assert!(copy("/bin/cat").unwrap().status.success());
    let mut job = Command::new(&there).stdin(Stdio::piped()).spawn().unwrap();

    let refused = String::from_utf8(copy("/bin/true").unwrap().stderr).unwrap();
    assert!(refused.contains("Text file busy"), "{refused:?}");
    assert_eq!(errno(File::options().append(true).open(&here)), libc::ETXTBSY);
    assert_eq!(nix::unistd::truncate(&here, 0), Err(nix::Error::ETXTBSY));
    assert!(fs::read(&here).unwrap() == fs::read("/bin/cat").unwrap());
    chmod(&here, 0o700);
    assert!(job.wait().unwrap().success());

    // As `make` does: the next build follows each run at once, and the next run each build.
    for (source, succeeds) in [("/bin/true", true), ("/bin/false", false)].repeat(20) {
        let built = copy(source).unwrap();
        assert!(built.status.success(), "{built:?}");
        for program in [&here, &there] {
            assert_eq!(Command::new(program).status().unwrap().success(), succeeds);
        }
    }
}

#[test]
fn a_program_cannot_be_overwritten_while_another_mount_runs_it_and_can_once_it_has_exited() {
    overwrite_a_running_program(&Launcher::default());
}

#[test]
fn a_file_that_another_mount_is_writing_is_not_run_until_it_is_closed() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "program");
    with_own_descriptors(|| {
        let file = open(&here);
        chmod(&here, 0o755);
        file.write_all_at(&fs::read("/bin/true").unwrap(), 0).and(file.sync_all()).unwrap();
        assert_eq!(errno(Command::new(&there).status()), libc::ETXTBSY);
        drop(file);
        run(&mut Command::new(&there));
    });
}

#[test]
fn a_file_that_is_mapped_to_store_is_not_run_until_it_is_unmapped_and_keeps_the_stores() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "program");
    with_own_descriptors(|| {
        fs::write(&here, [fs::read("/bin/true").unwrap(), vec![0]].concat()).unwrap();
        chmod(&here, 0o755);
        let (_reader, mut mapping) = (File::open(&here).unwrap(), map(&open(&here)));
        *mapping.last_mut().unwrap() = 7;
        for program in [&there, &here] {
            assert_eq!(errno(Command::new(program).status()), libc::ETXTBSY);
        }
        drop(mapping);
        for program in [&there, &here] {
            run(&mut Command::new(program));
        }
        assert_eq!(fs::read(&there).unwrap().last(), Some(&7));
    });
}

#[test]
fn a_file_that_could_yet_be_mapped_to_store_is_not_run_until_it_is_closed_and_keeps_the_stores() {
    if !super::can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "program");
    with_own_descriptors(|| {
        // The first round's open makes the file.
        for round in 1..=2 {
            let mut how = File::options();
            let file = how.read(true).write(true).create(true).mode(0o755).open(&here).unwrap();
            fs::write(&there, [fs::read("/bin/true").unwrap(), vec![0]].concat()).unwrap();
            assert_eq!(errno(Command::new(&there).status()), libc::ETXTBSY, "round {round}");
            let mut mapping = map(&file);
            *mapping.last_mut().unwrap() = round;
            mapping.flush().unwrap();
            drop((mapping, file));
            run(&mut Command::new(&there));
            assert_eq!(fs::read(&there).unwrap().last(), Some(&round));
        }
    });
}

#[test]
fn a_descriptor_that_lay_idle_across_an_eviction_keeps_its_program_from_running_again() {
    if !super::can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "program");
    run(Command::new("cp").arg("/bin/true").arg(&there));
    with_eviction(&cluster, &cluster.mount(1).join("other"), |await_eviction| {
        let file = open(&here);
        await_eviction();
        eventually("the new session refuses a start", Duration::from_secs(60), || {
            // A run that follows another at once asks nobody.
            thread::sleep(2 * LEASE);
            Command::new(&there).status().is_err_and(|it| it.raw_os_error() == Some(libc::ETXTBSY))
        });
        let mut mapping = map(&file);
        *mapping.last_mut().unwrap() = 7;
        mapping.flush().unwrap();
        drop((mapping, file));
        run(&mut Command::new(&there));
        assert_eq!(fs::read(&there).unwrap().last(), Some(&7));
    });
}

/// Stores into the program that `job` runs on another mount, and ends that job a while later.
fn store_during_a_run(file: File, job: &Mutex<Option<Child>>, there: &Path) {
    let mut mapping = map(&file);
    thread::scope(|threads| {
        let storer = threads.spawn(|| {
            *mapping.last_mut().unwrap() = 7;
            mapping.flush()
        });
        thread::sleep(LEASE);
        let mut job = job.lock().unwrap();
        let job = job.as_mut().unwrap();
        job.kill().and(job.wait()).unwrap();
        storer.join().unwrap().unwrap();
    });
    drop((mapping, file));
    assert_eq!(fs::read(there).unwrap().last(), Some(&7));
}

fn start(sleep: &Path) -> std::io::Result<Child> {
    Command::new(sleep).arg("300").spawn()
}

#[test]
fn a_store_is_kept_whose_file_was_started_during_its_nodes_eviction() {
    if !super::can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "program");
    run(Command::new("cp").arg("/bin/sleep").arg(&there));
    let job = Mutex::new(None);
    let start_meanwhile = || {
        fs::write(cluster.mount(1).join("other"), "newer").unwrap();
        eventually("the evicted node refuses no start", Duration::from_secs(60), || {
            start(&there).map(|it| *job.lock().unwrap() = Some(it)).is_ok()
        });
    };
    with_eviction_during(&cluster, start_meanwhile, |await_eviction| {
        let file = open(&here);
        await_eviction();
        store_during_a_run(file, &job, &there);
    });
}

#[test]
fn a_store_is_kept_whose_descriptor_is_older_than_a_running_programs_execute_bit() {
    if !super::can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "program");
    with_own_descriptors(|| {
        fs::write(&there, fs::read("/bin/sleep").unwrap()).unwrap();
        let file = open(&here);
        chmod(&there, 0o755);
        store_during_a_run(file, &Mutex::new(Some(start(&there).unwrap())), &there);
    });
}

#[test]
fn a_paused_node_that_has_not_mapped_a_file_with_an_execute_bit_holds_up_no_open_and_no_write() {
    let cluster = cluster!(mounts: 2);
    let [opened, written] = ["opened", "written"].map(|name| on_both(&cluster, name));
    with_own_descriptors(|| {
        let files = [&opened, &written].map(|[here, there]| {
            fs::write(here, "data").unwrap();
            chmod(here, 0o755);
            // Or its node would still be the file's writer.
            fs::read(there).unwrap();
            open(here)
        });
        files[1].write_all_at(b"kept", 0).unwrap();
        cluster.pause("mount0");
        open(&opened[1]).write_all_at(b"more", 4).unwrap();
        drop(open(&written[1]));
        cluster.resume("mount0");
        // Either call could have waited only until the node's eviction, which drops this write.
        files[1].sync_all().unwrap();
        assert_eq!(fs::read(&written[1]).unwrap(), b"kept");
        assert_eq!(fs::read(&opened[0]).unwrap(), b"datamore");
    });
}

#[test]
fn an_open_that_can_store_and_a_start_on_another_mount_never_both_succeed() {
    if !super::can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "program");
    run(Command::new("cp").arg("/bin/cat").arg(&there));
    for round in 0..10 {
        // This ends the last round's run, which would linger.
        File::options().write(true).open(&there).unwrap();
        // The opener has its own descriptors, or the job would inherit the file until its `execve`.
        let barrier = Barrier::new(2);
        let (mut has_opened, mut has_started) = (false, false);
        let open = || {
            barrier.wait();
            thread::sleep(round * Duration::from_micros(200));
            let file = File::options().read(true).write(true).open(&here);
            has_opened = file.is_ok();
            barrier.wait();
        };
        thread::scope(|threads| {
            threads.spawn(|| with_own_descriptors(open));
            barrier.wait();
            let job = Command::new(&there).stdin(Stdio::piped()).spawn();
            barrier.wait();
            has_started = job.is_ok_and(|mut it| it.wait().is_ok());
        });
        assert!(!(has_opened && has_started), "round {round}");
    }
}

#[test]
fn a_write_waits_for_a_paused_mapper_whose_next_store_is_kept_though_it_equals_the_old_page() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    with_own_descriptors(|| {
        fs::write(&there, [0; PAGE]).unwrap();
        let (mut mapping, writer) = (map(&open(&here)), open(&there));
        assert_eq!(mapping[0], 0);
        let stores = [0u64, 1 << 32, 2, 256];
        cluster.pause("mount0");
        thread::scope(|threads| {
            threads.spawn(|| {
                writer.write_all_at(&1u64.to_le_bytes().repeat(stores.len()), 0).unwrap();
                mapping[..32].copy_from_slice(stores.map(u64::to_le_bytes).as_flattened());
            });
            thread::sleep(Duration::from_secs(4));
            cluster.resume("mount0");
        });
        mapping.flush().unwrap();
        assert_eq!([0, 8, 16, 24].map(|offset| number_at(&writer, offset)), stores);
    });
}

#[test]
fn truncations_by_two_mappers_wait_for_a_paused_third_and_not_for_each_other() {
    let cluster = cluster!(mounts: 3);
    with_own_descriptors(|| {
        fs::write(cluster.mount(0).join("file"), [1; 3 * PAGE]).unwrap();
        let files = [0, 1, 2].map(|number| open(cluster.mount(number).join("file")));
        let mappings = files.each_ref().map(map);
        assert!(mappings.iter().all(|it| it[0] == 1));
        cluster.pause("mount0");
        thread::scope(|threads| {
            let cuts = [(&files[1], 100), (&files[2], 200)]
                .map(|(file, size)| threads.spawn(move || file.set_len(size).unwrap()));
            thread::sleep(Duration::from_secs(4));
            let have_returned = cuts.each_ref().map(|it| it.is_finished());
            cluster.resume("mount0");
            assert_eq!(have_returned, [false; 2]);
        });
    });
}

/// A kernel takes no size during its own `fallocate`. Calls that waited for that would end with `ETIMEDOUT`.
#[test]
fn allocations_by_two_mappers_do_not_wait_for_each_other_to_take_a_smaller_size() {
    let cluster = cluster!(mounts: 3);
    with_own_descriptors(|| {
        fs::write(cluster.mount(0).join("file"), [1; PAGE]).unwrap();
        let files = [0, 1, 2].map(|number| open(cluster.mount(number).join("file")));
        let mappings = files.each_ref().map(map);
        assert!(mappings.iter().all(|it| it[0] == 1));
        let resize = |file: &File, mut rng: fastrand::Rng| {
            for _ in 0..100 {
                let size = rng.u64(PAGE as u64..1 << 20);
                match rng.bool() {
                    true => file.set_len(size).unwrap(),
                    false => fallocate(file, FallocateFlags::empty(), 0, size).unwrap(),
                }
            }
        };
        thread::scope(|threads| {
            for (file, seed) in files.iter().zip(0..) {
                threads.spawn(move || resize(file, fastrand::Rng::with_seed(seed)));
            }
        });
    });
}

#[test]
fn an_untouched_mapping_of_a_closed_descriptor_keeps_its_own_node_from_running_the_file() {
    if !super::can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let program = cluster.mount(0).join("program");
    run(Command::new("cp").arg("/bin/true").arg(&program));
    run(&mut Command::new(&program));
    with_own_descriptors(|| {
        let mapping = map(&open(&program));
        assert_eq!(errno(Command::new(&program).status()), libc::ETXTBSY);
        drop(mapping);
        run(&mut Command::new(&program));
    });
}

#[test]
fn a_program_runs_once_its_writer_has_closed_it_though_that_node_keeps_an_idle_descriptor() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "program");
    with_own_descriptors(|| {
        let _idle = open(&here);
        fs::copy("/bin/true", &here).unwrap();
        shoal_testkit::known_bug::always("uploaded-program-stays-busy", || {
            Command::new(&there).status().map(drop).map_err(|error| error.to_string())
        });
    });
}
