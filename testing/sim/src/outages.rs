//! More object servers fail than the redundancy covers, or a disk dies under a running server.

use shoal_client::{Client, OpenFlags};
use shoal_object::DiskFault;
use shoal_proto::Caller;
use shoal_proto::manager::{Status, Verb};
use shoal_proto::map::Role;
use shoal_proto::meta::SetAttr;
use shoal_proto::object::Depth;
use shoal_testkit::known_bug;

use crate::cluster::Cluster;
use crate::perform::DIRECT_READ;
use crate::server::Drive;
use crate::slips::{copy, swap};
use crate::user::{User, tell_of};
use crate::world::{Host, Millis};

const SERVERS: usize = 8;
const FILES: u8 = 24;
/// Long enough for the managers to give a silent server's positions to others.
const WRITTEN_OFF: Millis = 80_000;

/// Every other file is stored as copies, which a few servers can take with them without a trace.
fn contents(number: u8) -> Vec<u8> {
    vec![number; if number.is_multiple_of(2) { 70_000 } else { 600_000 }]
}

/// Tells `story` of clusters whose files are spread over all their object servers. The first three
/// of those have all the copies of the first file.
fn tell(story: impl Fn(&mut Cluster, &[Host])) {
    tell_of(0..2, |cluster| {
        while cluster.hosts_of(Some(Role::Object)).len() < SERVERS {
            cluster.add_server(Role::Object);
        }
        await_health(cluster, 60_000);
        as_new_client(cluster, async |client| save(client, 0).await);
        let mut servers = cluster.hosts_of(Some(Role::Object));
        servers.sort_by_key(|host| cluster.servers[host].drive.fragment_bytes() < 70_000);
        for number in 1..FILES {
            as_new_client(cluster, async move |client| save(client, number).await);
        }
        story(cluster, &servers);
    });
}

/// Each session starts in another placement group, and has nothing cached.
#[track_caller]
pub fn as_new_client<T: 'static>(
    cluster: &mut Cluster,
    task: impl AsyncFnOnce(&Client) -> T + 'static,
) -> T {
    let host = cluster.clients[0];
    let result = User::start(cluster, host).run(cluster, task);
    cluster.kill(host);
    result
}

async fn save(client: &Client, number: u8) {
    let (root, flags) = (Caller::root(), OpenFlags::WRITE.create_new(0o644));
    let file = client.paths(&root).open(format!("/{number}"), flags).await.unwrap();
    file.write(0, &contents(number)).await.unwrap();
    file.close().await.unwrap();
}

async fn read_all(client: &Client) {
    let root = Caller::root();
    let reads = (0..FILES).map(async |number| {
        let file = client.paths(&root).open(format!("/{number}"), DIRECT_READ).await.unwrap();
        let bytes = contents(number);
        assert!(file.read(0, bytes.len()).await.unwrap() == bytes);
    });
    futures_util::future::join_all(reads).await;
}

pub fn status(cluster: &mut Cluster) -> Status {
    as_new_client(cluster, async |client| client.session().managers().status().await.unwrap())
}

#[track_caller]
pub fn await_health(cluster: &mut Cluster, limit: Millis) {
    let deadline = cluster.world.now() + limit;
    while let [problem, ..] = &status(cluster).problems[..] {
        assert!(cluster.world.now() < deadline, "{problem}");
        cluster.world.run_for(500);
    }
}

#[track_caller]
fn assert_unhealthy_for(cluster: &mut Cluster, span: Millis) {
    let end = cluster.world.now() + span;
    while cluster.world.now() < end {
        assert_ne!(status(cluster).problems, [""; 0]);
        cluster.world.run_for(500);
    }
}

/// As [`assert_unhealthy_for`], and in the end not merely because servers are on other disks.
#[track_caller]
fn assert_shows_a_loss_for(cluster: &mut Cluster, span: Millis) {
    assert_unhealthy_for(cluster, span);
    let problems = status(cluster).problems;
    let is_of_disks = |it: &String| it.contains("other disk");
    assert!(!problems.is_empty() && !problems.iter().any(is_of_disks), "{problems:?}");
}

/// Every file can be read without these servers.
#[track_caller]
fn assert_survives(cluster: &mut Cluster, lost: &[Host]) {
    lost.iter().for_each(|&host| cluster.kill(host));
    as_new_client(cluster, read_all);
}

fn restart_on(cluster: &mut Cluster, host: Host, drive: Drive) {
    swap(cluster, &[host], vec![drive]);
}

/// Servers that have all come back on other disks are barred until an operator accepts those.
fn accept_their_disks(cluster: &mut Cluster, servers: &[Host]) {
    cluster.world.run_for(1000);
    cluster.operate(servers[0], Verb::Vouch);
}

