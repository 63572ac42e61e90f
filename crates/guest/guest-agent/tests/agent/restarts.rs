//! What survives the end of an agent.

use std::io::{BufRead, BufReader};
use std::process::Command;
use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use http::Request;
use hyper_util::rt::TokioIo;
use rustix::process::{self, Pid, Resource, Rlimit, Signal};
use sandplane_guest_init::Supervisor;
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;

use crate::fixture::{TestAgent, WAIT_TIMEOUT, encode_frames, wait_until};
use crate::processes::create_input;
use crate::readers::start_script_reader;

const SUBREAPER_VARIABLE: &str = "SANDPLANE_TEST_IS_SUBREAPER";

/// The agent's executable, with this process in the role of process 1.
struct SupervisedAgent {
    client: TestAgent,
    supervisor: Arc<Supervisor>,
    run: Option<(Pid, JoinHandle<()>)>,
}

impl SupervisedAgent {
    async fn start_agent(&mut self) {
        let (stdout, writer) = std::io::pipe().unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_sandplane-guest-agent"));
        command.arg("127.0.0.1:0").arg(self.client.root.path()).stdout(writer);
        let supervisor = self.supervisor.clone();
        let task = tokio::task::spawn_blocking(move || supervisor.run_agent(command).unwrap());
        let line = BufReader::new(stdout).lines().next().unwrap().unwrap();
        let address = line.rsplit(' ').next().unwrap().to_owned();
        self.client.router = Router::new().fallback(async move |request: Request<Body>| {
            let stream = TokioIo::new(TcpStream::connect(address).await.unwrap());
            let (mut sender, connection) =
                hyper::client::conn::http1::handshake(stream).await.unwrap();
            tokio::spawn(connection);
            sender.send_request(request).await.unwrap()
        });
        let output = self.client.start_script("echo $PPID", json!({})).await.read_to_end().await;
        self.run = Some((Pid::from_raw(output.stdout.trim().parse().unwrap()).unwrap(), task));
    }

    async fn kill_agent(&mut self) {
        let (pid, task) = self.run.take().unwrap();
        process::kill_process(pid, Signal::KILL).unwrap();
        task.await.unwrap();
    }

    async fn restart_agent(&mut self) {
        self.kill_agent().await;
        self.start_agent().await;
    }

    async fn start_script(&self, script: &str, options: Value) -> Value {
        self.client.start_script(script, options).await.read_selector().await
    }

    async fn call_method(&self, method: &str, message: Value) -> Value {
        let reply = self.client.call_method(&format!("process.Process/{method}"), message).await;
        assert_eq!(reply["code"], Value::Null, "{method}: {reply}");
        reply
    }
}

impl Drop for SupervisedAgent {
    fn drop(&mut self) {
        if let Some((pid, _)) = self.run {
            process::kill_process(pid, Signal::KILL).ok();
        }
    }
}

/// Runs `test` in a process of its own, because a supervisor reaps the children of all threads.
async fn run_supervised(test: impl AsyncFnOnce(SupervisedAgent)) {
    if std::env::var_os(SUBREAPER_VARIABLE).is_none() {
        let output = Command::new(std::env::current_exe().unwrap())
            .args(["--exact", std::thread::current().name().unwrap()])
            .env(SUBREAPER_VARIABLE, "1")
            .output()
            .unwrap();
        let report = String::from_utf8_lossy(&output.stdout);
        return assert!(output.status.success() && report.contains(" 1 passed"), "{report}");
    }
    // The kernel's initial soft limit, which a guest's process 1 has.
    let limit = process::getrlimit(Resource::Nofile);
    process::setrlimit(Resource::Nofile, Rlimit { current: Some(1024), ..limit }).unwrap();
    process::set_child_subreaper(Some(process::getpid())).unwrap();
    let supervisor = Arc::new(Supervisor::new().unwrap());
    let mut agent = SupervisedAgent { client: TestAgent::new(), supervisor, run: None };
    agent.start_agent().await;
    tokio::time::timeout(WAIT_TIMEOUT, test(agent)).await.unwrap();
}

#[tokio::test]
async fn command_keeps_its_streams_and_exit_code_through_restarts() {
    run_supervised(async |mut agent| {
        let script =
            "cat trigger; echo written; : >written; read line; echo $line; cat >&2; exit 7";
        let trigger = agent.client.home.join("trigger");
        rustix::fs::mkfifoat(rustix::fs::CWD, &trigger, rustix::fs::Mode::RWXU).unwrap();
        let process = agent.start_script(script, json!({ "tag": "build" })).await;
        let listing = agent.call_method("List", json!({})).await;

        // The command writes to stdout while no agent runs.
        agent.kill_agent().await;
        std::fs::write(trigger, "").unwrap();
        wait_until(async || agent.client.home.join("written").exists()).await;
        agent.start_agent().await;
        agent.restart_agent().await;

        assert_eq!(agent.call_method("List", json!({})).await, listing);
        let events = agent.client.connect_process(&json!({ "tag": "build" })).await;
        agent.call_method("SendInput", create_input(&process, "one\ntwo")).await;
        agent.call_method("CloseStdin", json!({ "process": process })).await;
        let output = events.read_to_end().await;
        assert!(output.stdout.ends_with("one\n"), "{output:?}");
        assert_eq!((output.stderr.as_str(), &output.end["exitCode"]), ("two", &json!(7)));
    })
    .await;
}

