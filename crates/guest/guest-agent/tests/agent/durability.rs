//! A file call succeeds only after a sync of the directory that it changed.

use http::Request;
use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W, sock_filter, sock_fprog};
use serde_json::json;

use crate::fixture::TestAgent;

/// Makes `fsync` fail with `EIO` in this thread and in those that it starts. `fdatasync`, which the
/// agent uses for contents, still succeeds.
fn inject_fsync_errors() {
    let encode = |code: u32, jf, k| sock_filter { code: code as u16, jt: 0, jf, k };
    let mut filter = [
        encode(BPF_LD | BPF_W | BPF_ABS, 0, 0),
        encode(BPF_JMP | BPF_JEQ | BPF_K, 1, libc::SYS_fsync as u32),
        encode(BPF_RET | BPF_K, 0, libc::SECCOMP_RET_ERRNO | libc::EIO as u32),
        encode(BPF_RET | BPF_K, 0, libc::SECCOMP_RET_ALLOW),
    ];
    let program = sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    // SAFETY: `program` describes `filter`, and both outlive the calls.
    unsafe {
        assert_eq!(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1_u64, 0_u64, 0_u64, 0_u64), 0);
        let mode = u64::from(libc::SECCOMP_MODE_FILTER);
        assert_eq!(libc::prctl(libc::PR_SET_SECCOMP, mode, &raw const program), 0);
    }
}

#[tokio::test]
async fn file_call_fails_if_its_directory_cannot_be_synced() {
    let agent = TestAgent::new();
    for name in ["replaced", "moved", "removed"] {
        std::fs::write(agent.home.join(name), "previous").unwrap();
    }
    inject_fsync_errors();
    for (path, body) in [
        ("/files?path=created", json!("new")),
        ("/files?path=replaced", json!("new")),
        ("/filesystem.Filesystem/MakeDir", json!({ "path": "directory" })),
        ("/filesystem.Filesystem/Move", json!({ "source": "moved", "destination": "target" })),
        ("/filesystem.Filesystem/Remove", json!({ "path": "removed" })),
    ] {
        let (status, message) = agent.send_request(Request::post(path), body.to_string()).await;
        assert_eq!(status, 500, "{path}: {message:?}");
    }
}
