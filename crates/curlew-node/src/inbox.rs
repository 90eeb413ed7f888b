//! The queue of events for the protocol thread, with fair scheduling between peers.
//!
//! Local events go first. Among peers, the one that has been charged the least processing time
//! goes next (start-time fair queueing), and within one peer the highest priority.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use curlew_protocol::Event;
use curlew_scheduling::FairQueue;
use curlew_types::NodeIndex;
use parking_lot::{Condvar, Mutex};

use crate::message_class::{Class, MESSAGE_OVERHEAD_BYTES};

/// Processing time that a peer accumulates while it uses less than its share. A burst within it
/// is served before any backlogged peer.
const BURST_CREDIT: Duration = Duration::from_millis(20);

/// How long a grant of the full receive window lasts.
const GRANT_DURATION: Duration = Duration::from_secs(5);

struct State {
    /// Bounded by its producers: in-flight submissions, running jobs and unsynced writes.
    local_events: VecDeque<Event>,
    /// Sizes are in bytes, and costs in nanoseconds of processing time.
    messages: FairQueue<NodeIndex, Bytes>,
    /// The end of each peer's window grant.
    granted_until: Vec<Option<Instant>>,
    proposer: Option<NodeIndex>,
    healed_at: Option<Instant>,
    is_closed: bool,
}

/// Returned by [`Inbox::pop_event`] after [`Inbox::close`].
#[derive(Debug)]
pub struct Closed;

/// Multi-producer, single-consumer event queue. The mesh bounds the memory of queued messages.
pub struct Inbox {
    state: Mutex<State>,
    event_ready: Condvar,
}

impl State {
    fn pop_event(&mut self) -> Option<Event> {
        self.local_events.pop_front().or_else(|| {
            let (from, bytes) = self.messages.pop_item()?;
            Some(Event::Message { from, bytes })
        })
    }
}

impl Inbox {
    pub fn new(node_count: usize) -> Self {
        Self {
            state: Mutex::new(State {
                local_events: VecDeque::new(),
                messages: FairQueue::new(BURST_CREDIT.as_nanos() as u64),
                granted_until: vec![None; node_count],
                proposer: None,
                healed_at: None,
                is_closed: false,
            }),
            event_ready: Condvar::new(),
        }
    }

    /// Queues a local event. `Synced` releases votes, so it passes all other events.
    pub fn push_event(&self, event: Event) {
        let mut state = self.state.lock();
        match (&event, state.local_events.front_mut()) {
            // `record_count` is cumulative, so the newer event subsumes the older.
            (Event::Synced { .. }, Some(first @ Event::Synced { .. })) => *first = event,
            (Event::Synced { .. }, _) => state.local_events.push_front(event),
            _ => state.local_events.push_back(event),
        }
        drop(state);
        self.event_ready.notify_one();
    }

    /// Queues a message without waking the consumer. Call [`Self::wake_consumer`] after a batch.
    pub fn push_message(&self, from: NodeIndex, class: Class, bytes: Bytes) {
        let size = bytes.len() + MESSAGE_OVERHEAD_BYTES;
        (self.state.lock().messages).push_item(from, class.get_index(), size, bytes);
    }

    /// Wakes the consumer if a message is queued.
    pub fn wake_consumer(&self) {
        if self.get_total_queued_bytes() > 0 {
            self.event_ready.notify_one();
        }
    }

    /// Returns the next event, or `None` if there is none until `deadline`.
    pub fn pop_event(&self, deadline: Instant) -> Result<Option<Event>, Closed> {
        let mut state = self.state.lock();
        loop {
            if state.is_closed {
                return Err(Closed);
            }
            let event = state.pop_event();
            if event.is_some()
                || self
                    .event_ready
                    .wait_until(&mut state, deadline)
                    .timed_out()
            {
                return Ok(event);
            }
        }
    }

    /// Like [`Self::pop_event`], but never waits.
    pub fn try_pop_event(&self) -> Option<Event> {
        self.state.lock().pop_event()
    }

    /// Charges `peer` for the processing time of one of its messages.
    pub fn charge_peer(&self, peer: NodeIndex, processing_time: Duration) {
        let mut state = self.state.lock();
        // The proposer's share equals that of all other nodes together.
        let weight = if state.proposer == Some(peer) {
            state.granted_until.len() as u32
        } else {
            1
        };
        state
            .messages
            .charge_flow(peer, (processing_time / weight).as_nanos() as u64);
    }

    /// Drops the newest messages of `peer`, lowest priority first, until at most `max_bytes`
    /// remain. Returns the number of dropped messages.
    pub fn truncate_queue(&self, peer: NodeIndex, max_bytes: usize) -> u64 {
        let (messages, mut dropped_count) = (&mut self.state.lock().messages, 0);
        while messages.get_flow_size(peer) > max_bytes {
            messages.evict_item(peer);
            dropped_count += 1;
        }
        dropped_count
    }

