//! A watch channel that wakes its receivers in the order in which they began to wait. tokio's
//! wakes them in random order, which makes a simulation unrepeatable.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use openraft::async_runtime::watch::{RecvError, SendError, Watch, WatchReceiver, WatchSender};
use parking_lot::{RwLock, RwLockReadGuard};
use tokio::sync::Notify;

use super::channels::Channels;

/// A value whose changes can be awaited.
#[derive(Default)]
pub struct Watched<T> {
    value: RwLock<T>,
    /// Incremented while the write lock is held.
    version: AtomicU64,
    changed: Notify,
}

impl<T> Watched<T> {
    /// Wraps `value`.
    pub fn new(value: T) -> Self {
        Self { value: RwLock::new(value), version: AtomicU64::new(0), changed: Notify::new() }
    }

    /// Returns the current value.
    pub fn get(&self) -> T
    where
        T: Clone,
    {
        self.value.read().clone()
    }

    /// Replaces the value, and wakes the waiters.
    pub fn set(&self, value: T) {
        self.modify(|current| {
            *current = value;
            true
        });
    }

    /// Runs `change`, and wakes the waiters if it returns `true`.
    pub fn modify(&self, change: impl FnOnce(&mut T) -> bool) -> bool {
        let mut value = self.value.write();
        let is_modified = change(&mut value);
        if is_modified {
            self.version.fetch_add(1, SeqCst);
            drop(value);
            self.changed.notify_waiters();
        }
        is_modified
    }

    /// Waits until `extract` returns a result for the current value.
    pub async fn wait_for<R>(&self, mut extract: impl FnMut(&T) -> Option<R>) -> R {
        loop {
            // A `Notified` receives `notify_waiters` from its creation on.
            let changed = self.changed.notified();
            if let Some(result) = extract(&self.value.read()) {
                return result;
            }
            changed.await;
        }
    }

    /// Waits until `condition` holds for the current value.
    pub async fn wait_until(&self, condition: impl Fn(&T) -> bool) {
        self.wait_for(|value| condition(value).then_some(())).await;
    }
}

struct Channel<T> {
    watched: Watched<T>,
    sender_count: AtomicUsize,
    receiver_count: AtomicUsize,
}

pub(crate) struct Sender<T>(Arc<Channel<T>>);

pub(crate) struct Receiver<T> {
    channel: Arc<Channel<T>>,
    seen_version: u64,
}

impl Watch for Channels {
    type Sender<T: Send + Sync> = Sender<T>;
    type Receiver<T: Send + Sync> = Receiver<T>;
    type Ref<'a, T: Send + 'a> = RwLockReadGuard<'a, T>;

    fn channel<T: Send + Sync>(value: T) -> (Sender<T>, Receiver<T>) {
        let channel = Channel {
            watched: Watched::new(value),
            sender_count: AtomicUsize::new(1),
            receiver_count: AtomicUsize::new(0),
        };
        let sender = Sender(Arc::new(channel));
        let receiver = sender.subscribe();
        (sender, receiver)
    }
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        self.0.sender_count.fetch_add(1, SeqCst);
        Self(self.0.clone())
    }
}

impl<T> Drop for Sender<T> {
    fn drop(&mut self) {
        if self.0.sender_count.fetch_sub(1, SeqCst) == 1 {
            self.0.watched.changed.notify_waiters();
        }
    }
}

impl<T: Send + Sync> WatchSender<Channels, T> for Sender<T> {
    fn send(&self, value: T) -> Result<(), SendError<T>> {
        if self.0.receiver_count.load(SeqCst) == 0 {
            return Err(SendError(value));
        }
        self.0.watched.set(value);
        Ok(())
    }

    fn send_if_modified<F: FnOnce(&mut T) -> bool>(&self, modify: F) -> bool {
        self.0.watched.modify(modify)
    }

    fn borrow_watched(&self) -> RwLockReadGuard<'_, T> {
        self.0.watched.value.read()
    }

    fn subscribe(&self) -> Receiver<T> {
        Receiver::new(&self.0, self.0.watched.version.load(SeqCst))
    }
}

impl<T> Receiver<T> {
    fn new(channel: &Arc<Channel<T>>, seen_version: u64) -> Self {
        channel.receiver_count.fetch_add(1, SeqCst);
        Self { channel: channel.clone(), seen_version }
    }
}

impl<T> Clone for Receiver<T> {
    fn clone(&self) -> Self {
        Self::new(&self.channel, self.seen_version)
    }
}

impl<T> Drop for Receiver<T> {
    fn drop(&mut self) {
        self.channel.receiver_count.fetch_sub(1, SeqCst);
    }
}

impl<T: Send + Sync> WatchReceiver<Channels, T> for Receiver<T> {
    async fn changed(&mut self) -> Result<(), RecvError> {
        let Channel { watched, sender_count, .. } = &*self.channel;
        loop {
            let changed = watched.changed.notified();
            // Read first, so that the final value is reported before the channel's end.
            let is_closed = sender_count.load(SeqCst) == 0;
            let version = watched.version.load(SeqCst);
            if version != self.seen_version {
                self.seen_version = version;
                return Ok(());
            }
            if is_closed {
                return Err(RecvError(()));
            }
            changed.await;
        }
    }

    fn borrow_watched(&self) -> RwLockReadGuard<'_, T> {
        self.channel.watched.value.read()
    }

    fn borrow_and_update(&mut self) -> RwLockReadGuard<'_, T> {
        let value = self.channel.watched.value.read();
        self.seen_version = self.channel.watched.version.load(SeqCst);
        value
    }
}
