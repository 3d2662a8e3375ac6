use std::hash::RandomState;
use std::time::Duration;

use shoal_proto::board::{Board, Proof};
use shoal_proto::meta::{Change, Intent, NewNode, Node, SetAttr};
use shoal_proto::{Attr, Caller, Entry, Kind, Stripes, Term, Timestamp};

use super::*;

const DIR: FileId = FileId::ROOT;
const HOME: ShardId = ShardId(0);
/// On `HOME`.
const FILE: FileId = FileId(FileId::ROOT.0 + (7 << 20));

fn at(ms: u64) -> Time {
    Time(Duration::from_millis(ms))
}

fn stamp(serial: u64) -> Stamp {
    Stamp { term: Term(1), serial }
}

fn name(name: &str) -> Name {
    Name::new(name).unwrap()
}

fn cache() -> Cache {
    Cache::new(NameKey(1), 100)
}

fn found(stripes: Stripes) -> Result<Answer, Refusal> {
    let entry = Entry { file: FILE, kind: Kind::File };
    let attr = Attr::new(entry, Access::new(0, 0, 0o755), FileId::ROOT, Timestamp::default());
    Ok(Answer::Found(Found {
        siblings: Vec::new(),
        subdir_stripes: None,
        dir: DirView { access: Access::new(0, 0, 0o755), stripes, is_crowded: false },
        entry: Some(Entry { file: FILE, kind: Kind::File }),
        node: Some(Node::new(attr, bytes::Bytes::new())),
    }))
}

fn grant(epoch: u64, serial: u64, locks: &[LockKey]) -> Grant {
    let (epoch, stamp) = (stamp(epoch), stamp(serial));
    Grant {
        epoch,
        stamp,
        locks: locks.into(),
        is_scarce: false,
        outdated: Vec::new(),
        shortfall_ms: 0,
    }
}

impl Cache {
    /// The reply, with every lock, to a lookup in the unsplit `DIR` that was first sent at `sent`.
    fn hear(&mut self, of: &str, sent: u64, epoch: u64, serial: u64) {
        let locks = [self.key(of), LockKey::Access(DIR), LockKey::Inode(FILE)];
        let grant = grant(epoch, serial, &locks);
        let topic = Topic::Name(DIR, name(of));
        self.handle_reply(at(sent), HOME, &topic, &found(Stripes::ONE), Some((grant, at(sent))));
    }

    fn hear_nothing(&mut self, sent: u64, epoch: u64, serial: u64) {
        let grant = grant(epoch, serial, &[]);
        self.handle_reply(
            at(sent),
            HOME,
            &Topic::Other,
            &Ok(Answer::Done),
            Some((grant, at(sent))),
        );
    }

    fn key(&self, of: &str) -> LockKey {
        self.locate(DIR, &name(of)).1
    }

    fn knows(&mut self, of: &str, now: u64) -> bool {
        self.lookup(at(now), DIR, &name(of)).is_some()
    }

    fn released(&mut self) -> Vec<LockKey> {
        self.take_releases(HOME).iter().map(|release| release.key).collect()
    }
}

#[test]
fn a_lease_runs_from_the_first_sending_and_one_reply_revives_all_its_locks() {
    let mut cache = cache();
    cache.hear("a", 0, 1, 1);
    cache.hear("b", 100, 1, 2);
    assert!(cache.knows("a", 1099));
    assert!(!cache.knows("a", 1100));

    cache.hear_nothing(5000, 1, 3);
    assert!(cache.knows("a", 5500) && cache.knows("b", 5500));
}

#[test]
fn an_answer_without_a_lock_is_not_kept() {
    let mut cache = cache();
    cache.hear("a", 0, 1, 1);
    let grant = grant(1, 2, &[]);
    let topic = Topic::Name(DIR, name("b"));
    cache.handle_reply(at(0), HOME, &topic, &found(Stripes::ONE), Some((grant, at(0))));
    assert!(!cache.knows("b", 1));
}

#[test]
fn a_new_epoch_voids_the_old_locks_and_a_late_grant_of_the_old_one_renews_nothing() {
    let mut cache = cache();
    cache.hear("a", 0, 1, 1);
    cache.hear_nothing(10, 5, 5);
    assert!(!cache.knows("a", 20));

    cache.hear("b", 20, 5, 6);
    cache.hear("c", 900, 1, 2);
    assert!(cache.knows("b", 1000) && !cache.knows("c", 1000));
    assert!(!cache.knows("b", 1020));
}

