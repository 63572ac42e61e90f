use http::Request;
use serde_json::Value;

use crate::fixture::TestAgent;

#[tokio::test]
async fn sample_is_within_the_totals_of_the_machine() {
    let (_, body) = TestAgent::new().send_request(Request::get("/metrics"), ()).await;
    let sample = &serde_json::from_slice::<Value>(&body).unwrap()[0];
    let get_number = |name: &str| sample[name].as_f64().unwrap();
    for (part, total) in
        [("memUsed", "memTotal"), ("memCache", "memTotal"), ("diskUsed", "diskTotal")]
    {
        assert!(get_number(part) <= get_number(total) && get_number(total) > 0.0, "{sample}");
    }
    assert!(get_number("cpuCount") >= 1.0 && get_number("cpuUsedPct") <= 100.0, "{sample}");
}
