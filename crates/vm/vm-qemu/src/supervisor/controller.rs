//! Running, stopping, saving and rebooting a loaded guest.
//!
//! Two loops make QEMU follow the run state. One publishes the run that the lease allows, and never
//! waits for QEMU. The other stops and resumes QEMU, which can take as long as a page fault. The
//! proxy follows the first, so no byte leaves a guest whose lease has expired. A
//! [`Watchdog`] stops QEMU if both are blocked.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use sandplane_lifecycle::VmPlatform;
use sandplane_runtime_tokio::read_boot_clock;
use sandplane_vm::VmError;
use sandplane_vm_process::{LoadedGuest, PausedGuest, exit_vm_process};
use tokio::net::UnixStream;
use tokio::sync::{Mutex, Notify, OwnedMutexGuard, watch};
use tokio::time::Instant;

use super::devices::Devices;
use super::gateway::GatewaySupervisor;
use super::launcher::Launcher;
use super::proxy;
use super::reboots::Reboots;
use super::watchdog::Watchdog;
use crate::boot::BootLayout;
use crate::channel::{Channel, StreamOpener};
use crate::device_state::DeviceState;
use crate::error::describe_failure;
use crate::machine::{GuestCondition, Machine};
use crate::migration_stream::has_pending_output;

/// How soon a new lease period, or a renewal after an expiry, is noticed.
const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How soon a channel that the guest has broken is replaced, a failed disk request is retried and a
/// suspended guest is woken.
const MACHINE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A running guest executes this long between two captures, so that they cannot starve it.
const MIN_EXECUTION_TIME: Duration = Duration::from_millis(100);
/// The run in which a guest that may not serve completes its boot for a capture. No request has it.
const BOOT_RUN_NUMBER: u64 = u64::MAX;
const BOOT_POLL_INTERVAL: Duration = Duration::from_millis(50);
const READ_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const READ_SAMPLE_COUNT: u64 = 60;
/// Exit code of a supervisor whose guest cannot continue.
const GUEST_FAILED_EXIT_CODE: i32 = 66;

struct MachineState {
    /// `None` from a shutdown of the guest until its next boot is prepared.
    machine: Option<Machine>,
    /// The migration stream of the guest, unless it has executed since that was saved.
    saved_stream: Option<Bytes>,
    /// When the guest was resumed, if it is executing.
    resumed_at: Option<Instant>,
    /// The run that QEMU is in, and its channel. A capture's pause does not end it.
    run: Option<(u64, Channel)>,
    reboots: Reboots,
}

pub(super) struct Controller {
    pub(super) launcher: Launcher,
    platform: VmPlatform,
    boot_layout: Option<BootLayout>,
    answered: Notify,
    watchdog: Watchdog,
    gateway: Arc<GatewaySupervisor>,
    state: Arc<Mutex<MachineState>>,
    /// Whether the guest has executed since the last flush. It changes under the lock of `state`.
    has_unflushed_changes: AtomicBool,
    /// Number of captures that wait for a boot.
    boot_waiter_count: AtomicU32,
    /// The run that the driver and the lease allow.
    pub(super) allowed_run: watch::Sender<Option<u64>>,
    /// Mirrors [`MachineState::run`] for the proxy.
    pub(super) current_run: watch::Sender<Option<(u64, StreamOpener)>>,
}

fn exit_with_error<T>(error: io::Error) -> T {
    exit_vm_process(GUEST_FAILED_EXIT_CODE, error)
}

impl Controller {
    /// `machine` is stopped, and has `device_state`.
    pub(super) fn new(
        launcher: Launcher,
        device_state: DeviceState,
        machine: Machine,
        reboot_count: watch::Sender<u64>,
        gateway: Arc<GatewaySupervisor>,
    ) -> io::Result<Self> {
        let watchdog = Watchdog::start(machine.pidfd.clone())?;
        let boot_timeout = launcher.get_boot_timeout();
        let DeviceState { platform, boot_layout, stream } = device_state;
        // Earlier releases saved pending output, which has changed the memory during the load.
        let is_stale = stream.as_ref().is_some_and(|it| has_pending_output(it).unwrap_or(true));
        let state = MachineState {
            machine: Some(machine),
            saved_stream: stream.filter(|_| !is_stale),
            resumed_at: None,
            run: None,
            reboots: Reboots::new(boot_layout.is_some(), boot_timeout, reboot_count),
        };
        Ok(Self {
            watchdog,
            gateway,
            launcher,
            platform,
            boot_layout,
            answered: Notify::new(),
            state: Arc::new(Mutex::new(state)),
            has_unflushed_changes: AtomicBool::new(is_stale),
            boot_waiter_count: AtomicU32::new(0),
            allowed_run: watch::Sender::default(),
            current_run: watch::Sender::default(),
        })
    }

