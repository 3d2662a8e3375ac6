//! The shipped servers, on simulated disks.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Wake, Waker};
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use parking_lot::Mutex;
use shoal_config::{NodeConfig, ServerKeys};
use shoal_datadir::mark::{Birth, MemoryMark};
use shoal_meta::ServerDisk;
use shoal_proto::manager::{Ages, Space};
use shoal_proto::map::Role;
use shoal_raft::disk::Disk;
use shoal_raft::memory::{MemoryDisk, Snapshots};
use shoal_raft::{FloodLimits, GroupId, Limits, Platform, Work};
use shoal_rpc::{Endpoint, Env, Pledge};
use shoal_session::Edition;
use shoal_shard::Thresholds;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::world::Millis;

const SPACE: Space = Space { total_bytes: 1 << 40, free_bytes: 1 << 39 };

/// What a server has to bear in a checkpoint or under analysis, and the workload is too small for.
#[derive(Clone, Copy, Debug)]
pub struct Strain {
    thresholds: Thresholds,
}

impl Strain {
    /// From next to no locks, up to enough that hoarders have to give theirs back.
    pub fn draw(rng: &mut Rng) -> Self {
        let lock_room = [4, 30, 1200][rng.usize(..3)];
        Self { thresholds: Thresholds { lock_room, ..Thresholds::SHIPPED } }
    }

    /// Such that dozens of clients make directories split and queues fill. Each run leaves some as
    /// they are shipped, so that one full queue does not always spare the next.
    pub fn draw_for_job(rng: &mut Rng) -> Self {
        let shipped = Thresholds::SHIPPED;
        let thresholds = Thresholds {
            lone_askers: 0,
            lock_room: [30, 1200, shipped.lock_room][rng.usize(..3)],
            crowd: 4,
            split_additions: [2, 16, shipped.split_additions][rng.usize(..3)],
            split_names: [2, 5, 20][rng.usize(..3)],
            most_ops: [16, 48, shipped.most_ops][rng.usize(..3)],
            wakes_per_turn: [8, shipped.wakes_per_turn][rng.usize(..2)],
            batch_records: [1, 4, shipped.batch_records][rng.usize(..3)],
            bulk_window_bytes: [1, 4000, shipped.bulk_window_bytes][rng.usize(..3)],
            credit_window_bytes: [1, 20_000, shipped.credit_window_bytes][rng.usize(..3)],
            ..shipped
        };
        Self { thresholds }
    }

    /// Such that a leader is slow as soon as it is behind with a few requests.
    pub fn draw_for_slow_servers(rng: &mut Rng) -> Self {
        let thresholds = Thresholds {
            burst_requests: 1,
            slow_factor: 0.9,
            wait_margin: Duration::from_millis(rng.u64(1..100)) / 8,
            behind_share: 0.0,
            handover_time: Duration::ZERO,
            ..Self::draw_for_job(rng).thresholds
        };
        Self { thresholds }
    }

    /// Such that a directory of a few names takes several steps to its full width.
    pub fn draw_for_widening(rng: &mut Rng) -> Self {
        let thresholds = Thresholds {
            crowd: [3, 16, 1000][rng.usize(..3)],
            split_names: [1, 2, 4][rng.usize(..3)],
            first_width: 2,
            widening_factor: 2,
            ..Self::draw_for_job(rng).thresholds
        };
        Self { thresholds }
    }
}

/// All that a server of any role keeps.
#[derive(Clone)]
pub struct Drive {
    /// It is the host's, and comes along only if the whole machine is swapped: see [`Self::in_host_of`].
    mark: MemoryMark,
    birth: Birth,
    replicas: MemoryDisk,
    map: Arc<Mutex<Option<Edition>>>,
    ages: Arc<Mutex<Ages>>,
    pledge: Arc<Pledge>,
    fragments: Arc<shoal_object::MemoryDisk>,
    sync_time: Arc<AtomicU64>,
    /// In bytes a second, or 0 for no limit.
    write_rate: Arc<AtomicU64>,
    is_starved: Arc<AtomicBool>,
    refuses_writes: Arc<AtomicBool>,
    has_shipped_limits: Arc<AtomicBool>,
    strain: Option<Strain>,
}

impl Drive {
    pub fn empty() -> Self {
        Self {
            mark: MemoryMark::default(),
            birth: Birth(0),
            replicas: MemoryDisk::default(),
            map: Arc::default(),
            ages: Arc::default(),
            pledge: Arc::default(),
            fragments: Arc::new(shoal_object::MemoryDisk::new(SPACE.total_bytes)),
            sync_time: Arc::default(),
            write_rate: Arc::default(),
            is_starved: Arc::default(),
            refuses_writes: Arc::default(),
            has_shipped_limits: Arc::default(),
            strain: None,
        }
    }

