//! A read whose response can take longer to transfer than an attempt may last.

use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::{StreamExt, stream};
use sandplane_runtime::Body;

use crate::exchange::{AttemptError, Request, check_api_error, require_success};
use crate::failover::Latency;
use crate::{Cause, Client, ClientError, Outcome};

impl Client {
    /// Returns the body of a GET. Only the wait for a response's head is hedged, so one body is
    /// transferred at a time. A transfer that fails starts again on the next coordinator.
    pub(crate) async fn download(&self, request: &Request) -> Result<Bytes, ClientError> {
        let coordinator_count = self.config.coordinator_urls.len();
        let transfers = async {
            let mut remaining_count = coordinator_count;
            loop {
                let (url, response) = self.open_download(request).await?;
                let response = response.map(|body| self.limit_stalls(body));
                match request.buffer_response(response, url).await {
                    Ok(response) => return Ok(response.into_body()),
                    Err(cause) if remaining_count == 0 => return Err(cause.into()),
                    Err(_) => remaining_count -= 1,
                }
                let index = self.preferred_index.load(Ordering::Relaxed);
                self.preferred_index.store((index + 1) % coordinator_count, Ordering::Relaxed);
            }
        };
        let timeout = self.config.transfer_timeout;
        let result = self.runtime.timeout(timeout, transfers).await;
        let result: Result<_, ClientError> = result.unwrap_or(Err(Cause::Timeout(timeout).into()));
        result.map_err(|error| error.with_outcome(Outcome::NotApplied))
    }

    /// Returns the first 2xx response with its unread body, and the URL of its coordinator.
    async fn open_download<'a>(
        &'a self,
        request: &'a Request,
    ) -> Result<(&'a str, http::Response<Body>), ClientError> {
        let send_attempt = |url, timeout| async move {
            let attempt = async {
                let response =
                    request.receive_head(&self.runtime, url, &self.config.api_token).await?;
                if response.status().is_success() {
                    return Ok(response);
                }
                let response = check_api_error(request.buffer_response(response, url).await?)?;
                Ok::<_, AttemptError>(require_success(response)?.map(Body::from))
            };
            let result = self.runtime.timeout(timeout, attempt).await;
            Ok((url, result.map_err(|_| Cause::Timeout(timeout))??))
        };
        self.run_attempts(&request.method, Latency::Consensus, send_attempt).await
    }

    /// Makes `body` fail once no data has arrived for `timeout`.
    fn limit_stalls(&self, body: Body) -> Body {
        let timeout = self.config.timeout;
        let state = (self.runtime.clone(), body.into_data_stream());
        Body::from_stream(stream::try_unfold(state, move |(runtime, mut chunks)| async move {
            let chunk = runtime.timeout(timeout, chunks.next()).await?.transpose()?;
            Ok::<_, Box<dyn std::error::Error + Send + Sync>>(
                chunk.map(|it| (it, (runtime, chunks))),
            )
        }))
    }
}
