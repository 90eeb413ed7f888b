//! The unacknowledged messages for one peer: admission, priorities and expiry.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use quinn_proto::{Connection, Dir, StreamId, VarInt, WriteError};

use super::link_epoch::EpochTag;
use super::quic_config::MAX_STREAM_COUNT;
use crate::message_class::{CLASS_COUNT, Class, MESSAGE_OVERHEAD_BYTES, WINDOW_TAG};

/// Unacknowledged bytes of one class above which new messages are dropped. A broadcast payload is
/// shared between peers.
const MAX_BACKLOG_BYTES: [usize; CLASS_COUNT] = [1 << 20, 27 << 18, 2 << 20];

/// A class whose oldest message has been unacknowledged for this long is congested.
const CONGESTION_AGE: Duration = Duration::from_secs(1);

/// A congested class holds about what it delivers in this time, which keeps a slow path busy.
const CONGESTED_BACKLOG_DURATION: Duration = Duration::from_millis(800);

/// Least backlog limit of a congested class. A peer that stops reading holds this much per class.
pub(super) const CONGESTED_BACKLOG_BYTES: usize = 32 << 10;

/// A class whose oldest message has been unacknowledged for this long is discarded.
const SEND_TIMEOUT: Duration = Duration::from_secs(5);

/// Except in the control class, the oldest message alone is kept this long. It is the one in
/// transmission, and a large request or chunk would otherwise never cross a slow link.
const TRANSMISSION_TIMEOUT: Duration = Duration::from_secs(120);

/// A class is written to QUIC only while the unacknowledged bytes are below this many sixteenths of
/// the peer's flow-control window. QUIC returns credit in eighths of it, and the rest is reserved
/// for the classes above.
const SEND_WINDOW_SIXTEENTHS: [u64; CLASS_COUNT] = [u32::MAX as u64, 13, 11];

/// Bounds those send windows.
const MAX_SEND_WINDOW_BYTES: [u64; CLASS_COUNT] = [5 << 20, 4 << 20, 1 << 20];

/// The QUIC stream priorities of each class. Each message gets a lower one than the message before
/// it, so the messages of a class complete in order, and a higher class interrupts them.
const CLASS_PRIORITY_COUNT: i32 = 1 << 29;

/// Concurrent streams of each class. After the eighth whose credit is pending, the lower classes
/// leave a quarter to the control class.
const STREAM_LIMITS: [usize; CLASS_COUNT] =
    [MAX_STREAM_COUNT, MAX_STREAM_COUNT / 2, MAX_STREAM_COUNT / 8];

struct Message {
    queued_at: Instant,
    charged_bytes: usize,
}

#[derive(Default)]
struct ClassQueue {
    /// Messages that have no stream yet.
    unopened: VecDeque<(Message, [Bytes; 2])>,
    /// The stream being written, with its unwritten class byte and payload.
    unwritten: Option<(StreamId, [Bytes; 2])>,
    /// Messages that have a stream. Stream identifiers ascend, so the first is the oldest.
    opened: BTreeMap<StreamId, Message>,
    backlog_bytes: usize,
    /// The last timeout, or refusal for congestion, while the class is congested.
    congested_at: Option<Instant>,
    /// The last delivery, and the exponentially decaying sum of delivered bytes at that time.
    deliveries: Option<(Instant, usize)>,
}

#[derive(Default)]
pub(super) struct Outbox {
    queues: [ClassQueue; CLASS_COUNT],
}

impl ClassQueue {
    fn get_oldest_time(&self) -> Option<Instant> {
        let unopened = self.unopened.front().map(|(message, _)| message);
        Some(self.opened.values().next().or(unopened)?.queued_at)
    }

    fn is_older_than(&self, age: Duration, now: Instant) -> bool {
        self.get_oldest_time().is_some_and(|time| now - time > age)
    }

    fn get_delivered_bytes(&self, now: Instant) -> usize {
        self.deliveries.map_or(0, |(time, byte_count)| {
            let decay = (-(now - time).div_duration_f64(CONGESTED_BACKLOG_DURATION)).exp();
            (byte_count as f64 * decay) as usize
        })
    }

    fn admit_message(&mut self, class: Class, now: Instant) -> bool {
        if (self.congested_at.is_some() || self.is_older_than(CONGESTION_AGE, now))
            && self.backlog_bytes >= CONGESTED_BACKLOG_BYTES.max(self.get_delivered_bytes(now))
        {
            self.congested_at = Some(now);
            return false;
        }
        self.backlog_bytes < MAX_BACKLOG_BYTES[class.get_index()]
    }

    fn push_stream(&mut self, tag: Bytes, payload: Bytes, now: Instant) {
        let message = Message {
            queued_at: now,
            charged_bytes: payload.len() + MESSAGE_OVERHEAD_BYTES,
        };
        self.backlog_bytes += message.charged_bytes;
        self.unopened.push_back((message, [tag, payload]));
    }

    fn remove_stream(&mut self, id: StreamId) -> Option<Message> {
        let message = self.opened.remove(&id)?;
        self.backlog_bytes -= message.charged_bytes;
        self.unwritten
            .take_if(|(unwritten_id, _)| *unwritten_id == id);
        Some(message)
    }

    fn discard_messages(&mut self, connection: &mut Connection) -> u64 {
        let discarded = std::mem::take(self);
        for &id in discarded.opened.keys() {
            reset_stream(connection, id);
        }
        (discarded.opened.len() + discarded.unopened.len()) as u64
    }

