//! A decided table, which has a certificate except at the start of an epoch.

use curlew_table::Table;

use crate::cluster::check_range;
use crate::{
    Certificate, Cluster, Error, Height, Result, View, WireCertificate, encode_borsh,
    verify_certificate,
};

/// The newest decided table that a node holds.
#[derive(Clone, Debug)]
pub enum Decided {
    /// The table at height `(epoch, 0, 0)`, which has no certificate. In epoch 0 it is any part
    /// of the starting table, held by a node that cannot vote yet.
    Starting {
        epoch: u64,
        table: Table,
    },
    Certified(View),
}

impl From<View> for Decided {
    fn from(view: View) -> Self {
        Self::Certified(view)
    }
}

impl Decided {
    /// Checks `table` against `certificate`, or without one against the `starting_root` of `cluster`.
    pub fn new(certificate: Option<Certificate>, table: Table, cluster: &Cluster) -> Result<Self> {
        if let Some(certificate) = certificate {
            return View::new(certificate, table).map(Self::Certified);
        }
        let expected = cluster.get_file().starting_root;
        check_range("starting_root", table.get_root(), expected, expected)?;
        Ok(Self::new_starting(cluster, table))
    }

    /// Returns the root that [`Self::new`] expects of its table.
    pub fn get_expected_root(certificate: Option<&Certificate>, cluster: &Cluster) -> crate::Hash {
        certificate.map_or(cluster.get_file().starting_root, |certificate| {
            certificate.get_header().root
        })
    }

    pub fn new_starting(cluster: &Cluster, table: Table) -> Self {
        let is_complete = table.get_root() == cluster.get_file().starting_root;
        let epoch = if is_complete { cluster.get_epoch() } else { 0 };
        Self::Starting { epoch, table }
    }

    pub fn get_height(&self) -> Height {
        match self {
            Self::Starting { epoch, .. } => Height {
                epoch: *epoch,
                term: 0,
                sequence: 0,
            },
            Self::Certified(view) => view.get_height(),
        }
    }

    pub fn get_table(&self) -> &Table {
        match self {
            Self::Starting { table, .. } => table,
            Self::Certified(view) => view.get_table(),
        }
    }

    pub fn get_view(&self) -> Option<&View> {
        match self {
            Self::Starting { .. } => None,
            Self::Certified(view) => Some(view),
        }
    }

    /// For a starting table, encodes its epoch.
    pub fn encode_certificate(&self) -> Vec<u8> {
        match self {
            Self::Starting { epoch, .. } => encode_borsh(epoch),
            Self::Certified(view) => encode_borsh(view.get_certificate()),
        }
    }

    pub fn get_wire_certificate(&self) -> Option<WireCertificate> {
        self.get_view().map(|view| view.get_certificate().to_wire())
    }
}

/// Verifies the result of [`Decided::encode_certificate`] in any of `cluster`'s epochs. Also returns
/// the table's height.
pub fn decode_optional_certificate(
    bytes: &[u8],
    cluster: &Cluster,
) -> Result<(Option<Certificate>, Height)> {
    if let Ok(epoch) = borsh::from_slice(bytes) {
        let height = cluster.select_epoch_number(epoch).get_starting_height();
        check_range("epoch", epoch, height.epoch, height.epoch)?;
        return Ok((None, height));
    }
    let wire: WireCertificate =
        borsh::from_slice(bytes).map_err(|error| Error::new_malformed("certificate", error))?;
    let header = wire.header;
    let certificate = verify_certificate(wire, cluster.select_epoch(header.cluster_hash))?;
    Ok((Some(certificate), header.height))
}