    /// Runs both loops. Ends the process if the guest cannot continue.
    pub(super) async fn control_guest(self: Arc<Self>) {
        tokio::join!(self.watch_lease(), self.follow_allowed_run(), self.sample_memory_reads());
    }

    /// Returns how long the published value stays valid.
    pub(super) fn publish_allowed_run(&self) -> Duration {
        let run = self.launcher.vm.run.get_run(read_boot_clock());
        self.watchdog.update_deadline(run.map(|(_, deadline)| deadline));
        let number = run.map(|(number, _)| number);
        self.allowed_run.send_if_modified(|it| std::mem::replace(it, number) != number);
        run.map_or(LEASE_POLL_INTERVAL, |(_, deadline)| {
            (deadline - read_boot_clock()).min(LEASE_POLL_INTERVAL)
        })
    }

    async fn watch_lease(&self) {
        loop {
            tokio::time::sleep(self.publish_allowed_run()).await;
        }
    }

    async fn follow_allowed_run(&self) {
        let mut allowed_run = self.allowed_run.subscribe();
        loop {
            let mut state = self.state.lock().await;
            self.update_machine(&mut state).await;
            let event = state.machine.as_ref().map(Machine::wait_for_event);
            let boot_delay = state.reboots.get_boot_delay();
            drop(state);
            match event {
                Some(event) => tokio::select! {
                    () = event => {}
                    _ = tokio::time::timeout(MACHINE_POLL_INTERVAL, allowed_run.changed()) => {}
                },
                None => self.prepare_boot(boot_delay).await,
            }
        }
    }

    /// Holds no lock while it waits for the boot files, so the guest can be frozen and captured.
    async fn prepare_boot(&self, delay: Duration) {
        tokio::time::sleep(delay).await;
        let layout = self.boot_layout.as_ref().expect("without a layout a shutdown is fatal");
        let result = self.launcher.prepare_boot(layout).await;
        let mut state = self.state.lock().await;
        match result {
            Ok(machine) => {
                self.watchdog.set_process(machine.pidfd.clone());
                state.machine = Some(machine);
            }
            Err(error) => {
                state
                    .reboots
                    .record_failed_boot(&error.to_string())
                    .unwrap_or_else(exit_with_error);
            }
        }
    }

    pub(super) fn record_answer(&self) {
        self.answered.notify_one();
    }

    /// Separates the reads of the first request from later ones. Those are sampled for a minute, and then
    /// only after an answer.
    async fn sample_memory_reads(&self) {
        self.answered.notified().await;
        self.launcher.devices.record_memory_reads().await;
        self.launcher.vm.pages.record_answer();
        for sample_count in 0_u64.. {
            tokio::time::sleep(READ_SAMPLE_INTERVAL).await;
            if sample_count >= READ_SAMPLE_COUNT {
                self.answered.notified().await;
            }
            self.launcher.devices.record_memory_reads().await;
        }
    }

    pub(super) fn is_run_allowed(&self, number: u64) -> bool {
        self.launcher
            .vm
            .run
            .get_run(read_boot_clock())
            .is_some_and(|(allowed, _)| allowed == number)
    }

    pub(super) fn has_boot_files(&self) -> bool {
        self.boot_layout.is_some()
    }

    /// Powers a booted guest off, so that it boots from its disk. Returns `false`, and does nothing,
    /// if run `number` has ended.
    pub(super) async fn reboot_guest(&self, number: u64) -> bool {
        let state = &mut *self.state.lock().await;
        if !self.is_run_allowed(number) {
            return false;
        }
        if let Some(machine) = state.machine.as_mut().filter(|it| !it.is_booting()) {
            self.has_unflushed_changes.store(true, SeqCst);
            let result = self.launcher.devices.stop_machine(machine).await;
            if result.is_ok() {
                machine.power_off().await;
            }
            if !self.handle_shutdown(state).await {
                result.unwrap_or_else(exit_with_error);
            }
        }
        true
    }