    /// Discards all messages except that of the oldest stream.
    fn discard_later_messages(&mut self, connection: &mut Connection) -> u64 {
        let Some((id, oldest)) = self.opened.pop_first() else {
            return self.discard_messages(connection);
        };
        let unwritten = self.unwritten.take_if(|(other_id, _)| *other_id == id);
        let discarded_count = self.discard_messages(connection);
        (self.unwritten, self.backlog_bytes) = (unwritten, oldest.charged_bytes);
        self.opened.insert(id, oldest);
        discarded_count
    }

    fn open_stream(
        &mut self,
        class: Class,
        connection: &mut Connection,
    ) -> Option<(StreamId, [Bytes; 2])> {
        let index = class.get_index();
        if self.unopened.is_empty() || self.opened.len() >= STREAM_LIMITS[index] {
            return None;
        }
        let id = connection.streams().open(Dir::Uni)?;
        let sequence = (id.index() % CLASS_PRIORITY_COUNT as u64) as i32;
        connection
            .send_stream(id)
            .set_priority(-(index as i32 * CLASS_PRIORITY_COUNT + sequence))
            .ok();
        let (message, chunks) = self.unopened.pop_front()?;
        self.opened.insert(id, message);
        Some((id, chunks))
    }

    fn write_messages(&mut self, class: Class, connection: &mut Connection) -> usize {
        let mut written_bytes = 0;
        while let Some((id, mut chunks)) = self
            .unwritten
            .take()
            .or_else(|| self.open_stream(class, connection))
        {
            let mut stream = connection.send_stream(id);
            let first_unwritten = usize::from(chunks[0].is_empty());
            let result = stream.write_chunks(&mut chunks[first_unwritten..]);
            written_bytes += result.as_ref().map_or(0, |written| written.bytes);
            match result {
                Ok(_) if chunks.iter().all(Bytes::is_empty) => {
                    stream.finish().ok();
                }
                Ok(_) | Err(WriteError::Blocked) => {
                    self.unwritten = Some((id, chunks));
                    break;
                }
                Err(WriteError::Stopped(_) | WriteError::ClosedStream) => {
                    reset_stream(connection, id);
                    self.remove_stream(id);
                }
            }
        }
        written_bytes
    }
}

/// Abandons a stream and frees its data. A stream that is already closed needs nothing.
pub(super) fn reset_stream(connection: &mut Connection, id: StreamId) {
    connection.send_stream(id).reset(VarInt::from_u32(0)).ok();
}

impl Outbox {
    /// Returns whether the message was accepted.
    pub fn push_message(
        &mut self,
        epoch: EpochTag,
        class: Class,
        payload: &Bytes,
        now: Instant,
    ) -> bool {
        let queue = &mut self.queues[class.get_index()];
        let is_accepted = queue.admit_message(class, now);
        if is_accepted {
            queue.push_stream(epoch.encode_with(class as u8), payload.clone(), now);
        }
        is_accepted
    }

    pub fn announce_window(&mut self, window_bytes: u32, now: Instant) {
        let payload = Bytes::copy_from_slice(&window_bytes.to_le_bytes());
        self.queues[Class::Control.get_index()].push_stream(
            EpochTag::default().encode_with(WINDOW_TAG),
            payload,
            now,
        );
    }

    /// Hands as much to `connection` as its windows allow. Returns the bytes written by class.
    pub fn write_messages(
        &mut self,
        connection: &mut Connection,
        peer_window_bytes: u32,
    ) -> [usize; CLASS_COUNT] {
        Class::ALL.map(|class| {
            let index = class.get_index();
            let window_bytes = u64::from(peer_window_bytes) * SEND_WINDOW_SIXTEENTHS[index] / 16;
            connection.set_send_window(window_bytes.min(MAX_SEND_WINDOW_BYTES[index]));
            self.queues[index].write_messages(class, connection)
        })
    }

    /// Releases the message of a stream that the peer has acknowledged or stopped.
    pub fn remove_stream(&mut self, id: StreamId, now: Instant) {
        for queue in &mut self.queues {
            if let Some(message) = queue.remove_stream(id) {
                let delivered_bytes = queue.get_delivered_bytes(now) + message.charged_bytes;
                queue.deliveries = Some((now, delivered_bytes));
                queue
                    .congested_at
                    .take_if(|time| queue.backlog_bytes == 0 || now - *time > CONGESTION_AGE);
            }
        }
    }

    /// Discards each class that has exceeded `SEND_TIMEOUT`. Returns the number of messages.
    pub fn expire_messages(&mut self, connection: &mut Connection, now: Instant) -> u64 {
        let mut expired_count = 0;
        for (queue, class) in self.queues.iter_mut().zip(Class::ALL) {
            if queue.is_older_than(SEND_TIMEOUT, now) {
                let is_control = matches!(class, Class::Control);
                expired_count += if !is_control && !queue.is_older_than(TRANSMISSION_TIMEOUT, now) {
                    queue.discard_later_messages(connection)
                } else {
                    queue.discard_messages(connection)
                };
                queue.congested_at = Some(now);
            }
        }
        expired_count
    }

    /// Discards everything. Returns the number of messages.
    pub fn discard_messages(&mut self, connection: &mut Connection) -> u64 {
        self.queues
            .iter_mut()
            .map(|queue| queue.discard_messages(connection))
            .sum()
    }

    /// When the oldest unacknowledged message was queued.
    pub fn get_oldest_time(&self) -> Option<Instant> {
        self.queues
            .iter()
            .filter_map(ClassQueue::get_oldest_time)
            .min()
    }

    pub fn has_message_older_than(&self, class: Class, age: Duration, now: Instant) -> bool {
        self.queues[class.get_index()].is_older_than(age, now)
    }

    pub fn get_backlog_bytes(&self, class: Class) -> usize {
        self.queues[class.get_index()].backlog_bytes
    }
}
