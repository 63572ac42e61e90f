//! `openraft`'s channel and mutex traits on tokio's primitives, which need no tokio runtime and
//! wake their waiters in a deterministic order.

use openraft::async_runtime::{self as traits, SendError, TryRecvError};
use tokio::sync::{mpsc, oneshot};

/// The factory of all channel types.
pub(crate) struct Channels;

/// Gives a tokio type the trait implementation that the orphan rule denies it.
#[derive(Debug)]
pub(crate) struct Adapter<T>(T);

impl<T: Clone> Clone for Adapter<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl traits::Mpsc for Channels {
    type Sender<T: Send> = Adapter<mpsc::Sender<T>>;
    type Receiver<T: Send> = Adapter<mpsc::Receiver<T>>;
    type WeakSender<T: Send> = Adapter<mpsc::WeakSender<T>>;

    fn channel<T: Send>(capacity: usize) -> (Self::Sender<T>, Self::Receiver<T>) {
        let (sender, receiver) = mpsc::channel(capacity);
        (Adapter(sender), Adapter(receiver))
    }
}

impl<T: Send> traits::MpscSender<Channels, T> for Adapter<mpsc::Sender<T>> {
    async fn send(&self, message: T) -> Result<(), SendError<T>> {
        self.0.send(message).await.map_err(|error| SendError(error.0))
    }

    fn downgrade(&self) -> Adapter<mpsc::WeakSender<T>> {
        Adapter(self.0.downgrade())
    }
}

impl<T: Send> traits::MpscWeakSender<Channels, T> for Adapter<mpsc::WeakSender<T>> {
    fn upgrade(&self) -> Option<Adapter<mpsc::Sender<T>>> {
        self.0.upgrade().map(Adapter)
    }
}

impl<T: Send> traits::MpscReceiver<T> for Adapter<mpsc::Receiver<T>> {
    fn recv(&mut self) -> impl Future<Output = Option<T>> + Send {
        self.0.recv()
    }

    fn try_recv(&mut self) -> Result<T, TryRecvError> {
        self.0.try_recv().map_err(|error| match error {
            mpsc::error::TryRecvError::Empty => TryRecvError::Empty,
            mpsc::error::TryRecvError::Disconnected => TryRecvError::Disconnected,
        })
    }
}

impl traits::Oneshot for Channels {
    type Sender<T: Send> = Adapter<oneshot::Sender<T>>;
    type Receiver<T: Send> = oneshot::Receiver<T>;
    type ReceiverError = oneshot::error::RecvError;

    fn channel<T: Send>() -> (Self::Sender<T>, Self::Receiver<T>) {
        let (sender, receiver) = oneshot::channel();
        (Adapter(sender), receiver)
    }
}

impl<T: Send> traits::OneshotSender<T> for Adapter<oneshot::Sender<T>> {
    fn send(self, value: T) -> Result<(), T> {
        self.0.send(value)
    }
}

pub(crate) type Mutex<T> = Adapter<tokio::sync::Mutex<T>>;

impl<T: Send + 'static> traits::Mutex<T> for Mutex<T> {
    type Guard<'a> = tokio::sync::MutexGuard<'a, T>;

    fn new(value: T) -> Self {
        Self(tokio::sync::Mutex::new(value))
    }

    fn lock(&self) -> impl Future<Output = Self::Guard<'_>> + Send {
        self.0.lock()
    }
}
