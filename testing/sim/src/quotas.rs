//! Random work near the limits of two users, two groups and a project at once.
//!
//! The judge knows two bounds of what each file counts for: the least, from the calls that have returned,
//! and the most, from those that have begun. The least must always fit, and a call may be refused only if
//! the most does not.

mod races;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use futures_util::future::{OptionFuture, join_all};
use shoal_client::{Client, File, Manner, OpenFlags};
use shoal_proto::map::Role;
use shoal_proto::meta::SetAttr;
use shoal_proto::quota::{Account, Amount, SetLimit, SetPolicy};
use shoal_proto::{Caller, Errno, SessionId};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::panics;
use crate::user::User;
use crate::world::Millis;

const WORK: Millis = 30_000;
const PROGRAMS_PER_CLIENT: u32 = 3;
const MOST_WRITE: u64 = 3000;
const PROJECTS: [u32; 2] = [0, 17];

struct Judge {
    limits: BTreeMap<Account, Amount>,
    files: RefCell<Vec<Record>>,
    now: Box<dyn Fn() -> Millis>,
    is_over: Cell<bool>,
    /// When a server last came back, or `None` while one is down.
    calm_since: Cell<Option<Millis>>,
    /// How long a shard may take to hear of the last close of an unlinked file.
    close_lag: Millis,
    tally: Cell<Tally>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    granted: u64,
    refused: u64,
    /// Files that were read after another client had unlinked them.
    outlived: u64,
    /// The most of any call's wait during which all servers ran.
    longest_wait: Millis,
}

type Charge = BTreeMap<Account, Amount>;

#[derive(Default)]
struct Record {
    path: String,
    is_directory: bool,
    /// Its charge while no call is changing it.
    settled: Charge,
    /// The same during a call, and until when each may have held.
    possible: Vec<(Charge, Millis)>,
    least: Charge,
    is_named: bool,
    is_unlinking: bool,
    /// The opens that have begun, and those that have returned, less the closes.
    opening: u32,
    open: u32,
    /// Whose `close` has been refused, and when. That loss belongs to all the handles that they had open.
    losses: Vec<(SessionId, Millis)>,
}

impl Record {
    fn may_count_until(&mut self, time: Millis) {
        self.possible.push((self.settled.clone(), time));
    }
}

impl Judge {
    /// Runs a call that takes a file from its charge to `after`.
    async fn change(
        &self,
        file: usize,
        after: Charge,
        call: impl Future<Output = Result<(), Errno>>,
    ) -> bool {
        let began = (self.now)();
        let spell = self.edit(file, |it| {
            let least = |(account, old): (&Account, &Amount)| {
                Some((*account, old.min(*after.get(account)?)))
            };
            it.least = it.settled.iter().filter_map(least).collect();
            it.possible.push((after.clone(), Millis::MAX));
            it.possible.len() - 1
        });
        let result = call.await;
        let (now, mut tally) = ((self.now)(), self.tally.get());
        match result {
            Ok(()) => tally.granted += 1,
            Err(Errno::OverQuota) => {
                assert!(self.may_be_over(began), "at {began}..{now}, {after:?} would have fit");
                tally.refused += 1;
            }
            Err(errno) => panic!("at {began}..{now}: {errno}"),
        }
        let waited = self.calm_since.get().map_or(0, |since| now - since.max(began));
        self.tally.set(Tally { longest_wait: tally.longest_wait.max(waited), ..tally });
        self.edit(file, |it| {
            it.possible[spell].1 = now;
            if result.is_ok() {
                it.may_count_until(now);
                (it.settled, it.is_named) = (after, true);
            }
            it.least = it.settled.clone();
        });
        result.is_ok()
    }

    /// Every edit ends with the proof that what surely counts fits.
    fn edit<T>(&self, file: usize, edit: impl FnOnce(&mut Record) -> T) -> T {
        let result = edit(&mut self.files.borrow_mut()[file]);
        for (account, limit) in &self.limits {
            let used = self.surely_used(*account);
            assert!(limit.covers(used), "{account} has {used:?} of {limit:?}");
        }
        result
    }

    fn surely_used(&self, account: Account) -> Amount {
        let files = self.files.borrow();
        let counting = files.iter().filter(|it| it.is_named && !it.is_unlinking || it.open > 0);
        counting.filter_map(|it| it.least.get(&account)).fold(Amount::ZERO, |sum, it| sum + *it)
    }

