//! Detects a guest that executes without scheduling its init, as under a real-time busy loop.

use std::io;
use std::time::Duration;

/// For each virtual CPU. A handshake takes a small part of it. Time on the wall clock would also
/// count a busy host and missing pages.
const HANDSHAKE_CPU_TIMEOUT: Duration = Duration::from_secs(4);

pub(crate) struct StarvationDetector {
    cpu_timeout: Duration,
    /// QEMU's CPU time at the first poll that found the current handshake unanswered.
    start_cpu_time: Option<Duration>,
}

impl StarvationDetector {
    pub(crate) fn new(cpu_count: u32) -> Self {
        Self { cpu_timeout: HANDSHAKE_CPU_TIMEOUT * cpu_count, start_cpu_time: None }
    }

    /// Records a poll, with QEMU's CPU time if a handshake is unanswered. Returns `true` once for
    /// each timeout that passes.
    pub(crate) fn record_poll(&mut self, cpu_time: Option<Duration>) -> bool {
        match self.start_cpu_time.zip(cpu_time) {
            Some((start, now)) if now < start + self.cpu_timeout => false,
            times => {
                self.start_cpu_time = cpu_time;
                times.is_some()
            }
        }
    }
}

/// Unlike a read of `/proc`, this never waits for the memory of process `pid`.
pub(crate) fn read_cpu_time(pid: u32) -> io::Result<Duration> {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: each call writes only the variable that it is given.
    let has_failed = unsafe {
        libc::clock_getcpuclockid(pid.cast_signed(), &raw mut clock) != 0
            || libc::clock_gettime(clock, &raw mut time) != 0
    };
    match has_failed {
        true => Err(io::Error::other(format!("cannot read the CPU time of process {pid}"))),
        false => Ok(Duration::new(time.tv_sec.cast_unsigned(), time.tv_nsec as u32)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_cpu_time_during_one_handshake_counts() {
        let mut detector = StarvationDetector::new(2);
        let seconds = [Some(100), Some(107), None, Some(200), Some(207), Some(208), Some(215)];
        let results = seconds.map(|it| detector.record_poll(it.map(Duration::from_secs)));
        assert_eq!(results, [false, false, false, false, false, true, false]);
    }
}
