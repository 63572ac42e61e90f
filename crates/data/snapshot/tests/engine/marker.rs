//! The reads of the cluster marker that uploads share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures::future::join_all;

use crate::fixture::{BLOCKED_TIMEOUT, Fixture, Session, run_test};
use crate::store::{Fault, Method};

async fn save_new_session(fixture: &Fixture, name: &str) {
    fixture.save_session(&mut Session::with_packs(name, 1), false).await;
}

#[test]
fn uploads_read_the_marker_at_most_four_times_a_second() {
    run_test(0, async |fixture| {
        let read_count = Arc::new(AtomicU32::new(0));
        let counter = read_count.clone();
        fixture.store.set_faults(move |_, key| {
            counter.fetch_add(key.ends_with("marker").into(), Ordering::Relaxed);
            None
        });
        let save_later = async |index: u32| {
            fixture.runtime.sleep(index * Duration::from_millis(20)).await;
            save_new_session(&fixture, &format!("s{index}")).await;
        };
        join_all((0..100).map(save_later)).await;
        assert!((8..=10).contains(&read_count.load(Ordering::Relaxed)), "{read_count:?}");
    });
}

#[test]
fn upload_accepts_no_read_that_began_before_its_packs_were_stored() {
    run_test(0, async |fixture| {
        save_new_session(&fixture, "first").await;
        fixture.runtime.sleep(Duration::from_secs(1)).await;
        // Only the first read finds the marker, and its answer arrives late.
        let mut fault = Some(Fault::Delay(Duration::from_secs(5)));
        fixture.store.set_faults(move |method, key| {
            (method == Method::Get && key.ends_with("marker"))
                .then(|| fault.take().unwrap_or(Fault::Fail))
        });
        let late_upload = async {
            fixture.runtime.sleep(Duration::from_secs(1)).await;
            fixture.runtime.timeout(BLOCKED_TIMEOUT, save_new_session(&fixture, "late")).await
        };
        let ((), result) = futures::join!(save_new_session(&fixture, "early"), late_upload);
        assert!(result.is_err());
    });
}

#[test]
fn stalled_read_delays_no_other_upload() {
    run_test(0, async |fixture| {
        save_new_session(&fixture, "first").await;
        let mut fault = Some(Fault::Delay(BLOCKED_TIMEOUT));
        fixture.store.set_faults(move |_, key| fault.take_if(|_| key.ends_with("marker")));
        let uploads = join_all(["a", "b"].map(|name| save_new_session(&fixture, name)));
        fixture.runtime.timeout(Duration::from_secs(1), uploads).await.unwrap();
    });
}
