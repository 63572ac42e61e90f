//! Estimates how much of an open PUT has reached the store.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hyper_util::client::legacy::connect::CaptureConnection;
use object_store::client::HttpRequest;
use parking_lot::Mutex;
use sandplane_runtime::PutObserver;

use crate::server::PROGRESS_HEADER;
use crate::transport::get_socket;

const REPORT_INTERVAL: Duration = Duration::from_millis(500);

/// Returns a future that reports to the [`PutObserver`] in the extensions of `request`.
///
/// A count in the server's `102 Processing` has precedence over TCP's acknowledgements, which
/// include the bytes in the server's buffers.
pub(crate) fn report_put_progress(
    request: &mut HttpRequest,
    connection: CaptureConnection,
) -> impl Future<Output = Infallible> + use<> {
    let observer: Option<PutObserver> = request.extensions_mut().remove();
    let reported_bytes = Arc::new(Mutex::new(None));
    hyper::ext::on_informational(request, {
        let reported_bytes = reported_bytes.clone();
        move |response| {
            let value = response.headers().get(PROGRESS_HEADER);
            *reported_bytes.lock() = value.and_then(|it| it.to_str().ok()?.parse::<u64>().ok());
        }
    });
    async move {
        loop {
            tokio::time::sleep(REPORT_INTERVAL).await;
            let reported_bytes = *reported_bytes.lock();
            let byte_count =
                reported_bytes.or_else(|| get_socket(&connection)?.count_delivered_bytes());
            if let Some((observer, byte_count)) = observer.as_ref().zip(byte_count) {
                observer(byte_count);
            }
        }
    }
}
