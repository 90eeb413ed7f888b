//! Creation of many nodes at once, in three passes: plan, hash, allocate.
//!
//! Separate passes let independent hashes overlap, and keep the atomic reference count updates of
//! the first pass from waiting for the stores into uncached memory of the last one.

use triomphe::{Arc, ThinArc};

use crate::encoding::EncodedRecord;
use crate::hash::{LANE_COUNT, hash_padded_messages, pad_message};
use crate::key::{FAN_OUT, count_common_digits};
use crate::node::{Branch, MAX_LEAF_RECORD_COUNT, Node, Path, Summary, write_branch_header};
use crate::pool::take_branches;

pub(crate) enum Subtree {
    Existing(Node),
    /// An index into [`Builder::nodes`].
    Planned(usize),
}

struct PlannedNode {
    summary: Summary,
    /// 0 for a leaf, and above that of every planned child for a branch.
    level: u8,
    /// The padded hash input, in [`Builder::messages`].
    message: std::ops::Range<usize>,
    /// The position of this node's hash in its parent's message.
    hash_offset: Option<usize>,
    content: Content,
}

enum Content {
    Leaf {
        size: usize,
    },
    Branch {
        path: Path,
        children: [Subtree; FAN_OUT],
    },
}

#[derive(Default)]
pub(crate) struct Builder {
    /// Children precede their parent.
    nodes: Vec<PlannedNode>,
    pub messages: Vec<u8>,
}

impl Builder {
    /// Reserves typical space for the paths to `key_count` keys.
    pub fn with_capacity(key_count: usize) -> Self {
        Self {
            nodes: Vec::with_capacity(key_count * 10),
            messages: Vec::with_capacity(key_count * 2560),
        }
    }

    /// Plans a leaf of the records that were appended to `messages` from `start` on.
    pub fn plan_leaf(&mut self, start: usize, record_count: usize, route_count: usize) -> Subtree {
        let summary = Summary {
            record_count: record_count as u32,
            route_count: route_count as u32,
            ..Summary::default()
        };
        self.push_node(
            start,
            summary,
            0,
            Content::Leaf {
                size: self.messages.len() - start,
            },
        )
    }

    pub fn plan_branch(&mut self, path: Path, children: [Subtree; FAN_OUT]) -> Subtree {
        let start = self.messages.len();
        let is_empty = children
            .each_ref()
            .map(|child| matches!(child, Subtree::Existing(Node::Empty)));
        write_branch_header(&mut self.messages, &path, is_empty);
        let (mut summary, mut level) = (Summary::default(), 1);
        for child in &children {
            let child_summary = match child {
                Subtree::Existing(node) => node.get_summary(),
                Subtree::Planned(index) => {
                    let node = &mut self.nodes[*index];
                    node.hash_offset = Some(self.messages.len());
                    level = level.max(node.level + 1);
                    Some(&node.summary)
                }
            };
            if let Some(child_summary) = child_summary {
                self.messages.extend_from_slice(&child_summary.hash.0);
                summary.record_count += child_summary.record_count;
                summary.route_count += child_summary.route_count;
            }
        }
        self.push_node(start, summary, level, Content::Branch { path, children })
    }

    #[inline(always)]
    fn push_node(
        &mut self,
        start: usize,
        summary: Summary,
        level: u8,
        content: Content,
    ) -> Subtree {
        pad_message(&mut self.messages, start);
        self.nodes.push(PlannedNode {
            summary,
            level,
            message: start..self.messages.len(),
            hash_offset: None,
            content,
        });
        Subtree::Planned(self.nodes.len() - 1)
    }

    /// Plans the trie of `records`, which have strictly increasing keys.
    pub fn plan_records(&mut self, records: &[EncodedRecord]) -> Subtree {
        match records {
            [] => Subtree::Existing(Node::Empty),
            [first, .., last] if records.len() > MAX_LEAF_RECORD_COUNT => {
                let path = Path::new(
                    first.get_key(),
                    count_common_digits(first.get_key(), last.get_key()),
                );
                let children = path
                    .split_by_digit(records, |record| record.get_key())
                    .map(|part| self.plan_records(part));
                self.plan_branch(path, children)
            }
            _ => {
                let start = self.messages.len();
                records
                    .iter()
                    .for_each(|record| self.messages.extend_from_slice(record.0));
                let route_count = records
                    .iter()
                    .filter(|record| record.is_live_route())
                    .count();
                self.plan_leaf(start, records.len(), route_count)
            }
        }
    }

    pub fn build_records(&mut self, records: &[EncodedRecord]) -> Node {
        let root = self.plan_records(records);
        self.build_subtree(root)
    }

    /// Creates `root`, which must contain all planned nodes, and empties the builder.
    pub fn build_subtree(&mut self, root: Subtree) -> Node {
        self.hash_nodes();
        let mut pooled_branches =
            take_branches(self.nodes.iter().filter(|node| node.level > 0).count());
        let mut built_nodes = Vec::with_capacity(self.nodes.len());
        let take_node = |subtree, built_nodes: &mut Vec<Node>| match subtree {
            Subtree::Existing(node) => node,
            Subtree::Planned(index) => std::mem::take(&mut built_nodes[index]),
        };
        for PlannedNode {
            summary,
            message,
            content,
            ..
        } in self.nodes.drain(..)
        {
            let node = match content {
                Content::Leaf { size } => Node::Leaf(ThinArc::from_header_and_slice(
                    summary,
                    &self.messages[message][..size],
                )),
                Content::Branch { path, children } => {
                    let children = children.map(|child| take_node(child, &mut built_nodes));
                    let branch = Branch {
                        summary,
                        children,
                        path,
                    };
                    Node::Branch(match pooled_branches.pop() {
                        Some(mut allocation) => {
                            *allocation = branch;
                            allocation.shareable()
                        }
                        None => Arc::new(branch),
                    })
                }
            };
            built_nodes.push(node);
        }
        self.messages.clear();
        take_node(root, &mut built_nodes)
    }

    fn hash_nodes(&mut self) {
        let mut levels: Vec<Vec<usize>> = Vec::new();
        for (index, node) in self.nodes.iter().enumerate() {
            let level = usize::from(node.level);
            levels.resize_with(levels.len().max(level + 1), || {
                Vec::with_capacity(self.nodes.len() / 4)
            });
            levels[level].push(index);
        }
        for indexes in levels.iter().flat_map(|level| level.chunks(LANE_COUNT)) {
            let messages = std::array::from_fn(|lane| {
                indexes.get(lane).map_or(&[][..], |&index| {
                    &self.messages[self.nodes[index].message.clone()]
                })
            });
            for (&index, hash) in indexes.iter().zip(hash_padded_messages(messages)) {
                let node = &mut self.nodes[index];
                node.summary.hash = hash;
                if let Some(offset) = node.hash_offset {
                    self.messages[offset..][..hash.0.len()].copy_from_slice(&hash.0);
                }
            }
        }
    }
}
