//! The messages that wait for one link's bandwidth or flow-control window.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use curlew_protocol::Priority;
use curlew_types::DELTA;

use super::costs::DATAGRAM_BYTES;

/// In order of transmission, each with the backlog above which the mesh drops new messages.
const CLASSES: [(Priority, usize); 3] = [
    (Priority::Control, 1 << 20),
    (Priority::Stream, 6 << 20),
    (Priority::Bulk, 2 << 20),
];
/// A message of a higher priority overtakes a partly sent one after this many bytes.
const SEGMENT_BYTES: usize = 4 << 10;
/// As in the mesh: once its oldest message has this age, a class with this backlog refuses messages.
const CONGESTED_BACKLOG: (Duration, usize) = (Duration::from_secs(1), 32 << 10);
/// As in the mesh: once its oldest message has this age, a class discards the later ones.
const SEND_TIMEOUT: Duration = Duration::from_secs(5);
/// As in the mesh: except in the control class, the oldest message alone is kept this long.
const TRANSMISSION_TIMEOUT: Duration = Duration::from_secs(120);
/// As in the mesh: congestion control keeps a bottleneck's queue this short, down to a minimum window.
const QUEUE_DELAY: Duration = Duration::from_millis(30);
const MIN_WINDOW_BYTES: usize = 3 * DATAGRAM_BYTES;
/// Of IP, UDP and QUIC, in each datagram.
const HEADER_BYTES: usize = 60;
/// A queue that is not empty is polled at this interval.
pub const POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
pub struct LinkLimits {
    pub mbit_s: f64,
    /// The most unacknowledged bytes.
    pub window_bytes: usize,
    pub round_trip: Duration,
}

/// A first-in, first-out link that all connections between two regions share.
pub struct Bottleneck<'a> {
    pub mbit_s: f64,
    pub busy_until: &'a mut Duration,
}

fn compute_transmission_time(byte_count: usize, mbit_s: f64) -> Duration {
    Duration::from_secs_f64(byte_count as f64 * 8e-6 / mbit_s)
}

#[derive(Default)]
struct ClassQueue {
    /// Each with the time at which it was queued.
    messages: VecDeque<(Duration, Bytes)>,
    backlog_bytes: usize,
    /// Of the first message.
    sent_bytes: usize,
}

impl ClassQueue {
    fn is_older_than(&self, age: Duration, now: Duration) -> bool {
        (self.messages.front()).is_some_and(|(time, _)| now > *time + age)
    }
}

#[derive(Default)]
pub struct SendQueue {
    classes: [ClassQueue; CLASSES.len()],
    /// The acknowledgment time and the size of each segment in flight.
    segments: VecDeque<(Duration, usize)>,
    in_flight_bytes: usize,
    busy_until: Duration,
    /// The last poll ended at a full bottleneck.
    is_held_back: bool,
    pub is_poll_scheduled: bool,
}

impl SendQueue {
    pub fn push_message(&mut self, priority: Priority, bytes: &Bytes, now: Duration) {
        for (queue, (class, max_backlog_bytes)) in self.classes.iter_mut().zip(CLASSES) {
            let is_congested = queue.is_older_than(CONGESTED_BACKLOG.0, now)
                && queue.backlog_bytes >= CONGESTED_BACKLOG.1;
            if class == priority && queue.backlog_bytes < max_backlog_bytes && !is_congested {
                queue.backlog_bytes += bytes.len();
                queue.messages.push_back((now, bytes.clone()));
            }
        }
    }

    /// Whether the bandwidth, and not the window, delays messages of `priority` by more than Δ.
    pub fn is_congested(&self, priority: Priority, now: Duration) -> bool {
        (self.busy_until >= now || self.is_held_back)
            && (self.classes.iter().zip(CLASSES))
                .any(|(queue, (class, _))| class == priority && queue.is_older_than(DELTA, now))
    }

    pub fn is_empty(&self) -> bool {
        self.classes.iter().all(|queue| queue.messages.is_empty())
    }

