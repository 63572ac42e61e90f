//! Checks of the workload file that involve more than one value or a limit of the product.

use std::fmt::Display;

use bytesize::ByteSize;
use sandplane_lifecycle::VmSize;
use sandplane_protocol::guest::MAX_TRANSFER_BYTES;

use super::{
    Action, COORDINATOR_COUNT, Content, FaultTarget, InvalidWorkload, RandomOperations,
    SessionClass, TimelineEntry, Workload,
};

const FORMAT_VERSION: u32 = 1;
const MAX_SESSION_COUNT: u64 = 10_000_000;
const MAX_TEMPLATE_COUNT: u32 = 10_000;
/// Leaves room for the suffix that identifies an image's contents.
const MAX_TEMPLATE_NAME_LENGTH: usize = 100;
const MAX_RANDOM_COUNT: u32 = 10_000;
/// The random load hashes whole sandboxes all the time.
const MAX_RANDOM_DEVICE_BYTES: u64 = 1 << 30;
const MAX_WRITES_PER_PAGE: f64 = 100.0;

type Validity = Result<(), InvalidWorkload>;

/// Fails with "`field` must `requirement`" unless `is_valid`.
pub fn require(is_valid: bool, field: impl Display, requirement: impl Display) -> Validity {
    is_valid.then_some(()).ok_or_else(|| InvalidWorkload(format!("`{field}` must {requirement}")))
}

/// Prefixes an error's field with the table that contains it.
fn in_table(table: impl Display, result: Result<(), impl Display>) -> Validity {
    result.map_err(|error| InvalidWorkload(format!("in `{table}`: {error}")))
}

fn validate_device_size(field: &str, size: ByteSize, max_bytes: u64) -> Validity {
    require(
        (1..=max_bytes).contains(&size.0) && size.0.is_multiple_of(VmSize::ALIGNMENT_BYTES),
        field,
        format_args!(
            "be a positive multiple of 4096 bytes and at most {}, but is {} bytes",
            ByteSize(max_bytes),
            size.0
        ),
    )
}

impl Workload {
    /// Checks the ranges and references that the field types do not enforce.
    pub fn validate(&self) -> Validity {
        require(self.version == FORMAT_VERSION, "version", format_args!("be {FORMAT_VERSION}"))?;
        require(
            self.classes.is_empty() != self.random_operations.is_none(),
            "class",
            "be present, or `random_operations`, but not both",
        )?;
        let host = &self.host;
        for (field, is_positive) in [
            ("duration", !self.duration.0.is_zero()),
            ("client.request_timeout", !self.client.request_timeout.0.is_zero()),
            ("client.settle_timeout", !self.client.settle_timeout.0.is_zero()),
            ("host.network_bandwidth", host.network_bandwidth.0 > 0),
            ("host.compress_rate", host.compress_rate.0 > 0),
            ("host.decompress_rate", host.decompress_rate.0 > 0),
            ("host.install_rate", host.install_rate.0 > 0),
            ("host.guest_rate", host.guest_rate.0 > 0),
            ("host.disk_bandwidth", host.disk_bandwidth.0 > 0),
        ] {
            require(is_positive, field, "be above 0")?;
        }
        in_table("cluster", self.cluster.get_timeouts().validate())?;
        in_table("store", self.store.validate())?;
        in_table("random_operations", self.random_operations.map_or(Ok(()), validate_random))?;
        for index in 0..self.templates.len() {
            in_table(format_args!("template[{index}]"), self.validate_template(index))?;
        }
        for (index, class) in self.classes.iter().enumerate() {
            let is_unique = self.classes[..index].iter().all(|other| other.name != class.name);
            require(is_unique, format_args!("class[{index}].name"), "be unique")?;
            in_table(format_args!("class[{index}]"), self.validate_class(class))?;
        }
        let sum_classes = |get_count: fn(&SessionClass) -> u32| {
            self.classes.iter().map(|class| u64::from(get_count(class))).sum::<u64>()
        };
        require(
            sum_classes(|class| class.session_count.get()) <= MAX_SESSION_COUNT,
            "class.session_count",
            format_args!("sum to at most {MAX_SESSION_COUNT}"),
        )?;
        let capacity = u64::from(self.cluster.host_count.get()) * u64::from(host.max_vms.get());
        require(
            sum_classes(|class| class.active_count) <= capacity,
            "class.active_count",
            format_args!("sum to at most `cluster.host_count` times `host.max_vms`, {capacity}"),
        )?;
        self.timeline.iter().enumerate().try_for_each(|(index, entry)| {
            in_table(format_args!("timeline[{index}]"), self.validate_entry(entry))
        })
    }

    fn validate_template(&self, index: usize) -> Validity {
        let family = &self.templates[index];
        require(
            family.name.as_str().len() <= MAX_TEMPLATE_NAME_LENGTH
                && self.templates[..index].iter().all(|other| other.name != family.name),
            "name",
            format_args!("be unique and have at most {MAX_TEMPLATE_NAME_LENGTH} characters"),
        )?;
        require(
            family.count.get() <= MAX_TEMPLATE_COUNT,
            "count",
            format_args!("be at most {MAX_TEMPLATE_COUNT}"),
        )?;
        validate_content("content", family.content)
    }

