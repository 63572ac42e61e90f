//! `sandplane session exec` and `shell`.

use std::io::{self, IsTerminal, Write};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::Args;
use futures::{Stream, StreamExt, stream};
use rustix::termios::{OptionalActions, Termios, tcgetattr, tcgetwinsize, tcsetattr};
use sandplane_client::Client;
use sandplane_guest_agent::{
    CommandEvents, DATA_LOSS_CODE, INPUT_OFFSET_HEADER, encode_message_frame,
};
use sandplane_lifecycle::SessionId;
use sandplane_runtime::{Request, Runtime};
use serde_json::{Value, json};
use tokio::io::AsyncReadExt;
use tokio::signal::unix::{SignalKind, signal};

use super::guest_agent::{AgentRefusal, GuestAgent, UserArgument};
use super::session::parse_label;
use crate::output::{print_diagnostic, write_stdout};
use crate::{CommandFailed, OutcomeUnknown};

/// Three of the agent's keepalive intervals.
const EVENT_TIMEOUT: Duration = Duration::from_secs(90);
const SIGNAL_TIMEOUT: Duration = Duration::from_secs(5);
const INPUT_CHUNK_BYTES: usize = 64 << 10;
/// Bounds the wait for the release of the command's output, which otherwise expires in the guest.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Args)]
pub(super) struct ShellArguments {
    /// The session
    id: SessionId,
    #[command(flatten)]
    user: UserArgument,
    /// The working directory [default: the account's home]
    #[arg(long, value_name = "PATH")]
    workdir: Option<String>,
    /// An environment variable; can be repeated
    #[arg(long = "env", value_name = "NAME=VALUE", value_parser = parse_label)]
    variables: Vec<(String, String)>,
}

#[derive(Args)]
pub(super) struct ExecArguments {
    #[command(flatten)]
    shell: ShellArguments,
    /// Pass standard input to the command
    #[arg(long, short = 'i')]
    stdin: bool,
    /// The program and its arguments, which no shell expands
    #[arg(required = true, trailing_var_arg = true)]
    command: Vec<String>,
}

#[derive(Clone, Copy, PartialEq)]
enum Input {
    Closed,
    Pipe,
    Terminal,
}

/// Keeps the local terminal in raw mode, and holds its previous settings.
struct RawMode(Termios);

impl RawMode {
    fn enable() -> io::Result<Self> {
        let previous = tcgetattr(io::stdin())?;
        let mut raw = previous.clone();
        raw.make_raw();
        tcsetattr(io::stdin(), OptionalActions::Now, &raw)?;
        Ok(Self(previous))
    }
}

impl Drop for RawMode {
    fn drop(&mut self) {
        tcsetattr(io::stdin(), OptionalActions::Now, &self.0).ok();
    }
}

fn describe_terminal() -> Value {
    let size = tcgetwinsize(io::stdin()).ok().filter(|size| size.ws_col > 0);
    let (columns, rows) = size.map_or((80, 24), |size| (size.ws_col, size.ws_row));
    json!({ "size": { "cols": columns, "rows": rows } })
}