/// Three servers die, and others take all their positions.
fn write_off(cluster: &mut Cluster, rack: &[Host]) {
    rack.iter().for_each(|&host| cluster.kill(host));
    cluster.world.run_for(10_000);
    rack.iter().for_each(|_| cluster.add_server(Role::Object));
    cluster.world.run_for(WRITTEN_OFF);
}

#[test]
fn a_rack_that_was_written_off_is_read_from_as_soon_as_it_is_back() {
    tell(|cluster, servers| {
        let rack = &servers[..3];
        write_off(cluster, rack);
        // So that it cannot hand anything over yet.
        let mut others = cluster.hosts_of(Some(Role::Object));
        others.retain(|host| !rack.contains(host));
        cluster.part(rack, &others);
        rack.iter().for_each(|&host| cluster.start(host));
        as_new_client(cluster, read_all);

        cluster.reunite(rack, &others);
        await_health(cluster, 60_000);
        assert_survives(cluster, &servers[3..5]);
    });
}

#[test]
fn the_one_server_of_a_rack_that_returns_makes_every_object_whole() {
    tell(|cluster, servers| {
        write_off(cluster, &servers[..3]);
        assert_unhealthy_for(cluster, 5000);
        cluster.start(servers[0]);
        await_health(cluster, 60_000);
        assert_survives(cluster, &[servers[0], servers[3]]);
    });
}

#[test]
fn emptied_servers_are_not_healthy_until_the_lost_files_are_deleted() {
    tell(|cluster, servers| {
        servers.iter().for_each(|&host| restart_on(cluster, host, Drive::empty()));
        accept_their_disks(cluster, servers);
        assert_shows_a_loss_for(cluster, 20_000);
        // Nor does a rolling restart make them forget.
        for &host in servers {
            restart_on(cluster, host, Drive::empty());
            assert_unhealthy_for(cluster, 3000);
        }
        assert_shows_a_loss_for(cluster, 5000);
        as_new_client(cluster, async |client| {
            for number in 0..FILES {
                client.paths(&Caller::root()).unlink(format!("/{number}")).await.unwrap();
            }
        });
        await_health(cluster, 120_000);
    });
}

#[test]
fn servers_that_are_all_on_old_disks_are_not_healthy() {
    tell(|cluster, servers| {
        let old = copy(cluster, servers);
        as_new_client(cluster, async |client| save(client, FILES).await);
        servers.iter().zip(old).for_each(|(&host, drive)| restart_on(cluster, host, drive));
        accept_their_disks(cluster, servers);
        assert_shows_a_loss_for(cluster, 20_000);
    });
}

fn an_idle_disk_is_named_and_rebuilt_elsewhere(fault: DiskFault) {
    tell(|cluster, servers| {
        cluster.servers[&servers[0]].drive.set_fragments_fault(Some(fault));
        cluster.world.run_for(50_000);
        let problems = status(cluster).problems.join("; ");
        let name = cluster.world.name(servers[0]);
        assert!(problems.contains(name) && problems.contains("failed disk"), "{problems}");
        await_health(cluster, 120_000);
        assert_survives(cluster, &servers[..3]);
    });
}

#[test]
fn an_idle_disk_that_gives_errors_is_named_and_rebuilt_elsewhere() {
    an_idle_disk_is_named_and_rebuilt_elsewhere(DiskFault::Errors);
}

#[test]
fn an_idle_disk_that_hangs_is_named_and_rebuilt_elsewhere() {
    an_idle_disk_is_named_and_rebuilt_elsewhere(DiskFault::Hang);
}

#[test]
fn reads_wait_for_disks_whose_errors_pass() {
    tell(|cluster, servers| {
        let set_fault = |cluster: &Cluster, fault| {
            servers.iter().for_each(|it| cluster.servers[it].drive.set_fragments_fault(fault));
        };
        let reader = User::on(cluster, 1);
        set_fault(cluster, Some(DiskFault::Errors));
        let mut reading = reader.begin(read_all);
        cluster.world.run_for(20_000);
        set_fault(cluster, None);
        assert!(cluster.world.run_until(15_000, || reading.try_recv().is_ok()), "it has stalled");
        await_health(cluster, 60_000);
    });
}

/// Its heirs have been whole for long, and it has left the map.
#[test]
fn a_server_that_was_written_off_keeps_its_fragments_when_it_returns() {
    tell(|cluster, servers| {
        let drive = |cluster: &Cluster| cluster.servers[&servers[0]].drive.fragment_bytes();
        let held = drive(cluster);
        cluster.kill(servers[0]);
        cluster.world.run_for(WRITTEN_OFF);
        await_health(cluster, 10_000);
        cluster.start(servers[0]);
        for _ in 0..200 {
            cluster.world.run_for(100);
            assert!(
                (held..held + 20_000).contains(&drive(cluster)),
                "{} of {held}",
                drive(cluster)
            );
        }
        await_health(cluster, 10_000);
        assert_survives(cluster, &servers[1..3]);
    });
}

