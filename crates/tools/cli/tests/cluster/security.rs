//! What `docs/admin/security.md` promises, on real processes. Attacks on the handshake itself are in
//! the tests of `shoal-rpc`.

use std::ffi::CString;
use std::fs::{self, Permissions};
use std::io::{ErrorKind, Write};
use std::net::TcpStream;
use std::os::unix::fs::{PermissionsExt, chown};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use shoal_client::{Client, OpenFlags};
use shoal_config::{ClientConfig, NodeConfig};
use shoal_fuzz::{Inventor, noise};
use shoal_proto::map::Role;
use shoal_proto::meta::{
    Answer, Body, Change, Intent, Query, Refusal, RenameMode, Request, SetAttr,
};
use shoal_proto::relay::{Envelope, FromRelay, ToRelay};
use shoal_proto::timeouts::{CONNECTION_TIMEOUT, INSPECTION_TIMEOUT};
use shoal_proto::{
    Caller, Errno, FileId, Name, RequestSeq, Rights, SessionId, ShardId, Slot, Stripes, codec,
    manager, object,
};
use shoal_rpc::{Closed, Endpoint, Frame, Lane, Outbox, Remote, Target};
use shoal_testkit::{TestCluster, chmod, cluster, eventually, run};

use crate::library::{read, root, write_new};
use crate::posix::users::as_user;

/// Too large to live with its inode.
const LARGE: usize = 3 << 20;

fn pids(cluster: &TestCluster) -> Vec<Option<impl PartialEq + std::fmt::Debug + use<>>> {
    cluster.local().nodes().iter().map(|node| cluster.local().pid(node)).collect()
}

pub fn reconfigure(cluster: &TestCluster, change: impl Fn(&mut NodeConfig)) {
    for node in cluster.local().nodes().iter().filter(|it| it.role != shoal_testkit::Role::Mount) {
        let mut config = NodeConfig::load(&node.config).unwrap();
        change(&mut config);
        config.save(&node.config).unwrap();
        cluster.kill(&node.name);
    }
    cluster.up();
}

pub async fn expect_service(client: &Client, path: &str) {
    write_new(client, path, &[7; LARGE]).await;
    assert!(read(client, path).await == [7; LARGE]);
}

