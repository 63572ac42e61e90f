//! The VM process: one thread that serves control commands and guest requests.

mod backend;
mod control;
mod overflow;
mod requests;
mod stand_in;
mod storage;

use std::fmt::Display;
use std::fs;
use std::io::{self, Write};
use std::os::fd::{AsFd, RawFd};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use sandplane_page_store::validate_geometry;
use sandplane_runtime_tokio::read_boot_clock;
use sandplane_vm::{VmError, VmFailure};
use tokio::net::{UnixListener, UnixStream};

pub use self::backend::{
    BackendContext, LoadedGuest, PausedGuest, ProcessPages, ProcessVm, VmBackend,
};
pub use self::stand_in::run_vm_process;
use self::storage::FileStorage;
pub use self::storage::{LOST_PAGES_EXIT_CODE, MemoryBacking};
use crate::directory::VmDirectory;
use crate::identity::{Service, VmName, require_same_user};
use crate::shared_page::SharedPage;
use crate::wire::{
    AGENT_REVISION, CommandMessage, Frame, PLATFORM_VARIABLE, receive_frame, send_frame,
};

const BIND_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(10);

struct VmServer {
    vm: Arc<ProcessVm>,
    backend: Box<dyn VmBackend>,
    /// Its first word rises with each capture, and before each change of pages that one may hold.
    change_counter: Arc<SharedPage>,
}

impl VmServer {
    fn get_guest(&self) -> Result<Arc<dyn LoadedGuest>, VmFailure> {
        self.backend.get_guest().ok_or(VmFailure::RestoreUnfinished)
    }
}

/// Runs this process as the VM that a [`ProcessDriver`](crate::ProcessDriver) started, until it is
/// killed. The last two arguments of the process are its host's data directory and its name.
/// `start_backend` is called inside the runtime.
///
/// Call this outside any tokio runtime. It returns only if the VM cannot start.
pub fn run_backend_process(
    memory_backing: MemoryBacking,
    start_backend: impl FnOnce(BackendContext) -> io::Result<Box<dyn VmBackend>>,
) -> io::Result<()> {
    let arguments: Vec<_> = std::env::args_os().collect();
    let identity = arguments
        .last_chunk()
        .and_then(|[data_dir, name]| Some((Path::new(data_dir), VmName::parse(name.to_str()?)?)));
    let (data_dir, name) = identity.ok_or_else(|| {
        io::Error::other("expected a data directory and a VM name; only a host agent starts VMs")
    })?;
    detach_from_agent()?;
    // A process that was started through `/proc/self/exe` would be listed as `exe`.
    if let Some(name) = Path::new(&arguments[0]).file_name() {
        fs::write("/proc/self/comm", name.as_encoded_bytes()).ok();
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let stream =
            std::os::unix::net::UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
        // Standard input would otherwise keep the connection open after the VM has dropped it.
        rustix::stdio::dup2_stdin(fs::File::open("/dev/null")?)?;
        stream.set_nonblocking(true)?;
        let mut stream = UnixStream::from_std(stream)?;
        match start_server(data_dir, &name, memory_backing, start_backend) {
            Ok(server) => {
                control::serve_connection(server, stream).await;
                std::future::pending().await
            }
            Err(error) => {
                receive_frame::<CommandMessage>(&mut stream).await?;
                let reply =
                    Frame::from(VmError::from_io(format_args!("start VM {}", name.key), &error));
                send_frame(&mut stream, &reply.message, &reply.payload, &[]).await.and(Err(error))
            }
        }
    })
}

/// Ends this VM process. The driver reports `reason` as the cause of its exit.
pub fn exit_vm_process(exit_code: i32, reason: impl Display) -> ! {
    writeln!(io::stderr(), "{reason}").ok();
    std::process::exit(exit_code)
}

