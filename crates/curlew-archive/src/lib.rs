//! A record of certified views that can be verified offline, its queries, and plans that undo
//! changes (`docs/history.md`).

mod corrections;
mod drains;
mod error;
mod history;
mod monitor;
mod reader;
mod recorder;
mod retention;
mod revert;
mod rollback;
mod segment;
mod time;
mod writer;

pub use error::{Error, Result};
pub use history::{History, HistoryEvent};
pub use reader::{Archive, Coverage, Gap};
pub use recorder::{open_writer, record_views};
pub use revert::{RevertPlan, Selection, may_be_undo};
pub use time::{Time, TimeExpression, parse_duration};
pub use writer::{ArchiveWriter, ReceivedView};
