//! The servers and clients of one run.

use std::collections::BTreeMap;
use std::path::PathBuf;

use shoal_backup::Operator;
use shoal_client::{Client, Options};
use shoal_config::{ClusterId, Member, NodeConfig, Roster, RoutePolicy, ServerKeys};
use shoal_proto::level::Level;
use shoal_proto::manager::{Request, Verb};
use shoal_proto::map::Role;
use shoal_proto::pool::PoolName;
use shoal_proto::{NodeId, ReplicaCount};
use shoal_rpc::Endpoint;
use shoal_session::Managers;

use crate::job::{Habit, Job};
use crate::server::{self, Drive, Strain};
use crate::shared_files::SharedFiles;
use crate::workload::{SMALL_BLOCK_BYTES, Workload};
use crate::world::{Host, Millis, World};

pub struct Cluster {
    pub world: World,
    pub workload: Workload,
    pub servers: BTreeMap<Host, Server>,
    /// The job's are among them.
    pub clients: Vec<Host>,
    pub job: Option<Job>,
    shared_files: Option<SharedFiles>,
    /// How long a healthy disk takes to sync.
    pub sync_time: Millis,
    /// For the clients that start from now on.
    pub inline_bytes: usize,
    /// For the servers that start from now on. The others have a failure domain each.
    pub domains: BTreeMap<Host, String>,
    /// Whether a server that gets another drive keeps its host's mark. If not, the whole machine is swapped.
    pub keeps_marks: bool,
    pub pools: BTreeMap<Host, PoolName>,
    /// For the managers that start from now on, if they form the cluster.
    pub first_level: Option<Level>,
    strain: Option<Strain>,
    pub roster: Roster,
    keys: ServerKeys,
    shards_per_server: u16,
}

pub struct Server {
    pub role: Role,
    pub drive: Drive,
}

impl Cluster {
    /// Starts the servers, in numbers that follow from the seed.
    pub fn boot(seed: u64) -> Self {
        Self::boot_in(seed, &[])
    }

    /// With an object server in each of these failure domains, unless there are none.
    pub fn boot_in(seed: u64, domains: &[String]) -> Self {
        Self::boot_with(seed, domains, None)
    }

    /// With so many metadata servers, if their count is not left to the seed.
    pub fn boot_with(seed: u64, domains: &[String], metas: Option<usize>) -> Self {
        let mut world = World::new(seed);
        let rng = &mut world.rng.fork();
        let (mut servers, mut founders) = (BTreeMap::new(), Vec::new());
        let objects = if crate::PACK_SEEDS.contains(&seed) { 3..=11 } else { 3..=6 };
        let has_five_metas = crate::FIVE_REPLICA_SEEDS.contains(&seed)
            || (crate::FIRST_SLOW_SEED_OF_FIVE..crate::SLOW_SEEDS.end).contains(&seed);
        let replicas = match has_five_metas && (seed < crate::FIRST_SEED_TO_RECOUNT || rng.bool()) {
            true => ReplicaCount::Five,
            false => ReplicaCount::Three,
        };
        let counts = [
            (Role::Manager, replicas.get()),
            (Role::Meta, metas.unwrap_or(rng.usize(if has_five_metas { 5..=7 } else { 3..=4 }))),
            (Role::Object, if domains.is_empty() { rng.usize(objects) } else { domains.len() }),
        ];
        for (role, count) in counts {
            for number in 0..count {
                let host = world.add_host(format!("{role:?}{number}").to_lowercase());
                founders.push(member(&world, host, role));
                servers.insert(host, Server { role, drive: Drive::empty() });
            }
        }
        let objects = servers.iter().filter(|(_, it)| it.role == Role::Object).map(|it| *it.0);
        let domains = BTreeMap::from_iter(objects.zip(domains.iter().cloned()));
        for founder in &mut founders {
            let domain = domains.iter().find(|(host, _)| world.name(**host) == founder.name);
            founder.domain = domain.map_or(&founder.name, |it| it.1).clone();
        }
        let mut cluster = Self {
            workload: Workload::new(rng, world.stopwatch(), crate::LENDING_SEEDS.contains(&seed)),
            clients: (0..3).map(|number| world.add_host(format!("client{number}"))).collect(),
            job: None,
            shared_files: None,
            world,
            servers,
            sync_time: [1, 1, 5, 20][rng.usize(..4)],
            // One small block lives with the inode, and more go to the object servers.
            inline_bytes: SMALL_BLOCK_BYTES,
            domains,
            pools: BTreeMap::new(),
            first_level: None,
            keeps_marks: crate::slips::keeps_marks(seed),
            roster: Roster { cluster: ClusterId(rng.u128(..).to_le_bytes()), founders, replicas },
            keys: ServerKeys::from_seed(seed),
            shards_per_server: if rng.u8(..4) == 0 || crate::WIDENING_SEEDS.contains(&seed) {
                2
            } else {
                1
            },
            strain: match seed {
                _ if crate::WIDENING_SEEDS.contains(&seed) => Some(Strain::draw_for_widening(rng)),
                _ if crate::SLOW_SEEDS.contains(&seed) => Some(Strain::draw_for_slow_servers(rng)),
                _ if Habit::of(seed).is_some() => Some(Strain::draw_for_job(rng)),
                _ if crate::SHARED_FILE_SEEDS.contains(&seed) => {
                    rng.bool().then(|| Strain::draw_for_job(rng))
                }
                _ if crate::OLD_LEASE_SEEDS.contains(&seed) => None,
                crate::FIRST_STRAINED_SEED..crate::FIRST_PARTIAL_SEED => Some(Strain::draw(rng)),
                _ => None,
            },
        };
        cluster.hosts_of(None).into_iter().for_each(|host| cluster.start(host));
        cluster
    }

