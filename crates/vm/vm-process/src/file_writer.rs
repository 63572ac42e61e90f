//! A thread that changes a VM's disk files, so that a stalled file system cannot block the VM's own thread.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use tokio::sync::Notify;

/// Longer than the pause with which Linux throttles a writer of dirty pages.
pub(crate) const WRITE_TIMEOUT: Duration = Duration::from_millis(500);

type Job = Box<dyn FnOnce() + Send>;

/// Runs one job at a time. Its callers exclude each other.
pub(crate) struct FileWriter {
    timeout: Duration,
    /// The thread starts with the first job. It holds `None` if that has failed.
    sender: OnceLock<Option<mpsc::Sender<Job>>>,
    state: Arc<State>,
}

#[derive(Default)]
struct State {
    is_busy: AtomicBool,
    /// Notified at the end of each job.
    idle_signal: Notify,
}

fn spawn_thread() -> Option<mpsc::Sender<Job>> {
    let (sender, receiver) = mpsc::channel::<Job>();
    let builder = std::thread::Builder::new().name("file-writer".to_owned());
    builder.spawn(move || receiver.into_iter().for_each(|job| job())).ok().map(|_| sender)
}

impl FileWriter {
    pub(crate) fn new(timeout: Duration) -> Self {
        Self { timeout, sender: OnceLock::new(), state: Arc::default() }
    }

    /// Returns whether a job has exceeded the timeout, and still runs.
    pub(crate) fn is_stalled(&self) -> bool {
        self.state.is_busy.load(SeqCst)
    }

    /// Completes once the writer is not stalled.
    pub(crate) fn wait_until_idle(&self) -> impl Future<Output = ()> + use<> {
        let state = self.state.clone();
        async move {
            loop {
                let signal = state.idle_signal.notified();
                if !state.is_busy.load(SeqCst) {
                    return;
                }
                signal.await;
            }
        }
    }

    /// Returns `None` if the writer is stalled afterwards. `job` may then have any effect until the stall ends.
    pub(crate) fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let Some(sender) = self.sender.get_or_init(spawn_thread) else { return Some(job()) };
        if self.is_stalled() {
            return None;
        }
        self.state.is_busy.store(true, SeqCst);
        let ((output_sender, output), state) = (mpsc::sync_channel(1), self.state.clone());
        let job = move || {
            let output = job();
            state.is_busy.store(false, SeqCst);
            state.idle_signal.notify_waiters();
            output_sender.send(output).ok();
        };
        sender.send(Box::new(job)).expect("the thread outlives its sender");
        output.recv_timeout(self.timeout).ok()
    }
}
