//! Lets a thread that runs in short bursts go ahead of those that execute or check signatures.

use std::time::Duration;

/// Longer than most polls. The usual slice is about 3 ms.
const SHORT_SLICE: Duration = Duration::from_micros(700);

/// Since Linux 6.12, a thread that wakes preempts one with a longer slice. Its share of the processor stays the same, so this
/// needs no privilege and starves nobody. Older kernels ignore it, and a refusal costs only time.
#[allow(unsafe_code, reason = "no library wraps this call; journal/a-holds-tail.md has the gain")]
pub(crate) fn shorten() {
    // SAFETY: the structure holds only integers. The kernel is given its size, and keeps no pointer to it.
    unsafe {
        let mut settings: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut settings, size_of_val(&settings), 0) == 0
            && settings.sched_policy == libc::SCHED_OTHER as u32
        {
            settings.sched_runtime = SHORT_SLICE.as_nanos() as u64;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const settings, 0);
        }
    }
}
