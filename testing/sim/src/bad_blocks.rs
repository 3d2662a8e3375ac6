//! More object servers have bad blocks or read errors than an object may lose, and nothing is lost.

use fastrand::Rng;
use shoal_client::{Client, OpenFlags};
use shoal_object::DiskFault;
use shoal_proto::Caller;
use shoal_proto::data::BLOCK_BYTES;
use shoal_proto::manager::Verb;
use shoal_proto::map::Role;
use shoal_proto::object::Depth;

use crate::cluster::Cluster;
use crate::outages::{as_new_client, await_health};
use crate::panics;
use crate::perform::DIRECT_READ;
use crate::world::Host;

/// One object, of four data fragments and two of parity.
const FILE_BYTES: usize = 1 << 20;

fn contents() -> Vec<u8> {
    let mut bytes = vec![0; FILE_BYTES];
    Rng::with_seed(1).fill(&mut bytes);
    bytes
}

fn tell(story: impl Fn(&mut Cluster, &[Host])) {
    let with_file = |seed| {
        let domains = Vec::from_iter((0..6).map(|nth| format!("rack{nth}")));
        let mut cluster = Cluster::boot_in(seed, &domains);
        cluster.world.run_for(25_000);
        await_health(&mut cluster, 60_000);
        as_new_client(&mut cluster, async |client| {
            let (root, flags) = (Caller::root(), OpenFlags::WRITE.create_new(0o644));
            let file = client.paths(&root).open("/file", flags).await.unwrap();
            file.write(0, &contents()).await.unwrap();
            file.close().await.unwrap();
        });
        let servers = cluster.hosts_of(Some(Role::Object));
        story(&mut cluster, &servers);
    };
    (0..2).for_each(|seed| assert_eq!(panics::catch(|| with_file(seed)), Ok(()), "seed {seed}"));
}

/// Flips a bit in each of three fragments, each in another row, and returns their servers.
fn rot_in_three_rows(cluster: &Cluster, servers: &[Host]) -> [Host; 3] {
    let bytes = contents();
    let rotten = [0, 1, 2].map(|nth| {
        let sample = &bytes[nth * (FILE_BYTES * 11 / 32 + BLOCK_BYTES as usize)..][..16];
        *servers.iter().find(|it| cluster.servers[it].drive.rot_in(sample)).unwrap()
    });
    assert!(rotten[0] != rotten[1] && rotten[1] != rotten[2]);
    rotten
}

async fn read(client: &Client) {
    let file = client.paths(&Caller::root()).open("/file", DIRECT_READ).await.unwrap();
    assert!(file.read(0, FILE_BYTES).await.unwrap() == contents());
}

async fn check(client: &Client) -> shoal_fsck::Objects {
    shoal_fsck::check(&client.session(), Depth::Bytes, &drop).await.unwrap().objects
}

fn assert_whole(cluster: &mut Cluster, servers: &[Host]) {
    cluster.world.run_for(10_000);
    await_health(cluster, 60_000);
    servers[..2].iter().for_each(|&host| cluster.kill(host));
    as_new_client(cluster, read);
}

fn set_fault(cluster: &Cluster, servers: &[Host], fault: Option<DiskFault>) {
    servers.iter().for_each(|it| cluster.servers[it].drive.set_fragments_fault(fault));
}

#[test]
fn rot_in_three_rows_is_read_around_and_mended() {
    tell(|cluster, servers| {
        rot_in_three_rows(cluster, servers);
        as_new_client(cluster, read);
        assert_whole(cluster, servers);
    });
}

#[test]
fn rot_in_three_rows_outlasts_restarts_and_is_mended() {
    tell(|cluster, servers| {
        let rotten = rot_in_three_rows(cluster, servers);
        rotten.iter().for_each(|&host| cluster.kill(host));
        rotten.iter().for_each(|&host| cluster.start(host));
        assert_whole(cluster, servers);
    });
}

#[test]
fn rot_in_three_rows_is_mended_though_one_of_its_servers_is_drained_or_lost() {
    for is_lost in [false, true] {
        tell(|cluster, servers| {
            let [leaver, ..] = rot_in_three_rows(cluster, servers);
            if is_lost {
                cluster.kill(leaver);
            }
            cluster.operate(leaver, Verb::Drain);
            cluster.world.run_for(40_000);
            if !is_lost {
                cluster.kill(leaver);
            }
            cluster.operate(leaver, Verb::Forget);
            let rest = Vec::from_iter(servers.iter().copied().filter(|&it| it != leaver));
            assert_whole(cluster, &rest);
        });
    }
}

#[test]
fn fsck_calls_no_object_missing_that_can_be_read_row_by_row() {
    tell(|cluster, servers| {
        rot_in_three_rows(cluster, servers);
        let found = as_new_client(cluster, check);
        assert_eq!((found.missing_objects, found.silent_servers.len()), (0, 0));
    });
}

/// A repair refuses to go on while a server is silent.
#[test]
fn servers_with_read_errors_give_fsck_no_answer_and_lose_nothing() {
    for are_restarted in [false, true] {
        tell(|cluster, servers| {
            let mut by_use = servers.to_vec();
            by_use.sort_by_key(|it| cluster.servers[it].drive.fragment_bytes());
            let victims = &by_use[3..];
            set_fault(cluster, victims, Some(DiskFault::BadSectors));
            for &host in victims.iter().filter(|_| are_restarted) {
                cluster.kill(host);
                cluster.start(host);
            }
            cluster.world.run_for(5000);
            assert_eq!(as_new_client(cluster, check).silent_servers.len(), 3);
            set_fault(cluster, victims, None);
            assert_whole(cluster, servers);
        });
    }
}