    fn may_be_over(&self, since: Millis) -> bool {
        let most = |file: &Record, account| {
            let earlier = file.possible.iter().filter(|(_, until)| *until >= since).map(|it| &it.0);
            let present = (file.is_named || file.opening > 0).then_some(&file.settled);
            let amounts = earlier.chain(present).filter_map(|charge| charge.get(account));
            amounts.copied().max_by_key(|it| it.bytes).unwrap_or_default()
        };
        self.limits.iter().any(|(account, limit)| {
            !limit.covers(
                self.files.borrow().iter().fold(Amount::ZERO, |sum, it| sum + most(it, account)),
            )
        })
    }
}

struct Program<'a> {
    judge: &'a Judge,
    client: &'a Client,
    caller: Caller,
    rng: Rng,
    own: Vec<usize>,
    held: Option<(usize, File, Millis)>,
}

impl Program<'_> {
    async fn run(mut self) {
        while !self.judge.is_over.get() {
            sleep(Duration::from_millis(self.rng.u64(..200))).await;
            let own = self.rng.choice(0..self.own.len());
            match (self.rng.u8(..10), own) {
                (0..2, _) | (_, None) => self.make().await,
                (2..4, Some(at)) => self.remove(at).await,
                (4..6, _) => self.hold().await,
                (kind, Some(at)) => self.alter(self.own[at], kind).await,
            }
        }
        self.let_go().await;
    }

    async fn make(&mut self) {
        let (project, is_directory) = (PROJECTS[self.rng.usize(..2)], self.rng.u8(..4) == 0);
        let file = self.judge.files.borrow().len();
        let path = format!("/{project}/{file}");
        let record = Record { path: path.clone(), is_directory, ..Record::default() };
        self.judge.files.borrow_mut().push(record);
        let paths = self.client.paths(&self.caller);
        let make = async {
            match is_directory {
                true => paths.mkdir(&path, 0o755).await.map(drop),
                false => paths.open(&path, OpenFlags::WRITE.create_new(0o644)).await?.close().await,
            }
        };
        let accounts =
            [Account::User(self.caller.uid), Account::Group(70), Account::Project(project)];
        if self.judge.change(file, accounts.map(|it| (it, Amount::new(0, 1))).into(), make).await {
            self.own.push(file);
        }
    }

    async fn remove(&mut self, at: usize) {
        let (file, paths) = (self.own.swap_remove(at), self.client.paths(&self.caller));
        let (path, is_directory) = self.judge.edit(file, |it| {
            it.is_unlinking = true;
            (it.path.clone(), it.is_directory)
        });
        if is_directory { paths.rmdir(path).await } else { paths.unlink(path).await }.unwrap();
        self.judge.edit(file, |it| {
            it.is_named = false;
            it.may_count_until((self.judge.now)());
        });
    }

    /// Gives it to the other group, truncates it, or writes at its end.
    async fn alter(&mut self, file: usize, kind: u8) {
        let (path, is_directory, mut charge) =
            self.judge.edit(file, |it| (it.path.clone(), it.is_directory, it.settled.clone()));
        let paths = self.client.paths(&self.caller);
        let size = charge[&Account::User(self.caller.uid)].bytes as u64;
        let mut set = SetAttr::default();
        if is_directory || kind == 6 {
            let [from, to] =
                if charge.contains_key(&Account::Group(70)) { [70, 71] } else { [71, 70] };
            let amount = charge.remove(&Account::Group(from)).unwrap();
            charge.insert(Account::Group(to), amount);
            set.gid = Some(to);
        } else {
            let new = if kind == 7 { size / 2 } else { size + self.rng.u64(1..MOST_WRITE) };
            charge.values_mut().for_each(|amount| amount.bytes = new as i64);
            set.size = Some(new);
        }
        let alter = async {
            let Some(more) = set.size.filter(|new| *new > size).map(|new| new - size) else {
                return paths.set_attr(&path, set).await.map(drop);
            };
            let open = paths.open(&path, OpenFlags::WRITE).await?;
            open.write(size, &vec![1; more as usize]).await?;
            let loss = || (self.client.session().id(), (self.judge.now)());
            open.close().await.inspect_err(|_| self.judge.edit(file, |it| it.losses.push(loss())))
        };
        self.judge.change(file, charge, alter).await;
    }

    /// Opens anybody's file, until it next does so.
    async fn hold(&mut self) {
        self.let_go().await;
        let named = {
            let files = self.judge.files.borrow();
            Vec::from_iter(
                (0..files.len()).filter(|at| files[*at].is_named && !files[*at].is_directory),
            )
        };
        let Some(file) = self.rng.choice(named) else { return };
        let path = self.judge.edit(file, |it| {
            it.opening += 1;
            it.path.clone()
        });
        let began = (self.judge.now)();
        match self.client.paths(&self.caller).open(path, OpenFlags::READ).await {
            Ok(open) => {
                self.judge.edit(file, |it| it.open += 1);
                self.held = Some((file, open, began));
            }
            Err(Errno::NotFound) => self.end_opening(file),
            Err(errno) => panic!("{errno}"),
        }
    }

    async fn let_go(&mut self) {
        let Some((file, open, began)) = self.held.take() else { return };
        let attr = open.stat().await.expect("an open file outlives its name");
        if let Err(errno) = open.read(0, attr.size as usize).await {
            // The `close` may be yet to return.
            sleep(Duration::from_millis(100)).await;
            let is_due = |(by, at): &(_, _)| *by == self.client.session().id() && *at >= began;
            assert!(
                errno == Errno::Io && self.judge.edit(file, |it| it.losses.iter().any(is_due)),
                "{errno}"
            );
        }
        self.judge
            .tally
            .update(|it| Tally { outlived: it.outlived + u64::from(attr.links == 0), ..it });
        self.judge.edit(file, |it| it.open -= 1);
        open.close().await.unwrap();
        self.end_opening(file);
    }

    fn end_opening(&self, file: usize) {
        self.judge.edit(file, |it| {
            it.opening -= 1;
            if it.is_unlinking {
                it.may_count_until((self.judge.now)() + self.judge.close_lag);
            }
        });
    }
}

