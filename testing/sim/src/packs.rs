//! Stories of packs: a server dies while they are written, and their files change while they are emptied.

use std::time::Duration;

use fastrand::Rng;
use futures_util::future::join_all;
use shoal_client::{Client, OpenFlags};
use shoal_proto::map::Role;
use shoal_proto::marks::{self, Mark};
use shoal_proto::meta::{RenameMode, SetAttr};
use shoal_proto::object::Depth;
use shoal_proto::timeouts::READER_GRACE;
use shoal_proto::{Caller, Errno};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::job::Habit;
use crate::sparse_pack::{self, Expected, SURVIVORS, assert_holds};
use crate::user::users;
use crate::{PACK_SEEDS, panics};

#[test]
fn an_object_server_s_silent_death_in_mid_checkpoint_holds_no_close_up_for_five_seconds() {
    let story = |nth: u64| {
        let mut cluster = Cluster::boot(PACK_SEEDS.start + nth);
        let job = cluster.add_job(Habit::PACKING);
        cluster.world.run_for(15_000);
        job.hosts.iter().for_each(|host| cluster.start(*host));
        cluster.world.run_for(3000);
        let (victim, barrier) = (cluster.hosts_of(Some(Role::Object))[0], cluster.world.now());

        job.release();
        cluster.world.run_for(10);
        cluster.world.network.set_dark(victim, true);
        cluster.kill(victim);
        assert!(cluster.world.run_until(60_000, || job.straggler().is_none()));
        assert_eq!(job.verdict().unwrap(), job.ranks());
        (cluster.hosts_of(Some(Role::Object)).len(), job.last_close() - barrier)
    };
    let times = Vec::from_iter((0..8).map(|nth| panics::catch(|| story(nth)).unwrap()));
    assert!(times.iter().all(|(_, time)| *time < 5000), "{times:?}");
    assert!(marks::take().contains_key(&Mark("a pack was given up")));
}

#[test]
fn a_pack_that_was_written_while_servers_died_is_emptied() {
    let story = |seed: u64| {
        let domains = Vec::from_iter((0..7).map(|nth| format!("rack{nth}")));
        let mut cluster = Cluster::boot_in(seed, &domains);
        cluster.world.run_for(15_000);
        let [writer, reader] = users(&mut cluster);
        let mut made = writer.begin(sparse_pack::make);
        marks::take();
        let is_packing = || marks::take().contains_key(&Mark("files shared a pack"));
        let victims = [Role::Object, Role::Meta].map(|role| cluster.hosts_of(Some(role))[0]);
        cluster.world.network.set_dark(victims[0], true);
        cluster.kill(victims[0]);
        assert!(cluster.world.run_until(60_000, is_packing) && made.is_empty());
        cluster.kill(victims[1]);
        cluster.world.run_for(5000);
        cluster.world.network.set_dark(victims[0], false);
        victims.into_iter().for_each(|it| cluster.start(it));

        cluster.world.run_for(150_000);
        assert_eq!(made.try_recv(), Ok(Ok(())));
        assert_eq!(reader.run(&mut cluster, crate::audit::sparse_packs), Ok(()));
        reader.run(&mut cluster, sparse_pack::assert_survivors);
    };
    for seed in PACK_SEEDS.take(5) {
        assert_eq!(panics::catch(|| story(seed)), Ok(()), "seed {seed}");
        assert!(marks::take().contains_key(&Mark("a file was moved out of a sparse pack")));
    }
}

#[test]
fn files_are_overwritten_cut_and_renamed_while_their_pack_is_emptied_and_lose_no_change() {
    let story = |seed: u64| {
        let mut cluster = Cluster::boot(seed);
        cluster.world.run_for(15_000);
        let [writer, meddler, reader] = users(&mut cluster);
        writer.run(&mut cluster, sparse_pack::write_and_delete_most).unwrap();

        cluster.world.run_for(READER_GRACE.as_millis() as u64);
        let mut meddled = meddler.begin(async move |client| {
            join_all((0..SURVIVORS).map(|nth| meddle(client, nth, seed))).await
        });
        cluster.world.run_for(150_000);
        let expected = meddled.try_recv().unwrap();
        reader.run(&mut cluster, async |client| {
            for file in expected {
                assert_holds(client, &file.unwrap()).await.unwrap();
            }
            let found = shoal_fsck::check(&client.session(), Depth::Bytes, &drop).await.unwrap();
            assert_eq!((found.objects.missing_objects, found.objects.orphan_objects), (0, 0));
            crate::audit::sparse_packs(client).await.unwrap();
        });
    };
    for seed in PACK_SEEDS.take(6) {
        panics::catch(|| story(seed)).unwrap();
        assert!(marks::take().contains_key(&Mark("a file was moved out of a sparse pack")));
    }
}

/// Changes a file, and reads it back, for as long as its pack's keeper may take to come by.
async fn meddle(client: &Client, nth: u8, seed: u64) -> Result<Expected, Errno> {
    let (root, began) = (Caller::root(), Instant::now());
    let (paths, mut rng) = (client.paths(&root), Rng::with_seed(seed << 8 | u64::from(nth)));
    let mut expected = sparse_pack::file(nth);
    while began.elapsed() < Duration::from_secs(20) {
        let (path, bytes) = &mut expected;
        match rng.u8(..4) {
            0 => {
                let new = format!("/{nth}.{}", rng.u64(..));
                paths.rename(&*path, &new, RenameMode::Replace).await?;
                *path = new;
            }
            1 => {
                bytes.pop();
                let size = Some(bytes.len() as u64);
                paths.set_attr(&*path, SetAttr { size, ..SetAttr::default() }).await?;
            }
            _ => {
                let (at, file) =
                    (rng.usize(..bytes.len()), paths.open(&*path, OpenFlags::WRITE).await?);
                bytes[at] = rng.u8(..);
                file.write(at as u64, &bytes[at..=at]).await?;
                file.close().await?;
            }
        }
        assert_holds(client, &expected).await?;
        sleep(Duration::from_millis(rng.u64(..200))).await;
    }
    Ok(expected)
}
