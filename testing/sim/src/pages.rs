//! A client plays a mount whose kernel has a file's pages, and answers from them without asking.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use shoal_client::{Client, File, Manner};
use shoal_proto::Caller;
use shoal_proto::map::Role;
use shoal_proto::meta::SetAttr;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::eviction::{open, tell};
use crate::panics;
use crate::user::users;

const MOST_BYTES: usize = 20_000;

#[derive(Default)]
struct Play {
    /// What the mapper's kernel shows while it maps the file, and what the writer's calls have made of the file.
    pages: RefCell<Option<Vec<u8>>>,
    file: RefCell<Vec<u8>>,
    is_over: Cell<bool>,
    /// How often the shard has told of changed bytes.
    answers: Cell<u32>,
}

impl Play {
    /// Maps the file again and again, each time just after it has unmapped it.
    async fn map(&self, client: &Client, mut rng: Rng) {
        let file = open(client, "/file").await;
        loop {
            let (hold, mut seen) = (client.hold_mapping(file.id(), 0).await.unwrap(), 0);
            for _ in 0..rng.usize(1..40) {
                seen = self.catch_up(client, &file, seen).await;
                hold.acknowledger().acknowledge(seen).await;
            }
            self.pages.take();
        }
    }

    /// Takes in only what the shard says has changed since version `seen`. Returns the new version.
    async fn catch_up(&self, client: &Client, file: &File, seen: u64) -> u64 {
        let version = client.committed(&Caller::root(), file.id()).await.unwrap().version;
        let changes = client.changes(file.id(), seen, version).await;
        let is_told = changes.as_ref().is_some_and(|it| !it.is_empty());
        self.answers.update(|it| it + u32::from(is_told));
        let now = file.read_beside_writers(0, MOST_BYTES).await.unwrap();
        let is_changed =
            |at| changes.as_ref().is_none_or(|it| it.iter().any(|it| it.contains(&at)));
        let mut pages = self.pages.borrow_mut();
        let pages = pages.get_or_insert_default();
        // The kernel drops what lies beyond a new size, and has nothing beyond the old one.
        pages.truncate(now.len());
        pages.extend(&now[pages.len()..]);
        (0..now.len()).filter(|at| is_changed(*at as u64)).for_each(|at| pages[at] = now[at]);
        version
    }

    async fn write(&self, client: &Client, mut rng: Rng) {
        let file = open(client, "/file").await;
        while !self.is_over.get() {
            sleep(Duration::from_millis(rng.u64(..300))).await;
            self.change(&file, &mut rng).await;
            let is_right = self.pages.borrow().as_ref().is_none_or(|it| *it == *self.file.borrow());
            assert!(is_right, "the pages are old");
        }
    }

    async fn change(&self, file: &File, rng: &mut Rng) {
        let (mut model, start) = (self.file.take(), rng.usize(..MOST_BYTES / 2));
        let (end, offset) = (start + rng.usize(1..MOST_BYTES / 2), start as u64);
        match rng.u8(..6) {
            0 => {
                file.set_attr(SetAttr { size: Some(offset), ..SetAttr::default() }).await.unwrap();
                model.resize(start, 0);
            }
            1 => {
                file.punch(offset, (end - start) as u64).await.unwrap();
                model.iter_mut().take(end).skip(start).for_each(|it| *it = 0);
            }
            _ => {
                model.resize(model.len().max(end), 0);
                rng.fill(&mut model[start..end]);
                file.write(offset, &model[start..end]).await.unwrap();
            }
        }
        self.file.replace(model);
    }
}

fn play(seed: u64) {
    let (mut cluster, play) = (Cluster::boot(seed), Rc::<Play>::default());
    cluster.world.run_for(15_000);
    let [mapper, writer] = users(&mut cluster);
    let (first, second, mut rng) = (play.clone(), play.clone(), Rng::with_seed(seed));
    let choices = rng.fork();
    let _maps = mapper.begin(async move |client| first.map(client, choices).await);
    cluster.world.run_for(2000);
    let choices = rng.fork();
    let mut written = writer.begin(async move |client| second.write(client, choices).await);
    let metas = cluster.hosts_of(Some(Role::Meta));
    for round in 0..6 {
        // Last of all, a new leader takes changes before it has heard of the mapper.
        let (first, is_last) = (rng.usize(..metas.len()), round == 5);
        let killed = if is_last { &metas[..] } else { &metas[first..first + rng.usize(..2)] };
        cluster.world.set_paused(mapper.host, is_last || rng.bool());
        killed.iter().for_each(|it| cluster.kill(*it));
        cluster.world.run_for(rng.u64(..4000));
        killed.iter().for_each(|it| cluster.start(*it));
        cluster.world.run_for(if is_last { 15_000 } else { 0 });
        cluster.world.set_paused(mapper.host, false);
        cluster.world.run_for(18_000);
    }
    play.is_over.set(true);
    assert!(cluster.world.run_until(60_000, || written.try_recv().is_ok()));
    assert!(play.answers.get() > 100);
}

#[test]
fn pages_that_take_in_only_what_has_changed_are_right_when_a_write_returns_also_after_faults() {
    for seed in 1..=4 {
        assert_eq!(panics::catch(|| play(seed)), Ok(()));
    }
}

/// Its next piece may come out of pages of a file that the fetcher is writing.
#[test]
fn a_fetch_of_pages_waits_for_no_long_write_and_shows_no_part_of_it() {
    tell(|cluster, writer, mapper| {
        let source = mapper.run(cluster, async |client| open(client, "/file").await);
        let _unfinished = writer.begin(async |client| {
            let file = open(client, "/file").await;
            file.write(0, b"old").await.and(file.sync().await).unwrap();
            let whole = file.begin_long_write(Some(0), 3).await.unwrap();
            file.write_as(Manner::PieceOf(&whole), Some(0), b"n").await.unwrap();
            sleep(Duration::from_secs(60)).await;
        });
        cluster.world.run_for(3000);
        let found = mapper.run(cluster, async move |_| source.read_beside_writers(0, 9).await);
        assert_eq!(found.unwrap(), "old");
    });
}
