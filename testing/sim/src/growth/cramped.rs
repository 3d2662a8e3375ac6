//! Growth with full disks, several pools and uneven failure domains.

use super::*;

const AMPLE_BYTES: u64 = 1 << 30;

impl Site {
    fn servers_of(&self, pool: PoolName) -> BTreeMap<Host, String> {
        let mut servers = self.cluster.domains.clone();
        servers
            .retain(|host, _| *self.cluster.pools.get(host).unwrap_or(&PoolName::DEFAULT) == pool);
        servers
    }

    fn set_room(&mut self, servers: &[Host], bytes: u64) {
        servers.iter().for_each(|it| self.cluster.servers[it].drive.set_fragment_room(bytes));
    }

    /// Full disks may refuse files. Returns how many they did.
    fn save_in(&mut self, pool: PoolName) -> usize {
        self.record.borrow_mut().promise = Promise::among(&self.servers_of(pool));
        let record = self.record.clone();
        let saved = as_new_client(&mut self.cluster, async move |client| {
            let (root, layout) = (Caller::root(), Some(Layout { pool, ..Layout::default() }));
            client
                .paths(&root)
                .set_attr("/", SetAttr { layout, ..SetAttr::default() })
                .await
                .unwrap();
            let closing = Instant::now() + Duration::from_millis(300);
            join_all((0..6).map(|_| try_save(client, &record, closing))).await
        });
        let refusals = saved.into_iter().filter_map(Result::err);
        refusals.inspect(|it| assert_eq!(*it, Errno::NoSpace)).count()
    }
}

/// Returns how many files were refused.
fn grow_and_fill(seed: u64) -> usize {
    let mut random = fastrand::Rng::with_seed(seed);
    let uneven = |random: &mut fastrand::Rng, servers| {
        let servers = 0..random.usize(servers);
        String::from_iter(servers.map(|_| char::from(*random.choice(b"AAAABBBCCD").unwrap())))
    };
    let pools = [PoolName::DEFAULT, "flash".parse().unwrap()];
    let mut site = Site::new(seed, &uneven(&mut random, 2..9));
    site.add_to(pools[1], &uneven(&mut random, 2..7));
    await_health(&mut site.cluster, 60_000);
    let mut refusals = 0;
    for _ in 0..4 {
        let pool = pools[random.usize(..2)];
        let servers = Vec::from_iter(site.servers_of(pool).into_keys());
        let (all, share) = (site.cluster.domains.keys().copied(), random.u8(..5));
        let full = Vec::from_iter(all.filter(|_| random.u8(..4) < share));
        site.set_room(&full, 1 << 20);
        site.cluster.world.run_for(random.u64(..3000));
        if servers.len() > 2 && random.bool() {
            site.drain(servers[random.usize(..servers.len())]);
        } else {
            site.add_to(pool, &uneven(&mut random, 1..3));
        }
        refusals += pools.map(|pool| site.save_in(pool)).iter().sum::<usize>();
        site.assert_survival();

        site.set_room(&full, AMPLE_BYTES);
        // One pool's promise is not for the other's files.
        site.record.borrow_mut().promise = Promise::default();
        site.assert_survival_once_healthy();
        assert_eq!(pools.map(|pool| site.save_in(pool)), [0, 0]);
    }
    site.read_all();
    refusals
}

#[test]
fn files_survive_what_their_pool_promised_while_uneven_domains_grow_shrink_and_fill() {
    let seeds = std::env::var("GROWTH_SEEDS").map_or(4, |it| it.parse().unwrap());
    let refusals = std::cell::Cell::new(0);
    for seed in 0..seeds {
        let outcome = panics::catch(|| refusals.set(refusals.get() + grow_and_fill(seed)));
        assert_eq!(outcome, Ok(()), "seed {seed}");
    }
    assert!(refusals.get() > 0);
}

/// Adds two tiny disks as a third domain. Returns the site three minutes later, and the disks that it has made small.
fn add_small_third_domain(are_others_full: bool) -> (Site, Vec<Host>) {
    let mut site = Site::new(0, "AAAABBBB");
    site.save(6);
    // Nothing is written again while a server is missed.
    let absent = *site.cluster.domains.keys().next().unwrap();
    site.cluster.kill(absent);
    site.cluster.world.run_for(5000);
    site.add("CC");
    let roomy = if are_others_full { 0 } else { 8 };
    let small = Vec::from_iter(site.cluster.domains.keys().copied().skip(roomy));
    site.set_room(&small, 1 << 20);
    site.cluster.start(absent);
    site.cluster.world.run_for(180_000);
    (site, small)
}

#[test]
fn files_survive_any_domain_though_the_third_is_too_small_if_the_others_have_room() {
    let (mut site, _) = add_small_third_domain(false);
    assert_eq!(site.fsck().exposed_objects, 0);
    site.promise_anew();
    site.assert_survival_once_healthy();
}

