//! A running cluster that becomes the first of two cells behind a router.

use sandplane_client::{Client, ClientConfig, Device};
use sandplane_lifecycle::CellNumber;
use sandplane_local_cluster::{ClusterOptions, LocalCluster, ROUTER_ID};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{CreateSession, ListSessions};
use sandplane_runtime_tokio::create_runtime;
use serde_json::Value;

use crate::support::{
    PROGRAM, REPLICA_IDS, Sandbox, WAIT_TIMEOUT, assert_refused, create_command, run_command,
    send_request, wait_until,
};

#[tokio::test]
async fn cluster_with_sessions_gains_a_cell_and_outlasts_its_failure() {
    let directory = tempfile::tempdir().unwrap();
    let run_cli = |arguments: &str| {
        run_command(
            create_command(arguments)
                .current_dir(&directory)
                .env("SANDPLANE_CLUSTER", directory.path())
                .env("SANDPLANE_TIMEOUT", "90s"),
        )
    };
    let run = |arguments: &str| run_cli(arguments).expect_text();
    let run_json = |arguments: &str| run_cli(&format!("{arguments} --json")).expect_json();
    let build_template = |name: &str, contents: &str| {
        std::fs::write(directory.path().join("image"), contents).unwrap();
        run(&format!("template build {name} --disk-image image --memory 1MiB --disk 1MiB"));
    };
    let options =
        ClusterOptions { host_count: 1, ..ClusterOptions::new(PROGRAM, directory.path()) };
    let mut first = LocalCluster::start(&options).await.unwrap();
    let second_options = options.prepare_cell(&first.get_description(), 2).unwrap();
    let second = LocalCluster::start(&second_options).await.unwrap();

    build_template("base", "one");
    run("tenant create north");
    let key = run("tenant create-key north").trim().parse().unwrap();
    let is_taken = |id: &String| {
        id.parse::<sandplane_lifecycle::SessionId>().unwrap().compute_owner(CellNumber(2)).0 == 2
    };
    let mut taken_ids = (0..).map(|number| format!("s{number}")).filter(is_taken);
    let mut old = Sandbox::create(first.client(), &taken_ids.next().unwrap()).await;
    old.write(Device::Disk, 0, 4096).await;

    let add_command = format!("cell add {}", second.client().get_urls().join(","));
    run(&add_command);
    assert_eq!(run(&add_command).matches("ready").count(), 2);
    first.start_router(0, second.client().get_urls().to_vec()).await.unwrap();
    let (url, token) = (first.get_node(ROUTER_ID).unwrap().url, first.get_description().api_token);
    let config = ClientConfig {
        timeout: WAIT_TIMEOUT,
        ..ClientConfig::new(vec![url.clone()], token.clone())
    };
    let client = Client::new(create_runtime(), config).unwrap();
    old.set_client(&client);
    old.evict().await;
    old.verify().await;
    assert_refused(
        second.client().create_session(&Sandbox::create_request(old.id.as_str())).await,
        ErrorCode::Misdirected,
    );

    // The new cell has the template, the tenant and its key.
    let new_id = taken_ids.next().unwrap();
    let request = CreateSession {
        template: Some("base".parse().unwrap()),
        ..CreateSession::new(new_id.parse().unwrap())
    };
    let tenant = client.with_token(key, "north".parse().unwrap());
    tenant.create_session(&request).await.unwrap();
    assert_eq!(
        tenant.open_proxied_guest(&request.id).read(Device::Disk, 0, 3).await.unwrap().data,
        "one"
    );
    assert_eq!(run_json("session list --cell 2")["sessions"][0]["id"], format!("north~{new_id}"));
    assert_eq!(tenant.get_own_tenant().await.unwrap().usage.sessions, 1);
    run_cli("tenant delete north").expect_failure(1, &["has sessions"]);

    build_template("base:next", "two");
    run("template tag base:next default");
    run("session create cell2-a --template base");
    let fork = run_json("session fork cell2-a")["sessions"][0]["id"].clone();
    let read_disk = |id: &Value| run(&format!("session read {} --length 3", id.as_str().unwrap()));
    assert_eq!(read_disk(&fork), "two");
    run_cli("session fork cell2-a cell1-b")
        .expect_failure(1, &["begin the id of a fork with cell2-"]);

    run(&format!("snapshot create {} named", old.id));
    run_cli("snapshot create cell2-a named").expect_failure(1, &["already exists"]);
    run("snapshot create cell2-a named --replace");
    assert_eq!(run_json("snapshot list")["snapshots"].as_array().unwrap().len(), 1);
    assert_eq!(read_disk(&run_json("session create --snapshot named")["id"]), "two");
    run_cli("session create cell1-b --snapshot named")
        .expect_failure(1, &["begin the id with cell2-"]);
    run("snapshot delete named");

    let sessions = client
        .list_all_sessions(&ListSessions { limit: Some(2), ..ListSessions::default() })
        .await
        .unwrap();
    assert_eq!(sessions.len(), 5);
    assert!(sessions.is_sorted_by_key(|session| session.id.clone()));
    run_cli("fleet hosts").expect_failure(1, &["pass --cell N"]);
    assert_eq!(run_json("fleet status")["cells"][1]["overview"]["hosts"][0]["id"], "host-1");
    assert!(
        run(&format!(
            "fleet hosts --cell 2 --coordinators {url} --api-token-file secrets/api-token"
        ))
        .contains("host-1")
    );

    for id in REPLICA_IDS {
        second.kill_node(id).await.unwrap();
    }
    first.kill_node(ROUTER_ID).await.unwrap();
    let config_file = directory.path().join("nodes/router/config.toml");
    let settings = std::fs::read_to_string(&config_file).unwrap();
    std::fs::write(
        config_file,
        settings.replace(&second.client().get_urls()[0], &first.client().get_urls()[0]),
    )
    .unwrap();
    first.restart_node(ROUTER_ID).unwrap();
    first.wait_for_node(ROUTER_ID).await.unwrap();
    old.evict().await;
    old.verify().await;
    for request_line in ["GET /v1/sessions/cell2-a", "GET /v1/sessions"] {
        let response = send_request(&url, request_line, Some(token.expose_secret()), "").await;
        assert_eq!(response.status(), 503);
        assert!(String::from_utf8_lossy(response.body()).contains("cell 2 is unavailable"));
    }
    wait_until("the router prefers cell 1", async || {
        client.choose_cell(None).await.unwrap() == Some(CellNumber::FIRST)
    })
    .await;
    assert!(
        run_json("session create --template base")["id"].as_str().unwrap().starts_with("cell1-")
    );

    REPLICA_IDS.into_iter().for_each(|id| second.restart_node(id).unwrap());
    assert_eq!(read_disk(&fork), "two");
}
