//! The kernel makes several requests of one call, and another mount changes the names between them.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use shoal_kernel_model::{Hints, ModelMount};
use shoal_proto::Errno;
use shoal_proto::meta::RenameMode;
use shoal_proto::timeouts::{FAILOVER_LIMIT, LEASE};
use shoal_testkit::known_bug;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use super::{Stage, tell, touch};
use crate::user::{tell_of, users};

/// Runs `program` on the first node, while the second repeats `step`.
fn beside<T: 'static>(
    stage: &mut Stage,
    step: impl AsyncFn(&ModelMount) + 'static,
    program: impl AsyncFnOnce(ModelMount) -> T + 'static,
) -> T {
    let is_over = Rc::new(Cell::new(false));
    let ends = is_over.clone();
    let program = async move |mount| {
        let outcome = program(mount).await;
        ends.set(true);
        outcome
    };
    stage.race(program, async move |mount| {
        while !is_over.get() {
            step(&mount).await;
        }
    })
}

async fn replace_source(mount: &ModelMount) {
    touch(mount, "next").await;
    mount.rename("next", "source", RenameMode::Replace).await.unwrap();
}

#[test]
fn a_name_that_another_mount_keeps_replacing_can_always_be_linked_and_has_a_link() {
    tell(|stage| {
        let hints = stage.hints;
        stage.run(async |mount| touch(&mount, "source").await);
        for _ in 0..10 {
            beside(stage, replace_source, async move |mount| {
                for _ in 0..5 {
                    assert_eq!(mount.link("source", "link").await, Ok(()));
                    mount.unlink("link").await.unwrap();
                    // Only a hint tells this call from an `fstat`, which must show that the file is gone.
                    let links = mount.lstat("source").await.unwrap().links;
                    assert!(links > 0 || hints == Hints::Unknown);
                }
            });
        }
    });
}

#[test]
fn the_directory_that_an_rmdir_has_missed_lives_on() {
    tell(|stage| {
        for round in 0..25 {
            let (top, held) = stage.run(async move |mount| {
                mount.mkdir(&round.to_string(), 0o755).await.unwrap();
                let top = mount.at(&round.to_string()).await.unwrap();
                top.mkdir("a", 0o755).await.and(top.mkdir("b", 0o755).await).unwrap();
                let held = [top.at("a").await.unwrap(), top.at("b").await.unwrap()];
                (top, held)
            });
            let names = ["a", "b"].map(|name| format!("{round}/{name}"));
            let exchange = async move |mount: &ModelMount| {
                let exchanged = mount.rename(&names[0], &names[1], RenameMode::Exchange).await;
                assert!(matches!(exchanged, Ok(()) | Err(Errno::NotFound)), "{exchanged:?}");
            };
            let pause = std::time::Duration::from_millis(stage.rng.u64(..200));
            beside(stage, exchange, async move |_| {
                tokio::time::sleep(pause).await;
                top.rmdir("a").await.unwrap();
                let made = [held[0].mkdir("new", 0o755).await, held[1].mkdir("new", 0o755).await];
                assert!(made.contains(&Ok(())) && made.contains(&Err(Errno::NotFound)), "{made:?}");
            });
        }
    });
}

/// Without hints the kernel may count a removed name twice, and then refuses a link by itself.
#[test]
fn a_file_whose_other_name_its_own_mount_removes_can_be_linked() {
    tell(|stage| {
        let hints = stage.hints;
        stage.run(async move |mount| {
            touch(&mount, "file").await;
            mount.mkdir("other", 0o755).await.unwrap();
            let churn = async |name: &str| {
                for _ in 0..40 {
                    match mount.link("file", name).await {
                        Err(Errno::NotFound) if hints == Hints::Unknown => continue,
                        linked => assert_eq!(linked, Ok(())),
                    }
                    mount.unlink(name).await.unwrap();
                }
            };
            let look = async {
                for _ in 0..400 {
                    assert!(mount.lstat("file").await.unwrap().links > 0);
                }
            };
            tokio::join!(churn("one"), churn("other/two"), look);
        });
    });
}

