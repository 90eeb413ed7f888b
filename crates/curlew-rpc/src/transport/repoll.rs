//! Keeps a task that wakes itself on its thread.
//!
//! tokio treats such a task as yielding, and wakes another thread to steal it
//! (`journal/185-calls-in-the-connection-task.md`).

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use futures::task::AtomicWaker;

/// Most consecutive polls before the task yields.
const MAX_POLL_COUNT: usize = 4;

/// Polls a future again at once if it was woken during its poll.
pub struct Repoll<F> {
    future: F,
    state: Arc<WakeState>,
}

#[derive(Default)]
struct WakeState {
    is_woken: AtomicBool,
    /// Empty during a poll.
    task: AtomicWaker,
}

impl Wake for WakeState {
    fn wake(self: Arc<Self>) {
        self.is_woken.store(true, Ordering::SeqCst);
        self.task.wake();
    }
}

impl<F> Repoll<F> {
    pub fn new(future: F) -> Self {
        Self {
            future,
            state: Arc::new(WakeState { is_woken: true.into(), task: AtomicWaker::new() }),
        }
    }

    pub fn into_inner(self) -> F {
        self.future
    }
}

impl<F: Future + Unpin> Future for Repoll<F> {
    type Output = F::Output;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        let Self { future, state } = &mut *self;
        if !state.is_woken.load(Ordering::SeqCst) {
            state.task.register(context.waker());
            if !state.is_woken.load(Ordering::SeqCst) {
                return Poll::Pending;
            }
        }
        let waker = Waker::from(Arc::clone(state));
        for _ in 0..MAX_POLL_COUNT {
            state.task.take();
            state.is_woken.swap(false, Ordering::SeqCst);
            let result = Pin::new(&mut *future).poll(&mut Context::from_waker(&waker));
            // Registering before the check loses no wake-up.
            state.task.register(context.waker());
            if result.is_ready() || !state.is_woken.load(Ordering::SeqCst) {
                return result;
            }
        }
        state.task.wake();
        Poll::Pending
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn wake_task_only_after_poll_limit_or_between_polls() {
        for self_wake_count in 0..=MAX_POLL_COUNT {
            let (task, mut wakers) = (Arc::new(WakeState::default()), Vec::new());
            let mut future = Repoll::new(std::future::poll_fn(|context| {
                if wakers.len() < self_wake_count {
                    context.waker().wake_by_ref();
                }
                wakers.push(context.waker().clone());
                Poll::<()>::Pending
            }));
            let result = future.poll_unpin(&mut Context::from_waker(&Arc::clone(&task).into()));
            assert!(result.is_pending());
            assert_eq!(wakers.len(), MAX_POLL_COUNT.min(self_wake_count + 1));
            let has_yielded = task.is_woken.swap(false, Ordering::SeqCst);
            assert_eq!(has_yielded, self_wake_count == MAX_POLL_COUNT);
            wakers[0].wake_by_ref();
            assert!(has_yielded || task.is_woken.load(Ordering::SeqCst));
        }
    }
}