    /// Returns the run that `machine` should be in.
    fn select_run(&self, machine: &Machine) -> Option<u64> {
        let is_boot_awaited = machine.is_booting() && self.boot_waiter_count.load(SeqCst) > 0;
        let number = self.launcher.vm.run.get_run(read_boot_clock()).map(|(number, _)| number);
        number.or(is_boot_awaited.then_some(BOOT_RUN_NUMBER))
    }

    /// Makes QEMU follow the allowed run, and removes it if its guest has shut down.
    async fn update_machine(&self, state: &mut MachineState) {
        let result = self.apply_allowed_run(state).await;
        if !self.handle_shutdown(state).await {
            result.unwrap_or_else(exit_with_error);
        }
    }

    /// Returns whether the guest has just shut down, which can make any command to QEMU fail.
    async fn handle_shutdown(&self, state: &mut MachineState) -> bool {
        let has_shut_down =
            |it: &mut Machine| it.has_guest_shut_down().unwrap_or_else(exit_with_error);
        let Some(machine) = state.machine.take_if(has_shut_down) else { return false };
        state.reboots.record_shutdown(machine).await.unwrap_or_else(exit_with_error);
        (state.run, state.resumed_at, state.saved_stream) = (None, None, None);
        self.current_run.send_replace(None);
        true
    }

    async fn apply_allowed_run(&self, state: &mut MachineState) -> io::Result<()> {
        let devices = &self.launcher.devices;
        if let (Some(machine), Some((number, _))) = (&state.machine, &state.run)
            && self.select_run(machine) == Some(*number)
        {
            state.poll_guest(devices).await?;
        }
        let Some(machine) = &mut state.machine else { return Ok(()) };
        let is_port_reset = machine.take_port_reset();
        if let Some((number, channel)) = &state.run
            && (self.select_run(machine) != Some(*number)
                || channel.opener.is_closed()
                || is_port_reset)
        {
            (state.run, state.resumed_at) = (None, None);
            devices.stop_machine(machine).await?;
            self.current_run.send_replace(None);
        }
        let Some(number) = self.select_run(machine) else { return Ok(()) };
        if state.resumed_at.is_some() {
            return Ok(());
        }
        let is_same_run = state.run.as_ref().is_some_and(|(current, _)| *current == number);
        if !is_same_run {
            state.run = None;
            machine.ports.iter().for_each(|port| port.discard_bytes());
        }
        let has_new_gateway =
            !is_same_run && !self.gateway.has_inherited_gateway(&machine.ports).await;
        self.has_unflushed_changes.store(true, SeqCst);
        machine.resume().await?;
        (state.resumed_at, state.saved_stream) = (Some(Instant::now()), None);
        if is_same_run {
            // The guest's clock stood still during the capture.
            machine.ports.send_time();
        } else {
            self.gateway.set_ports(machine.ports.clone());
            let has_migrated = self.launcher.vm.pages.has_migrated_pages();
            let channel = Channel::open(machine.ports.clone(), has_new_gateway, has_migrated)?;
            self.current_run.send_replace(Some((number, channel.opener.clone())));
            state.run = Some((number, channel));
        }
        Ok(())
    }

    async fn wait_for_min_execution_time(&self) {
        let mut state = self.state.lock().await;
        self.update_machine(&mut state).await;
        if let Some(resumed_at) = state.resumed_at {
            drop(state);
            tokio::time::sleep_until(resumed_at + MIN_EXECUTION_TIME).await;
        }
    }

    /// Lets the guest boot, even if it is frozen: it runs no program of its user and gets no request
    /// meanwhile. Returns `false` if a full disk blocks the boot, which has then begun to write its
    /// file system. The process exits if the guest cannot boot.
    async fn complete_boot(&self) -> bool {
        let start_time = Instant::now();
        self.boot_waiter_count.fetch_add(1, SeqCst);
        self.allowed_run.send_modify(|_| ());
        let has_booted = loop {
            tokio::time::sleep(BOOT_POLL_INTERVAL).await;
            let state = self.state.lock().await;
            let lacks_space = self.launcher.devices.needs_space_during_capture()
                && state.reboots.is_boot_blocked(start_time, Instant::now());
            if !state.is_booting() || lacks_space {
                break !state.is_booting();
            }
        };
        self.boot_waiter_count.fetch_sub(1, SeqCst);
        has_booted
    }

