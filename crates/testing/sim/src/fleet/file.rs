//! A scenario file: a workload file and its `[simulation]` table.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::num::NonZeroU32;
use std::str::FromStr;
use std::time::Duration;

use sandplane_coordinator::DEFAULT_MAX_REQUESTS;
use sandplane_host::RestoreMode;
use sandplane_snapshot::EngineConfig;
use sandplane_throttle::ByteSize;
use sandplane_vm::PAGE_BYTES;
use sandplane_workload::file::{InvalidWorkload, Share, Time, Workload, parse_document, require};
use serde::Deserialize;

use super::faults::check_action;
use super::measurements::is_measurement;

/// Limit on `duration` and on `sweep_interval`, which keeps a run within the executor's time limit.
const MAX_PHASE_DURATION: Duration = Duration::from_secs(2 * 3600);
const MAX_BYTES_PER_PAGE: u64 = 64 << 20;
const MAX_HOST_COUNT: u32 = 10_000;
const DEFAULT_DIVISOR: NonZeroU32 = NonZeroU32::new(25).unwrap();
const MIN_FLAPPING_PERIOD: Duration = Duration::from_millis(100);
const MAX_RACE_SESSION_COUNT: u32 = 100_000;

/// A validated scenario file.
#[derive(Clone, Debug, PartialEq)]
pub struct Scenario {
    pub(super) workload: Workload,
    pub(super) settings: Settings,
}

/// The `[simulation]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Settings {
    /// Number of the workload's bytes that one simulated page stands for.
    pub(super) bytes_per_page: Option<ByteSize>,
    pub(super) restore_mode: RestoreMode,
    /// Whether drains migrate busy VMs.
    pub(super) migrate_on_drain: bool,
    /// See [`EngineConfig::hedge_percent`].
    pub(super) hedge_percent: u32,
    /// See [`StoreConfig::connection_slowdown_percent`](sandplane_runtime_sim::StoreConfig).
    pub(super) connection_slowdown_percent: u32,
    /// See [`CoordinatorConfig::max_requests`](sandplane_coordinator::CoordinatorConfig).
    pub(super) max_requests: NonZeroU32,
    pub(super) sweep_interval: Time,
    /// Limit on the delay of late messages, duplicates and late store writes.
    pub(super) max_late_delay: Time,
    #[serde(rename = "message_fault")]
    pub(super) message_faults: Vec<MessageFault>,
    #[serde(rename = "host_fault")]
    pub(super) host_faults: Vec<HostFault>,
    #[serde(rename = "race")]
    pub(super) races: Vec<Race>,
    pub(super) undisturbed_hosts: Option<UndisturbedHosts>,
    pub(super) upgrade: Option<super::upgrade::Upgrade>,
    pub(super) window: Option<Window>,
    pub(super) expect: BTreeMap<String, Bounds>,
    pub(super) reduced: ReducedSize,
    /// A part of the fleet that is simulated with fine pages.
    pub(super) detailed: Option<ReducedSize>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            bytes_per_page: None,
            restore_mode: RestoreMode::default(),
            migrate_on_drain: false,
            hedge_percent: EngineConfig::default().hedge_percent,
            connection_slowdown_percent: 0,
            max_requests: const { NonZeroU32::new(DEFAULT_MAX_REQUESTS as u32).unwrap() },
            sweep_interval: Time(Duration::from_secs(3600)),
            max_late_delay: Time(Duration::from_secs(10)),
            message_faults: Vec::new(),
            host_faults: Vec::new(),
            races: Vec::new(),
            undisturbed_hosts: None,
            upgrade: None,
            window: None,
            expect: BTreeMap::new(),
            reduced: ReducedSize::default(),
            detailed: None,
        }
    }
}

/// The `[simulation.reduced]` or `[simulation.detailed]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct ReducedSize {
    pub(super) divisor: NonZeroU32,
    /// Replace the bounds that are derived from those of the full size.
    pub(super) expect: BTreeMap<String, Bounds>,
}

impl Default for ReducedSize {
    fn default() -> Self {
        Self { divisor: DEFAULT_DIVISOR, expect: BTreeMap::new() }
    }
}

