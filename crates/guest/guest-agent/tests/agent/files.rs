use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use http::{Request, StatusCode};
use serde_json::{Value, json};

use crate::fixture::TestAgent;

async fn call_with_path(agent: &TestAgent, method: &str, path: &str) -> Value {
    agent.call_method(&format!("filesystem.Filesystem/{method}"), json!({ "path": path })).await
}

#[tokio::test]
async fn file_is_written_overwritten_moved_and_removed() {
    let agent = TestAgent::new();
    let data: Vec<u8> = (0..1_000_000_u32).map(|index| (index % 251) as u8).collect();
    for contents in [vec![0; 2_000_000], data.clone()] {
        let (status, _) = agent.send_request(Request::post("/files?path=a/b/data"), contents).await;
        assert_eq!(status, StatusCode::OK);
    }
    let request = json!({ "source": "~/a/b/data", "destination": "c/moved" });
    let entry = &agent.call_method("filesystem.Filesystem/Move", request).await["entry"];
    assert_eq!((&entry["size"], &entry["owner"]), (&json!("1000000"), &json!("user")));
    assert_eq!(agent.send_request(Request::get("/files?path=c/moved"), ()).await.1, data);

    for _ in 0..2 {
        assert_eq!(call_with_path(&agent, "Remove", "c").await, json!({}));
    }
    assert_eq!(call_with_path(&agent, "Stat", "c/moved").await["code"], "not_found");
}

#[tokio::test]
async fn multipart_upload_is_listed_to_the_requested_depth_without_following_links() {
    let agent = TestAgent::new();
    let encode_part = |name| {
        format!(
            "--X\r\nContent-Disposition: form-data; name=\"file\"; filename=\"{name}\"\r\n\r\n{name}\r\n"
        )
    };
    let request = Request::post("/files").header("content-type", "multipart/form-data; boundary=X");
    agent.send_request(request, encode_part("a/b/deep") + &encode_part("top") + "--X--\r\n").await;
    assert_eq!(std::fs::read_to_string(agent.home.join("a/b/deep")).unwrap(), "a/b/deep");
    std::os::unix::fs::symlink("a", agent.home.join("link")).unwrap();

    let listing = agent.call_method("filesystem.Filesystem/ListDir", json!({ "depth": 2 })).await;
    let entries = listing["entries"].as_array().unwrap();
    assert_eq!(
        entries.iter().map(|entry| &entry["name"]).collect::<Vec<_>>(),
        ["a", "b", "link", "top"]
    );
    assert_eq!(entries[2]["symlinkTarget"], json!(agent.home.join("a")));
    call_with_path(&agent, "Remove", "link/").await;
    assert!(agent.home.join("a/b/deep").exists() && !agent.home.join("link").exists());
}

#[tokio::test]
async fn wrong_file_types_and_missing_paths_are_refused() {
    let agent = TestAgent::new();
    agent.send_request(Request::post("/files?path=directory/file"), "text").await;
    for (method, path, expected) in [
        ("MakeDir", "directory", "already_exists"),
        ("MakeDir", "directory/file", "invalid_argument"),
        ("ListDir", "directory/file", "invalid_argument"),
        ("ListDir", "missing", "not_found"),
        ("Remove", "", "invalid_argument"),
    ] {
        assert_eq!(call_with_path(&agent, method, path).await["code"], expected, "{method} {path}");
    }
    for (request, expected) in [
        (Request::get("/files"), 400),
        (Request::get("/files?path=missing"), 404),
        (Request::get("/files?path=directory"), 400),
        (Request::post("/files?path=directory"), 400),
        (Request::post("/files?path=directory/file").header("content-encoding", "br"), 501),
        (Request::post("/files?path=directory/file").header("content-encoding", "gzip"), 400),
    ] {
        assert_eq!(agent.send_request(request, ()).await.0, expected);
    }
    assert_eq!(std::fs::read_to_string(agent.home.join("directory/file")).unwrap(), "text");
}

