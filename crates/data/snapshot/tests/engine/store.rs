//! An in-memory store whose faults are chosen for each request and key.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use sandplane_runtime::{ObjectBody, ObjectInfo, ObjectPage, ObjectStore, Runtime, StoreError};

pub(crate) const LATENCY: Duration = Duration::from_millis(10);
const KEYS_PER_PAGE: usize = 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Method {
    Put,
    Get,
    List,
    Delete,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    Delay(Duration),
    Fail,
    /// The request is applied, and reported as failed.
    LoseResponse,
    /// A PUT is reported as successful, and not applied.
    LoseWrite,
    /// A GET reports that the object does not exist.
    HideObject,
    /// A GET has the bit with this index, modulo its length, inverted.
    FlipBit(usize),
    /// A GET returns its first half.
    Truncate,
}

type FaultSource = Box<dyn FnMut(Method, &str) -> Option<Fault> + Send>;

pub(crate) struct TestStore {
    runtime: Runtime,
    pub(crate) objects: Mutex<BTreeMap<String, Bytes>>,
    /// The first value written to each key, deleted ones included.
    first_values: Mutex<BTreeMap<String, Bytes>>,
    faults: Mutex<FaultSource>,
}

impl TestStore {
    pub(crate) fn new(runtime: Runtime) -> Self {
        let faults: Mutex<FaultSource> = Mutex::new(Box::new(|_, _| None));
        Self { runtime, objects: Mutex::default(), first_values: Mutex::default(), faults }
    }

    pub(crate) fn set_faults(
        &self,
        source: impl FnMut(Method, &str) -> Option<Fault> + Send + 'static,
    ) {
        *self.faults.lock() = Box::new(source);
    }

    pub(crate) fn clear_faults(&self) {
        self.set_faults(|_, _| None);
    }

    /// Returns the keys that contain `directory` and end in `extension`.
    pub(crate) fn find_keys(&self, directory: &str, extension: &str) -> Vec<String> {
        let is_match = |key: &&String| key.contains(directory) && key.ends_with(extension);
        self.objects.lock().keys().filter(is_match).cloned().collect()
    }

    pub(crate) fn sum_lengths(&self, directory: &str, extension: &str) -> usize {
        self.find_keys(directory, extension).iter().map(|key| self.objects.lock()[key].len()).sum()
    }

    async fn handle_request<T>(
        &self,
        method: Method,
        key: &str,
        apply: impl FnOnce(Option<Fault>) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let fault = self.faults.lock()(method, key);
        self.runtime
            .sleep(if let Some(Fault::Delay(delay)) = fault { delay } else { LATENCY })
            .await;
        match fault {
            Some(Fault::Fail) => Err(StoreError::Throttled),
            Some(Fault::LoseResponse) => apply(None).and(Err(StoreError::Failed("reset".into()))),
            _ => apply(fault),
        }
    }
}

#[async_trait]
impl ObjectStore for TestStore {
    async fn put(&self, key: &str, data: Bytes) -> Result<(), StoreError> {
        let first_value =
            self.first_values.lock().entry(key.into()).or_insert(data.clone()).clone();
        assert!(
            first_value == data || key.contains("/hints/"),
            "{key} was written with different bytes"
        );
        let apply = |fault| {
            if fault != Some(Fault::LoseWrite) {
                self.objects.lock().insert(key.into(), data);
            }
            Ok(())
        };
        self.handle_request(Method::Put, key, apply).await
    }

    async fn start_get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<ObjectBody, StoreError> {
        let apply = |fault| {
            let object = self.objects.lock().get(key).cloned().ok_or(StoreError::NotFound)?;
            let Range { start, end } = range.unwrap_or(0..u64::MAX);
            let mut data = object.get(start as usize..).unwrap_or_default().to_vec();
            data.truncate((end - start) as usize);
            match (fault, data.len()) {
                (_, 0) => return Err(StoreError::InvalidRange),
                (Some(Fault::HideObject), _) => return Err(StoreError::NotFound),
                (Some(Fault::FlipBit(bit)), length) => data[bit / 8 % length] ^= 1 << (bit % 8),
                (Some(Fault::Truncate), length) => data.truncate(length / 2),
                _ => {}
            }
            Ok(data.into())
        };
        let data = self.handle_request(Method::Get, key, apply).await?;
        Ok(Box::pin(async { Ok(data) }))
    }

    async fn list(&self, prefix: &str, token: Option<String>) -> Result<ObjectPage, StoreError> {
        let apply = |_| {
            let objects: Vec<ObjectInfo> = (self.objects.lock().iter())
                .filter(|(key, _)| key.starts_with(prefix) && Some(*key) > token.as_ref())
                .map(|(key, data)| ObjectInfo { key: key.clone(), length: data.len() as u64 })
                .take(KEYS_PER_PAGE)
                .collect();
            let next_token = objects.get(KEYS_PER_PAGE - 1).map(|last| last.key.clone());
            Ok(ObjectPage { objects, next_token })
        };
        self.handle_request(Method::List, prefix, apply).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        assert!(keys.len() <= 1000);
        let apply = |_| {
            keys.iter().for_each(|key| drop(self.objects.lock().remove(key)));
            Ok(())
        };
        self.handle_request(Method::Delete, &keys[0], apply).await
    }
}
