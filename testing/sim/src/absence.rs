//! Work goes on while all managers are away, even if their last map had reached only some servers.

use std::time::Duration;

use fastrand::Rng;
use shoal_client::{Client, OpenFlags};
use shoal_proto::manager::Verb;
use shoal_proto::map::Role;
use shoal_proto::{Caller, Errno};
use tokio::time::timeout;

use crate::cluster::Cluster;
use crate::perform::DIRECT_READ;
use crate::server::Drive;
use crate::slips::swap;
use crate::user::{User, tell_of, users};
use crate::world::Host;

/// Between them they have three to six object servers, and three or four metadata servers.
const SEEDS: std::ops::Range<u64> = 0..6;
const FILES: u8 = 8;

impl User {
    /// The files are too large to live with their inodes, and spread over the shards.
    #[track_caller]
    pub fn save(&self, cluster: &mut Cluster) {
        self.run(cluster, write_all);
    }

    #[track_caller]
    pub fn check(&self, cluster: &mut Cluster) {
        self.run(cluster, read_back);
    }
}

pub async fn write_all(client: &Client) {
    let root = Caller::root();
    for number in 0..FILES {
        let (paths, flags) = (client.paths(&root), OpenFlags::WRITE.create_new(0o644));
        paths.mkdir(format!("/{number}"), 0o755).await.unwrap();
        let file = paths.open(format!("/{number}/file"), flags).await.unwrap();
        file.write(0, &contents(number)).await.unwrap();
        file.close().await.unwrap();
    }
}

pub async fn read_back(client: &Client) {
    let root = Caller::root();
    for number in 0..FILES {
        let (paths, bytes) = (client.paths(&root), contents(number));
        let file = paths.open(format!("/{number}/file"), DIRECT_READ).await.unwrap();
        assert!(file.read(0, bytes.len()).await.unwrap() == bytes);
    }
}

fn contents(number: u8) -> Vec<u8> {
    vec![number; 100_000]
}

/// Tells `story` of several settled clusters, each with a writer and a reader.
pub fn tell(story: impl Fn(&mut Cluster, &User, &User)) {
    tell_of(SEEDS, |cluster| {
        cluster.world.run_for(15_000);
        let [writer, reader] = users(cluster);
        story(cluster, &writer, &reader);
    });
}

fn part_from_managers(cluster: &Cluster, these: &[Host]) {
    cluster.part(these, &cluster.hosts_of(Some(Role::Manager)));
}

pub fn kill_managers(cluster: &mut Cluster) {
    cluster.hosts_of(Some(Role::Manager)).into_iter().for_each(|host| cluster.kill(host));
}

/// Has the managers make a map under which older puts are refused, and tell only `informed`.
fn tell_only(cluster: &mut Cluster, informed: &[Host]) {
    let mut others = [Role::Meta, Role::Object].map(|role| cluster.hosts_of(Some(role))).concat();
    others.retain(|host| !informed.contains(host));
    part_from_managers(cluster, &others);
    cluster.kill(informed[0]);
    cluster.start(informed[0]);
    cluster.world.run_for(1200);
    kill_managers(cluster);
}

#[test]
fn no_allocation_waits_for_managers_that_are_away() {
    async fn allocate(client: &Client, bytes: u64) -> Result<(), Errno> {
        let file = crate::eviction::open(client, "/file").await;
        timeout(Duration::from_secs(1), file.check_room(0..bytes)).await.expect("it has waited")
    }
    tell(|cluster, informed, uninformed| {
        let space = informed.run(cluster, async |client| client.space().await.unwrap());
        let too_many = 2 * space.data.total_bytes;
        let refusal = informed.run(cluster, async move |client| allocate(client, too_many).await);
        assert_eq!(refusal, Err(Errno::NoSpace));
        kill_managers(cluster);
        uninformed.run(cluster, async |client| allocate(client, 1).await.unwrap());
        cluster.world.run_for(15_000);
        for bytes in [1, too_many] {
            informed.run(cluster, async move |client| allocate(client, bytes).await.unwrap());
        }
    });
}

#[test]
fn a_writer_gets_the_map_that_only_the_object_servers_were_told() {
    tell(|cluster, writer, reader| {
        tell_only(cluster, &cluster.hosts_of(Some(Role::Object)));
        writer.save(cluster);
        reader.check(cluster);
    });
}

#[test]
fn a_map_that_died_with_its_only_holder_bars_no_write() {
    tell(|cluster, writer, reader| {
        let holder = cluster.hosts_of(Some(Role::Object))[0];
        tell_only(cluster, &[holder]);
        cluster.kill(holder);
        writer.save(cluster);
        reader.check(cluster);
    });
}

#[test]
fn a_server_whose_map_nobody_can_get_is_written_around() {
    tell(|cluster, writer, reader| {
        let holder = cluster.hosts_of(Some(Role::Object))[0];
        tell_only(cluster, &[holder]);
        cluster.part(&[holder], &cluster.hosts_of(None));
        writer.save(cluster);
        reader.check(cluster);
    });
}

#[test]
fn a_server_that_the_last_map_calls_down_is_used_once_it_is_back_and_needed() {
    tell(|cluster, writer, reader| {
        let servers = cluster.hosts_of(Some(Role::Object));
        cluster.kill(servers[0]);
        cluster.world.run_for(10_000);
        kill_managers(cluster);
        cluster.start(servers[0]);
        cluster.kill(servers[1]);
        writer.save(cluster);
        reader.check(cluster);
    });
}