pub(super) async fn run_exec(
    client: &Client,
    runtime: Runtime,
    arguments: ExecArguments,
) -> anyhow::Result<()> {
    // The login shell sets up the same environment as for the SDKs' commands.
    let prefix = ["-l", "-c", r#"exec -- "$@""#, "bash"].map(String::from);
    let input = if arguments.stdin { Input::Pipe } else { Input::Closed };
    run_bash(client, runtime, arguments.shell, [&prefix[..], &arguments.command].concat(), input)
        .await
}

pub(super) async fn run_shell(
    client: &Client,
    runtime: Runtime,
    mut arguments: ShellArguments,
) -> anyhow::Result<()> {
    // A terminal would truncate long lines, interpret control characters, and never end the input.
    if !io::stdin().is_terminal() {
        return run_bash(client, runtime, arguments, vec!["-l".into()], Input::Pipe).await;
    }
    let terminal_type = std::env::var("TERM").unwrap_or_else(|_| "xterm".into());
    arguments.variables.insert(0, ("TERM".into(), terminal_type));
    run_bash(client, runtime, arguments, vec!["-i".into(), "-l".into()], Input::Terminal).await
}

async fn run_bash(
    client: &Client,
    runtime: Runtime,
    ShellArguments { id, user, workdir, variables }: ShellArguments,
    bash_arguments: Vec<String>,
    input: Input,
) -> anyhow::Result<()> {
    let agent = Arc::new(GuestAgent::connect(client, runtime, &id, user.user).await?);
    let variables = std::collections::BTreeMap::from_iter(variables);
    let request = json!({
        "process": { "cmd": "/bin/bash", "args": bash_arguments, "envs": variables, "cwd": workdir },
        "stdin": input == Input::Pipe,
        "pty": (input == Input::Terminal).then(describe_terminal),
    });
    let body = encode_message_frame(&request).into();
    let mut request = http::Request::post("/process.Process/Start").body(body)?;
    CommandEvents::add_request_headers(request.headers_mut(), agent.runtime.random_u64());
    let (mut head, body) = agent.exchange_with_timeout(request).await?.into_parts();
    let (mut events, acknowledger) = CommandEvents::new(&mut head.headers, body);
    let has_input_offsets = acknowledger.is_some();
    let acknowledgement_task = acknowledger.map(|acknowledger| {
        let task_agent = agent.clone();
        agent.runtime.spawn(acknowledger.send_acknowledgements(move |request| {
            let agent = task_agent.clone();
            async move { agent.exchange_idempotent(request).await.is_ok() }
        }))
    });
    let pid = read_event(&agent, &mut events).await?["start"]["pid"].take();
    let process = Process { agent, pid, has_input_offsets };
    let _raw_mode = (input == Input::Terminal).then(RawMode::enable).transpose()?;
    let forward_input = async {
        match process.forward_input(input).await {
            Err(error) if !error.is::<AgentRefusal>() => {
                let cause = anyhow!(
                    "lost the input of the command, which may still run: {}",
                    error.root_cause()
                );
                Err(cause.context(OutcomeUnknown))
            }
            // A command may exit without reading its input. Its end event then decides the result.
            _ => std::future::pending().await,
        }
    };
    let mut result = tokio::select! {
        result = process.print_output(&mut events) => result,
        result = process.forward_signals(input) => result,
        result = forward_input => result,
    };
    if result.as_ref().is_err_and(anyhow::Error::is::<crate::output::StdoutClosed>) {
        process.call_method("SendSignal", json!({ "signal": "SIGNAL_SIGKILL" })).await.ok();
        result = Err(CommandFailed(u8::MAX).into());
    }
    drop(events);
    if let Some(task) = acknowledgement_task {
        process.agent.runtime.timeout(RELEASE_TIMEOUT, task).await.ok();
    }
    result
}

/// Yields nothing if this process has inherited the signal as ignored, as under `nohup`.
fn receive_signals(kind: SignalKind) -> io::Result<impl Stream<Item = ()>> {
    // SAFETY: zeros are a valid `sigaction`, and a call without a new action only writes the old one.
    let is_ignored = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(kind.as_raw_value(), std::ptr::null(), &raw mut action) == 0
            && action.sa_sigaction == libc::SIG_IGN
    };
    let mut signals = (!is_ignored).then(|| signal(kind)).transpose()?;
    Ok(stream::poll_fn(move |context| {
        signals.as_mut().map_or(Poll::Pending, |it| it.poll_recv(context))
    }))
}

/// Reads the next message, on a new connection if a migration or a restart of the host agent has cut
/// the stream.
async fn read_message(agent: &GuestAgent, events: &mut CommandEvents) -> anyhow::Result<Value> {
    loop {
        let cut = match events.read_message().await {
            Ok(message) => return Ok(message),
            Err(cut) => cut,
        };
        let Some(request) = events.create_continuation_request() else { bail!(cut) };
        if !agent.exchange_idempotent(request).await.is_ok_and(|it| events.continue_with(it)) {
            bail!(cut);
        }
    }
}

async fn read_event(agent: &GuestAgent, events: &mut CommandEvents) -> anyhow::Result<Value> {
    let read = async {
        let message = agent.runtime.timeout(EVENT_TIMEOUT, read_message(agent, events)).await;
        message.ok().context("the host is silent")?
    };
    let mut message =
        read.await.context("lost the command, which may still run").context(OutcomeUnknown)?;
    if let Some(error) = message["error"]["message"].as_str() {
        let error = anyhow!("{error}");
        let is_data_loss = message["error"]["code"] == DATA_LOSS_CODE;
        return Err(if is_data_loss { error.context(OutcomeUnknown) } else { error });
    }
    message
        .get_mut("event")
        .map(Value::take)
        .context("the stream has ended")
        .context(OutcomeUnknown)
}