#[test]
fn nothing_is_rebuilt_for_a_server_in_maintenance_until_that_is_ended() {
    tell(|cluster, servers| {
        let stored = |cluster: &Cluster| -> u64 {
            servers[1..].iter().map(|host| cluster.servers[host].drive.fragment_bytes()).sum()
        };
        cluster.operate(servers[0], Verb::Maintain);
        cluster.world.run_for(2000);
        let before = stored(cluster);
        cluster.kill(servers[0]);
        cluster.world.run_for(WRITTEN_OFF);
        assert_eq!(stored(cluster), before);
        assert!(status(cluster).problems[0].ends_with("is down for maintenance"));
        as_new_client(cluster, read_all);

        cluster.operate(servers[0], Verb::Resume);
        await_health(cluster, 20_000);
        assert_survives(cluster, &servers[1..3]);
    });
}

/// An audit sees only what is committed. Here the shard is away from the put until the rack has been
/// written off, and then answers the audit first. So the rack is no longer anybody's former owner.
#[test]
fn a_rack_brings_back_an_object_whose_commit_was_overtaken_by_the_audit() {
    tell(|cluster, servers| {
        let (host, metas) = (cluster.clients[1], cluster.hosts_of(Some(Role::Meta)));
        let writer = User::start(cluster, host);
        let file = writer.run(cluster, async |client| {
            let root = Caller::root();
            for number in 0..FILES {
                client.paths(&root).unlink(format!("/{number}")).await.unwrap();
            }
            client.paths(&root).open("/late", OpenFlags::WRITE.create_new(0o644)).await.unwrap()
        });
        let stored = |cluster: &Cluster, host: &Host| cluster.servers[host].drive.fragment_bytes();
        cluster.world.run_for(WRITTEN_OFF);
        assert!(servers.iter().all(|host| stored(cluster, host) < 20_000));

        // They are heard, and so keep the writer's session, but commit nothing.
        metas.iter().for_each(|one| {
            cluster.part(&[*one], &Vec::from_iter(metas.iter().copied().filter(|it| it != one)))
        });
        let mut saved =
            writer.begin(async move |_| file.write(0, &contents(0)).await.and(file.close().await));
        cluster.world.run_for(2000);
        let rack =
            Vec::from_iter(servers.iter().copied().filter(|it| stored(cluster, it) > 20_000));
        write_off(cluster, &rack);
        cluster.reunite(&metas, &metas);
        assert!(cluster.world.run_until(15_000, || saved.try_recv() == Ok(Ok(()))));
        cluster.world.run_for(WRITTEN_OFF);

        rack.iter().for_each(|&host| cluster.start(host));
        cluster.world.run_for(1000);
        let read = as_new_client(cluster, async |client| {
            let file = client.paths(&Caller::root()).open("/late", OpenFlags::READ).await.unwrap();
            file.read(0, 1 << 20).await
        });
        assert!(read.unwrap() == contents(0));
    });
}

/// The shard has a leader throughout, but the writer cannot reach it until the audit is due.
#[test]
fn an_object_that_lost_every_copy_before_its_commit_does_not_escape_the_audit() {
    tell(|cluster, servers| {
        let host = cluster.clients[1];
        let writer = User::start(cluster, host);
        let file = writer.run(cluster, async |client| {
            let root = Caller::root();
            for number in 0..FILES {
                client.paths(&root).unlink(format!("/{number}")).await.unwrap();
            }
            client.paths(&root).open("/late", OpenFlags::WRITE.create_new(0o644)).await.unwrap()
        });
        cluster.world.run_for(WRITTEN_OFF);
        cluster.part(&[host], &cluster.hosts_of(Some(Role::Meta)));
        let mut saved =
            writer.begin(async move |_| file.write(0, &contents(0)).await.and(file.close().await));
        cluster.world.run_for(3000);
        let stored = |host: &Host| cluster.servers[host].drive.fragment_bytes();
        assert!(servers.iter().any(|host| stored(host) > 20_000));

        servers.iter().for_each(|&host| restart_on(cluster, host, Drive::empty()));
        accept_their_disks(cluster, servers);
        cluster.world.run_for(14_000);
        cluster.reunite(&[host], &cluster.hosts_of(Some(Role::Meta)));
        assert!(cluster.world.run_until(15_000, || saved.try_recv() == Ok(Ok(()))));
        assert_shows_a_loss_for(cluster, 20_000);
    });
}

