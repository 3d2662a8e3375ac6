//! Fetches the files that a thread will want next, and a small file's bytes if the thread reads its files.
//!
//! A thread is foreseen if it goes by equal steps through numbered names, a listing or a sorted listing. This only
//! fills the client's cache, under the usual locks, so a wrong guess costs a request and never a wrong answer.

mod listed;
mod numbered;
mod run;

use std::sync::Arc;

use hashlink::LruCache;
use parking_lot::Mutex;
use shoal_client::{ByCookie, Client};
use shoal_proto::meta::Intent;
use shoal_proto::{Caller, Entry, FileId, Kind, Name, Rights};

use self::listed::{Listed, Order};
use self::numbered::Series;
use self::run::Run;
use crate::allowance::Allowance;
use crate::users::Users;

const MOST_THREADS: usize = 1024;
/// A walk through a tree comes back to a directory after those below it.
const MOST_LISTINGS: usize = 16;

pub struct Ahead {
    walkers: Mutex<LruCache<u32, Walker>>,
    /// By the user who has listed the directory. It need not be the thread that then opens the files.
    listings: Mutex<LruCache<(u32, FileId), Arc<Listed>>>,
}

/// A lookup that has found its name.
pub struct Step<'a> {
    pub thread: u32,
    pub caller: &'a Caller,
    pub dir: FileId,
    pub name: &'a Name,
    pub entry: Entry,
    pub was_cached: bool,
}

struct Walker {
    last: (FileId, Name),
    /// Whether it has opened its last file to read, and the one before.
    has_read: [bool; 2],
    by_number: Run,
    /// For each [`Order`], with the last file's place.
    by_listing: [(Run, Option<i64>); 2],
}

impl Default for Ahead {
    fn default() -> Self {
        let (walkers, listings) = (LruCache::new(MOST_THREADS), LruCache::new(MOST_LISTINGS));
        Self { walkers: walkers.into(), listings: listings.into() }
    }
}

impl Ahead {
    pub fn note_listing(&self, user: u32, dir: FileId, listing: &mut ByCookie) {
        if let Some(listed) = Listed::of(listing) {
            self.listings.lock().insert((user, dir), listed.into());
        }
    }

    pub fn note_open_to_read(&self, thread: u32) {
        self.walkers.lock().get_mut(&thread).into_iter().for_each(|it| it.has_read[0] = true);
    }

    pub fn note_step(&self, client: &Client, users: &Users, step: Step<'_>) {
        let Step { thread, caller, dir, name, entry, was_cached } = step;
        if entry.kind != Kind::File {
            return;
        }
        // It is out of the table meanwhile, as a listing may have to be sorted.
        let mut walker = {
            let mut walkers = self.walkers.lock();
            match walkers.get(&thread) {
                Some(walker) if (walker.last.0, &walker.last.1) == (dir, name) => return,
                Some(_) => walkers.remove(&thread).expect("it is there"),
                None => return drop(walkers.insert(thread, Walker::new(dir, name))),
            }
        };
        let user = users.get(caller.uid);
        let allowance = user.guesses();
        let reads = walker.has_read == [true; 2];
        let next_use = if reads { Intent::Open(Rights::READ) } else { Intent::Stat };
        let listed = self.listings.lock().get(&(caller.uid, dir)).cloned();
        let (was_guessed, series) = walker.go_to(dir, name, listed.as_deref().filter(|_| reads));
        allowance.note_lookup(was_guessed && was_cached && client.is_ready(entry.file, next_use));
        // After a listing, a `stat` brings the attributes of a whole page of names.
        if reads || listed.is_none() {
            client.fetch_next(
                caller,
                dir,
                walker.guess(allowance, series, listed.as_deref()),
                next_use,
            );
        }
        self.walkers.lock().insert(thread, walker);
    }
}

impl Walker {
    fn new(dir: FileId, name: &Name) -> Self {
        let (has_read, by_number, by_listing) = Default::default();
        Self { last: (dir, name.clone()), has_read, by_number, by_listing }
    }

    /// Returns whether `name` was guessed, and the series that it makes with the last.
    fn go_to<'a>(
        &mut self,
        dir: FileId,
        name: &'a Name,
        listed: Option<&Listed>,
    ) -> (bool, Option<Series<'a>>) {
        let (last_dir, last) = std::mem::replace(&mut self.last, (dir, name.clone()));
        self.has_read = [false, self.has_read[0]];
        let series = Series::of(&last, name).filter(|_| dir == last_dir);
        let mut was_guessed = self.by_number.go_by(series.as_ref().map(|it| it.step));
        for ((run, last_place), order) in self.by_listing.iter_mut().zip(Order::ALL) {
            // A thread that has gone through one listing will go through the next in the same way.
            if dir != last_dir {
                *last_place = Some(-1);
                run.forget_guesses();
            }
            let place = listed.and_then(|it| it.place(order, name));
            was_guessed |= run.go_by(place.zip(*last_place).map(|(place, last)| place - last));
            *last_place = place;
        }
        (was_guessed, series)
    }

    /// The names that are due. A listing is the better guide, since it knows which names exist.
    fn guess(
        &mut self,
        allowance: &Allowance,
        series: Option<Series<'_>>,
        listed: Option<&Listed>,
    ) -> Vec<Name> {
        let mut by_listing = self.by_listing.iter_mut().zip(Order::ALL);
        match (by_listing.find(|((run, _), _)| run.is_steady()), listed, series) {
            (Some(((run, Some(place)), order)), Some(listed), _) => {
                run.guess(allowance, |offset| listed.name(order, *place + offset))
            }
            (.., Some(series)) => self.by_number.guess(allowance, |offset| series.name(offset)),
            _ => Vec::new(),
        }
    }
}
