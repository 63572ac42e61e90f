//! An in-memory bucket with the timing of a [`StoreModel`], faults and direct inspection.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::ops::{Bound, Range};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rand_chacha::ChaCha8Rng;
use sandplane_runtime::{
    DEFAULT_SPARE_CONNECTIONS, ObjectBody, ObjectInfo, ObjectPage, ObjectStore, Runtime, StoreError,
};
use sandplane_throttle::{InvalidProfile, Link, LinkLimits, RequestKind, StoreModel, StoreProfile};

use crate::executor::Executor;
use crate::network::set_membership;
use crate::object_table::ObjectTable;
use crate::store_client::StoreClient;
use crate::store_connections::ConnectionPool;
use crate::{Machine, ObjectDamage, World};

/// Fixed properties of a store.
#[derive(Clone, Debug, PartialEq)]
pub struct StoreConfig {
    /// Latency, bandwidth, rate limits and errors without effect. Default: unlimited.
    pub profile: StoreProfile,
    /// Maximum number of objects in one page of a listing.
    pub list_page_size: usize,
    /// Time after which a request to an unreachable store fails.
    pub stall_timeout: Duration,
    /// Unused connections that each client keeps established, and replaces as it takes them.
    pub spare_connections: usize,
    /// Each GET body's connection is slower than the profile's by a uniformly random percentage up to this.
    pub connection_slowdown_percent: u32,
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self {
            profile: StoreProfile::default(),
            list_page_size: 1000,
            stall_timeout: Duration::from_secs(10),
            spare_connections: DEFAULT_SPARE_CONNECTIONS,
            connection_slowdown_percent: 0,
        }
    }
}

/// Faults beyond those of the profile. The default has none.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct StoreFaults {
    /// Probability that an accepted request fails with [`StoreError::Failed`].
    pub failure_probability: f64,
    /// Probability that a failed or cancelled PUT, or each key of such a DELETE, is still applied.
    pub late_probability: f64,
    /// Upper bound of the delay of such a late effect.
    pub max_late_delay: Duration,
    /// Probability that a read has one flipped bit. The object is unchanged.
    pub corrupt_probability: f64,
    /// Probability that a read is truncated. The object is unchanged.
    pub truncate_probability: f64,
    /// Probability that a create gets 409, and is not applied.
    pub conflict_probability: f64,
    /// Probability that the reply to a processed create is lost, so that the request stalls.
    pub lost_reply_probability: f64,
}

/// A slow inbound link whose queue is full while its machine downloads from the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bottleneck {
    /// Bytes per second of all downloads together.
    pub bandwidth: u64,
    /// What the full queue adds to each message to the machine, and to each store request.
    pub queue_delay: Duration,
}

/// Something that a client did to the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreEvent {
    /// A client began a PUT.
    PutStarted,
    /// The client's PUT returned or was cancelled.
    PutEnded,
    /// A PUT was applied, and the object is new or has the same bytes.
    Stored {
        /// Whether the request had already failed or been cancelled.
        is_late: bool,
    },
    /// A PUT replaced an object with different bytes.
    Overwritten,
    /// An existing object was deleted.
    Deleted {
        /// Whether the request had already failed or been cancelled.
        is_late: bool,
    },
}

/// The body of a PUT or of the response to a GET.
pub struct StoreTransfer<'a> {
    /// The direction.
    pub kind: RequestKind,
    /// The object's key.
    pub key: &'a str,
    /// The whole object.
    pub object: &'a [u8],
    /// The transferred part of `object`.
    pub range: Range<usize>,
}

/// What a [`StoreTransfer`] is charged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransferCost {
    /// Time between the request's admission and its first byte.
    pub delay: Duration,
    /// Bytes that pass through the links.
    pub byte_count: u64,
    /// Number of connections that share those bytes.
    pub connection_count: NonZeroU32,
}

impl TransferCost {
    /// Returns the cost of `byte_count` bytes on one connection, without a delay.
    pub fn from_bytes(byte_count: u64) -> Self {
        Self { delay: Duration::ZERO, byte_count, connection_count: NonZeroU32::MIN }
    }
}