    /// Adds the clients of the main job, and starts none of them.
    pub fn add_job(&mut self, habit: Habit) -> Job {
        let rng = &mut self.world.rng.fork();
        let job = Job::new(&mut self.world, rng, self.workload.clone(), habit);
        tracing::info!(clients = job.hosts.len(), ranks = job.ranks(), ?self.strain, "the job");
        self.clients.extend(job.hosts.iter());
        self.job.insert(job).clone()
    }

    /// Adds the clients that share files, and starts none of them.
    pub fn add_shared_files(&mut self, syncs_by_unlocking: bool) -> SharedFiles {
        let files = SharedFiles::new(&mut self.world, self.workload.clone(), syncs_by_unlocking);
        self.clients.extend(files.hosts.iter());
        self.shared_files.insert(files).clone()
    }

    /// Starts a server that the managers have not heard of.
    pub fn add_server(&mut self, role: Role) {
        self.add_server_to(role, PoolName::DEFAULT);
    }

    pub fn add_server_to(&mut self, role: Role, pool: PoolName) {
        let number = self.hosts_of(Some(role)).len();
        let host = self.world.add_host(format!("{role:?}{number}").to_lowercase());
        self.servers.insert(host, Server { role, drive: Drive::empty() });
        self.pools.insert(host, pool);
        self.start(host);
    }

    /// Has an operator ask for the other count of replicas.
    pub fn recount(&mut self) {
        let is_three = self.roster.replicas == ReplicaCount::Three;
        self.roster.replicas = if is_three { ReplicaCount::Five } else { ReplicaCount::Three };
        self.order(Request::SetReplicas(self.roster.replicas));
    }

    /// Has an operator say `verb` of a server, as soon as the managers listen.
    pub fn operate(&mut self, server: Host, verb: Verb) {
        self.order(Request::Operate { server: self.world.name(server).into(), verb });
    }

    /// Has an operator send `request`, as soon as the managers listen.
    pub fn order(&mut self, request: Request) {
        let (id, keys, managers) = (self.roster.cluster, self.keys.clone(), self.roster.managers());
        let host = self.world.add_host("operator".into());
        self.world.start(host, |env| async move {
            let endpoint = Endpoint::server(env, id, NodeId(host.0 as u32), keys);
            let answer = Managers::new(&endpoint, managers).call(&request).await;
            tracing::info!(?request, ?answer, "operated");
        });
    }

    /// The servers of one role, or of all.
    pub fn hosts_of(&self, role: Option<Role>) -> Vec<Host> {
        let servers = self.servers.iter().filter(|(_, it)| role.is_none_or(|role| it.role == role));
        servers.map(|(host, _)| *host).collect()
    }

    /// Starts a server, or a client that runs the workload, unless it is running.
    pub fn start(&mut self, host: Host) {
        if self.world.is_running(host) {
            return;
        }
        if let Some(job) = self.job.clone().filter(|job| job.hosts.contains(&host)) {
            return self.start_client(host, move |client| job.run(host, client));
        }
        if let Some(files) = self.shared_files.clone().filter(|it| it.hosts.contains(&host)) {
            let rng = self.world.rng.fork();
            return self.start_client(host, move |client| files.run(host, client, rng));
        }
        let Some(Server { drive, .. }) = self.servers.get(&host) else {
            let (workload, rng) = (self.workload.clone(), self.world.rng.fork());
            let hoards = self.strain.is_some();
            return self.start_client(host, move |client| workload.run(host, client, rng, hoards));
        };
        drive.set_sync_time(self.sync_time);
        let (config, keys, drive) =
            (self.config(host), self.keys.clone(), drive.under(self.strain));
        self.world.start(host, |env| server::serve(env, config, keys, drive));
    }

