//! Clusters grow and shrink while files are written, which must survive what they were promised.

mod cramped;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use shoal_client::{Client, OpenFlags};
use shoal_erasure::Servers;
use shoal_fsck::{Options, Repairs};
use shoal_proto::data::{Layout, Object, SEGMENT_BYTES};
use shoal_proto::manager::{self, ServerStatus, Verb};
use shoal_proto::map::Role;
use shoal_proto::meta::{Answer, Query, Row, SetAttr, Table};
use shoal_proto::object::{Depth, Part, Request};
use shoal_proto::pool::PoolName;
use shoal_proto::{Caller, Errno, FileId, NodeId, ShardId};
use tokio::time::{Instant, sleep, sleep_until};

use crate::backups::{operate, restore};
use crate::cluster::Cluster;
use crate::outages::{as_new_client, await_health, status};
use crate::panics;
use crate::perform::DIRECT_READ;
use crate::server::Drive;
use crate::user::User;
use crate::world::Host;

/// What the guide says that a file survives.
#[derive(Clone, Copy, Debug, Default)]
struct Promise {
    servers: usize,
    domain: bool,
}

impl Promise {
    fn among(servers: &BTreeMap<Host, String>) -> Self {
        let domain = BTreeSet::from_iter(servers.values()).len() >= 3;
        Self { servers: usize::from(servers.len() >= 2) + usize::from(servers.len() >= 6), domain }
    }

    fn least(self, other: Self) -> Self {
        Self { servers: self.servers.min(other.servers), domain: self.domain && other.domain }
    }
}

#[derive(Default)]
struct Record {
    promise: Promise,
    begun: usize,
    /// The closed files, each with its number.
    files: BTreeMap<FileId, (usize, Promise)>,
}

struct Site {
    cluster: Cluster,
    record: Rc<RefCell<Record>>,
}

/// An offset and bytes: copies, a narrow code, the widest, and an object in two later segments.
fn contents(number: usize) -> (u64, Vec<u8>) {
    let kinds = [(0, 20_000), (0, 70_000), (0, 1_100_000), (3 * SEGMENT_BYTES - 9000, 70_000)];
    let (offset, len) = kinds[number % kinds.len()];
    (offset, Vec::from_iter((number..number + len).map(|at| (at % 251) as u8)))
}

async fn save(client: &Client, record: &RefCell<Record>, closing: Instant) {
    try_save(client, record, closing).await.unwrap();
}

async fn try_save(
    client: &Client,
    record: &RefCell<Record>,
    closing: Instant,
) -> Result<(), Errno> {
    let (number, before) = (record.borrow().begun, record.borrow().promise);
    record.borrow_mut().begun += 1;
    let (root, flags) = (Caller::root(), OpenFlags::WRITE.create_new(0o644));
    let file = client.paths(&root).open(format!("/{number}"), flags).await.unwrap();
    let (id, (offset, bytes)) = (file.id(), contents(number));
    file.write(offset, &bytes).await?;
    sleep_until(closing).await;
    client.session().suspect_congestion();
    file.close().await?;
    let promise = record.borrow().promise.least(before);
    record.borrow_mut().files.insert(id, (number, promise));
    Ok(())
}

async fn keep_saving(client: &Client, record: &RefCell<Record>, pause_ms: u64) {
    loop {
        save(client, record, Instant::now()).await;
        sleep(Duration::from_millis(pause_ms)).await;
    }
}

async fn read(client: &Client, number: usize) {
    let root = Caller::root();
    let file = client.paths(&root).open(format!("/{number}"), DIRECT_READ).await.unwrap();
    let (offset, bytes) = contents(number);
    assert!(file.read(offset, bytes.len()).await.unwrap() == bytes, "/{number}");
}

