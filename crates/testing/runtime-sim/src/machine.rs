//! A machine: clocks, cores, a disk and processes.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sandplane_runtime::{CpuWork, Instant};

use crate::executor::{Executor, TaskGroup, create_stream, to_nanos};
use crate::{DiskConfig, Network, Process, SimDisk};

const MILLION: u128 = 1_000_000;
/// The wall clock at the start of a run: 2027-01-07T09:00:00Z.
const START_TIME: Timestamp = Timestamp::constant(1_799_312_400, 0);

/// The cores of a machine and the rate of each, in bytes per second.
#[derive(Clone, Debug, PartialEq)]
pub struct CpuConfig {
    /// Number of jobs that run at once.
    pub core_count: usize,
    /// Rate of [`CpuWork::Compress`].
    pub compress_rate: f64,
    /// Rate of [`CpuWork::Decompress`].
    pub decompress_rate: f64,
    /// Rate of [`CpuWork::Serialize`].
    pub serialize_rate: f64,
}

impl Default for CpuConfig {
    fn default() -> Self {
        Self { core_count: 16, compress_rate: 300e6, decompress_rate: 900e6, serialize_rate: 500e6 }
    }
}

/// The hardware of a machine.
#[derive(Clone, Debug, PartialEq)]
pub struct MachineConfig {
    /// Error of the clock rate in parts per million, above -1,000,000. Positive is fast.
    pub clock_drift_ppm: i32,
    /// Bytes per second of the network interface, in each direction.
    pub network_bandwidth: u64,
    /// The processor.
    pub cpu: CpuConfig,
    /// The disk.
    pub disk: DiskConfig,
}

impl Default for MachineConfig {
    fn default() -> Self {
        Self {
            clock_drift_ppm: 0,
            network_bandwidth: 1_250_000_000,
            cpu: CpuConfig::default(),
            disk: DiskConfig::default(),
        }
    }
}

/// Cheaply cloned handle to a machine.
#[derive(Clone)]
pub struct Machine(pub(crate) Arc<MachineCore>);

pub(crate) struct MachineCore {
    pub(crate) index: usize,
    pub(crate) config: MachineConfig,
    pub(crate) executor: Arc<Executor>,
    pub(crate) network: Network,
    name: String,
    disk: SimDisk,
    // Nearly every event reads these three, so they are outside the lock.
    is_powered: AtomicBool,
    /// True time of the last boot.
    boot_nanos: AtomicU64,
    /// Reading of the boot clock at `boot_nanos`.
    clock_offset_nanos: AtomicU64,
    state: Mutex<MachineState>,
}

struct MachineState {
    wall_offset: SignedDuration,
    has_hardware_clock: bool,
    /// True time at which each core becomes free.
    core_free_nanos: Vec<u64>,
    processes: Vec<Arc<TaskGroup>>,
    rng: ChaCha8Rng,
}

impl Machine {
    pub(crate) fn new(
        index: usize,
        name: &str,
        config: MachineConfig,
        seed: u64,
        executor: Arc<Executor>,
        network: Network,
    ) -> Self {
        let mut rng = create_stream(seed, &format!("machine/{name}"));
        let disk_rng = create_stream(seed, &format!("disk/{name}"));
        let disk = SimDisk::new(executor.clone(), config.disk.clone(), disk_rng);
        let clock_offset_nanos = rng.random_range(1_000_000_000..1_000_000_000_000_000);
        let state = Mutex::new(MachineState {
            wall_offset: SignedDuration::ZERO,
            has_hardware_clock: false,
            core_free_nanos: vec![0; config.cpu.core_count.max(1)],
            processes: Vec::new(),
            rng,
        });
        Self(Arc::new(MachineCore {
            is_powered: AtomicBool::new(true),
            boot_nanos: AtomicU64::new(executor.now_nanos()),
            clock_offset_nanos: AtomicU64::new(clock_offset_nanos),
            index,
            config,
            executor,
            network,
            name: name.to_owned(),
            disk,
            state,
        }))
    }

    /// Returns the name given to `add_machine`.
    pub fn name(&self) -> &str {
        &self.0.name
    }

    /// Returns the machine's disk, which outlives its processes.
    pub fn disk(&self) -> SimDisk {
        self.0.disk.clone()
    }

