//! Stories of a lost object server, whose fragments the other members of its groups decode.

use fastrand::Rng;
use shoal_client::{Client, OpenFlags};
use shoal_proto::Caller;
use shoal_proto::manager::Verb;
use shoal_proto::map::Role;
use shoal_proto::marks::{self, Mark};

use crate::cluster::Cluster;
use crate::user::User;
use crate::{audit, panics};

const FILES: u64 = 40;

fn contents(file: u64) -> Vec<u8> {
    let mut bytes = vec![0; 100_001];
    Rng::with_seed(file).fill(&mut bytes);
    bytes
}

async fn write_files(client: &Client) {
    for number in 0..FILES {
        let flags = OpenFlags::WRITE.create(0o644);
        let file = client.paths(&Caller::root()).open(format!("/{number}"), flags).await.unwrap();
        file.write(0, &contents(number)).await.unwrap();
        file.close().await.unwrap();
    }
}

async fn check_files(client: &Client) {
    for number in 0..FILES {
        let file = client
            .paths(&Caller::root())
            .open(format!("/{number}"), OpenFlags::READ)
            .await
            .unwrap();
        assert!(file.read(0, 200_000).await.unwrap() == contents(number), "file {number}");
    }
}

#[test]
fn a_rebuild_is_whole_though_its_decoders_die_stall_and_are_cut_off() {
    let story = |seed: u64| {
        let domains = Vec::from_iter((0..10).map(|nth| format!("rack{nth}")));
        let (mut cluster, mut rng) = (Cluster::boot_in(seed, &domains), Rng::with_seed(seed));
        cluster.world.run_for(15_000);
        let user = User::on(&mut cluster, 0);
        user.run(&mut cluster, write_files);

        let mut servers = cluster.hosts_of(Some(Role::Object));
        servers.sort_by_key(|host| cluster.servers[host].drive.fragment_bytes());
        let lost = servers.pop().unwrap();
        // So that the faults meet the rebuild under way.
        servers.iter().for_each(|&it| cluster.world.network.set_bandwidth(it, Some(300_000)));
        let stored = |cluster: &Cluster| -> u64 {
            servers.iter().map(|it| cluster.servers[it].drive.fragment_bytes()).sum()
        };
        let before = stored(&cluster);
        cluster.kill(lost);
        cluster.operate(lost, Verb::Drain);
        let has_begun = |_| {
            cluster.world.run_for(20);
            stored(&cluster) > before
        };
        assert!((0..1000).any(has_begun));

        rng.shuffle(&mut servers);
        let [dead, paused, cut_off] = [servers[0], servers[1], servers[2]];
        cluster.kill(dead);
        cluster.world.set_paused(paused, true);
        cluster.part(&[cut_off], &servers[5..]);
        cluster.world.run_for(rng.u64(500..8000));
        cluster.reunite(&[cut_off], &servers[5..]);
        cluster.world.set_paused(paused, false);
        cluster.start(dead);
        let is_healthy = |_| {
            cluster.world.run_for(2000);
            user.run(&mut cluster, audit::problems).is_ok()
        };
        assert!((0..30).any(is_healthy));

        rng.shuffle(&mut servers);
        servers.iter().for_each(|&it| cluster.world.network.set_bandwidth(it, None));
        servers[..2].iter().for_each(|&host| cluster.kill(host));
        user.run(&mut cluster, check_files);
    };
    for seed in 0..6 {
        assert_eq!(panics::catch(|| story(seed)), Ok(()), "seed {seed}");
    }
    assert!(marks::take().contains_key(&Mark("another server decoded a fragment for its owner")));
}