#[tokio::test(flavor = "multi_thread")]
async fn garbage_idle_connections_and_malformed_frames_do_not_stop_service() {
    let cluster = cluster!();
    let (client, before, mut idle) = (cluster.client().await, pids(&cluster), Vec::new());
    let session = client.session();
    for node in cluster.local().nodes() {
        for seed in 0..300 {
            let mut stream = TcpStream::connect(node.address).unwrap();
            let lead_in = if seed % 2 == 0 { Vec::new() } else { shoal_rpc::lead_in() };
            if seed % 3 > 0 {
                let _ = stream.write_all(&[lead_in, noise(seed, 1000)].concat());
            }
            idle.push(stream);
        }
    }
    for node in client.map().nodes.values() {
        let lane = match node.role {
            Role::Manager => Lane::Manager,
            Role::Meta => Lane::Session,
            Role::Object => Lane::Object,
        };
        let (target, outbox) = (Target::any(&node.address), Outbox::new(1));
        outbox.send(&[0xff_u8; 12], &Bytes::new()).unwrap();
        let mut connection =
            session.endpoint().dial(&target, lane, &outbox, 10 * CONNECTION_TIMEOUT).await.unwrap();
        let closed = loop {
            if let Err(closed) = connection.receive().await {
                break closed;
            }
        };
        assert!(matches!(closed, Closed::Io(_)), "{} did not hang up: {closed}", node.name);
    }

    expect_service(&client, "/old").await;
    expect_service(&cluster.client().await, "/new").await;
    assert_eq!(pids(&cluster), before);
    let log = fs::read_to_string(&cluster.node("meta0").log).unwrap();
    assert!(log.contains("the peer sent a malformed message"), "{log}");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_request_that_a_client_can_make_up_harms_a_server() {
    let cluster = cluster!();
    let (honest, hostile, before) =
        (cluster.client().await, cluster.client().await, pids(&cluster));
    expect_service(&honest, "/kept").await;
    let (session, map) = (hostile.session(), hostile.map());
    let keys = NodeConfig::load(&cluster.node("meta0").config).unwrap().keys().unwrap();
    let own_file = FileId(12_345);
    let rights = Rights::READ | Rights::WRITE;
    let capability = keys.capability_key().issue(session.id(), own_file, rights);
    let object_server = map.nodes.values().find(|node| node.role == Role::Object).unwrap();
    let objects = Remote::<object::Request, object::Reply>::new(
        session.endpoint(),
        Target::any(&object_server.address),
        Lane::Object,
    );

    let attack = async |seed| {
        let choices = noise(seed, 400);
        let mut inventor = Inventor::new(&choices);
        inventor.show(&capability);
        inventor.show(&own_file);
        inventor.show(&session.id());
        if let Some((request, payload)) = inventor.invent() {
            let _ = objects.call(&request, payload).await;
        }
        // Its own end, or thousands of sessions, would only cut the test short.
        if let Some(request) = inventor.invent()
            && !matches!(
                request,
                manager::Request::EndSession(_)
                    | manager::Request::OpenSession(_)
                    | manager::Request::Status
            )
        {
            let _ = session.managers().call(&request).await;
            let _ = session.ask_proxy(INSPECTION_TIMEOUT, &request).await;
        }
    };
    stream::iter(0..30_000).for_each_concurrent(32, attack).await;

    assert_eq!(pids(&cluster), before);
    assert!(read(&cluster.client().await, "/kept").await == [7; LARGE]);
}

#[tokio::test]
async fn a_client_has_no_say_over_servers_or_other_sessions() {
    let cluster = cluster!();
    let (victim, attacker) = (cluster.client().await, cluster.client().await.session());
    let drain = manager::Request::Operate { server: "meta0".into(), verb: manager::Verb::Drain };

    for request in [manager::Request::EndSession(victim.session().id()), drain] {
        let directly = attacker.managers().call(&request).await;
        for refusal in [directly, attacker.ask_proxy(INSPECTION_TIMEOUT, &request).await] {
            assert_eq!(refusal.unwrap_err().to_string(), manager::Refusal::Denied.to_string());
        }
    }
    expect_service(&victim, "/file").await;
}

#[tokio::test]
async fn a_user_without_permission_is_refused_by_the_server_itself() {
    let cluster = cluster!();
    let client = cluster.client().await;
    let private = root(&client).mkdir("/private", 0o700).await.unwrap().file;
    write_new(&client, "/private/secret", b"x").await;
    let (session, user, name) =
        (client.session(), Caller::new(1000, 1000), Name::new("secret").unwrap());
    let shard = private.shard();

    // Straight to the shard, past the library's own checks.
    let lookup = Query::Lookup {
        with_siblings: false,
        dir: private,
        name: name.clone(),
        intent: Intent::Stat,
        silent: Vec::new(),
    };
    for query in [lookup, Query::List { dir: private, with_attrs: false }] {
        let outcome = session.query(shard, user.clone(), Vec::new(), query).await;
        assert_eq!(outcome.result, Err(Refusal::Errno(Errno::Denied)));
    }
    let set = SetAttr { mode: Some(0o777), ..SetAttr::default() };
    for (change, errno) in [
        (Change::Unlink { dir: private, name }, Errno::Denied),
        (Change::SetAttr { file: private, set, capability: None }, Errno::NotPermitted),
    ] {
        let outcome = session.change(shard, user.clone(), Vec::new(), change).await;
        assert_eq!(outcome.result, Err(Refusal::Errno(errno)));
    }
}

#[tokio::test]
async fn a_squashed_root_is_nobody() {
    let cluster = cluster!();
    let client = cluster.client().await;
    root(&client).mkdir("/private", 0o700).await.unwrap();
    root(&client).mkdir("/public", 0o777).await.unwrap();
    write_new(&client, "/private/secret", b"x").await;
    reconfigure(&cluster, |config| config.squash_root = true);

    let client = cluster.client().await;
    assert_eq!(
        root(&client).open("/private/secret", OpenFlags::READ).await.err(),
        Some(Errno::Denied)
    );
    assert_eq!(root(&client).mkdir("/mine", 0o755).await.err(), Some(Errno::Denied));
    assert_eq!(root(&client).mkdir("/public/mine", 0o755).await.unwrap().access.uid, 65_534);
}

#[test]
fn a_squashed_root_gets_nothing_from_a_mounts_cache_and_still_sets_quotas() {
    let cluster = cluster!(mounts: 1);
    let (file, user) = (cluster.mount(0).join("secret"), 1000);
    fs::write(&file, "text").and(xattr::set(&file, "user.sum", b"1234")).unwrap();
    chown(&file, Some(user), None)
        .and(fs::set_permissions(&file, Permissions::from_mode(0o600)))
        .unwrap();
    let library = CString::new(file.as_os_str().as_encoded_bytes()).unwrap();
    let is_served = || shoal_bypass::stat(&library, true).is_some();
    eventually("the library finds the mount", Duration::from_secs(60), is_served);

    // The mount stays, and must hear of each change.
    reconfigure(&cluster, |config| config.squash_root = true);
    for _ in 0..20 {
        as_user(user, || fs::read(&file)).unwrap();
        assert_eq!(fs::read(&file).unwrap_err().kind(), ErrorKind::PermissionDenied);
        assert_eq!(xattr::get(&file, "user.sum").unwrap_err().kind(), ErrorKind::PermissionDenied);
        assert!(!is_served());
    }
    run(cluster.tool("setquota -u 1000 -I 9").arg(cluster.mount(0)));

    reconfigure(&cluster, |config| config.squash_root = false);
    eventually("root is root again", Duration::from_secs(60), || fs::read(&file).is_ok());
}

#[test]
fn a_check_goes_by_the_latest_mode_though_a_squashed_root_may_not_read_the_top() {
    let cluster = cluster!(mounts: 2);
    chmod(&cluster.mount(0), 0o733);
    reconfigure(&cluster, |config| config.squash_root = true);
    crate::posix::names::check_by_the_latest_mode(&cluster, 1001);
}

#[test]
fn a_users_store_into_a_mapping_leaves_setuid_though_root_is_squashed() {
    if !crate::posix::can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let (top, tool) = (cluster.mount(0), cluster.mount(0).join("tool"));
    chmod(&top, 0o733);
    reconfigure(&cluster, |config| config.squash_root = true);
    let is_squashed = || fs::read_dir(&top).is_err();
    eventually("the mount has heard of it", Duration::from_secs(60), is_squashed);
    let mode = as_user(1000, || {
        fs::write(&tool, "...").unwrap();
        chmod(&tool, 0o4755);
        // SAFETY: nobody cuts the file while it is mapped.
        let mut bytes = unsafe { memmap2::MmapMut::map_mut(&shoal_testkit::open(&tool)) }.unwrap();
        bytes[0] = b's';
        bytes.flush().unwrap();
        fs::metadata(&tool).unwrap().permissions().mode() & 0o7777
    });
    shoal_testkit::known_bug::always("setgid-goes-by-the-opener", || {
        (mode == 0o4755).then_some(()).ok_or(format!("the mode is {mode:o}"))
    });
}

#[test]
fn a_held_directory_can_be_used_after_its_move_to_a_place_that_is_shut_to_a_squashed_root() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = [0, 1].map(|it| cluster.mount(it));
    chmod(&here, 0o733);
    reconfigure(&cluster, |config| config.squash_root = true);
    let is_squashed = || fs::read_dir(&here).is_err();
    eventually("the mount has heard of it", Duration::from_secs(60), is_squashed);
    let held = as_user(1000, || {
        ["job", "shut"].iter().for_each(|it| fs::create_dir(there.join(it)).unwrap());
        fs::write(there.join("job/input"), "").unwrap();
        chmod(&there.join("job"), 0o755);
        chmod(&there.join("shut"), 0o700);
        let held = shoal_testkit::hold(&here.join("job"));
        fs::rename(there.join("job"), there.join("shut/job")).unwrap();
        held
    });
    let found = as_user(1001, || fs::metadata(shoal_testkit::path_of(&held).join("input")));
    shoal_testkit::known_bug::always("moved-directory-estale", || {
        let found = found.inspect_err(|it| assert_eq!(it.raw_os_error(), Some(libc::ESTALE)));
        found.map(drop).map_err(|it| it.to_string())
    });
}