async fn prepare(client: &Client, limits: BTreeMap<Account, Amount>) {
    let root = Caller::root();
    for project in PROJECTS {
        let dir = client.paths(&root).mkdir(format!("/{project}"), 0o777).await.unwrap().file;
        client.split(&root, dir, 0).await.unwrap();
        let set = SetAttr { project: Some(project), mode: Some(0o777), ..SetAttr::default() };
        client.set_attr(&root, dir, set).await.unwrap();
    }
    for (account, Amount { bytes, inodes }) in limits {
        // Its directory is of the project too.
        let inodes = inodes as u64 + u64::from(matches!(account, Account::Project(_)));
        set_limit(client, account, bytes as u64, inodes).await;
    }
}

async fn set_limit(client: &Client, account: Account, bytes: u64, inodes: u64) {
    let policy = account.holds_defaults().then(SetPolicy::default);
    let set = SetLimit { policy, ..SetLimit::hard(account, Some(bytes), Some(inodes)) };
    client.set_limit(&Caller::root(), set).await.unwrap();
}

/// Lowers, raises and lifts the users' default, which recalls the allowances of users with limits of their own too.
async fn change_defaults(client: &Client, judge: &Judge, mut rng: Rng) {
    while !judge.is_over.get() {
        let [bytes, inodes] = [(); 2].map(|()| [0, 1, 1 << 30][rng.usize(..3)]);
        set_limit(client, Account::User(0), bytes, inodes).await;
        sleep(Duration::from_millis(rng.u64(..1000))).await;
    }
}

/// Kills a metadata server or all servers, and starts them again in any order.
fn restart_some(cluster: &mut Cluster, judge: &Judge, rng: &mut Rng) {
    let mut hosts = cluster.hosts_of((rng.u8(..4) > 0).then_some(Role::Meta));
    rng.shuffle(&mut hosts);
    if hosts.len() <= 4 {
        hosts.truncate(rng.usize(1..=2));
    }
    judge.calm_since.set(None);
    hosts.iter().for_each(|host| cluster.kill(*host));
    for host in hosts {
        cluster.world.run_for(rng.u64(..500));
        cluster.start(host);
    }
    judge.calm_since.set(Some(cluster.world.now()));
}