#[tokio::test]
async fn download_of_a_file_without_a_size_is_complete() {
    let agent = TestAgent::new();
    let (_, contents) = agent.send_request(Request::get("/files?path=/proc/version"), "").await;
    assert_eq!(contents, std::fs::read("/proc/version").unwrap());
}

#[tokio::test]
async fn removal_of_a_listed_name_that_is_not_utf8_is_refused() {
    let agent = TestAgent::new();
    std::fs::write(agent.home.join(OsStr::from_bytes(b"caf\xe9")), "").unwrap();
    let listing = agent.call_method("filesystem.Filesystem/ListDir", json!({ "path": "." })).await;
    let request = json!({ "path": listing["entries"][0]["path"] });
    let error = agent.call_method("filesystem.Filesystem/Remove", request).await;
    assert_eq!(error["code"], "invalid_argument");
}

#[tokio::test]
async fn download_declares_no_length_that_a_shrinking_file_could_miss() {
    let agent = TestAgent::new();
    std::fs::write(agent.home.join("report"), vec![1; 3 << 20]).unwrap();
    let response = agent.open_response(Request::get("/files?path=report"), "").await;
    std::fs::write(agent.home.join("report"), "short").unwrap();
    assert_eq!(response.headers().get("content-length"), None);
    assert_eq!(response.headers()["sandplane-file-size"], (3 << 20).to_string());
    // The first chunk was read before the response's head.
    let contents = axum::body::to_bytes(response.into_body(), usize::MAX).await.unwrap();
    assert!(contents == vec![1; 32 << 10], "{} bytes", contents.len());
}

#[tokio::test]
async fn file_that_cannot_be_read_fails_with_its_error() {
    let request = Request::get("/files?path=/proc/self/mem");
    let (status, body) = TestAgent::new().send_request(request, "").await;
    let text = String::from_utf8_lossy(&body);
    assert!(!status.is_success() && text.contains("/proc/self/mem"), "{status}: {text}");
}

#[tokio::test]
async fn download_of_several_chunks_is_complete() {
    let agent = TestAgent::new();
    let expected = Vec::from_iter((0..(3 << 20) + 1).map(|index| (index % 251) as u8));
    std::fs::write(agent.home.join("large"), &expected).unwrap();
    let response = agent.open_response(Request::get("/files?path=large"), "").await;
    let contents = axum::body::to_bytes(response.into_body(), usize::MAX).await.unwrap();
    assert!(contents == expected, "{} of {} bytes", contents.len(), expected.len());
}

#[tokio::test]
async fn removal_of_a_path_that_ends_in_a_parent_is_refused() {
    let agent = TestAgent::new();
    call_with_path(&agent, "MakeDir", "a/b").await;
    assert_eq!(call_with_path(&agent, "Remove", "a/b/../").await["code"], "invalid_argument");
    assert!(agent.home.join("a/b").exists());
}

#[tokio::test]
async fn removal_through_a_child_removes_the_directory() {
    let agent = TestAgent::new();
    call_with_path(&agent, "MakeDir", "a/b").await;
    assert_eq!(call_with_path(&agent, "Remove", "a/b/../../a").await, json!({}));
    assert!(!agent.home.join("a").exists());
}

#[tokio::test]
async fn path_of_a_directory_does_not_select_a_regular_file() {
    let agent = TestAgent::new();
    for name in ["file", "other"] {
        std::fs::write(agent.home.join(name), name).unwrap();
    }
    for path in ["file/", "file/."] {
        assert_eq!(call_with_path(&agent, "Remove", path).await["code"], "invalid_argument");
        for (source, destination) in [(path, "other"), ("other", path)] {
            let request = json!({ "source": source, "destination": destination });
            let error = agent.call_method("filesystem.Filesystem/Move", request).await;
            assert_eq!(error["code"], "invalid_argument");
        }
        assert_eq!(
            agent.send_request(Request::post(format!("/files?path={path}")), "").await.0,
            400
        );
    }
    assert_eq!(std::fs::read_to_string(agent.home.join("file")).unwrap(), "file");
}