#[test]
fn an_open_directory_can_be_read_whatever_its_mode_has_become_though_root_is_squashed() {
    let cluster = cluster!(mounts: 1);
    let (owner, reader, top) = (1000, 1001, cluster.mount(0));
    chmod(&top, 0o777);
    fs::create_dir(top.join("roots")).unwrap();
    chmod(&top.join("roots"), 0o700);
    reconfigure(&cluster, |config| config.squash_root = true);
    let is_squashed = || fs::read_dir(top.join("roots")).is_err();
    eventually("the mount has heard of it", Duration::from_secs(60), is_squashed);

    for stripes in ["1", "0"] {
        let dir = top.join(stripes);
        let set_mode = |mode| chmod(&dir, mode);
        as_user(owner, || {
            fs::create_dir(&dir)
                .and(xattr::set(&dir, "shoal.stripes", stripes.as_bytes()))
                .unwrap();
            (0..9).for_each(|it| fs::write(dir.join(it.to_string()), "").unwrap());
            set_mode(0o755);
        });
        let open = as_user(reader, || fs::read_dir(&dir)).unwrap();
        as_user(owner, || set_mode(0));
        assert_eq!(open.map(Result::unwrap).count(), 9);
        assert!(as_user(owner, || fs::read_dir(&dir)).is_err());
    }
}