#[test]
fn a_recall_that_overtakes_its_grant_cancels_it() {
    let mut cache = cache();
    cache.handle_recall(HOME, Release { key: cache.key("a"), stamp: stamp(4) });
    cache.hear("a", 0, 1, 4);
    assert!(!cache.knows("a", 1));

    cache.hear("a", 0, 1, 5);
    assert!(cache.knows("a", 1));
}

#[test]
fn a_late_copy_of_a_recall_spares_a_newer_lock() {
    let mut cache = cache();
    cache.hear("a", 0, 1, 9);
    cache.handle_recall(HOME, Release { key: cache.key("a"), stamp: stamp(8) });
    assert!(cache.knows("a", 1));
    cache.handle_recall(HOME, Release { key: cache.key("a"), stamp: stamp(9) });
    assert!(!cache.knows("a", 1));
}

#[test]
fn a_name_is_of_no_use_without_the_mode_of_its_directory() {
    let mut cache = cache();
    cache.hear("a", 0, 1, 1);
    cache.handle_recall(HOME, Release { key: LockKey::Access(DIR), stamp: stamp(2) });
    assert!(!cache.knows("a", 1));
}

#[test]
fn a_repeated_reply_does_not_bring_back_a_lock_that_was_given_up() {
    let mut cache = cache();
    cache.hear("a", 0, 1, 3);
    cache.make_way_for(&Change::Unlink { dir: DIR, name: name("a") });
    assert_eq!(cache.released(), [LockKey::Inode(FILE), cache.key("a")]);

    cache.hear("a", 0, 1, 3);
    assert!(!cache.knows("a", 1) && cache.inode(at(1), HOME, FILE).is_none());
}

#[test]
fn a_create_leaves_the_directorys_access_and_a_chmod_does_not() {
    let mut cache = cache();
    cache.hear("a", 0, 1, 1);
    let node = NewNode::new(Kind::File, 0o644);
    cache.make_way_for(&Change::Create { dir: DIR, name: name("b"), node, open: None });
    assert_eq!(cache.released(), []);
    cache.make_way_for(&Change::SetAttr { file: DIR, set: SetAttr::default(), capability: None });
    assert_eq!(cache.released(), [LockKey::Access(DIR)]);
}

#[test]
fn an_open_to_write_is_never_answered_from_the_cache() {
    let mut cache = cache();
    cache.hear("a", 0, 1, 1);
    let inode = cache.inode(at(1), HOME, FILE).unwrap();
    assert!(inode.answer(Intent::Stat).is_some());
    assert!(inode.answer(Intent::Open(shoal_proto::Rights::WRITE)).is_none());
}

#[test]
fn a_full_cache_releases_its_least_used_names_in_full_messages() {
    let mut cache = cache();
    cache.hear("hot", 0, 1, 1);
    let mut messages = Vec::new();
    for serial in 2..3000 {
        cache.hear(&serial.to_string(), 0, 1, serial);
        assert!(cache.knows("hot", 1));
        messages.extend(std::iter::from_fn(|| cache.poll_release()).map(|(_, sent)| sent.len()));
    }
    assert_eq!(cache.leases[&HOME].locks.len(), 100);
    assert_eq!(messages, [PAGE_ITEMS; 2]);
}

#[test]
fn not_split_is_believed_for_a_lease_and_split_for_good() {
    let mut cache = cache();
    assert!(!cache.hints.is_sure(at(0), DIR));
    cache.hear("a", 0, 1, 1);
    assert!(cache.hints.is_sure(at(999), DIR) && !cache.hints.is_sure(at(1000), DIR));

    let wide = Stripes::new(8, 8);
    cache.handle_reply(at(0), HOME, &Topic::Name(DIR, name("a")), &Err(Refusal::Moved(wide)), None);
    cache.hear("late", 0, 1, 2);
    assert!(cache.hints.is_sure(at(1_000_000), DIR));
    assert_eq!(cache.hints.stripes(DIR), wide);
}

