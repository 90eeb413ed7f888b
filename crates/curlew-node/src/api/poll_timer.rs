//! Limits the wake-ups of the API thread, since one costs more than a request.

use std::time::{Duration, Instant};

use curlew_scheduling::TokenBucket;
use parking_lot::{Condvar, Mutex};

/// A busy thread polls its connections this often, and the requests of one poll form one batch.
const MAX_POLLS_PER_SECOND: usize = 250;
const MAX_POLL_BURST_COUNT: usize = 16;

struct State {
    polls: TokenBucket,
    is_interrupted: bool,
}

pub(super) struct PollTimer {
    started_at: Instant,
    state: Mutex<State>,
    interrupted: Condvar,
}

impl PollTimer {
    pub fn new() -> Self {
        Self::with_rate(std::env::var("POLLS").map_or(MAX_POLLS_PER_SECOND, |v| v.parse().unwrap()))
    }

    fn with_rate(polls_per_second: usize) -> Self {
        Self {
            started_at: Instant::now(),
            state: Mutex::new(State {
                polls: TokenBucket::new(polls_per_second, MAX_POLL_BURST_COUNT),
                is_interrupted: false,
            }),
            interrupted: Condvar::new(),
        }
    }

    /// Blocks while the thread is above its rate. It calls this whenever it has run out of work.
    pub fn wait_for_poll(&self) {
        let (mut state, now) = (self.state.lock(), self.started_at.elapsed());
        let delay = Duration::from_secs_f64((-state.polls.get_balance_s(1, now)).max(0.0));
        (self.interrupted).wait_while_for(&mut state, |state| !state.is_interrupted, delay);
        if !std::mem::take(&mut state.is_interrupted) {
            state.polls.take_tokens(1, now);
        }
    }

    /// Ends the current or the next wait. Call it after queuing a batch of responses.
    pub fn interrupt_wait(&self) {
        self.state.lock().is_interrupted = true;
        self.interrupted.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_polls_except_after_interruption() {
        let timer = PollTimer::with_rate(100);
        (0..MAX_POLL_BURST_COUNT + 5).for_each(|_| timer.wait_for_poll());
        assert!(timer.started_at.elapsed() >= Duration::from_millis(50));

        let (hour, now) = (Duration::from_secs(3600), timer.started_at.elapsed());
        timer.state.lock().polls.exhaust_for(hour, now);
        timer.interrupt_wait();
        timer.wait_for_poll();
        std::thread::scope(|scope| {
            scope.spawn(|| timer.wait_for_poll());
            timer.interrupt_wait();
        });
    }
}
