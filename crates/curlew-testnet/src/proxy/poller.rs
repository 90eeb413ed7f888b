//! epoll with a nanosecond deadline and a wake-up from other threads.

use std::os::fd::AsFd;
use std::time::Instant;

use nix::errno::Errno;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use nix::sys::eventfd::{EfdFlags, EventFd};
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};

use super::MIN_ITERATION_INTERVAL;

/// Token of the timer and the waker, whose events are not reported.
const INTERNAL_TOKEN: u64 = u64::MAX;

pub(super) struct Poller {
    epoll: Epoll,
    timer: TimerFd,
    waker: EventFd,
}

impl Poller {
    pub fn new() -> nix::Result<Self> {
        let poller = Self {
            epoll: Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?,
            timer: TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_CLOEXEC)?,
            waker: EventFd::from_flags(EfdFlags::EFD_CLOEXEC)?,
        };
        // Edge-triggered, so neither descriptor has to be read.
        let flags = EpollFlags::EPOLLIN | EpollFlags::EPOLLET;
        poller.register(&poller.timer, flags, INTERNAL_TOKEN)?;
        poller.register(&poller.waker, flags, INTERNAL_TOKEN)?;
        Ok(poller)
    }

    pub fn register(
        &self,
        descriptor: impl AsFd,
        flags: EpollFlags,
        token: u64,
    ) -> nix::Result<()> {
        self.epoll.add(descriptor, EpollEvent::new(flags, token))
    }

    /// Ends the current or next `wait_for_events`.
    pub fn wake(&self) {
        self.waker
            .write(1)
            .expect("the eventfd counter is below u64::MAX");
    }

    /// Blocks until an event, `wake` or `deadline`. Returns the number of `events` filled in.
    /// Does not block for less than `MIN_ITERATION_INTERVAL`, which the caller sleeps anyway.
    pub fn wait_for_events(
        &self,
        events: &mut [EpollEvent],
        deadline: Option<Instant>,
    ) -> nix::Result<usize> {
        let mut timeout = EpollTimeout::NONE;
        match deadline.map(|deadline| deadline.saturating_duration_since(Instant::now())) {
            Some(remaining) if remaining < MIN_ITERATION_INTERVAL => timeout = EpollTimeout::ZERO,
            Some(remaining) => self.timer.set(
                Expiration::OneShot(remaining.into()),
                TimerSetTimeFlags::empty(),
            )?,
            None => {}
        }
        let ready_count = match self.epoll.wait(events, timeout) {
            Err(Errno::EINTR) => 0,
            result => result?,
        };
        let mut event_count = 0;
        for index in 0..ready_count {
            if events[index].data() != INTERNAL_TOKEN {
                events[event_count] = events[index];
                event_count += 1;
            }
        }
        Ok(event_count)
    }
}
