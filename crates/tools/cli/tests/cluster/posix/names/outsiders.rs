//! Calls from outside the daemon's container, whose threads it cannot look at.

use std::collections::HashMap;
use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, chown, fchown};

use rustix::fs::{FallocateFlags, fallocate};
use shoal_testkit::{chmod, cluster, known_bug, open};

use super::held::{hold_at, reopen_renamed};
use crate::posix::remount_from_a_container;
use crate::posix::users::as_user;

#[test]
fn a_strangers_empty_chown_is_refused_outside_the_daemons_container_too() {
    let cluster = cluster!(mounts: 2);
    let (_daemon, tool) = (remount_from_a_container(&cluster), cluster.mount(0).join("tool"));
    fs::write(cluster.mount(1).join("tool"), "").unwrap();
    let file = File::open(&tool).unwrap();
    for (mode, refusal) in [(0o4755, Some(libc::EPERM)), (0o2755, Some(libc::EPERM)), (0o755, None)]
    {
        chmod(&tool, mode);
        let changed = as_user(1000, || [fchown(&file, None, None), chown(&tool, None, None)]);
        assert_eq!(changed.map(|it| it.err()?.raw_os_error()), [refusal; 2]);
        assert_eq!(file.metadata().unwrap().mode() & 0o7777, mode);
    }
}

/// The kernel sends the same request before the `fallocate`, which must work.
#[test]
fn an_outsiders_empty_chown_is_refused_though_the_node_has_the_file_open_for_writing() {
    let cluster = cluster!(mounts: 1);
    let (_daemon, tool) = (remount_from_a_container(&cluster), cluster.mount(0).join("tool"));
    let file = open(&tool);
    chmod(&tool, 0o4755);
    let changed = as_user(1000, || fchown(&file, None, None));
    as_user(1000, || fallocate(&file, FallocateFlags::empty(), 0, 9)).unwrap();
    assert_eq!(file.metadata().unwrap().mode() & 0o7777, 0o755);
    known_bug::always("empty-chown-is-not-refused", || {
        changed.is_err().then_some(()).ok_or("it has succeeded".into())
    });
}

#[test]
fn a_file_that_an_outsider_holds_by_its_new_name_just_after_its_old_one_can_be_opened() {
    let cluster = cluster!(mounts: 2);
    let _daemon = remount_from_a_container(&cluster);
    known_bug::always("opath-alias", || {
        reopen_renamed(&cluster, hold_at).map_err(|it| it.to_string())
    });
}

#[cfg(target_arch = "x86_64")]
#[test]
fn a_32_bit_program_outside_the_daemons_container_gets_cookies_that_fit_its_offsets() {
    let cluster = cluster!(mounts: 1);
    let _daemon = remount_from_a_container(&cluster);
    super::listings::list_in_a_32_bit_program(&cluster);
}

/// The daemon cannot tell this test from a 32-bit program.
#[tokio::test(flavor = "multi_thread")]
async fn an_outsider_gets_cookies_of_32_bits_though_two_names_share_a_short_hash() {
    let cluster = cluster!(mounts: 1);
    let (_daemon, mut seen) = (remount_from_a_container(&cluster), HashMap::new());
    let key = cluster.client().await.map().name_key;
    let twins = (0u32..).map(|it| it.to_string()).find_map(|name| {
        Some([seen.insert(key.hash_bytes(name.as_bytes()).0 >> 34, name.clone())?, name])
    });
    twins.unwrap().iter().for_each(|it| fs::write(cluster.mount(0).join(it), "").unwrap());
    let mut cookie = 0;
    assert_eq!(super::listings::resume(&cluster.mount(0), &mut cookie).len(), 4);
    known_bug::always("listing-fails-in-32-bit-programs", || {
        i32::try_from(cookie).map(drop).map_err(|_| format!("a cookie is {cookie}"))
    });
}

/// Every other request goes to a daemon that can tell that the caller has 64 bits.
#[test]
fn a_listing_that_an_outsider_opens_again_and_resumes_shows_each_lasting_name_once() {
    let cluster = cluster!(mounts: 2);
    let _daemon = remount_from_a_container(&cluster);
    super::listings::resume_beside_changes(&cluster);
}

#[test]
fn a_close_outside_the_daemons_container_ends_its_lock_though_others_have_opened_the_file_at_once()
{
    const OPENERS: usize = 8;
    let cluster = cluster!(mounts: 1);
    let _daemon = remount_from_a_container(&cluster);
    let (path, start) = (cluster.mount(0).join("lock"), std::sync::Barrier::new(OPENERS));
    fs::write(&path, "").unwrap();
    let open_at_once = || {
        start.wait();
        File::open(&path).unwrap()
    };
    for _ in 0..30 {
        let files = std::thread::scope(|threads| {
            [(); OPENERS].map(|()| threads.spawn(open_at_once)).map(|it| it.join().unwrap())
        });
        for file in files {
            let patience = std::time::Duration::from_secs(60);
            shoal_testkit::eventually("the closed lock ends", patience, || file.try_lock().is_ok());
        }
    }
}
