//! Measures one object server, a process of its own with no cluster around it: how fast it stores
//! fragments and at what cost, and how soon and in how much memory it serves them after a kill.
//!
//! ```sh
//! cargo run --release -p shoal-object --example one_server -- DIR --fragments 8192 --bytes 1048576
//! ```

use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};
use std::{env, fs};

use anyhow::{Context, ensure};
use bytes::Bytes;
use clap::Parser;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use shoal_config::{ClusterId, Member, NodeConfig, Roster, ServerKeys};
use shoal_proto::data::{Object, ObjectId, Placement, PlacementGroupId};
use shoal_proto::map::Role;
use shoal_proto::object::{Answer, Part, Reply, Request};
use shoal_proto::{Capability, CapabilityKey, FileId, NodeId, Rights, SessionId};
use shoal_rpc::{Endpoint, Lane, Remote, Target};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ADDRESS: &str = "127.0.77.1:7003";
const SESSION: SessionId = SessionId(1000);
/// Set for the child that is the server, to its configuration.
const SERVER_VARIABLE: &str = "ONE_SERVER_CONFIG";
const CONNECTIONS: u64 = 16;
/// How many fragments are read back after the restart.
const SAMPLES: u64 = 2000;

#[derive(Parser)]
struct Args {
    /// A folder on the disk to be measured. It must not exist, and is removed at the end.
    dir: PathBuf,
    #[arg(long)]
    fragments: u64,
    /// The size of each.
    #[arg(long)]
    bytes: u32,
    /// Begins with an index of this many fragments of 1 MiB, whose log files are empty.
    #[arg(long, default_value_t = 0)]
    phantoms: usize,
    /// How many puts each of the 16 connections has under way.
    #[arg(long, default_value_t = 8)]
    depth: usize,
    /// Empties this machine's page cache before the restart.
    #[arg(long)]
    cold: bool,
}

fn main() -> anyhow::Result<()> {
    if let Some(config) = env::var_os(SERVER_VARIABLE) {
        return Ok(shoal_object::run(&NodeConfig::load(config.as_ref())?)?);
    }
    let args = Args::parse();
    fs::create_dir(&args.dir)?;
    let measured = tokio::runtime::Runtime::new()?.block_on(measure(&args));
    fs::remove_dir_all(&args.dir)?;
    measured
}