#[test]
fn a_third_domain_that_is_too_small_loses_nothing_and_asks_for_room() {
    let (mut site, small) = add_small_third_domain(true);
    let problems = status(&mut site.cluster).problems;
    assert!(
        site.fsck().exposed_objects > 0 && problems.concat().contains("make room"),
        "{problems:?}"
    );
    site.read_all();
    site.assert_survival();
    shoal_testkit::known_bug::always("small-third-domain", || {
        problems.is_empty().then_some(()).ok_or(problems.join("; "))
    });
    site.set_room(&small, AMPLE_BYTES);
    await_health(&mut site.cluster, 180_000);
    site.promise_anew();
    site.assert_survival_once_healthy();
}

#[test]
fn three_domains_become_two_once_the_thirds_servers_are_relabelled() {
    let mut site = Site::new(0, "AAABBBCC");
    site.save(3);
    let leaving = Vec::from_iter(site.cluster.domains.keys().copied().skip(6));
    leaving.iter().for_each(|&host| site.cluster.operate(host, Verb::Drain));
    site.cluster.world.run_for(130_000);
    assert!(leaving.iter().any(|&host| site.status_of(host).unwrap().holds > 0));
    site.assert_survival();

    for &host in &leaving {
        site.cluster.kill(host);
        site.cluster.domains.insert(host, "A".into());
        site.cluster.start(host);
    }
    site.forget_once_empty(&leaving);
    site.record.borrow_mut().promise = Promise::among(&site.cluster.domains);
    site.promise_anew();
    site.save(1);
    site.assert_survival_once_healthy();
}

#[test]
fn files_get_their_second_parity_on_disks_that_other_programs_have_nearly_filled() {
    let mut site = Site::new(0, "ABCDE");
    site.save(6);
    site.fill(97);
    site.add("F");
    site.assert_survival_once_healthy();
    assert_eq!(site.fsck().exposed_objects, 0);
}

#[test]
fn a_drain_narrows_the_files_on_disks_that_other_programs_have_nearly_filled() {
    let mut site = Site::new(0, "ABCDEFG");
    site.save(6);
    site.fill(97);
    let leaving = site.drain_first(3);
    site.forget_once_empty(&leaving);
    site.assert_survival_once_healthy();
}

#[test]
fn a_drain_narrows_the_files_though_the_disk_of_a_server_that_leaves_is_full() {
    let mut site = Site::new(0, "ABCDEFGH");
    site.save(24);
    let full = site.cluster.domains.keys().next().unwrap();
    site.cluster.servers[full].drive.fill(100);
    let leaving = site.drain_first(2);
    site.forget_once_empty(&leaving);
    site.assert_survival_once_healthy();
}

#[test]
fn a_write_beside_full_disks_waits_for_the_server_that_its_third_copy_needs() {
    let mut site = Site::new(0, "ABCDEF");
    let servers = Vec::from_iter(site.cluster.domains.keys().copied());
    site.set_room(&servers[..3], 1);
    site.cluster.operate(servers[3], Verb::Maintain);
    site.cluster.kill(servers[3]);
    site.cluster.world.run_for(5000);
    let (record, writer) = (site.record.clone(), User::on(&mut site.cluster, 1));
    let begin = |record: Rc<RefCell<Record>>| {
        writer.begin(async move |it| try_save(it, &record, Instant::now()).await)
    };
    let mut refused = begin(record.clone());
    site.cluster.world.run_for(55_000);
    assert!(refused.is_empty(), "only two disks can have it, and a third may return");
    site.cluster.world.run_for(15_000);
    assert_eq!(refused.try_recv(), Ok(Err(Errno::NoSpace)));
    let left_over = |it: &Host| site.cluster.servers[it].drive.fragment_bytes();
    assert!(servers[4..].iter().all(|it| left_over(it) < 200_000), "its attempts fill the disks");

    let mut saved = begin(record);
    site.cluster.world.run_for(30_000);
    assert!(saved.is_empty(), "only two disks can have it");
    site.cluster.start(servers[3]);
    assert!(site.cluster.world.run_until(30_000, || saved.try_recv() == Ok(Ok(()))));
    site.assert_survival();
}

/// The full disks hold the first fragments of all objects, so their own servers must do the rewriting.
#[test]
fn files_get_their_second_parity_though_all_their_old_disks_are_full() {
    let mut site = Site::new(0, "ABC");
    site.save(3);
    site.set_room(&Vec::from_iter(site.cluster.domains.keys().copied()), 1);
    site.add("DEFG");
    site.cluster.world.run_for(60_000);
    assert_eq!(site.fsck().exposed_objects, 0);
    site.raise_promises();
    site.assert_survival();
    site.read_all();
}

#[test]
fn rewrites_leave_the_last_twentieth_of_a_disk_to_the_jobs() {
    let mut site = Site::new(0, "ABCDE");
    site.save(6);
    let stored = |site: &Site, host| site.cluster.servers[&host].drive.fragment_bytes();
    let tight = *site.cluster.domains.keys().next().unwrap();
    let before = stored(&site, tight);
    site.set_room(&[tight], before * 106 / 100);
    site.add("F");
    for _ in 0..60 {
        site.cluster.world.run_for(1000);
        assert!(stored(&site, tight) <= before * 102 / 100, "{before}: {}", stored(&site, tight));
    }
    assert_eq!(site.fsck().exposed_objects, 0);
}