struct Process {
    agent: Arc<GuestAgent>,
    pid: Value,
    /// The agent of an earlier template would write repeated input twice.
    has_input_offsets: bool,
}

impl Process {
    fn create_request(&self, name: &str, mut message: Value) -> anyhow::Result<Request> {
        message["process"] = json!({ "pid": self.pid });
        Ok(http::Request::post(format!("/process.Process/{name}"))
            .body(message.to_string().into())?)
    }

    async fn call_method(&self, name: &str, message: Value) -> anyhow::Result<()> {
        self.agent.exchange(self.create_request(name, message)?).await.map(drop)
    }

    /// Writes `data`, which follows `offset` bytes of input.
    async fn send_input(&self, offset: usize, data: &[u8]) -> anyhow::Result<()> {
        let message = json!({ "input": { "stdin": BASE64_STANDARD.encode(data) } });
        let mut request = self.create_request("SendInput", message)?;
        if !self.has_input_offsets {
            return self.agent.exchange(request).await.map(drop);
        }
        request.headers_mut().insert(INPUT_OFFSET_HEADER, offset.into());
        self.agent.exchange_idempotent(request).await.map(drop)
    }

    async fn print_output(&self, events: &mut CommandEvents) -> anyhow::Result<()> {
        loop {
            let event = read_event(&self.agent, events).await?;
            let decode = |name| BASE64_STANDARD.decode(event["data"][name].as_str().unwrap_or(""));
            let (stdout, stderr) =
                ([decode("stdout")?, decode("pty")?].concat(), decode("stderr")?);
            // A reader that pauses must not stop this task from forwarding signals and input.
            let write_output = move || {
                write_stdout(&stdout)?;
                io::stderr().write_all(&stderr).context("cannot write to standard error")
            };
            tokio::task::spawn_blocking(write_output).await?.context(OutcomeUnknown)?;
            match event["end"]["exitCode"].as_i64().map(u8::try_from) {
                None => {}
                Some(Ok(0)) => return Ok(()),
                Some(Ok(exit_code)) => return Err(CommandFailed(exit_code).into()),
                Some(Err(_)) => {
                    print_diagnostic(event["end"]["status"].as_str().unwrap_or_default());
                    return Err(CommandFailed(u8::MAX).into());
                }
            }
        }
    }

    /// Sends nothing more after a failure, so that a command never takes a prefix for its whole input.
    async fn forward_input(&self, input: Input) -> anyhow::Result<()> {
        if input == Input::Closed {
            return Ok(());
        }
        let (mut stdin, mut chunk, mut offset) =
            (tokio::io::stdin(), vec![0; INPUT_CHUNK_BYTES], 0);
        loop {
            let length = match stdin.read(&mut chunk).await {
                // A terminal ends or fails when it hangs up, and the signal then ends the shell.
                Ok(0) | Err(_) if input == Input::Terminal => return Ok(()),
                result => result?,
            };
            match length {
                0 => {
                    let request = self.create_request("CloseStdin", json!({}))?;
                    return self.agent.exchange_idempotent(request).await.map(drop);
                }
                _ => self.send_input(offset, &chunk[..length]).await?,
            }
            offset += length;
        }
    }

    /// The first signal that ends this program terminates the command, and the second kills it.
    async fn forward_signals(&self, input: Input) -> anyhow::Result<()> {
        let mut resizes = signal(SignalKind::window_change())?;
        let kinds = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
        let streams = kinds.into_iter().map(receive_signals).collect::<io::Result<Vec<_>>>()?;
        let mut terminations = stream::select_all(streams);
        // An interactive shell ignores SIGTERM.
        let mut is_killing = input == Input::Terminal;
        loop {
            tokio::select! {
                _ = resizes.recv(), if input == Input::Terminal => {
                    self.call_method("Update", json!({ "pty": describe_terminal() })).await.ok();
                    continue;
                }
                _ = terminations.next() => {}
            }
            let name = if is_killing { "SIGNAL_SIGKILL" } else { "SIGNAL_SIGTERM" };
            let call = self.call_method("SendSignal", json!({ "signal": name }));
            let result = self.agent.runtime.timeout(SIGNAL_TIMEOUT, call).await;
            result.ok().context("cannot signal the command in time").context(OutcomeUnknown)??;
            is_killing = true;
        }
    }
}