/// Each object that a file refers to, and who says that it has which fragment of it.
async fn take_stock(client: &Client, servers: &[Host]) -> Vec<(Object, Vec<(Host, u8)>)> {
    let (session, mut objects) = (client.session(), Vec::new());
    let map = session.map();
    for shard in (0..map.shards.len() as u16).map(ShardId) {
        let scan = Query::Scan { table: Table::Objects, after: None };
        let found = session.query(shard, Caller::root(), Vec::new(), scan).await.result;
        let Ok(Answer::Rows { rows, next: None }) = found else { panic!("{found:?}") };
        objects.extend(rows.into_iter().filter_map(|row| match row {
            Row::Object(object) => Some(object),
            _ => None,
        }));
    }
    let (peers, mut held) = (Servers::new(session.endpoint()), BTreeMap::<_, Vec<_>>::new());
    for &host in servers {
        let inventory = Request::Inventory { after: None, depth: Depth::Index };
        let (parts, next) = peers.at(&map, NodeId(host.0 as u32)).list(&inventory).await.unwrap();
        assert_eq!(next, None);
        parts.iter().for_each(|it| held.entry(it.object.id).or_default().push((host, it.index)));
    }
    let holders = |it: Object| (it, held.get(&it.stored().id).cloned().unwrap_or_default());
    objects.into_iter().map(holders).collect()
}

impl Site {
    /// With an object server in each of these failure domains.
    fn new(seed: u64, domains: &str) -> Self {
        let mut cluster =
            Cluster::boot_in(seed, &Vec::from_iter(domains.chars().map(String::from)));
        await_health(&mut cluster, 60_000);
        let record = Record { promise: Promise::among(&cluster.domains), ..Record::default() };
        Self { cluster, record: Rc::new(record.into()) }
    }

    /// They close together, so that some share packs.
    fn save(&mut self, sessions: usize) {
        for _ in 0..sessions {
            let record = self.record.clone();
            as_new_client(&mut self.cluster, async move |client| {
                let closing = Instant::now() + Duration::from_millis(300);
                join_all((0..6).map(|_| save(client, &record, closing))).await;
            });
        }
    }

    fn status_of(&mut self, host: Host) -> Option<ServerStatus> {
        status(&mut self.cluster).servers.into_iter().find(|it| it.id == NodeId(host.0 as u32))
    }

    /// Adds a server to each of these domains, and returns as soon as `status` shows them.
    fn add(&mut self, domains: &str) {
        self.add_to(PoolName::DEFAULT, domains);
    }

    fn add_to(&mut self, pool: PoolName, domains: &str) {
        let start = |domain: char| {
            self.cluster.add_server_to(Role::Object, pool);
            let host = *self.cluster.servers.keys().last().unwrap();
            self.cluster.kill(host);
            self.cluster.domains.insert(host, domain.into());
            self.cluster.start(host);
            host
        };
        for host in Vec::from_iter(domains.chars().map(start)) {
            assert!((0..100).any(|_| self.status_of(host).is_some_and(|it| it.has_answered)));
        }
        self.record.borrow_mut().promise = Promise::among(&self.cluster.domains);
    }

    /// Takes a server away the moment that it is called empty. If it is not, it stays.
    fn drain(&mut self, host: Host) -> bool {
        let mut staying = self.cluster.domains.clone();
        staying.remove(&host);
        self.record.borrow_mut().promise = Promise::among(&staying);
        self.cluster.operate(host, Verb::Drain);
        let deadline = self.cluster.world.now() + 20_000;
        while self.cluster.world.now() < deadline {
            if self.status_of(host).is_some_and(|it| it.node.draining && it.holds == 0) {
                self.cluster.kill(host);
                self.cluster.operate(host, Verb::Forget);
                self.cluster.domains = staying;
                self.assert_survival();
                return true;
            }
        }
        self.cluster.operate(host, Verb::Resume);
        assert!((0..100).any(|_| self.status_of(host).is_some_and(|it| !it.node.draining)));
        self.record.borrow_mut().promise = Promise::among(&self.cluster.domains);
        false
    }

