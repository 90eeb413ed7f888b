//! The unacknowledged messages for one peer: admission, priorities and expiry.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use quinn_proto::{Connection, Dir, StreamId, VarInt, WriteError};

use super::quic_config::MAX_STREAM_COUNT;
use super::{CLASS_COUNT, Class};
use crate::inbox::MESSAGE_OVERHEAD_BYTES;

/// Unacknowledged bytes of one class above which new messages are dropped. A broadcast payload is
/// shared between peers.
const MAX_BACKLOG_BYTES: [usize; CLASS_COUNT] = [1 << 20, 6 << 20, 2 << 20];

/// A class whose oldest message has been unacknowledged for this long is congested.
const CONGESTION_AGE: Duration = Duration::from_secs(1);

/// Backlog limit of a congested class. A peer that stops reading holds this much per class.
pub(super) const CONGESTED_BACKLOG_BYTES: usize = 32 << 10;

/// A class whose oldest message has been unacknowledged for this long is discarded.
const SEND_TIMEOUT: Duration = Duration::from_secs(5);

/// The oldest bulk message alone is kept this long, so that a chunk crosses a slow link.
const BULK_SEND_TIMEOUT: Duration = Duration::from_secs(120);

/// A class is written to QUIC only while the connection has fewer unacknowledged bytes than this,
/// which reserves flow-control and congestion window for the classes above it.
const SEND_WINDOW_BYTES: [u64; CLASS_COUNT] = [9 << 18, 2 << 20, 1 << 20];

/// The same reservation for concurrent streams.
const STREAM_LIMITS: [usize; CLASS_COUNT] = [
    MAX_STREAM_COUNT,
    MAX_STREAM_COUNT * 3 / 4,
    MAX_STREAM_COUNT / 4,
];

struct Message {
    queued_at: Instant,
    charged_bytes: usize,
}

#[derive(Default)]
struct ClassQueue {
    /// Messages that have no stream yet.
    unopened: VecDeque<(Message, Bytes)>,
    /// The stream being written, with its unwritten class byte and payload.
    unwritten: Option<(StreamId, [Bytes; 2])>,
    /// Messages that have a stream. Stream identifiers ascend, so the first is the oldest.
    opened: BTreeMap<StreamId, Message>,
    backlog_bytes: usize,
    /// Set by a timeout, and cleared when the peer has acknowledged the whole backlog.
    has_timed_out: bool,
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

    fn remove_stream(&mut self, id: StreamId) {
        if let Some(message) = self.opened.remove(&id) {
            self.backlog_bytes -= message.charged_bytes;
            self.has_timed_out &= self.backlog_bytes > 0;
            self.unwritten
                .take_if(|(unwritten_id, _)| *unwritten_id == id);
        }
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
        if self.unopened.is_empty() || connection.streams().send_streams() >= STREAM_LIMITS[index] {
            return None;
        }
        let id = connection.streams().open(Dir::Uni)?;
        connection
            .send_stream(id)
            .set_priority(-(index as i32))
            .ok();
        let (message, payload) = self.unopened.pop_front()?;
        self.opened.insert(id, message);
        Some((id, [Bytes::from_static(&[0, 1, 2][index..=index]), payload]))
    }

    fn write_messages(&mut self, class: Class, connection: &mut Connection) {
        while let Some((id, mut chunks)) = self
            .unwritten
            .take()
            .or_else(|| self.open_stream(class, connection))
        {
            connection.set_send_window(SEND_WINDOW_BYTES[class.get_index()]);
            let mut stream = connection.send_stream(id);
            let first_unwritten = usize::from(chunks[0].is_empty());
            match stream.write_chunks(&mut chunks[first_unwritten..]) {
                Ok(_) if chunks.iter().all(Bytes::is_empty) => {
                    stream.finish().ok();
                }
                Ok(_) | Err(WriteError::Blocked) => {
                    self.unwritten = Some((id, chunks));
                    return;
                }
                Err(WriteError::Stopped(_) | WriteError::ClosedStream) => {
                    reset_stream(connection, id);
                    self.remove_stream(id);
                }
            }
        }
    }
}

/// Abandons a stream and frees its data. A stream that is already closed needs nothing.
pub(super) fn reset_stream(connection: &mut Connection, id: StreamId) {
    connection.send_stream(id).reset(VarInt::from_u32(0)).ok();
}

impl Outbox {
    /// Returns whether the message was accepted.
    pub fn push_message(&mut self, class: Class, payload: &Bytes, now: Instant) -> bool {
        let queue = &mut self.queues[class.get_index()];
        let charged_bytes = payload.len() + MESSAGE_OVERHEAD_BYTES;
        let max_backlog_bytes = if queue.has_timed_out || queue.is_older_than(CONGESTION_AGE, now) {
            CONGESTED_BACKLOG_BYTES
        } else {
            MAX_BACKLOG_BYTES[class.get_index()]
        };
        if queue.backlog_bytes >= max_backlog_bytes {
            return false;
        }
        queue.backlog_bytes += charged_bytes;
        queue.unopened.push_back((
            Message {
                queued_at: now,
                charged_bytes,
            },
            payload.clone(),
        ));
        true
    }

    /// Hands as much to `connection` as its windows allow.
    pub fn write_messages(&mut self, connection: &mut Connection) {
        for (queue, class) in self.queues.iter_mut().zip(Class::ALL) {
            queue.write_messages(class, connection);
        }
    }

    /// Releases the message of a stream that the peer has acknowledged or stopped.
    pub fn remove_stream(&mut self, id: StreamId) {
        self.queues
            .iter_mut()
            .for_each(|queue| queue.remove_stream(id));
    }

    /// Discards each class that has exceeded `SEND_TIMEOUT`. Returns the number of messages.
    pub fn expire_messages(&mut self, connection: &mut Connection, now: Instant) -> u64 {
        let mut expired_count = 0;
        for (queue, class) in self.queues.iter_mut().zip(Class::ALL) {
            if queue.is_older_than(SEND_TIMEOUT, now) {
                let is_bulk = matches!(class, Class::Bulk);
                expired_count += if is_bulk && !queue.is_older_than(BULK_SEND_TIMEOUT, now) {
                    queue.discard_later_messages(connection)
                } else {
                    queue.discard_messages(connection)
                };
                queue.has_timed_out = true;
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

    pub fn get_backlog_bytes(&self, class: Class) -> usize {
        self.queues[class.get_index()].backlog_bytes
    }
}
