//! A writer that is slow, or crowded out, is not taken for silent.

use super::*;

/// While `writer` is parted from the object servers, it writes to `file` and may begin to close it.
/// A reader asks after `meanwhile`, and they are reunited 5 s later.
fn assert_seen_though_slow(
    cluster: &mut Cluster,
    [writer, reader]: [&User; 2],
    (file, is_closing): (File, bool),
    meanwhile: impl FnOnce(&mut Cluster),
) {
    const SIZE: u64 = 1 << 20;
    let (id, objects) = (file.id(), cluster.hosts_of(Some(Role::Object)));
    cluster.part(&[writer.host], &objects);
    let _kept_open = writer.begin(async move |_| {
        file.write(0, &[1; SIZE as usize]).await.unwrap();
        if is_closing {
            file.flush().await.unwrap();
        }
        file
    });
    cluster.world.run_for(100);
    meanwhile(cluster);
    let mut size = reader.begin(async move |client| size_of(client, id).await);
    cluster.world.run_for(5000);
    cluster.reunite(&[writer.host], &objects);
    cluster.world.run_for(15_000);
    assert_eq!(size.try_recv(), Ok(SIZE));
}

#[test]
fn a_reader_waits_for_a_writer_whose_objects_are_slow_also_in_mid_close() {
    for (is_closing, delay) in [(false, 2000), (true, 2000), (true, 27_000)] {
        tell(|cluster, writer, reader| {
            let file = (open_files(cluster, writer, 1).0.remove(0), is_closing);
            assert_seen_though_slow(cluster, [writer, reader], file, |it| it.world.run_for(delay));
        });
    }
}

#[test]
fn a_writer_in_mid_close_is_seen_though_another_shard_had_found_it_silent() {
    for (is_crowded, since_waking) in [(false, 2000), (true, 200)] {
        tell(|cluster, writer, reader| {
            let make = |cluster: &mut Cluster| writer.run(cluster, write);
            let mut files = if is_crowded { in_crowd(cluster, make) } else { make(cluster) };
            let (first, (last, _)) = (files[0].0.id(), files.pop().unwrap());
            let others = files.split_off(1);
            writer
                .run(cluster, async |_| join_all(others.into_iter().map(|it| it.0.close())).await);
            cluster.world.run_for(3000);
            assert_seen_though_slow(cluster, [writer, reader], (last, true), |cluster| {
                cost_of_stop(cluster, writer, reader, vec![first]);
                cluster.world.run_for(since_waking);
            });
            writer.run(cluster, async |_| drop(files));
        });
    }
}

#[test]
fn a_writer_in_mid_close_is_seen_though_a_metadata_server_is_killed() {
    for victim in 0..3 {
        tell(|cluster, writer, reader| {
            let file = (open_files(cluster, writer, 1).0.remove(0), true);
            assert_seen_though_slow(cluster, [writer, reader], file, |cluster| {
                cluster.kill(cluster.hosts_of(Some(Role::Meta))[victim]);
                cluster.world.run_for(500);
            });
        });
    }
}

/// Has `act` make its files while many other sessions make theirs.
fn in_crowd<T>(cluster: &mut Cluster, act: impl FnOnce(&mut Cluster) -> T) -> T {
    let hosts = Vec::from_iter((0..160).map(|it| cluster.world.add_host(format!("rank{it}"))));
    let ranks = Vec::from_iter(hosts.into_iter().map(|host| User::start(cluster, host)));
    for (number, rank) in ranks.iter().enumerate() {
        rank.begin(async move |client| {
            for step in 0..8 {
                create_with_bytes(client, format!("/rank{number}.{step}")).await;
                sleep(Duration::from_millis(200)).await;
            }
        });
    }
    cluster.world.run_for(1200);
    let made = act(cluster);
    cluster.world.run_for(3000);
    made
}

#[test]
fn a_writer_whose_close_drags_on_in_a_checkpoint_is_seen() {
    tell(|cluster, writer, reader| {
        let file = (in_crowd(cluster, |it| open_files(it, writer, 1).0.remove(0)), true);
        assert_seen_though_slow(cluster, [writer, reader], file, |it| it.world.run_for(8000));
    });
}

#[test]
fn a_writer_is_not_taken_for_silent_because_its_create_was_slow() {
    tell(|cluster, writer, reader| {
        let first = in_crowd(cluster, |it| open_files(it, writer, 1).0.remove(0));
        writer.run(cluster, async |_| first.close().await.unwrap());
        set_sync_time(cluster, 4000);
        let file = writer.run(cluster, async |client| {
            let flags = OpenFlags::WRITE.create_new(0o644);
            client.paths(&Caller::root()).open("/late", flags).await.unwrap()
        });
        set_sync_time(cluster, 1);
        assert_seen_though_slow(cluster, [writer, reader], (file, true), |it| {
            it.world.run_for(1400)
        });
    });
}

#[test]
fn a_writer_is_seen_though_its_waits_for_a_lock_leave_no_room_for_its_renewals() {
    tell(|cluster, writer, reader| {
        let gate = locked_file(cluster, reader);
        let (file, files) = (gate.id(), writer.run(cluster, write));
        let id = files.iter().map(|it| it.0.id()).find(|it| it.shard() != file.shard()).unwrap();
        let _busy = writer.begin(async move |client| {
            let wait = async |_| {
                for _ in 0..12 {
                    let query = Query::TestLock { file, lock: LOCK, wait: true };
                    client.query(file.shard(), &Caller::root(), query).await.unwrap();
                }
            };
            join_all((0..5000).map(wait)).await;
            files
        });
        cluster.world.run_for(8000);
        let size = reader.run(cluster, async move |client| size_of(client, id).await);
        assert_eq!(size, BYTES.len() as u64);
        reader.run(cluster, async |_| drop(gate));
    });
}

/// It stops with its commit under way, just before the recall is first repeated.
#[test]
fn a_writers_deadline_does_not_begin_while_it_is_at_work_on_the_recall() {
    tell(|cluster, writer, reader| {
        let file = open_files(cluster, writer, 1).0.remove(0);
        let id = file.id();
        cluster.part(&[writer.host], &cluster.hosts_of(Some(Role::Object)));
        let _open = writer.run(cluster, async |_| (file.write(0, &[1; 1 << 20]).await, file));
        let mut size = reader.begin(async move |client| size_of(client, id).await);
        cluster.world.run_for(240);
        cluster.world.set_paused(writer.host, true);
        let deadline = WRITER_DEADLINE.mul_f64(0.95).as_millis() as Millis;
        assert!(!cluster.world.run_until(deadline, || size.try_recv().is_ok()));
        assert!(cluster.world.run_until(2000 - deadline, || size.try_recv().is_ok()));
    });
}
