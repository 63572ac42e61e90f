//! A real guest's connections. It can reach only the ports on loopback that its test has bound.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Buf;
use rustix::process::{Pid, Signal, kill_process};
use sandplane_lifecycle::NetworkPolicy;
use sandplane_network::GatewaySettings;
use sandplane_runtime_tokio::read_boot_clock;
use sandplane_vm::{Device, Vm, VmDriver};
use sandplane_vm_qemu::{HardwareVersion, QemuSettings};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};

use crate::guests::{run_shell, wait_for_guest};
use crate::machines::QemuMachine;
use crate::support::*;
use crate::template::{GUEST_SIZE, Snapshot, build_snapshot, get_settings, get_template};

test_both_modes!(
    connections_survive_a_capture_and_fail_after_a_restore => check_restore(Mode::default()),
    capture_leaves_no_frame_pending => check_pending_frame(Mode::default()),
    capture_fails_if_a_ring_advances_after_the_save => check_late_completion(Mode::default()),
    snapshot_with_late_transmissions_is_repaired => check_repair(Mode::default()),
);

/// Logs what it receives, and how its connection ends. An IPv6 socket makes its IPv4 connection.
const READER: &str = r#"
import socket, sys
is_ipv6, address = sys.argv[2] == "6", socket.gethostbyname("server.test")
client = socket.socket(socket.AF_INET6 if is_ipv6 else socket.AF_INET)
client.connect(("::ffff:" * is_ipv6 + address, int(sys.argv[1])))
client.send(b"1")
try:
    while data := client.recv(100):
        print(data.decode(), flush=True)
except (ConnectionAbortedError, ConnectionResetError):
    print("failed")
"#;
const ECHO_CLIENT: &str = r#"
import os, socket, sys, threading
client, data = socket.create_connection(("server.test", int(sys.argv[1]))), os.urandom(4 << 20)
threading.Thread(target=lambda: (client.sendall(data), client.shutdown(socket.SHUT_WR))).start()
print(client.makefile("rb").read() == data)
"#;
/// Sends datagrams until its socket stays full. After `/run/continue` appears, it logs `sent` once the
/// card has completed every frame.
const FLOOD_SENDER: &str = r#"
import fcntl, os, select, socket, sys, termios, time
sender, SO_SNDBUFFORCE = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), 32
sender.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 1 << 20)
while select.select([], [sender], [], 2)[1]:
    sender.sendto(bytes(30000), (sys.argv[1], int(sys.argv[2])))
print("full", flush=True)
while not os.path.exists("/run/continue") or any(fcntl.ioctl(sender, termios.TIOCOUTQ, bytes(4))):
    time.sleep(0.1)
print("sent", flush=True)
"#;

struct Network {
    driver: Arc<dyn VmDriver>,
    listener: TcpListener,
    port: u16,
}

