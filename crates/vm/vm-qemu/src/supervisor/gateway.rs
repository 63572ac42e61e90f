//! The process of a guest's network gateway.
//!
//! It starts at the first frame of a run, so a resume does not wait for it and an idle guest has none. It
//! is killed when that run ends, which resets its connections. It also knows the lease's deadline, and
//! so needs no supervisor to stop sending.
//!
//! A restarted agent ends the run of each VM that it adopts. The gateway then continues until its
//! deadline, and the next run inherits it.

use std::ffi::OsString;
use std::io;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use rustix::process::{Signal, set_parent_process_death_signal};
use sandplane_lifecycle::{Instant, NetworkPolicy};
use sandplane_network::{AddressRange, GatewayCommand, GatewaySettings, run_gateway_process};
use sandplane_runtime_tokio::{read_boot_clock, run_blocking};
use sandplane_vm_process::ProcessVm;
use serde::Serialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::process::Child;
use tokio::sync::{Mutex, watch};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::helper::create_helper_command;
use crate::QemuSettings;
use crate::channel::Ports;
use crate::serial_port::create_socket_pair;

const GATEWAY_ARGUMENT: &str = "network-gateway";
/// How soon a gateway learns of a renewed lease, and one that has failed is replaced.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How soon a gateway learns of a change of the cluster's addresses.
const CLUSTER_RANGES_INTERVAL: Duration = Duration::from_secs(2);
/// A gateway that takes longer for a command is killed.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(5);

struct GatewayProcess {
    child: Child,
    control: UnixStream,
    ports: Arc<Ports>,
    run_number: u64,
    lease_deadline: Instant,
    /// It has connections from before an adoption.
    is_inherited: bool,
}

struct State {
    policy: NetworkPolicy,
    cluster_ranges: Vec<AddressRange>,
    process: Option<GatewayProcess>,
}

pub(super) struct GatewaySupervisor {
    settings: GatewaySettings,
    cluster_ranges_path: Option<PathBuf>,
    vm: Arc<ProcessVm>,
    /// The ports of the latest QEMU that has run.
    ports: watch::Sender<Option<Arc<Ports>>>,
    state: Mutex<State>,
}

impl GatewaySupervisor {
    /// The guest reaches nothing until [`Self::set_policy`].
    pub(super) fn start(settings: &QemuSettings, vm: Arc<ProcessVm>) -> Arc<Self> {
        let state = Mutex::new(State {
            policy: NetworkPolicy::CLOSED,
            cluster_ranges: Vec::new(),
            process: None,
        });
        let supervisor = Arc::new(Self {
            settings: settings.gateway.clone(),
            cluster_ranges_path: settings.cluster_ranges_path.clone(),
            vm,
            ports: watch::Sender::default(),
            state,
        });
        tokio::spawn(supervisor.clone().follow_ports());
        supervisor
    }

    pub(super) fn set_ports(&self, ports: Arc<Ports>) {
        self.ports.send_replace(Some(ports));
    }

    /// Returns once no connection is left that `policy` does not allow.
    pub(super) async fn set_policy(&self, policy: NetworkPolicy) {
        let state = &mut *self.state.lock().await;
        state.policy = policy;
        if let Some(process) = &mut state.process
            && process.send_policy(&state.policy).await.is_err()
        {
            state.kill_failed_process().await;
        }
    }

    /// Passes on the lease's deadline, or ends the gateway if its run has ended.
    pub(super) async fn follow_run(&self) {
        let state = &mut *self.state.lock().await;
        let Some(process) = &mut state.process else { return };
        let is_attached =
            self.ports.borrow().iter().all(|ports| Arc::ptr_eq(ports, &process.ports));
        let now = read_boot_clock();
        let run = self.vm.run.get_run(now);
        if is_attached
            && now < process.lease_deadline
            && self.vm.run.was_run_adopted(process.run_number)
        {
            let Some((number, _)) = run else { return };
            (process.run_number, process.is_inherited) = (number, true);
        }
        match run {
            Some((number, deadline)) if number == process.run_number && is_attached => {
                if process.renew_lease(deadline).await.is_err() {
                    state.kill_failed_process().await;
                }
            }
            // The next run tells the guest that its connections have ended.
            _ => drop(state.kill_process().await),
        }
    }

    /// Returns whether the current run has inherited a gateway for `ports`.
    pub(super) async fn has_inherited_gateway(&self, ports: &Arc<Ports>) -> bool {
        self.follow_run().await;
        let process = &self.state.lock().await.process;
        process.as_ref().is_some_and(|it| it.is_inherited && Arc::ptr_eq(ports, &it.ports))
    }

