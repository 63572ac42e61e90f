//! The writes of one request, several of them in flight at a time.

use futures::{StreamExt, stream};
use sandplane_client::{Cause, ClientError, Outcome};

use super::session::{Attempt, SessionDriver};
use crate::content::Extent;
use crate::history::GuestRequest;

impl SessionDriver<'_> {
    /// Writes `extents`, of which the last one is applied last.
    pub(super) async fn write_all(
        &mut self,
        extents: &[Extent],
        attempt: &mut Attempt,
    ) -> Result<(), ClientError> {
        let concurrency = self.generator.population.workload.client.write_concurrency.get();
        let mut remaining = extents.to_vec();
        if let (2.., [first, middle @ .., last]) = (concurrency, extents) {
            // The first write obtains the route, and resolves earlier writes of unknown outcome.
            self.write(*first, attempt).await?;
            remaining = Box::pin(self.write_concurrently(middle, concurrency, attempt)).await?;
            remaining.push(*last);
        }
        for extent in remaining {
            self.write(extent, attempt).await?;
        }
        Ok(())
    }

    /// Sends each of `extents` at most once, and none after a failure or the attempt's deadline.
    /// Returns those that were not applied. Fails if the outcome of one is unknown.
    async fn write_concurrently(
        &mut self,
        extents: &[Extent],
        concurrency: u32,
        attempt: &Attempt,
    ) -> Result<Vec<Extent>, ClientError> {
        let Some(route) = self.state.route.clone() else { return Ok(extents.to_vec()) };
        let (session, progress) = (&self.session, &self.generator.context.progress);
        let state = &*self.state;
        let send_write = async |extent: Extent| {
            let remaining_time = attempt.get_remaining_time(session.runtime.now());
            let timeout = state.compute_send_timeout(remaining_time);
            let request = session.send_guest_request(&route, GuestRequest::Write(extent));
            let timed_out =
                ClientError { outcome: Outcome::Unknown, cause: Cause::Timeout(timeout) };
            (extent, session.runtime.timeout(timeout, request).await.unwrap_or(Err(timed_out)))
        };
        let mut unsent = extents.iter().copied();
        let mut in_flight: stream::FuturesUnordered<_> =
            unsent.by_ref().take(concurrency as usize).map(&send_write).collect();
        let (mut refused, mut unresolved, mut unknown_error) = (Vec::new(), Vec::new(), None);
        while let Some((extent, result)) = in_flight.next().await {
            match result.inspect_err(|error| progress.lock().add_error(error)) {
                Ok(_) => progress.lock().written_bytes += extent.range.length,
                Err(error) if error.outcome == Outcome::NotApplied => refused.push(extent),
                Err(error) => {
                    unresolved.push(extent.range);
                    unknown_error = Some(error);
                }
            }
            let is_late = attempt.get_remaining_time(session.runtime.now()).is_zero();
            if refused.is_empty() && unknown_error.is_none() && !is_late {
                in_flight.extend(unsent.next().map(&send_write));
            }
        }
        drop(in_flight);
        if let Some(error) = unknown_error {
            self.state.unresolved_writes.extend(unresolved);
            self.state.is_behind_failure = true;
            self.state.route = None;
            return Err(error);
        }
        refused.extend(unsent);
        Ok(refused)
    }
}