#[test]
fn a_reader_finds_objects_on_servers_that_its_relay_was_never_told_of() {
    tell(|cluster, writer, reader| {
        part_from_managers(cluster, &cluster.hosts_of(Some(Role::Meta)));
        part_from_managers(cluster, &[reader.host]);
        let founders = cluster.hosts_of(Some(Role::Object));
        (0..6).for_each(|_| cluster.add_server(Role::Object));
        founders[1..].iter().for_each(|&host| cluster.operate(host, Verb::Drain));
        cluster.world.run_for(20_000);
        kill_managers(cluster);
        writer.save(cluster);
        reader.check(cluster);
    });
}

#[test]
fn a_metadata_server_that_returns_finds_the_members_who_joined_meanwhile() {
    tell(|cluster, writer, reader| {
        let founders = cluster.hosts_of(Some(Role::Meta));
        cluster.kill(founders[0]);
        cluster.add_server(Role::Meta);
        cluster.operate(founders[1], Verb::Drain);
        cluster.world.run_for(30_000);
        kill_managers(cluster);
        cluster.start(founders[0]);
        cluster.world.run_for(10_000);
        cluster.kill(founders[2]);
        writer.save(cluster);
        reader.check(cluster);
    });
}

/// Every shard leaves its founders. One is dead throughout, and the others then get the drive that
/// `replace` made of theirs beforehand. Only their kept maps can tell them that their time is over.
fn reunite_the_founders(replace: fn(&Drive, &mut Rng) -> Drive) {
    tell(|cluster, writer, reader| {
        let founders = cluster.hosts_of(Some(Role::Meta));
        let (laggard, leavers) = (founders[0], &founders[1..]);
        let spare = |host| replace(&cluster.servers[host].drive, &mut cluster.world.rng);
        let spares: Vec<_> = leavers.iter().map(spare).collect();
        cluster.kill(laggard);
        (0..3).for_each(|_| cluster.add_server(Role::Meta));
        leavers.iter().for_each(|&host| cluster.operate(host, Verb::Drain));
        cluster.world.run_for(90_000);
        writer.save(cluster);

        let heirs = cluster.hosts_of(Some(Role::Meta)).split_off(founders.len());
        let cut_off = [&founders[..], &[reader.host]].concat();
        cluster.part(&cut_off, &heirs);
        for (&host, spare) in leavers.iter().zip(spares) {
            swap(cluster, &[host], vec![spare]);
        }
        cluster.world.run_for(2000);
        kill_managers(cluster);
        leavers.iter().for_each(|&host| cluster.kill(host));
        // Or the laggard would get the last map there, and spare the others remembering it.
        cluster.part(&[laggard], &cluster.hosts_of(Some(Role::Object)));
        founders.iter().for_each(|&host| cluster.start(host));

        let mut reading = reader.begin(read_back);
        cluster.world.run_for(20_000);
        cluster.reunite(&cut_off, &heirs);
        assert!(cluster.world.run_until(15_000, || reading.try_recv().is_ok()), "it has stalled");
    });
}

#[test]
fn emptied_founders_do_not_bring_back_the_past_of_a_shard_that_has_left_them() {
    reunite_the_founders(|_, _| Drive::empty());
}

#[test]
fn founders_on_old_disks_do_not_bring_back_the_past_of_a_shard_that_has_left_them() {
    reunite_the_founders(Drive::after_power_loss);
}

/// The two that are left of three metadata servers, or of the managers, cannot reach each other.
fn cut_the_survivors(role: Role) {
    tell(|cluster, writer, reader| {
        let hosts = cluster.hosts_of(Some(role));
        cluster.kill(hosts[0]);
        cluster.part(&hosts[1..2], &hosts[2..3]);
        cluster.world.run_for(10_000);
        writer.save(cluster);
        reader.check(cluster);
        User::on(cluster, 2);
    });
}

#[test]
fn a_quorum_that_has_a_path_only_through_other_servers_goes_on() {
    cut_the_survivors(Role::Meta);
    cut_the_survivors(Role::Manager);
}

#[test]
fn both_ends_of_a_cut_link_may_restart() {
    tell(|cluster, writer, reader| {
        let ends = cluster.hosts_of(Some(Role::Meta));
        cluster.part(&ends[..1], &ends[1..2]);
        for &host in &ends[..2] {
            cluster.kill(host);
            cluster.start(host);
            cluster.world.run_for(5000);
        }
        writer.save(cluster);
        reader.check(cluster);
    });
}

#[test]
fn object_servers_that_all_restart_while_cut_off_from_the_managers_take_writes() {
    let cluster = &mut Cluster::boot(0);
    cluster.world.run_for(15_000);
    let [writer] = users(cluster);
    let servers = cluster.hosts_of(Some(Role::Object));
    cluster.part(&servers, &cluster.hosts_of(Some(Role::Manager)));
    servers.iter().for_each(|&host| cluster.kill(host));
    cluster.world.run_for(15_000);
    servers.iter().for_each(|&host| cluster.start(host));
    let written = writer.begin(write_all);
    assert!(cluster.world.run_until(60_000, || !written.is_empty()));
}
