//! Datagrams beside a session's connection, on real sockets.

use std::net::UdpSocket;

use super::*;

/// Both ends of one connection, and what has come to each as a datagram.
struct Ends {
    outboxes: [Outbox; 2],
    arrivals: [mpsc::UnboundedReceiver<(Identity, u32)>; 2],
    server: SocketAddr,
    _tasks: tokio::task::JoinSet<()>,
    _listener: Listener,
}

const SESSION: SessionId = SessionId(5);
const CLIENT_END: usize = 0;
const SERVER_END: usize = 1;

impl Ends {
    async fn connect(requires_tls: bool) -> Self {
        let (env, keys) = (Env::system(None), ServerKeys::from_seed(1));
        let server = Endpoint::server(env.clone(), CLUSTER, NodeId(1), keys.clone());
        let server = Endpoint { requires_tls, ..server };
        let (listener, exchange) = loop {
            let [_, a, b, c] = env.draw();
            let address = ([127, a | 1, b, c | 1], 7000).into();
            if let (Ok(one), Some(other)) =
                (server.listen(address), Exchange::listen(&env, address))
            {
                break (one, other);
            }
        };
        let (mut tasks, (accepted, mut acceptances)) =
            (tokio::task::JoinSet::new(), mpsc::channel(1));
        tasks.spawn(listener.open(Lane::Session).each(move |connection| {
            let accepted = accepted.clone();
            async move { accepted.send(connection).await.or(Err(Closed::Dismissed)) }
        }));
        let client = Endpoint::guest(env.clone(), CLUSTER, keys.client());
        let client = client.with_session(SESSION, keys.session_secret(SESSION));
        let (target, outbox) = (Target::any(listener.address().to_string()), Outbox::new(1000));
        let dialled = client.dial(&target, Lane::Session, &outbox, Duration::from_secs(60)).await;
        let connections = [dialled.unwrap(), acceptances.recv().await.unwrap()];
        let outboxes = connections.each_ref().map(|it| it.outbox().clone());
        let exchanges = [Exchange::beside(&env, &outbox).ok(), Some(exchange)];
        let arrivals = [CLIENT_END, SERVER_END].map(|end| {
            let (arrived, arrivals) = mpsc::unbounded_channel();
            if let Some(exchange) = exchanges[end].clone() {
                exchange.adopt(&outboxes[end]);
                let take = move |peer, frame: Frame| {
                    arrived.send((peer, frame.open().unwrap().0)).unwrap();
                };
                tasks.spawn(async move { exchange.receive(take).await });
            }
            arrivals
        });
        tasks.spawn(async move {
            let _kept_open = connections;
            std::future::pending().await
        });
        Self { outboxes, arrivals, server: listener.address(), _tasks: tasks, _listener: listener }
    }

    async fn ask_once_trusted(&self, number: u32) {
        while !self.outboxes[CLIENT_END].send_datagram(&number, &[]) {
            sleep(Duration::from_millis(5)).await;
        }
    }
}

#[tokio::test]
async fn datagrams_go_only_once_a_probe_is_echoed_and_only_if_they_fit_a_packet() {
    let mut ends = Ends::connect(false).await;
    let [client, server] = ends.outboxes.clone();
    assert!(!server.send_datagram(&0u32, &[]), "it does not know where to");
    assert!(!client.send_datagram(&0u32, &[]), "nothing has been echoed");
    ends.ask_once_trusted(1).await;
    assert_eq!(ends.arrivals[SERVER_END].recv().await, Some((Identity::Session(SESSION), 1)));
    assert!(!server.send_datagram(&0u32, &[0; 8899]));
    assert!(server.send_datagram(&2u32, &[0; 1200]));
    assert_eq!(ends.arrivals[CLIENT_END].recv().await, Some((Identity::Server(NodeId(1)), 2)));

    client.distrust_datagrams();
    assert!(!client.send_datagram(&0u32, &[]));
    ends.ask_once_trusted(3).await;
    assert_eq!(ends.arrivals[SERVER_END].recv().await, Some((Identity::Session(SESSION), 3)));
}

#[tokio::test]
async fn a_changed_or_reflected_datagram_is_dropped_and_a_replay_draws_no_answer_away() {
    let mut ends = Ends::connect(false).await;
    ends.ask_once_trusted(1).await;
    ends.arrivals[SERVER_END].recv().await;
    let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
    let overhear = |end: usize, number: u32| {
        let track = ends.outboxes[end].track().unwrap();
        let before = track.redirect(stranger.local_addr().unwrap());
        assert!(ends.outboxes[end].send_datagram(&number, &[]));
        track.redirect(before);
        let mut datagram = vec![0; 100];
        let length = stranger.recv(&mut datagram).unwrap();
        datagram[..length].to_vec()
    };
    let (question, answer) = (overhear(CLIENT_END, 2), overhear(SERVER_END, 9));
    ends.ask_once_trusted(3).await;
    assert_eq!(ends.arrivals[SERVER_END].recv().await.unwrap().1, 3);

    for place in 0..question.len() {
        let mut changed = question.clone();
        changed[place] ^= 1;
        stranger.send_to(&changed, ends.server).unwrap();
        stranger.send_to(&question[..place], ends.server).unwrap();
    }
    stranger.send_to(&answer, ends.server).unwrap();
    stranger.send_to(&question, ends.server).unwrap();
    assert_eq!(ends.arrivals[SERVER_END].recv().await.unwrap().1, 2);
    assert!(ends.outboxes[SERVER_END].send_datagram(&4u32, &[]));
    assert_eq!(ends.arrivals[CLIENT_END].recv().await.unwrap().1, 4);
    assert!(ends.arrivals[SERVER_END].is_empty());
}

#[tokio::test]
async fn an_encrypted_connection_has_no_datagrams() {
    let ends = Ends::connect(true).await;
    assert!(ends.outboxes.iter().all(|it| it.track().is_none()));
}
