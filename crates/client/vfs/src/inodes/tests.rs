use super::*;

const DIR: Entry = Entry { file: FileId(7), kind: Kind::Directory };

fn dentry(parent: u64, name: &str) -> Dentry {
    (Ino(parent), Name::new(name).unwrap())
}

#[test]
fn a_directory_keeps_its_number_unless_another_client_gives_it_another_parent() {
    let mut inodes = Inodes::default();
    let first = inodes.show(DIR, dentry(1, "a"));
    inodes.renamed((dentry(1, "a"), None), (dentry(2, "b"), None), false);
    assert_eq!(inodes.show(DIR, dentry(2, "b")), first);
    assert_eq!(inodes.show(DIR, dentry(2, "c")), first);

    let second = inodes.show(DIR, dentry(3, "c"));
    assert_ne!(second, first);
    assert_eq!((inodes.file(first), inodes.file(second)), (DIR.file, DIR.file));
    assert_eq!((inodes.enter(first), inodes.enter(second)), (None, Some(first)));

    inodes.forget(first, 3);
    inodes.forget(second, 1);
    assert!(inodes.records.len() == 1 && inodes.dentries.is_empty() && inodes.aliases.is_empty());
}

fn show_directory(inodes: &mut Inodes, file: u64, dentry: Dentry) -> Ino {
    inodes.show(Entry { file: FileId(file), ..DIR }, dentry)
}

#[test]
fn a_directory_is_reachable_while_all_above_it_have_their_names() {
    let (mut inodes, mut random) = (Inodes::default(), fastrand::Rng::with_seed(1));
    for _ in 0..20_000 {
        let mut any = || dentry(random.u64(1..8), random.choice(["a", "b"]).unwrap());
        let (one, other, ino) = (any(), any(), Ino(random.u64(2..8)));
        match random.u8(..8) {
            0 => inodes.renamed((one, None), (other, None), random.bool()),
            1 => inodes.forget(ino, u64::MAX),
            2 => drop(inodes.evict(ino)),
            _ => drop(inodes.show_as(ino, Entry { file: FileId(ino.0), ..DIR }, one)),
        }
        let asked = Ino(random.u64(1..8));
        let mut way = std::iter::successors(Some(asked), |it| inodes.parent(*it)).take(8);
        let expected = way.all(|it| !inodes.is_displaced(it));
        assert_eq!(inodes.is_reachable(asked), expected);
    }
}

/// Each level above a working directory asks, under the lock that all requests take. A walk to the
/// root for each would be five billion steps.
#[test]
fn the_levels_of_a_deep_tree_share_one_walk_to_the_root() {
    let (mut inodes, start) = (Inodes::default(), tokio::time::Instant::now());
    for level in 2..100_000 {
        let ino = show_directory(&mut inodes, level, dentry(level - 1, "d"));
        show_directory(&mut inodes, 2, dentry(1, "d"));
        assert!(inodes.is_reachable(ino) && start.elapsed() < Duration::from_secs(60));
    }
}