    pub fn is_empty(&self) -> bool {
        let state = self.state.lock();
        state.local_events.is_empty() && state.messages.is_empty()
    }

    pub fn get_queued_bytes(&self, peer: NodeIndex) -> usize {
        self.state.lock().messages.get_flow_size(peer)
    }

    pub fn get_total_queued_bytes(&self) -> usize {
        self.state.lock().messages.get_size()
    }

    pub fn grant_window(&self, peer: NodeIndex) {
        self.state.lock().granted_until[usize::from(peer)] = Some(Instant::now() + GRANT_DURATION);
    }

    pub fn has_window_grant(&self, peer: NodeIndex, now: Instant) -> bool {
        self.state.lock().granted_until[usize::from(peer)] > Some(now)
    }

    pub fn get_proposer(&self) -> Option<NodeIndex> {
        self.state.lock().proposer
    }

    pub fn set_proposer(&self, proposer: Option<NodeIndex>) {
        self.state.lock().proposer = proposer;
    }

    /// Returns a time by which the path of every link that has come up was working.
    pub fn get_heal_time(&self) -> Option<Instant> {
        self.state.lock().healed_at
    }

    /// Call this before the link's `Connected` event.
    pub fn record_heal_time(&self, healed_at: Instant) {
        let mut state = self.state.lock();
        state.healed_at = state.healed_at.max(Some(healed_at));
    }

    /// Makes the consumer stop.
    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.event_ready.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use curlew_protocol::Priority;

    use super::*;

    const MESSAGE_COST: Duration = Duration::from_millis(1);

    fn push_messages(inbox: &Inbox, peer: NodeIndex, message_count: usize) {
        for _ in 0..message_count {
            inbox.push_message(peer, Priority::Stream.into(), Bytes::from_static(b"stream"));
        }
    }

    fn pop_message(inbox: &Inbox) -> (NodeIndex, Bytes) {
        match inbox.pop_event(Instant::now()) {
            Ok(Some(Event::Message { from, bytes })) => (from, bytes),
            _ => panic!("expected a message"),
        }
    }

    /// Returns the senders of the next `message_count` messages, each charged `MESSAGE_COST`.
    fn process_messages(inbox: &Inbox, message_count: usize) -> Vec<NodeIndex> {
        (0..message_count)
            .map(|_| pop_message(inbox).0)
            .inspect(|&peer| inbox.charge_peer(peer, MESSAGE_COST))
            .collect()
    }

    fn build_flooded_inbox() -> Inbox {
        let inbox = Inbox::new(120);
        (0..39).for_each(|peer| push_messages(&inbox, peer, 200));
        process_messages(&inbox, 39 * 50);
        inbox
    }

    #[test]
    fn serve_honest_burst_before_flooding_peers() {
        let inbox = build_flooded_inbox();
        push_messages(&inbox, 100, 10);
        assert_eq!(process_messages(&inbox, 10), [100; 10]);
    }

    #[test]
    fn give_proposer_most_processing_time_without_starving_others() {
        let inbox = build_flooded_inbox();
        inbox.set_proposer(Some(100));
        push_messages(&inbox, 100, 10_000);
        process_messages(&inbox, 3_000);
        let senders = process_messages(&inbox, 1_590);
        let proposer_count = senders.iter().filter(|&&peer| peer == 100).count();
        assert!((1_150..1_250).contains(&proposer_count), "{proposer_count}");
    }

    #[test]
    fn serve_synced_then_local_events_then_messages_by_priority() {
        let inbox = Inbox::new(4);
        push_messages(&inbox, 1, 1);
        inbox.push_message(1, Priority::Control.into(), Bytes::from_static(b"vote"));
        inbox.push_event(Event::Connected(2));
        inbox.push_event(Event::Synced { record_count: 1 });
        inbox.push_event(Event::Synced { record_count: 2 });
        let pop_event = || inbox.pop_event(Instant::now()).unwrap();
        assert!(matches!(
            pop_event(),
            Some(Event::Synced { record_count: 2 })
        ));
        assert!(matches!(pop_event(), Some(Event::Connected(2))));
        assert_eq!(pop_message(&inbox).1, "vote");
        assert_eq!(pop_message(&inbox).1, "stream");
        assert!(pop_event().is_none());
    }

    #[test]
    fn truncate_lowest_priority_first() {
        let inbox = Inbox::new(4);
        push_messages(&inbox, 1, 5);
        inbox.push_message(1, Priority::Control.into(), Bytes::from_static(b"vote"));
        assert_eq!(inbox.truncate_queue(1, MESSAGE_OVERHEAD_BYTES + 4), 5);
        assert_eq!(pop_message(&inbox).1, "vote");
        assert_eq!(inbox.get_total_queued_bytes(), 0);
    }
}
