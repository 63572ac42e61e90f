//! A VM driver that runs Linux guests in QEMU.
//!
//! The agent's side is the process driver, unchanged. Each of its VM processes is a supervisor that
//! holds the VM's page store and enforces the lease, as every VM process does. QEMU is
//! the supervisor's child, and maps the memory under a userfaultfd and reaches the disk through NBD, or
//! works on copies of both.
//!
//! ```text
//! agent ── control, paging ──▶ supervisor ── QMP ────────────▶ QEMU
//!       ── guest requests ───▶    │       ── virtio-serial ──▶ guest init ── TCP ──▶ guest agent
//!                               pages     ◀─ memory and disk ─ QEMU
//!       other machines ◀───── gateway    ◀─ frames ────────── QEMU
//! ```
//!
//! A session starts from its template's saved device state. It boots only after its guest has
//! rebooted, powered off, halted or panicked, which ends QEMU and not the supervisor.

#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_macros,
    clippy::disallowed_types,
    reason = "this crate manages real processes and never runs under the simulator"
)]

mod arguments;
mod boot;
mod channel;
mod confinement;
mod console;
mod device_state;
mod driver;
mod error;
mod guest_memory;
#[cfg(target_arch = "x86_64")]
mod injection;
mod machine;
mod migration_stream;
mod network_link;
mod pagemap;
mod qmp;
mod registers;
mod serial_port;
mod settings;
mod sparse;
mod starvation;
mod supervisor;
mod template;
mod virtqueues;

pub use driver::open_qemu_driver;
pub use error::QemuError;
pub use settings::{Accelerator, HardwareVersion, QemuSettings, RestoreMode};
pub use supervisor::run_supervisor_process;
pub use template::{
    BuildStep, ContainerImage, StartCommand, TemplateImages, TemplateInputs, build_template,
};
