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

/// Returns whether the output of `info registers -a` shows that every CPU waits in HLT with
/// interrupts disabled. Only another CPU could wake one of them.
pub(crate) fn have_all_cpus_halted(output: &str) -> bool {
    let has_halted = |cpu: &str| {
        let flags = cpu.split_whitespace().find_map(|it| it.get(1..)?.strip_prefix("FL="));
        cpu.contains(" HLT=1") && flags.and_then(is_interrupt_flag_clear) == Some(true)
    };
    output.contains("CPU#") && output.split("CPU#").skip(1).all(has_halted)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_guest_that_no_interrupt_can_wake_has_halted() {
        let halted = "RIP=ffffffff8103c1d2 RFL=00000046 [---Z-P-] CPL=0 II=0 A20=1 SMM=0 HLT=1";
        let offline = "EIP=000fd0a9 EFL=00000002 [-------] CPL=0 II=0 A20=1 SMM=0 HLT=1";
        let idle = &halted.replace("00000046", "00000246");
        let busy = &halted.replace("HLT=1", "HLT=0");
        for (first, second, expected) in [
            (halted, offline, true),
            (halted, idle, false),
            (busy, halted, false),
            (halted, "HLT=1 HLT=1", false),
        ] {
            let output = format!("\r\nCPU#0\r\n{first}\r\n\r\nCPU#1\r\n{second}\r\n");
            assert_eq!(have_all_cpus_halted(&output), expected, "{output}");
        }
        assert!(!have_all_cpus_halted("unknown command"));
        let outputs = ["0x46\r\n", "0x246\r\n", "unknown register"];
        assert_eq!(outputs.map(may_have_halted), [true, false, true]);
    }
}
