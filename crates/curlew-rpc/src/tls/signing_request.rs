//! Credentials from PKCS #10 signing requests, whose private keys stay on their holders' hosts.

use curlew_types::Hash;
use rcgen::{CertificateParams, CertificateSigningRequestParams, PublicKeyData};

use super::credential::build_parameters;
use super::{ClientAuthority, Error};

/// A public key whose holder has proven possession of the private key.
pub struct SigningRequest(CertificateSigningRequestParams);

impl SigningRequest {
    /// Returns a new private key and its signing request, both in PEM.
    pub fn generate_pem() -> Result<(String, String), Error> {
        let key = super::credential::generate_key()?;
        let request = CertificateParams::default().serialize_request(&key)?;
        Ok((key.serialize_pem(), request.pem()?))
    }

    /// Also verifies the request's signature.
    pub fn from_pem(pem: &str) -> Result<Self, Error> {
        Ok(Self(CertificateSigningRequestParams::from_pem(pem)?))
    }

    /// Equals the fingerprint of every credential that is issued from this request.
    pub fn get_fingerprint(&self) -> Hash {
        Hash::compute(&self.0.public_key.subject_public_key_info())
    }
}

impl ClientAuthority {
    /// Like [`Self::issue_credential`], but returns only the certificate, in PEM. It takes nothing
    /// but the public key from `request`, so a holder cannot choose its name or become an authority.
    pub fn issue_certificate(&self, request: &SigningRequest, name: &str) -> Result<String, Error> {
        let issuer = self.build_issuer()?;
        Ok((build_parameters(name)?.signed_by(&request.0.public_key, &issuer)?).pem())
    }
}