    /// Every loss that a file may have to survive, with the least promise that covers it.
    fn losses(&self) -> Vec<(Vec<Host>, Promise)> {
        let (domains, mut losses) = (&self.cluster.domains, Vec::new());
        for (&one, domain) in domains {
            let of_domain = domains.keys().copied().filter(|it| domains[it] == *domain);
            losses.push((of_domain.collect(), Promise { servers: 0, domain: true }));
            losses.push((vec![one], Promise { servers: 1, domain: false }));
            let pairs = domains.keys().filter(|&&other| other < one).map(|&other| vec![one, other]);
            losses.extend(pairs.map(|pair| (pair, Promise { servers: 2, domain: false })));
        }
        losses
    }

    fn promised(&self, Promise { servers, domain }: Promise) -> BTreeMap<FileId, usize> {
        let files = &self.record.borrow().files;
        let covered =
            files.iter().filter(|(_, (_, it))| it.servers >= servers && it.domain >= domain);
        covered.map(|(&file, &(number, _))| (file, number)).collect()
    }

    /// By what the servers hold, against every loss.
    fn assert_survival(&mut self) {
        let losses = self.losses().into_iter().map(|(lost, it)| (lost, self.promised(it)));
        let losses = Vec::from_iter(losses);
        let servers = Vec::from_iter(self.cluster.domains.keys().copied());
        let stock = as_new_client(&mut self.cluster, async move |client| {
            take_stock(client, &servers).await
        });
        for (lost, files) in losses {
            for (object, held) in stock.iter().filter(|(it, _)| files.contains_key(&it.id.file)) {
                let left = held.iter().filter(|(host, _)| !lost.contains(host)).map(|it| it.1);
                let is_readable = BTreeSet::from_iter(left).len() >= object.placement.needed.into();
                assert!(is_readable, "{object:?} on {held:?} is lost with {lost:?}");
            }
        }
    }

    /// Also has the files read without one domain, and without as many servers as may be lost.
    /// A healthy cluster keeps its present promise for the older files too.
    fn assert_survival_once_healthy(&mut self) {
        await_health(&mut self.cluster, 60_000);
        self.raise_promises();
        self.assert_survival();
        let mut losses = self.losses();
        self.cluster.world.rng.shuffle(&mut losses);
        losses.retain(|&(_, promise)| !self.promised(promise).is_empty());
        let of_domain = losses.iter().find(|(_, it)| it.domain);
        let of_servers = losses.iter().filter(|(_, it)| !it.domain).max_by_key(|it| it.1.servers);
        for (lost, promise) in of_domain.into_iter().chain(of_servers) {
            let files = self.promised(*promise);
            lost.iter().for_each(|&host| self.cluster.kill(host));
            as_new_client(&mut self.cluster, async move |client| {
                join_all(files.into_values().map(|number| read(client, number))).await;
            });
            lost.iter().for_each(|&host| self.cluster.start(host));
            await_health(&mut self.cluster, 60_000);
        }
    }

    fn raise_promises(&mut self) {
        let Record { promise, files, .. } = &mut *self.record.borrow_mut();
        files.values_mut().for_each(|(_, it)| it.servers = it.servers.max(promise.servers));
    }

    /// Has the files count as written now. That is how a release before level 3 would have left them.
    fn promise_anew(&mut self) {
        let Record { promise, files, .. } = &mut *self.record.borrow_mut();
        files.values_mut().for_each(|(_, it)| it.domain = promise.domain);
    }

    fn repair_without(&mut self, stopped: &[Host]) -> Repairs {
        let without = Vec::from_iter(stopped.iter().map(|&it| self.cluster.world.name(it).into()));
        let repaired = operate(&mut self.cluster, async move |client, operator| {
            let (options, mut done) =
                (Options { without: &without, ..Options::default() }, Repairs::default());
            shoal_fsck::repair(client, operator, options, &mut done).await.map(|_| done)
        });
        repaired.unwrap().unwrap()
    }