impl Network {
    async fn start<const IS_LAZY: bool>(
        machine: &QemuMachine<IS_LAZY>,
        other_ports: &[u16],
    ) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let port = listener.local_addr().unwrap().port();
        let ranges = other_ports.iter().chain([&port]).map(|port| format!("127.0.0.1:{port}"));
        let gateway = GatewaySettings {
            allowed_ranges: ranges.map(|text| text.parse().unwrap()).collect(),
            denied_ranges: vec!["0.0.0.0/0".parse().unwrap()],
            static_names: vec!["server.test=127.0.0.1".parse().unwrap()],
            ..GatewaySettings::default()
        };
        let driver =
            machine.open_configured_driver(&[], QemuSettings { gateway, ..get_settings() }).await;
        Self { driver, listener, port }
    }

    async fn start_vm(&self, snapshot: &Snapshot, index: u64) -> Arc<dyn Vm> {
        let vm = snapshot.start_vm(&*self.driver, &create_key(index)).await;
        vm.set_network_policy(NetworkPolicy::default()).await.unwrap();
        vm
    }

    /// Starts [`READER`] with the log `/run/ipVERSION`, and returns the server's end of its connection.
    async fn start_reader(&self, vm: &dyn Vm, ip_version: u8) -> TcpStream {
        let command =
            format!("python3 -c '{READER}' {} {ip_version} >/run/ip{ip_version} 2>&1 &", self.port);
        run_shell(vm, &command).await;
        let (mut stream, _) = wait_for_guest(self.listener.accept()).await.unwrap();
        wait_for_guest(stream.read_u8()).await.unwrap();
        stream
    }

    /// Returns a guest whose gateway is stopped, and whose card has many frames left to transmit.
    async fn start_congested_vm<const IS_LAZY: bool>(
        &self,
        machine: &QemuMachine<IS_LAZY>,
    ) -> Arc<dyn Vm> {
        let vm = self.start_vm(get_template().await, 1).await;
        let address = run_shell(&*vm, "getent hosts server.test | cut -d' ' -f1").await;
        kill_process(find_gateway(machine.find_pids().await[0]).unwrap(), Signal::STOP).unwrap();
        let command =
            format!("python3 -c '{FLOOD_SENDER}' {address} {} >/run/ip4 2>&1 &", self.port);
        run_shell(&*vm, &command).await;
        run_shell(&*vm, "until [ -s /run/ip4 ]; do sleep 0.1; done").await;
        wait_for_log(&*vm, 4, "full").await;
        vm
    }

    /// Fails unless a guest of [`Self::start_congested_vm`] completes its frames, and can transfer more.
    async fn check_congested_vm(&self, vm: &dyn Vm) {
        run_shell(vm, "touch /run/continue").await;
        wait_for_log(vm, 4, "sent").await;
        self.check_echo(vm, async {}).await;
    }

    /// Runs `operation` during the transfer.
    async fn check_echo(&self, vm: &dyn Vm, operation: impl Future<Output = ()>) {
        let echo_data = async {
            let (mut reader, mut writer) = self.listener.accept().await.unwrap().0.into_split();
            tokio::join!(tokio::io::copy(&mut reader, &mut writer), operation).0.unwrap()
        };
        let command = format!("python3 -c '{ECHO_CLIENT}' {}", self.port);
        assert_eq!(
            tokio::join!(run_shell(vm, &command), wait_for_guest(echo_data)),
            ("True".into(), 4 << 20)
        );
    }
}

async fn wait_for_log(vm: &dyn Vm, ip_version: u8, expected: &str) {
    let wait = format!("until grep -q {expected} /run/ip{ip_version}; do sleep 0.1; done");
    let command = format!("timeout 15 sh -c '{wait}'; cat /run/ip{ip_version} /proc/net/tcp*");
    let output = run_shell(vm, &command).await;
    assert!(output.contains(expected), "IPv{ip_version}: expected {expected:?} in {output}");
}

async fn wait_for_reset(stream: &mut TcpStream) {
    assert_eq!(
        wait_for_guest(stream.read_u8()).await.unwrap_err().kind(),
        ErrorKind::ConnectionReset
    );
}

fn find_gateway(supervisor: Pid) -> Option<Pid> {
    let parent_line = format!("\nPPid:\t{supervisor}\n");
    let entry = fs::read_dir("/proc").unwrap().flatten().find(|entry| {
        let read_file = |name| fs::read_to_string(entry.path().join(name)).unwrap_or_default();
        read_file("status").contains(&parent_line)
            && read_file("cmdline").contains("network-gateway")
    });
    Pid::from_raw(entry?.file_name().to_str()?.parse().ok()?)
}

/// Returns the position of the transmit queue's next index in `device_state`, and the address of its
/// used index.
fn locate_transmit_indexes(device_state: &[u8]) -> (usize, u64) {
    let find_end = |start: usize, pattern: &[u8]| {
        start + memchr::memmem::find(&device_state[start..], pattern).unwrap() + pattern.len()
    };
    // The card has three queues, and the first has 256 entries.
    let queues_position = find_end(find_end(0, b"/virtio-net\0"), &[0, 0, 0, 3, 0, 0, 1, 0]);
    let rings_position = find_end(queues_position, b"virtio/virtqueues\0\0\0\x01");
    (queues_position + 24, (&device_state[rings_position + 24..]).get_u64() + 2)
}

