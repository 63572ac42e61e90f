//! Keeping a sandbox from expiring while its host does not answer a request, which the host may not have received (R42).

use std::time::Duration;

use futures::channel::oneshot;
use sandplane_client::Client;
use sandplane_protocol::api::Session;

use crate::Adapter;

/// Most requests have their response by then.
const MAX_FIRST_RENEWAL_DELAY: Duration = Duration::from_secs(1);

/// Restarts a sandbox's timeout periodically, and when it is dropped without [`Self::record_answer`].
pub(crate) struct TimeoutRenewal(Option<oneshot::Sender<()>>);

impl TimeoutRenewal {
    pub(crate) fn record_answer(self) {
        self.0.map(|sender| sender.send(()));
    }
}

impl Adapter {
    /// Precedes a request to the guest of `session`. It does nothing for one without an expiry.
    pub(crate) fn start_timeout_renewal(&self, session: &Session) -> TimeoutRenewal {
        let Some(mut interval) = get_renewal_interval(session) else { return TimeoutRenewal(None) };
        let (sender, mut receiver) = oneshot::channel();
        let (runtime, client, mut session) =
            (self.runtime.clone(), self.client.clone(), session.clone());
        interval = interval.min(MAX_FIRST_RENEWAL_DELAY);
        self.runtime.spawn_detached(async move {
            loop {
                match runtime.timeout(interval, &mut receiver).await {
                    Ok(Ok(())) => return,
                    Ok(Err(_)) => return restart_timeout(&client, &session).await,
                    Err(_) => restart_timeout(&client, &session).await,
                }
                session = client.get_session(&session.id).await.unwrap_or(session);
                let Some(next_interval) = get_renewal_interval(&session) else { return };
                interval = next_interval;
            }
        });
        TimeoutRenewal(Some(sender))
    }
}

fn get_renewal_interval(session: &Session) -> Option<Duration> {
    let seconds = session.idle_timeout_seconds.filter(|_| session.is_timeout_running)?;
    Some(Duration::from_secs(seconds) / 3)
}

/// Writes the same timeout again. Unlike a resume, that undoes no pause. An update that has followed the read of
/// `session` voids it, and has restarted the timeout itself. A coordinator's refusal does that too.
async fn restart_timeout(client: &Client, session: &Session) {
    let Session { id, idle_timeout_generation, idle_timeout_seconds, .. } = session;
    client.replace_idle_timeout(id, *idle_timeout_generation, *idle_timeout_seconds).await.ok();
}