    /// A copy that has only some of the unsynced writes.
    pub fn after_power_loss(&self, rng: &mut Rng) -> Self {
        let fragments = Arc::new(self.fragments.snapshot());
        fragments.lose_power(|| rng.bool());
        let map = Arc::new(Mutex::new(self.map.lock().clone()));
        let ages = Arc::new(Mutex::new(self.ages.lock().clone()));
        let (replicas, pledge) = (self.replicas.after_power_loss(rng), self.pledge.copy().into());
        let (mark, birth) = (self.mark.snapshot(), self.birth);
        Self { mark, birth, replicas, map, ages, pledge, fragments, ..Self::empty() }
    }

    /// The same data disk, in the machine that has `other`.
    pub fn in_host_of(self, other: &Self) -> Self {
        Self { mark: other.mark.clone(), ..self }
    }

    /// As `cp` makes it, and not a snapshot of the device.
    #[cfg(test)]
    pub fn reborn(self) -> Self {
        Self { birth: Birth(self.birth.0 + 1), ..self }
    }

    pub fn lose_unsynced_mark(&self) {
        self.mark.lose_power();
    }

    /// As release 0.2 leaves a manager's: with its formation in the table alone.
    #[cfg(test)]
    pub fn unmarked(self) -> Self {
        Self { pledge: Arc::default(), ..self }
    }

    pub fn under(&self, strain: Option<Strain>) -> Self {
        Self { strain, ..self.clone() }
    }

    pub fn set_sync_time(&self, time: Millis) {
        self.sync_time.store(time, Relaxed);
        self.fragments.set_latency(Duration::from_millis(time));
    }

    #[cfg(test)]
    pub fn set_write_rate(&self, bytes_per_second: Option<u64>) {
        self.write_rate.store(bytes_per_second.unwrap_or(0), Relaxed);
    }

    /// For a story with as much data as a real server has. It must come before the server runs.
    #[cfg(test)]
    pub fn use_shipped_limits(&self) {
        self.has_shipped_limits.store(true, Relaxed);
    }

    /// `None` if the rate has no limit.
    fn time_to_write(&self, bytes: usize) -> Option<Duration> {
        (bytes as u64 * 1000).checked_div(self.write_rate.load(Relaxed)).map(Duration::from_millis)
    }

    /// Keeps its server's replicas from their turns, while the rest of that process runs.
    #[cfg(test)]
    pub fn starve(&self, is_starved: bool) {
        self.is_starved.store(is_starved, Relaxed);
    }

    /// Breaks or mends an object server's disk. A fault outlasts its server's restarts.
    #[cfg(test)]
    pub fn set_fragments_fault(&self, fault: Option<shoal_object::DiskFault>) {
        self.fragments.set_fault(fault);
    }

    #[cfg(test)]
    pub fn fragment_bytes(&self) -> u64 {
        self.fragments.used_bytes()
    }

    /// Fails every use of fragments, and every write to the replicas' log. The latter is tried until
    /// it succeeds, as on a real disk.
    pub fn give_errors(&self, gives_errors: bool) {
        self.refuses_writes.store(gives_errors, Relaxed);
        self.fragments.set_fault(gives_errors.then_some(shoal_object::DiskFault::Errors));
    }

    /// Flips a bit of these bytes, and says whether a fragment has them.
    #[cfg(test)]
    pub fn rot_in(&self, sample: &[u8]) -> bool {
        self.fragments.flip_in(sample)
    }

    /// Flips a bit of some fragment.
    pub fn rot(&self, rng: &mut Rng) {
        self.fragments.flip(rng.u64(..1 << 32));
    }

    #[cfg(test)]
    pub fn set_fragment_room(&self, total_bytes: u64) {
        self.fragments.set_total_bytes(total_bytes);
    }

    /// Has other programs' files take so much of the disk.
    #[cfg(test)]
    pub fn fill(&self, percent: u64) {
        self.fragments.set_foreign_bytes(SPACE.total_bytes / 100 * percent);
    }

    pub fn set_full(&self, is_full: bool) {
        self.replicas.set_full(is_full);
    }

    pub fn set_room_for(&self, snapshots: Snapshots) {
        self.replicas.set_room_for(snapshots);
    }

    pub fn lose_tables(&self) {
        self.replicas.lose_tables();
    }

    /// As `shoal restore` does, before the server starts.
    pub fn load_replicas(&self, role: Role, load: impl FnOnce(&dyn Disk)) {
        self.open_mark(role);
        load(&self.replicas);
        self.replicas.sync();
    }

    fn open_mark(&self, role: Role) {
        let pledge = self.pledge.clone();
        let mark = self.mark.beside(role, self.birth, move || pledge.formation());
        match role {
            Role::Object => self.fragments.set_mark(mark),
            Role::Manager | Role::Meta => self.replicas.open_mark(mark),
        }
    }