type CostModel = Box<dyn FnMut(&StoreTransfer<'_>) -> TransferCost + Send>;
type Listener = Box<dyn FnMut(&Machine, &str, StoreEvent) + Send>;

/// Cheaply cloned handle to a store. Its own [`ObjectStore`] implementation is for inspection and
/// test setup: it is instant, has no faults and is not reported to the listener.
#[derive(Clone)]
pub struct SimStore(pub(crate) Arc<StoreCore>);

pub(crate) struct StoreCore {
    pub(crate) config: StoreConfig,
    pub(crate) model: StoreModel,
    pub(crate) executor: Arc<Executor>,
    pub(crate) state: Mutex<StoreState>,
    pub(crate) runtime: Runtime,
    objects: Mutex<ObjectTable>,
    /// Each key is also in `objects`, which keeps the intact bytes.
    damage: Mutex<BTreeMap<String, ObjectDamage>>,
    listener: Mutex<Option<Listener>>,
    pub(crate) cost_model: Mutex<CostModel>,
}

pub(crate) struct StoreState {
    /// The names of the machines of which a ranged read has failed or has met damage.
    pub(crate) failed_readers: BTreeSet<String>,
    pub(crate) faults: StoreFaults,
    pub(crate) rng: ChaCha8Rng,
    is_available: bool,
    /// Indexes of the machines that are partitioned from the store.
    blocked: BTreeSet<usize>,
    unblocked_prefix: Option<&'static str>,
    /// Indexes of the machines on which every ranged read is corrupt.
    pub(crate) corrupt_readers: BTreeSet<usize>,
    /// Indexes of the machines whose writes are denied.
    pub(crate) denied_writers: BTreeSet<usize>,
    /// Whether a create replaces an existing object.
    pub(crate) is_condition_ignored: bool,
    /// Indexes of the machines whose deletes are denied.
    pub(crate) denied_deleters: BTreeSet<usize>,
    /// Every PUT of at least this many bytes fails.
    pub(crate) min_failing_put_length: Option<usize>,
    /// For each machine's index, the true times at which a read of a damaged object began or ended.
    damaged_read_times: BTreeMap<usize, Vec<Duration>>,
    /// Outbound and inbound link of each machine.
    interfaces: BTreeMap<usize, [Link; 2]>,
}

impl SimStore {
    /// Creates an empty store on a new machine `store`.
    pub fn new(world: &World, config: StoreConfig) -> Result<Self, InvalidProfile> {
        let runtime = world.start_process("store").runtime();
        let state = StoreState {
            failed_readers: BTreeSet::new(),
            faults: StoreFaults::default(),
            rng: world.create_rng("store"),
            is_available: true,
            blocked: BTreeSet::new(),
            unblocked_prefix: None,
            corrupt_readers: BTreeSet::new(),
            denied_writers: BTreeSet::new(),
            is_condition_ignored: false,
            denied_deleters: BTreeSet::new(),
            min_failing_put_length: None,
            damaged_read_times: BTreeMap::new(),
            interfaces: BTreeMap::new(),
        };
        Ok(Self(Arc::new(StoreCore {
            model: StoreModel::new(runtime.clone(), config.profile.clone())?,
            config,
            executor: world.executor.clone(),
            state: Mutex::new(state),
            runtime,
            objects: Mutex::default(),
            damage: Mutex::default(),
            listener: Mutex::default(),
            cost_model: Mutex::new(Box::new(|transfer| {
                TransferCost::from_bytes(transfer.range.len() as u64)
            })),
        })))
    }

    /// Returns a client on `machine`. All clients of a machine share its network bandwidth.
    pub fn connect(&self, machine: &Machine) -> Arc<dyn ObjectStore> {
        let [outbound, inbound] = self.get_interface(machine);
        let (store, connections) = (self.clone(), ConnectionPool::new(self.clone()));
        Arc::new(StoreClient { store, machine: machine.clone(), connections, outbound, inbound })
    }

    fn get_interface(&self, machine: &Machine) -> [Link; 2] {
        let bandwidth = Some(machine.0.config.network_bandwidth);
        let create_link =
            || Link::new(self.0.runtime.clone(), LinkLimits { bandwidth, ..LinkLimits::default() });
        let interfaces = &mut self.0.state.lock().interfaces;
        interfaces.entry(machine.0.index).or_insert_with(|| [create_link(), create_link()]).clone()
    }

    /// Moves `byte_count` bytes through the links that two machines also use for the store.
    pub async fn transfer_between(&self, source: &Machine, destination: &Machine, byte_count: u64) {
        let ([outbound, _], [_, inbound]) =
            (self.get_interface(source), self.get_interface(destination));
        futures::future::join(outbound.transfer(byte_count), inbound.transfer(byte_count)).await;
    }

    /// Returns whether a ranged read of the machine `name` has ever failed or met damage.
    pub fn has_failed_read(&self, name: &str) -> bool {
        self.0.state.lock().failed_readers.contains(name)
    }

    /// Puts a bottleneck in front of `machine`, or removes it.
    pub fn set_bottleneck(&self, machine: &Machine, bottleneck: Option<Bottleneck>) {
        let network = &machine.0.network;
        if bottleneck.is_none() && !network.has_inbound_queue(machine) {
            return;
        }
        let [_, inbound] = self.get_interface(machine);
        let bandwidth = bottleneck.map_or(machine.0.config.network_bandwidth, |it| it.bandwidth);
        inbound.set_limits(LinkLimits { bandwidth: Some(bandwidth), ..LinkLimits::default() });
        network.set_inbound_queue(machine, bottleneck.map(|it| (inbound, it.queue_delay)));
    }

    /// Returns the timing model, whose profile can be changed.
    pub fn model(&self) -> &StoreModel {
        &self.0.model
    }

    /// Changes the faults.
    pub fn configure_faults(&self, change: impl FnOnce(&mut StoreFaults)) {
        change(&mut self.0.state.lock().faults);
    }

    /// During an outage, every request stalls and then fails.
    pub fn set_available(&self, is_available: bool) {
        self.0.state.lock().is_available = is_available;
    }

    /// Starts or ends an outage for the clients on `machine` only.
    pub fn set_blocked(&self, machine: &Machine, is_blocked: bool) {
        set_membership(&mut self.0.state.lock().blocked, machine.0.index, is_blocked);
    }

    /// Exempts the keys that begin with `prefix` from [`Self::set_blocked`].
    pub fn set_unblocked_prefix(&self, prefix: &'static str) {
        self.0.state.lock().unblocked_prefix = Some(prefix);
    }

    pub(crate) fn is_unblocked(&self, key: &str) -> bool {
        let state = self.0.state.lock();
        state.is_available && state.unblocked_prefix.is_some_and(|prefix| key.starts_with(prefix))
    }

    /// Starts or ends the inversion of the first byte of every ranged read on `machine`.
    pub fn set_reads_corrupt(&self, machine: &Machine, is_corrupt: bool) {
        set_membership(&mut self.0.state.lock().corrupt_readers, machine.0.index, is_corrupt);
    }

    /// Starts or ends the denial of every write from `machine`.
    pub fn set_writes_denied(&self, machine: &Machine, is_denied: bool) {
        set_membership(&mut self.0.state.lock().denied_writers, machine.0.index, is_denied);
    }

    /// Sets whether a client's create replaces an existing object, as on some real stores.
    pub fn set_condition_ignored(&self, is_ignored: bool) {
        self.0.state.lock().is_condition_ignored = is_ignored;
    }

    /// Returns the value of [`Self::set_condition_ignored`].
    pub fn is_condition_ignored(&self) -> bool {
        self.0.state.lock().is_condition_ignored
    }

    /// Starts or ends the denial of every delete from `machine`.
    pub fn set_deletes_denied(&self, machine: &Machine, is_denied: bool) {
        set_membership(&mut self.0.state.lock().denied_deleters, machine.0.index, is_denied);
    }

    /// Makes every PUT of at least `min_length` bytes fail at once. `None` ends that.
    pub fn set_puts_failing(&self, min_length: Option<usize>) {
        self.0.state.lock().min_failing_put_length = min_length;
    }

    /// Damages the object `key`, if it exists, for all clients. Inspection still finds it intact.
    pub fn damage_object(&self, key: &str, damage: ObjectDamage) {
        if self.get_object(key).is_some() {
            self.0.damage.lock().insert(key.to_owned(), damage);
        }
    }

    /// Undoes [`Self::damage_object`].
    pub fn repair_object(&self, key: &str) {
        self.0.damage.lock().remove(key);
    }

    /// Returns the present damage of the object `key`.
    pub fn get_damage(&self, key: &str) -> Option<ObjectDamage> {
        self.0.damage.lock().get(key).copied()
    }

    /// Returns the true times, in ascending order, at which a read of a damaged object by `machine`
    /// began or ended.
    pub fn list_damaged_read_times(&self, machine: &Machine) -> Vec<Duration> {
        self.0.state.lock().damaged_read_times.get(&machine.0.index).cloned().unwrap_or_default()
    }

    pub(crate) fn record_read_if_damaged(&self, machine: &Machine, key: &str) {
        if self.get_damage(key).is_some() {
            let now = Duration::from_nanos(self.0.executor.now_nanos());
            self.0.state.lock().damaged_read_times.entry(machine.0.index).or_default().push(now);
        }
    }

    /// Returns what a read of `range` would return if the object `key` had `damage`.
    pub fn read_with_damage(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        damage: Option<ObjectDamage>,
    ) -> Result<Bytes, StoreError> {
        self.find_range(key, range, damage).map(|(object, range)| object.slice(range))
    }

    /// Calls `listener` with the client's machine and the key after each event. It must not own a
    /// handle to this store, which would never be freed.
    pub fn set_listener(&self, listener: impl FnMut(&Machine, &str, StoreEvent) + Send + 'static) {
        *self.0.listener.lock() = Some(Box::new(listener));
    }

    /// Replaces the default cost of a transfer, its own length, for runs with scaled-down data.
    pub fn set_cost_model(
        &self,
        model: impl FnMut(&StoreTransfer<'_>) -> TransferCost + Send + 'static,
    ) {
        *self.0.cost_model.lock() = Box::new(model);
    }

    /// Returns the object `key`.
    pub fn get_object(&self, key: &str) -> Option<Bytes> {
        self.0.objects.lock().get(key)
    }

    /// Returns all keys in ascending order.
    pub fn list_keys(&self) -> Vec<String> {
        self.0.objects.lock().list_from(Bound::Unbounded).map(str::to_owned).collect()
    }

    /// Stores an object, and returns the one that it replaces.
    pub fn insert_object(&self, key: &str, data: Bytes) -> Option<Bytes> {
        self.repair_object(key);
        self.0.objects.lock().insert(key, data)
    }

    /// Removes and returns an object.
    pub fn remove_object(&self, key: &str) -> Option<Bytes> {
        self.repair_object(key);
        self.0.objects.lock().remove(key)
    }

    /// Returns whether `machine` can reach the store now.
    pub fn is_reachable(&self, machine: &Machine) -> bool {
        let state = self.0.state.lock();
        state.is_available && !state.blocked.contains(&machine.0.index)
    }

    pub(crate) fn notify_listener(&self, machine: &Machine, key: &str, event: StoreEvent) {
        if let Some(listener) = self.0.listener.lock().as_mut() {
            listener(machine, key, event);
        }
    }

    /// Returns the object `key` with `damage`, and the part of it that a read of `range` returns.
    pub(crate) fn find_range(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        damage: Option<ObjectDamage>,
    ) -> Result<(Bytes, Range<usize>), StoreError> {
        let object = self.get_object(key).and_then(|object| apply_damage(object, damage));
        let object = object.ok_or(StoreError::NotFound)?;
        if damage == Some(ObjectDamage::Unreadable) {
            return Err(StoreError::Failed("the response was cut".to_owned()));
        }
        let length = object.len();
        let Some(Range { start, end }) = range else { return Ok((object, 0..length)) };
        let end = end.min(length as u64);
        if start >= end {
            return Err(StoreError::InvalidRange);
        }
        Ok((object, start as usize..end as usize))
    }

    pub(crate) fn list_page(&self, prefix: &str, token: Option<String>) -> ObjectPage {
        let objects = self.0.objects.lock();
        let start = token.as_deref().map_or(Bound::Included(prefix), Bound::Excluded);
        let mut matches = objects
            .list_from(start)
            .take_while(|key| key.starts_with(prefix))
            .filter_map(|key| match self.get_damage(key) {
                Some(ObjectDamage::Unlisted) => None,
                damage => Some((key, apply_damage(objects.get(key)?, damage)?)),
            })
            .map(|(key, data)| ObjectInfo { key: key.to_owned(), length: data.len() as u64 });
        let objects: Vec<_> = matches.by_ref().take(self.0.config.list_page_size.max(1)).collect();
        let next_token = matches.next().and(objects.last()).map(|last| last.key.clone());
        ObjectPage { objects, next_token }
    }
}

fn apply_damage(object: Bytes, damage: Option<ObjectDamage>) -> Option<Bytes> {
    match damage {
        Some(damage) => damage.apply(object),
        None => Some(object),
    }
}

#[async_trait]
impl ObjectStore for SimStore {
    async fn put(&self, key: &str, data: Bytes) -> Result<(), StoreError> {
        self.insert_object(key, data);
        Ok(())
    }

    async fn create(&self, key: &str, data: Bytes) -> Result<(), StoreError> {
        if self.get_object(key).is_some() {
            return Err(StoreError::AlreadyExists);
        }
        self.put(key, data).await
    }

    async fn start_get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<ObjectBody, StoreError> {
        let data = self.read_with_damage(key, range, None)?;
        Ok(Box::pin(async { Ok(data) }))
    }

    async fn list(&self, prefix: &str, token: Option<String>) -> Result<ObjectPage, StoreError> {
        Ok(self.list_page(prefix, token))
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        keys.iter().for_each(|key| drop(self.remove_object(key)));
        Ok(())
    }
}
