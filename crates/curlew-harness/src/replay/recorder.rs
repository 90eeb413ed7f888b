//! Feeds the history on its own thread, so that its large maps never delay a client.

use std::sync::mpsc;

use crate::history::{History, WatchedPrefixes};

type HistoryEvent = Box<dyn FnOnce(&mut History) + Send>;

pub struct Recorder(mpsc::Sender<HistoryEvent>);

impl Recorder {
    pub fn start(watched: WatchedPrefixes) -> Self {
        let (sender, receiver) = mpsc::channel::<HistoryEvent>();
        std::thread::spawn(move || {
            let mut history = History::new(watched);
            receiver.into_iter().for_each(|event| event(&mut history));
        });
        Self(sender)
    }

    pub fn record_event(&self, event: impl FnOnce(&mut History) + Send + 'static) {
        self.0
            .send(Box::new(event))
            .expect("the history thread runs until the recorder is dropped");
    }

    /// Runs `query` after all events recorded so far, and returns its result.
    pub fn query_history<T: Send + 'static>(
        &self,
        query: impl FnOnce(&mut History) -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = mpsc::channel();
        self.record_event(move |history| drop(sender.send(query(history))));
        receiver
            .recv()
            .expect("the history thread answers every query")
    }
}
