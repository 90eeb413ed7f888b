//! Runs the futures of one HTTP/2 connection in one task.
//!
//! They all take the connection's lock and wake each other, so separate tasks only add contention.

use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::BoxFuture;

/// The queue is bounded by the connection's limit on open calls.
#[derive(Clone)]
pub struct TaskGroup(mpsc::UnboundedSender<BoxFuture<'static, ()>>);

impl TaskGroup {
    /// Also returns the future that runs the group. It ends once all clones of the group are
    /// dropped and all added futures have ended.
    pub fn new() -> (Self, BoxFuture<'static, ()>) {
        let (sender, receiver) = mpsc::unbounded::<BoxFuture<'static, ()>>();
        let driver = receiver.for_each_concurrent(None, |future| async {
            // Yields to other tasks after a batch of futures.
            tokio::task::coop::consume_budget().await;
            future.await;
        });
        (Self(sender), Box::pin(driver))
    }

    /// Drops `future` if the group's runtime has stopped.
    pub fn add_future(&self, future: BoxFuture<'static, ()>) {
        self.0.unbounded_send(future).ok();
    }
}

impl hyper::rt::Executor<BoxFuture<'static, ()>> for TaskGroup {
    fn execute(&self, future: BoxFuture<'static, ()>) {
        self.add_future(future);
    }
}
