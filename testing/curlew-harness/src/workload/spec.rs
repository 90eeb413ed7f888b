//! The named loads, and the options that change them.

use std::path::PathBuf;

use curlew_types::{MAX_REQUEST_UPDATE_COUNT, OperatorId};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::{BULK_OPERATOR, BUSIEST_REGION_OPERATOR_COUNT, OPERATOR_COUNT, RewriteOptions};

/// The operators that send all requests but those of `--quiet-operator`.
const HEAVY_OPERATOR_COUNT: u32 = 10;

/// Each load has 2 million prefixes and 20,000 updates per second.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Load {
    /// Requests of 100 updates.
    Batched,
    /// Each update in its own signed request.
    Peak,
    /// Peak, while operator 999 rewrites the table from second 2, at 200,000 updates/s, in requests of 10,000.
    Bulk,
}

#[derive(Clone, PartialEq, clap::Args)]
pub struct WorkloadSpec {
    /// Sets the defaults of the next three options [default of matrix: peak]
    #[arg(long)]
    pub load: Option<Load>,
    /// Rows of table.csv [default without a load: 100000]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=50_000_000))]
    pub prefixes: Option<u32>,
    /// Updates per second. Several values each get an equal part of the duration, in order [default without a load: 2000]
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u32).range(1..=100_000_000))]
    pub rate: Vec<u32>,
    /// Updates per request [default without a load: 100]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=MAX_REQUEST_UPDATE_COUNT as i64))]
    pub batch_size: Option<u32>,
    /// Length of the trace [default: 30, or what a scenario needs]
    #[arg(long)]
    pub duration_s: Option<u32>,
    /// Skew of the updated prefixes, from 0 (uniform) to 1.2.
    #[arg(long, default_value_t = 0.9)]
    pub zipf_exponent: f64,
    /// A gzip file with one prefix per line, used before any synthetic prefix.
    #[arg(long)]
    pub prefix_file: Option<PathBuf>,
    /// Update only this many prefixes, scattered over the table. The default is all.
    #[arg(long)]
    pub updated_prefixes: Option<u32>,
    /// This operator keeps its thousandth of the requests, and ten operators send all others.
    #[arg(long, value_parser = clap::value_parser!(u32).range(..i64::from(OPERATOR_COUNT)))]
    pub quiet_operator: Option<OperatorId>,
    #[command(flatten)]
    pub rewrite: RewriteOptions,
}

impl WorkloadSpec {
    pub fn get_prefix_count(&self) -> u32 {
        self.prefixes
            .unwrap_or(self.load.map_or(100_000, |_| 2_000_000))
    }

    /// The result is not empty.
    pub fn get_rates(&self) -> Vec<u32> {
        match self.rate.is_empty() {
            true => vec![self.load.map_or(2000, |_| 20_000)],
            false => self.rate.clone(),
        }
    }

    pub fn get_batch_size(&self) -> u32 {
        self.batch_size.unwrap_or(match self.load {
            Some(Load::Peak | Load::Bulk) => 1,
            Some(Load::Batched) | None => 100,
        })
    }

    pub fn get_duration_s(&self) -> u32 {
        self.duration_s.unwrap_or(30)
    }

    pub fn get_rewrite(&self) -> RewriteOptions {
        if self.load != Some(Load::Bulk) {
            return self.rewrite;
        }
        RewriteOptions {
            rewrite_count: self.get_prefix_count(),
            rewrite_start_s: 2,
            rewrite_rate: self.rewrite.rewrite_rate.or(Some(200_000)),
            rewrite_excluded_region: None,
            has_bulk_operator: true,
        }
    }

    pub(super) fn choose_operator(&self, rng: &mut ChaCha8Rng) -> OperatorId {
        let operator = match self.load {
            Some(Load::Bulk) => rng.random_range(0..BULK_OPERATOR),
            _ => rng.random_range(0..OPERATOR_COUNT),
        };
        match self.quiet_operator {
            Some(quiet_operator) if operator != quiet_operator => {
                BUSIEST_REGION_OPERATOR_COUNT + operator % HEAVY_OPERATOR_COUNT
            }
            _ => operator,
        }
    }
}
