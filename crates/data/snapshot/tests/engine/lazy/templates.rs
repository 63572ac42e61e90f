//! Template pages are left out of a VM only while the cache holds them.

use futures::FutureExt;

use super::*;

#[test]
fn template_is_installed_if_the_cache_cannot_store_it() {
    run_lazy_test(async |host| {
        let (pager, loader) =
            host.restore_lazily(&host.start_engine(LARGE_CACHE_BYTES, 0).await).await;
        host.disk.set_full(true);
        loader.load_pages(LoadScope::Session).await.unwrap();
        assert!(pager.check_contents(&host.session).iter().all(Vec::is_empty));
    });
}

#[test]
fn load_ends_only_once_the_template_is_cached_although_another_load_was_cancelled() {
    run_lazy_test(async |host| {
        let (engine, store) = (host.start_engine(LARGE_CACHE_BYTES, 0).await, &host.fixture.store);
        let (_, cancelled_loader) = host.restore_lazily(&engine).await;
        let (pager, loader) = host.restore_lazily(&engine).await;
        let (runtime, delay) = (&host.fixture.runtime, Duration::from_secs(5));
        store
            .set_faults(move |_, key| key.contains("templates").then_some(Fault::Delay(3 * delay)));
        let cancelled_load =
            runtime.timeout(2 * delay, cancelled_loader.load_pages(LoadScope::Session));
        let load = runtime.sleep(delay).then(|()| loader.load_pages(LoadScope::Session));
        let (cancelled_result, result) = futures::join!(cancelled_load, load);
        assert!(cancelled_result.is_err() && result.is_ok());
        assert!(loader.has_missing_pages());
        assert_eq!(loader.wait_for_template_eviction().now_or_never(), None);

        store.set_faults(|_, _| Some(Fault::Fail));
        loader.load_pages(LoadScope::All).await.unwrap();
        assert!(pager.check_contents(&host.session).iter().all(Vec::is_empty));
    });
}
