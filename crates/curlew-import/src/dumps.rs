//! Separates the table dumps that a routing daemon has appended to one file.
//!
//! A dump is a snapshot, so it replaces what came before it. Only TABLE_DUMP_V2 marks the start of
//! a dump (RFC 6396 section 4.3.1). In the other formats a second dump is refused.

use std::collections::HashMap;
use std::net::IpAddr;

use anyhow::{Result, ensure};
use curlew_table::Prefix;

use super::bgp::{Family, Nlri};
use super::{check_prefix_count, quote_value};

#[derive(Clone, Default)]
struct Dump {
    /// The number of PEER_INDEX_TABLE records up to this dump.
    number: u64,
    /// The collector's identifier and its name for the table.
    view: String,
}

#[derive(Default)]
pub(super) struct DumpTracker {
    current: Dump,
    /// By family, the dump that the collected routes are from.
    sources: [Option<Dump>; 2],
    /// The prefix and timestamp of the last entry. A run is consecutive entries that share both.
    run: Option<(Prefix, String)>,
    run_count: u64,
    /// The run of each entry that is the first of its run or the selected peer's.
    entry_runs: HashMap<(IpAddr, Nlri), u64>,
}

impl DumpTracker {
    pub fn start_dump(&mut self, view: String) {
        let number = self.current.number + 1;
        *self = Self {
            current: Dump { number, view },
            sources: std::mem::take(&mut self.sources),
            ..Self::default()
        };
    }

    /// Returns the families that the current dump replaces by having no entry.
    pub fn end_dump(&mut self) -> Vec<Family> {
        let (is_empty, view) = (self.run.is_none(), self.current.view.clone());
        self.remove_sources(|source| is_empty && source.view == view)
    }

    /// Refuses an entry that the current dump has listed in an earlier run.
    pub fn check_repetition(
        &mut self,
        timestamp: &str,
        peer: IpAddr,
        nlri: Nlri,
        is_selected: bool,
    ) -> Result<()> {
        let starts_run = (self.run.as_ref())
            .is_none_or(|(prefix, time)| *prefix != nlri.prefix || time != timestamp);
        if starts_run {
            self.run = Some((nlri.prefix, timestamp.to_owned()));
            self.run_count += 1;
        }
        if starts_run || is_selected {
            let first_run = self.entry_runs.entry((peer, nlri));
            ensure!(
                *first_run.or_insert(self.run_count) == self.run_count,
                "prefix {} of peer {peer} occurs again, so the file holds several table dumps, \
                 but does not mark where the last one starts: import a single dump",
                nlri.prefix
            );
        }
        check_prefix_count(self.entry_runs.len() / 2)
    }

    /// Returns the families whose earlier routes an entry of `family` shows to be replaced.
    /// `has_routes` is whether the selected peer has any route in `family`.
    pub fn enter_family(
        &mut self,
        family: Family,
        is_selected: bool,
        has_routes: bool,
    ) -> Result<Vec<Family>> {
        let replaced_number = match &self.sources[family as usize] {
            Some(source) if source.number == self.current.number => return Ok(Vec::new()),
            Some(source) if source.view == self.current.view => Some(source.number),
            Some(source) if has_routes => {
                ensure!(
                    !is_selected,
                    "the peer has routes in two tables, {} and {}: import the dump of one table",
                    quote_value(&source.view),
                    quote_value(&self.current.view)
                );
                return Ok(Vec::new());
            }
            _ => None,
        };
        // A daemon may dump each family separately. A dump that held both is replaced as a whole.
        let mut families = self.remove_sources(|source| Some(source.number) == replaced_number);
        families.push(family);
        self.sources[family as usize] = Some(self.current.clone());
        Ok(families)
    }

    fn remove_sources(&mut self, is_replaced: impl Fn(&mut Dump) -> bool) -> Vec<Family> {
        let mut families = Family::ALL.to_vec();
        families.retain(|family| {
            self.sources[*family as usize]
                .take_if(&is_replaced)
                .is_some()
        });
        families
    }
}
