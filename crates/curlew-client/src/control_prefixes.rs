//! Keeps certified routes off the traffic that delivers views (`journal/1301-control-prefixes.md`).
//!
//! A wrong route that took that traffic would stop its own withdrawal from arriving. So relays and
//! gateways apply one rule: no certified route outranks the host's own route to a control prefix.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_table::Prefix;

/// Each time that this has passed without a view, the upstreams try other paths. It exceeds the
/// follower's longest backoff.
pub const ROTATION_INTERVAL: Duration = Duration::from_secs(30);
/// Time for which an upstream that does not answer leaves the host's own route, since a gateway may
/// answer and yet forward nothing. It exceeds the follower's longest backoff plus one search.
const PROBE_DURATION: Duration = Duration::from_secs(10);

/// Returns the number of rotations in `time_without_view`, and whether the last one's path probe is due.
pub fn compute_rotation(time_without_view: Duration) -> (u64, bool) {
    let (elapsed_s, interval_s) = (time_without_view.as_secs(), ROTATION_INTERVAL.as_secs());
    let rotation = elapsed_s / interval_s;
    (
        rotation,
        rotation > 0 && elapsed_s % interval_s < PROBE_DURATION.as_secs(),
    )
}

/// Sorted, and none contains another.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ControlPrefixes(Vec<Prefix>);

/// How the host's own route ranks against a certified route of the same prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnRoute {
    Preferred,
    Displaceable,
}

/// Where the installed routes differ from the certified ones. `None` omits a certified route. A value
/// is a *fragment*: a subnet beside a control prefix, which gets the omitted route that covered it.
pub type RouteOverrides<T> = BTreeMap<Prefix, Option<T>>;

impl FromIterator<Prefix> for ControlPrefixes {
    fn from_iter<I: IntoIterator<Item = Prefix>>(prefixes: I) -> Self {
        let mut prefixes = Vec::from_iter(prefixes);
        prefixes.sort_unstable();
        prefixes.dedup_by(|later, earlier| earlier.contains(later));
        Self(prefixes)
    }
}

impl ControlPrefixes {
    pub fn iter_prefixes(&self) -> impl Iterator<Item = Prefix> {
        self.0.iter().copied()
    }

    /// Whether `prefix` is a control prefix or inside one. No such route may be installed.
    pub fn contains(&self, prefix: Prefix) -> bool {
        let end = self.0.partition_point(|control| *control <= prefix);
        (self.0[..end].last()).is_some_and(|control| control.contains(&prefix))
    }

    /// Whether a change of the certified route to `prefix` can change what is installed differently.
    pub fn is_affected_by(&self, prefix: Prefix) -> bool {
        let parent = truncate_prefix(prefix, prefix.get_length().saturating_sub(1));
        self.contains(parent) || !self.list_inside(parent).is_empty()
    }

    fn list_inside(&self, prefix: Prefix) -> &[Prefix] {
        let later = &self.0[self.0.partition_point(|control| *control < prefix)..];
        &later[..later.partition_point(|control| prefix.contains(control))]
    }

    /// Replaces each route that would outrank the host's own by its fragments. Those take no traffic
    /// from a route of the host that the whole route leaves it. Routes that [`Self::contains`] names
    /// are not listed.
    pub fn compute_overrides<T: Clone>(
        &self,
        get_certified_route: impl Fn(Prefix) -> Option<T>,
        get_own_route: impl Fn(Prefix) -> Option<OwnRoute>,
    ) -> RouteOverrides<T> {
        let mut overrides = RouteOverrides::new();
        let roots = [Prefix::MIN, truncate_prefix(Prefix::MAX, 0)];
        // Each prefix with the omitted route that is its longest match.
        let mut stack = Vec::from(roots.map(|root| (root, None::<T>)));
        while let Some((prefix, mut omitted_route)) = stack.pop() {
            let controls = self.list_inside(prefix);
            if controls == [prefix] || controls.is_empty() && omitted_route.is_none() {
                continue;
            }
            let (route, own_route) = (get_certified_route(prefix), get_own_route(prefix));
            omitted_route.take_if(|_| route.is_some() || own_route.is_some());
            if controls.is_empty() {
                overrides.extend(omitted_route.map(|route| (prefix, Some(route))));
                continue;
            }
            let has_longer_own_route = |control: &Prefix| {
                (prefix.get_length() + 1..=control.get_length())
                    .any(|length| get_own_route(truncate_prefix(*control, length)).is_some())
            };
            if route.is_some()
                && own_route != Some(OwnRoute::Preferred)
                && !controls.iter().all(has_longer_own_route)
            {
                overrides.insert(prefix, None);
                omitted_route = route;
            }
            let halves = [
                Prefix::from(prefix.get_address()),
                prefix.get_last_subprefix(),
            ]
            .map(|end| truncate_prefix(end, prefix.get_length() + 1));
            stack.extend(halves.map(|half| (half, omitted_route.clone())));
        }
        overrides
    }
}

fn truncate_prefix(prefix: Prefix, length: u8) -> Prefix {
    Prefix::new_truncated(prefix.get_address(), length).expect("length is within the address")
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    type OwnRoutes = BTreeMap<Prefix, OwnRoute>;

    /// Returns the route that forwards `address`: whether it is certified, and its original prefix.
    fn find_route(
        address: IpAddr,
        installed: &BTreeMap<Prefix, Prefix>,
        own_routes: &OwnRoutes,
    ) -> Option<(bool, Prefix)> {
        curlew_table::iter_covering_prefixes(address).find_map(|prefix| {
            match (installed.get(&prefix), own_routes.get(&prefix)) {
                (Some(original), None | Some(OwnRoute::Displaceable)) => Some((true, *original)),
                (_, own_route) => own_route.map(|_| (false, prefix)),
            }
        })
    }

    #[test]
    fn route_control_addresses_without_certified_routes_and_all_others_with_them() {
        for seed in 0..3000 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut generate_prefixes = |max_count: usize, min_length: u8| {
                Vec::from_iter((0..random.random_range(0..=max_count)).map(|_| {
                    let address = IpAddr::from([random.random::<u8>(), 0, 0, 0]);
                    Prefix::new_truncated(address, random.random_range(min_length..=6)).unwrap()
                }))
            };
            let controls = ControlPrefixes::from_iter(generate_prefixes(4, 2));
            let certified = BTreeMap::from_iter(generate_prefixes(12, 0).iter().map(|&p| (p, p)));
            let ranks = [OwnRoute::Preferred, OwnRoute::Displaceable].into_iter();
            let own_routes =
                OwnRoutes::from_iter(generate_prefixes(6, 0).into_iter().zip(ranks.cycle()));

            let overrides = controls.compute_overrides(
                |prefix| certified.get(&prefix).copied(),
                |prefix| own_routes.get(&prefix).copied(),
            );
            let mut installed = certified.clone();
            installed.retain(|prefix, _| !controls.contains(*prefix));
            for (prefix, route) in overrides {
                assert!(controls.is_affected_by(prefix), "seed {seed}");
                installed.remove(&prefix);
                installed.extend(route.map(|route| (prefix, route)));
            }
            for address in (0..64).map(|index| IpAddr::from([index << 2, 0, 0, 1])) {
                let expected = match controls.contains(address.into()) {
                    true => find_route(address, &BTreeMap::new(), &own_routes),
                    false => find_route(address, &certified, &own_routes),
                };
                let actual = find_route(address, &installed, &own_routes);
                assert_eq!(actual, expected, "seed {seed}, address {address}");
            }
        }
    }
}