async fn measure(args: &Args) -> anyhow::Result<()> {
    let path = args.dir.canonicalize()?.join("server.toml");
    let config = configure(&path)?;
    let load = Load::new(&config, args.bytes)?;
    if args.phantoms > 0 {
        let parts = (0..args.phantoms).map(|number| part(args.fragments + number as u64, 1 << 20));
        shoal_object::fill_with_phantoms(&config, parts).await?;
    }

    let server = Server::start(&path, &load).await?;
    // A server takes no fragment until its first heartbeat has found the managers away.
    let (began, first) = (Instant::now(), load.connect());
    while let Err(error) = load.put(&first, 0).await {
        ensure!(began.elapsed() < Duration::from_secs(30), error);
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let (began, cpu_before) = (Instant::now(), server.cpu_seconds()?);
    let writers = (0..CONNECTIONS).map(|first| {
        let (load, remote, &Args { fragments, depth, .. }) = (load.clone(), load.connect(), args);
        tokio::spawn(async move {
            let numbers = stream::iter((first..fragments).step_by(CONNECTIONS as usize)).map(Ok);
            numbers.try_for_each_concurrent(depth, |number| load.put(&remote, number)).await
        })
    });
    try_join_all(writers).await?.into_iter().collect::<anyhow::Result<()>>()?;
    let (seconds, cpu) = (began.elapsed().as_secs_f64(), server.cpu_seconds()? - cpu_before);
    let gigabytes = args.fragments as f64 * f64::from(args.bytes) / 1e9;
    println!(
        "stored {:.3} GB/s, {:.0} fragments/s, {:.3} CPU-s/GB, at most {} MiB",
        gigabytes / seconds,
        args.fragments as f64 / seconds,
        cpu / gigabytes,
        server.peak_mib()?
    );

    let (began, cpu_before) = (Instant::now(), server.cpu_seconds()?);
    let readers = (0..CONNECTIONS).map(|first| {
        let (load, remote, &Args { fragments, depth, .. }) = (load.clone(), load.connect(), args);
        tokio::spawn(async move {
            let numbers = stream::iter((first..fragments).step_by(CONNECTIONS as usize)).map(Ok);
            numbers.try_for_each_concurrent(depth, |number| load.check(&remote, number)).await
        })
    });
    try_join_all(readers).await?.into_iter().collect::<anyhow::Result<()>>()?;
    let (seconds, cpu) = (began.elapsed().as_secs_f64(), server.cpu_seconds()? - cpu_before);
    println!("read {:.3} GB/s, {:.3} CPU-s/GB", gigabytes / seconds, cpu / gigabytes);

    drop(server);
    if args.cold {
        rustix::fs::sync();
        fs::write("/proc/sys/vm/drop_caches", "3")?;
    }
    let (began, remote) = (Instant::now(), load.connect());
    let server = Server::start(&path, &load).await?;
    load.check(&remote, args.fragments - 1).await?;
    let seconds = began.elapsed().as_secs_f64();
    for _ in 0..SAMPLES {
        load.check(&remote, fastrand::u64(..args.fragments)).await?;
    }
    println!("served {seconds:.2} s after a kill, in at most {} MiB", server.peak_mib()?);
    Ok(())
}

fn configure(path: &Path) -> anyhow::Result<NodeConfig> {
    let member = |id, role, address: &str| {
        let (name, address) = (format!("{role}"), address.into());
        Member { id: NodeId(id), domain: name.clone(), name, role, address }
    };
    // Nobody answers there.
    let founders = vec![member(0, Role::Manager, "127.0.77.1:1")];
    let roster = Roster { cluster: ClusterId::generate(), founders, replicas: Default::default() };
    let (data, keys) = (path.with_file_name("data"), path.with_file_name("server.key"));
    ServerKeys::generate().save(&keys)?;
    let config = roster.node(member(1, Role::Object, ADDRESS), ADDRESS.parse()?, data, keys);
    config.save(path)?;
    Ok(config)
}

/// As in a large cluster, the files are on 64 shards and the objects in 24 groups.
fn part(number: u64, len: u32) -> Part {
    let file = FileId((number % 64) << 48 | (1 + number / 64));
    let placement =
        Placement { group: PlacementGroupId((number / 64 % 24) as u32), positions: 1, needed: 1 };
    let id = ObjectId { file, session: SESSION, serial: number };
    Part { object: Object { id, len, placement, members: 0 }, index: 0 }
}

/// Killed when dropped.
struct Server(Child);

impl Server {
    /// Returns once it answers.
    async fn start(config: &Path, load: &Load) -> anyhow::Result<Self> {
        let mut server =
            Self(Command::new(env::current_exe()?).env(SERVER_VARIABLE, config).spawn()?);
        while load.connect().call(&Request::Ping, Bytes::new()).await.is_err() {
            ensure!(server.0.try_wait()?.is_none(), "the server has stopped");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        Ok(server)
    }

    fn process(&self) -> anyhow::Result<procfs::process::Process> {
        Ok(procfs::process::Process::new(self.0.id().try_into()?)?)
    }

    fn cpu_seconds(&self) -> anyhow::Result<f64> {
        let stat = self.process()?.stat()?;
        Ok((stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64)
    }

    fn peak_mib(&self) -> anyhow::Result<u64> {
        Ok(self.process()?.status()?.vmhwm.context("the server has stopped")? >> 10)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A client's session, and the fragments that it writes.
#[derive(Clone)]
struct Load {
    endpoint: Endpoint,
    key: CapabilityKey,
    contents: Bytes,
}

impl Load {
    fn new(config: &NodeConfig, bytes: u32) -> anyhow::Result<Self> {
        let keys = config.keys()?;
        Ok(Self {
            endpoint: Endpoint::for_node(config)?
                .with_session(SESSION, keys.session_secret(SESSION)),
            key: keys.capability_key(),
            contents: (0..bytes).map(|_| fastrand::u8(..)).collect(),
        })
    }

    fn connect(&self) -> Remote<Request, Reply> {
        Remote::new(&self.endpoint, Target::any(ADDRESS), Lane::Object)
    }

    fn part(&self, number: u64) -> (Part, Option<Capability>) {
        let part = part(number, self.contents.len() as u32);
        (part, Some(self.key.issue(SESSION, part.object.id.file, Rights::WRITE)))
    }

    async fn put(&self, server: &Remote<Request, Reply>, number: u64) -> anyhow::Result<()> {
        let (part, capability) = self.part(number);
        let sums = shoal_erasure::encode(&part.object, &self.contents, &[]).remove(0).sums;
        let put = Request::Put { capability, epoch: 1, part, sums };
        ensure!(server.call(&put, self.contents.clone()).await?.0? == Answer::Done);
        Ok(())
    }

    async fn check(&self, server: &Remote<Request, Reply>, number: u64) -> anyhow::Result<()> {
        let (part, capability) = self.part(number);
        let get = Request::Read { capability, part, blocks: 0..part.object.blocks() };
        let (reply, bytes) = server.call(&get, Bytes::new()).await?;
        ensure!(reply.is_ok() && bytes == self.contents, "fragment {number}: {reply:?}");
        Ok(())
    }
}
