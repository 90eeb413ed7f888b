//! What the mesh and the inbox both know about a message.

use curlew_protocol::Priority;

/// Memory charged for a message in addition to its length.
pub(crate) const MESSAGE_OVERHEAD_BYTES: usize = 128;

pub(crate) const CLASS_COUNT: usize = 3;

/// Starts a stream that announces its sender's flow-control window, as a little-endian `u32`. QUIC
/// does not expose the remaining credit, and the peer needs to reserve some for control messages.
pub(crate) const WINDOW_TAG: u8 = CLASS_COUNT as u8;

/// The wire form of a [`Priority`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Control = 0,
    Stream = 1,
    Bulk = 2,
}

impl Class {
    /// All classes by index, highest priority first.
    pub(crate) const ALL: [Self; CLASS_COUNT] = [Self::Control, Self::Stream, Self::Bulk];

    pub fn get_index(self) -> usize {
        self as usize
    }
}

impl From<Priority> for Class {
    fn from(priority: Priority) -> Self {
        match priority {
            Priority::Control => Self::Control,
            Priority::Stream => Self::Stream,
            Priority::Bulk => Self::Bulk,
        }
    }
}
