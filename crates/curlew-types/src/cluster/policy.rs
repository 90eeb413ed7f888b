//! Which updates an operator may sign. The rules read only an update and the cluster file, so
//! they are part of a request's validity.

use std::net::IpAddr;

use curlew_table::{DEFAULT_ORIGIN_ID, DrainTarget, OriginId, Prefix, Route};

use super::{Cluster, OperatorInfo, PrefixLengths};
use crate::{ControlUpdate, Error, OperatorId, Result};

/// One operator's permissions in one epoch.
#[derive(Clone, Copy)]
pub struct Policy<'a> {
    operator: &'a OperatorInfo,
    cluster: &'a Cluster,
}

impl Cluster {
    pub fn get_policy(&self, operator_id: OperatorId) -> Result<Policy<'_>> {
        Ok(Policy {
            operator: (self.get_operator(operator_id))
                .ok_or(Error::UnknownOperator(operator_id))?,
            cluster: self,
        })
    }
}

impl Policy<'_> {
    /// Checks that the operator may write the origin. Every operator may write `default`.
    pub fn check_origin(self, origin_id: OriginId) -> Result<()> {
        match origin_id {
            DEFAULT_ORIGIN_ID => Ok(()),
            _ => self.check_listed_origin(origin_id),
        }
    }

    fn check_listed_origin(self, origin_id: OriginId) -> Result<()> {
        let origin = (self.cluster.get_origin(origin_id)).ok_or(Error::UnknownOrigin(origin_id))?;
        if !origin.operators.contains(&self.operator.id) {
            return Err(Error::ForbiddenOrigin {
                operator_id: self.operator.id,
                name: origin.name.clone(),
            });
        }
        Ok(())
    }

    pub fn check_control(self, update: ControlUpdate) -> Result<()> {
        let operator_id = self.operator.id;
        match update {
            ControlUpdate::Renewal { origin_id, .. }
            | ControlUpdate::Drain {
                target: DrainTarget::Origin(origin_id),
                ..
            } => self.check_listed_origin(origin_id),
            _ if !self.operator.may_drain_next_hops => Err(Error::ForbiddenDrain(operator_id)),
            ControlUpdate::Drain { state, .. } => {
                match self.find_forbidden_next_hop(state.get_replacement().into_iter()) {
                    Some(next_hop) => Err(Error::ForbiddenReplacement {
                        operator_id,
                        next_hop,
                    }),
                    None => Ok(()),
                }
            }
        }
    }

    /// Relays forward to an IPv4-mapped address as to its IPv4 address.
    #[inline]
    fn find_forbidden_next_hop(self, next_hops: impl Iterator<Item = IpAddr>) -> Option<IpAddr> {
        let scopes = self.operator.next_hop_scopes.as_ref()?;
        (next_hops.map(|next_hop| next_hop.to_canonical()))
            .find(|next_hop| !scopes.iter().any(|scope| scope.contains_address(*next_hop)))
    }

    /// Checks an announcement of `route`, or a withdrawal.
    pub fn check_change(self, prefix: Prefix, route: Option<&Route>) -> Result<()> {
        let next_hops = route.map(Route::get_next_hops).unwrap_or_default();
        self.check_update(
            prefix,
            route.is_some_and(Route::is_extended),
            next_hops.iter().copied(),
        )
    }

    #[inline]
    pub(crate) fn check_update(
        self,
        prefix: Prefix,
        is_extended: bool,
        next_hops: impl Iterator<Item = IpAddr>,
    ) -> Result<()> {
        let (operator, operator_id) = (self.operator, self.operator.id);
        if !operator.scopes.iter().any(|scope| scope.contains(&prefix)) {
            return Err(Error::OutOfScope {
                operator_id,
                prefix,
            });
        }
        if let (field, Some(lengths)) = operator.get_prefix_lengths(prefix.get_address().is_ipv6())
            && !(lengths.min..=lengths.max).contains(&prefix.get_length())
        {
            return Err(Error::ForbiddenPrefixLength {
                operator_id,
                prefix,
                field,
                lengths,
            });
        }
        if is_extended && !self.cluster.file.is_extended() {
            return Err(Error::UnsupportedRouteType(prefix));
        }
        if let Some(next_hop) = self.find_forbidden_next_hop(next_hops) {
            return Err(Error::ForbiddenNextHop {
                operator_id,
                prefix,
                next_hop,
            });
        }
        Ok(())
    }
}

impl OperatorInfo {
    /// Returns the field's name and value.
    pub(super) fn get_prefix_lengths(
        &self,
        is_ipv6: bool,
    ) -> (&'static str, Option<PrefixLengths>) {
        if is_ipv6 {
            ("ipv6_prefix_lengths", self.ipv6_prefix_lengths)
        } else {
            ("ipv4_prefix_lengths", self.ipv4_prefix_lengths)
        }
    }
}
