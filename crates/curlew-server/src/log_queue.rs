//! The standard error of a service, written by a thread of its own, so that a full pipe blocks no other.
//!
//! `tracing_appender` does not fit: only the owner of its guard can flush, and only once.

use std::io::{self, Write};
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// While this much waits for the thread, further messages are dropped.
const MAX_QUEUED_BYTES: usize = 4 << 20;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static QUEUE: OnceLock<LogQueue> = OnceLock::new();

#[derive(Default)]
pub struct LogQueue {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    bytes: Vec<u8>,
    is_writing: bool,
    dropped_count: u64,
}

impl LogQueue {
    /// Starts the thread, and sends the messages of panics to it.
    pub fn start() -> io::Result<&'static Self> {
        let queue = QUEUE.get_or_init(Self::default);
        (std::thread::Builder::new().name("log".into())).spawn(|| queue.write_messages())?;
        std::panic::set_hook(Box::new(|panic| {
            let (thread, backtrace) =
                (std::thread::current(), std::backtrace::Backtrace::capture());
            let name = thread.name().unwrap_or("unnamed");
            queue.push_message(format!("thread '{name}' {panic}\n{backtrace}\n").as_bytes());
            Self::flush_messages();
        }));
        Ok(queue)
    }

    /// `None` unless this process has started its queue.
    pub fn get() -> Option<&'static Self> {
        QUEUE.get()
    }

    /// Waits until all messages are written, for [`FLUSH_TIMEOUT`] at most. Must precede each exit.
    pub fn flush_messages() {
        if let Some(queue) = Self::get() {
            let is_pending = |state: &mut State| state.is_writing || !state.bytes.is_empty();
            queue
                .changed
                .wait_while_for(&mut queue.state.lock(), is_pending, FLUSH_TIMEOUT);
        }
    }

    pub fn push_message(&self, message: &[u8]) {
        let mut state = self.state.lock();
        if state.bytes.len() < MAX_QUEUED_BYTES {
            state.bytes.extend_from_slice(message);
            self.changed.notify_all();
        } else {
            state.dropped_count += 1;
        }
    }

    pub(crate) fn get_dropped_count(&self) -> u64 {
        self.state.lock().dropped_count
    }

    fn write_messages(&self) {
        loop {
            let mut state = self.state.lock();
            state.is_writing = false;
            self.changed.notify_all();
            self.changed
                .wait_while(&mut state, |state| state.bytes.is_empty());
            state.is_writing = true;
            let bytes = std::mem::take(&mut state.bytes);
            drop(state);
            // A failure cannot be reported anywhere. A pipe keeps short lines of several processes apart.
            for line in bytes.split_inclusive(|byte| *byte == b'\n') {
                io::stderr().write_all(line).ok();
            }
        }
    }
}

/// Each call of `write` is one message.
impl Write for &LogQueue {
    fn write(&mut self, message: &[u8]) -> io::Result<usize> {
        self.push_message(message);
        Ok(message.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drop_and_count_messages_beyond_the_limit() {
        let queue = LogQueue::default();
        for _ in 0..5 {
            queue.push_message(&vec![0; MAX_QUEUED_BYTES / 2]);
        }
        assert_eq!(queue.get_dropped_count(), 3);
    }
}
