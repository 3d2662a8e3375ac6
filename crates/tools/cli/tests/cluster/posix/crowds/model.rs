//! The load generator's crowds are held to a real mount's.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use shoal_bench::door::{Door, Mount};
use shoal_bench::op::Op;
use shoal_bench::program::Program;
use shoal_proto::timeouts::LEASE;
use shoal_testkit::cluster;
use tokio::task::block_in_place;

use super::far::FarMount;
use super::trips::{RANKS, slowest};
use crate::library::{Counts, LeaseWindow, ROOT, root};
use crate::like_mount::{caused_since, like_mount};

#[tokio::test(flavor = "multi_thread")]
async fn a_crowd_like_a_mounts_sends_what_a_real_one_does() {
    let cluster = cluster!(mounts: 1);
    let (far, observer) = (FarMount::new(&cluster), cluster.client().await);
    // So that all ranks have come before the first goes on.
    far.set_round_trip(Duration::from_millis(10));
    let doors = [Door::Mount(Arc::new(Mount(cluster.mount(0)))), like_mount(&cluster).await];
    let mut dirs = (0..).map(|it| format!("/{it}"));
    let mut checkpoint = async |door: &Door, program| loop {
        let path = dirs.next().unwrap();
        let dir = root(&observer).mkdir(&path, 0o755).await.unwrap().file;
        observer.split(&ROOT, dir, 0).await.unwrap();
        let create = |rank| Op::Create { path: format!("{path}/{rank}"), size: 4096, seed: 1 };
        let (creates, before) =
            (Vec::from_iter((0..RANKS).map(create)), Counts::take(&observer).await);
        let window = LeaseWindow::open(&observer).await;
        if let Door::Mount(mount) = door {
            let rank = |it: usize| Mount::block(creates[it].perform_as(program, &**mount));
            block_in_place(|| slowest(RANKS, |it| assert_eq!(rank(it).error, None)));
        } else {
            let all = join_all(creates.iter().map(|it| door.perform_as(program, it))).await;
            assert!(all.iter().all(|it| it.error.is_none()));
        }
        if window.close().await.is_some() {
            break caused_since(&observer, &before).await;
        }
    };
    // A session's first crowd asks for ids too.
    for door in &doors {
        checkpoint(door, Program::Exclusive).await;
    }
    for program in Program::ALL {
        tokio::time::sleep(LEASE).await;
        let [mut real, mut like] =
            [checkpoint(&doors[0], program).await, checkpoint(&doors[1], program).await];
        // How many ranks share a question depends on when each comes. Only HDF5 asks for each name.
        let most = if program == Program::Netcdf4 { RANKS as u64 + 8 } else { 8 };
        for requests in [&mut real, &mut like] {
            println!("{program}: {requests:?}");
            let questions: u64 =
                ["lookup", "getattr"].iter().filter_map(|it| requests.remove(*it)).sum();
            assert!(questions <= most, "{program}: {questions} questions");
        }
        // An unlock also commits the files of the ranks that are late.
        if program == Program::Netcdf4 {
            real.entry("commit".into()).and_modify(|it| *it = (*it).min(RANKS as u64));
        }
        assert_eq!(like, real, "{program}");
        assert_eq!([real["create"], real["commit"]], [RANKS as u64; 2]);
    }
}
