//! A sync fails if another client has had to drop writes that it covers, and only until the loss has been reported.

use std::rc::Rc;

use shoal_client::{Client, File, OpenFlags};
use shoal_proto::meta::SetAttr;
use shoal_proto::quota::{Account, SetLimit};
use shoal_proto::{Caller, Errno, FileId};

use super::{open_to_read, restart_metadata_servers, sync_twice};
use crate::cluster::Cluster;
use crate::eviction::tell;
use crate::user::User;

const FAILS_ONCE: [Result<(), Errno>; 2] = [Err(Errno::Io), Ok(())];

async fn open_as_user(client: &Client) -> Rc<File> {
    let for_all = SetAttr { mode: Some(0o777), ..SetAttr::default() };
    client.set_attr(&Caller::root(), FileId::ROOT, for_all).await.unwrap();
    let flags = OpenFlags::READ_WRITE.create(0o644);
    client.paths(&Caller::new(1000, 1000)).open("/file", flags).await.unwrap().into()
}

fn set_quota(cluster: &mut Cluster, user: &User, bytes: u64) {
    user.run(cluster, async move |client| {
        let limit = SetLimit::hard(Account::User(1000), Some(bytes), None);
        client.set_limit(&Caller::root(), limit).await.unwrap();
    });
    cluster.world.run_for(3000);
}

/// The result keeps a write unflushed whose commit a quota will refuse.
fn write_in_vain(cluster: &mut Cluster, writer: &User) -> Rc<File> {
    set_quota(cluster, writer, 1 << 40);
    let file = writer.run(cluster, async |client| {
        let file = open_as_user(client).await;
        file.write(0, &vec![7; 200_000]).await.and(Ok(file)).unwrap()
    });
    set_quota(cluster, writer, 10_000);
    file
}

fn open_and_sync_twice(cluster: &mut Cluster, user: &User) -> [Result<(), Errno>; 2] {
    let file = user.run(cluster, async |client| Rc::new(open_to_read(client).await));
    sync_twice(cluster, user, file)
}

#[test]
fn a_sync_fails_once_for_another_clients_refused_commit_whoever_asked_for_that() {
    for asker in ["the sync", "the timer", "a close", "an exit"] {
        tell(|cluster, writer, other| {
            let ours = other.run(cluster, open_as_user);
            let mut theirs = Some(write_in_vain(cluster, writer));
            if let Some(file) = theirs.take_if(|_| matches!(asker, "a close" | "an exit")) {
                writer.run(cluster, async move |_| {
                    assert!(asker == "an exit" || file.flush().await == Err(Errno::OverQuota));
                });
            } else if asker == "the timer" {
                cluster.world.run_for(35_000);
                restart_metadata_servers(cluster);
            }
            assert_eq!(sync_twice(cluster, other, ours), FAILS_ONCE, "{asker}");
        });
    }
}

#[test]
fn a_later_descriptors_sync_fails_for_a_refused_commit_until_a_call_has_reported_it() {
    tell(|cluster, writer, other| {
        let theirs = write_in_vain(cluster, writer);
        assert_eq!(open_and_sync_twice(cluster, other), FAILS_ONCE);
        assert_eq!(open_and_sync_twice(cluster, other), [Ok(()); 2]);
        assert_eq!(sync_twice(cluster, writer, theirs), [Err(Errno::OverQuota); 2]);
    });
}

#[test]
fn saving_again_works_on_every_client_after_refused_commits_that_were_reported() {
    tell(|cluster, writer, other| {
        for closes in [false, true, true] {
            let file = write_in_vain(cluster, writer);
            let saved = writer.run(cluster, async move |_| match closes {
                true => file.flush().await,
                false => file.sync().await,
            });
            assert_eq!(saved, Err(Errno::OverQuota));
            assert_eq!(open_and_sync_twice(cluster, other), [Ok(()); 2]);
        }
        for user in [writer, other] {
            user.run(cluster, async |client| {
                let file = open_as_user(client).await;
                file.write(0, b"less").await.and(file.sync().await).unwrap();
            });
        }
    });
}
