use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt, chown, symlink};
use std::path::Path;

use axum::body::Body;
use futures::{SinkExt, stream};
use http::request::Builder;
use http::{Request, StatusCode};
use rustix::fs::{CWD, Mode, XattrFlags, getxattr, mkfifoat, setxattr};
use serde_json::json;

use crate::fixture::TestAgent;

fn list_names(directory: &Path) -> Vec<String> {
    let entries = fs::read_dir(directory).unwrap();
    let mut names: Vec<_> =
        entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

fn read_text(agent: &TestAgent, path: &str) -> String {
    fs::read_to_string(agent.home.join(path)).unwrap()
}

async fn upload_text(agent: &TestAgent, path: &str, text: &'static str) -> StatusCode {
    agent.send_request(Request::post(format!("/files?path={path}")), text).await.0
}

fn create_multipart_request(query: &str) -> Builder {
    Request::post(format!("/files{query}"))
        .header("content-type", "multipart/form-data; boundary=X")
}

fn encode_part(name: &str) -> String {
    format!(
        "--X\r\nContent-Disposition: form-data; name=\"file\"; filename=\"{name}\"\r\n\r\nnew\r\n"
    )
}

#[tokio::test]
async fn interrupted_upload_keeps_the_previous_file_and_creates_none() {
    let agent = TestAgent::new();
    upload_text(&agent, "existing", "previous").await;
    for name in ["existing", "absent"] {
        let chunks = stream::iter([Ok("fragment"), Err(io::Error::other("connection reset"))]);
        for (request, body) in [
            (Request::post(format!("/files?path={name}")), Body::from_stream(chunks)),
            (create_multipart_request(""), (encode_part(name) + "without a boundary").into()),
        ] {
            assert_eq!(agent.send_request(request, body).await.0, 400);
            assert_eq!(read_text(&agent, "existing"), "previous");
            assert_eq!(list_names(&agent.home), ["existing"]);
        }
    }
}

#[tokio::test]
async fn upload_is_invisible_until_it_is_complete_and_a_refused_one_is_read_to_its_end() {
    let agent = TestAgent::new();
    upload_text(&agent, "file", "previous").await;
    for (query, expected_status) in [
        ("path=.", 400),
        ("path=file&username=nobody", 400),
        ("path=a&path=b", 400),
        ("path=file", 200),
    ] {
        let (mut sender, receiver) = futures::channel::mpsc::channel(0);
        let send_chunks = async {
            for _ in 0..5 {
                sender.send(io::Result::Ok("x")).await.expect("the agent reads the whole body");
                assert_eq!(read_text(&agent, "file"), "previous");
                assert_eq!(list_names(&agent.home), ["file"]);
            }
            drop(sender);
        };
        let request = Request::post(format!("/files?{query}"));
        let exchange = agent.send_request(request, Body::from_stream(receiver));
        assert_eq!(futures::join!(exchange, send_chunks).0.0, expected_status, "{query}");
    }
    assert_eq!(read_text(&agent, "file"), "xxxxx");
}

#[tokio::test]
async fn overwrite_keeps_owner_mode_attributes_and_links() {
    let agent = TestAgent::new();
    let path = agent.home.join("file");
    symlink("file", agent.home.join("link")).unwrap();
    symlink(agent.home.join("link"), agent.home.join("outer")).unwrap();
    assert_eq!(upload_text(&agent, "outer", "through a dangling link").await, 200);
    if rustix::process::geteuid().is_root() {
        chown(&path, Some(12), Some(34)).unwrap();
    }
    fs::set_permissions(&path, Permissions::from_mode(0o4750)).unwrap();
    setxattr(&path, "user.label", b"value", XattrFlags::empty()).unwrap();
    let read_attributes = || {
        let (metadata, mut label) = (path.metadata().unwrap(), [0; 5]);
        getxattr(&path, "user.label", &mut label).unwrap();
        (metadata.uid(), metadata.gid(), metadata.mode(), label)
    };
    let expected = read_attributes();

    assert_eq!(upload_text(&agent, "outer", "renamed").await, 200);
    assert_eq!((read_text(&agent, "file").as_str(), read_attributes()), ("renamed", expected));
    fs::hard_link(&path, agent.home.join("hard")).unwrap();
    for text in ["longer than before", "short", ""] {
        assert_eq!(upload_text(&agent, "outer", text).await, 200);
        assert_eq!((read_text(&agent, "hard").as_str(), read_attributes()), (text, expected));
    }
    assert!(agent.home.join("link").is_symlink() && agent.home.join("outer").is_symlink());
    assert_eq!(list_names(&agent.home), ["file", "hard", "link", "outer"]);
    assert_eq!(list_names(&agent.get_state_directory()), [""; 0]);
}

#[tokio::test]
async fn special_file_and_link_cycle_are_not_replaced() {
    let agent = TestAgent::new();
    mkfifoat(CWD, agent.home.join("fifo"), Mode::RWXU).unwrap();
    symlink("cycle", agent.home.join("cycle")).unwrap();
    assert_eq!(upload_text(&agent, "fifo", "text").await, 400);
    assert_eq!(upload_text(&agent, "cycle", "text").await, 500);
    assert!(agent.home.join("fifo").metadata().unwrap().file_type().is_fifo());
    assert!(agent.home.join("cycle").is_symlink());
}

#[tokio::test]
async fn next_agent_completes_an_interrupted_copy_and_removes_temporary_names() {
    let mut agent = TestAgent::new();
    let records = agent.get_state_directory();
    fs::create_dir_all(&records).unwrap();
    for (record, name, contents, has_temporary_name) in [
        ("upload-copy-1-1", "copied", "ne, then old bytes", true),
        ("upload-copy-1-2", "not-linked", "previous", false),
        ("upload-rename-1-3", "not-renamed", "previous", true),
    ] {
        fs::write(agent.home.join(name), contents).unwrap();
        symlink(agent.home.join(name), records.join(record)).unwrap();
        if has_temporary_name {
            fs::write(agent.home.join(format!(".sandplane-{record}")), "new").unwrap();
        }
    }
    agent.replace_router();
    let contents: Vec<_> = list_names(&agent.home).iter().map(|it| read_text(&agent, it)).collect();
    assert_eq!(contents, ["new", "previous", "previous"]);
    assert_eq!(list_names(&records), [""; 0]);
}

#[tokio::test]
async fn multipart_file_name_is_exact_or_refused() {
    let ambiguous = ["a%22b", "a%09b", "a%0Ab", "a%1F", r"a\\b", r"a\", "a\x1bb"];
    let exact = ["50%25", "a%20b", "a%0a", "100%", r"a\b", "a\tb", " é; name=x ", "a+b&c"];
    for name in ambiguous.into_iter().chain(exact) {
        let agent = TestAgent::new();
        let body = encode_part(name) + "--X--\r\n";
        let (status, body) = agent.send_request(create_multipart_request(""), body).await;
        if exact.contains(&name) {
            assert_eq!((status.as_u16(), list_names(&agent.home)), (200, vec![name.to_owned()]));
        } else {
            assert_eq!((status.as_u16(), list_names(&agent.home)), (400, vec![]), "{name}");
            assert!(String::from_utf8_lossy(&body).contains("use_octet_stream"), "{body:?}");
        }
    }
    let body = encode_part("a") + &encode_part("b") + "--X--\r\n";
    assert_eq!(
        TestAgent::new().send_request(create_multipart_request("?path=a"), body).await.0,
        400
    );
}

#[tokio::test]
async fn batch_is_read_no_faster_than_its_files_are_written() {
    let agent = TestAgent::new();
    let home = agent.home.clone();
    let parts = (0..20_usize).map(move |index| {
        assert!(list_names(&home).len() + 2 >= index, "part {index} is read early");
        encode_part(&index.to_string())
    });
    let body = Body::from_stream(stream::iter(parts.chain(["--X--".into()]).map(io::Result::Ok)));
    assert_eq!(agent.send_request(create_multipart_request(""), body).await.0, 200);
    assert_eq!(list_names(&agent.home).len(), 20);

    let preamble = stream::iter((0..40).map(|_| io::Result::Ok(vec![b'x'; 64 << 10])));
    let (_, error) =
        agent.send_request(create_multipart_request(""), Body::from_stream(preamble)).await;
    assert!(String::from_utf8_lossy(&error).contains("no part begins"), "{error:?}");
}

#[tokio::test]
async fn gzip_upload_is_written_only_if_it_is_complete() {
    let (agent, contents) = (TestAgent::new(), vec![7; 1 << 20]);
    let mut compressed = Vec::new();
    let mut encoder = async_compression::tokio::bufread::GzipEncoder::new(&contents[..]);
    tokio::io::copy(&mut encoder, &mut compressed).await.unwrap();
    let two_members = compressed.repeat(2);
    for (body, expected_status) in
        [(&two_members[..], 200), (&compressed[..compressed.len() - 1], 400)]
    {
        let request = Request::post("/files?path=file").header("content-encoding", "GZIP");
        assert_eq!(agent.send_request(request, body.to_vec()).await.0, expected_status);
        assert!(std::fs::read(agent.home.join("file")).unwrap() == contents.repeat(2));
    }
}

#[tokio::test]
async fn upload_replaces_the_metadata_of_a_file_with_or_without_hard_links() {
    let agent = TestAgent::new();
    for (key, value, expected_status, expected) in [
        ("A", "1".into(), 200, json!({ "a": "1" })),
        ("b", "2".into(), 200, json!({ "b": "2" })),
        ("c", "3".repeat(4096), 400, json!({ "b": "2" })),
        ("linked", "4".into(), 200, json!({ "linked": "4" })),
    ] {
        if key == "linked" {
            std::fs::hard_link(agent.home.join("file"), agent.home.join("link")).unwrap();
        }
        let request = Request::post("/files?path=file").header(format!("X-Metadata-{key}"), value);
        assert_eq!(agent.send_request(request, "text").await.0, expected_status);
        let response =
            agent.call_method("filesystem.Filesystem/Stat", json!({ "path": "file" })).await;
        assert_eq!(response["entry"]["metadata"], expected);
    }
}

#[tokio::test]
async fn form_field_is_not_a_file_and_a_refused_form_changes_nothing() {
    let agent = TestAgent::new();
    let field = "--X\r\nContent-Disposition: form-data; name=\"note\"\r\n\r\ndraft\r\n";
    let file = &*encode_part("ignored");
    for (parts, expected_status, expected_text) in [
        ([field, file], 200, "new"),
        ([file, field], 200, "new"),
        ([field, field], 400, "previous"),
        ([file, file], 400, "previous"),
    ] {
        upload_text(&agent, "file", "previous").await;
        let (request, body) =
            (create_multipart_request("?path=file"), parts.concat() + "--X--\r\n");
        assert_eq!(agent.send_request(request, body).await.0, expected_status, "{parts:?}");
        assert_eq!(read_text(&agent, "file"), expected_text, "{parts:?}");
        assert_eq!(list_names(&agent.home), ["file"]);
    }
}
