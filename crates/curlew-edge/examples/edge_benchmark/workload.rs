//! A table, and uniformly distributed updates to it in requests of 100.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use curlew_client::get_unix_time_us;
use curlew_server::ViewPublisher;
use curlew_table::{Delta, Entry, Prefix, Record, Route};
use rand::random_range;

use crate::fixture::Fixture;

const CERTIFICATION_TIME_US: u64 = 5000;
const REQUEST_SIZE: usize = 100;
const ROUTE_COUNT: usize = 4096;

#[derive(Clone)]
pub struct Workload {
    pub prefix_count: usize,
    pub ipv6_percent: usize,
    pub views_per_second: u32,
    pub updates_per_second: usize,
    pub routes: Arc<[Route]>,
    /// Each update has eight new random IPv6 next hops, in place of one of `routes`.
    pub has_random_next_hops: bool,
}

/// IPv6 /48 prefixes and IPv4 /24 prefixes, distinct below 2^23.
fn get_prefix(index: usize, ipv6_percent: usize) -> Prefix {
    let bits = (index as u32).wrapping_mul(2_654_435_761);
    match index % 100 < ipv6_percent {
        true => Prefix::new(
            Ipv6Addr::from_bits((0x2001 << 32 | u128::from(bits)) << 80).into(),
            48,
        ),
        false => Prefix::new(
            Ipv4Addr::from_bits((11 << 24) + (bits << 9 >> 1)).into(),
            24,
        ),
    }
    .unwrap()
}

impl Workload {
    /// Routes have 1 to 3 next hops in 10.0.0.0/16 and a metric below 1,000.
    pub fn new(prefix_count: usize, views_per_second: u32, has_random_next_hops: bool) -> Self {
        let generate_route = |_| {
            let generate_next_hop = |_| IpAddr::from([10, 0, rand::random(), rand::random()]);
            let next_hops: Vec<_> = (0..random_range(1..=3)).map(generate_next_hop).collect();
            Route::new(&next_hops, random_range(0..1000)).unwrap()
        };
        Self {
            prefix_count,
            ipv6_percent: 20,
            views_per_second,
            updates_per_second: 20_000,
            has_random_next_hops,
            routes: (0..ROUTE_COUNT).map(generate_route).collect(),
        }
    }

    pub fn get_prefix(&self, index: usize) -> Prefix {
        get_prefix(index, self.ipv6_percent)
    }

    pub fn generate_delta(&self, indexes: impl Iterator<Item = usize>) -> Delta {
        self.generate_requests(indexes, REQUEST_SIZE, get_unix_time_us())
    }

    /// All updates have one version and operator.
    pub fn generate_request(&self, indexes: impl Iterator<Item = usize>) -> Delta {
        self.generate_requests(indexes, usize::MAX, get_unix_time_us())
    }

    fn generate_requests(
        &self,
        indexes: impl Iterator<Item = usize>,
        request_size: usize,
        version: u64,
    ) -> Delta {
        let mut operator_id = 0;
        let generate_record = |(position, index)| {
            if position % request_size == 0 {
                operator_id = random_range(0..1000);
            }
            let route = match self.has_random_next_hops {
                true => Route::new(&rand::random::<[[u8; 16]; 8]>().map(IpAddr::from), 0).ok(),
                false => Some(self.routes[random_range(0..self.routes.len())].clone()),
            };
            Record::Route(
                self.get_prefix(index),
                Entry {
                    epoch: 1,
                    version,
                    operator_id,
                    route,
                },
            )
        };
        indexes.enumerate().map(generate_record).collect()
    }

    /// The versions and the timestamp are the planned time of publication, so that a delay does not
    /// include the signatures.
    fn publish_updates(&self, fixture: &mut Fixture, publisher: &ViewPublisher) {
        let time_us = get_unix_time_us() + CERTIFICATION_TIME_US;
        let update_count = self.updates_per_second / self.views_per_second as usize;
        let indexes = (0..update_count).map(|_| random_range(0..self.prefix_count));
        let delta = self.generate_requests(indexes, REQUEST_SIZE, time_us);
        fixture.view_age_us = get_unix_time_us() as i64 - time_us as i64;
        let adoption = fixture.certify_view(delta);
        fixture.view_age_us = 0;
        std::thread::sleep(Duration::from_micros(
            time_us.saturating_sub(get_unix_time_us()),
        ));
        publisher.publish(adoption);
    }

    /// Publishes the table, then updates and each delta sent to the result, until that is dropped.
    pub fn start_publishing(
        &self,
        mut fixture: Fixture,
        publisher: ViewPublisher,
    ) -> mpsc::Sender<Delta> {
        publisher.publish(fixture.certify_view(self.generate_delta(0..self.prefix_count)));
        let (sender, bursts) = mpsc::channel();
        let (workload, mut deadline) = (self.clone(), Instant::now());
        std::thread::spawn(move || {
            loop {
                match bursts.recv_timeout(deadline - Instant::now()) {
                    Ok(burst) => publisher.publish(fixture.certify_view(burst)),
                    Err(RecvTimeoutError::Disconnected) => return,
                    Err(RecvTimeoutError::Timeout) => {
                        deadline += Duration::from_secs(1) / workload.views_per_second;
                        workload.publish_updates(&mut fixture, &publisher);
                    }
                }
            }
        });
        sender
    }
}

/// Returns the median and the 99th percentile as text.
pub fn format_delays(mut delays_us: Vec<u64>) -> String {
    delays_us.sort_unstable();
    let [median_ms, tail_ms] =
        [50, 99].map(|percent| delays_us[delays_us.len() * percent / 100] as f64 / 1000.0);
    format!("p50 {median_ms:.1} ms, p99 {tail_ms:.1} ms")
}

/// Lists the time since each update of `delta` was generated.
pub fn list_delays_us(delta: &Delta, now_us: u64) -> impl Iterator<Item = u64> {
    delta.iter().filter_map(move |record| match record {
        Record::Route(_, entry) => Some(now_us.saturating_sub(entry.version)),
        _ => None,
    })
}