#[tokio::test]
async fn a_shard_holds_only_so_many_bytes_for_a_session_that_its_relay_has_lost_count_of() {
    const REQUESTS: u64 = 24;
    let cluster = cluster!();
    let honest = cluster.client().await;
    let (map, id) = (honest.map(), SessionId(honest.session().id().0 + 1000));
    let keys = NodeConfig::load(&cluster.node("meta0").config).unwrap().keys().unwrap();
    let hostile = honest.session().endpoint().with_session(id, keys.session_secret(id));
    let relay = map.nodes.values().find(|node| node.role == Role::Meta).unwrap();
    let (target, outbox) = (Target::any(&relay.address), Outbox::new(1 << 30));
    // Each takes 8 MiB for as long as it waits for a shard that does not exist.
    let caller = Caller { groups: vec![0; 2 << 20].into(), ..Caller::root() };
    let (name, to_dir) = (Name::new("a").unwrap(), FileId::minted(ShardId(1000), ShardId(0), 9));
    let (dir, to_name, to_stripes) = (FileId::ROOT, name.clone(), Stripes::ONE);
    let rename =
        Change::Rename { dir, name, to_dir, to_name, to_stripes, mode: RenameMode::Replace };
    // The relay takes each for a repeat of the one before.
    let (shard, seq, flow) = (dir.shard(), RequestSeq(1 << 40), Default::default());
    let head = ToRelay::Request(Envelope { shard, seq, flow, is_create: false, may_share: false });
    for number in 0..REQUESTS {
        let (seq, body) =
            (RequestSeq(seq.0 + number), Body::Change(Slot(number as _), rename.clone()));
        let request =
            Request { seq, caller: caller.clone(), released: Vec::new(), barrier: 0, body };
        outbox.send(&head, &codec::encode(&request).into()).unwrap();
    }
    outbox.send(&ToRelay::Heartbeat { epoch: 0, sent: Duration::ZERO }, &Bytes::new()).unwrap();
    let dial = hostile.dial(&target, Lane::Session, &outbox, 10 * CONNECTION_TIMEOUT);
    let mut connection = dial.await.unwrap();
    let is_last = |frame: Frame| matches!(frame.open(), Ok((FromRelay::Heartbeat { .. }, _)));
    while !connection.receive().await.unwrap().any(is_last) {}

    // Until the shard has had some for a while.
    let (mut most, mut looks) = (0, 0);
    for _ in 0..2400 {
        tokio::time::sleep(Duration::from_millis(50)).await;
        let report = honest.query(shard, &Caller::root(), Query::Report).await;
        let Ok(Answer::Report(report)) = report else { panic!("{report:?}") };
        most = most.max(report.pending);
        looks += u32::from(most > 0);
        if looks == 50 {
            break;
        }
    }
    assert!((1..=REQUESTS / 2).contains(&most), "the shard held {most}");
}