/// Returns also how long a sync takes. `has_defaults` has the groups and the project follow defaults.
fn work_near_limits(seed: u64, has_restarts: bool, has_defaults: bool) -> (Tally, Millis) {
    let mut cluster = Cluster::boot(seed);
    let rng = &mut cluster.world.rng.fork();
    cluster.world.network.set_hiccup_odds(u32::MAX);
    cluster.world.run_for(10_000);
    let users =
        Vec::from_iter(cluster.clients.clone().into_iter().map(|it| User::start(&mut cluster, it)));
    let accounts = [
        Account::User(1000),
        Account::User(1001),
        Account::Group(70),
        Account::Group(71),
        Account::Project(17),
    ];
    let limit = |account| (account, Amount::new(rng.u64(1..6) * MOST_WRITE, rng.u64(4..16)));
    let mut limits = BTreeMap::from(accounts.map(limit));
    if has_defaults {
        limits.insert(Account::Group(70), limits[&Account::Group(71)]);
    }
    let judge = Rc::new(Judge {
        limits: limits.clone(),
        files: RefCell::default(),
        now: Box::new(cluster.world.stopwatch()),
        is_over: false.into(),
        calm_since: Some(0).into(),
        close_lag: if has_restarts { 10_000 } else { 20 },
        tally: Cell::default(),
    });
    let as_set = |(account, limit): (Account, Amount)| match account {
        Account::Group(_) | Account::Project(_) if has_defaults => (account.defaults(), limit),
        _ => (account, limit),
    };
    let limits = limits.into_iter().map(as_set).collect();
    users[0].run(&mut cluster, async |client| prepare(client, limits).await);

    let begin = |user: &User| {
        let (judge, mut rng) = (judge.clone(), rng.fork());
        let is_admin = has_defaults && user.host == users[0].host;
        user.begin(async move |client| {
            let program = |rank: u32| {
                let caller = Caller {
                    groups: [71].into_iter().collect(),
                    ..Caller::new(1000 + rank % 2, 70)
                };
                Program {
                    judge: &judge,
                    client,
                    caller,
                    rng: rng.fork(),
                    own: Vec::new(),
                    held: None,
                }
                .run()
            };
            let programs = join_all((0..PROGRAMS_PER_CLIENT).map(program));
            let admin = OptionFuture::from(is_admin.then(|| change_defaults(client, &judge, rng)));
            tokio::join!(biased; programs, admin);
        })
    };
    let ends = Vec::from_iter(users.iter().map(begin));
    let end = cluster.world.now() + WORK;
    while cluster.world.now() < end {
        cluster.world.run_for(rng.u64(..12_000));
        if has_restarts {
            restart_some(&mut cluster, &judge, rng);
        }
    }
    judge.is_over.set(true);
    assert!(cluster.world.run_until(20_000, || ends.iter().all(|end| !end.is_empty())), "stalled");

    cluster.world.run_for(judge.close_lag);
    let first = Account::User(0);
    let usage = users[0]
        .run(&mut cluster, async move |client| client.usage(&Caller::root(), first, 100).await);
    for usage in usage.unwrap().into_iter().filter(|it| accounts.contains(&it.account)) {
        let dir = Amount::new(0, matches!(usage.account, Account::Project(_)).into());
        assert_eq!(usage.used - dir, judge.surely_used(usage.account), "{}", usage.account);
    }
    (judge.tally.get(), cluster.sync_time)
}

/// `failover` is what a call may wait for a leader, once all servers run again.
fn try_seeds(has_restarts: bool, has_defaults: bool, failover: Millis) {
    let mut outlived = 0;
    for seed in 0..9 {
        let outcome = panics::catch(|| work_near_limits(seed, has_restarts, has_defaults));
        let (tally, sync_time) = outcome.unwrap_or_else(|panic| panic!("seed {seed}: {panic}"));
        assert!(tally.granted >= 30 && tally.refused >= 10, "seed {seed}: {tally:?}");
        // A round takes a sync and four hops. Up to eight shards come first in turn, for a count, a recall and
        // the grants, and a census may come between two such turns.
        assert!(
            tally.longest_wait <= failover + 2 * 8 * 3 * (sync_time + 4),
            "seed {seed}: {tally:?}"
        );
        outlived += tally.outlived;
    }
    assert!(outlived > 100);
}

#[test]
fn work_near_several_limits_is_refused_only_where_it_must_be_and_waits_for_few_rounds() {
    try_seeds(false, false, 0);
}

#[test]
fn several_limits_hold_through_restarts() {
    try_seeds(true, false, 5000);
}

#[test]
fn defaults_hold_through_restarts_while_others_change() {
    try_seeds(true, true, 5000);
}

