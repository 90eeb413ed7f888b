use std::fmt;
use std::ops::{BitAnd, BitAndAssign, BitOr, BitOrAssign, Sub, SubAssign};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{MAX_NODE_COUNT, NodeIndex};

/// A bitmap of node indexes. An index of [`MAX_NODE_COUNT`] or more is never a member.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(try_from = "Vec<NodeIndex>", into = "Vec<NodeIndex>")]
pub struct NodeSet([u64; MAX_NODE_COUNT / 64]);

impl NodeSet {
    pub fn from_node(node: NodeIndex) -> Self {
        Self::from_iter([node])
    }

    /// Returns whether the set changed.
    #[inline]
    pub fn insert(&mut self, node: NodeIndex) -> bool {
        let bit = 1 << (node % 64);
        (self.0.get_mut(usize::from(node / 64)))
            .is_some_and(|word| std::mem::replace(word, *word | bit) & bit == 0)
    }

    /// Returns whether the set changed.
    pub fn remove(&mut self, node: NodeIndex) -> bool {
        let was_member = self.contains(node);
        *self -= Self::from_node(node);
        was_member
    }

    pub fn contains(&self, node: NodeIndex) -> bool {
        self.0
            .get(usize::from(node / 64))
            .is_some_and(|word| word >> (node % 64) & 1 == 1)
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Iterates over a copy of the set in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = NodeIndex> + Clone + use<> {
        let mut words = self.0;
        std::iter::from_fn(move || {
            let index = words.iter().position(|&word| word != 0)?;
            let bit = words[index].trailing_zeros();
            words[index] &= words[index] - 1;
            Some(index as NodeIndex * 64 + bit as NodeIndex)
        })
    }
}

impl FromIterator<NodeIndex> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeIndex>>(nodes: I) -> Self {
        let mut set = Self::default();
        for node in nodes {
            set.insert(node);
        }
        set
    }
}

impl From<NodeSet> for Vec<NodeIndex> {
    fn from(set: NodeSet) -> Self {
        set.iter().collect()
    }
}

impl TryFrom<Vec<NodeIndex>> for NodeSet {
    type Error = String;

    fn try_from(nodes: Vec<NodeIndex>) -> Result<Self, String> {
        let mut set = Self::default();
        match nodes.into_iter().find(|&node| !set.insert(node)) {
            Some(node) => Err(format!(
                "node index {node} is repeated or not below {MAX_NODE_COUNT}"
            )),
            None => Ok(set),
        }
    }
}

impl fmt::Debug for NodeSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}

macro_rules! implement_operator {
    ($operator:ident, $method:ident, $assign:ident, $assign_method:ident, $combine:expr) => {
        impl $operator for NodeSet {
            type Output = Self;

            fn $method(self, other: Self) -> Self {
                Self(std::array::from_fn(|index| {
                    $combine(self.0[index], other.0[index])
                }))
            }
        }

        impl $assign for NodeSet {
            fn $assign_method(&mut self, other: Self) {
                *self = self.$method(other);
            }
        }
    };
}

fn clear_bits(word: u64, mask: u64) -> u64 {
    word & !mask
}

implement_operator!(BitOr, bitor, BitOrAssign, bitor_assign, u64::bitor);
implement_operator!(BitAnd, bitand, BitAndAssign, bitand_assign, u64::bitand);
implement_operator!(Sub, sub, SubAssign, sub_assign, clear_bits);
