//! X.509 credentials and the authority that issues them.

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use curlew_storage::files;
use curlew_types::{CoordinatorToken, DerCertificate, Hash, NodeKeys, encode_borsh};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, date_time_ymd,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};

use super::verifier::TOKEN_PREFIX;
use super::{Error, SERVER_NAME, compute_fingerprint, get_crypto_provider};

/// The bytes that precede an Ed25519 secret in its PKCS #8 encoding (RFC 8410 section 7).
const ED25519_PKCS8_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// A certificate with its private key. `Debug` prints the fingerprint only.
#[derive(Clone)]
pub struct Credential {
    pem: Arc<str>,
    fingerprint: Hash,
    certified_key: Arc<CertifiedKey>,
}

impl Credential {
    /// Parses one `CERTIFICATE` and one `PRIVATE KEY` section, and checks that they match.
    pub fn from_pem(pem: &str) -> Result<Self, Error> {
        let certificate = CertificateDer::from_pem_slice(pem.as_bytes())
            .map_err(|_| Error::MissingSection("CERTIFICATE"))?;
        let key = parse_private_key(pem)?;
        let fingerprint = compute_fingerprint(&certificate)?;
        let certified_key = CertifiedKey::from_der(vec![certificate], key, &get_crypto_provider())?;
        Ok(Self {
            pem: pem.into(),
            fingerprint,
            certified_key: Arc::new(certified_key),
        })
    }

    pub fn load(path: &Path) -> Result<Self, files::InvalidFile> {
        files::parse_file("credential_file", path, Self::from_pem)
    }

    /// Builds the self-signed certificate of a node's identity key.
    pub fn from_node_keys(keys: &NodeKeys) -> Result<Self, Error> {
        let key = KeyPair::try_from([ED25519_PKCS8_PREFIX, &keys.get_identity_secret()].concat())?;
        Self::from_parts(&build_parameters("curlew node")?.self_signed(&key)?, &key)
    }

    fn from_parts(certificate: &rcgen::Certificate, key: &KeyPair) -> Result<Self, Error> {
        Self::from_pem(&(certificate.pem() + &key.serialize_pem()))
    }

    /// Also presents `token`, which is bound to this credential's key, after the certificate.
    pub fn with_token(&self, token: &CoordinatorToken) -> Self {
        let mut certified_key = CertifiedKey::clone(&self.certified_key);
        (certified_key.cert).push([TOKEN_PREFIX, &encode_borsh(token)].concat().into());
        Self {
            certified_key: Arc::new(certified_key),
            ..self.clone()
        }
    }

    /// The result holds the private key: store it with [`files::write_secret`].
    pub fn to_pem(&self) -> String {
        self.pem.to_string()
    }

    pub fn get_certificate(&self) -> &CertificateDer<'static> {
        &self.certified_key.cert[0]
    }

    /// The value that revokes this credential in the cluster file's `revoked_credentials`.
    pub fn get_fingerprint(&self) -> Hash {
        self.fingerprint
    }

    /// Returns a rustls resolver, for either side, that always presents this credential.
    pub fn to_resolver(&self) -> Arc<SingleCertAndKey> {
        Arc::new(Arc::clone(&self.certified_key).into())
    }
}

impl fmt::Debug for Credential {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Credential({})", self.get_fingerprint())
    }
}

/// The administrator's certificate authority for clients and edge relays.
#[derive(Clone, Debug)]
pub struct ClientAuthority(Credential);

impl ClientAuthority {
    pub fn generate() -> Result<Self, Error> {
        let mut parameters = CertificateParams::default();
        parameters
            .distinguished_name
            .push(DnType::CommonName, "curlew client authority");
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let key = generate_key()?;
        Credential::from_parts(&parameters.self_signed(&key)?, &key).map(Self)
    }

    pub fn from_pem(pem: &str) -> Result<Self, Error> {
        let authority = Self(Credential::from_pem(pem)?);
        authority.build_issuer()?;
        Ok(authority)
    }

    pub(super) fn build_issuer(&self) -> Result<Issuer<'static, KeyPair>, Error> {
        let key = KeyPair::try_from(&parse_private_key(&self.0.pem)?)?;
        let issuer = Issuer::from_ca_cert_der(self.0.get_certificate(), key)?;
        // rcgen signs with any certificate, also with a client's.
        if !issuer.key_usages().contains(&KeyUsagePurpose::KeyCertSign) {
            return Err(Error::NotAuthority);
        }
        Ok(issuer)
    }

    /// The result holds the private key: store it with [`files::write_secret`].
    pub fn to_pem(&self) -> String {
        self.0.to_pem()
    }

    /// The entry for the cluster file's `client_ca_certificates`.
    pub fn get_certificate_der(&self) -> DerCertificate {
        DerCertificate(self.0.get_certificate().to_vec())
    }

    /// Issues a credential with common name `name`. It does not expire, so that a wrong clock or a
    /// long partition never locks a relay out. The cluster file revokes it.
    pub fn issue_credential(&self, name: &str) -> Result<Credential, Error> {
        let (issuer, key) = (self.build_issuer()?, generate_key()?);
        Credential::from_parts(&build_parameters(name)?.signed_by(&key, &issuer)?, &key)
    }
}

/// Drops the parser's error, which can quote a line of `pem`.
fn parse_private_key(pem: &str) -> Result<PrivateKeyDer<'static>, Error> {
    PrivateKeyDer::from_pem_slice(pem.as_bytes()).map_err(|_| Error::MissingSection("PRIVATE KEY"))
}

pub(super) fn build_parameters(name: &str) -> Result<CertificateParams, Error> {
    let mut parameters = CertificateParams::new([SERVER_NAME.to_owned()])?;
    parameters.distinguished_name.push(DnType::CommonName, name);
    // The default validity is from 1975 to 4096, but an unset clock starts in 1970.
    parameters.not_before = date_time_ymd(1970, 1, 1);
    parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    parameters.extended_key_usages = vec![
        ExtendedKeyUsagePurpose::ClientAuth,
        ExtendedKeyUsagePurpose::ServerAuth,
    ];
    Ok(parameters)
}

/// The library's default is P-384, which makes a handshake several times as costly.
pub(super) fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}