    pub fn start_client<F>(&mut self, host: Host, main: impl FnOnce(Client) -> F + 'static)
    where
        F: Future<Output = ()>,
    {
        let route =
            [RoutePolicy::Auto, RoutePolicy::Relay, RoutePolicy::Direct][self.world.rng.usize(..3)];
        let name = self.world.name(host).to_owned();
        let options = Options {
            session: shoal_session::Options { managers: self.managers(), route, name },
            data: shoal_file_data::Settings {
                inline_bytes: Some(self.inline_bytes),
                ..Default::default()
            },
            pool: None,
        };
        self.start_guest(host, async move |endpoint| {
            loop {
                if let Ok(client) = Client::start(endpoint.clone(), options.clone()).await {
                    return main(client).await;
                }
            }
        });
    }

    /// Starts a client that has the servers' key, on a new host. Whenever `main` returns, it gets a new session.
    pub fn start_operator(&mut self, main: impl AsyncFn(&Client, &Operator) + 'static) -> Host {
        let (id, keys) = (self.roster.cluster, self.keys.clone());
        let (host, managers) = (self.world.add_host("operator".into()), self.managers());
        let session =
            shoal_session::Options { managers, route: RoutePolicy::Auto, name: "operator".into() };
        let data = shoal_file_data::Settings {
            inline_bytes: Some(self.inline_bytes),
            ..Default::default()
        };
        let options = Options { session, data, pool: None };
        self.start_guest(host, async move |guest| {
            let server = Endpoint::server(guest.env().clone(), id, NodeId(host.0 as u32), keys);
            loop {
                if let Ok(client) = Client::start(guest.clone(), options.clone()).await {
                    let operator = Operator::new(id, client.session(), &server);
                    main(&client, &operator).await;
                }
            }
        });
        host
    }

    /// Starts a process that has the clients' key.
    pub fn start_guest(&mut self, host: Host, main: impl AsyncFnOnce(Endpoint) + 'static) {
        let (id, keys) = (self.roster.cluster, self.keys.client());
        self.world.start(host, |env| main(Endpoint::guest(env, id, keys)));
    }

    pub fn managers(&self) -> Vec<String> {
        self.roster.managers()
    }

    /// Ends a process, and with it whatever its disk had not synced.
    pub fn kill(&mut self, host: Host) {
        self.world.kill(host);
        self.job.iter().for_each(|job| job.abandon(host));
        match self.servers.get_mut(&host) {
            Some(server) => server.drive = server.drive.after_power_loss(&mut self.world.rng),
            None => self.workload.history.borrow_mut().abandon(host),
        }
    }

    /// Gives a server that is down another drive, and returns the one that it had.
    pub fn put_in(&mut self, host: Host, drive: Drive) -> Drive {
        let own = &mut self.servers.get_mut(&host).expect("it is a server").drive;
        let drive = if self.keeps_marks { drive.in_host_of(own) } else { drive };
        std::mem::replace(own, drive)
    }

    /// Nothing passes between the two sides from now on.
    pub fn part(&self, these: &[Host], from: &[Host]) {
        self.set_cuts(these, from, true);
    }

    pub fn reunite(&self, these: &[Host], with: &[Host]) {
        self.set_cuts(these, with, false);
    }

    fn set_cuts(&self, these: &[Host], from: &[Host], is_cut: bool) {
        for (&one, &other) in
            these.iter().flat_map(|one| from.iter().map(move |other| (one, other)))
        {
            self.world.network.set_cut(one, other, is_cut);
            self.world.network.set_cut(other, one, is_cut);
        }
    }

    fn config(&self, host: Host) -> NodeConfig {
        let mut member = member(&self.world, host, self.servers[&host].role);
        member.domain = self.domains.get(&host).cloned().unwrap_or(member.domain);
        let listen = member.address.parse().expect("a host's address is numeric");
        let plain = self.roster.node(member, listen, PathBuf::new(), PathBuf::new());
        let pool = self.pools.get(&host).copied().unwrap_or_default();
        NodeConfig {
            shards_per_server: self.shards_per_server,
            first_level: self.first_level,
            pool,
            ..plain
        }
    }
}

/// Each server is a failure domain of its own.
fn member(world: &World, host: Host, role: Role) -> Member {
    let (id, name) = (NodeId(host.0 as u32), world.name(host).to_owned());
    Member { id, name: name.clone(), role, address: host.address(), domain: name }
}
