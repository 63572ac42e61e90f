//! What QEMU's human monitor prints about a guest's CPUs.

const INTERRUPT_FLAG: u64 = 1 << 9;

/// Returns whether `flags`, the hexadecimal value of EFLAGS, shows that interrupts are disabled.
fn is_interrupt_flag_clear(flags: &str) -> Option<bool> {
    let value = u64::from_str_radix(flags.trim().trim_start_matches("0x"), 16).ok()?;
    Some(value & INTERRUPT_FLAG == 0)
}

/// Returns `false` if the output of `print /x $eflags` shows that its CPU has not halted for good.
pub(crate) fn may_have_halted(output: &str) -> bool {
    is_interrupt_flag_clear(output) != Some(false)
}

/// Returns whether the output of `info lapic` shows that the kernel has disabled that local APIC.
pub(crate) fn is_apic_disabled(output: &str) -> bool {
    output.lines().any(|line| line.starts_with("SPIV") && line.contains("APIC disabled"))
}

/// What the registers of one CPU of a stopped guest show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CpuState {
    /// It waits in HLT with interrupts disabled, so only another CPU can wake it.
    Halted,
    /// It executes 64-bit kernel code with interrupts enabled. After its boot, Linux does that with
    /// a disabled local APIC only in the endless loop of a panic.
    InterruptibleKernel,
    Other,
}

/// Returns the state of each CPU in the output of `info registers -a`.
pub(crate) fn parse_cpu_states(output: &str) -> Vec<CpuState> {
    let parse_state = |cpu: &str| {
        let flags = cpu.split_whitespace().find_map(|it| it.get(1..)?.strip_prefix("FL="));
        match flags.and_then(is_interrupt_flag_clear) {
            Some(true) if cpu.contains(" HLT=1") => CpuState::Halted,
            Some(false) if [" RFL=", " CPL=0", " HLT=0"].iter().all(|it| cpu.contains(it)) => {
                CpuState::InterruptibleKernel
            }
            _ => CpuState::Other,
        }
    };
    output.split("CPU#").skip(1).map(parse_state).collect()
}

#[cfg(test)]
mod tests {
    use super::CpuState::{Halted, InterruptibleKernel, Other};
    use super::*;

    #[test]
    fn only_a_cpu_that_no_interrupt_can_wake_has_halted() {
        let halted = "RIP=ffffffff8103c1d2 RFL=00000046 [---Z-P-] CPL=0 II=0 A20=1 SMM=0 HLT=1";
        let offline = "EIP=000fd0a9 EFL=00000002 [-------] CPL=0 II=0 A20=1 SMM=0 HLT=1";
        let idle = &halted.replace("00000046", "00000246");
        let [busy, kernel] = &[halted, idle].map(|it| it.replace("HLT=1", "HLT=0"));
        for (registers, expected) in [
            (offline, Halted),
            (idle, Other),
            (busy, Other),
            (kernel, InterruptibleKernel),
            (&kernel.replace("CPL=0", "CPL=3"), Other),
            (&kernel.replace("RFL", "EFL"), Other),
            ("HLT=1 HLT=1", Other),
        ] {
            let output = format!("\r\nCPU#0\r\n{halted}\r\n\r\nCPU#1\r\n{registers}\r\n");
            assert_eq!(parse_cpu_states(&output), [Halted, expected], "{output}");
        }
        assert_eq!(parse_cpu_states("unknown command"), []);
        let outputs = ["0x46\r\n", "0x246\r\n", "unknown register"];
        assert_eq!(outputs.map(may_have_halted), [true, false, true]);
        let outputs = ["SPIV\t 0x0ff APIC disabled", "SPIV\t 0x1ff APIC enabled", "No CPU"];
        assert_eq!(outputs.map(is_apic_disabled), [true, false, false]);
    }
}