    fn back_up(&mut self, dir: std::path::PathBuf) -> shoal_backup::Backup {
        self.back_up_within(dir, 1 << 30)
    }

    fn back_up_within(&mut self, dir: std::path::PathBuf, limit: u64) -> shoal_backup::Backup {
        let taken = operate(&mut self.cluster, async move |_, operator| {
            shoal_backup::take(operator, &dir, limit, &drop).await
        });
        taken.unwrap().unwrap()
    }

    fn fill(&self, percent: u64) {
        self.cluster.servers.values().for_each(|it| it.drive.fill(percent));
    }

    /// Returns the servers.
    fn drain_first(&mut self, count: usize) -> Vec<Host> {
        let leaving = Vec::from_iter(self.cluster.domains.keys().copied().take(count));
        leaving.iter().for_each(|&host| self.cluster.operate(host, Verb::Drain));
        leaving
    }

    fn is_narrowing(&mut self) -> bool {
        status(&mut self.cluster).problems.iter().any(|it| it.contains("narrowing"))
    }

    fn forget_once_empty(&mut self, leaving: &[Host]) {
        let deadline = self.cluster.world.now() + 180_000;
        for &host in leaving {
            while self.status_of(host).is_none_or(|it| it.holds != 0) {
                assert!(
                    self.cluster.world.now() < deadline,
                    "{:?}",
                    status(&mut self.cluster).problems
                );
                self.cluster.world.run_for(1000);
            }
            self.cluster.kill(host);
            self.cluster.operate(host, Verb::Forget);
            self.cluster.domains.remove(&host);
        }
    }

    fn read_all(&mut self) {
        let files = self.promised(Promise::default());
        as_new_client(&mut self.cluster, async move |client| {
            join_all(files.into_values().map(|number| read(client, number))).await;
        });
    }

    fn fsck(&mut self) -> shoal_fsck::Objects {
        as_new_client(&mut self.cluster, async |client| {
            shoal_fsck::check(&client.session(), Depth::Index, &drop).await.unwrap().objects
        })
    }
}

fn grow_and_shrink(seed: u64) {
    let mut random = fastrand::Rng::with_seed(seed);
    let (servers, domains) = (1 + seed * 5 % 12, 1 + seed as u8 % 5);
    let domains = String::from_iter((0..servers).map(|_| char::from(b'A' + random.u8(..domains))));
    let mut site = Site::new(seed, &domains);
    let (record, host) = (site.record.clone(), site.cluster.clients[1]);
    let writer = User::start(&mut site.cluster, host);
    let _writing = writer.begin(async move |client| keep_saving(client, &record, 700).await);
    for _ in 0..8 {
        let servers = Vec::from_iter(site.cluster.domains.keys().copied());
        if servers.len() == 12 || (servers.len() > 1 && random.u8(..5) < 2) {
            site.drain(servers[random.usize(..servers.len())]);
        } else {
            site.add(&random.char('A'..='E').to_string());
        }
        site.save(1);
        site.assert_survival_once_healthy();
    }
}

#[test]
fn files_survive_what_they_were_promised_while_a_cluster_grows_and_shrinks() {
    for seed in 0..6 {
        assert_eq!(panics::catch(|| grow_and_shrink(seed)), Ok(()), "seed {seed}");
    }
}

