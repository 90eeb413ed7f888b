//! Decides whose certificate is accepted. rustls checks every signature.

use std::collections::HashSet;
use std::sync::Arc;

use curlew_types::{Cluster, ClusterFile, CoordinatorToken, Hash, NodeKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, PeerIncompatible, RootCertStore,
    SignatureScheme,
};

use super::{Error, get_crypto_provider};

/// The bytes that precede an Ed25519 key in its SubjectPublicKeyInfo (RFC 8410 section 4).
const ED25519_SPKI_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// Returns the subject key of `certificate`, if it is an Ed25519 key.
pub fn get_identity_key(certificate: &CertificateDer<'_>) -> Option<NodeKey> {
    let key_info = ParsedCertificate::try_from(certificate)
        .ok()?
        .subject_public_key_info();
    key_info.strip_prefix(ED25519_SPKI_PREFIX)?.try_into().ok()
}

/// Starts the element of a certificate chain that holds a coordinator's token instead of a certificate.
pub(super) const TOKEN_PREFIX: &[u8] = b"curlew-token";

/// Returns the token among the elements that follow a peer's certificate. A server must let such a
/// peer do nothing but send cluster files.
pub fn find_token<'a>(intermediates: &'a [CertificateDer<'_>]) -> Option<&'a [u8]> {
    intermediates.first()?.strip_prefix(TOKEN_PREFIX)
}

/// A rustls verifier for either side of a connection.
#[derive(Debug)]
pub struct PeerVerifier(Policy);

#[derive(Debug)]
enum Policy {
    Any,
    Pinned(Vec<NodeKey>),
    Issued {
        chain_verifier: Arc<dyn ClientCertVerifier>,
        revoked: HashSet<Hash>,
        /// Accepted without an issuer.
        node_keys: Vec<NodeKey>,
    },
    /// Also accepts a client whose key has the token of an administrator of this epoch.
    WithTokens(Arc<PeerVerifier>, Cluster),
}

impl PeerVerifier {
    pub(super) fn for_any_peer() -> Arc<Self> {
        Arc::new(Self(Policy::Any))
    }

    /// Accepts a peer that proves possession of one of `identity_keys`.
    pub fn for_nodes(identity_keys: impl IntoIterator<Item = NodeKey>) -> Arc<Self> {
        Arc::new(Self(Policy::Pinned(identity_keys.into_iter().collect())))
    }

    /// Accepts a credential that an authority of `cluster` issued and that is not revoked.
    pub fn for_credentials(cluster: &Cluster) -> Result<Arc<Self>, Error> {
        Self::for_credentials_and_nodes(cluster.get_file(), Vec::new())
    }

    /// Accepts whom [`Self::for_credentials`] or [`Self::for_nodes`] accepts.
    pub fn for_credentials_and_nodes(
        file: &ClusterFile,
        node_keys: Vec<NodeKey>,
    ) -> Result<Arc<Self>, Error> {
        let mut roots = RootCertStore::empty();
        for certificate in &file.client_ca_certificates {
            roots.add(certificate.0.as_slice().into())?;
        }
        let chain_verifier =
            WebPkiClientVerifier::builder_with_provider(roots.into(), get_crypto_provider())
                .build()?;
        let revoked = file.revoked_credentials.iter().copied().collect();
        Ok(Arc::new(Self(Policy::Issued {
            chain_verifier,
            revoked,
            node_keys,
        })))
    }

    pub(super) fn with_tokens(self: Arc<Self>, cluster: &Cluster) -> Arc<Self> {
        Arc::new(Self(Policy::WithTokens(self, cluster.clone())))
    }

    fn is_valid_token(&self, certificate: &CertificateDer<'_>, token: &[u8]) -> bool {
        let (Policy::WithTokens(_, cluster), Some(key)) = (&self.0, get_identity_key(certificate))
        else {
            return false;
        };
        borsh::from_slice(token)
            .is_ok_and(|token: CoordinatorToken| token.verify(cluster, &key).is_ok())
    }

    /// Checks that a peer with `certificate` would be accepted now.
    pub fn verify_certificate(
        &self,
        certificate: &CertificateDer<'_>,
    ) -> Result<(), rustls::Error> {
        self.verify_peer(certificate, UnixTime::now())
    }

    fn verify_peer(
        &self,
        certificate: &CertificateDer<'_>,
        now: UnixTime,
    ) -> Result<(), rustls::Error> {
        match &self.0 {
            Policy::Any => Ok(()),
            Policy::WithTokens(verifier, _) => verifier.verify_peer(certificate, now),
            Policy::Pinned(keys) => match get_identity_key(certificate) {
                Some(key) if keys.contains(&key) => Ok(()),
                _ => Err(CertificateError::UnknownIssuer.into()),
            },
            Policy::Issued {
                chain_verifier,
                revoked,
                node_keys,
            } => {
                if get_identity_key(certificate).is_some_and(|key| node_keys.contains(&key)) {
                    return Ok(());
                }
                chain_verifier.verify_client_cert(certificate, &[], now)?;
                if revoked.contains(&compute_fingerprint(certificate)?) {
                    return Err(CertificateError::Revoked.into());
                }
                Ok(())
            }
        }
    }
}

/// Which of the certificates that one epoch has accepted a later one refuses.
pub struct Revocations {
    fingerprints: HashSet<Hash>,
    /// Only if an authority is gone, since it verifies a signature for each certificate.
    verifier: Option<Arc<PeerVerifier>>,
}

impl Revocations {
    pub fn new(previous: &Cluster, next: &Cluster) -> Result<Self, Error> {
        let file = next.get_file();
        let has_removed_authority = (previous.get_file().client_ca_certificates.iter())
            .any(|authority| !file.client_ca_certificates.contains(authority));
        let verifier = has_removed_authority.then(|| PeerVerifier::for_credentials(next));
        Ok(Self {
            fingerprints: file.revoked_credentials.iter().copied().collect(),
            verifier: verifier.transpose()?,
        })
    }

    pub fn covers_certificate(&self, certificate: &CertificateDer<'_>) -> bool {
        match &self.verifier {
            Some(verifier) => verifier.verify_peer(certificate, UnixTime::now()).is_err(),
            None => !compute_fingerprint(certificate)
                .is_ok_and(|fingerprint| !self.fingerprints.contains(&fingerprint)),
        }
    }
}

/// SHA-256 of the certificate's SubjectPublicKeyInfo. A hash of the whole certificate would not
/// identify a credential: its holder can turn the issuer's ECDSA signature (r, s) into (r, -s).
pub fn compute_fingerprint(certificate: &CertificateDer<'_>) -> Result<Hash, rustls::Error> {
    Ok(Hash::compute(
        &ParsedCertificate::try_from(certificate)?.subject_public_key_info(),
    ))
}

/// The methods that both rustls verifier traits declare.
macro_rules! implement_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _certificate: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            let algorithms = get_crypto_provider().signature_verification_algorithms;
            rustls::crypto::verify_tls13_signature(message, certificate, signature, &algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            get_crypto_provider()
                .signature_verification_algorithms
                .supported_schemes()
        }
    };
}

impl ServerCertVerifier for PeerVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.verify_peer(certificate, now)
            .map(|()| ServerCertVerified::assertion())
    }

    implement_signature_methods!();
}

impl ClientCertVerifier for PeerVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        if find_token(intermediates).is_some_and(|token| self.is_valid_token(certificate, token)) {
            return Ok(ClientCertVerified::assertion());
        }
        self.verify_peer(certificate, now)
            .map(|()| ClientCertVerified::assertion())
    }

    implement_signature_methods!();
}
