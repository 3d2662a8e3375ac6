//! A file's modification time is that of its last write, however late the commit comes.

use std::time::Duration;

use shoal_client::{File, OpenFlags};
use shoal_proto::map::Role;
use shoal_proto::meta::{SetAttr, SetTime};
use shoal_proto::{Caller, FileId, ShardId, Timestamp};

use crate::cluster::Cluster;
use crate::eviction::directory_on;
use crate::opener::Opener;
use crate::starving::leaders;
use crate::user::{User, tell_of, users};
use crate::world::{Host, Millis};

/// More than a request's way to its shard, and the drift of two clocks in a few pauses.
const TOLERANCE: Duration = Duration::from_millis(500);
const PAUSE: Millis = 3000;
const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// Tells `story` of two clients that have the file open to write.
fn tell(story: impl Fn(&mut Cluster, &Opener, &Opener)) {
    tell_of(0..2, |cluster| {
        cluster.world.run_for(15_000);
        let flags = OpenFlags::READ_WRITE.create(0o644);
        let [one, other] = users(cluster).map(|user| Opener::open(cluster, user, flags));
        cluster.world.run_for(PAUSE);
        story(cluster, &one, &other);
    });
}

/// Returns the time just afterwards by the shard's clock, which the file shares with its directory.
fn write(cluster: &mut Cluster, writer: &Opener, offset: u64, len: usize) -> Timestamp {
    writer.run(cluster, async move |client, file| {
        file.write(offset, &vec![7; len]).await.unwrap();
        let touch = SetAttr { modified: Some(SetTime::Now), ..SetAttr::default() };
        client.set_attr(&file.caller(), FileId::ROOT, touch).await.unwrap().modified
    })
}

fn save(cluster: &mut Cluster, writer: &Opener) {
    writer.run(cluster, async |_, file| file.save().await.unwrap());
}

fn set_time(cluster: &mut Cluster, owner: &Opener, time: Timestamp) {
    let set = SetAttr { modified: Some(SetTime::To(time)), ..SetAttr::default() };
    owner.run(cluster, async |_, file| file.set_attr(set).await.unwrap());
}

fn modified(cluster: &mut Cluster, looker: &Opener) -> Timestamp {
    looker.run(cluster, async |_, file| file.stat().await.unwrap().modified)
}

#[track_caller]
fn assert_modified_at(cluster: &mut Cluster, looker: &Opener, written: Timestamp) {
    let found = modified(cluster, looker);
    assert!(
        (written - TOLERANCE..written + TOLERANCE).contains(&found),
        "{found:?} for a write at {written:?}"
    );
}

#[test]
fn neither_a_close_nor_another_clients_stat_moves_the_time() {
    tell(|cluster, writer, other| {
        for is_saved in [true, false] {
            let (written, shown) = (write(cluster, writer, 0, 1), modified(cluster, writer));
            cluster.world.run_for(PAUSE);
            assert_eq!(modified(cluster, writer), shown);
            if is_saved {
                save(cluster, writer);
            }
            assert_modified_at(cluster, other, written);
            assert_eq!(modified(cluster, writer), modified(cluster, other));
        }
    });
}

#[test]
fn a_commits_wait_for_its_objects_does_not_move_the_time() {
    for len in [100 << 10, 2 << 20] {
        tell(|cluster, writer, other| {
            let (host, objects) = ([writer.user.host], cluster.hosts_of(Some(Role::Object)));
            cluster.part(&host, &objects);
            let (written, file) = (write(cluster, writer, 0, len), writer.file.clone());
            let saved = writer.user.begin(async move |_| file.save().await.unwrap());
            assert!(!cluster.world.run_until(PAUSE, || !saved.is_empty()));
            cluster.reunite(&host, &objects);
            assert_modified_at(cluster, other, written);
        });
    }
}