    async fn keep_syncing(self) {
        loop {
            std::future::poll_fn(|cx| self.replicas.poll_unsynced(cx)).await;
            sleep(Duration::from_millis(self.sync_time.load(Relaxed))).await;
            let (bytes, finish) = self.replicas.begin_sync();
            if let Some(time) = self.time_to_write(bytes) {
                sleep(time).await;
            }
            if !self.refuses_writes.load(Relaxed) {
                finish();
            }
        }
    }

    /// Has followers put off applying for most of the time, now for less than they can and now more.
    async fn keep_surgeing(self, env: Env) {
        loop {
            for (is_in_surge, millis) in [(true, 3000), (false, 300)] {
                self.replicas.set_in_surge(is_in_surge);
                sleep(env.jitter(Duration::from_millis(millis))).await;
            }
        }
    }
}

impl ServerDisk for Drive {
    fn thresholds(&self) -> Thresholds {
        self.strain.map_or(Thresholds::SHIPPED, |strain| strain.thresholds)
    }

    fn load(&self) -> Option<Edition> {
        self.map.lock().clone()
    }

    fn keep(&self, edition: Edition) {
        *self.map.lock() = Some(edition);
    }

    fn load_ages(&self) -> Ages {
        self.ages.lock().clone()
    }

    fn keep_ages(&self, ages: Ages) {
        *self.ages.lock() = ages;
    }

    fn space(&self) -> Space {
        SPACE
    }

    async fn write_and_discard(&self, bytes: Bytes) -> std::io::Result<()> {
        sleep(self.time_to_write(bytes.len()).unwrap_or_default()).await;
        Ok(())
    }
}

pub async fn serve(env: Env, config: NodeConfig, keys: ServerKeys, drive: Drive) {
    tokio::spawn(drive.clone().keep_syncing());
    if drive.strain.is_some() {
        tokio::spawn(drive.clone().keep_surgeing(env.clone()));
    }
    drive.open_mark(config.role);
    let platform = Arc::new(Tasks { env: env.clone(), drive: drive.clone() });
    let endpoint =
        Endpoint::server(env, config.cluster, config.id, keys).with_pledge(drive.pledge.clone());
    // An object server may start again once for each fault of its disk.
    let mut restarts = 0;
    let end = match config.role {
        Role::Manager => {
            format!("{:?}", shoal_manager::serve(endpoint, &config, platform, || SPACE).await)
        }
        Role::Meta => {
            format!("{:?}", shoal_meta::serve(endpoint, &config, platform, drive).await)
        }
        Role::Object => loop {
            match shoal_object::serve(endpoint.clone(), &config, drive.fragments.clone()).await {
                // The tasks of the last run end meanwhile.
                Err(shoal_object::Error::IndexInDoubt) if restarts < drive.fragments.faults() => {
                    restarts += 1;
                    sleep(Duration::from_millis(1)).await;
                }
                Err(shoal_object::Error::Disk { .. })
                    if shoal_object::Disk::list(&*drive.fragments).is_err() =>
                {
                    sleep(Duration::from_secs(1)).await;
                }
                end => break format!("{end:?}"),
            }
        },
    };
    panic!("{} has stopped: {end}", config.name);
}

/// Runs each replica as a task of its process.
struct Tasks {
    env: Env,
    drive: Drive,
}

#[derive(Default)]
struct Bell(Notify);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl Platform for Tasks {
    fn env(&self) -> &Env {
        &self.env
    }

    fn disk(&self) -> Arc<dyn Disk> {
        Arc::new(self.drive.replicas.clone())
    }

    fn limits(&self) -> Limits {
        let shipped = Limits { is_divergence_fatal: true, ..Limits::default() };
        let flood = FloodLimits { depth: 4, changes: 16, duration: Duration::from_millis(200) };
        match self.drive.has_shipped_limits.load(Relaxed) {
            true => shipped,
            false => Limits {
                piece_bytes: 2 << 10,
                spare_log_bytes: 16 << 10,
                data_bytes: 0,
                flood,
                ..shipped
            },
        }
    }

    fn spawn(&self, _: GroupId, mut work: Work) -> Waker {
        let (env, bell) = (self.env.clone(), Arc::<Bell>::default());
        let (waker, is_starved) = (Waker::from(bell.clone()), self.drive.is_starved.clone());
        tokio::spawn(async move {
            let waker = Waker::from(bell.clone());
            while let Some(due) = work(&waker) {
                let pause = (due - env.now()).max(Duration::from_millis(1));
                let _ = timeout(pause, bell.0.notified()).await;
                while is_starved.load(Relaxed) {
                    sleep(Duration::from_millis(10)).await;
                }
            }
        });
        waker
    }
}
