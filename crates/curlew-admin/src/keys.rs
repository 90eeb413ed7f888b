//! New secret keys, and the public key files that a specification names.

use curlew_rpc::tls::{self, ClientAuthority};
use curlew_types::{
    AdministratorKey, DerCertificate, FORMAT_VERSION, NodeKeys, OperatorId, OperatorKey, PublicKey,
    format_toml,
};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorPublicFile {
    format_version: u32,
    pub operator_id: OperatorId,
    pub operator_key: PublicKey,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AdministratorPublicFile {
    format_version: u32,
    pub administrator_key: PublicKey,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuthorityPublicFile {
    format_version: u32,
    pub authority_certificate: DerCertificate,
}

/// The contents of a secret key file and of its public key file.
pub struct KeyFiles {
    pub secret: String,
    pub public: String,
}

impl KeyFiles {
    fn new(secret: String, public: &impl Serialize) -> Self {
        let public = format_toml(public);
        Self { secret, public }
    }

    pub fn generate_node() -> Self {
        let keys = NodeKeys::generate(&mut rand::rng());
        Self::new(keys.to_toml(), &keys.to_public_keys())
    }

    pub fn generate_operator(operator_id: OperatorId) -> Self {
        let key = OperatorKey::generate(operator_id, &mut rand::rng());
        let public = OperatorPublicFile {
            format_version: FORMAT_VERSION,
            operator_id,
            operator_key: key.get_public_key(),
        };
        Self::new(key.to_toml(), &public)
    }

    pub fn generate_administrator() -> Self {
        let key = AdministratorKey::generate(&mut rand::rng());
        let public = AdministratorPublicFile {
            format_version: FORMAT_VERSION,
            administrator_key: key.get_public_key(),
        };
        Self::new(key.to_toml(), &public)
    }

    pub fn generate_authority() -> Result<Self, tls::Error> {
        let authority = ClientAuthority::generate()?;
        let public = AuthorityPublicFile {
            format_version: FORMAT_VERSION,
            authority_certificate: authority.get_certificate_der(),
        };
        Ok(Self::new(authority.to_pem(), &public))
    }
}
