//! Infers whether a session uses ADD-PATH (RFC 7911) although its MRT subtype does not say so.
//!
//! Collectors that predate RFC 8050 log such sessions under the plain subtypes, and many prefix
//! lists are well-formed both with and without path identifiers. A session has one encoding per
//! family, so its OPEN message, or any list with a single reading, decides for all of its lists.

use anyhow::{Result, bail, ensure};
use curlew_table::Prefix;

use super::bgp::{Decoder, Family, Nlri};

const CAPABILITIES_PARAMETER: u8 = 2;
const ADD_PATH_CAPABILITY: u8 = 69;
const SEND_FLAG: u8 = 2;

/// What is known about the prefix lists of one family in one session.
#[derive(Clone, Copy, Default)]
pub(super) enum Encoding {
    #[default]
    Unknown,
    /// The OPEN message offers path identifiers, which the collector may have declined.
    Offered,
    /// Lists with two readings were read as plain, as their subtype says.
    PresumedPlain,
    /// Like `PresumedPlain`, but this prefix is probably the bytes of a path identifier.
    Ambiguous(Prefix),
    Plain,
    AddPath,
}

impl Encoding {
    /// `may_send_path_ids` is what the sender's OPEN message states.
    pub fn record_open(&mut self, may_send_path_ids: bool) {
        if matches!(self, Self::Unknown) {
            *self = if may_send_path_ids {
                Self::Offered
            } else {
                Self::Plain
            };
        }
    }

    pub fn read_nlri_list(&mut self, input: Decoder, family: Family) -> Result<Vec<Nlri>> {
        if input.is_empty() || matches!(self, Self::AddPath) {
            return input.read_nlri_list(family, true);
        }
        let plain = input.read_nlri_list(family, false);
        let Ok(identified) = input.read_nlri_list(family, true) else {
            *self = Self::Plain;
            return plain;
        };
        // The zero bytes of an identifier read as default routes. No speaker lists that route twice.
        let plain = plain.and_then(|list| match count_default_routes(&list) {
            0 | 1 => Ok(list),
            count => bail!("a prefix list has {count} default routes, which suggests ADD-PATH"),
        });
        match (*self, plain) {
            (Self::Plain | Self::Ambiguous(_), Ok(list)) => Ok(list),
            (state, Ok(list)) => {
                let suspect = list.iter().map(|nlri| nlri.prefix).find(|prefix| {
                    (matches!(state, Self::Offered) || is_implausible(prefix))
                        && identified.iter().all(|nlri| nlri.prefix != *prefix)
                });
                *self = suspect.map_or(Self::PresumedPlain, Self::Ambiguous);
                Ok(list)
            }
            // A corrupt plain list can also read as a large identifier and a default route.
            (Self::Unknown | Self::Offered, Err(_))
                if input.0.starts_with(&[0, 0])
                    || !identified.iter().any(|nlri| is_implausible(&nlri.prefix)) =>
            {
                *self = Self::AddPath;
                Ok(identified)
            }
            (_, Err(error)) => Err(error.context(
                "the record is corrupt, or has ADD-PATH identifiers under a subtype without them",
            )),
        }
    }

    /// Refuses a session that has ended without deciding how its lists are read.
    pub fn check_decided(self) -> Result<()> {
        if let Self::Ambiguous(prefix) = self {
            bail!(
                "prefix {prefix} may be the bytes of an ADD-PATH identifier, and no other message \
                 of the session shows which: import a table dump, or a log with RFC 8050 subtypes"
            );
        }
        Ok(())
    }
}

fn count_default_routes(list: &[Nlri]) -> usize {
    let lengths = list.iter().map(|nlri| nlri.prefix.get_length());
    lengths.filter(|length| *length == 0).count()
}

/// Whether `prefix` is larger than any address allocation, or is outside the unicast address space.
fn is_implausible(prefix: &Prefix) -> bool {
    match prefix.get_address() {
        std::net::IpAddr::V4(address) => {
            prefix.get_length() < 8 || matches!(address.octets()[0], 0 | 224..)
        }
        std::net::IpAddr::V6(address) => {
            prefix.get_length() < 16 || !matches!(address.octets()[0], 0x20..0x40 | 0xfc | 0xfd)
        }
    }
}

/// Returns the families for which the body of an OPEN message offers to send path identifiers.
pub(super) fn read_offered_families(mut input: Decoder) -> Result<Vec<Family>> {
    input.read_bytes("version, AS, hold time and identifier", 9)?;
    let mut parameters = input.read_short_section("optional parameters")?;
    input.check_end("the optional parameters")?;
    let mut families = Vec::new();
    while !parameters.is_empty() {
        let parameter_type = parameters.read_u8("parameter type")?;
        ensure!(
            parameter_type == CAPABILITIES_PARAMETER,
            "parameter type is {parameter_type}, expected {CAPABILITIES_PARAMETER}"
        );
        let mut capabilities = parameters.read_short_section("parameter")?;
        while !capabilities.is_empty() {
            let code = capabilities.read_u8("capability code")?;
            let mut value = capabilities.read_short_section("capability")?;
            while code == ADD_PATH_CAPABILITY && !value.is_empty() {
                let family = value.read_unicast_family()?;
                let may_send = value.read_u8("Send/Receive")? & SEND_FLAG != 0;
                families.extend(family.filter(|_| may_send));
            }
        }
    }
    Ok(families)
}