/// Meanwhile one server after the other is restarted.
fn replace_the_first_three(seed: u64, first: &str, added: &str) {
    let mut site = Site::new(seed, first);
    let leaving = Vec::from_iter(site.cluster.domains.keys().copied());
    site.save(2);
    site.add(added);
    await_health(&mut site.cluster, 60_000);
    site.save(6);
    let servers = Vec::from_iter(site.cluster.domains.keys().copied());
    let mut staying = site.cluster.domains.clone();
    staying.retain(|host, _| !leaving.contains(host));
    site.record.borrow_mut().promise = Promise::among(&staying);
    let (record, writer) = (site.record.clone(), User::on(&mut site.cluster, 1));
    let _writing = writer.begin(async move |client| keep_saving(client, &record, 3000).await);

    leaving.iter().for_each(|&host| site.cluster.operate(host, Verb::Drain));
    let deadline = site.cluster.world.now() + 300_000;
    let mut victims = servers.into_iter();
    while !leaving.iter().all(|&host| site.status_of(host).is_some_and(|it| it.holds == 0)) {
        assert!(site.cluster.world.now() < deadline, "{:?}", status(&mut site.cluster).problems);
        if let Some(victim) = victims.next_back() {
            site.cluster.kill(victim);
            let absence = site.cluster.world.rng.u64(..4000);
            site.cluster.world.run_for(absence);
            site.cluster.start(victim);
        }
        site.cluster.world.run_for(3000);
        site.assert_survival();
    }
    for host in leaving {
        site.cluster.kill(host);
        site.cluster.operate(host, Verb::Forget);
    }
    site.cluster.domains = staying;
    site.assert_survival_once_healthy();
}

#[test]
fn the_first_three_servers_can_be_drained_once_others_have_come() {
    for (seed, first, added) in [(0, "ABC", "DEF"), (1, "ABC", "DEFGHI"), (2, "AAA", "AAAA")] {
        replace_the_first_three(seed, first, added);
    }
}

#[test]
fn what_was_buffered_for_wide_groups_is_saved_once_a_drain_has_narrowed_them() {
    let mut site = Site::new(0, "ABCDEFGHI");
    let mut bytes = vec![0; 13 << 20];
    fastrand::Rng::with_seed(0).fill(&mut bytes);
    // With holes between the writes, so that the buffer has many ranges.
    bytes.chunks_mut(700_000).for_each(|record| record[..1000].fill(0));
    let (writer, written) = (User::on(&mut site.cluster, 1), bytes.clone());
    let file = writer.run(&mut site.cluster, async move |client| {
        let (root, flags) = (Caller::root(), OpenFlags::WRITE.create_new(0o644));
        let layout = Some(Layout { stripe_bytes: 4 << 20, ..Layout::default() });
        client.paths(&root).set_attr("/", SetAttr { layout, ..SetAttr::default() }).await.unwrap();
        let file = client.paths(&root).open("/open", flags).await.unwrap();
        for (offset, record) in (1000..).step_by(700_000).zip(written.chunks(700_000)) {
            file.write(offset, &record[1000..]).await.unwrap();
        }
        file
    });
    let leaving = site.drain_first(5);
    let is_narrow = async |client: &Client| client.map().groups.list[0].owners.len() == 3;
    assert!((0..40).any(|_| as_new_client(&mut site.cluster, is_narrow)));
    assert_eq!(writer.run(&mut site.cluster, async |_| file.close().await), Ok(()));
    site.forget_once_empty(&leaving);
    as_new_client(&mut site.cluster, async move |client| {
        let file = client.paths(&Caller::root()).open("/open", DIRECT_READ).await.unwrap();
        assert!(file.read(0, bytes.len()).await.unwrap() == bytes);
    });
}

#[test]
fn a_lost_server_can_be_drained_though_its_heirs_hold_retired_positions() {
    let mut site = Site::new(0, "ABCDEFG");
    site.save(6);
    let servers = Vec::from_iter(site.cluster.domains.keys().copied());
    assert!(site.drain(servers[0]));
    site.cluster.kill(servers[1]);
    while !site.status_of(servers[1]).is_some_and(|it| it.node.gone) {}

    site.cluster.operate(servers[1], Verb::Drain);
    let deadline = site.cluster.world.now() + 180_000;
    while site.status_of(servers[1]).is_none_or(|it| it.holds != 0) {
        assert!(site.cluster.world.now() < deadline, "{:?}", status(&mut site.cluster).problems);
    }
    site.cluster.operate(servers[1], Verb::Forget);
    site.cluster.domains.remove(&servers[1]);
    site.assert_survival_once_healthy();
}