    fn validate_class(&self, class: &SessionClass) -> Validity {
        let SessionClass { sandbox, activity, writes, working_set, .. } = class;
        require(
            class.active_count <= class.session_count.get(),
            "active_count",
            "not exceed `session_count`",
        )?;
        validate_device_size("sandbox.memory_size", sandbox.memory_size, VmSize::MAX_BYTES)?;
        validate_device_size("sandbox.disk_size", sandbox.disk_size, VmSize::MAX_BYTES)?;
        validate_content("sandbox.content", sandbox.content)?;
        let family = self.templates.iter().find(|it| Some(&it.name) == sandbox.template.as_ref());
        require(
            family.is_some() == sandbox.template.is_some(),
            "sandbox.template",
            "be the name of a `template`",
        )?;
        let (template_memory, template_disk) =
            family.map_or((0, 0), |it| (it.resident_memory.0, it.resident_disk.0));
        require(
            working_set.template_share.0 == 0.0 || template_memory > 0 || template_disk > 0,
            "working_set.template_share",
            "be 0 without a template that has resident data",
        )?;
        let background_bytes =
            if writes.background_per_minute.0 > 0 { writes.background_size.0 } else { 0 };
        require(
            writes.background_size.0 > 0 && background_bytes < sandbox.memory_size.0,
            "writes.background_size",
            "be above 0 and below `sandbox.memory_size`",
        )?;
        let memory_bytes = sandbox.memory_size.0 - background_bytes;
        let free_memory = memory_bytes.checked_sub(template_memory);
        let free_disk = sandbox.disk_size.0.checked_sub(template_disk);
        for (field, bytes, free_bytes) in [
            ("sandbox.resident_memory", &sandbox.resident_memory, free_memory),
            ("sandbox.resident_disk", &sandbox.resident_disk, free_disk),
            ("writes.memory", &writes.memory, free_memory),
            ("writes.disk", &writes.disk, free_disk),
        ] {
            require(free_bytes.is_some(), "sandbox.template", "fit the sandbox")?;
            let free_bytes = ByteSize(free_bytes.unwrap_or_default());
            require(
                bytes.get_max().is_none_or(|max| max <= free_bytes.0 as f64),
                field,
                format_args!("fit the {free_bytes} that the template and background writes leave"),
            )?;
        }
        require(
            (1.0..=MAX_WRITES_PER_PAGE).contains(&writes.writes_per_page.0),
            "writes.writes_per_page",
            format_args!("be between 1 and {MAX_WRITES_PER_PAGE}"),
        )?;
        require(
            working_set.first_minute_factor.0 >= 1.0,
            "working_set.first_minute_factor",
            "be at least 1",
        )?;
        for (field, distribution) in [
            ("activity.request_interval", &activity.request_interval),
            ("activity.wait_duration", &activity.wait_duration),
        ] {
            require(distribution.get_max() != Some(0.0), field, "be above 0")?;
        }
        Ok(())
    }

    fn validate_entry(&self, entry: &TimelineEntry) -> Validity {
        require(
            entry.get_end() <= self.duration.0,
            "at",
            "not exceed `duration`, with the action's `spread` added",
        )?;
        let host_count = self.cluster.host_count.get();
        let (first_index, count, node_count) = match &entry.action {
            Action::IdleWave(wave) | Action::EvictWave(wave) | Action::ReturnBurst(wave) => {
                let mut names = self.classes.iter().map(|class| &class.name);
                require(
                    names.any(|name| wave.class.as_ref().is_none_or(|class| class == name)),
                    "class",
                    "be the name of a `class`",
                )?;
                return require(
                    u64::from(wave.count.get()) <= MAX_SESSION_COUNT,
                    "count",
                    format_args!("be at most {MAX_SESSION_COUNT}"),
                );
            }
            Action::SetStore(profile) => return in_table("set_store", profile.validate()),
            Action::Drain(drain) => (drain.first_index, drain.count, host_count),
            Action::Fault(fault) => match fault.target {
                FaultTarget::Host => (fault.first_index, fault.count, host_count),
                FaultTarget::Coordinator => (fault.first_index, fault.count, COORDINATOR_COUNT),
                FaultTarget::Leader | FaultTarget::Store => (fault.first_index, fault.count, 1),
            },
        };
        require(
            first_index.saturating_add(count.get()) <= node_count,
            "count",
            format_args!("not exceed the number of nodes, {node_count}, with `first_index` added"),
        )
    }
}

fn validate_content(table: &str, content: Content) -> Validity {
    let ratio = content.compression_ratio.0;
    require(
        ratio >= 1.0 && ratio * content.incompressible_share.0 <= 1.0,
        format_args!("{table}.compression_ratio"),
        "be between 1 and the inverse of `incompressible_share`",
    )
}

fn validate_random(random: RandomOperations) -> Validity {
    for (field, count) in
        [("client_count", random.client_count), ("session_count", random.session_count)]
    {
        let requirement = format_args!("be at most {MAX_RANDOM_COUNT}");
        require(count.get() <= MAX_RANDOM_COUNT, field, requirement)?;
    }
    validate_device_size("memory_size", random.memory_size, MAX_RANDOM_DEVICE_BYTES)?;
    validate_device_size("disk_size", random.disk_size, MAX_RANDOM_DEVICE_BYTES)?;
    require(!random.max_think_time.0.is_zero(), "max_think_time", "be above 0")?;
    require(
        (1..=MAX_TRANSFER_BYTES).contains(&random.max_transfer_size.0),
        "max_transfer_size",
        format_args!("be between 1 byte and {}", ByteSize(MAX_TRANSFER_BYTES)),
    )
}