#[test]
fn no_clients_clock_is_stored() {
    for days in [-1, 1] {
        tell(|cluster, writer, other| {
            cluster.world.step_wall_clock(writer.user.host, days * DAY.as_secs() as i64);
            let written = write(cluster, writer, 0, 1);
            cluster.world.run_for(PAUSE);
            assert_modified_at(cluster, other, written);
        });
    }
}

#[test]
fn a_late_commit_of_an_earlier_write_changes_the_time_and_does_not_turn_it_back() {
    tell(|cluster, first, second| {
        write(cluster, first, 0, 1);
        cluster.world.run_for(PAUSE);
        let written = write(cluster, second, 100, 1);
        let before = second.run(cluster, async |client, file| {
            file.save().await.unwrap();
            client.committed(&file.caller(), file.id()).await.unwrap().modified
        });
        cluster.world.run_for(PAUSE);
        save(cluster, first);
        assert!(modified(cluster, second) > before);
        assert_modified_at(cluster, second, written);
    });
}

#[test]
fn a_time_that_is_set_outlasts_the_writes_before_it_and_no_write_after_it() {
    tell(|cluster, writer, other| {
        let now = write(cluster, writer, 0, 1);
        for (setter, time) in [(writer, now - DAY), (other, now - DAY), (writer, now + DAY)] {
            write(cluster, writer, 0, 1);
            set_time(cluster, setter, time);
            save(cluster, writer);
            assert_eq!([modified(cluster, writer), modified(cluster, other)], [time; 2]);

            let written = write(cluster, writer, 0, 1);
            cluster.world.run_for(PAUSE);
            assert_ne!(modified(cluster, writer), time);
            assert_modified_at(cluster, other, written);
        }
    });
}

#[test]
fn a_commits_wait_for_a_leader_does_not_move_the_time() {
    // The commit waits at the server that is left, or else at its client.
    for left in [1, 0] {
        tell(|cluster, writer, other| {
            writer.write(cluster, "new");
            let (file, servers) = (writer.file.clone(), cluster.hosts_of(Some(Role::Meta)));
            // Any of them may be the next leader, and only that one's clock may date the write.
            servers
                .iter()
                .zip(1..)
                .for_each(|(it, nth)| cluster.world.step_wall_clock(*it, 60 * nth));
            let written = Vec::from_iter(servers.iter().map(|it| cluster.world.wall_clock(*it)));
            servers[left..].iter().for_each(|it| cluster.kill(*it));
            cluster.world.run_for(PAUSE);
            let saved = writer.user.begin(async move |_| file.save().await.unwrap());
            assert!(!cluster.world.run_until(PAUSE, || !saved.is_empty()));
            servers[left..].iter().for_each(|it| cluster.start(*it));
            assert!(cluster.world.run_until(60_000, || !saved.is_empty()));
            let leader = leaders(cluster, &other.user)[usize::from(writer.file.id().shard().0)];
            let leader = servers.iter().position(|it| leader.unwrap().0 as usize == it.0);
            assert_modified_at(cluster, other, written[leader.unwrap()]);
        });
    }
}

#[test]
fn a_write_through_a_descriptor_from_before_a_step_of_all_clocks_has_the_new_time() {
    tell(|cluster, writer, other| {
        cluster.world.hosts().for_each(|host| cluster.world.step_wall_clock(host, 3));
        let written = write(cluster, writer, 0, 1);
        save(cluster, writer);
        assert_modified_at(cluster, other, written);
    });
}

#[test]
fn a_write_by_an_idle_client_whose_clocks_run_slow_has_the_shards_time() {
    tell(|cluster, _, other| {
        // Slower than any server's, whatever the seed.
        let host = cluster.world.add_host_with_rate("slow".into(), 0.92);
        let user = User::start(cluster, host);
        let writer = Opener::open(cluster, user, OpenFlags::READ_WRITE);
        cluster.world.run_for(30_000);
        let written = write(cluster, &writer, 0, 1);
        save(cluster, &writer);
        assert_modified_at(cluster, other, written);
    });
}

