//! The prefixes that wait for the kernel, and the newest view of which none waits.
//!
//! The kernel takes many seconds for a rewrite of the whole table. So the prefixes are queued by the
//! write that changed them, the writes take turns, and a new write has the next turn.

use std::collections::VecDeque;
use std::rc::Rc;

use curlew_table::Prefix;
use curlew_types::Certificate;

/// Prefixes that a write contributes per turn.
const TURN_PREFIX_COUNT: usize = 128;

/// A view does not count as installed while a clone of its token exists.
#[derive(Clone, Default)]
pub(super) struct ViewToken(Rc<()>);

struct Write {
    prefixes: std::vec::IntoIter<Prefix>,
    token: ViewToken,
}

#[derive(Default)]
pub(super) struct Backlog {
    /// The writes that have had no turn yet, and the others.
    new_writes: VecDeque<Write>,
    started_writes: VecDeque<Write>,
    prefix_count: usize,
    /// Oldest first.
    views: VecDeque<(Certificate, ViewToken)>,
}

impl Backlog {
    pub fn add_view(&mut self, certificate: Certificate) -> ViewToken {
        let token = ViewToken::default();
        self.views.push_back((certificate, token.clone()));
        token
    }

    pub fn add_write(&mut self, prefixes: Vec<Prefix>, token: ViewToken) {
        if !prefixes.is_empty() {
            self.prefix_count += prefixes.len();
            let prefixes = prefixes.into_iter();
            self.new_writes.push_back(Write { prefixes, token });
        }
    }

    /// A prefix counts once for each write that has changed it.
    pub fn get_prefix_count(&self) -> usize {
        self.prefix_count
    }

    /// Returns about `max_count` distinct, sorted prefixes. The caller must write them before its next
    /// call of [`Self::take_installed_view`].
    pub fn take_prefixes(&mut self, max_count: usize) -> Vec<Prefix> {
        let mut prefixes = Vec::new();
        while prefixes.len() < max_count {
            // Half of a batch is reserved for started writes, so that they finish under any load.
            let write = if prefixes.len() < max_count / 2 {
                (self.new_writes.pop_front()).or_else(|| self.started_writes.pop_front())
            } else {
                (self.started_writes.pop_front()).or_else(|| self.new_writes.pop_front())
            };
            let Some(mut write) = write else { break };
            prefixes.extend(write.prefixes.by_ref().take(TURN_PREFIX_COUNT));
            if write.prefixes.len() > 0 {
                self.started_writes.push_back(write);
            }
        }
        self.prefix_count -= prefixes.len();
        prefixes.sort_unstable();
        prefixes.dedup();
        prefixes
    }

    /// Drops all writes, and returns their tokens for the work that replaces them.
    pub fn clear_writes(&mut self) -> Vec<ViewToken> {
        self.prefix_count = 0;
        let writes = (self.new_writes.drain(..)).chain(self.started_writes.drain(..));
        let mut tokens = Vec::from_iter(writes.map(|write| write.token));
        tokens.dedup_by(|first, second| Rc::ptr_eq(&first.0, &second.0));
        tokens
    }

    /// Returns the newest view that has become installed, with all earlier ones, since the last call.
    pub fn take_installed_view(&mut self) -> Option<Certificate> {
        let is_installed = |(_, token): &&(_, ViewToken)| Rc::strong_count(&token.0) == 1;
        let count = self.views.iter().take_while(is_installed).count();
        Some(self.views.drain(..count).next_back()?.0)
    }
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv4Addr};
    use std::ops::Range;

    use super::*;

    fn build_prefixes(indexes: Range<u32>) -> Vec<Prefix> {
        let build_prefix = |index| Prefix::from(IpAddr::from(Ipv4Addr::from_bits(index)));
        indexes.map(build_prefix).collect()
    }

    #[test]
    fn put_new_write_into_next_batch_behind_large_writes() {
        let mut backlog = Backlog::default();
        for start in (0..100_000).step_by(10_000) {
            backlog.add_write(build_prefixes(start..start + 10_000), ViewToken::default());
        }
        backlog.take_prefixes(4096);
        // The large writes also hold this prefix, at their end.
        let urgent = build_prefixes(99_999..100_000);
        backlog.add_write(urgent.clone(), ViewToken::default());
        assert!(backlog.take_prefixes(4096).contains(&urgent[0]));
    }

    #[test]
    fn finish_large_write_while_small_writes_exceed_capacity() {
        let (mut backlog, token) = (Backlog::default(), ViewToken::default());
        backlog.add_write(build_prefixes(0..10_000), token.clone());
        for _ in 0..20 {
            for index in 20_000..22_000 {
                backlog.add_write(build_prefixes(index..index + 1), ViewToken::default());
            }
            backlog.take_prefixes(1024);
        }
        assert_eq!(Rc::strong_count(&token.0), 1);
    }
}