async fn check_pending_frame<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let network = Network::start(&machine, &[]).await;
    for is_frozen in [false, true] {
        let (vm, mut snapshot) =
            (network.start_congested_vm(&machine).await, get_template().await.clone());
        if is_frozen {
            vm.freeze().await.unwrap();
        }
        snapshot.apply_capture(&*capture(&*vm, 1, None).await).await;
        vm.freeze().await.unwrap();
        vm.run(PERIOD).await.unwrap();
        network.check_congested_vm(&*vm).await;
        destroy_vm(&*network.driver, &create_key(1)).await;
        network.check_congested_vm(&*network.start_vm(&snapshot, 2).await).await;
        destroy_vm(&*network.driver, &create_key(2)).await;
    }
}

async fn check_late_completion<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let network = Network::start(&machine, &[]).await;
    let vm = network.start_vm(get_template().await, 1).await;
    run_shell(&*vm, "true").await;
    vm.freeze().await.unwrap();
    let (_, address) = locate_transmit_indexes(&capture(&*vm, 1, None).await.info().device_state);
    let [_, qemu] = machine.find_pids().await;
    let arguments = fs::read_to_string(format!("/proc/{qemu}/cmdline")).unwrap();
    let descriptor = arguments.split_once("mem-path=/proc/self/fd/").unwrap().1.split(',').next();
    let path = format!("/proc/{qemu}/fd/{}", descriptor.unwrap());
    let memory = fs::File::options().write(true).open(path).unwrap();
    memory.write_all_at(&[0x77; 2], address).unwrap();
    let result = vm.capture(create_snapshot_id(2), Some(create_snapshot_id(1)), false).await;
    assert_failed(result.map(drop), "after the device state was saved");
}

/// Earlier releases saved the stream before the card's last transmissions, and the memory after them.
async fn check_repair<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let (network, mut snapshot) =
        (Network::start(&machine, &[]).await, get_template().await.clone());
    let vm = network.start_congested_vm(&machine).await;
    snapshot.apply_capture(&*capture(&*vm, 1, None).await).await;
    destroy_vm(&*network.driver, &create_key(1)).await;
    let mut device_state = snapshot.device_state.to_vec();
    let (position, address) = locate_transmit_indexes(&device_state);
    let next_index = (&device_state[position..]).get_u16() - 5;
    device_state[position..][..2].copy_from_slice(&next_index.to_be_bytes());
    snapshot.device_state = device_state.into();
    network.check_congested_vm(&*network.start_vm(&snapshot, 2).await).await;

    let unstarted = network.driver.create_vm(&create_key(3), GUEST_SIZE.into()).await.unwrap();
    snapshot.restore(&*unstarted, Some(create_snapshot_id(1))).await.unwrap();
    let captured = capture(&*unstarted, 2, Some(1)).await;
    let changed_pages = Vec::from_iter(&captured.info().pages[Device::Memory as usize]);
    assert_eq!(changed_pages, [(address / PAGE as u64) as u32]);
    snapshot.apply_capture(&*captured).await;
    network.check_congested_vm(&*network.start_vm(&snapshot, 4).await).await;
}

