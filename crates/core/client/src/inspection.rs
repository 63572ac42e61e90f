//! The routes that explain a session's past and the cluster's present.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use http::Method;
use sandplane_lifecycle::SessionId;
use sandplane_protocol::ErrorCode;
use sandplane_protocol::activity::Activity;
use sandplane_protocol::inspection::{Overview, SessionHistory, UploadList, UploadQuery};

use crate::exchange::{Request, create_backoff, decode_json};
use crate::{Client, ClientConfig, ClientError};

impl Client {
    /// Returns a session's recent transitions and rejected actions.
    pub async fn get_session_history(&self, id: &SessionId) -> Result<SessionHistory, ClientError> {
        self.get_json(format!("/v1/sessions/{id}/history"), &()).await
    }

    /// Returns the uploads in flight on one host, or on up to 64.
    pub async fn list_uploads(&self, query: &UploadQuery) -> Result<UploadList, ClientError> {
        self.get_json("/v1/uploads".into(), query).await
    }

    /// Returns the sources of recent resumes, the migrations and the unsaved work of all hosts.
    pub async fn get_activity(&self) -> Result<Activity, ClientError> {
        self.get_json("/v1/activity".into(), &()).await
    }

    /// Returns one replica's view of the cluster. This needs no quorum. A replica that is cut off from
    /// its peers answers too, so its view is used only if no other replica has a better one.
    pub async fn get_overview(&self) -> Result<Overview, ClientError> {
        let get_rank = |overview: &Overview| (overview.has_quorum(), !overview.is_stale);
        let request = Request::new(Method::GET, "/v1/overview");
        let mut best: Overview = self.get_json(request.path.clone(), &()).await?;
        let ClientConfig { coordinator_urls, api_token, attempt_timeout, timeout, .. } =
            &*self.config;
        let deadline = self.runtime.now() + *timeout;
        // A replica at its request limit may be the one with a quorum.
        let ask_replica = async |url: &String| {
            let mut backoff = create_backoff();
            loop {
                let result = request.send(&self.runtime, url, api_token, *attempt_timeout).await;
                let is_refused =
                    result.as_ref().is_err_and(|it| it.error.code() == Some(ErrorCode::Overloaded));
                if !is_refused || self.runtime.now() >= deadline {
                    return result;
                }
                backoff.wait(&self.runtime).await;
            }
        };
        let mut responses: FuturesUnordered<_> = coordinator_urls.iter().map(ask_replica).collect();
        while get_rank(&best) != (true, true)
            && let Some(response) = responses.next().await
        {
            if let Ok(Ok(overview)) = response.map(decode_json::<Overview>)
                && get_rank(&overview) > get_rank(&best)
            {
                best = overview;
            }
        }
        Ok(best)
    }
}
