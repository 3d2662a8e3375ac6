//! The daemon fetches the next files of a program that goes through them in order, and changes nothing by that.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::thread;
use std::time::Duration;

use shoal_client::Client;
use shoal_testkit::{TestCluster, cluster, eventually};
use tokio::runtime::Runtime;

use super::on_both;
use crate::library::Counts;

const PATIENCE: Duration = Duration::from_secs(60);

fn fill(dir: &Path, names: &[String]) {
    fs::create_dir(dir).unwrap();
    names.iter().for_each(|name| fs::write(dir.join(name), name).unwrap());
}

fn read(dir: &Path, names: &[String]) {
    for name in names {
        assert_eq!(fs::read(dir.join(name)).unwrap(), name.as_bytes());
    }
}

fn numbered(count: usize) -> Vec<String> {
    Vec::from_iter((0..count).map(|number| format!("frame_{number:03}.h5")))
}

struct Observer(Client, Runtime);

impl Observer {
    fn of(cluster: &TestCluster) -> Self {
        let runtime = Runtime::new().unwrap();
        Self(runtime.block_on(cluster.client()), runtime)
    }

    /// How often the shards have been asked about a name or an inode.
    fn questions(&self) -> u64 {
        let counts = self.1.block_on(Counts::take(&self.0)).0;
        ["lookup", "getattr", "open"].iter().filter_map(|verb| counts.get(*verb)).sum()
    }
}

#[test]
fn the_next_numbered_files_are_fetched_unread_and_each_later_change_of_them_shows() {
    let cluster = cluster!(mounts: 2);
    let (observer, [here, there], names) =
        (Observer::of(&cluster), on_both(&cluster, "dir"), numbered(10));
    fill(&there, &names);
    let accessed = |name: &String| there.join(name).metadata().unwrap().accessed().unwrap();
    let unread = Vec::from_iter(names.iter().map(accessed));
    read(&here, &names[..3]);
    let before = observer.questions();
    read(&here, &names[3..4]);
    eventually("six more are asked for", PATIENCE, || observer.questions() >= before + 7);
    assert!(names[4..].iter().map(accessed).eq(unread[4..].iter().copied()));

    fs::write(there.join(&names[4]), "rewritten").unwrap();
    fs::remove_file(there.join(&names[5])).unwrap();
    fs::rename(there.join(&names[6]), there.join(&names[7])).unwrap();
    fs::set_permissions(there.join(&names[8]), Permissions::from_mode(0o600)).unwrap();
    let shown =
        Vec::from_iter(names[4..].iter().map(|name| fs::read_to_string(here.join(name)).ok()));
    let expected =
        [Some("rewritten"), None, None, Some(&names[6]), Some(&names[8]), Some(&names[9])];
    assert_eq!(shown, expected.map(|it| it.map(String::from)));
    assert_eq!(here.join(&names[8]).metadata().unwrap().mode() & 0o777, 0o600);
    eventually("a read counts", PATIENCE, || accessed(&names[9]) > unread[9]);
    // A guess has found it absent.
    File::create(there.join("frame_012.h5")).unwrap();
    assert!(here.join("frame_012.h5").exists());
}

#[test]
fn a_listing_is_read_ahead_in_either_order_and_random_reads_fetch_nothing_else() {
    let cluster = cluster!(mounts: 2);
    let observer = Observer::of(&cluster);
    let list = |dir: &str| {
        let [here, there] = on_both(&cluster, dir);
        fill(&there, &Vec::from_iter(('a'..='p').map(String::from)));
        let names =
            fs::read_dir(&here).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
        (here, Vec::from_iter(names))
    };
    for order in ["listed", "sorted"] {
        let (dir, mut names) = list(order);
        if order == "sorted" {
            names.sort();
        }
        let before = observer.questions();
        thread::scope(|threads| drop(threads.spawn(|| read(&dir, &names[..6]))));
        eventually(order, PATIENCE, || observer.questions() >= before + 12);
        read(&dir, &names);
    }

    let (dir, mut names) = list("random");
    names.sort();
    let (picked, others) = ([3, 1, 4, 15, 9, 2, 6, 5], [0, 7, 8, 10, 11, 12, 13, 14]);
    read(&dir, &picked.map(|it| names[it].clone()));
    let before = observer.questions();
    for other in others {
        thread::scope(|threads| drop(threads.spawn(|| read(&dir, &names[other..=other]))));
    }
    assert!(observer.questions() >= before + others.len() as u64, "some had been fetched");
}
