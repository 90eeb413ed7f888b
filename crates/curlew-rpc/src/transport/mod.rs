//! The parts of the gRPC stack that clients and servers replace to lower the cost of a call
//! (`journal/185-calls-in-the-connection-task.md`).

mod codec;
mod repoll;
mod task_group;

pub(crate) use codec::SmallBufferCodec;
pub use repoll::Repoll;
pub use task_group::TaskGroup;