#[test]
fn narrowing_keeps_the_positions_of_written_off_objects_for_their_servers_return() {
    let mut site = Site::new(0, "AAAAA");
    site.save(12);
    let stopped = Vec::from_iter(site.cluster.domains.keys().copied().take(2));
    stopped.iter().for_each(|&host| site.cluster.kill(host));
    site.drain_first(2);
    site.cluster.world.run_for(130_000);
    assert!(!site.repair_without(&stopped).written_off.is_empty());
    site.cluster.world.run_for(130_000);

    stopped.iter().for_each(|&host| site.cluster.start(host));
    site.cluster.world.run_for(30_000);
    site.read_all();
    assert!(site.repair_without(&[]).reinstated_objects > 0);
    site.forget_once_empty(&stopped);
    site.assert_survival_once_healthy();
}

#[test]
fn a_backup_from_the_midst_of_narrowing_is_restored_whole() {
    let (mut site, dir) = (Site::new(0, "ABCDEFG"), tempfile::tempdir().unwrap());
    site.save(6);
    let leaving = site.drain_first(3);
    assert!((0..1000).any(|_| site.is_narrowing()));
    let backup = site.back_up(dir.path().join("midway"));
    site.cluster.world.run_for(130_000);
    assert!(site.fsck().retained_objects > 0 && site.is_narrowing());

    restore(&mut site.cluster, |_| &backup);
    site.cluster.world.run_for(15_000);
    site.read_all();
    assert_eq!(site.repair_without(&[]), Repairs::default());
    site.cluster.order(manager::Request::ResumeCollection);
    site.cluster.world.run_for(15_000);
    site.back_up(dir.path().join("later"));
    site.forget_once_empty(&leaving);
    site.assert_survival_once_healthy();
}

#[test]
fn narrowing_waits_for_room_and_can_be_called_off_after_a_disk_was_wiped() {
    let mut site = Site::new(0, "ABCDEFG");
    site.save(6);
    let servers = Vec::from_iter(site.cluster.domains.keys().copied());
    let leaving = site.drain_first(3);
    assert!((0..1000).any(|_| site.is_narrowing()));
    let set_room = |site: &Site, bytes| {
        servers.iter().for_each(|host| site.cluster.servers[host].drive.set_fragment_room(bytes));
    };
    set_room(&site, 1 << 20);
    site.cluster.world.run_for(100_000);
    assert!(site.is_narrowing());
    site.assert_survival();

    site.cluster.kill(leaving[0]);
    site.cluster.put_in(leaving[0], Drive::empty());
    site.cluster.start(leaving[0]);
    site.cluster.world.run_for(30_000);
    assert!(site.is_narrowing());
    leaving.iter().for_each(|&host| site.cluster.operate(host, Verb::Resume));
    site.cluster.world.run_for(5000);
    set_room(&site, 1 << 30);
    site.assert_survival_once_healthy();
}

/// Two of six servers are drained with no room to narrow, and a third gets an empty disk.
fn replace_a_disk_amid_narrowing(story: impl FnOnce(&mut Site, &[Host])) {
    let mut site = Site::new(0, "ABCDEF");
    site.save(12);
    let leaving = site.drain_first(2);
    assert!((0..1000).any(|_| site.is_narrowing()));
    site.cluster.servers.values().for_each(|it| it.drive.set_fragment_room(1 << 20));
    let staying = Vec::from_iter(site.cluster.domains.keys().copied().skip(leaving.len()));
    let stock = as_new_client(&mut site.cluster, async move |it| take_stock(it, &staying).await);
    let mut retired = BTreeMap::<Host, usize>::new();
    for (object, held) in stock {
        for (host, index) in held {
            let position = Part { object: object.stored(), index }.position();
            *retired.entry(host).or_default() += usize::from(index == 0 && position >= 3);
        }
    }
    let (replaced, first_fragments) = retired.into_iter().max_by_key(|it| it.1).unwrap();
    assert!(first_fragments > 0);
    site.cluster.kill(replaced);
    site.cluster.put_in(replaced, Drive::empty());
    site.cluster.start(replaced);
    site.cluster.world.run_for(30_000);
    assert!(site.is_narrowing());
    story(&mut site, &leaving);
}