/// A fault of the whole network.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct MessageFault {
    pub(super) at: Time,
    pub(super) duration: Time,
    pub(super) effect: MessageEffect,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum MessageEffect {
    /// This share of all messages is lost.
    Loss(Share),
    /// This share of the requests, except guest requests, arrives again later.
    Duplication(Share),
    /// This share of all messages is late.
    Delay(Share),
    /// Every response to a request whose path contains this text is lost.
    LostResponses(String),
}

/// A fault of consecutive hosts, in ascending order of id, that only the simulator can inject.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct HostFault {
    pub(super) at: Time,
    pub(super) duration: Time,
    pub(super) count: NonZeroU32,
    #[serde(default)]
    pub(super) first_index: u32,
    pub(super) effect: HostEffect,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum HostEffect {
    /// Every message from or to a host takes this much longer.
    Latency(Time),
    /// The hosts are cut off from the coordinators in the first half of each period of this length.
    Flapping(Time),
    /// The hosts lose power, and an operator confirms that as soon as the coordinators accept it.
    ConfirmedLoss,
    /// The hosts' disks have these limits.
    SlowDisk(DiskLimits),
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct DiskLimits {
    pub(super) bandwidth: ByteSize,
    pub(super) operation_rate: NonZeroU32,
}

/// The part of a run that the `window_` measurements and the table of the slowest returns cover.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Window {
    pub(super) at: Time,
    pub(super) duration: Time,
}

/// Additional sessions on which stale evictions, resumes and collections race.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Race {
    pub(super) at: Time,
    pub(super) duration: Time,
    pub(super) session_count: NonZeroU32,
    /// Upper bound of the random delay between a session's rounds.
    pub(super) max_round_delay: Time,
}

/// Consecutive hosts, in ascending order of id, whose VMs must keep serving.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct UndisturbedHosts {
    pub(super) at: Time,
    pub(super) duration: Time,
    pub(super) count: NonZeroU32,
    #[serde(default)]
    pub(super) first_index: u32,
}

/// The inclusive range in which a measurement must lie.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Bounds {
    pub(super) min: Option<f64>,
    pub(super) max: Option<f64>,
    /// Marks `min` as an expected failure: a value down to this is reported, and does not fail the run.
    pub(super) known_min: Option<f64>,
    /// Marks `max` as an expected failure: a value up to this is reported, and does not fail the run.
    pub(super) known_max: Option<f64>,
}

impl FromStr for Scenario {
    type Err = InvalidWorkload;

    fn from_str(text: &str) -> Result<Self, InvalidWorkload> {
        #[derive(Deserialize)]
        struct Document {
            #[serde(default)]
            simulation: Settings,
        }
        let workload = text.parse()?;
        let scenario = Self { workload, settings: parse_document::<Document>(text)?.simulation };
        scenario.validate()?;
        Ok(scenario)
    }
}

type Validity = Result<(), InvalidWorkload>;