#[tokio::test]
async fn output_and_exit_code_that_no_client_has_survive_a_restart() {
    run_supervised(async |mut agent| {
        let script = "echo one; read line; echo two; exit 7";
        let mut events = agent.client.start_script(script, json!({})).await;
        let process = events.read_selector().await;
        events.read_until(|output| output.stdout == "one\n").await;
        agent.client.confirm_stream(events).await;
        agent.call_method("SendInput", create_input(&process, "\n")).await;
        agent.client.wait_until_idle().await;
        agent.restart_agent().await;
        let output = agent.client.connect_process(&process).await.read_to_end().await;
        assert_eq!((output.stdout.as_str(), &output.end["exitCode"]), ("two\n", &json!(7)));
    })
    .await;
}

#[tokio::test]
async fn ended_command_with_a_backlog_survives_a_restart() {
    run_supervised(async |mut agent| {
        let script = "read line; head -c 40M /dev/zero; exit 7";
        let mut unread_events = agent.client.start_script(script, json!({})).await;
        let process = unread_events.read_selector().await;
        let events = agent.client.connect_process(&process).await;
        agent.call_method("SendInput", create_input(&process, "\n")).await;
        events.read_to_end().await;
        agent.restart_agent().await;
        let output = agent.client.connect_process(&process).await.read_to_end().await;
        assert_eq!(output.end["exitCode"], 7, "{}", output.error);
    })
    .await;
}

#[tokio::test]
async fn next_agent_adopts_more_commands_than_the_initial_limit_on_open_files_allows() {
    run_supervised(async |mut agent| {
        for _ in 0..300 {
            agent.start_script("exec cat", json!({})).await;
        }
        let listing = agent.call_method("List", json!({})).await;
        agent.restart_agent().await;
        assert!(agent.call_method("List", json!({})).await == listing);
        let output = agent.client.start_script("ulimit -Sn", json!({})).await.read_to_end().await;
        assert_eq!(output.stdout, "1024\n");
    })
    .await;
}

#[tokio::test]
async fn terminal_survives_a_restart() {
    run_supervised(async |mut agent| {
        let process = agent.start_script("read line; stty size", json!({ "pty": {} })).await;
        agent.restart_agent().await;
        let events = agent.client.connect_process(&process).await;
        let update = json!({ "process": process, "pty": { "size": { "cols": 100, "rows": 50 } } });
        agent.call_method("Update", update).await;
        agent.call_method("SendInput", create_input(&process, "\n")).await;
        assert_eq!(events.read_to_end().await.stdout.trim(), "50 100");
    })
    .await;
}

#[tokio::test]
async fn signal_reaches_an_adopted_command_and_the_children_of_one_that_exited() {
    run_supervised(async |mut agent| {
        // The subshell's `cat` ends once the shell, which holds the FIFO open, has exited.
        let orphaning = "mkfifo f; (cat f; echo ready; exec sleep 1000) & exec 3>f; exit 5";
        for (script, expected_code) in [("echo ready; exec sleep 1000", -1), (orphaning, 5)] {
            let mut events = agent.client.start_script(script, json!({})).await;
            let process = events.read_selector().await;
            events.read_until(|output| output.stdout == "ready\n").await;
            for _ in 0..2 {
                agent.call_method("CloseStdin", json!({ "process": process })).await;
                agent.restart_agent().await;
            }
            let events = agent.client.connect_process(&process).await;
            let request = json!({ "process": process, "signal": "SIGNAL_SIGKILL" });
            agent.call_method("SendSignal", request).await;
            assert_eq!(events.read_to_end().await.end["exitCode"], expected_code, "{script}");
        }
    })
    .await;
}

#[tokio::test]
async fn timeout_of_a_command_survives_a_restart() {
    run_supervised(async |mut agent| {
        let request = Request::post("/process.Process/Start").header("connect-timeout-ms", "1000");
        let frames = encode_frames(&[json!({ "process": { "cmd": "sleep", "args": ["1000"] } })]);
        let selector = agent.client.open_stream(request, frames).await.read_selector().await;
        let pid = Pid::from_raw(selector["pid"].as_i64().unwrap() as i32).unwrap();
        agent.restart_agent().await;
        wait_until(async || process::test_kill_process(pid).is_err()).await;
    })
    .await;
}

#[tokio::test]
async fn environment_is_read_from_the_disk_and_never_dropped_silently() {
    let mut agent = TestAgent::new();
    for init in [json!({ "envVars": { "A": "one" } }), json!({ "envVars": { "B": "two" } })] {
        assert_eq!(agent.send_request(Request::post("/init"), init.to_string()).await.0, 204);
        agent.replace_router();
    }
    let output = agent.start_script("echo $A $B", json!({})).await.read_to_end().await;
    assert_eq!(output.stdout, "one two\n");

    std::fs::write(agent.get_state_directory().join("environment.json"), "{").unwrap();
    agent.replace_router();
    let error = agent.start_script("true", json!({})).await.read_to_end().await.error;
    assert!(error["message"].as_str().unwrap().contains("environment.json"), "{error}");
}

