//! A mount that reaches its metadata servers through a proxy, which delays all that passes.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::sync::{Arc, Mutex, RwLock, RwLockWriteGuard, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use shoal_testkit::{Role, TestCluster, run};

use crate::posix::{Daemon, fixture, remount_by};

/// In the place of the cluster's first mount.
pub struct FarMount {
    link: Arc<Link>,
    metrics: SocketAddr,
    _daemon: Daemon,
}

#[derive(Default)]
struct Link {
    round_trip: Mutex<Duration>,
    /// Nothing passes while this is locked for writing.
    gate: RwLock<()>,
}

impl FarMount {
    pub fn new(cluster: &TestCluster) -> Self {
        let (link, library) = (Arc::<Link>::default(), cluster.scratch("far.so"));
        let source = fixture("crowds/far.c");
        run(Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]));
        let servers = cluster.names(Role::Meta).into_iter().map(|it| cluster.node(it).address);
        let ports = Vec::from_iter(servers.map(|server| {
            (format!("FAR_{}_{}", server.ip(), server.port()), proxy(&link, server).to_string())
        }));
        let node = cluster.node("mount0");
        let _daemon = remount_by(cluster, "rw", |plain| {
            // Only the node's own configuration has it serve metrics.
            let (mut mount, shared) = (Command::new(plain.get_program()), cluster.config());
            mount.args(
                plain.get_args().map(|it| if it == shared { node.config.as_ref() } else { it }),
            );
            mount.env("LD_PRELOAD", library).envs(ports).spawn()
        });
        Self { link, metrics: (node.address.ip(), node.address.port() + 1).into(), _daemon }
    }

    pub fn set_round_trip(&self, time: Duration) {
        *self.link.round_trip.lock().unwrap() = time;
    }

    /// Nothing passes until the result is dropped.
    pub fn hold(&self) -> RwLockWriteGuard<'_, ()> {
        self.link.gate.write().unwrap()
    }

    pub fn early_creates(&self) -> u64 {
        let mut socket = TcpStream::connect(self.metrics).unwrap();
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        let page = io::read_to_string(socket).unwrap();
        let count = page.lines().find_map(|it| it.strip_prefix("shoal_early_creates_total "));
        count.map_or(0, |it| it.parse().unwrap())
    }
}

/// Returns its port.
fn proxy(link: &Arc<Link>, server: SocketAddr) -> u16 {
    let (listener, link) = (TcpListener::bind((server.ip(), 0)).unwrap(), link.clone());
    let port = listener.local_addr().unwrap().port();
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(server) else { continue };
            pass_on(link.clone(), near.try_clone().unwrap(), far.try_clone().unwrap());
            pass_on(link.clone(), far, near);
        }
    });
    port
}

fn pass_on(link: Arc<Link>, mut from: TcpStream, mut to: TcpStream) {
    let ((send, in_flight), sender) = (mpsc::channel(), link.clone());
    thread::spawn(move || {
        let mut bytes = vec![0; 1 << 20];
        while let Ok(length @ 1..) = from.read(&mut bytes) {
            let due = Instant::now() + *sender.round_trip.lock().unwrap() / 2;
            let _unless_closed = send.send((due, bytes[..length].to_vec()));
        }
    });
    thread::spawn(move || {
        to.set_nodelay(true)?;
        for (due, bytes) in in_flight {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            drop(link.gate.read().unwrap());
            to.write_all(&bytes)?;
        }
        to.shutdown(Shutdown::Write)
    });
}
