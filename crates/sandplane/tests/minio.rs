//! The product against MinIO. `MINIO_PROGRAM` names the server, or else `minio` is looked up in
//! `PATH`. Without either, the tests are reported as ignored.

#![allow(clippy::unwrap_used, reason = "test helpers")]
#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_macros,
    reason = "these tests use real time"
)]

#[allow(dead_code, unused_imports, reason = "the other test binary uses the rest")]
#[path = "processes/support/mod.rs"]
mod support;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::{env, fs};

use libtest_mimic::{Arguments, Trial};
use sandplane_client::Device;
use sandplane_local_cluster::PortReservation;
use sandplane_protocol::api::CreateSession;
use sandplane_runtime::ObjectStore;
use sandplane_runtime_tokio::{S3Config, S3Credentials, S3Store};
use tempfile::TempDir;

use crate::support::{
    CommandResult, MIB, Sandbox, TestCluster, create_command, generate_bytes, run_command,
    wait_until,
};

const BUCKET: &str = "snapshots";
const REGION: &str = "eu-test-1";
const ACCESS_KEY_ID: &str = "test-user";
const SECRET_KEY: &str = "test-secret-key";

/// A server on a loopback port, with one empty bucket.
struct Minio {
    process: Child,
    config: S3Config,
    directory: TempDir,
    _port: PortReservation,
}

impl Minio {
    async fn start(program: &Path) -> Self {
        let (directory, port) = (tempfile::tempdir().unwrap(), PortReservation::new(0).unwrap());
        fs::create_dir_all(directory.path().join("data").join(BUCKET)).unwrap();
        let process = Command::new(program)
            .args(["server", "--quiet", "--address", &port.address().to_string()])
            .arg(directory.path().join("data"))
            .env_clear()
            .env("HOME", directory.path())
            .envs([("MINIO_ROOT_USER", ACCESS_KEY_ID), ("MINIO_ROOT_PASSWORD", SECRET_KEY)])
            .envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")])
            .env("MINIO_SITE_REGION", REGION)
            .stdin(Stdio::null())
            .spawn()
            .unwrap_or_else(|error| panic!("cannot run {}: {error}", program.display()));
        let endpoint = Some(format!("http://{}", port.address()));
        let config = S3Config::new(endpoint, BUCKET, S3Credentials::new(ACCESS_KEY_ID, SECRET_KEY));
        let config = S3Config { region: REGION.to_owned(), ..config };
        let mut minio = Self { process, config, directory, _port: port };
        wait_until("MinIO lists the bucket", async || {
            assert_eq!(minio.process.try_wait().unwrap(), None, "MinIO has exited");
            S3Store::new(minio.config.clone()).unwrap().list("", None).await.is_ok()
        })
        .await;
        minio
    }

    async fn list_keys(&self, pattern: &str) -> BTreeSet<String> {
        let page = S3Store::new(self.config.clone()).unwrap().list("", None).await.unwrap();
        assert_eq!(page.next_token, None);
        page.objects.into_iter().map(|it| it.key).filter(|key| key.contains(pattern)).collect()
    }

    fn run_cli(&self, arguments: &str, bucket: &str, secret_key: &str) -> CommandResult {
        let endpoint = self.config.endpoint.as_ref().unwrap();
        let mut command = create_command(&format!(
            "{arguments} --s3-endpoint {endpoint} --s3-region {REGION} --s3-bucket {bucket} \
             --s3-access-key-id {ACCESS_KEY_ID}"
        ));
        command.current_dir(&self.directory).env("TMPDIR", self.directory.path());
        run_command(command.env("SANDPLANE_S3_SECRET_KEY", secret_key))
    }
}

