//! One tree, however it is spread and whoever races to change it.

use shoal_proto::meta::RenameMode::{Exchange, NoReplace, Replace};
use shoal_proto::meta::{NewNode, SetAttr};
use shoal_proto::{Errno, FileId, Kind, Name};
use shoal_testkit::cluster;
use tokio::join;

use super::*;

async fn id(client: &Client, path: &str) -> Result<FileId, Errno> {
    Ok(root(client).lstat(path).await?.file)
}

#[tokio::test(flavor = "multi_thread")]
async fn another_client_sees_each_rename_and_link_across_shards_at_once() {
    let cluster = cluster!(meta: 4);
    let [mover, watcher] = clients(&cluster).await;
    make_split(&mover, "/from").await;
    make_split(&mover, "/to").await;

    for_each(64, async |number| {
        let [a, b, c] = ["from/a", "to/b", "to/c"].map(|name| format!("/{name}{number}"));
        let seen =
            async || [id(&watcher, &a).await, id(&watcher, &b).await, id(&watcher, &c).await];
        let (paths, absent) = (root(&mover), Err(Errno::NotFound));
        write_new(&mover, &a, b"first").await;
        write_new(&mover, &c, b"second").await;
        let [first, _, second] = seen().await;

        assert_eq!(paths.rename(&a, &c, NoReplace).await, Err(Errno::Exists));
        paths.rename(&a, &b, NoReplace).await.unwrap();
        assert_eq!(seen().await, [absent, first, second]);
        paths.rename(&b, &c, Exchange).await.unwrap();
        assert_eq!(seen().await, [absent, second, first]);
        paths.link(&c, &a).await.unwrap();
        assert_eq!(root(&watcher).stat(&c).await.unwrap().links, 2);
        paths.rename(&b, &c, Replace).await.unwrap();
        assert_eq!(seen().await, [first, absent, second]);
        assert_eq!(root(&watcher).stat(&a).await.unwrap().links, 1);
        assert_eq!(read(&watcher, &c).await, b"second");
    })
    .await;
    assert_eq!(root(&watcher).stat("/to").await.unwrap().size, 64);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_that_is_being_replaced_is_never_absent() {
    let cluster = cluster!();
    let [writer, reader] = clients(&cluster).await;
    make_split(&writer, "/run").await;
    write_new(&writer, "/run/latest", &0_u32.to_le_bytes()).await;

    let publish = async {
        for step in 1..=200_u32 {
            let draft = format!("/run/draft{step}");
            write_new(&writer, &draft, &step.to_le_bytes()).await;
            root(&writer).rename(&draft, "/run/latest", Replace).await.unwrap();
        }
    };
    let follow = async {
        let mut last = 0;
        while last < 200 {
            let step = u32::from_le_bytes(read(&reader, "/run/latest").await.try_into().unwrap());
            assert!(step >= std::mem::replace(&mut last, step));
            tokio::task::yield_now().await;
        }
    };
    join!(publish, follow);
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_directory_moves_that_would_close_a_cycle_one_is_refused() {
    let cluster = cluster!(meta: 4);
    let [one, other] = clients(&cluster).await;

    for_each(100, async |round| {
        let mkdir = async |path: String| root(&one).mkdir(path, 0o755).await.unwrap().file;
        let [a, b] = ["a", "b"].map(|name| Name::new(format!("{name}{round}")).unwrap());
        mkdir(format!("/{a}")).await;
        mkdir(format!("/{b}")).await;
        let (in_a, in_b) = (mkdir(format!("/{a}/{round}")).await, mkdir(format!("/{b}/x")).await);

        let results = join!(
            one.rename(&ROOT, FileId::ROOT, &a, in_b, &a, Replace),
            other.rename(&ROOT, FileId::ROOT, &b, in_a, &b, Replace),
        );
        let (deepest, path) = match results {
            (Ok(()), Err(Errno::Invalid)) => (in_a, format!("/{b}/x/{a}/{round}")),
            (Err(Errno::Invalid), Ok(())) => (in_b, format!("/{a}/{round}/{b}/x")),
            results => panic!("{results:?}"),
        };
        assert_eq!(id(&other, &path).await, Ok(deepest));
        assert_eq!(id(&one, &format!("{path}/../../../..")).await, Ok(FileId::ROOT));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rmdir_of_a_split_directory_never_succeeds_beside_a_create() {
    let cluster = cluster!(meta: 4);
    let [remover, creator] = clients(&cluster).await;

    for_each(200, async |round| {
        let (path, name) = (format!("/{round}"), Name::new(format!("file{round}")).unwrap());
        make_split(&remover, &path).await;
        let dir = root(&creator).stat(&path).await.unwrap().file;
        let create = async {
            // Spreads the creates over the steps of the removal.
            tokio::time::sleep(std::time::Duration::from_millis(round as u64 % 20)).await;
            creator.make(&ROOT, dir, &name, NewNode::new(Kind::File, 0o644)).await.map(drop)
        };
        match join!(root(&remover).rmdir(&path), create) {
            (Ok(()), Err(Errno::NotFound)) => assert!(id(&creator, &path).await.is_err()),
            (Err(Errno::NotEmpty), Ok(())) => assert_eq!(names(&remover, &path).await.len(), 1),
            results => panic!("{results:?}"),
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_that_race_to_open_or_create_all_get_the_same_file() {
    let cluster = cluster!();
    let racers: [_; 8] = clients(&cluster).await;

    for_each(100, async |round| {
        let open = async |client| {
            let flags = OpenFlags::WRITE.create(0o644);
            root(client).open(format!("/{round}"), flags).await.unwrap().id()
        };
        let files = join_all(racers.iter().map(open)).await;
        assert!(files.iter().all(|file| *file == files[0]));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cached_name_is_no_way_round_the_mode_of_its_directory() {
    let cluster = cluster!();
    let [client, owner] = clients(&cluster).await;
    let user = Caller::new(1000, 1000);
    make_split(&owner, "/dir").await;
    write_new(&owner, "/dir/file", b"secret").await;
    client.paths(&user).open("/dir/file", OpenFlags::READ).await.unwrap();

    let chmod = async |path, mode| {
        root(&owner)
            .set_attr(path, SetAttr { mode: Some(mode), ..SetAttr::default() })
            .await
            .unwrap();
        read(&client, "/dir/file").await;
    };
    chmod("/dir/file", 0o600).await;
    let opened = client.paths(&user).open("/dir/file", OpenFlags::READ).await;
    assert_eq!(opened.err(), Some(Errno::Denied));
    chmod("/dir", 0o700).await;
    assert_eq!(client.paths(&user).stat("/dir/file").await, Err(Errno::Denied));
}

#[tokio::test(flavor = "multi_thread")]
async fn paths_follow_symlinks_and_dots_as_linux_does() {
    let cluster = cluster!();
    let client = cluster.client().await;
    let paths = root(&client);
    paths.mkdir("/a", 0o755).await.unwrap();
    let b = paths.mkdir("a/b/", 0o755).await.unwrap().file;
    for (target, link) in [("a/b", "/deep"), ("../new", "/a/b/dangling"), ("/loop", "/loop")] {
        paths.symlink(target, link).await.unwrap();
    }

    assert_eq!(id(&client, "/deep/").await, Ok(b));
    assert_eq!(id(&client, "/../deep/.././/b").await, Ok(b));
    assert_eq!(paths.lstat("/deep").await.unwrap().kind, Kind::Symlink);
    assert_eq!(paths.stat("/loop").await, Err(Errno::Loop));
    assert_eq!(paths.stat("/deep/dangling").await, Err(Errno::NotFound));
    assert_eq!(paths.open("/deep/dangling", NEW_FILE).await.err(), Some(Errno::Exists));

    let new = paths.open("/deep/dangling", OpenFlags::WRITE.create(0o644)).await.unwrap();
    assert_eq!(id(&client, "/a/new").await, Ok(new.id()));
    assert_eq!(id(&client, "/a/new/").await, Err(Errno::NotDirectory));
    assert_eq!(id(&client, "/a/new/..").await, Err(Errno::NotDirectory));
    assert_eq!(paths.open("/deep", OpenFlags::READ).await.err(), Some(Errno::IsDirectory));
    assert_eq!(id(&client, &"n".repeat(256)).await, Err(Errno::NameTooLong));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deep_tree_of_100_000_small_directories_leaves_no_server_twice_its_share() {
    let cluster = cluster!(meta: 4);
    let client = cluster.client().await;

    // The same ten names in every directory, five levels down.
    let mut levels = vec![vec![FileId::ROOT]];
    for _ in 0..5 {
        let parents = levels.last().unwrap();
        let made = stream::iter(0..parents.len() * 10).map(async |number| {
            let name = Name::new(format!("d{}", number / parents.len())).unwrap();
            let node = NewNode::new(Kind::Directory, 0o755);
            client.make(&ROOT, parents[number % parents.len()], &name, node).await.unwrap().file
        });
        let made = made.buffer_unordered(1024).collect().await;
        levels.push(made);
    }

    let (map, mut led) = (client.map(), BTreeMap::<_, usize>::new());
    for dir in levels.iter().flatten() {
        *led.entry(map.shards[usize::from(dir.shard().0)][0]).or_default() += 1;
    }
    assert!(led.values().all(|dirs| *dirs < 2 * 111_111 / 4), "{led:?}");
}
