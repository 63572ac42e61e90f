//! System calls inside an unmodified QEMU, through `ptrace`.
//!
//! A userfaultfd belongs to the process that has created it, and QEMU has no command for that.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use libc::{c_int, c_long, c_uint, pid_t, user_regs_struct};

use crate::pagemap::find_mapping;

const SYSCALL_INSTRUCTION: [u8; 2] = [0x0f, 0x05];
const SYSCALL_STOP: c_int = libc::SIGTRAP | 0x80;
/// Results of an interrupted call that the kernel would repeat, and of one that it would continue.
const RESTART_RESULTS: [i64; 3] = [-512, -513, -514];
const RESTART_BLOCK_RESULT: i64 = -516;

/// The stopped main thread of a child process. It continues where it was when this is dropped.
///
/// It blocks, stays on one thread, and nothing else may wait for that child meanwhile.
pub(crate) struct Tracee {
    pid: pid_t,
    saved_registers: Option<user_regs_struct>,
    syscall_address: u64,
    /// They are sent again at the end.
    suppressed_signals: Vec<c_int>,
}

impl Tracee {
    pub(crate) fn attach(pid: u32) -> io::Result<Self> {
        let vdso = find_mapping(pid, "[vdso]")?;
        let mut code = vec![0; (vdso.end - vdso.start) as usize];
        File::open(format!("/proc/{pid}/mem"))?.read_exact_at(&mut code, vdso.start)?;
        let offset = code.windows(2).position(|bytes| bytes == SYSCALL_INSTRUCTION);
        let offset =
            offset.ok_or_else(|| io::Error::other("the vDSO has no system call instruction"))?;
        let mut tracee = Self {
            pid: pid.cast_signed(),
            saved_registers: None,
            syscall_address: vdso.start + offset as u64,
            suppressed_signals: Vec::new(),
        };
        tracee.send_request(libc::PTRACE_SEIZE, libc::PTRACE_O_TRACESYSGOOD as usize)?;
        tracee.send_request(libc::PTRACE_INTERRUPT, 0)?;
        tracee.wait_for_stop()?;
        tracee.saved_registers = Some(tracee.read_registers()?);
        Ok(tracee)
    }

    /// Makes system call `number` in the process, and returns its result.
    pub(crate) fn run_system_call(
        &mut self,
        number: c_long,
        [rdi, rsi, rdx]: [u64; 3],
    ) -> io::Result<u64> {
        let (rip, rax) = (self.syscall_address, number as u64);
        self.write_registers(&user_regs_struct {
            rip,
            rax,
            orig_rax: u64::MAX,
            rdi,
            rsi,
            rdx,
            ..self.read_registers()?
        })?;
        // One stop at the call's entry, and one at its exit.
        let mut stop_count = 0;
        while stop_count < 2 {
            self.send_request(libc::PTRACE_SYSCALL, 0)?;
            stop_count += u32::from(self.wait_for_stop()? == SYSCALL_STOP);
        }
        match self.read_registers()?.rax.cast_signed() {
            result @ -4095..0 => Err(io::Error::from_raw_os_error(-result as i32)),
            result => Ok(result.cast_unsigned()),
        }
    }

    /// `data` is a number, or the address of registers that outlive the call.
    fn send_request(&self, request: c_uint, data: usize) -> io::Result<()> {
        // SAFETY: the two requests that access `data` get the address of a `user_regs_struct`.
        match unsafe { libc::ptrace(request as _, self.pid, 0_usize, data) } {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(()),
        }
    }

    fn read_registers(&self) -> io::Result<user_regs_struct> {
        // SAFETY: the structure holds only integers.
        let mut registers: user_regs_struct = unsafe { std::mem::zeroed() };
        self.send_request(libc::PTRACE_GETREGS, (&raw mut registers).expose_provenance())?;
        Ok(registers)
    }

    fn write_registers(&self, registers: &user_regs_struct) -> io::Result<()> {
        self.send_request(libc::PTRACE_SETREGS, std::ptr::from_ref(registers).expose_provenance())
    }

    /// Returns the status of the next stop. An exit is left for the child's owner to collect.
    fn wait_for_stop(&mut self) -> io::Result<c_int> {
        // SAFETY: the structure holds only integers.
        let mut info: libc::siginfo_t = unsafe { std::mem::zeroed() };
        let options = libc::WSTOPPED | libc::WEXITED | libc::WNOWAIT;
        // SAFETY: the call writes only `info`.
        while unsafe { libc::waitid(libc::P_PID, self.pid.cast_unsigned(), &raw mut info, options) }
            == -1
        {
            let error = io::Error::last_os_error();
            if error.kind() != io::ErrorKind::Interrupted {
                return Err(error);
            }
        }
        if info.si_code != libc::CLD_TRAPPED {
            return Err(io::Error::other("QEMU has exited"));
        }
        // SAFETY: `waitid` has set the status.
        let status = unsafe { info.si_status() };
        if status <= libc::SIGRTMAX() {
            self.suppressed_signals.push(status);
        }
        Ok(status)
    }
}

impl Drop for Tracee {
    /// These requests fail only if the process has ended, or was never attached.
    fn drop(&mut self) {
        if let Some(mut registers) = self.saved_registers {
            let result = registers.rax.cast_signed();
            let is_continued = result == RESTART_BLOCK_RESULT;
            if registers.orig_rax.cast_signed() >= 0
                && (is_continued || RESTART_RESULTS.contains(&result))
            {
                registers.rax = if is_continued {
                    libc::SYS_restart_syscall as u64
                } else {
                    registers.orig_rax
                };
                registers.rip -= SYSCALL_INSTRUCTION.len() as u64;
            }
            self.write_registers(&user_regs_struct { orig_rax: u64::MAX, ..registers }).ok();
        }
        self.send_request(libc::PTRACE_DETACH, 0).ok();
        for &signal in &self.suppressed_signals {
            // SAFETY: the call takes no pointer, and the child has not been reaped.
            unsafe { libc::kill(self.pid, signal) };
        }
    }
}
