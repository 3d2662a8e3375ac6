//! Running servers, given bytes where they expect a peer or their own files.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shoal_config::{ClusterId, NodeConfig, ServerKeys};
use shoal_object::{Disk, MemoryDisk};
use shoal_proto::meta::Refusal;
use shoal_proto::relay::{FromRelay, ToRelay};
use shoal_proto::timeouts::CONNECTION_TIMEOUT;
use shoal_proto::{NodeId, SessionId, ShardId, Term};
use shoal_relay::{Inbound, Outbound, Relay, Shards};
use shoal_rpc::{Endpoint, Env, Lane, Outbox, Stream, Target};
use tokio::io::{AsyncWriteExt, copy_bidirectional};
use tokio::time::{sleep, timeout};

const SERVER: &str = "127.0.0.1:1";
const TAP: &str = "127.0.0.1:2";
const MOMENT: Duration = Duration::from_millis(5);

struct NoShards;

impl Shards for NoShards {
    fn deliver(&self, _: ShardId, _: Inbound) -> Result<(), Refusal> {
        Err(Refusal::Overloaded)
    }
}

fn simulate(test: impl AsyncFnOnce(Endpoint)) {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.expect("it needs no resources").block_on(async {
        let (env, keys) = (Env::in_memory(0), ServerKeys::from_seed(0));
        test(Endpoint::server(env, ClusterId::default(), NodeId(1), keys)).await;
    });
}

fn address(text: &str) -> SocketAddr {
    text.parse().expect("it is a constant")
}

/// A metadata server's port, before and after the handshake on each of a relay's lanes. Whatever
/// it is sent, it goes on to answer an honest session.
pub fn port(input: &[u8]) {
    let [door, shape, input @ ..] = input else { return };
    simulate(async |server| {
        let listener = server.listen(address(SERVER)).expect("the port is free");
        let relay = Relay::start(&server, &listener, Arc::new(NoShards), 1 << 20, 0);
        relay.dispatch(ShardId(0), [Outbound::Leading(Term(1))]);
        let keys = server.server_keys().expect("it is a server");
        let session = |id| server.with_session(SessionId(id), keys.session_secret(SessionId(id)));
        let peer =
            Endpoint::server(server.env().clone(), ClusterId::default(), NodeId(2), keys.clone());

        let mut stream = server.env().net().connect(SERVER).await.expect("it listens");
        let mut bytes = Vec::new();
        match door % 5 {
            0 => bytes.extend(shoal_rpc::lead_in()),
            1 => introduce(&mut stream, &session(1), Lane::Session).await,
            2 => introduce(&mut stream, &peer, Lane::Control).await,
            3 => introduce(&mut stream, &peer, Lane::Forward).await,
            _ => {}
        }
        if door % 5 == 0 || shape % 4 == 0 {
            bytes.extend(input);
        } else {
            for frame in input.chunks(usize::from(*shape)) {
                // Most of them are then of a kind that exists.
                bytes.extend(shoal_rpc::framed(&[&[frame[0] % 7], &frame[1..]].concat()));
            }
        }
        for piece in bytes.chunks(usize::from(*door) + 1) {
            let _ = stream.write_all(piece).await;
            tokio::task::yield_now().await;
        }
        sleep(Duration::from_secs(1)).await;
        expect_service(&session(2)).await;
    });
}

/// Has `party` shake hands over `stream`, and then takes the stream from it.
async fn introduce(stream: &mut Box<dyn Stream>, party: &Endpoint, lane: Lane) {
    let mut tap = party.env().net().listen(address(TAP)).expect("the port is free");
    let (target, outbox) = (Target::any(TAP), Outbox::new(1));
    let pass_on = async {
        let mut tapped = tap.accept().await.expect("it was dialled");
        let _ = timeout(MOMENT, copy_bidirectional(&mut tapped, stream)).await;
    };
    let (connection, ()) =
        tokio::join!(party.dial(&target, lane, &outbox, CONNECTION_TIMEOUT), pass_on);
    connection.expect("the party is honest");
}

async fn expect_service(session: &Endpoint) {
    let (target, outbox) = (Target::any(SERVER), Outbox::new(1));
    let heartbeat = ToRelay::Heartbeat { epoch: 0, sent: Default::default() };
    outbox.send(&heartbeat, &Bytes::new()).expect("there is room");
    let mut connection = session
        .dial(&target, Lane::Session, &outbox, CONNECTION_TIMEOUT)
        .await
        .expect("it still listens");
    let answer =
        connection.receive().await.expect("it still answers").next().map(|frame| frame.open());
    assert!(matches!(answer, Some(Ok((FromRelay::Heartbeat { .. }, _)))));
}

/// An object server starts on a segment file that holds anything, and on the same again after what
/// it made of it the first time.
pub fn object_disk(input: &[u8]) {
    let config = format!(
        "cluster = '{}'\nid = 1\nname = ''\nrole = 'object'\nlisten = '{SERVER}'\ndata_dir = ''\n\
         domain = ''\nkey_file = ''\nmanagers = ['{TAP}']",
        ClusterId::default()
    );
    let config: NodeConfig = toml::from_str(&config).expect("it is a constant");
    let disk = Arc::new(MemoryDisk::new(1 << 30));
    let start = || {
        simulate(async |server| {
            let ended = timeout(MOMENT, shoal_object::serve(server, &config, disk.clone())).await;
            assert!(ended.is_err(), "{ended:?}");
        });
    };
    start();
    let segment = disk.create("0000000001-0000000000000000.segment").expect("there is room");
    // Labels are looked for at the starts of pages, and at the end of the file.
    for (page, piece) in (0..).zip(input.chunks(128)) {
        let (head, tail) = piece.split_at(piece.len() / 2);
        let bytes = [head, &vec![0; 4096 - piece.len()], tail].concat();
        segment.write(page * 4096, &[bytes.into()]).expect("there is room");
    }
    start();
    start();
}