#[test]
fn a_replaced_disk_is_rebuilt_while_a_narrowing_waits_for_room() {
    replace_a_disk_amid_narrowing(|site, _| site.assert_survival());
}

#[test]
fn a_narrowing_ends_though_a_disk_was_replaced_in_its_midst() {
    replace_a_disk_amid_narrowing(|site, leaving| {
        site.cluster.servers.values().for_each(|it| it.drive.set_fragment_room(1 << 30));
        site.forget_once_empty(leaving);
        site.assert_survival_once_healthy();
    });
}

#[test]
fn crowded_objects_are_written_again_and_nothing_is_healthy_before() {
    let mut site = Site::new(0, "AAAABBBB");
    site.save(6);
    // Nothing is written again while a server is missed.
    let absent = *site.cluster.domains.keys().next().unwrap();
    site.cluster.operate(absent, Verb::Maintain);
    site.cluster.kill(absent);
    site.cluster.world.run_for(5000);
    assert_eq!(site.fsck().exposed_objects, 0);
    site.add("CC");
    site.promise_anew();

    let found = site.fsck();
    let servers = Vec::from_iter(site.cluster.domains.keys().copied().skip(1));
    let stock = as_new_client(&mut site.cluster, async move |it| take_stock(it, &servers).await);
    let wide = Vec::from_iter(stock.iter().map(|it| it.0).filter(|it| it.placement.needed > 4));
    assert!(wide.iter().any(Object::is_pack) && !wide.iter().all(Object::is_pack));
    assert!(wide.iter().all(|it| found.exposed_files.contains(&it.id.file)), "{found:?}");
    assert!(
        found.exposed_objects
            >= BTreeSet::from_iter(wide.iter().map(|it| it.stored().id)).len() as u64
    );

    site.cluster.start(absent);
    site.assert_survival_once_healthy();
    assert_eq!(site.fsck().exposed_objects, 0);
}

#[test]
fn a_fourth_domain_is_not_empty_while_an_object_needs_it() {
    // These get 3+1, as releases before level 3 gave it in any number of domains.
    let mut site = Site::new(0, "AAAAA");
    site.save(6);
    let servers = Vec::from_iter(site.cluster.domains.keys().copied());
    servers.iter().for_each(|&host| site.cluster.kill(host));
    site.cluster.domains.extend(servers.iter().copied().zip("AABCD".chars().map(String::from)));
    servers.iter().for_each(|&host| site.cluster.start(host));
    await_health(&mut site.cluster, 60_000);
    site.promise_anew();
    site.assert_survival_once_healthy();

    let stock = as_new_client(&mut site.cluster, async |client| take_stock(client, &[]).await);
    assert!(
        stock.iter().any(|(it, _)| (it.placement.positions, it.placement.needed) == (0b1111, 3))
    );
    // The drain comes first, or the new servers would have them written again before it.
    site.cluster.operate(servers[4], Verb::Drain);
    assert!((0..100).any(|_| site.status_of(servers[4]).is_some_and(|it| it.node.draining)));
    site.add("BC");
    assert!(site.drain(servers[4]));
    site.assert_survival_once_healthy();
}

#[test]
fn what_was_written_before_the_groups_had_widened_gets_its_parity() {
    for domains in ["A", "AA"] {
        let mut site = Site::new(0, domains);
        site.save(2);
        site.add(&"A".repeat(6 - domains.len()));
        site.record.borrow_mut().files.values_mut().for_each(|(_, it)| it.servers = 2);
        site.assert_survival_once_healthy();
    }
}

