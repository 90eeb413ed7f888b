//! Passes what clients saw to a consumer on its own thread, so that it never delays a client.

use std::sync::mpsc;
use std::thread::JoinHandle;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_table::{Entry, Hash, Height, Prefix};

use super::cpu::spawn_thread;
use crate::history::{Collection, History};

/// A consumer that blocked on the channel would cost each sender a system call.
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// A view is the height and root of a verified certificate.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum HistoryEvent {
    /// The updates of one signed request, with the view of its receipt, if any.
    Request {
        updates: Vec<(Prefix, Entry)>,
        view: Option<(Height, Hash)>,
    },
    Read {
        reader: String,
        view: (Height, Hash),
        entries: Vec<(Prefix, Option<Entry>)>,
    },
    UnauthorizedRefusal,
    Collection(Collection),
}

impl HistoryEvent {
    pub fn add_to_history(self, history: &mut History) {
        match self {
            Self::Request { updates, view } => {
                if let Some((height, root)) = view {
                    history.record_view(height, root);
                }
                for (prefix, entry) in updates {
                    history.record_update(prefix, entry, view.map(|(height, _)| height));
                }
            }
            Self::Read {
                reader,
                view: (height, root),
                entries,
            } => {
                history.record_view(height, root);
                history.record_read(&reader, height, entries);
            }
            Self::Collection(collection) => history.record_collection(collection),
            Self::UnauthorizedRefusal => history.record_unauthorized_refusal(),
        }
    }
}

type EventBuilder = Box<dyn FnOnce() -> HistoryEvent + Send>;

/// `None` ends the events.
pub struct Recorder(mpsc::Sender<Option<EventBuilder>>);

pub struct EventConsumer<T> {
    recorder: Recorder,
    thread: JoinHandle<T>,
}

impl Recorder {
    pub fn start<T: Send + 'static>(
        consume_events: impl FnOnce(&mut dyn Iterator<Item = HistoryEvent>) -> T + Send + 'static,
    ) -> (Self, EventConsumer<T>) {
        let (sender, receiver) = mpsc::channel::<Option<EventBuilder>>();
        let mut events = std::iter::from_fn(move || {
            loop {
                match receiver.try_recv() {
                    Err(mpsc::TryRecvError::Empty) => std::thread::sleep(POLL_INTERVAL),
                    result => return result.ok()?.map(|build_event| build_event()),
                }
            }
        });
        let consumer = EventConsumer {
            recorder: Self(sender.clone()),
            thread: spawn_thread("history", move || consume_events(&mut events)),
        };
        (Self(sender), consumer)
    }

    /// `build_event` runs on the consumer's thread.
    pub fn record_event(&self, build_event: impl FnOnce() -> HistoryEvent + Send + 'static) {
        // A consumer that has failed returns its error from `finish_events`.
        self.0.send(Some(Box::new(build_event))).ok();
    }
}

impl<T> EventConsumer<T> {
    /// Returns the consumer's result for all events recorded so far.
    pub fn finish_events(self) -> T {
        self.recorder.0.send(None).ok();
        self.thread
            .join()
            .expect("the event consumer does not panic")
    }
}