#[test]
fn a_cache_remembers_only_so_many_split_directories() {
    const MET: usize = 200_000;
    shoal_testkit::known_bug::always("memory-still-rises", || {
        let (mut cache, moved) = (cache(), Err(Refusal::Moved(Stripes::new(8, 8))));
        for nth in 0..MET as u64 {
            let topic = Topic::Name(FileId(FILE.0 + nth), name("a"));
            cache.handle_reply(at(nth * 60_000), HOME, &topic, &moved, None);
        }
        match cache.hints.splits() {
            ..MET => Ok(()),
            kept => Err(format!("it remembers all {kept}")),
        }
    });
}

#[test]
fn while_locks_are_scarce_a_reader_keeps_those_that_it_uses_and_gives_back_the_rest() {
    let mut cache = Cache::new(NameKey(1), 1 << 20);
    cache.hear("path", 0, 1, 1);
    for serial in 2..8000 {
        let file = serial.to_string();
        let grant = Grant { is_scarce: serial >= 4000, ..grant(1, serial, &[cache.key(&file)]) };
        let topic = Topic::Name(DIR, name(&file));
        cache.handle_reply(at(0), HOME, &topic, &found(Stripes::ONE), Some((grant, at(0))));
        assert!(cache.knows("path", 0));
    }
    assert_eq!(cache.leases[&HOME].locks.len(), FEWEST_LOCKS + 1);
    let released = std::iter::from_fn(|| cache.poll_release()).map(|(_, locks)| locks.len());
    assert_eq!(released.sum::<usize>(), 8001 - (FEWEST_LOCKS + 1));
}

#[test]
fn files_that_are_read_once_do_not_push_out_the_directories_above_them() {
    let (mut cache, top) = (cache(), FileId::minted(HOME, HOME, 1));
    let Ok(Answer::Found(file)) = found(Stripes::ONE) else { unreachable!() };
    let answer = Ok(Answer::Found(Found { siblings: vec![(name("sub"), DIR)], ..file }));
    let grant = grant(1, 1, &[LockKey::Access(top), LockKey::Subdirs(top)]);
    cache.handle_reply(at(0), HOME, &Topic::Name(top, name("a")), &answer, Some((grant, at(0))));
    (2..1000).for_each(|serial| cache.hear(&serial.to_string(), 0, 1, serial));
    assert!(!cache.knows("2", 0) && cache.lookup(at(0), top, &name("sub")).is_some());
}

/// A cache that has, from time 0, a subdirectory in a directory on each of so many shards.
fn roamer(shards: u16) -> (Cache, Vec<FileId>) {
    let mut cache = cache();
    let dirs = Vec::from_iter((0..shards).map(|at| FileId::minted(ShardId(at), HOME, 1)));
    for &dir in &dirs {
        let locks = [cache.locate(dir, &name("sub")).1, LockKey::Access(dir)];
        let Ok(Answer::Found(file)) = found(Stripes::ONE) else { unreachable!() };
        let entry = Some(Entry { file: FILE, kind: Kind::Directory });
        let answer = Ok(Answer::Found(Found { entry, node: None, ..file }));
        let (topic, grant) = (Topic::Name(dir, name("sub")), (grant(1, 1, &locks), at(0)));
        cache.handle_reply(at(0), dir.shard(), &topic, &answer, Some(grant));
        assert!(cache.lookup(at(0), dir, &name("sub")).is_some());
    }
    (cache, dirs)
}

#[test]
fn a_lease_that_no_reply_brings_in_time_is_renewed_with_the_others() {
    let (mut cache, dirs) = roamer(2);
    let topic = Topic::Name(dirs[1], name("other"));
    let late = Some((grant(1, 2, &[]), at(6000)));
    cache.handle_reply(at(8000), dirs[1].shard(), &topic, &Ok(Answer::Done), late);
    cache.renew(HOME, &grant(1, 2, &[]), at(7300));
    let hits = dirs.iter().map(|dir| cache.lookup(at(8000), *dir, &name("sub")).is_some());
    assert_eq!(Vec::from_iter(hits), [true, false]);
    assert_eq!(cache.begin_renewal(at(8000)).len(), 2);
}

