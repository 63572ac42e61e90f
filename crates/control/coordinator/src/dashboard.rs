//! The dashboard's static files. They hold no data: the page asks for a token and calls the API.

use axum::Router;
use axum::routing::get;
use http::header;

const CONTENT_SECURITY_POLICY: &str =
    "default-src 'self'; form-action 'none'; frame-ancestors 'none'; base-uri 'none'";

/// The path, content type and content of each file.
const FILES: [(&str, &str, &str); 8] = [
    ("/dashboard", "text/html; charset=utf-8", include_str!("../dashboard/index.html")),
    ("/dashboard/style.css", "text/css", include_str!("../dashboard/style.css")),
    ("/dashboard/main.js", "text/javascript", include_str!("../dashboard/main.js")),
    ("/dashboard/activity.js", "text/javascript", include_str!("../dashboard/activity.js")),
    ("/dashboard/cells.js", "text/javascript", include_str!("../dashboard/cells.js")),
    ("/dashboard/elements.js", "text/javascript", include_str!("../dashboard/elements.js")),
    ("/dashboard/hosts.js", "text/javascript", include_str!("../dashboard/hosts.js")),
    ("/dashboard/views.js", "text/javascript", include_str!("../dashboard/views.js")),
];

pub(crate) fn create_router() -> Router {
    FILES.into_iter().fold(Router::new(), |router, (path, content_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, content)))
    })
}