    /// Stops the guest and saves its stream. A guest that reboots has to complete its boot first,
    /// because a disk that cannot boot must not replace a snapshot that can run.
    async fn stop_booted_guest(&self) -> (OwnedMutexGuard<MachineState>, io::Result<()>) {
        let mut is_boot_blocked = false;
        loop {
            self.wait_for_min_execution_time().await;
            let mut state = self.state.clone().lock_owned().await;
            let result = state.stop_and_save(&self.launcher.devices).await;
            let result = if self.handle_shutdown(&mut state).await { Ok(()) } else { result };
            let has_stream = state.saved_stream.is_some();
            if result.is_err() || has_stream || is_boot_blocked || !state.reboots.has_rebooted() {
                return (state, result);
            }
            drop(state);
            is_boot_blocked = !self.complete_boot().await;
        }
    }

    async fn flush_guest(&self, state: &MachineState) -> io::Result<Bytes> {
        if self.launcher.vm.pages.inspect_storage(|it| it.take_read_failure()) {
            self.has_unflushed_changes.store(true, SeqCst);
        }
        if self.has_unflushed_changes.load(SeqCst) {
            self.launcher.devices.flush_changes().await?;
            self.has_unflushed_changes.store(false, SeqCst);
        }
        let (platform, boot_layout) = (self.platform.clone(), self.boot_layout.clone());
        Ok(DeviceState { platform, boot_layout, stream: state.saved_stream.clone() }.encode())
    }
}

impl MachineState {
    fn is_booting(&self) -> bool {
        self.machine.as_ref().is_none_or(Machine::is_booting)
    }

    /// Keeps a resumed guest executing. Powers it off and fails if it has halted, or if its boot has
    /// timed out. It can also leave the guest stopped.
    async fn poll_guest(&mut self, devices: &Devices) -> io::Result<()> {
        let (Some(machine), Some(_)) = (&mut self.machine, self.resumed_at) else { return Ok(()) };
        let condition = devices.run_with_disk_timeout(machine.poll_guest()).await?;
        let is_blocked = condition == GuestCondition::Blocked || devices.has_blocked_requests();
        if machine.is_booting() && !is_blocked {
            self.reboots.record_boot_poll(Instant::now(), MACHINE_POLL_INTERVAL);
        }
        let has_timed_out = |it: &Machine| it.is_booting() && self.reboots.has_boot_timed_out();
        if condition != GuestCondition::PossiblyHalted && !has_timed_out(machine) {
            return Ok(());
        }
        self.resumed_at = None;
        devices.stop_machine(machine).await?;
        if has_timed_out(machine) {
            machine.power_off().await;
            return Err(io::Error::other("the boot has timed out"));
        }
        machine.quit_if_halted().await
    }

    /// A booting guest is saved without a stream, and boots again after a restore. It has received
    /// no request, and its firmware may still need boot files that only this QEMU has.
    async fn stop_and_save(&mut self, devices: &Devices) -> io::Result<()> {
        let Some(machine) = &mut self.machine else { return Ok(()) };
        if self.resumed_at.take().is_some() {
            devices.stop_machine(machine).await?;
        }
        if self.saved_stream.is_none() && !machine.is_booting() {
            self.saved_stream = Some(machine.save_state().await?);
        }
        Ok(())
    }
}

#[async_trait]
impl LoadedGuest for Controller {
    async fn apply_run_state(&self) {
        self.publish_allowed_run();
        self.gateway.follow_run().await;
        if self.launcher.vm.run.is_frozen() {
            self.update_machine(&mut *self.state.lock().await).await;
        }
    }

    fn collect_writes(&self) -> bool {
        // A guest that may run is about to be resumed, if it has not been yet.
        !self.launcher.vm.run.can_run(read_boot_clock()) && !self.has_unflushed_changes.load(SeqCst)
    }

    async fn pause_guest(&self) -> Result<PausedGuest, VmError> {
        self.launcher.devices.record_memory_reads().await;
        let (state, result) = self.stop_booted_guest().await;
        let result = async {
            result?;
            self.flush_guest(&state).await
        }
        .await;
        // The woken loop resumes the guest once it gets the lock.
        self.allowed_run.send_modify(|_| ());
        let device_state = result.map_err(describe_failure("save the guest"))?;
        let resume = Box::new(move || {
            let result = state.machine.as_ref().map_or(Ok(()), Machine::verify_memory);
            Ok(result.map_err(describe_failure("save the guest"))?)
        });
        Ok(PausedGuest { device_state, resume })
    }

    async fn serve_connection(&self, stream: UnixStream) {
        // An error means that the agent or the guest closed the connection.
        proxy::serve_connection(&self, stream).await.ok();
    }
}