#[test]
fn all_leases_in_use_are_renewed_together_when_one_nears_its_end() {
    assert_eq!(
        roamer(8).0.begin_renewal(at(1100)),
        [],
        "a lapsed lease is renewed by its next use"
    );

    let (mut cache, dirs) = roamer(8);
    assert_eq!(cache.begin_renewal(at(599)), []);
    for now in (600..5000).step_by(300) {
        assert_eq!(cache.begin_renewal(at(now)).len(), 8);
        assert_eq!(cache.begin_renewal(at(now + 299)), [], "also while no answer comes");
        cache.renew(HOME, &Grant { shortfall_ms: 300, ..grant(1, 2, &[]) }, at(now));
    }
    assert!(cache.lookup(at(5000), dirs[0], &name("sub")).is_some());
    assert!(cache.lookup(at(5000), dirs[1], &name("sub")).is_none());
    assert_eq!(cache.begin_renewal(at(5100)), [HOME]);
    assert!(cache.lookup(at(5499), dirs[0], &name("sub")).is_some());
    assert!(cache.lookup(at(5500), dirs[0], &name("sub")).is_none(), "its lease was a short one");
}

#[test]
fn an_overtaken_reply_does_not_bring_back_the_lock_that_it_has_had_released() {
    let (mut cache, inode) = (cache(), LockKey::Inode(FILE));
    cache.hear("a", 0, 1, 3);
    let overtaken = Grant { outdated: vec![inode], ..grant(1, 2, &[inode]) };
    let topic = Topic::Name(DIR, name("a"));
    cache.handle_reply(at(0), HOME, &topic, &found(Stripes::ONE), Some((overtaken, at(0))));
    assert_eq!(cache.released(), [inode]);
    assert!(cache.inode(at(1), HOME, FILE).is_none());
}

#[test]
fn after_a_barrier_only_what_was_asked_later_is_kept() {
    let mut cache = cache();
    cache.hear("a", 0, 1, 1);
    cache.distrust(at(100));
    cache.hear("b", 100, 1, 2);
    cache.hear("c", 101, 1, 3);
    let is_known = |it| cache.lookup(at(200), DIR, &name(it)).is_some();
    assert_eq!(["a", "b", "c"].map(is_known), [false, false, true]);
}

/// A cache that knows `a` from time 0, and the proof of that.
fn proven() -> (Cache, &'static Board, Proof) {
    // SAFETY: zeros are a board.
    let board = Box::leak(unsafe { Box::<Board>::new_zeroed().assume_init() });
    let mut cache = cache();
    cache.hear("a", 0, 1, 1);
    cache.begin_publishing(Publisher { board, secret: RandomState::new() });
    let (answer, proof) = cache.prove(at(1), &Caller::root(), DIR, &[name("a")]).unwrap();
    assert_eq!(answer.map(|attr| attr.file), Ok(FILE));
    (cache, board, proof)
}

#[test]
fn a_proof_lapses_with_its_lease_and_is_renewed_with_it() {
    let (mut cache, board, proof) = proven();
    assert!(board.upholds(&proof, at(999)) && !board.upholds(&proof, at(1000)));
    cache.hear_nothing(5000, 1, 2);
    assert!(board.upholds(&proof, at(5999)) && !board.upholds(&proof, at(6000)));
}

#[test]
fn a_proof_ends_for_good_with_anything_that_it_rests_on() {
    fn recall(cache: &mut Cache, key: LockKey) {
        cache.handle_recall(HOME, Release { key, stamp: stamp(1) });
    }
    let ends: [fn(&mut Cache); 8] = [
        |cache| cache.distrust(at(10)),
        |cache| recall(cache, cache.key("a")),
        |cache| recall(cache, LockKey::Access(DIR)),
        |cache| recall(cache, LockKey::Inode(FILE)),
        |cache| cache.make_way_for(&Change::Unlink { dir: DIR, name: name("a") }),
        |cache| cache.hear_nothing(10, 5, 5),
        |cache| {
            let moved = Err(Refusal::Moved(Stripes::new(4, 4)));
            cache.handle_reply(at(10), HOME, &Topic::Name(DIR, name("b")), &moved, None);
        },
        |old| {
            let mut new = cache();
            new.begin_publishing(old.end_publishing().unwrap());
            new.hear_nothing(10, 1, 1);
        },
    ];
    for (case, end) in ends.into_iter().enumerate() {
        let (mut cache, board, proof) = proven();
        end(&mut cache);
        assert!(!board.upholds(&proof, at(20)), "{case}");
    }
}
