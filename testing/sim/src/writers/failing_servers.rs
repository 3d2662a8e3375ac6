//! Whether a live writer is seen while a metadata server dies, stops or is cut off.

use super::*;

/// Has `strike` befall each metadata server in turn, in a new cluster each time. So it befalls the
/// writer's relay, a file's leader, and one that is both. It says when a pause is to end.
fn sightings(looker: Looker, strike: impl Fn(&mut Cluster, Host) -> Millis) -> Vec<Sighting> {
    let trial = |seed, victim: usize| {
        let mut cluster = Cluster::boot(seed);
        let victim = *cluster.hosts_of(Some(Role::Meta)).get(victim)?;
        let [writer, reader] = users(&mut cluster);
        let files = writer.run(&mut cluster, write);
        let wanted: Vec<_> = files.iter().map(|(file, delay)| (file.id(), *delay)).collect();
        let opened =
            Vec::from_iter(wanted.iter().map(|it| it.0).filter(|_| looker == Looker::Writer));
        let opened = reader.run(&mut cluster, async |client| {
            // An open that can read would have the writer commit before the fault.
            let root = &Caller::root();
            join_all(opened.into_iter().map(|file| client.open(root, file, OpenFlags::WRITE))).await
        });
        let phase = cluster.world.rng.u64(1000..2000);
        cluster.world.run_for(phase);

        let mut seen = reader.begin(async move |client| {
            let began = Instant::now();
            let look = async |(file, delay)| {
                sleep(Duration::from_millis(delay)).await;
                Sighting { size: size_of(client, file).await, after: began.elapsed() }
            };
            join_all(wanted.into_iter().map(look)).await
        });
        let lasts = strike(&mut cluster, victim);
        cluster.world.run_for(lasts);
        cluster.world.set_paused(victim, false);
        cluster.world.run_for(FOR_GOOD);
        writer.run(&mut cluster, async |_| drop(files));
        let seen = seen.try_recv().expect("the reader has stalled");
        reader.run(&mut cluster, async |_| drop(opened));
        Some(seen)
    };
    let trials = SEEDS.flat_map(|seed| (0..4).map(move |victim| (seed, victim)));
    let seen = trials.filter_map(|(seed, victim)| panics::catch(|| trial(seed, victim)).unwrap());
    seen.flatten().collect()
}

#[track_caller]
fn assert_all_seen(sightings: &[Sighting], within: Millis) {
    let missed = sightings.iter().filter(|seen| seen.size != BYTES.len() as u64).count();
    let slowest = sightings.iter().map(|seen| seen.after).max().unwrap();
    assert_eq!(missed, 0, "of {}", sightings.len());
    assert!(slowest < Duration::from_millis(within), "{slowest:?}");
}

fn stop_for(span: Millis) -> impl Fn(&mut Cluster, Host) -> Millis {
    move |cluster, server| {
        cluster.world.set_paused(server, true);
        span
    }
}

#[test]
fn another_writer_misses_nothing_when_a_metadata_server_dies_silently() {
    assert_all_seen(&sightings(Looker::Writer, stop_for(FOR_GOOD)), 4000);
}

/// A writer whose relay it was takes over a deadline to find another.
#[test]
fn a_reader_misses_nothing_when_a_metadata_server_dies_silently() {
    assert_all_seen(&sightings(Looker::Reader, stop_for(FOR_GOOD)), 4000);
}

#[test]
fn another_writer_misses_nothing_when_a_metadata_server_is_cut_off_for_a_while() {
    for span in [900, 1800, 5000] {
        let seen = sightings(Looker::Writer, |cluster, server| {
            let others = cluster.hosts_of(None).into_iter().chain(cluster.clients.clone());
            let others = Vec::from_iter(others.filter(|it| *it != server));
            cluster.part(&[server], &others);
            cluster.world.run_for(span);
            cluster.reunite(&[server], &others);
            0
        });
        assert_all_seen(&seen, 5000);
    }
}

#[test]
fn a_live_writer_is_not_missed_when_a_metadata_server_stops_for_just_over_a_lease() {
    for looker in [Looker::Reader, Looker::Writer] {
        assert_all_seen(&sightings(looker, stop_for(1200)), 4000);
    }
}

#[test]
fn a_live_writer_is_not_missed_when_a_metadata_server_is_killed() {
    for looker in [Looker::Reader, Looker::Writer] {
        let seen = sightings(looker, |cluster, server| {
            cluster.kill(server);
            FOR_GOOD
        });
        assert_all_seen(&seen, 3000);
    }
}

#[test]
fn a_live_writer_is_not_missed_when_its_shard_is_starved_for_longer_than_the_deadline() {
    let seen = sightings(Looker::Reader, |cluster, server| {
        cluster.servers[&server].drive.starve(true);
        cluster.world.run_for(4000);
        cluster.servers[&server].drive.starve(false);
        0
    });
    assert_all_seen(&seen, 5000);
}

/// The new leader has never heard from the writer, and now cannot.
#[test]
fn another_writer_misses_nothing_when_a_relay_dies_as_another_server_hands_a_shard_over() {
    for delay in (0..1500).step_by(100) {
        assert_all_seen(&sightings(Looker::Writer, die_in_handover(delay)), delay + FOR_GOOD);
    }
}

#[test]
fn a_reader_misses_nothing_when_a_relay_dies_as_another_server_hands_a_shard_over() {
    for delay in (0..1500).step_by(100) {
        let seen = sightings(Looker::Reader, die_in_handover(delay));
        assert_all_seen(&seen, delay + FOR_GOOD);
    }
}

fn die_in_handover(delay: Millis) -> impl Fn(&mut Cluster, Host) -> Millis {
    move |cluster, server| {
        let other = cluster.hosts_of(Some(Role::Meta)).into_iter().find(|it| *it != server);
        cluster.operate(other.unwrap(), Verb::Drain);
        cluster.world.run_for(delay);
        cluster.world.set_paused(server, true);
        FOR_GOOD
    }
}

/// Without the managers nobody stands either end of the link down.
#[test]
fn a_reader_misses_nothing_when_a_relay_has_long_been_cut_off_from_a_leader() {
    const CUT: Millis = 10_000;
    for victim in 0..3 {
        tell_of(SEEDS, |cluster| {
            let [writer, reader] = users(cluster);
            let files = writer.run(cluster, write);
            let ids = Vec::from_iter(files.iter().map(|(file, _)| file.id()));
            cluster.hosts_of(Some(Role::Manager)).into_iter().for_each(|it| cluster.kill(it));
            let servers = cluster.hosts_of(Some(Role::Meta));
            let (one, other) = ([servers[victim]], [servers[(victim + 1) % servers.len()]]);
            cluster.part(&one, &other);
            cluster.world.run_for(CUT);
            let mut sizes = reader.begin(async move |client| {
                join_all(ids.into_iter().map(|file| size_of(client, file))).await
            });
            cluster.world.run_for(CUT);
            cluster.reunite(&one, &other);
            assert!(cluster.world.run_until(60_000, || !sizes.is_empty()));
            writer.run(cluster, async |_| drop(files));
            let sizes = sizes.try_recv().unwrap();
            assert!(sizes.iter().all(|it| *it == BYTES.len() as u64), "{sizes:?}");
        });
    }
}