impl Drop for Minio {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

async fn a_session_moves_between_hosts_and_its_objects_are_collected(minio: &Minio) {
    let cluster =
        TestCluster::start_with(|options| options.external_store = Some(minio.config.clone()))
            .await;
    let image = generate_bytes(1, 4 * MIB + 1);
    fs::write(cluster.get_directory().join("disk.img"), &image).unwrap();
    let build = "template build base --disk-image disk.img --memory 8MiB --disk 32MiB";
    cluster.run_cli(build).expect_text();
    let template_keys = minio.list_keys("/templates/").await;
    assert!(template_keys.len() >= 2, "{template_keys:?}");

    let request = CreateSession {
        template: Some("base".parse().unwrap()),
        ..CreateSession::new("moved".parse().unwrap())
    };
    let mut sandbox = Sandbox::create_empty(&cluster.client, &request).await;
    sandbox.contents[Device::Disk as usize][..image.len()].copy_from_slice(&image);
    let mut previous_keys = BTreeSet::new();
    for _ in 0..2 {
        // Each round overwrites all that the previous one has stored.
        sandbox.write(Device::Memory, 17, MIB).await;
        sandbox.write(Device::Disk, 3 * MIB, 20 * MIB).await;
        sandbox.evict().await;
        wait_until("the previous snapshot is collected", async || {
            minio.list_keys("/sessions/").await.is_disjoint(&previous_keys)
        })
        .await;
        previous_keys = minio.list_keys("/sessions/").await;
        assert!(previous_keys.len() > 2, "{previous_keys:?}");
        sandbox.resume(Some(&cluster.get_other_host(&sandbox.get_host()))).await;
        sandbox.verify().await;
    }
    cluster.run_cli("fleet verify").expect_text();
    cluster.run_cli("fleet throttle").expect_failure(1, &["no local store"]);

    cluster.client.delete_session(&sandbox.id, None).await.unwrap();
    wait_until("no object of the session remains", async || {
        minio.list_keys("/sessions/").await.is_empty()
    })
    .await;
    assert_eq!(minio.list_keys("/templates/").await, template_keys);
}

async fn demo_bench_and_dev_use_the_external_store(minio: &Minio) {
    let run = |arguments| minio.run_cli(arguments, BUCKET, SECRET_KEY);
    assert!(run("demo --sessions 1").expect_text().contains("written matched"));
    assert!(!minio.list_keys("/sessions/demo-1/").await.is_empty());

    let workload = include_str!("../../../workloads/smoke.toml");
    fs::write(minio.directory.path().join("smoke.toml"), workload).unwrap();
    let report = run("bench --workload smoke.toml --json").expect_json();
    assert_ne!(report["check"]["audited_session_count"], 0);
    assert!(!minio.list_keys("/sessions/bench-").await.is_empty());

    run("dev --port 0 --store-latency 1ms").expect_failure(1, &["--store-*", "--s3-endpoint"]);
    minio.run_cli("dev --port 0", "missing", SECRET_KEY).expect_failure(1, &["NoSuchBucket"]);
    minio.run_cli("dev --port 0", BUCKET, "wrong").expect_failure(1, &["SignatureDoesNotMatch"]);
}

fn find_program() -> Option<PathBuf> {
    env::var_os("MINIO_PROGRAM").map(PathBuf::from).or_else(|| {
        let directories = env::var_os("PATH")?;
        env::split_paths(&directories).map(|it| it.join("minio")).find(|path| path.is_file())
    })
}

fn create_trial<F: AsyncFn(&Minio) + Send + 'static>(test: F) -> Trial {
    let name = std::any::type_name::<F>().trim_start_matches("minio::");
    let run_test = move || {
        let program = find_program().ok_or("set MINIO_PROGRAM, or put minio in PATH")?;
        tokio::runtime::Runtime::new()?
            .block_on(async { test(&Minio::start(&program).await).await });
        Ok(())
    };
    Trial::test(name, run_test).with_ignored_flag(find_program().is_none())
}

fn main() {
    let trials = vec![
        create_trial(a_session_moves_between_hosts_and_its_objects_are_collected),
        create_trial(demo_bench_and_dev_use_the_external_store),
    ];
    libtest_mimic::run(&Arguments::from_args(), trials).exit()
}