#[test]
fn a_file_that_a_census_has_reaped_is_not_opened_from_the_cache() {
    crate::eviction::tell(|cluster, user, _| {
        user.run(cluster, async |client| {
            let limits = [(Account::User(1000), Amount::new(1000, 9))];
            prepare(client, limits.into()).await;
            let caller = Caller::new(1000, 70);
            let store = async |path| {
                let file = client.paths(&caller).open(path, OpenFlags::WRITE.create(0o644)).await?;
                file.write(0, &[1; 600]).await.and(file.flush().await).and(Ok(file.id()))
            };
            let gone = store("/0/gone").await.unwrap();
            client.paths(&caller).unlink("/0/gone").await.unwrap();
            let open = async || client.open(&caller, gone, OpenFlags::READ).await.map(drop);
            assert_eq!(open().await, Ok(()));
            store("/0/next").await.unwrap();
            assert_eq!(open().await, Err(Errno::Stale));
        });
    });
}

#[test]
fn a_write_that_waits_behind_a_commit_leaves_no_room_past_the_limit() {
    const LIMIT: u64 = 2_000_000;
    crate::eviction::tell(|cluster, user, _| {
        let file = user.run(cluster, async |client| {
            prepare(client, [(Account::User(1000), Amount::new(LIMIT, 9))].into()).await;
            let (caller, flags) = (Caller::new(1000, 70), OpenFlags::WRITE.create(0o644));
            let file = client.paths(&caller).open("/0/log", flags).await.unwrap();
            file.write(0, b"!").await.and(file.write(1, &[1; 100_000]).await).unwrap();
            file
        });
        // The commit waits for them, and the shard meanwhile gets all of the limit.
        let servers = cluster.hosts_of(Some(Role::Object));
        cluster.part(&[user.host], &servers);
        let mut ends = user.begin(async move |_| {
            let fill = async {
                let (start, len) = (file.size(), LIMIT - file.size());
                let whole = file.begin_long_write(Some(start), len).await?;
                file.write_as(Manner::PieceOf(&whole), Some(start), &vec![2; len as usize]).await
            };
            let (saved, filled) = tokio::join!(biased; file.save(), fill);
            saved.and(filled).unwrap();
            (file.write(LIMIT, b"!").await, file.save().await)
        });
        cluster.world.run_for(1000);
        cluster.reunite(&[user.host], &servers);
        cluster.world.run_for(30_000);
        assert_eq!(ends.try_recv(), Ok((Err(Errno::OverQuota), Ok(()))));
    });
}

#[test]
fn a_write_that_waits_behind_a_long_one_counts_on_no_room_that_that_has_spent() {
    const LIMIT: u64 = 2_000_000;
    crate::eviction::tell(|cluster, user, _| {
        let ends = user.run(cluster, async |client| {
            prepare(client, [(Account::User(1000), Amount::new(LIMIT, 9))].into()).await;
            let (caller, flags) = (Caller::new(1000, 70), OpenFlags::WRITE.create(0o644));
            let file = client.paths(&caller).open("/0/log", flags).await.unwrap();
            file.write(0, b"!").await.unwrap();
            let whole = file.begin_long_write(Some(0), LIMIT).await.unwrap();
            let (file, bytes) = (&file, vec![2; LIMIT as usize]);
            let fill = async move { file.write_as(Manner::PieceOf(&whole), Some(0), &bytes).await };
            let (beyond, filled) = tokio::join!(biased; file.write(LIMIT - 1, &[1; 100_000]), fill);
            (filled, beyond, file.save().await)
        });
        assert_eq!(ends, (Ok(0), Err(Errno::OverQuota), Ok(())));
    });
}

#[test]
fn a_writer_of_two_files_is_refused_by_the_write_that_does_not_fit() {
    crate::eviction::tell(|cluster, user, _| {
        let outcomes = user.run(cluster, async |client| {
            let limits = (1000..1004).map(|uid| (Account::User(uid), Amount::new(2_000_000, 9)));
            prepare(client, limits.collect()).await;
            let mut outcomes = Vec::new();
            for uid in 1000..1004 {
                let (caller, flags) = (Caller::new(uid, 70), OpenFlags::WRITE.create(0o644));
                let paths = client.paths(&caller);
                let first = paths.open(format!("/0/first{uid}"), flags).await.unwrap();
                let second = paths.open(format!("/0/second{uid}"), flags).await.unwrap();
                let mut taken = 0;
                for (file, piece) in (0..30).flat_map(|it| [(&first, it), (&second, it)]) {
                    taken += u32::from(file.write(piece * 50_000, &[1; 50_000]).await.is_ok());
                }
                outcomes.push((taken, first.save().await, second.save().await));
            }
            outcomes
        });
        assert_eq!(outcomes, [(40, Ok(()), Ok(())); 4]);
    });
}