#[tokio::test]
async fn ended_command_keeps_its_tag_and_exit_code_but_not_its_request() {
    run_supervised(async |mut agent| {
        let envs = json!({ "SECRET": "x".repeat(100_000) });
        let options = json!({ "tag": "ended", "process": { "envs": envs } });
        agent.client.start_script("exit 3", options).await.read_to_end().await;
        // This process is the supervisor, so it has the descriptor of each record.
        let paths = std::fs::read_dir("/proc/self/fd").unwrap().map(|it| it.unwrap().path());
        let records = paths.filter(|path| {
            path.read_link().is_ok_and(|it| it.to_string_lossy().starts_with("/memfd:command"))
        });
        let max_size = records.map(|path| path.metadata().unwrap().len()).max().unwrap();
        assert!(max_size < 1000, "a record has {max_size} bytes");

        agent.restart_agent().await;
        let events = agent.client.connect_process(&json!({ "tag": "ended" })).await;
        assert_eq!(events.read_to_end().await.end["exitCode"], 3);
    })
    .await;
}

/// Makes the calling thread's `pthread_create` fail as it does at the limit on threads. `fork` uses
/// another system call, and still succeeds.
fn refuse_new_threads() {
    let create_instruction =
        |code: u32, jf, k| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let mut filter = [
        create_instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
        create_instruction(libc::BPF_JMP | libc::BPF_JEQ, 1, libc::SYS_clone3 as u32),
        create_instruction(libc::BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::EAGAIN as u32),
        create_instruction(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
    ];
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    // SAFETY: the second call reads `program` and `filter`, which outlive it.
    unsafe {
        assert_eq!(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1_u64, 0_u64, 0_u64, 0_u64), 0);
        let mode = u64::from(libc::SECCOMP_MODE_FILTER);
        assert_eq!(libc::prctl(libc::PR_SET_SECCOMP, mode, &raw const program), 0);
    }
}

#[tokio::test]
async fn supervisor_without_a_free_thread_reaps_orphans_and_keeps_their_exit_codes() {
    run_supervised(async |mut agent| {
        let script = "until [ -e trigger ]; do sleep 0.01; done; exit 7";
        let process = agent.start_script(script, json!({})).await;
        agent.kill_agent().await;
        std::fs::write(agent.client.home.join("trigger"), "").unwrap();
        let status_path = format!("/proc/{}/stat", process["pid"]);
        wait_until(async || std::fs::read_to_string(&status_path).unwrap().contains(") Z ")).await;

        let supervisor = agent.supervisor.clone();
        let attempt = std::thread::spawn(move || {
            refuse_new_threads();
            supervisor.run_agent(Command::new("true"))
        });
        assert_eq!(attempt.join().unwrap().unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
        assert!(!std::fs::exists(status_path).unwrap(), "the zombie still occupies a thread slot");

        agent.start_agent().await;
        let output = agent.client.connect_process(&process).await.read_to_end().await;
        assert_eq!(output.end["exitCode"], 7);
    })
    .await;
}

#[tokio::test]
async fn restore_releases_a_hold_that_would_otherwise_last() {
    run_supervised(async |agent| {
        let script = "head -c 3000000 /dev/zero; touch ended";
        drop(start_script_reader(&agent.client, script, true).await);
        wait_until(async || {
            // The renewal keeps the hold from expiring.
            agent.client.send_request(Request::post("/readers/7/acknowledge?offset=0"), "").await;
            agent.supervisor.announce_restore();
            agent.client.home.join("ended").exists()
        })
        .await;
    })
    .await;
}

#[tokio::test]
async fn file_calls_succeed_while_the_agent_cannot_create_a_thread() {
    run_supervised(async |agent| {
        let pid = agent.run.as_ref().unwrap().0;
        // A thread that is still starting would map memory after the measurement.
        wait_until(async || {
            let mut tasks = std::fs::read_dir(format!("/proc/{}/task", pid.as_raw_pid())).unwrap();
            tasks.all(|task| {
                std::fs::read_to_string(task.unwrap().path().join("stat")).unwrap().contains(") S ")
            })
        })
        .await;
        let sizes = std::fs::read_to_string(format!("/proc/{}/statm", pid.as_raw_pid())).unwrap();
        let page_count: u64 = sizes.split(' ').next().unwrap().parse().unwrap();
        // A thread's stack needs 2 MiB.
        let current = Some(page_count * 4096 + (3 << 19));
        process::prlimit(Some(pid), Resource::As, Rlimit { current, maximum: current }).unwrap();
        let client = &agent.client;
        assert_eq!(client.send_request(Request::post("/files?path=a"), "text").await.0, 200);
        assert_eq!(client.send_request(Request::get("/files?path=a"), "").await.1, "text");
    })
    .await;
}
