//! Behaviour that only the real runtime has: directory locks, threads and sockets.

#![allow(clippy::disallowed_methods, clippy::unwrap_used, reason = "these tests use real sockets")]

use std::future::pending;
use std::io::ErrorKind;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::Router;
use futures::future::join_all;
use sandplane_runtime::{Body, CpuWork, Disk, TransportError};
use sandplane_runtime_tokio::{
    DirectoryDisk, bind_listener, create_runtime, lock_directory, serve,
};
use tokio::sync::Notify;

#[tokio::test]
async fn directory_stays_locked_while_a_file_is_open() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("a/b");
    let disk = DirectoryDisk::open(&path).unwrap();
    assert_eq!(disk.open("../x").await.err().unwrap().kind(), ErrorKind::InvalidInput);
    let file = disk.open("file").await.unwrap();
    drop(disk);
    assert_eq!(lock_directory(&path).unwrap_err().kind(), ErrorKind::ResourceBusy);
    drop(file);
    lock_directory(&path).unwrap();
}

#[tokio::test]
async fn subdirectory_that_cannot_be_created_is_empty_until_it_can() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("cache");
    // A dangling link fails the creation for root too.
    std::os::unix::fs::symlink("missing", &path).unwrap();
    let disk = DirectoryDisk::open(parent.path()).unwrap().open_subdirectory("cache").unwrap();
    assert!(disk.list().await.unwrap().is_empty() && disk.open("file").await.is_err());
    assert!(disk.get_space().await.unwrap().total_bytes > 0);
    std::fs::remove_file(&path).unwrap();
    disk.open("file").await.unwrap();
    disk.sync_directory().await.unwrap();
    assert_eq!(disk.list().await.unwrap(), ["file"]);
    assert!(path.join("file").exists());
}

#[test]
fn child_process_does_not_inherit_the_lock() {
    let directory = tempfile::tempdir().unwrap();
    let _lock = lock_directory(directory.path()).unwrap();
    let output = Command::new("ls").args(["-l", "/proc/self/fd/"]).stdin(Stdio::null()).output();
    let descriptors = String::from_utf8(output.unwrap().stdout).unwrap();
    assert!(descriptors.contains("/dev/null"));
    assert!(!descriptors.contains(directory.path().to_str().unwrap()));
}

#[tokio::test]
async fn compute_runs_at_most_one_job_per_core() {
    let (runtime, running_jobs) = (create_runtime(), Arc::new(AtomicUsize::new(0)));
    let core_count = std::thread::available_parallelism().unwrap().get();
    let jobs = (0..4 * core_count).map(|_| {
        let running_jobs = running_jobs.clone();
        runtime.compute(CpuWork::Unmetered, move || {
            running_jobs.fetch_add(1, Ordering::SeqCst);
            std::thread::sleep(Duration::from_millis(20));
            running_jobs.fetch_sub(1, Ordering::SeqCst)
        })
    });
    assert!(join_all(jobs).await.into_iter().all(|job_count| job_count <= core_count));
}

/// The allocator keeps freed memory for each thread that has used it.
#[tokio::test]
async fn compute_uses_one_thread_per_core_after_a_burst_of_blocking_calls() {
    let (runtime, core_count) = (create_runtime(), create_runtime().get_core_count());
    let barrier = Arc::new(std::sync::Barrier::new(2 * core_count + 2));
    let start_call =
        |barrier: Arc<std::sync::Barrier>| tokio::task::spawn_blocking(move || barrier.wait());
    join_all(vec![barrier; 2 * core_count + 2].into_iter().map(start_call)).await;
    let mut thread_ids = std::collections::BTreeSet::new();
    for _ in 0..4 * core_count {
        let get_thread_id = || format!("{:?}", std::thread::current().id());
        thread_ids.insert(runtime.compute(CpuWork::Unmetered, get_thread_id).await);
    }
    assert!(thread_ids.len() <= core_count, "{thread_ids:?}");
}

#[tokio::test]
async fn shutdown_ends_a_blocked_request_and_frees_the_address() {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    let request_started = Arc::new(Notify::new());
    let notifier = request_started.clone();
    let router = Router::new().fallback(async move || {
        notifier.notify_one();
        pending::<()>().await
    });
    let runtime = create_runtime();
    let request = http::Request::get(format!("http://{address}")).body(Body::empty()).unwrap();
    let server = serve(listener, router, request_started.notified());
    let (result, ()) = tokio::join!(runtime.send(request), server);
    assert!(matches!(result, Err(TransportError::Interrupted(_))));
    bind_listener(address).unwrap();
}
