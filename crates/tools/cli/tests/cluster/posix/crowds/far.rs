//! A mount that reaches its metadata servers through a proxy, which delays all that passes.

use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, RwLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use shoal_testkit::{Role, TestCluster, run};

use crate::posix::{Daemon, fixture, remount_by};

/// Work that passes from thread to thread can slip through one look.
const CALM_LOOKS: u32 = 3;
const LOOK_PERIOD: Duration = Duration::from_millis(2);
/// For a machine that is never calm.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// In the place of the cluster's first mount.
pub struct FarMount {
    link: Arc<Link>,
    metrics: SocketAddr,
    daemon: Daemon,
    /// Its byte numbers the spell in which the mount's clocks crawl, or is zero.
    spell: File,
    spells: AtomicU8,
}

#[derive(Default)]
struct Link {
    round_trip: Mutex<Duration>,
    /// For requests, and for replies.
    ways: [Way; 2],
}

#[derive(Default)]
struct Way {
    /// Nothing passes while this is locked for writing.
    gate: RwLock<()>,
    /// How many pieces have come to the proxy, and how many of those have gone on or been dropped.
    come: AtomicU64,
    gone: AtomicU64,
}

/// A piece that is in the proxy.
struct Passing(Arc<Link>, usize);

impl Drop for Passing {
    fn drop(&mut self) {
        self.0.ways[self.1].gone.fetch_add(1, SeqCst);
    }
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
        let (node, spell_path) = (cluster.node("mount0"), cluster.scratch("spell"));
        let spell = File::create(&spell_path).unwrap();
        spell.set_len(1).unwrap();
        let daemon = remount_by(cluster, "rw", |plain| {
            // Only the node's own configuration has it serve metrics.
            let (mut mount, shared) = (Command::new(plain.get_program()), cluster.config());
            mount.args(
                plain.get_args().map(|it| if it == shared { node.config.as_ref() } else { it }),
            );
            mount.env("LD_PRELOAD", library).env("FAR_SPELL", spell_path).envs(ports).spawn()
        });
        let metrics = (node.address.ip(), node.address.port() + 1).into();
        Self { link, metrics, daemon, spell, spells: AtomicU8::new(1) }
    }

    /// During `work` the mount's clocks run a hundred times slower. So no lease lapses while the proxy holds the
    /// mount up, or while a slow machine does. No other mount may change anything meanwhile.
    pub fn with_slow_clocks<T>(&self, work: impl FnOnce() -> T) -> T {
        self.spell.write_all_at(&[self.spells.fetch_add(1, SeqCst)], 0).unwrap();
        let outcome = work();
        self.spell.write_all_at(&[0], 0).unwrap();
        outcome
    }

    pub fn set_round_trip(&self, time: Duration) {
        *self.link.round_trip.lock().unwrap() = time;
    }

    /// Nothing passes until the result is dropped.
    pub fn hold(&self) -> impl Sized {
        self.link.ways.each_ref().map(|it| it.gate.write().unwrap())
    }

    /// Calls `start`, and counts the round trips until `is_over`. Requests and replies pass by turns, each time that
    /// their senders are asleep, with the callers that `start` has named. So a slow thread or disk adds nothing, and a
    /// wait that ends too early can only count too many.
    pub fn count_trips(
        &self,
        cluster: &TestCluster,
        start: impl FnOnce() -> Vec<PathBuf>,
        is_over: impl Fn() -> bool,
    ) -> u32 {
        let others = cluster.names(Role::Meta).into_iter().chain(["mount1"]);
        let others = others.filter_map(|it| cluster.local().pid(cluster.node(it)));
        let others = Vec::from_iter(others.flat_map(threads));
        let ways = &self.link.ways;
        let mut shut = ways.each_ref().map(|it| Some(it.gate.write().unwrap()));
        let callers = start();
        let is_node_busy = || {
            let mut all = threads(self.daemon.0.id()).chain(callers.iter().cloned());
            all.any(|it| is_in_state(&it, "R"))
        };
        // A server's thread may also wait for its disk.
        let are_others_busy = || others.iter().any(|it| is_in_state(it, "RD"));
        let senders: [&dyn Fn() -> bool; 2] = [&is_node_busy, &are_others_busy];
        let mut trips = 0;
        loop {
            let mut has_passed = false;
            for ((way, shut), is_busy) in ways.iter().zip(&mut shut).zip(senders) {
                await_calm(is_busy);
                if is_over() {
                    return trips;
                }
                let come = way.come.load(SeqCst);
                has_passed = way.gone.load(SeqCst) < come;
                // What came through an idle gate just now would not be counted.
                if !has_passed {
                    continue;
                }
                *shut = None;
                while way.gone.load(SeqCst) < come {
                    thread::sleep(LOOK_PERIOD / 10);
                }
                *shut = Some(way.gate.write().unwrap());
            }
            trips += u32::from(has_passed);
        }
    }

    pub fn early_creates(&self) -> u64 {
        let mut socket = TcpStream::connect(self.metrics).unwrap();
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        let page = io::read_to_string(socket).unwrap();
        let count = page.lines().find_map(|it| it.strip_prefix("shoal_early_creates_total "));
        count.map_or(0, |it| it.parse().unwrap())
    }
}

fn threads(process: impl Display) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(format!("/proc/{process}/task")).unwrap().flatten().map(|it| it.path())
}

fn is_in_state(thread: &Path, states: &str) -> bool {
    let stat = fs::read_to_string(thread.join("stat")).unwrap_or_default();
    stat.rsplit_once(") ").is_some_and(|(_, rest)| states.contains(&rest[..1]))
}

fn await_calm(is_busy: impl Fn() -> bool) {
    let (began, mut calm_looks) = (Instant::now(), 0);
    while calm_looks < CALM_LOOKS && began.elapsed() < LONGEST_WAIT {
        thread::sleep(LOOK_PERIOD);
        calm_looks = if is_busy() { 0 } else { calm_looks + 1 };
    }
}

/// Returns its port.
fn proxy(link: &Arc<Link>, server: SocketAddr) -> u16 {
    let (listener, link) = (TcpListener::bind((server.ip(), 0)).unwrap(), link.clone());
    let port = listener.local_addr().unwrap().port();
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(server) else { continue };
            pass_on(link.clone(), 0, near.try_clone().unwrap(), far.try_clone().unwrap());
            pass_on(link.clone(), 1, far, near);
        }
    });
    port
}

fn pass_on(link: Arc<Link>, way: usize, mut from: TcpStream, mut to: TcpStream) {
    let ((send, in_flight), sender) = (mpsc::channel(), link.clone());
    thread::spawn(move || {
        let mut bytes = vec![0; 1 << 20];
        while let Ok(length @ 1..) = from.read(&mut bytes) {
            let due = Instant::now() + *sender.round_trip.lock().unwrap() / 2;
            sender.ways[way].come.fetch_add(1, SeqCst);
            let piece = (due, bytes[..length].to_vec(), Passing(sender.clone(), way));
            let _unless_closed = send.send(piece);
        }
    });
    thread::spawn(move || {
        to.set_nodelay(true)?;
        for (due, bytes, _passing) in in_flight {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            drop(link.ways[way].gate.read().unwrap());
            to.write_all(&bytes)?;
        }
        to.shutdown(Shutdown::Write)
    });
}