async fn check_restore<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let (network, mut snapshot) =
        (Network::start(&machine, &[]).await, get_template().await.clone());
    let vm = network.start_vm(&snapshot, 1).await;
    let mut streams = [network.start_reader(&*vm, 4).await, network.start_reader(&*vm, 6).await];
    let make_captures = async {
        for sequence in 1..=4 {
            let captured = capture(&*vm, sequence, (sequence > 1).then(|| sequence - 1)).await;
            snapshot.apply_capture(&*captured).await;
        }
    };
    network.check_echo(&*vm, make_captures).await;
    streams[0].write_all(b"open").await.unwrap();
    wait_for_log(&*vm, 4, "open").await;

    vm.freeze().await.unwrap();
    assert_eq!(find_gateway(machine.find_pids().await[0]), None);
    wait_for_reset(&mut streams[0]).await;
    destroy_vm(&*network.driver, &create_key(1)).await;

    let vm = network.start_vm(&snapshot, 2).await;
    wait_for_log(&*vm, 4, "failed").await;
    wait_for_log(&*vm, 6, "failed").await;
    network.check_echo(&*vm, async {}).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn connections_end_with_their_gateway_policy_or_lease() {
    let (machine, udp_server) =
        (QemuMachine::<false>::default(), UdpSocket::bind("127.0.0.1:0").await.unwrap());
    let udp_port = udp_server.local_addr().unwrap().port();
    let network = Network::start(&machine, &[udp_port]).await;
    let vm = &*network.start_vm(get_template().await, 1).await;
    let [supervisor, _] = machine.find_pids().await;
    run_shell(vm, "sleep 2").await;
    assert_eq!(find_gateway(supervisor), None, "an idle guest has sent a frame");

    let command =
        format!("bash -c 'exec 3<>/dev/udp/server.test/{udp_port}; echo a >&3; head -c 5 <&3'");
    let send_reply =
        async { udp_server.send_to(b"reply", udp_server.recv_from(&mut [0; 2]).await?.1).await };
    assert_eq!(tokio::join!(run_shell(vm, &command), wait_for_guest(send_reply)).0, "reply");

    let mut stream = network.start_reader(vm, 4).await;
    kill_process(find_gateway(supervisor).unwrap(), Signal::KILL).unwrap();
    wait_for_reset(&mut stream).await;
    wait_for_log(vm, 4, "failed").await;

    let mut stream = network.start_reader(vm, 4).await;
    vm.set_network_policy(NetworkPolicy::CLOSED).await.unwrap();
    wait_for_reset(&mut stream).await;
    wait_for_log(vm, 4, "failed").await;
    vm.set_network_policy(NetworkPolicy::default()).await.unwrap();

    let mut stream = network.start_reader(vm, 4).await;
    network.driver.set_lease(PERIOD, read_boot_clock() + Duration::from_secs(5));
    call(vm, "POST", "/shell", "sleep 1".to_owned()).await.ok();
    kill_process(supervisor, Signal::STOP).unwrap();
    wait_for_reset(&mut stream).await;
    kill_process(supervisor, Signal::CONT).unwrap();
    grant_lease(&*network.driver, PERIOD);
    wait_for_log(vm, 4, "failed").await;
    network.check_echo(vm, async {}).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn connections_survive_an_adoption_within_the_lease() {
    let machine = QemuMachine::<false>::default();
    let network = Network::start(&machine, &[]).await;
    let mut stream =
        network.start_reader(&*network.start_vm(get_template().await, 1).await, 4).await;
    let driver = machine.open_qemu_driver().await;
    grant_lease(&*driver, PERIOD);
    let vm = adopt_vm(&*driver, &create_key(1)).await;
    vm.freeze().await.unwrap();
    vm.run(PERIOD).await.unwrap();
    run_shell(&*vm, "true").await;
    stream.write_all(b"open").await.unwrap();
    wait_for_log(&*vm, 4, "open").await;

    driver.set_lease(PERIOD, read_boot_clock() + Duration::from_secs(5));
    vm.run(PERIOD).await.unwrap();
    let driver = machine.open_qemu_driver().await;
    let vm = adopt_vm(&*driver, &create_key(1)).await;
    vm.freeze().await.unwrap();
    wait_for_reset(&mut stream).await;
    grant_lease(&*driver, PERIOD);
    vm.run(PERIOD).await.unwrap();
    wait_for_log(&*vm, 4, "failed").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn guest_without_a_network_card_resumes() {
    let settings = QemuSettings { hardware_version: HardwareVersion::Version1, ..get_settings() };
    let (snapshot, machine) = (build_snapshot(settings).await, QemuMachine::<false>::default());
    assert!(snapshot.device_state.starts_with(b"qemu1_"));
    let network = Network::start(&machine, &[]).await;
    assert_eq!(run_shell(&*network.start_vm(&snapshot, 1).await, "ls /sys/class/net").await, "lo");
}