    async fn follow_ports(self: Arc<Self>) {
        let mut receiver = self.ports.subscribe();
        loop {
            let Ok(Some(ports)) =
                receiver.wait_for(Option::is_some).await.map(|ports| ports.clone())
            else {
                return;
            };
            tokio::select! {
                () = ports.wait_for_frame() => {}
                _ = receiver.changed() => continue,
            }
            self.update_cluster_ranges().await;
            self.start_process(ports).await;
            // A read from a stalled disk must not delay a renewal of the lease.
            let has_ended = CancellationToken::new();
            let follow_lease = async {
                let _guard = has_ended.clone().drop_guard();
                loop {
                    tokio::time::sleep(POLL_INTERVAL).await;
                    self.follow_run().await;
                    if self.state.lock().await.process.is_none() {
                        break;
                    }
                }
            };
            let follow_cluster = async {
                while timeout(CLUSTER_RANGES_INTERVAL, has_ended.cancelled()).await.is_err() {
                    self.update_cluster_ranges().await;
                }
            };
            tokio::join!(follow_lease, follow_cluster);
        }
    }

    /// Keeps the previous ranges if the file cannot be read.
    async fn update_cluster_ranges(&self) {
        let Some(path) = self.cluster_ranges_path.clone() else { return };
        let Ok(text) = run_blocking(move || std::fs::read(path)).await else { return };
        let Ok(ranges) = serde_json::from_slice::<Vec<AddressRange>>(&text) else { return };
        let state = &mut *self.state.lock().await;
        if std::mem::replace(&mut state.cluster_ranges, ranges.clone()) != ranges
            && let Some(process) = &mut state.process
            && process.send_line(&GatewayCommand::SetClusterRanges(ranges)).await.is_err()
        {
            state.kill_failed_process().await;
        }
    }

    /// After a failure the guest's frame stays queued, and causes another attempt.
    async fn start_process(&self, ports: Arc<Ports>) {
        let state = &mut *self.state.lock().await;
        let Some((run_number, deadline)) = self.vm.run.get_run(read_boot_clock()) else { return };
        let Ok(process) = GatewayProcess::spawn(ports, run_number) else { return };
        let process = state.process.insert(process);
        let initialize = async {
            let cluster_ranges = state.cluster_ranges.clone();
            process.send_line(&GatewaySettings { cluster_ranges, ..self.settings.clone() }).await?;
            process.renew_lease(deadline).await?;
            process.send_policy(&state.policy).await
        };
        if initialize.await.is_err() {
            state.kill_failed_process().await;
        }
    }
}

impl State {
    /// Returns the ports of the process, once it has exited.
    async fn kill_process(&mut self) -> Option<Arc<Ports>> {
        let mut process = self.process.take()?;
        // This fails if the process has been reaped.
        process.child.kill().await.ok();
        Some(process.ports)
    }

    async fn kill_failed_process(&mut self) {
        if let Some(ports) = self.kill_process().await {
            ports.announce_gateway();
        }
    }
}

impl GatewayProcess {
    /// Its standard input is the control socket, and its standard error the link.
    fn spawn(ports: Arc<Ports>, run_number: u64) -> io::Result<Self> {
        let link = ports.network.as_ref().ok_or(io::ErrorKind::NotFound)?.clone_gateway_end()?;
        let (control, gateway_end) = create_socket_pair()?;
        let mut command = create_helper_command([GATEWAY_ARGUMENT.as_ref(); 3]);
        command.stdin(gateway_end).stdout(Stdio::null()).stderr(link).kill_on_drop(true);
        Ok(Self {
            child: command.spawn()?,
            control,
            ports,
            run_number,
            lease_deadline: Instant::default(),
            is_inherited: false,
        })
    }

    async fn send_line(&mut self, message: &impl Serialize) -> io::Result<()> {
        let line = serde_json::to_string(message)? + "\n";
        timeout(COMMAND_TIMEOUT, self.control.write_all(line.as_bytes())).await?
    }

    async fn send_policy(&mut self, policy: &NetworkPolicy) -> io::Result<()> {
        self.send_line(&GatewayCommand::SetPolicy(policy.clone())).await?;
        timeout(COMMAND_TIMEOUT, self.control.read_u8()).await?.map(drop)
    }

    /// Fails if the process has exited.
    async fn renew_lease(&mut self, deadline: Instant) -> io::Result<()> {
        if self.child.try_wait()?.is_some() {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        if std::mem::replace(&mut self.lease_deadline, deadline) == deadline {
            return Ok(());
        }
        self.send_line(&GatewayCommand::SetLeaseDeadline(deadline)).await
    }
}

/// Runs a gateway and exits, if `arguments` are the last ones of one.
pub(super) fn run_gateway_if_requested(arguments: &[OsString; 3]) -> io::Result<()> {
    if arguments[0] != GATEWAY_ARGUMENT {
        return Ok(());
    }
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let control = io::stdin().as_fd().try_clone_to_owned()?.into();
    let link = io::stderr().as_fd().try_clone_to_owned()?.into();
    // The message of a panic is no frame.
    rustix::stdio::dup2_stderr(io::stdout())?;
    std::process::exit(run_gateway_process(&control, &link, read_boot_clock).is_err().into())
}