/// The shard has the truncation, but its caller is cut off before it commits what it has moved.
#[test]
fn a_compaction_whose_object_was_lost_is_not_committed_after_the_audit() {
    tell(|cluster, servers| {
        const LEFT: usize = 100_000;
        let (host, metas) = (cluster.clients[1], cluster.hosts_of(Some(Role::Meta)));
        let user = User::start(cluster, host);
        let file = user.run(cluster, async |client| {
            client.paths(&Caller::root()).open("/1", OpenFlags::READ).await.unwrap().id()
        });
        let old = copy(cluster, servers);
        let stored = |cluster: &Cluster| -> u64 {
            servers.iter().map(|host| cluster.servers[host].drive.fragment_bytes()).sum()
        };
        let before = stored(cluster);

        cluster.part(&[host], servers);
        let mut truncated = user.begin(async move |client| {
            let set = SetAttr { size: Some(LEFT as u64), ..SetAttr::default() };
            client.set_attr(&Caller::root(), file, set).await.map(drop)
        });
        cluster.world.run_for(1000);
        cluster.part(&[host], &metas);
        cluster.reunite(&[host], servers);
        cluster.world.run_for(6000);
        assert!(stored(cluster) > before + LEFT as u64, "nothing was moved");

        servers.iter().zip(old).for_each(|(&host, drive)| restart_on(cluster, host, drive));
        accept_their_disks(cluster, servers);
        await_health(cluster, 19_000);
        cluster.reunite(&[host], &metas);
        assert!(cluster.world.run_until(20_000, || truncated.try_recv() == Ok(Ok(()))));
        let read = as_new_client(cluster, async |client| {
            let file = client.paths(&Caller::root()).open("/1", OpenFlags::READ).await.unwrap();
            file.read(0, 1 << 20).await
        });
        assert!(read.unwrap() == contents(1)[..LEFT]);
    });
}

#[test]
fn calls_that_can_get_no_new_session_give_up_together() {
    let mut cluster = Cluster::boot(0);
    let host = cluster.clients[0];
    let user = User::start(&mut cluster, host);
    user.run(&mut cluster, async |client| client.session().close().await);
    cluster.part(&[host], &cluster.hosts_of(None));
    let mut failed = user.begin(async |client| {
        let stat = async |id| client.stat(&Caller::root(), shoal_proto::FileId(id)).await.is_err();
        futures_util::future::join_all((1..=5).map(stat)).await
    });
    assert!(cluster.world.run_until(130_000, || failed.try_recv() == Ok(vec![true; 5])));
}

fn stored_bytes(cluster: &Cluster) -> u64 {
    cluster.servers.values().map(|server| server.drive.fragment_bytes()).sum()
}

#[test]
fn deleting_makes_room_while_the_managers_are_away() {
    let cluster = &mut Cluster::boot(0);
    await_health(cluster, 60_000);
    as_new_client(cluster, async |client| {
        save(client, 1).await;
        client.close().await
    });
    let (user, managers) = (User::on(cluster, 1), cluster.hosts_of(Some(Role::Manager)));
    let without_it = stored_bytes(cluster) - contents(1).len() as u64;
    managers.iter().for_each(|&host| cluster.kill(host));
    user.run(cluster, async |client| client.paths(&Caller::root()).unlink("/1").await.unwrap());
    cluster.world.run_for(120_000);
    let is_freed = stored_bytes(cluster) < without_it;
    known_bug::always("no-freeing-without-managers", || {
        is_freed.then_some(()).ok_or("the file's objects are still stored".into())
    });
    managers.iter().for_each(|&host| cluster.start(host));
    cluster.world.run_for(120_000);
    assert!(stored_bytes(cluster) < without_it);
}

#[test]
fn one_full_disk_holds_up_no_second_parity_in_a_pool_that_has_grown() {
    let cluster = &mut Cluster::boot_in(0, &["A", "B", "C"].map(String::from));
    await_health(cluster, 60_000);
    as_new_client(cluster, async |client| save(client, 1).await);
    let full = cluster.hosts_of(Some(Role::Object))[0];
    cluster.servers[&full].drive.set_fragment_room(1);
    (0..6).for_each(|_| cluster.add_server(Role::Object));
    cluster.world.run_for(60_000);
    let exposed = |cluster: &mut Cluster| {
        as_new_client(cluster, async |client| {
            let found = shoal_fsck::check(&client.session(), Depth::Index, &drop).await;
            found.unwrap().objects.exposed_objects
        })
    };
    assert_eq!(exposed(cluster), 0);
    cluster.servers[&full].drive.set_fragment_room(1 << 30);
    await_health(cluster, 60_000);
    assert_eq!(exposed(cluster), 0);
}
