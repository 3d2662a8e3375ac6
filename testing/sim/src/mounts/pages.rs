//! `sendfile` goes by the kernel's size and pages, and asks the daemon only for a page that is absent.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;
use shoal_kernel_model::{Descriptor, ModelMount};
use shoal_proto::Caller;
use tokio::time::sleep;

use super::{Stage, tell, touch};

const MOST_BYTES: usize = 14_000;

/// Makes a write or a truncation, in the file and in `bytes`.
async fn change(mount: &ModelMount, file: &Descriptor, bytes: &mut Vec<u8>, rng: &mut Rng) {
    let start = rng.usize(..MOST_BYTES);
    if rng.u8(..3) == 0 {
        bytes.resize(start, 0);
        return mount.ftruncate(file, start as u64).await.unwrap();
    }
    let end = rng.usize(start + 1..=MOST_BYTES);
    bytes.resize(bytes.len().max(end), 0);
    bytes[start..end].fill(rng.u8(1..));
    mount.write(file, start as u64, &bytes[start..end]).await.unwrap();
}

/// The second node changes the file and closes it. Returns what the file then holds.
fn change_elsewhere(
    stage: &mut Stage,
    mut bytes: Vec<u8>,
    meanwhile: impl AsyncFnOnce(ModelMount) + 'static,
) -> Vec<u8> {
    let (mut rng, changed) = (stage.rng.fork(), Rc::new(Cell::new(Vec::new())));
    let outcome = changed.clone();
    stage.race(meanwhile, async move |mount| {
        let file = mount.open("file", libc::O_WRONLY, 0).await.unwrap();
        for _ in 0..rng.usize(1..3) {
            change(&mount, &file, &mut bytes, &mut rng).await;
        }
        mount.close(file).await.unwrap();
        changed.set(bytes);
    });
    outcome.take()
}

/// Runs `work` while other threads look at the file, so that replies overtake each other.
async fn among_others(mount: &ModelMount, work: impl Future<Output = ()>) {
    let is_over = Cell::new(false);
    let look = async || {
        while !is_over.get() {
            mount.lstat("file").await.unwrap();
            sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::join!(look(), look(), async {
        work.await;
        is_over.set(true);
    });
}

#[track_caller]
fn check(sent: &[u8], due: &[u8]) {
    let wrong = sent.iter().zip(due).position(|(sent, due)| sent != due);
    assert_eq!((sent.len(), wrong), (due.len(), None), "the length, and the first wrong byte");
}

#[test]
fn sendfile_after_an_open_gives_what_another_mount_has_closed() {
    tell(|stage| {
        let (kept, mut bytes) = (stage.run(open_new(libc::O_RDONLY)), Vec::new());
        for _ in 0..60 {
            let earlier = kept.clone();
            // Pages that are fetched in the midst of a change may be of any version.
            bytes = change_elsewhere(stage, bytes, async move |mount| {
                among_others(&mount, async { drop(mount.sendfile(&earlier).await.unwrap()) }).await;
            });
            let due = bytes.clone();
            stage.run(async move |mount| {
                let send = async {
                    let file = mount.open("file", libc::O_RDONLY, 0).await.unwrap();
                    check(&mount.sendfile(&file).await.unwrap(), &due);
                    mount.close(file).await.unwrap();
                };
                among_others(&mount, send).await;
            });
        }
        close(stage, kept);
    });
}

#[test]
fn sendfile_through_a_writers_descriptor_gives_every_change_that_has_returned() {
    tell(|stage| {
        let (file, mut bytes) = (stage.run(open_new(libc::O_RDWR)), b"first page".to_vec());
        let (first, ours) = (bytes.clone(), file.clone());
        stage.run(async move |mount| {
            mount.write(&ours, 0, &first).await.unwrap();
            check(&mount.sendfile(&ours).await.unwrap(), &first);
        });
        for _ in 0..40 {
            let (ours, mut rng) = (file.clone(), stage.rng.fork());
            bytes = change_elsewhere(stage, bytes, async |_| {});
            bytes = stage.run(async move |mount| {
                check(&mount.sendfile(&ours).await.unwrap(), &bytes);
                let own = async {
                    change(&mount, &ours, &mut bytes, &mut rng).await;
                    check(&mount.sendfile(&ours).await.unwrap(), &bytes);
                };
                among_others(&mount, own).await;
                bytes
            });
        }
        close(stage, file);
    });
}

fn open_new(flags: i32) -> impl AsyncFnOnce(ModelMount) -> Rc<Descriptor> {
    async move |mount| {
        touch(&mount, "file").await;
        mount.open("file", flags, 0).await.unwrap().into()
    }
}

fn close(stage: &mut Stage, file: Rc<Descriptor>) {
    let file = Rc::into_inner(file).unwrap();
    stage.run(async |mount| mount.close(file).await).unwrap();
}

#[test]
fn a_late_reply_to_a_change_of_times_undoes_no_later_size_though_the_daemon_lacks_descriptors() {
    tell(|stage| {
        stage.run(async |mount| touch(&mount, "file").await);
        let hints = stage.hints;
        let sent = stage.nodes[0].user.begin(async move |client| {
            let next_delay = Arc::new(Mutex::new(Duration::ZERO));
            let delay = next_delay.clone();
            let delay = Box::new(move || std::mem::take(&mut *delay.lock()));
            let mount = ModelMount::exact(client.clone(), Caller::root(), hints, delay);
            let file = mount.open("file", libc::O_RDONLY, 0).await.unwrap();
            *next_delay.lock() = Duration::from_secs(10);
            let stat_meanwhile = async {
                sleep(Duration::from_secs(8)).await;
                mount.set_lacks_descriptors(true);
                assert_eq!(mount.fstat(&file).await.unwrap().size, 5);
            };
            let recover = async {
                sleep(Duration::from_secs(9)).await;
                mount.set_lacks_descriptors(false);
            };
            tokio::join!(mount.futimens(&file), stat_meanwhile, recover).0.unwrap();
            mount.sendfile(&file).await.unwrap()
        });
        stage.cluster.world.run_for(2000);
        let grown = stage.begin(1, async |mount| {
            let file = mount.open("file", libc::O_WRONLY, 0).await.unwrap();
            mount.write(&file, 0, b"grown").await.and(mount.close(file).await).unwrap();
        });
        stage.finish(grown);
        check(&stage.finish(sent), b"grown");
    });
}
