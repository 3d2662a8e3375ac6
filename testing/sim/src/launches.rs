//! Stories of a crowd that reads one file, through its nodes' caches and the servers that lend it out.

use fastrand::Rng;
use futures_util::future::join_all;
use shoal_client::{Client, OpenFlags};
use shoal_proto::Caller;
use shoal_proto::data::Layout;
use shoal_proto::map::Role;
use shoal_proto::marks::{self, Mark};
use shoal_proto::meta::SetAttr;

use crate::cluster::Cluster;
use crate::panics;
use crate::user::User;

const SERVERS: usize = 12;
const NODES: usize = 16;
const RANKS: usize = 3;
const PATHS: [&str; 2] = ["/program", "/input"];
/// Small enough to be stored as copies, so that most servers of a small cluster can lend it.
const COPIED_BYTES: usize = 30_000;
/// In a code of 2+2, which leaves each data fragment four lenders.
const CODED_BYTES: usize = 100_001;

fn contents(path: usize, version: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    Rng::with_seed(version << 8 | path as u64).fill(&mut bytes);
    bytes
}

async fn narrow_the_code(client: &Client) {
    let layout = Some(Layout { stripe_count: 2, stripe_bytes: 0, ..Layout::default() });
    let narrow = SetAttr { layout, ..SetAttr::default() };
    client.paths(&Caller::root()).set_attr("/", narrow).await.unwrap();
}

async fn overwrite(client: &Client, version: u64, len: usize) {
    for (nth, path) in PATHS.iter().enumerate() {
        let file =
            client.paths(&Caller::root()).open(path, OpenFlags::WRITE.create(0o644)).await.unwrap();
        file.write(0, &contents(nth, version, len)).await.unwrap();
        file.close().await.unwrap();
    }
}

async fn launch(client: &Client, version: u64, len: usize) {
    let rank = async |rank: usize| {
        for (nth, path) in PATHS.iter().enumerate() {
            let file = client.paths(&Caller::root()).open(path, OpenFlags::READ).await.unwrap();
            let (from, expected) = (rank * 9000, contents(nth, version, len));
            let read = file.read(from as u64, len).await.unwrap();
            assert!(read == expected[from..], "{path} is not of version {version}");
            file.close().await.unwrap();
        }
    };
    join_all((0..RANKS).map(rank)).await;
}

#[test]
fn a_crowd_gets_no_old_or_foreign_byte_while_owners_and_lenders_die_stall_and_are_cut_off() {
    tell(COPIED_BYTES);
}

#[test]
fn nor_does_a_crowd_that_must_decode_what_it_borrows() {
    tell(CODED_BYTES);
}

fn tell(len: usize) {
    let story = |seed: u64| {
        let domains = Vec::from_iter((0..SERVERS).map(|nth| format!("rack{nth}")));
        let (mut cluster, mut rng) = (Cluster::boot_in(seed, &domains), Rng::with_seed(seed));
        cluster.world.run_for(15_000);
        let writer = User::on(&mut cluster, 0);
        if len == CODED_BYTES {
            writer.run(&mut cluster, narrow_the_code);
        }
        let hosts =
            Vec::from_iter((0..NODES).map(|nth| cluster.world.add_host(format!("node{nth}"))));
        let nodes = Vec::from_iter(hosts.iter().map(|&host| User::start(&mut cluster, host)));
        let mut servers = cluster.hosts_of(Some(Role::Object));
        for version in 0..5 {
            writer.run(&mut cluster, async move |client| overwrite(client, version, len).await);
            let begin =
                |node: &User| node.begin(async move |client| launch(client, version, len).await);
            let launches = Vec::from_iter(nodes.iter().map(begin));
            cluster.world.run_for(rng.u64(..12));
            rng.shuffle(&mut servers);
            let [dead, paused, cut_off] = [servers[0], servers[1], servers[2]];
            cluster.world.network.set_dark(dead, rng.bool());
            cluster.kill(dead);
            cluster.world.set_paused(paused, true);
            // It hears the crowd, but not the owners whose fragments it should lend.
            cluster.part(&[cut_off], &servers[3..]);
            let is_over =
                cluster.world.run_until(15_000, || launches.iter().all(|it| !it.is_empty()));
            assert!(is_over, "the launch of version {version} has stalled");

            cluster.reunite(&[cut_off], &servers[3..]);
            cluster.world.set_paused(paused, false);
            cluster.world.network.set_dark(dead, false);
            cluster.start(dead);
            cluster.world.run_for(5000);
        }
    };
    for seed in 0..6 {
        assert_eq!(panics::catch(|| story(seed)), Ok(()), "seed {seed}");
    }
    let reached = marks::take();
    for mark in [
        "a read was served from the cache of objects",
        "a lender served blocks of a hot fragment",
        "a reader went back to the owner of a hot fragment",
    ] {
        assert!(reached.contains_key(&Mark(mark)), "never reached: {mark}");
    }
}