    /// Returns the next message whose last byte is sent before the next poll, and the time until then.
    pub fn pop_message(
        &mut self,
        limits: LinkLimits,
        mut bottleneck: Option<Bottleneck>,
        now: Duration,
    ) -> Option<(Priority, Bytes, Duration)> {
        while let Some((_, size)) = self.segments.pop_front_if(|(time, _)| *time <= now) {
            self.in_flight_bytes -= size;
        }
        for (queue, (priority, _)) in self.classes.iter_mut().zip(CLASSES) {
            let timeout = match priority {
                Priority::Control => SEND_TIMEOUT,
                _ => TRANSMISSION_TIMEOUT,
            };
            if queue.is_older_than(timeout, now) {
                *queue = ClassQueue::default();
            } else if queue.is_older_than(SEND_TIMEOUT, now) {
                queue.messages.truncate(1);
                queue.backlog_bytes = queue.messages[0].1.len();
            }
        }
        while self.busy_until < now + POLL_INTERVAL && self.in_flight_bytes < limits.window_bytes {
            let (queue, (priority, _)) = (self.classes.iter_mut().zip(CLASSES))
                .find(|(queue, _)| !queue.messages.is_empty())?;
            let backlog = (bottleneck.as_ref()).map(|link| link.busy_until.saturating_sub(now));
            self.is_held_back =
                backlog > Some(QUEUE_DELAY) && self.in_flight_bytes >= MIN_WINDOW_BYTES;
            if self.is_held_back {
                break;
            }
            let max_size = backlog.map_or(SEGMENT_BYTES, |_| DATAGRAM_BYTES);
            let size = max_size.min(queue.messages[0].1.len() - queue.sent_bytes);
            self.busy_until =
                self.busy_until.max(now) + compute_transmission_time(size, limits.mbit_s);
            let sent_at = bottleneck.as_mut().map_or(self.busy_until, |link| {
                *link.busy_until = now.max(*link.busy_until)
                    + compute_transmission_time(size + HEADER_BYTES, link.mbit_s);
                self.busy_until.max(*link.busy_until)
            });
            (self.segments).push_back((sent_at + limits.round_trip, size));
            self.in_flight_bytes += size;
            queue.sent_bytes += size;
            if queue.sent_bytes == queue.messages[0].1.len() {
                queue.backlog_bytes -= std::mem::take(&mut queue.sent_bytes);
                return Some((priority, queue.messages.pop_front()?.1, sent_at - now));
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the time at which each message is sent, in milliseconds. A vote is queued after 10 ms.
    fn send_megabyte(mbit_s: f64, window_bytes: usize) -> Vec<(Priority, u128)> {
        let limits = LinkLimits {
            mbit_s,
            window_bytes,
            round_trip: Duration::from_millis(100),
        };
        let (mut queue, mut sent) = (SendQueue::default(), Vec::new());
        queue.push_message(Priority::Bulk, &vec![0; 1 << 20].into(), Duration::ZERO);
        for now in (0..1_000).map(|index| POLL_INTERVAL * index) {
            if now == Duration::from_millis(10) {
                queue.push_message(Priority::Control, &Bytes::from_static(b"vote"), now);
            }
            while let Some((priority, _, delay)) = queue.pop_message(limits, None, now) {
                sent.push((priority, (now + delay).as_millis()));
            }
        }
        sent
    }

    #[test]
    fn discard_oldest_message_after_timeout_of_its_class() {
        let limits = LinkLimits {
            mbit_s: 100.0,
            window_bytes: usize::MAX,
            round_trip: Duration::ZERO,
        };
        for (priority, age_s, expected_count) in [
            (Priority::Control, 5, 2),
            (Priority::Control, 6, 0),
            (Priority::Stream, 120, 1),
            (Priority::Stream, 121, 0),
        ] {
            let mut queue = SendQueue::default();
            for _ in 0..2 {
                queue.push_message(priority, &Bytes::from_static(b"message"), Duration::ZERO);
            }
            let messages =
                std::iter::from_fn(|| queue.pop_message(limits, None, Duration::from_secs(age_s)));
            assert_eq!(messages.count(), expected_count, "age_s {age_s}");
        }
    }

    #[test]
    fn pass_small_message_through_bottleneck_that_another_link_fills() {
        let limits = LinkLimits {
            mbit_s: 1e6,
            window_bytes: usize::MAX,
            round_trip: Duration::from_millis(100),
        };
        let (mut queues, mut busy_until) = (<[SendQueue; 2]>::default(), Duration::ZERO);
        let mut sent_at_ms = [0; 2];
        queues[0].push_message(Priority::Stream, &vec![0; 1_200_000].into(), Duration::ZERO);
        for now in (0..2_000).map(|index| POLL_INTERVAL * index) {
            if now == Duration::from_millis(500) {
                queues[1].push_message(Priority::Stream, &Bytes::from_static(b"vote"), now);
            }
            for (queue, time_ms) in queues.iter_mut().zip(&mut sent_at_ms) {
                let bottleneck = Bottleneck {
                    mbit_s: 10.0,
                    busy_until: &mut busy_until,
                };
                if let Some((.., delay)) = queue.pop_message(limits, Some(bottleneck), now) {
                    *time_ms = (now + delay).as_millis();
                }
            }
        }
        assert_eq!(sent_at_ms, [1_008, 530]);
    }

    #[test]
    fn limit_messages_by_bandwidth_and_window() {
        let expected = [(Priority::Control, 10), (Priority::Bulk, 83)];
        assert_eq!(send_megabyte(100.0, usize::MAX), expected);
        let expected = [(Priority::Control, 101), (Priority::Bulk, 303)];
        assert_eq!(send_megabyte(1e6, 300 << 10), expected);
    }
}