/// Leaves the agent's session and closes the descriptors that the agent itself had inherited.
fn detach_from_agent() -> io::Result<()> {
    rustix::process::setsid()?;
    // SAFETY: ignoring a signal installs no handler. A file size limit now fails the write instead
    // of killing the VM.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
    for entry in fs::read_dir("/proc/self/fd")? {
        let descriptor = entry?.file_name().to_str().and_then(|name| name.parse::<RawFd>().ok());
        let Some(descriptor) = descriptor.filter(|&number| number > libc::STDERR_FILENO) else {
            continue;
        };
        // SAFETY: Rust opens every descriptor with `FD_CLOEXEC`, so one without that flag was
        // inherited, and nothing in this process owns it.
        unsafe {
            if libc::fcntl(descriptor, libc::F_GETFD) == 0 {
                libc::close(descriptor);
            }
        }
    }
    Ok(())
}

/// A child of this VM's previous process keeps its sockets until that child has called `exec` or ended.
fn bind_service(name: &VmName, service: Service) -> io::Result<UnixListener> {
    let (address, deadline) = (name.get_socket_address(service)?, read_boot_clock() + BIND_TIMEOUT);
    loop {
        match UnixListener::bind_addr(&address) {
            Err(error)
                if error.kind() == io::ErrorKind::AddrInUse && read_boot_clock() < deadline =>
            {
                std::thread::sleep(ACCEPT_RETRY_DELAY);
            }
            result => return result,
        }
    }
}

fn start_server(
    data_dir: &Path,
    name: &VmName,
    memory_backing: MemoryBacking,
    start_backend: impl FnOnce(BackendContext) -> io::Result<Box<dyn VmBackend>>,
) -> io::Result<Arc<VmServer>> {
    // Such an agent could run this VM, but never capture it.
    if std::env::var(AGENT_REVISION.0).as_deref() != Ok(AGENT_REVISION.1) {
        return Err(io::Error::other(
            "the agent is of another release than the installed executable; restart the agent with \
             that executable, or put the agent's own back",
        ));
    }
    // Binding fails if another process is this VM.
    let control_listener = bind_service(name, Service::Control)?;
    let guest_listener = bind_service(name, Service::Guest)?;
    let geometry = name.geometry();
    validate_geometry(geometry).map_err(io::Error::other)?;
    let change_counter = Arc::new(SharedPage::create()?);
    let directory = VmDirectory::new(data_dir, &name.key);
    let storage =
        FileStorage::create(&directory, geometry, memory_backing, change_counter.clone())?;
    let vm = Arc::new(ProcessVm::new(storage, geometry));
    let platform = std::env::var(PLATFORM_VARIABLE).ok().and_then(|text| text.parse().ok());
    let backend =
        start_backend(BackendContext { vm: vm.clone(), directory: directory.path, platform })?;
    let server = Arc::new(VmServer { vm, backend, change_counter });
    tokio::spawn(accept_connections(control_listener, server.clone(), control::serve_connection));
    tokio::spawn(accept_connections(guest_listener, server.clone(), serve_guest_connection));
    Ok(server)
}

async fn accept_connections<F: Future<Output = ()> + Send + 'static>(
    listener: UnixListener,
    server: Arc<VmServer>,
    serve_connection: fn(Arc<VmServer>, UnixStream) -> F,
) {
    loop {
        match listener.accept().await {
            Ok((stream, _)) if require_same_user(&stream).is_ok() => {
                tokio::spawn(serve_connection(server.clone(), stream));
            }
            Ok(_) => {}
            // The process is out of descriptors or memory until a connection closes.
            Err(_) => tokio::time::sleep(ACCEPT_RETRY_DELAY).await,
        }
    }
}

async fn serve_guest_connection(server: Arc<VmServer>, stream: UnixStream) {
    match server.backend.get_guest() {
        Some(guest) => guest.serve_connection(stream).await,
        None => requests::serve_connection(stream, |_| std::future::ready(None)).await,
    }
}
