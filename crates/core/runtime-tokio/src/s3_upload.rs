//! Repeats an upload that has stalled, and keeps the original open.
//!
//! A server that has read a body can be silent because it is still storing it, or because the
//! request is lost. Aborting the upload is wrong in the first case, and waiting in the second.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use sandplane_runtime::StoreError;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::s3_http::{S3HttpClient, SAMPLES_PER_TIMEOUT, StallWatch, create_stall_error};

/// The original may be idle for this many stall timeouts while its server answers probes.
const MAX_TIMEOUT_FACTOR: u32 = 64;
/// A repeat of up to this length adds no relevant load, and is not paced.
const SMALL_BODY_BYTES: usize = 256 << 10;

type Attempt = BoxFuture<'static, Result<(), StoreError>>;

/// Limits the repeats of one client, which would otherwise multiply the load on a congested store.
#[derive(Default)]
pub(crate) struct RepeatPacer {
    last_repeat_time: Mutex<Option<Instant>>,
    /// When a repeat last ended before its original, which suggests that older requests are lost too.
    last_winner_time: Mutex<Option<Instant>>,
}

impl RepeatPacer {
    /// Returns whether an upload that was last sent at `send_time` may be repeated now.
    fn admit_repeat(&self, send_time: Instant, interval: Duration) -> bool {
        if *self.last_winner_time.lock() > Some(send_time) {
            return true;
        }
        let mut last_repeat_time = self.last_repeat_time.lock();
        let is_due = last_repeat_time.is_none_or(|time| time.elapsed() >= interval);
        if is_due {
            *last_repeat_time = Some(Instant::now());
        }
        is_due
    }
}

/// Returns the result of the first attempt, unless a repeat succeeds or the server is down.
pub(crate) async fn upload_with_repeats(
    client: &S3HttpClient,
    pacer: &RepeatPacer,
    length: usize,
    create_attempt: impl Fn(StallWatch) -> Attempt,
) -> Result<(), StoreError> {
    let original = StallWatch::new(MAX_TIMEOUT_FACTOR);
    let success = Arc::new(Notify::new());
    let repeat_until_outage = async {
        let stall_timeout = client.sample_interval * SAMPLES_PER_TIMEOUT;
        let (mut tasks, mut watches) = (JoinSet::new(), vec![original.clone()]);
        let mut send_time = Instant::now();
        let are_idle = |watches: &[StallWatch]| watches.iter().all(StallWatch::is_idle);
        loop {
            sleep(client.sample_interval).await;
            if !are_idle(&watches) {
                continue;
            }
            if !client.probe_server(&original).await && are_idle(&watches) {
                return create_stall_error(stall_timeout);
            }
            for _ in 0..SAMPLES_PER_TIMEOUT {
                if !are_idle(&watches) {
                    break;
                }
                if length > SMALL_BODY_BYTES && !pacer.admit_repeat(send_time, stall_timeout) {
                    sleep(client.sample_interval).await;
                    continue;
                }
                // The factors are 1, 2, 1, 4, 1, 2, 1, 8, so that some repeat outlasts a slow
                // server although few are open at a time.
                let factor = 1 << watches.len().trailing_zeros();
                let watch = StallWatch::new(factor.min(MAX_TIMEOUT_FACTOR));
                let (attempt, success) = (create_attempt(watch.clone()), success.clone());
                tasks.spawn(async move { attempt.await.map(|()| success.notify_one()) });
                watches.push(watch);
                send_time = Instant::now();
                break;
            }
        }
    };
    tokio::select! {
        biased;
        result = create_attempt(original.clone()) => return result,
        () = success.notified() => {}
        error = repeat_until_outage => return Err(error),
    }
    *pacer.last_winner_time.lock() = Some(Instant::now());
    Ok(())
}
