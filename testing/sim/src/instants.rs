//! A read or a `stat` shows its file as of one instant, whatever overtakes the shard's answer.

use std::rc::Rc;
use std::time::Duration;

use futures_util::FutureExt;
use shoal_client::{File, OpenFlags, Sought};
use shoal_proto::Errno;
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::opener::Opener;
use crate::user::{tell_of, users};

/// Who makes the later of two writes, while the earlier one is unflushed on another client.
#[derive(Clone, Copy, Debug)]
enum Later {
    /// It commits the write, and the looker's client hears of that version.
    ThirdClient,
    LookersClient,
}

/// A file has one byte. A `look` through a handle with these flags has its shard's answer, and stands still while a
/// byte is written at each of the `offsets`, in turn. Returns what the look then tells.
fn overtake<T: 'static>(
    cluster: &mut Cluster,
    (flags, later): (OpenFlags, Later),
    offsets: [u64; 2],
    look: impl AsyncFnOnce(&File) -> Result<T, Errno> + 'static,
) -> T {
    let creating = OpenFlags::READ_WRITE.create(0o644);
    let [first, third, own] = users(cluster).map(|user| Opener::open(cluster, user, creating));
    let looker = Opener::open(cluster, own.user, flags);
    first.write(cluster, "x");
    let file = looker.file.clone();
    let [look] = looker.run(cluster, async move |_, _| {
        let mut look = async move { look(&file).await }.boxed_local();
        assert!(timeout(Duration::from_millis(1), &mut look).await.is_err());
        sleep(Duration::from_secs(1)).await;
        [look]
    });

    first.run(cluster, async move |_, file| file.write(offsets[0], b"x").await.unwrap());
    let (user, writer) = match later {
        Later::ThirdClient => (&third.user, third.file.clone()),
        Later::LookersClient => (&looker.user, Rc::clone(&own.file)),
    };
    user.run(cluster, async move |_| writer.write(offsets[1], b"x").await.unwrap());
    third.run(cluster, async |_, file| file.save().await.unwrap());
    looker.run(cluster, async move |client, file| {
        client.committed(&file.caller(), file.id()).await.unwrap();
        look.await.unwrap()
    })
}

fn tell(story: impl Fn(&mut Cluster, (OpenFlags, Later))) {
    for flags in [OpenFlags::READ, OpenFlags::READ_WRITE] {
        for later in [Later::ThirdClient, Later::LookersClient] {
            tell_of(0..1, |cluster| story(cluster, (flags, later)));
        }
    }
}

#[test]
fn a_follower_reads_no_zeros_before_a_record() {
    tell(|cluster, case| {
        let read = overtake(cluster, case, [1, 2], async |file| file.read(0, 9).await);
        assert!(!read.is_empty() && b"xxx".starts_with(&read), "{case:?}: {read:?}");
    });
}

#[test]
fn a_seek_finds_no_data_behind_a_write_that_came_first() {
    tell(|cluster, case| {
        let found = overtake(cluster, case, [5, 9], async |file| file.seek(1, Sought::Data).await);
        assert!(matches!(found, None | Some(5)), "{case:?}: {found:?}");
    });
}

#[test]
fn a_stat_shows_no_size_that_the_file_never_had() {
    tell(|cluster, case| {
        let size = overtake(cluster, case, [19, 9], async |file| file.stat().await).size;
        assert!([1, 20].contains(&size), "{case:?}: {size}");
    });
}
