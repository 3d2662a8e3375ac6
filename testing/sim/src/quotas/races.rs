//! The last of a quota, where calls race for it or faults come between.

use super::*;
use crate::eviction::tell;
use crate::user::{tell_of, users};

const LIMIT: u64 = 1_000_000;
const OWNER: u32 = 1000;

fn limit(cluster: &mut Cluster, admin: &User, owners: u32, inodes: u64) {
    let limits = (0..owners).map(|nth| (Account::User(OWNER + nth), Amount::new(LIMIT, inodes)));
    let limits = limits.collect();
    admin.run(cluster, async |client| prepare(client, limits).await);
}

async fn create(client: &Client, uid: u32, name: &str) -> Result<File, Errno> {
    let (caller, flags) = (Caller::new(uid, 70), OpenFlags::WRITE.create(0o644));
    client.paths(&caller).open(format!("/0/{name}{uid}"), flags).await
}

/// Writes until a write is refused, and closes.
async fn fill(file: File, piece: usize) -> Result<(), Errno> {
    while file.write(file.size(), &vec![1; piece]).await.is_ok() {
        sleep(Duration::from_millis(5)).await;
    }
    file.close().await
}

#[test]
fn threads_of_one_node_are_refused_by_the_writes_that_do_not_fit() {
    tell(|cluster, user, _| {
        limit(cluster, user, 10, 9);
        let ends = Vec::from_iter((0..10).map(|nth| {
            user.run(cluster, async move |client| {
                let files = join_all(
                    ["a", "b", "c", "d", "e", "f"].map(|it| create(client, OWNER + nth, it)),
                )
                .await;
                let pieces = [1000, 3000, 10_000, 20_000, 50_000, 20_000 * (nth as usize + 1)];
                join_all(files.into_iter().zip(pieces).map(|(it, len)| fill(it.unwrap(), len)))
                    .await
            })
        }));
        assert!(ends.iter().flatten().all(Result::is_ok), "{ends:?}");
    });
}

#[test]
fn an_open_that_crosses_another_files_commit_counts_on_none_of_its_room() {
    tell(|cluster, user, _| {
        limit(cluster, user, 48, 9);
        let ends = Vec::from_iter((0..48).map(|nth| {
            user.run(cluster, async move |client| {
                let first = create(client, OWNER + nth, "a").await.unwrap();
                first
                    .write(0, &vec![1; 900_000])
                    .await
                    .and(first.write(900_000, &[1; 8000]).await)
                    .unwrap();
                let second = async {
                    sleep(Duration::from_millis((nth % 24).into())).await;
                    create(client, OWNER + nth, "b").await
                };
                let (closed, second) = tokio::join!(biased; first.close(), second);
                fill(closed.and(second).unwrap(), 1000).await
            })
        }));
        assert!(ends.iter().all(Result::is_ok), "{ends:?}");
    });
}

#[test]
fn a_writer_whose_room_another_node_has_taken_is_refused_at_its_close_and_the_limit_holds() {
    tell(|cluster, one, other| {
        limit(cluster, one, 1, 9);
        let early = one.run(cluster, async |client| {
            let file = create(client, OWNER, "early").await.unwrap();
            file.write(0, b"!").await.and(file.write(1, &[1; 20_000]).await).unwrap();
            file
        });
        other.run(cluster, async |client| {
            fill(create(client, OWNER, "late").await.unwrap(), 10_000).await.unwrap();
        });
        assert_eq!(one.run(cluster, async |_| early.close().await), Err(Errno::OverQuota));
        let [early, late] = ["early", "late"].map(|name| {
            other.run(cluster, async move |client| {
                client.paths(&Caller::root()).stat(format!("/0/{name}{OWNER}")).await.unwrap().size
            })
        });
        assert!(early <= 1, "{early} bytes are left of a refused commit");
        assert!((LIMIT - 10_000..=LIMIT).contains(&(early + late)), "{early} and {late} bytes");
    });
}

#[test]
fn a_create_that_needs_a_deleted_files_quota_waits_for_no_eviction_amid_failovers() {
    for nth in 0..5 {
        for is_killed in [false, true] {
            tell(|cluster, holder, user| {
                limit(cluster, user, 1, 1);
                let _held = holder.run(cluster, async |client| {
                    let file = create(client, OWNER, "old").await.unwrap();
                    file.write(0, b"a").await.and(file.write(1, b"b").await).unwrap();
                    file
                });
                cluster.world.set_paused(holder.host, true);
                user.run(cluster, async |client| {
                    client.paths(&Caller::root()).unlink(format!("/0/old{OWNER}")).await.unwrap();
                });
                let mut made = user.begin(async |it| create(it, OWNER, "new").await.map(drop));
                cluster.world.run_for(100);
                let server = cluster.hosts_of(Some(Role::Meta))[nth];
                if is_killed {
                    cluster.kill(server)
                } else {
                    cluster.world.set_paused(server, true)
                }
                cluster.world.run_for(6000);
                assert_eq!(made.try_recv(), Ok(Ok(())), "server {nth}");
            });
        }
    }
}

#[test]
fn a_lone_writer_whose_grace_ends_is_refused_by_a_write_and_keeps_all_earlier_ones() {
    // A grace that is shorter than a write stays unflushed, and a longer one. A busy writer, and an idle one.
    for (grace_s, pause_s) in [(4, 1), (4, 20), (120, 1), (120, 200)] {
        tell_of(0..1, |cluster| {
            let [user] = users(cluster);
            limit(cluster, &user, 1, 9);
            let mut ended = user.begin(async move |client| {
                let grace_time = [Some(Duration::from_secs(grace_s)), None];
                let times = SetPolicy { grace_time, ..SetPolicy::default() };
                let soft = SetPolicy { soft: [Some(1000), None], ..SetPolicy::default() };
                for (uid, policy) in [(0, Some(times)), (OWNER, Some(soft))] {
                    let set = SetLimit { policy, ..SetLimit::hard(Account::User(uid), None, None) };
                    client.set_limit(&Caller::root(), set).await.unwrap();
                }
                let file = create(client, OWNER, "output").await.unwrap();
                file.write(0, &[1; 2000]).await.and(file.sync().await).unwrap();
                let mut written = file.size();
                let refusal = loop {
                    sleep(Duration::from_secs(pause_s)).await;
                    match file.write(written, b"more").await {
                        Ok(()) => written += 4,
                        Err(errno) => break errno,
                    }
                };
                let (id, closed) = (file.id(), file.close().await);
                let size = client.stat(&Caller::root(), id).await.unwrap().size;
                (refusal, closed, written - size)
            });
            assert!(cluster.world.run_until(500_000, || !ended.is_empty()));
            assert_eq!(ended.try_recv(), Ok((Errno::OverQuota, Ok(()), 0)), "{grace_s}, {pause_s}");
        });
    }
}