#[test]
fn a_long_write_that_waits_for_another_files_commit_is_not_seen_in_part() {
    const LEN: usize = 1_850_000;
    crate::eviction::tell(|cluster, user, _| {
        let (other, file) = user.run(cluster, async |client| {
            prepare(client, [(Account::User(1000), Amount::new(2_000_000, 9))].into()).await;
            let (caller, flags) = (Caller::new(1000, 70), OpenFlags::READ_WRITE.create(0o644));
            let other = client.paths(&caller).open("/0/other", flags).await.unwrap();
            let file = client.paths(&caller).open("/0/file", flags).await.unwrap();
            other.write(0, b"!").await.and(file.write(0, b"!").await).unwrap();
            other.write(1, &[1; 100_000]).await.unwrap();
            (other, file)
        });
        let servers = cluster.hosts_of(Some(Role::Object));
        cluster.part(&[user.host], &servers);
        let mut ends = user.begin(async move |_| {
            let (file, bytes) = (&file, vec![2; LEN]);
            let whole = file.begin_long_write(Some(0), LEN as u64).await.unwrap();
            file.write_as(Manner::PieceOf(&whole), Some(0), &bytes[..9]).await.unwrap();
            let rest =
                async move { file.write_as(Manner::PieceOf(&whole), Some(9), &bytes[9..]).await };
            let (written, read) = tokio::join!(biased; rest, file.read_whole(0, LEN));
            (written, read.map(|it| it.len()), other.save().await)
        });
        cluster.world.run_for(12_000);
        cluster.reunite(&[user.host], &servers);
        cluster.world.run_for(30_000);
        assert_eq!(ends.try_recv(), Ok((Ok(9), Ok(LEN), Ok(()))));
    });
}

#[test]
fn a_writer_of_two_owners_files_is_refused_by_the_write_that_does_not_fit_their_group() {
    crate::eviction::tell(|cluster, user, _| {
        let saves = user.run(cluster, async |client| {
            prepare(client, [(Account::Group(70), Amount::new(2_000_000, 9))].into()).await;
            let (flags, mut files) = (OpenFlags::WRITE.create(0o644), Vec::new());
            for uid in [1000, 1001] {
                let caller = Caller::new(uid, 70);
                files.push(client.paths(&caller).open(format!("/0/{uid}"), flags).await.unwrap());
            }
            for piece in 0..60 {
                if files[piece % 2].write(piece as u64 / 2 * 50_000, &[1; 50_000]).await.is_err() {
                    break;
                }
            }
            files[0].save().await.and(files[1].save().await)
        });
        assert_eq!(saves, Ok(()));
    });
}

#[test]
fn a_user_at_its_own_limit_commits_no_file_of_another_in_its_group() {
    crate::eviction::tell(|cluster, user, _| {
        let (refusal, is_unflushed) = user.run(cluster, async |client| {
            let limits = [(Account::User(1000), 200_000), (Account::Group(70), 1 << 30)];
            prepare(client, limits.map(|(of, bytes)| (of, Amount::new(bytes, 9))).into()).await;
            let (flags, mut files) = (OpenFlags::WRITE.create(0o644), Vec::new());
            for uid in [1000, 1001] {
                let caller = Caller::new(uid, 70);
                files.push(client.paths(&caller).open(format!("/0/{uid}"), flags).await.unwrap());
            }
            files[1].write(0, b"a").await.and(files[1].write(1, b"b").await).unwrap();
            let refusal = files[0].write(0, &[1; 200_001]).await;
            (refusal, files[1].version().is_none())
        });
        assert_eq!((refusal, is_unflushed), (Err(Errno::OverQuota), true));
    });
}

#[test]
fn an_allocation_is_refused_only_if_the_growth_would_pass_a_quota() {
    crate::eviction::tell(|cluster, user, _| {
        let answers = user.run(cluster, async |client| {
            prepare(client, [(Account::User(1000), Amount::new(1000, 9))].into()).await;
            let (caller, flags) = (Caller::new(1000, 70), OpenFlags::WRITE.create(0o644));
            let file = client.paths(&caller).open("/0/file", flags).await.unwrap();
            file.write(0, &[1; 600]).await.unwrap();
            join_all([0..1000, 5000..5400, 0..1001].map(|it| file.check_room(it))).await
        });
        assert_eq!(answers, [Ok(()), Ok(()), Err(Errno::OverQuota)]);
    });
}