#[tokio::test]
async fn path_of_a_directory_selects_no_link_and_creates_no_file() {
    let agent = TestAgent::new();
    std::fs::write(agent.home.join("file"), "file").unwrap();
    std::fs::create_dir(agent.home.join("directory")).unwrap();
    for (link, target) in [("link", "directory"), ("dangling", "missing")] {
        std::os::unix::fs::symlink(target, agent.home.join(link)).unwrap();
    }
    let move_entry = async |source: &str, destination: &str| {
        let request = json!({ "source": source, "destination": destination });
        agent.call_method("filesystem.Filesystem/Move", request).await
    };
    for path in ["link/", "link/.", "dangling/", "missing/", "missing/.", "missing/child/"] {
        for source in ["file", "link"] {
            assert_eq!(move_entry(source, path).await["code"], "invalid_argument", "{path}");
        }
        let upload = Request::post(format!("/files?path={path}"));
        assert_eq!(agent.send_request(upload, "").await.0, 400, "{path}");
    }
    assert_eq!(move_entry("link/", "missing").await["code"], "invalid_argument");
    for path in ["link/.", "link/./", "dangling/"] {
        assert_eq!(call_with_path(&agent, "Remove", path).await["code"], "invalid_argument");
        assert_eq!(move_entry(path, "missing").await["code"], "invalid_argument", "{path}");
    }
    assert!(agent.home.join("link").is_symlink() && !agent.home.join("missing").exists());
    assert_eq!(move_entry("directory/", "moved/").await["entry"]["name"], "moved");
    for path in ["moved/", "missing/"] {
        assert_eq!(call_with_path(&agent, "Remove", path).await, json!({}));
    }
    assert!(!agent.home.join("moved").exists());
}

#[tokio::test]
async fn move_through_its_source_reports_what_it_applied() {
    let agent = TestAgent::new();
    std::fs::create_dir(agent.home.join("a")).unwrap();
    let move_entry = async |source: &str, destination: &str| {
        let request = json!({ "source": source, "destination": destination });
        agent.call_method("filesystem.Filesystem/Move", request).await
    };
    assert_eq!(move_entry("a", "a/../b").await["entry"]["name"], "b");
    assert_eq!(move_entry("b/../b", "c").await["entry"]["name"], "c");
    assert_eq!(move_entry("c", "c/n/m/z").await["code"], "invalid_argument");
    assert_eq!(std::fs::read_dir(agent.home.join("c")).unwrap().count(), 0);
}

#[tokio::test]
async fn move_of_a_directory_onto_a_file_is_an_invalid_argument() {
    let agent = TestAgent::new();
    std::fs::create_dir(agent.home.join("directory")).unwrap();
    std::fs::write(agent.home.join("file"), "").unwrap();
    for (source, expected_code) in [("directory", "invalid_argument"), ("file/x", "not_found")] {
        let request = json!({ "source": source, "destination": "file" });
        let error = agent.call_method("filesystem.Filesystem/Move", request).await;
        assert_eq!(error["code"], expected_code, "{source}");
    }
}

#[tokio::test]
async fn refused_move_creates_no_directory() {
    let agent = TestAgent::new();
    std::fs::create_dir(agent.home.join("source")).unwrap();
    for destination in ["missing/..", "missing/../source/child/target"] {
        let request = json!({ "source": "source", "destination": destination });
        let error = agent.call_method("filesystem.Filesystem/Move", request).await;
        assert_eq!(error["code"], "invalid_argument", "{destination}");
        assert!(!agent.home.join("missing").exists(), "{destination}");
    }
}

#[tokio::test]
async fn removal_below_a_file_succeeds_like_that_of_any_missing_entry() {
    let agent = TestAgent::new();
    std::fs::write(agent.home.join("file"), "").unwrap();
    for path in ["file/x", "file/x/y"] {
        assert_eq!(call_with_path(&agent, "Remove", path).await, json!({}), "{path}");
    }
    assert!(agent.home.join("file").exists());
}
