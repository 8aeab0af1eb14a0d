//! Lets several threads fill buffers side by side, while one function takes those in order. A bounded number of them wait, and
//! each is used again.
//!
//! The work is a row of numbered *ranges*, which threads must begin in that order. Whichever hands in the buffer that is next runs the
//! function, and goes on for as long as more are ready. So no thread has to be woken until too many wait.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Condvar, Mutex, PoisonError};

use crate::lock;

pub(super) struct InOrder<T, F> {
    queue: Mutex<Queue<T, F>>,
    has_moved: Condvar,
    waiting_max: usize,
}

struct Queue<T, F> {
    /// Absent while a thread runs it.
    take: Option<F>,
    /// The first range that has not been taken whole.
    turn: usize,
    /// By range, each with whether it is the last.
    waiting: BTreeMap<usize, VecDeque<(T, bool)>>,
    spare: Vec<T>,
    failure: Option<io::Error>,
}

impl<T, F> Queue<T, F> {
    fn pop_next(&mut self) -> Option<(T, bool)> {
        let buffers = self.waiting.get_mut(&self.turn)?;
        let next = buffers.pop_front();
        if buffers.is_empty() {
            self.waiting.remove(&self.turn);
        }
        next
    }
}

impl<T: Default, F: FnMut(&T) -> io::Result<()>> InOrder<T, F> {
    pub(super) fn new(waiting_max: usize, take: F) -> Self {
        let queue =
            Queue { take: Some(take), turn: 0, waiting: BTreeMap::new(), spare: Vec::new(), failure: None };
        Self { queue: Mutex::new(queue), has_moved: Condvar::new(), waiting_max }
    }

    /// Runs one thread's share of the work, which is given its first buffer. If that panics, no other thread is left waiting for it.
    pub(super) fn produce(&self, work: impl FnOnce(T) -> Option<()>) {
        struct Guard<'a, T, F>(&'a InOrder<T, F>);
        impl<T, F> Drop for Guard<'_, T, F> {
            fn drop(&mut self) {
                if std::thread::panicking() {
                    lock(&self.0.queue).failure = Some(io::Error::other("a thread has panicked"));
                    self.0.has_moved.notify_all();
                }
            }
        }
        let _guard = Guard(self);
        work(T::default());
    }

    /// Returns another buffer, which may not be empty, or `None` if the work has failed.
    pub(super) fn hand_in(&self, range: usize, buffer: T, is_last: bool) -> Option<T> {
        let mut queue = lock(&self.queue);
        queue.waiting.entry(range).or_default().push_back((buffer, is_last));
        if let Some(mut take) = queue.take.take() {
            while queue.failure.is_none()
                && let Some((buffer, is_last)) = queue.pop_next()
            {
                drop(queue);
                let result = take(&buffer);
                queue = lock(&self.queue);
                queue.turn += usize::from(is_last);
                queue.spare.push(buffer);
                queue.failure = queue.failure.take().or(result.err());
                self.has_moved.notify_all();
            }
            queue.take = Some(take);
        }
        // The thread whose turn it is can always go on, once its own buffers have been taken.
        let is_ahead = |queue: &mut Queue<T, F>| {
            queue.failure.is_none()
                && queue.waiting.contains_key(&range)
                && queue.waiting.values().map(VecDeque::len).sum::<usize>() > self.waiting_max
        };
        let mut queue = self.has_moved.wait_while(queue, is_ahead).unwrap_or_else(PoisonError::into_inner);
        queue.failure.is_none().then(|| queue.spare.pop().unwrap_or_default())
    }

    /// Call it once every thread has ended.
    pub(super) fn finish(self) -> io::Result<()> {
        let queue = self.queue.into_inner().unwrap_or_else(PoisonError::into_inner);
        assert!(queue.failure.is_some() || queue.waiting.is_empty(), "a range was never handed in");
        queue.failure.map_or(Ok(()), Err)
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "it needs threads")]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;

    const RANGES: usize = 500;
    const THREADS: usize = 4;
    const WAITING_MAX: usize = 3;

    /// Range `n` has `n % 7 + 1` buffers. Returns the result, and how many buffers were made.
    fn run(
        panics_at: Option<usize>,
        take: impl FnMut(&Option<(usize, usize)>) -> io::Result<()> + Send,
    ) -> (io::Result<()>, usize) {
        let (queue, next, made) = (InOrder::new(WAITING_MAX, take), AtomicUsize::new(0), AtomicUsize::new(0));
        let work = |mut buffer: Option<_>| {
            while let range @ ..RANGES = next.fetch_add(1, Relaxed) {
                assert_ne!(Some(range), panics_at);
                for piece in 0..=range % 7 {
                    made.fetch_add(usize::from(buffer.replace((range, piece)).is_none()), Relaxed);
                    buffer = queue.hand_in(range, buffer, piece == range % 7)?;
                }
            }
            Some(())
        };
        std::thread::scope(|scope| {
            let threads = [(); THREADS].map(|()| scope.spawn(|| queue.produce(work)));
            threads.into_iter().for_each(|thread| _ = thread.join());
        });
        (queue.finish(), made.into_inner())
    }

    #[test]
    fn a_few_buffers_are_taken_in_order_again_and_again() {
        let mut taken = Vec::new();

        let (result, made) = run(None, |buffer| {
            taken.extend(*buffer);
            Ok(())
        });

        result.unwrap();
        assert!(
            taken.into_iter().eq((0..RANGES).flat_map(|range| (0..=range % 7).map(move |it| (range, it))))
        );
        assert!(made <= WAITING_MAX + 3 * THREADS, "{made}");
    }

    #[test]
    fn a_failure_or_a_panic_stops_every_thread() {
        let mut last = None;

        let (result, _) = run(None, |buffer| {
            last = *buffer;
            if last == Some((100, 1)) { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
        });

        assert_eq!((result.unwrap_err().kind(), last), (io::ErrorKind::StorageFull, Some((100, 1))));
        assert!(run(Some(100), |_| Ok(())).0.is_err());
    }
}
