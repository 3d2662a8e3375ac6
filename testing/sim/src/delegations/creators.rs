//! The right to `flock` that comes with a create.

use shoal_kernel_model::ModelMount;
use shoal_proto::level::Level;
use shoal_proto::timeouts::{CREATOR_GRACE, EVICTION_TIMEOUT};

use super::*;

fn create(cluster: &mut Cluster, user: &User) -> Rc<File> {
    user.run(cluster, async |client| {
        let _unless_first = client.paths(&Caller::root()).unlink("/file").await;
        open(client, "/file").await
    })
}

fn set(cluster: &mut Cluster, user: &User, file: &Rc<File>, lock: FileLock) -> Result<(), Errno> {
    let file = file.clone();
    user.run(cluster, async move |_| file.try_lock(lock).await)
}

fn try_patiently(cluster: &mut Cluster, user: &User) -> Result<(), Errno> {
    let mut outcome = user.begin(async |client| {
        let file = client.paths(&Caller::root()).open("/file", OpenFlags::READ).await?;
        file.try_lock(FLOCK).await.and(file.close().await)
    });
    assert!(cluster.world.run_until(60_000, || !outcome.is_empty()));
    outcome.try_recv().unwrap()
}

/// What HDF5 does with a new file.
fn save_under_flock(cluster: &mut Cluster, user: &User) {
    user.run(cluster, async |client| {
        let mount = ModelMount::new(client.clone(), Caller::root());
        let flags = libc::O_CREAT | libc::O_TRUNC | libc::O_RDWR;
        let file = mount.open("/file", flags, 0o644).await.unwrap();
        mount.try_flock(&file).await.and(mount.write(&file, 0, b"data").await).unwrap();
        mount.close(file).await.unwrap();
        sleep(Duration::from_millis(500)).await;
    });
}

#[test]
fn a_new_files_flock_and_its_end_take_no_request() {
    tell(|cluster, writer, rival| {
        save_under_flock(cluster, writer);
        let verbs = ["create", "open", "setattr", "write", "lock", "testlock", "commit"];
        assert_eq!(requests(cluster, rival, verbs), [1, 0, 0, 0, 0, 0, 1]);
        cluster.world.set_paused(writer.host, true);
        assert_prompt(cluster, rival, FLOCK, Ok(()));
    });
}

#[test]
fn at_level_5_a_new_files_flock_takes_a_request() {
    tell_of(0..1, |cluster| {
        cluster.first_level = Some(Level::FIVE);
        crate::slips::restart(cluster, &cluster.hosts_of(Some(Role::Manager)));
        cluster.world.run_for(15_000);
        let [writer, rival] = crate::user::users(cluster);
        save_under_flock(cluster, &writer);
        assert_eq!(requests(cluster, &rival, ["lock"]), [1]);
    });
}

#[test]
fn a_creator_and_a_rival_exclude_each_other_whoever_is_first_and_whichever_server_fails() {
    for is_creator_first in [true, false] {
        tell(|cluster, creator, rival| {
            for server in cluster.hosts_of(Some(Role::Meta)) {
                let made = create(cluster, creator);
                let opened = rival.run(cluster, async |client| open(client, "/file").await);
                let mut turns = [(creator, made), (rival, opened)];
                turns.rotate_left(usize::from(!is_creator_first));
                let [(first, held), (second, wanted)] = &turns;
                assert_eq!(set(cluster, first, held, FLOCK), Ok(()));
                cluster.kill(server);
                assert_eq!(set(cluster, second, wanted, SHARED), Err(Errno::WouldBlock));
                assert_eq!(set(cluster, first, held, UNLOCK), Ok(()));
                assert_eq!(set(cluster, second, wanted, FLOCK), Ok(()));
                assert_eq!(set(cluster, first, held, FLOCK), Err(Errno::WouldBlock));
                turns.into_iter().for_each(|(user, it)| user.run(cluster, async |_| drop(it)));
                cluster.start(server);
                cluster.world.run_for(15_000);
            }
        });
    }
}

#[test]
fn a_flock_waits_for_a_silent_creators_eviction_and_is_never_refused() {
    for is_locked in [false, true] {
        tell(|cluster, creator, rival| {
            let file = create(cluster, creator);
            if is_locked {
                set(cluster, creator, &file, FLOCK).unwrap();
            }
            cluster.world.set_paused(creator.host, true);
            let began = cluster.world.now();
            assert_prompt(cluster, rival, byte(0), Ok(()));
            assert_eq!(try_patiently(cluster, rival), Ok(()));
            let waited = Duration::from_millis(cluster.world.now() - began);
            let eviction = EVICTION_TIMEOUT * 3 / 4..EVICTION_TIMEOUT * 5 / 4;
            assert!(eviction.contains(&waited), "{waited:?}");
            cluster.world.set_paused(creator.host, false);
            creator.run(cluster, async move |_| drop(file));
        });
    }
}

#[test]
fn a_silent_creator_that_has_closed_its_file_holds_up_no_flock() {
    for (writes, syncs) in [(true, false), (true, true), (false, false)] {
        tell(|cluster, creator, rival| {
            creator.run(cluster, async move |client| {
                let file = Rc::into_inner(open(client, "/file").await).unwrap();
                if writes {
                    file.write(0, b"data").await.unwrap();
                }
                if syncs {
                    file.save().await.unwrap();
                }
                file.close().await.unwrap();
            });
            cluster.world.run_for(if writes && !syncs { 0 } else { 3000 });
            cluster.world.set_paused(creator.host, true);
            assert_prompt(cluster, rival, FLOCK, Ok(()));
        });
    }
}

#[test]
fn a_creator_that_is_evicted_unawares_grants_no_flock_beside_its_successors() {
    for victim in [None, Some(0), Some(1), Some(2)] {
        tell(|cluster, creator, rival| {
            let (old, file) = (session(cluster, creator), create(cluster, creator));
            let (began, stopwatch) = (cluster.world.now(), cluster.world.stopwatch());
            cluster.part(&[creator.host], &cluster.hosts_of(None));
            let latest = Rc::new(Cell::new(0));
            let granted = latest.clone();
            let _relocking = creator.begin(async move |_| {
                while file.try_lock(FLOCK).await.and(file.try_lock(UNLOCK).await).is_ok() {
                    granted.set(stopwatch());
                    sleep(Duration::from_millis(50)).await;
                }
            });
            cluster.order(Request::EndSession(old));
            victim.inspect(|it| cluster.kill(cluster.hosts_of(Some(Role::Meta))[*it]));
            assert_eq!(try_patiently(cluster, rival), Ok(()));
            let passed_on = cluster.world.now();
            assert!(Duration::from_millis(passed_on - began) < 2 * CREATOR_GRACE);
            cluster.world.run_for(15_000);
            assert!((1..passed_on).contains(&latest.get()), "{} and {passed_on}", latest.get());
        });
    }
}