impl Scenario {
    pub(super) fn validate(&self) -> Validity {
        let Self { workload, settings } = self;
        let host_count = workload.cluster.host_count.get();
        let limit = format_args!("be at most {MAX_HOST_COUNT} in a simulation");
        require(host_count <= MAX_HOST_COUNT, "cluster.host_count", limit)?;
        for (field, Time(time)) in [
            ("duration", workload.duration),
            ("simulation.sweep_interval", settings.sweep_interval),
            ("simulation.max_late_delay", settings.max_late_delay),
        ] {
            let is_valid = !time.is_zero() && time <= MAX_PHASE_DURATION;
            require(is_valid, field, "be above 0 and at most 2 hours in a simulation")?;
        }
        require(
            settings.bytes_per_page.is_none_or(|ByteSize(bytes)| {
                bytes.is_power_of_two() && (PAGE_BYTES.into()..=MAX_BYTES_PER_PAGE).contains(&bytes)
            }),
            "simulation.bytes_per_page",
            "be a power of two from 4 KiB to 64 MiB",
        )?;
        require(
            settings.bytes_per_page.is_none() || workload.random_operations.is_none(),
            "simulation.bytes_per_page",
            "be omitted with `random_operations`",
        )?;
        require(settings.hedge_percent <= 100, "simulation.hedge_percent", "be at most 100")?;
        for (index, entry) in workload.timeline.iter().enumerate() {
            if let Err(requirement) = check_action(&entry.action) {
                require(false, format_args!("timeline[{index}]"), requirement)?;
            }
        }
        let require_within_run = |field: &dyn Display, at: Time, duration: Time| {
            require(at.0 + duration.0 <= workload.duration.0, field, "end within `duration`")
        };
        for (index, fault) in settings.message_faults.iter().enumerate() {
            let field = format_args!("simulation.message_fault[{index}]");
            require_within_run(&field, fault.at, fault.duration)?;
        }
        if let Some(window) = settings.window {
            require_within_run(&"simulation.window", window.at, window.duration)?;
        }
        for (index, race) in settings.races.iter().enumerate() {
            require_within_run(&format_args!("simulation.race[{index}]"), race.at, race.duration)?;
            require(
                race.session_count.get() <= MAX_RACE_SESSION_COUNT,
                format_args!("simulation.race[{index}].session_count"),
                format_args!("be at most {MAX_RACE_SESSION_COUNT}"),
            )?;
        }
        let require_within_fleet = |table: &dyn Display, first_index: u32, count: NonZeroU32| {
            require(
                first_index.saturating_add(count.get()) <= host_count,
                format_args!("{table}.count"),
                format_args!("not exceed the {host_count} hosts, with `first_index` added"),
            )
        };
        if let Some(upgrade) = &settings.upgrade {
            require_within_run(&"simulation.upgrade", upgrade.at, upgrade.duration)?;
            require(
                upgrade.canary_count.get() < host_count,
                "simulation.upgrade.canary_count",
                format_args!("be less than the {host_count} hosts"),
            )?;
        }
        if let Some(hosts) = &settings.undisturbed_hosts {
            let table = "simulation.undisturbed_hosts";
            require_within_run(&table, hosts.at, hosts.duration)?;
            require_within_fleet(&table, hosts.first_index, hosts.count)?;
        }
        for (index, fault) in settings.host_faults.iter().enumerate() {
            let table = format_args!("simulation.host_fault[{index}]");
            require_within_run(&table, fault.at, fault.duration)?;
            require_within_fleet(&table, fault.first_index, fault.count)?;
            require(
                !matches!(fault.effect, HostEffect::Flapping(it) if it.0 < MIN_FLAPPING_PERIOD),
                format_args!("{table}.effect.flapping"),
                format_args!("be at least {MIN_FLAPPING_PERIOD:?}"),
            )?;
            require(
                !matches!(fault.effect, HostEffect::SlowDisk(it) if it.bandwidth.0 == 0),
                format_args!("{table}.effect.slow_disk.bandwidth"),
                "be above 0",
            )?;
        }
        validate_expectations("simulation.expect", &settings.expect)?;
        if let Some(detailed) = &settings.detailed {
            validate_expectations("simulation.detailed.expect", &detailed.expect)?;
            self.to_detailed()?;
        }
        validate_expectations("simulation.reduced.expect", &settings.reduced.expect)
    }
}

fn validate_expectations(table: &str, expectations: &BTreeMap<String, Bounds>) -> Validity {
    expectations.iter().try_for_each(|(name, &Bounds { min, max, known_min, known_max })| {
        let field = format!("{table}.{name}");
        require(is_measurement(name), &field, "name a measurement of docs/testing.md#scenarios")?;
        let is_below_min = known_min.is_none_or(|known_min| Some(known_min) < min);
        require(is_below_min, &field, "have a `min` above its `known_min`")?;
        let is_above_max = known_max.is_none_or(|known_max| max.is_some_and(|max| max < known_max));
        require(is_above_max, &field, "have a `max` below its `known_max`")?;
        let is_ordered = min.unwrap_or(f64::MIN) <= max.unwrap_or(f64::MAX);
        let is_valid = is_ordered && min.or(max).is_some();
        require(is_valid, &field, "have a `min`, a `max`, or both in ascending order")
    })
}
