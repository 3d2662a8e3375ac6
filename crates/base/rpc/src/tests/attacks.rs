//! What dishonest peers cannot do. Each skips the checks that an honest one would make on itself.

use shoal_config::Fingerprint;
use shoal_proto::level::{Level, Levels};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};

use super::*;
use crate::frame::Header;
use crate::handshake::{self, Challenge, End, Greeting, Hello, Transcript};
use crate::keyring::{Keyring, Keys};
use crate::tls;

const ATTACKER: u8 = 66;
const VICTIM: u8 = 2;
/// Call 0, with no delay and no payload.
const CALL: &[u8] = &[0, 0, 0];

async fn connect(world: &World) -> Box<dyn Stream> {
    world.env(ATTACKER).net().connect(&address(SERVER).to_string()).await.unwrap()
}

fn hello(lane: Lane, identity: Identity, keys: Vec<Fingerprint>) -> Hello {
    let levels = Levels::OURS;
    Hello { cluster: CLUSTER, lane, identity, expected: None, keys, nonce: [0; 16], levels }
}

/// Sends `bytes`, and sees whether the server hangs up within a second.
async fn is_thrown_out(mut stream: Box<dyn Stream>, bytes: &[u8]) -> bool {
    let _ = stream.write_all(bytes).await;
    tokio::time::timeout(Duration::from_secs(1), stream.read_to_end(&mut Vec::new())).await.is_ok()
}

/// Goes through the handshake with the clients' key, whatever the server's proof.
async fn pose_as(
    world: &World,
    identity: Identity,
    lane: Lane,
    secret: Option<[u8; 32]>,
) -> Box<dyn Stream> {
    let (mut stream, key) = (connect(world).await, world.keys.client().key);
    let keys = vec![key.fingerprint()];
    let hello = hello(lane, identity, keys);
    handshake::send(&mut *stream, &hello).await.unwrap();
    if let Greeting::Challenge(challenge, _) = handshake::receive(&mut *stream).await.unwrap() {
        let transcript = Transcript { hello: &hello, challenge, secret, binding: None };
        handshake::send(&mut *stream, &transcript.proof(End::Dialer, &key)).await.unwrap();
    }
    stream
}

/// Has the victim dial the attacker, and gives the attacker's end.
async fn lure(
    world: &World,
    victim: &Endpoint,
) -> (Box<dyn Stream>, tokio::task::JoinHandle<Result<(), CallError>>) {
    let mut socket = world.env(ATTACKER).net().listen(address(ATTACKER)).unwrap();
    let remote = Echo::new(victim, target(ATTACKER), Lane::Object);
    let call = tokio::spawn(async move { ping(&remote).await });
    (socket.accept().await.unwrap(), call)
}

#[tokio::test(start_paused = true)]
async fn a_wrong_key_or_cluster_is_told_so() {
    let world = World::new();
    let _server = world.echo();
    let wrong_key = Endpoint::guest(world.env(2), CLUSTER, ServerKeys::from_seed(2).client());
    let wrong_cluster = Endpoint::guest(world.env(2), ClusterId([8; 16]), world.keys.client());

    for (caller, advice) in [(wrong_key, "check `key_file`"), (wrong_cluster, "check `cluster`")] {
        let error = ping(&remote(&caller)).await.unwrap_err();
        assert!(error.is_misconfiguration() && error.to_string().contains(advice), "{error}");
    }
    assert_eq!(world.served(), []);
}

#[tokio::test(start_paused = true)]
async fn a_peer_of_another_version_is_told_ours() {
    let world = World::new();
    let _server = world.echo();
    let mut stream = connect(&world).await;
    stream.write_all(b"Shoal\xff\xff\x01?").await.unwrap();
    assert!(handshake::receive::<()>(&mut *stream).await.is_ok());

    let (mut server, call) = lure(&world, &world.guest(VICTIM)).await;
    server.write_all(b"Shoal\xff\xff\x00").await.unwrap();
    assert!(call.await.unwrap().unwrap_err().to_string().contains("speaks version 65535"));
}