    /// Starts a process without tasks. Boots the machine if it is off, which restarts its boot
    /// clock.
    pub fn start_process(&self) -> Process {
        let group = Arc::new(TaskGroup::new(self.0.index));
        let mut state = self.0.state.lock();
        if !self.0.is_powered.swap(true, Relaxed) {
            self.0.boot_nanos.store(self.0.executor.now_nanos(), Relaxed);
            let offset_nanos = state.rng.random_range(1_000_000_000..10_000_000_000);
            self.0.clock_offset_nanos.store(offset_nanos, Relaxed);
        }
        state.processes.retain(|process| process.is_alive());
        state.processes.push(group.clone());
        let rng = ChaCha8Rng::seed_from_u64(state.rng.random());
        Process::new(self.clone(), group, rng)
    }

    /// Kills all processes without closing their connections, and drops or tears unsynced writes.
    /// The machine answers nothing until the next [`Self::start_process`].
    pub fn lose_power(&self) {
        self.0.is_powered.store(false, Relaxed);
        self.kill_processes();
        self.0.disk.lose_power();
    }

    /// Returns `false` between [`Self::lose_power`] and the next [`Self::start_process`].
    pub fn is_powered(&self) -> bool {
        self.0.is_powered.load(Relaxed)
    }

    /// Moves the wall clock. The boot clock is unaffected.
    pub fn step_wall_clock(&self, step: SignedDuration) {
        self.0.state.lock().wall_offset += step;
    }

    /// Gives the machine an RTC, which counts true time.
    pub fn add_hardware_clock(&self) {
        self.0.state.lock().has_hardware_clock = true;
    }

    pub(crate) fn read_hardware_clock(&self) -> Option<u64> {
        let elapsed = Duration::from_nanos(self.0.executor.now_nanos());
        self.0.state.lock().has_hardware_clock.then_some(elapsed.as_secs())
    }

    /// Makes the boot clock omit the last `duration`, like a hypervisor that has paused the machine.
    /// The machine's processes must have been paused for that long.
    pub fn omit_boot_time(&self, duration: Duration) {
        self.0.boot_nanos.fetch_add(duration.as_nanos() as u64, Relaxed);
    }

    /// Reads the boot clock.
    pub fn now(&self) -> Instant {
        let elapsed = self.0.executor.now_nanos() - self.0.boot_nanos.load(Relaxed);
        let scaled = match self.0.config.clock_drift_ppm {
            0 => elapsed,
            _ => (u128::from(elapsed) * self.clock_rate_ppm() / MILLION) as u64,
        };
        Instant::from_nanos(self.0.clock_offset_nanos.load(Relaxed) + scaled)
    }

    pub(crate) fn wall_time(&self) -> Timestamp {
        let elapsed = Duration::from_nanos(self.0.executor.now_nanos());
        START_TIME + elapsed + self.0.state.lock().wall_offset
    }

    fn clock_rate_ppm(&self) -> u128 {
        MILLION.saturating_add_signed(self.0.config.clock_drift_ppm.into()).max(1)
    }

    /// Returns the first true time at which the boot clock reads at least `deadline`.
    pub(crate) fn to_true_nanos(&self, deadline: Instant) -> u64 {
        let scaled = deadline.as_nanos().saturating_sub(self.0.clock_offset_nanos.load(Relaxed));
        let elapsed = match self.0.config.clock_drift_ppm {
            _ if deadline.as_nanos() == u64::MAX => u64::MAX,
            0 => scaled,
            _ => u64::try_from((u128::from(scaled) * MILLION).div_ceil(self.clock_rate_ppm()))
                .unwrap_or(u64::MAX),
        };
        self.0.boot_nanos.load(Relaxed).saturating_add(elapsed)
    }

    /// Queues `work` on the first free core, and returns the true time of its completion.
    pub(crate) fn reserve_core(&self, work: CpuWork) -> u64 {
        let cpu = &self.0.config.cpu;
        let now_nanos = self.0.executor.now_nanos();
        let seconds = match work {
            CpuWork::Compress(bytes) => bytes as f64 / cpu.compress_rate,
            CpuWork::Decompress(bytes) => bytes as f64 / cpu.decompress_rate,
            CpuWork::Serialize(bytes) => bytes as f64 / cpu.serialize_rate,
            CpuWork::Unmetered => return now_nanos,
        };
        let mut state = self.0.state.lock();
        let core = state.core_free_nanos.iter_mut().min().expect("there is at least one core");
        *core = now_nanos.max(*core) + to_nanos(Duration::from_secs_f64(seconds));
        *core
    }

    pub(crate) fn kill_processes(&self) {
        let processes = mem::take(&mut self.0.state.lock().processes);
        processes.iter().for_each(|process| self.0.executor.kill_group(process));
    }
}