#[tokio::test]
async fn tls_is_switched_on_at_the_servers_alone() {
    let cluster = cluster!();
    let client = cluster.client().await;
    expect_service(&client, "/plain").await;
    reconfigure(&cluster, |config| config.tls = true);

    expect_service(&client, "/encrypted").await;
    assert!(read(&cluster.client().await, "/plain").await == [7; LARGE]);
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_are_rotated_and_revoked_under_a_client_with_an_open_file() {
    let cluster = cluster!();
    let (client, before) = (cluster.client().await, pids(&cluster));
    let file = root(&client).open("/open", OpenFlags::READ_WRITE.create_new(0o644)).await.unwrap();
    file.write(0, &[1; LARGE]).await.unwrap();
    let config = ClientConfig::load(&cluster.config()).unwrap();
    let stolen =
        Endpoint::guest(client.session().env().clone(), config.cluster, config.keys().unwrap());

    let server_key = NodeConfig::load(&cluster.node("meta0").config).unwrap().key_file;
    for verb in ["rotate", "revoke"] {
        let mut keys = cluster.tool(&format!("keys {verb}"));
        run(keys.arg(&server_key).arg("--client-key").arg(&config.key_file));
    }
    for node in cluster.local().nodes() {
        let (target, outbox) = (Target::any(node.address.to_string()), Outbox::new(1));
        let is_shut_out = async || {
            let dialled = stolen.dial(&target, Lane::Manager, &outbox, CONNECTION_TIMEOUT).await;
            dialled.is_err_and(|error| error.to_string().contains("revoked"))
        };
        while !is_shut_out().await {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    file.write(LARGE as u64, &[1; LARGE]).await.unwrap();
    file.close().await.unwrap();
    assert!(read(&cluster.client().await, "/open").await == vec![1; 2 * LARGE]);
    assert_eq!(pids(&cluster), before);
}

#[tokio::test]
async fn another_sessions_capability_opens_no_file_that_is_closed_to_the_client_key() {
    let cluster = cluster!();
    let client = cluster.client().await;
    root(&client).mkdir("/public", 0o777).await.unwrap();
    let (user, mut files) = (Caller::new(1000, 1000), Vec::new());
    for (owner, path) in [(&Caller::root(), "/public/roots"), (&user, "/public/users")] {
        let file = client.paths(owner).open(path, OpenFlags::WRITE.create(0)).await.unwrap();
        files.push(file.id());
        file.close().await.unwrap();
    }
    reconfigure(&cluster, |config| config.squash_root = true);

    let keys = NodeConfig::load(&cluster.node("meta0").config).unwrap().keys().unwrap();
    let (of, session) = (client.session().id(), cluster.client().await.session());
    let reopen = async |file: FileId| {
        let capability = keys.capability_key().issue(of, file, Rights::READ);
        let query = Query::Reopen { capability, of };
        session.query(file.shard(), user.clone(), Vec::new(), query).await.result.map(drop)
    };
    assert_eq!(reopen(files[0]).await, Err(Refusal::Errno(Errno::Denied)));
    assert_eq!(reopen(files[1]).await, Ok(()), "a handle outlasts its file's mode");
}

#[tokio::test]
async fn a_handle_for_writing_is_reopened_though_its_file_has_become_immutable() {
    let cluster = cluster!();
    let client = cluster.client().await;
    let open = root(&client).open("/file", OpenFlags::WRITE.create(0o644)).await.unwrap();
    let file = open.id();
    open.close().await.unwrap();
    let set = shoal_proto::meta::SetAttr { is_immutable: Some(true), ..Default::default() };
    client.set_attr(&Caller::root(), file, set).await.unwrap();

    let keys = NodeConfig::load(&cluster.node("meta0").config).unwrap().keys().unwrap();
    let (of, session) = (client.session().id(), cluster.client().await.session());
    let capability = keys.capability_key().issue(of, file, Rights::READ | Rights::WRITE);
    let query = Query::Reopen { capability, of };
    let reply = session.query(file.shard(), Caller::root(), Vec::new(), query).await;
    shoal_testkit::known_bug::always("immutable-fails-a-reopen", || {
        reply.result.as_ref().map(drop).map_err(|it| format!("the reopen gave {it:?}"))
    });
    let opened = root(&client).open("/file", OpenFlags::WRITE).await;
    assert_eq!(opened.err(), Some(Errno::NotPermitted));
}
