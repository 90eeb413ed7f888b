//! The parts of the gRPC stack that clients and servers replace to lower the cost of a call
//! (`journal/185-calls-in-the-connection-task.md`), or to survive a faulty server.

mod channel;
mod codec;
mod repoll;
mod task_group;

pub use channel::{Channel, wrap_channel};
pub use codec::SmallBufferCodec;
pub use repoll::Repoll;
pub use task_group::TaskGroup;