#[test]
fn a_cluster_that_grows_in_steps_is_healthy_only_once_every_file_survives_two_losses() {
    for (first, steps) in [("A", ["AAAA", "A"]), ("ABC", ["D", "EF"])] {
        let mut site = Site::new(0, first);
        for domains in steps {
            site.save(2);
            site.add(domains);
            await_health(&mut site.cluster, 60_000);
        }
        site.assert_survival_once_healthy();
    }
}

#[test]
fn a_file_that_is_overwritten_all_the_time_gets_its_parity() {
    let (mut site, bytes) = (Site::new(0, "A"), || vec![7; 8 << 20]);
    let writer = User::on(&mut site.cluster, 1);
    let _writing = writer.begin(async move |client| {
        let (root, flags) = (Caller::root(), OpenFlags::WRITE.create_new(0o644));
        let file = client.paths(&root).open("/busy", flags).await.unwrap();
        file.write(0, &bytes()).await.unwrap();
        loop {
            file.sync().await.unwrap();
            file.write(0, &[7; 100]).await.unwrap();
            sleep(Duration::from_millis(2)).await;
        }
    });
    site.cluster.world.run_for(2000);
    let first = *site.cluster.domains.keys().next().unwrap();
    site.add("AA");
    await_health(&mut site.cluster, 60_000);
    site.cluster.kill(first);
    as_new_client(&mut site.cluster, async move |client| {
        let file = client.paths(&Caller::root()).open("/busy", OpenFlags::READ).await.unwrap();
        assert!(file.read(0, bytes().len()).await.unwrap() == bytes());
    });
}

#[test]
fn a_backup_is_restored_whole_though_rewrites_have_reached_its_bound() {
    let cases = [("ABCDE", "F", 0, false), ("ABCDE", "F", 0, true), ("ABCDEFG", "", 3, true)];
    for (domains, added, drained, is_cramped) in cases {
        let (mut site, dir) = (Site::new(0, domains), tempfile::tempdir().unwrap());
        site.save(6);
        let backup = site.back_up_within(dir.path().join("small"), 1 << 20);
        if is_cramped {
            site.fill(75);
        }
        site.add(added);
        site.drain_first(drained);
        site.cluster.world.run_for(130_000);
        let problems = status(&mut site.cluster).problems;

        restore(&mut site.cluster, |_| &backup);
        site.cluster.world.run_for(30_000);
        site.read_all();
        let asks = problems.concat().contains("take a new backup");
        assert!(if is_cramped { asks } else { problems.is_empty() }, "{problems:?}");
    }
}

#[test]
fn rewrites_go_on_with_each_new_backup_however_little_it_retains() {
    let (mut site, dir) = (Site::new(0, "ABCDE"), tempfile::tempdir().unwrap());
    site.save(6);
    site.back_up_within(dir.path().join("first"), 1000);
    site.fill(75);
    site.add("F");
    let is_done = |nth: &u32| {
        site.cluster.world.run_for(15_000);
        let is_healthy = status(&mut site.cluster).problems.is_empty();
        site.back_up_within(dir.path().join(nth.to_string()), 1000);
        is_healthy
    };
    assert!((0..30).find(is_done) > Some(0));
    site.assert_survival_once_healthy();
}

#[test]
fn a_lost_servers_retired_positions_are_rebuilt_while_a_narrowing_waits() {
    let (mut site, dir) = (Site::new(0, "ABCDEFG"), tempfile::tempdir().unwrap());
    site.save(6);
    site.back_up_within(dir.path().join("small"), 1000);
    site.fill(75);
    site.drain_first(3);
    assert!((0..1000).any(|_| site.is_narrowing()));
    let (lost, _) = site.cluster.domains.pop_last().unwrap();
    site.cluster.kill(lost);
    site.cluster.world.run_for(120_000);
    assert!(site.is_narrowing());
    site.assert_survival();
}
