//! Builders and waits that the tests share.

use std::net::{IpAddr, Ipv4Addr};
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use curlew_client::follower::{Follower, FollowerConfig};
use curlew_edge::{Relay, RelayConfig};
use curlew_server::ServerOptions;
use curlew_table::{Delta, Entry, NextHop, Prefix, Record, Route};
use curlew_types::{Adoption, View};

use crate::fixture::{Fixture, Server};

const TIMEOUT: Duration = Duration::from_secs(90);

pub fn build_options() -> ServerOptions {
    ServerOptions {
        update_interval: Duration::from_millis(2),
        ..ServerOptions::default()
    }
}

impl Fixture {
    /// Certifies a view and publishes it on `servers`.
    pub fn publish_view(&mut self, servers: &[&Server], delta: Delta) -> View {
        let adoption = self.certify_view(delta);
        servers
            .iter()
            .for_each(|server| server.publisher.publish(adoption.clone()));
        adoption.view
    }

    /// Later views are of the next epoch, whose file all servers hold.
    pub async fn change_epoch(&mut self) {
        let file = self.sign_next_file(|_| {});
        self.connector.get_history().add_file(file).await.unwrap();
        self.connector = self.connector.to_newest_epoch();
    }

    pub fn start_follower(&self, held_view: Option<View>) -> Follower {
        Follower::start(FollowerConfig::new(self.connector.clone()), held_view)
    }

    pub fn build_relay_config(&self, data_directory: impl AsRef<Path>) -> RelayConfig {
        RelayConfig {
            http_listen: Some(([127, 0, 0, 1], 0).into()),
            ..RelayConfig::new(self.connector.clone(), data_directory.as_ref())
        }
    }

    pub async fn start_relay(&self, data_directory: impl AsRef<Path>) -> Relay {
        Relay::start(self.build_relay_config(data_directory))
            .await
            .unwrap()
    }
}

/// Returns a fixture and the server of node 0.
pub fn start_cluster() -> (Fixture, Server) {
    let fixture = Fixture::new();
    let server = fixture.start_server(0, build_options());
    (fixture, server)
}

fn build_record(prefix: Prefix, version: u64, next_hops: &[IpAddr]) -> Record {
    build_route_record(prefix, version, Route::new(next_hops, 10).ok())
}

fn build_route_record(prefix: Prefix, version: u64, route: Option<Route>) -> Record {
    Record::Route(
        prefix,
        Entry {
            epoch: 1,
            version,
            operator_id: 0,
            route,
        },
    )
}

/// Each route is a prefix and its next hops or `discard`, separated by spaces. Without next hops it is a withdrawal.
pub fn parse_routes(version: u64, routes: &[&str]) -> Delta {
    let parse_route = |text: &&str| {
        let mut words = text.split(' ');
        let prefix = words.next().unwrap().parse().unwrap();
        let route = if text.ends_with(" discard") {
            Some(Route::new_discard(10))
        } else {
            let next_hops: Vec<NextHop> = words.map(|word| word.parse().unwrap()).collect();
            Route::from_next_hops(&next_hops, 10).ok()
        };
        build_route_record(prefix, version, route)
    };
    routes.iter().map(parse_route).collect()
}

/// Host routes in 10.0.0.0/8, each with 16 bytes that do not compress.
pub fn generate_routes(version: u64, indexes: Range<u32>) -> Delta {
    let build_route = |index| {
        let address = IpAddr::V4(Ipv4Addr::from_bits(10 << 24 | index));
        build_record(
            address.into(),
            version,
            &[rand::random::<[u8; 16]>().into()],
        )
    };
    indexes.map(build_route).collect()
}

/// Host routes in 10.0.0.0/8 that take 142 bytes each in memory, and almost none when encoded.
pub fn generate_compressible_routes(version: u64, indexes: Range<u32>) -> Delta {
    let build_route = |index| {
        let address = IpAddr::V4(Ipv4Addr::from_bits(10 << 24 | index));
        build_record(address.into(), version, &[[0x20; 16].into(); 8])
    };
    indexes.map(build_route).collect()
}

pub async fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TIMEOUT, future)
        .await
        .expect("timeout")
}

#[track_caller]
pub fn wait_until(mut condition: impl AsyncFnMut() -> bool) -> impl Future<Output = ()> {
    let (caller, start) = (std::panic::Location::caller(), std::time::Instant::now());
    async move {
        while !condition().await {
            assert!(start.elapsed() < TIMEOUT, "timeout at {caller}");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}

/// Receives adoptions up to `expected`, and checks its table.
pub async fn follow_to_view(follower: &mut Follower, expected: &View) -> Adoption {
    run_with_timeout(async {
        loop {
            if let Ok(adoption) = follower.receive_adoption().await
                && adoption.view.get_height() >= expected.get_height()
            {
                assert!(
                    adoption
                        .view
                        .get_table()
                        .iter()
                        .eq(expected.get_table().iter())
                );
                return adoption;
            }
        }
    })
    .await
}

pub async fn wait_for_install(relay: &Relay, expected: &View) {
    let is_installed =
        |view: &Option<View>| view.as_ref().map(View::get_height) == Some(expected.get_height());
    run_with_timeout(relay.watch_views().wait_for(is_installed))
        .await
        .unwrap();
}
