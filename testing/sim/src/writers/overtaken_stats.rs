//! A `stat` shows one instant, though a change and a write of its own client have overtaken its answer.

use std::pin::pin;

use shoal_proto::Attr;

use super::*;
use crate::opener::Opener;

#[derive(Clone, Copy, Debug)]
enum Change {
    Chmod,
    Link,
    Unlink,
}

impl Change {
    async fn make(self, client: &Client, path: &str) {
        let (root, chmod) = (Caller::root(), SetAttr { mode: Some(0o600), ..SetAttr::default() });
        let paths = client.paths(&root);
        match self {
            Self::Chmod => drop(paths.set_attr(path, chmod).await.unwrap()),
            Self::Link => paths.link(path, "/link").await.unwrap(),
            Self::Unlink => paths.unlink(path).await.unwrap(),
        }
    }

    fn shows_in(self, attr: &Attr) -> bool {
        match self {
            Self::Chmod => attr.access.mode == 0o600,
            Self::Link => attr.links == 2,
            Self::Unlink => attr.links == 0,
        }
    }
}

/// The answer to a `stat` lies unread while its own client or another makes `change`, and the first writes `bytes`.
fn overtaken(cluster: &mut Cluster, change: Change, is_own: bool, bytes: &'static [u8]) -> Attr {
    const STEP: Millis = 3000;
    let [writer, other] = users(cluster);
    let Opener { user, file } = Opener::open(cluster, writer, OpenFlags::WRITE.create(0o644));
    cluster.world.run_for(STEP);
    let mut shown = user.begin(async move |client| {
        let mut stat = pin!(file.stat());
        for _ in 0..10 {
            assert!((&mut stat).now_or_never().is_none());
        }
        sleep(Duration::from_millis(2 * STEP)).await;
        if is_own {
            change.make(client, "/file").await;
        }
        file.write(0, bytes).await.unwrap();
        stat.await.unwrap()
    });
    cluster.world.run_for(STEP);
    if !is_own {
        other.run(cluster, async move |client| change.make(client, "/file").await);
    }
    cluster.world.run_for(3 * STEP);
    shown.try_recv().unwrap()
}

fn assert_shown_with_the_write(change: Change) {
    // So the answer is from before the change.
    tell_of(0..1, |cluster| assert!(!change.shows_in(&overtaken(cluster, change, false, b""))));
    for is_own in [true, false] {
        tell_of(0..1, |cluster| {
            let attr = overtaken(cluster, change, is_own, BYTES);
            assert!(attr.size == 0 || change.shows_in(&attr), "own: {is_own}, {attr:?}");
        });
    }
}

#[test]
fn a_stat_that_shows_a_write_shows_the_chmod_before_it() {
    assert_shown_with_the_write(Change::Chmod);
}

#[test]
fn a_stat_that_shows_a_write_shows_the_link_before_it() {
    assert_shown_with_the_write(Change::Link);
}

#[test]
fn a_stat_that_shows_a_write_shows_the_unlink_before_it() {
    assert_shown_with_the_write(Change::Unlink);
}