#[test]
fn a_write_by_an_idle_client_has_the_new_time_after_a_step_of_the_servers_clocks_alone() {
    tell(|cluster, writer, other| {
        cluster.hosts_of(None).into_iter().for_each(|host| cluster.world.step_wall_clock(host, 3));
        cluster.world.run_for(PAUSE);
        let written = write(cluster, writer, 0, 1);
        save(cluster, writer);
        assert_modified_at(cluster, other, written);
    });
}

fn create(cluster: &mut Cluster, user: &User, path: String) -> File {
    user.run(cluster, async move |client| {
        client.paths(&Caller::root()).open(path, OpenFlags::WRITE.create(0o644)).await.unwrap()
    })
}

/// Writes two files in turn, and closes the later one first. The other's commit then lies in a paused server's socket.
fn assert_dated_in_turn(cluster: &mut Cluster, files: [(&User, File); 2], pause: Millis) {
    let [(first, data), (second, index)] = files.map(|(user, file)| {
        cluster.world.run_for(pause);
        (user, user.run(cluster, async move |_| file.write(0, b"x").await.map(|()| file).unwrap()))
    });
    let ids = [data.id(), index.id()];
    second.run(cluster, async move |_| index.close().await.unwrap());
    let servers = cluster.hosts_of(Some(Role::Meta));
    servers.iter().for_each(|it| cluster.world.set_paused(*it, true));
    let closed = first.begin(async move |_| data.close().await.unwrap());
    cluster.world.run_for(300);
    servers.iter().for_each(|it| cluster.world.set_paused(*it, false));
    assert!(cluster.world.run_until(PAUSE, || !closed.is_empty()));
    let [data, index] = ids.map(|file| {
        second.run(cluster, async move |it| it.stat(&Caller::root(), file).await.unwrap().modified)
    });
    assert!(data < index, "the data has {data:?}, and its index {index:?}");
}

#[test]
fn one_programs_files_on_two_shards_are_dated_in_the_order_of_their_writes() {
    for is_reversed in [false, true] {
        tell_of(0..3, |cluster| {
            cluster.world.run_for(15_000);
            let [user] = users(cluster);
            let led = leaders(cluster, &user).into_iter().map(|it| Host(it.unwrap().0 as usize));
            let led = Vec::from_iter(led);
            let other = led.iter().position(|it| *it != led[0]).unwrap();
            let far =
                user.run(cluster, async move |it| directory_on(it, ShardId(other as u16)).await);
            let mut dirs = [String::new(), far];
            // The two leaders' clocks drift until they can be set within 0.1 s. The client's is a day off.
            let lag = |cluster: &Cluster| {
                let [ours, theirs] =
                    [0, other].map(|it| cluster.world.wall_clock(led[it]).millis());
                ours as i64 - theirs as i64 + 100
            };
            while lag(cluster).rem_euclid(1000) > 200 {
                cluster.world.run_for(100);
            }
            cluster.world.step_wall_clock(led[other], lag(cluster).div_euclid(1000));
            cluster.world.step_wall_clock(user.host, DAY.as_secs() as i64);
            dirs.rotate_left(is_reversed.into());
            let files = dirs.map(|dir| (&user, create(cluster, &user, format!("{dir}/file"))));
            assert_dated_in_turn(cluster, files, 0);
        });
    }
}

#[test]
fn two_clients_files_are_dated_in_the_order_of_their_writes() {
    tell_of(0..3, |cluster| {
        cluster.world.run_for(15_000);
        let [one, other] = users(cluster);
        let files = [(&one, "/data"), (&other, "/index")]
            .map(|(user, path)| (user, create(cluster, user, path.into())));
        // More than a reply's way, and the drift of the simulated clocks.
        assert_dated_in_turn(cluster, files, 100);
    });
}
