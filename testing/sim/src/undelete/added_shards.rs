//! Whoever asks all shards asks those too that have only just been added.

use shoal_proto::quota::{Account, Amount, SetLimit};

use super::*;

const OWNER: u32 = 1000;
/// So many directories reach every shard.
const DIRS: usize = 12;

/// Adds a metadata server while a client makes rounds of directories, each with a file of [`OWNER`]'s.
/// The rounds go on until the client's map has the new shards. `check` gets each round's number and files.
fn grow_during(check: impl AsyncFn(&Client, usize, &[String]) + Copy + 'static) {
    tell_of(0..2, |cluster| {
        cluster.world.run_for(15_000);
        let user = User::on(cluster, 0);
        let prepared = user.begin(async |client| {
            client.set_retention(&Caller::root(), 0, DAY).await.unwrap();
            client.paths(&Caller::root()).mkdir("/tmp", 0o777).await.unwrap();
        });
        finish(cluster, prepared);
        let rounds = user.begin(async move |client| {
            let before = client.map().shards.len();
            for round in (0..).take_while(|_| client.map().shards.len() == before) {
                check(client, round, &make_files(client, round).await).await;
            }
        });
        cluster.add_server(Role::Meta);
        finish(cluster, rounds);
    });
}

async fn make_files(client: &Client, round: usize) -> Vec<String> {
    let owner = &Caller::new(OWNER, OWNER);
    client.paths(owner).mkdir(format!("/tmp/{round}"), 0o755).await.unwrap();
    let made = (0..DIRS).map(async |number| {
        let dir = format!("/tmp/{round}/{round}-{number}");
        client.paths(owner).mkdir(&dir, 0o755).await.unwrap();
        let (path, flags) = (format!("{dir}/file"), OpenFlags::WRITE.create(0o644));
        client.paths(owner).open(&path, flags).await.unwrap().close().await.unwrap();
        path
    });
    join_all(made).await
}

#[test]
fn usage_counts_the_files_on_shards_that_have_just_been_added() {
    grow_during(async |client, round, _| {
        let usage = client.usage(&Caller::root(), Account::User(OWNER), 1).await.unwrap();
        assert_eq!(usage[0].used.inodes as usize, (round + 1) * (2 * DIRS + 1));
    });
}

#[test]
fn an_undelete_finds_the_files_on_shards_that_have_just_been_added() {
    grow_during(async |client, round, files| {
        let root = &Caller::root();
        join_all(files.iter().map(async |it| client.paths(root).unlink(it).await.unwrap())).await;
        let restored = undelete(client, root, &format!("/tmp/{round}"), Budget::unlimited()).await;
        assert_eq!(restored.iter().filter(|it| it.1.is_ok()).count(), DIRS, "{restored:?}");
    });
}

/// Its own map, and its relay's, may lack some shards.
#[test]
fn a_client_that_cannot_reach_the_managers_gives_no_answer_for_all_shards_and_sets_no_limit() {
    tell_of(0..1, |cluster| {
        cluster.world.run_for(15_000);
        let (user, managers) = (User::on(cluster, 0), cluster.hosts_of(Some(Role::Manager)));
        cluster.part(&[user.host], &managers);
        let refused = user.begin(async |client| {
            let (root, account) = (&Caller::root(), Account::User(OWNER));
            let memory = ListingMemory::new(Budget::unlimited());
            let wanted = Wanted { path: vec![], since: DAY };
            let mut undelete = Undelete::new(client, root, &memory, FileId::ROOT, wanted);
            [
                client.usage(root, account, 1).await.err(),
                client.set_limit(root, SetLimit::hard(account, Some(1), None)).await.err(),
                client.set_retention(root, 0, DAY).await.err(),
                undelete.next().await.err(),
            ]
        });
        assert_eq!(finish(cluster, refused), [Some(Errno::TimedOut); 4]);

        cluster.reunite(&[user.host], &managers);
        let usage = user.begin(async |it| it.usage(&Caller::root(), Account::User(OWNER), 1).await);
        assert_eq!(finish(cluster, usage).unwrap()[0].limit, Amount::UNLIMITED);
    });
}
