//! Bytes that no name leads to any more take room on small disks.

use shoal_proto::quota::{Account, SetLimit};
use shoal_testkit::known_bug;

use super::*;

const FILE_BYTES: usize = 2 << 20;
const DISK_BYTES: u64 = 40 << 20;
/// So many files take more room than all disks have.
const ROUNDS: usize = 120;

fn on_small_disks(story: impl AsyncFnOnce(&Client) + Copy + 'static) {
    tell_of(1..2, |cluster| {
        for host in cluster.hosts_of(Some(Role::Object)) {
            cluster.servers[&host].drive.set_fragment_room(DISK_BYTES);
        }
        cluster.world.run_for(15_000);
        let done = User::on(cluster, 0).begin(story);
        assert!(cluster.world.run_until(900_000, || !done.is_empty()));
    });
}

async fn store(client: &Client, caller: &Caller, path: &str) -> Result<(), Errno> {
    let file = client.paths(caller).open(path, OpenFlags::WRITE.create(0o644)).await?;
    file.write(0, &vec![7; FILE_BYTES]).await.and(file.close().await)
}

#[test]
fn a_user_who_stays_within_a_small_quota_takes_nobodys_kept_files() {
    on_small_disks(async |client| {
        let (root, churner) = (&Caller::root(), &Caller::new(1000, 1000));
        let limit = SetLimit::hard(Account::User(churner.uid), Some(FILE_BYTES as u64), None);
        client.set_limit(root, limit).await.unwrap();
        client.set_retention(root, 0, DAY).await.unwrap();
        client.paths(root).mkdir("/tmp", 0o777).await.unwrap();
        store(client, root, "/result").await.unwrap();
        client.paths(root).unlink("/result").await.unwrap();
        for _ in 0..ROUNDS {
            store(client, churner, "/tmp/churn").await.unwrap();
            client.paths(churner).unlink("/tmp/churn").await.unwrap();
        }
        let restored = undelete(client, root, "/result", Budget::unlimited()).await;
        known_bug::always("kept-files-pass-quota", || match &restored[..] {
            [(_, Ok(()))] => Ok(()),
            other => Err(format!("the undelete gave {other:?}")),
        });
    });
}

#[test]
fn one_small_file_can_be_overwritten_without_a_pause() {
    on_small_disks(async |client| {
        let root = &Caller::root();
        let mut written = 0;
        while written < ROUNDS {
            match store(client, root, "/file").await {
                Err(Errno::NoSpace) => break,
                stored => stored.unwrap(),
            }
            written += 1;
        }
        tokio::time::sleep(Duration::from_millis(COLLECTION_MS)).await;
        assert_eq!(store(client, root, "/file").await, Ok(()), "the room comes back");
        known_bug::always("overwrites-fill-the-disks", || match written {
            ROUNDS => Ok(()),
            _ => Err(format!("ENOSPC after {written} overwrites")),
        });
    });
}

/// Deletes a file, sets its owner's `limit`, and tries to undelete the file within its grace period.
async fn undelete_under(client: &Client, limit: usize) -> Result<(), Errno> {
    let (root, user) = (&Caller::root(), &Caller::new(1000, 1000));
    client.set_retention(root, 0, DAY).await.unwrap();
    client.paths(root).mkdir("/tmp", 0o777).await.unwrap();
    store(client, user, "/tmp/large").await.unwrap();
    let limit = SetLimit::hard(Account::User(user.uid), Some(limit as u64), None);
    client.set_limit(root, limit).await.unwrap();
    client.paths(user).unlink("/tmp/large").await.unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;
    let restored = undelete(client, user, "/tmp/large", Budget::unlimited()).await;
    let [(_, result)] = &restored[..] else { panic!("the undelete gave {restored:?}") };
    *result
}

#[test]
fn a_file_that_was_just_deleted_is_not_restored_beyond_a_lowered_limit() {
    on_small_disks(async |client| {
        assert_eq!(undelete_under(client, FILE_BYTES / 2).await, Err(Errno::OverQuota));
    });
}

#[test]
fn a_file_that_was_just_deleted_is_restored_if_it_just_fits() {
    on_small_disks(async |client| assert_eq!(undelete_under(client, FILE_BYTES).await, Ok(())));
}
