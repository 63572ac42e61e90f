//! The scenario files that are part of the program.

macro_rules! embed_scenarios {
    ($($name:literal,)*) => {
        &[$(($name, include_str!(concat!("../../scenarios/", $name, ".toml"))),)*]
    };
}

/// The name and the text of each built-in scenario file.
pub const BUILT_IN_SCENARIOS: &[(&str, &str)] = embed_scenarios![
    "combined",
    "coordinator-faults",
    "fleet-roll",
    "fleet-roll-congested",
    "fleet-roll-full",
    "fleet-roll-migrating",
    "heartbeat-partition",
    "heartbeat-partition-dead-hosts",
    "heartbeat-partition-one-way",
    "heartbeat-partition-past-lease",
    "heartbeat-partition-past-lost-timeout",
    "heartbeat-partition-store",
    "heartbeat-partition-store-eager",
    "host-faults",
    "hosts-return-empty",
    "idle-wave",
    "idle-wave-full",
    "replica-race",
    "rolling-upgrade",
    "zone-loss",
    "zone-loss-confirmed",
];