#[tokio::test(start_paused = true)]
async fn a_server_must_read_the_pledged_level_and_a_client_any_that_is_served() {
    let world = World::new();
    let server = world.server(SERVER);
    let _listener = world.echo_as(&server);
    let Levels { oldest, newest } = Levels::SERVED;
    server.pledge().raise(newest).await.unwrap();
    let is_admitted = async |identity, oldest: u16, newest: u16| {
        let (mut stream, keys) = (connect(&world).await, world.keys.fingerprints().collect());
        let levels = Levels { oldest: Level(oldest), newest: Level(newest) };
        let hello = Hello { levels, ..hello(Lane::Object, identity, keys) };
        handshake::send(&mut *stream, &hello).await.unwrap();
        let greeting = handshake::receive(&mut *stream).await.unwrap();
        !matches!(greeting, Greeting::Rejected(Rejection::OtherLevels(_)))
    };
    let (peer, client) = (Identity::Server(NodeId(5)), Identity::Guest);
    assert!(is_admitted(peer, newest.0, newest.0 + 1).await);
    assert!(!is_admitted(peer, 0, newest.0 - 1).await);
    assert!(is_admitted(client, 0, oldest.0).await);
    assert!(!is_admitted(client, 0, oldest.0 - 1).await);
    assert!(!is_admitted(client, newest.0 + 1, newest.0 + 2).await);
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_knows_all_but_the_key_gets_nowhere() {
    let world = World::new();
    let _server = world.echo();
    let (mut stream, keys) = (connect(&world).await, world.keys.fingerprints().collect());
    let (lane, identity) = (Lane::Object, Identity::Guest);
    let hello = hello(lane, identity, keys);
    handshake::send(&mut *stream, &hello).await.unwrap();
    let Ok(Greeting::Challenge(_, theirs)) = handshake::receive(&mut *stream).await else {
        panic!()
    };

    handshake::send(&mut *stream, theirs.first_chunk::<32>().unwrap()).await.unwrap();
    assert!(is_thrown_out(stream, &framed(CALL)).await);
    assert_eq!(world.served(), []);
}

#[tokio::test(start_paused = true)]
async fn a_client_can_pose_neither_as_a_server_nor_as_another_session() {
    let world = World::new();
    let _server = world.echo();
    let (own, other) = (Identity::Session(SessionId(1)), Identity::Session(SessionId(2)));
    let secret = Some(world.keys.session_secret(SessionId(1)));

    for (identity, lane, secret) in [
        (Identity::Server(NodeId(5)), Lane::Consensus, None),
        (Identity::Server(NodeId(5)), Lane::Object, None),
        (Identity::Guest, Lane::Consensus, None),
        (own, Lane::Consensus, secret),
        (other, Lane::Object, secret),
        (other, Lane::Object, None),
    ] {
        let stream = pose_as(&world, identity, lane, secret).await;
        assert!(is_thrown_out(stream, &framed(CALL)).await, "{identity:?} was let into {lane:?}");
    }
    assert!(!is_thrown_out(pose_as(&world, own, Lane::Object, secret).await, &framed(CALL)).await);
    assert_eq!(world.served(), [own]);
}

#[tokio::test(start_paused = true)]
async fn a_client_cannot_pose_as_a_server_to_other_clients() {
    let world = World::new();
    let key = world.keys.client().key;
    for victim in [world.guest(VICTIM), world.session(VICTIM), world.server(VICTIM)] {
        let (mut stream, call) = lure(&world, &victim).await;
        let hello = handshake::receive(&mut *stream).await.unwrap();
        let challenge = Challenge { server: NodeId(1), key: key.fingerprint(), nonce: [0; 16] };
        let transcript = Transcript { hello: &hello, challenge, secret: None, binding: None };
        let proof = transcript.proof(End::Acceptor, &key).into();
        handshake::send(&mut *stream, &Greeting::Challenge(challenge, proof)).await.unwrap();

        assert_eq!(call.await.unwrap().unwrap_err().to_string(), DialError::Unproven.to_string());
    }
}

#[tokio::test(start_paused = true)]
async fn a_replayed_handshake_gets_nowhere() {
    let world = World::new();
    let _server = world.echo();
    let (victim, call) = lure(&world, &world.session(VICTIM)).await;
    let (mut recording, (from_victim, to_victim)) = (Vec::new(), tokio::io::split(victim));
    let tapped = tokio_util::io::InspectReader::new(from_victim, |bytes| recording.extend(bytes));
    let (mut tapped, mut server) = (tokio::io::join(tapped, to_victim), connect(&world).await);
    tokio::select! {
        _ = copy_bidirectional(&mut tapped, &mut server) => panic!("the call was cut short"),
        call = call => call.unwrap().unwrap(),
    }
    assert!(recording.ends_with(&framed(CALL)));

    assert!(is_thrown_out(connect(&world).await, &recording).await);
    assert_eq!(world.served().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn nobody_can_sit_inside_tls_or_strip_it_off() {
    let world = World::new();
    let _server = world.echo_as(&Endpoint { requires_tls: true, ..world.server(SERVER) });
    for encrypts_to_victim in [true, false] {
        let (mut victim, call) = lure(&world, &world.session(VICTIM)).await;
        let (hello, mut server) =
            (handshake::receive::<Hello>(&mut *victim).await.unwrap(), connect(&world).await);
        handshake::send(&mut *server, &hello).await.unwrap();
        assert!(matches!(handshake::receive(&mut *server).await, Ok(Greeting::Encrypt)));
        let (mut server, _) = tls::connect(server).await.unwrap();
        if encrypts_to_victim {
            handshake::send(&mut *victim, &Greeting::Encrypt).await.unwrap();
            victim = tls::accept(victim).await.unwrap().0;
        }
        let _ = copy_bidirectional(&mut victim, &mut server).await;

        assert_eq!(call.await.unwrap().unwrap_err().to_string(), DialError::Unproven.to_string());
    }
    assert_eq!(world.served(), []);
}

#[tokio::test(start_paused = true)]
async fn a_malformed_frame_ends_only_its_own_connection() {
    let world = World::new();
    let (_server, honest) = (world.echo(), remote(&world.guest(2)));
    ping(&honest).await.unwrap();

    let (undecodable, oversized) = (framed(&[0xff]), Header { length: 0x7f00_0000, checksum: 0 });
    for frame in [&undecodable[..], &oversized.encode()] {
        assert!(
            is_thrown_out(pose_as(&world, Identity::Guest, Lane::Object, None).await, frame).await
        );
    }
    ping(&honest).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn large_frames_that_never_end_hold_up_others_only_for_a_while() {
    let world = World::new();
    let (_server, honest, mut stalled) = (world.echo(), remote(&world.guest(2)), Vec::new());
    for _ in 0..30 {
        let mut stream = pose_as(&world, Identity::Guest, Lane::Object, None).await;
        let header = Header { length: MAX_FRAME_BYTES as u32, checksum: 0 };
        stream.write_all(&header.encode()).await.unwrap();
        stalled.push(stream);
    }
    sleep(Duration::from_millis(10)).await;

    let call = honest.call(&Duration::ZERO, vec![0; 1 << 20].into());
    tokio::time::timeout(Duration::from_secs(10), call).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn floods_of_garbage_and_idle_connections_displace_nobody() {
    let world = World::new();
    let (_server, established, mut flood) = (world.echo(), remote(&world.session(2)), Vec::new());
    let slow_call =
        tokio::spawn(async move { established.call(&Duration::from_secs(30), Bytes::new()).await });

    for round in 0..50 * CONNECTION_LIMIT {
        let mut stream = connect(&world).await;
        if round % 2 == 0 {
            stream.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        }
        flood.push(stream);
        if round % 500 == 0 {
            ping(&remote(&world.session(3))).await.unwrap();
        }
    }
    slow_call.await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn revoking_a_key_shuts_out_those_who_were_not_given_the_next() {
    let (world, dir) = (World::new(), tempfile::tempdir().unwrap());
    let (server_file, client_file) = (dir.path().join("server"), dir.path().join("client"));
    let following = |host, keys, file: &std::path::Path| {
        Endpoint::new(world.env(host), CLUSTER, Keyring::new(keys, Some(file.into())))
    };
    let mut keys = world.keys.clone();
    keys.save(&server_file).unwrap();
    let _server =
        world.echo_as(&following(SERVER, Keys::Server(NodeId(1), keys.clone()), &server_file));
    let trusted = remote(&following(2, Keys::Client(keys.client()), &client_file));
    let thief = remote(&world.guest(ATTACKER));
    let held_open = pose_as(&world, Identity::Guest, Lane::Object, None).await;

    assert!(keys.rotate());
    let ahead_of_the_server = Endpoint::server(world.env(3), CLUSTER, NodeId(3), keys.clone());
    ping(&remote(&ahead_of_the_server)).await.unwrap();
    keys.save(&server_file).unwrap();
    keys.client().save(&client_file).unwrap();
    sleep(Duration::from_secs(2)).await;
    ping(&trusted).await.unwrap();
    ping(&thief).await.unwrap();

    keys.revoke_old();
    keys.save(&server_file).unwrap();
    sleep(Duration::from_secs(2)).await;
    ping(&trusted).await.unwrap();
    assert!(ping(&thief).await.unwrap_err().to_string().contains("revoked"));
    assert!(is_thrown_out(held_open, &framed(CALL)).await);
}
