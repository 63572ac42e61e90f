//! The reduced size of a scenario: fewer hosts, each with the same load and share of the store.

use std::num::NonZeroU32;

use sandplane_throttle::{ByteSize, StoreProfile};
use sandplane_workload::file::{Action, FaultTarget, InvalidWorkload};

use super::Scenario;
use super::file::{ReducedSize, Settings};
use super::measurements::is_proportional_to_fleet;
use super::scale::MAX_FINE_PAGE_BYTES;

const DEFAULT_DETAILED_HOST_COUNT: NonZeroU32 = NonZeroU32::new(32).unwrap();

impl Scenario {
    /// Returns the scenario at the size that its `[simulation.reduced]` table states. Counts are
    /// rounded up, which fails if a range of hosts then exceeds the fleet.
    pub fn to_reduced(&self) -> Result<Self, InvalidWorkload> {
        self.divide(self.settings.reduced.clone())
    }

    /// Returns the scenario with fine pages, at the size that its `[simulation.detailed]` table
    /// states, or with at most 32 hosts. Only that table bounds its times.
    pub fn to_detailed(&self) -> Result<Self, InvalidWorkload> {
        let mut scenario = self.clone();
        let Settings { bytes_per_page, expect, .. } = &mut scenario.settings;
        let fine_bytes = ByteSize(MAX_FINE_PAGE_BYTES);
        *bytes_per_page = Some(bytes_per_page.unwrap_or(fine_bytes).min(fine_bytes));
        expect.retain(|name, _| is_proportional_to_fleet(name));
        let divisor = self.workload.cluster.host_count.div_ceil(DEFAULT_DETAILED_HOST_COUNT);
        let default_size = ReducedSize { divisor, ..ReducedSize::default() };
        scenario.divide(self.settings.detailed.clone().unwrap_or(default_size))
    }

    fn divide(&self, mut size: ReducedSize) -> Result<Self, InvalidWorkload> {
        let Self { mut workload, mut settings } = self.clone();
        let divisor = size.divisor;
        settings.detailed = None;
        let reduce_count = |count: &mut NonZeroU32| *count = count.div_ceil(divisor);
        let reduce_hosts = |first_index: &mut u32, count: &mut NonZeroU32| {
            *first_index = first_index.div_ceil(divisor.get());
            reduce_count(count);
        };
        let reduce_store = |store: &mut StoreProfile| {
            for bandwidth in store.upload_bandwidth.iter_mut().chain(&mut store.download_bandwidth)
            {
                bandwidth.0 = bandwidth.0.div_ceil(divisor.get().into());
            }
        };

        reduce_count(&mut workload.cluster.host_count);
        reduce_count(&mut settings.max_requests);
        reduce_store(&mut workload.store);
        for class in &mut workload.classes {
            reduce_count(&mut class.session_count);
            class.active_count = class.active_count.div_ceil(divisor.get());
        }
        if let Some(random) = &mut workload.random_operations {
            reduce_count(&mut random.session_count);
            reduce_count(&mut random.client_count);
        }
        for entry in &mut workload.timeline {
            match &mut entry.action {
                Action::IdleWave(wave) | Action::EvictWave(wave) | Action::ReturnBurst(wave) => {
                    reduce_count(&mut wave.count);
                }
                Action::Drain(drain) => reduce_hosts(&mut drain.first_index, &mut drain.count),
                Action::SetStore(store) => reduce_store(store),
                Action::Fault(fault) if fault.target == FaultTarget::Host => {
                    reduce_hosts(&mut fault.first_index, &mut fault.count);
                }
                Action::Fault(_) => {}
            }
        }
        settings.races.iter_mut().for_each(|race| reduce_count(&mut race.session_count));
        for fault in &mut settings.host_faults {
            reduce_hosts(&mut fault.first_index, &mut fault.count);
        }
        if let Some(upgrade) = &mut settings.upgrade {
            reduce_count(&mut upgrade.canary_count);
            reduce_count(&mut upgrade.batch_size);
        }
        if let Some(hosts) = &mut settings.undisturbed_hosts {
            reduce_hosts(&mut hosts.first_index, &mut hosts.count);
        }
        for (name, bounds) in &mut settings.expect {
            if is_proportional_to_fleet(name) {
                let divide_min = |min: f64| (min / f64::from(divisor.get())).floor();
                bounds.min = bounds.min.map(divide_min);
                bounds.known_min =
                    bounds.known_min.map(divide_min).filter(|&it| Some(it) < bounds.min);
                let divide_max = |max: f64| (max / f64::from(divisor.get())).ceil();
                bounds.max = bounds.max.map(divide_max);
                bounds.known_max =
                    bounds.known_max.map(divide_max).filter(|&it| Some(it) > bounds.max);
            }
        }
        settings.expect.append(&mut size.expect);
        let reduced = Self { workload, settings };
        reduced.validate().map(|()| reduced)
    }
}
