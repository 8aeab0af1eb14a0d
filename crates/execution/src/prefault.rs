//! Touches the memory that the allocator will give out next, on a thread that nobody waits for.
//!
//! On a virtual machine the first touch of a huge page can take milliseconds. A wide subnet's state grows by dozens of them a
//! second, and all groups would wait for each. See journal/call-cost.md.

use std::sync::mpsc::{SyncSender, sync_channel};

/// More than the heap grows by in the first second of a surge.
const AHEAD_BYTES: usize = 128 << 20;
/// Half a huge page.
const STEP_BYTES: usize = 1 << 20;

/// Its thread ends when this is dropped.
pub(crate) struct Prefaulter(SyncSender<()>);

impl Prefaulter {
    /// # Panics
    /// If this machine cannot start a thread.
    #[allow(clippy::disallowed_types, reason = "no result depends on the thread")]
    pub(crate) fn start() -> Self {
        let (sender, receiver) = sync_channel(0);
        let touch = move || {
            for () in receiver {
                // The allocator takes the lowest free addresses, both for this and when its heap next grows.
                let mut memory = Vec::<u8>::with_capacity(AHEAD_BYTES - STEP_BYTES);
                memory.spare_capacity_mut().iter_mut().step_by(STEP_BYTES).for_each(|byte| _ = byte.write(0));
                std::hint::black_box(&mut memory);
            }
        };
        std::thread::Builder::new()
            .name("prefault".into())
            .spawn(touch)
            .expect("this machine can start threads");
        Self(sender)
    }

    /// It does nothing while the thread is still at work.
    pub(crate) fn wake(&self) {
        _ = self.0.try_send(());
    }
}
