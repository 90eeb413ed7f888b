//! Certificates, requests and receipts, which the Python classes hold as their canonical bytes.

use std::path::PathBuf;

use curlew_storage::files;
use curlew_types::{Outcome, Receipt, WireCertificate, WireRequest, encode_borsh};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyString;

use crate::cluster::Cluster;
use crate::errors::build_verification_error;
use crate::values::ValueBuilder;

/// The request, the certificate and the proof.
pub type ReceiptParts = (Vec<u8>, Vec<u8>, Vec<u8>);
/// The height, `timestamp_us`, the root and the signers.
type CertificateFields = ([u64; 3], u64, [u8; 32], Vec<u16>);
/// The epoch, `operator_id`, and each update's prefix, version and route.
type RequestFields = (u64, u32, Vec<(Py<PyAny>, u64, Py<PyAny>)>);

pub fn encode_receipt(receipt: &Receipt) -> ReceiptParts {
    (
        receipt.request.get_bytes().to_vec(),
        encode_borsh(&receipt.certificate),
        encode_borsh(&receipt.proof),
    )
}

fn decode_receipt(request: &[u8], certificate: &[u8], proof: &[u8]) -> PyResult<Receipt> {
    Ok(Receipt {
        request: WireRequest::decode(request).map_err(build_verification_error)?,
        certificate: borsh::from_slice(certificate).map_err(build_verification_error)?,
        proof: borsh::from_slice(proof).map_err(build_verification_error)?,
    })
}

pub fn build_outcomes(py: Python<'_>, outcomes: &[Outcome]) -> Vec<Py<PyString>> {
    let names = outcomes.iter().map(|outcome| match outcome {
        Outcome::Applied => intern!(py, "applied"),
        Outcome::Superseded => intern!(py, "superseded"),
    });
    names.map(|name| name.clone().unbind()).collect()
}

/// Does not verify the receipt.
#[pyfunction]
pub fn load_receipt(path: PathBuf) -> PyResult<ReceiptParts> {
    let receipt = Receipt::from_json(&files::read_text(&path)?)
        .map_err(|error| build_verification_error(format!("{}: {error}", path.display())))?;
    Ok(encode_receipt(&receipt))
}

#[pyfunction]
pub fn format_receipt(request: &[u8], certificate: &[u8], proof: &[u8]) -> PyResult<String> {
    (decode_receipt(request, certificate, proof)?.to_json()).map_err(build_verification_error)
}

#[pyfunction]
pub fn verify_receipt(
    py: Python<'_>,
    request: &[u8],
    certificate: &[u8],
    proof: &[u8],
    cluster: &Cluster,
) -> PyResult<Vec<Py<PyString>>> {
    let verified = decode_receipt(request, certificate, proof)?.verify(&cluster.0);
    let outcomes = verified.map_err(build_verification_error)?.outcomes;
    Ok(build_outcomes(py, &outcomes))
}

/// Does not verify the certificate.
#[pyfunction]
pub fn decode_certificate(data: &[u8]) -> PyResult<CertificateFields> {
    let wire: WireCertificate = borsh::from_slice(data).map_err(build_verification_error)?;
    let (header, signers) = (wire.header, wire.signers.iter().collect());
    Ok((
        header.height.into(),
        header.timestamp_us,
        header.root.0,
        signers,
    ))
}

/// Does not verify the request.
#[pyfunction]
pub fn decode_request(py: Python<'_>, data: &[u8]) -> PyResult<RequestFields> {
    let request = WireRequest::decode(data).map_err(build_verification_error)?;
    let operator_id = (request.get_operator_id()).ok_or_else(|| {
        build_verification_error("the request is a node's, expected an operator's")
    })?;
    let mut builder = ValueBuilder::new(py);
    let updates = request.iter_updates().map(|update| {
        let route = builder.build_route(update.route.as_ref())?;
        Ok((builder.build_prefix(update.prefix)?, update.version, route))
    });
    let updates = updates.collect::<PyResult<_>>()?;
    Ok((request.get_epoch(), operator_id, updates))
}