#[test]
fn an_open_that_may_create_is_never_stale_while_another_node_makes_its_name_a_symlink() {
    tell(|stage| {
        let is_over = Rc::new(Cell::new(false));
        let ends = is_over.clone();
        let rival = stage.nodes[1].user.begin(async move |client| {
            let root = shoal_proto::Caller::root();
            let come_and_go = async || {
                while !is_over.get() {
                    let _taken = client.paths(&root).symlink("target", "/name").await;
                    let _gone = client.paths(&root).unlink("/name").await;
                }
            };
            tokio::join!(come_and_go(), come_and_go(), come_and_go());
        });
        let refusals = stage.run(async |mount| {
            let (flags, mut refusals) = (libc::O_CREAT | libc::O_WRONLY | libc::O_NOFOLLOW, 0);
            for _ in 0..150 {
                match mount.open("name", flags, 0o644).await {
                    Ok(file) => mount.close(file).await.unwrap(),
                    Err(Errno::Stale) => refusals += 1,
                    Err(errno) => assert_eq!(errno, Errno::Loop),
                }
            }
            refusals
        });
        ends.set(true);
        stage.finish(rival);
        assert_eq!(refusals, 0);
    });
}

/// A `link` keeps its node's other changes out of the target's directory.
#[test]
fn a_link_that_keeps_losing_its_source_comes_to_an_end() {
    tell(|stage| {
        stage.run(async |mount| touch(&mount, "source").await);
        let is_over = Rc::new(Cell::new(false));
        let ends = is_over.clone();
        let rival = stage.nodes[1].user.begin(async move |client| {
            let root = shoal_proto::Caller::root();
            let replace = async |rank: u32| {
                let (paths, new) = (client.paths(&root), format!("/{rank}"));
                while !is_over.get() {
                    let flags = shoal_client::OpenFlags::READ.create_new(0o644);
                    drop(paths.open(&new, flags).await.unwrap());
                    paths.rename(&new, "/source", RenameMode::Replace).await.unwrap();
                }
            };
            futures_util::future::join_all((0..8).map(replace)).await;
        });
        let (linked, took) = stage.run(async |mount| {
            sleep(LEASE).await;
            let began = Instant::now();
            (mount.link("source", "link").await, began.elapsed())
        });
        ends.set(true);
        stage.finish(rival);
        assert!(matches!(linked, Ok(()) | Err(Errno::NotFound)), "{linked:?}");
        assert!(took < FAILOVER_LIMIT, "{took:?}");
    });
}

/// Each reply's way to the opener takes a while. The name is absent just for as long, and for the next lookup.
#[test]
fn an_open_that_may_create_is_never_stale_though_two_lasting_symlinks_come_in_its_way() {
    const DELAY: Duration = Duration::from_millis(500);
    // Each lookup must just beat a symlink, which depends on the seed's network.
    let was_stale = Cell::new(false);
    tell_of(0..12, |cluster| {
        let ([opener, rival], (replies, mut replied)) = (users(cluster), mpsc::channel(8));
        rival.begin(async move |client| {
            let root = shoal_proto::Caller::root();
            while let Some(()) = replied.recv().await {
                let (paths, due) = (client.paths(&root), Instant::now() + DELAY);
                sleep(DELAY / 2).await;
                let _gone = paths.unlink("/name").await;
                let (client, root) = (client.clone(), root.clone());
                tokio::spawn(async move {
                    sleep_until(due).await;
                    client.paths(&root).symlink("target", "/name").await
                });
            }
        });
        let is_stale = opener.run(cluster, async |client| {
            let delay = move || replies.try_send(()).map(|()| DELAY).unwrap();
            let root = shoal_proto::Caller::root();
            let mount = ModelMount::exact(client.clone(), root, Hints::Known, Box::new(delay));
            let opened = mount.open("name", libc::O_CREAT | libc::O_NOFOLLOW, 0o644).await;
            matches!(opened, Err(Errno::Stale))
        });
        was_stale.set(was_stale.get() || is_stale);
    });
    known_bug::always("create-meets-symlink", || {
        (!was_stale.get()).then_some(()).ok_or("the open gave ESTALE".into())
    });
}
