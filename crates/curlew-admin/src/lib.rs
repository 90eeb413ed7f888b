//! Administration of a cluster: keys, cluster files, their signatures, and epoch changes.

mod administrator;
mod assemble;
mod change;
mod epoch;
mod error;
mod inputs;
mod keys;
mod origins;
mod sign;

pub use administrator::Administrator;
pub use assemble::{Collection, PlanOptions, assemble_cluster};
pub use change::{
    ChangeRequest, NodeSection, OperatorSection, OriginSection, PlannedChange, SpecificationEdit,
    fetch_newest_cluster, get_plan_path, read_pending_plan,
};
pub use epoch::{Closing, EpochChange, EpochChangeOptions, Member, Preparation};
pub use error::{Error, build_input_error};
pub use inputs::{check_credential, read_backup, read_fingerprint};
pub use keys::KeyFiles;
pub use sign::{
    SignerInput, check_and_sign_file, encode_reservation, read_proof, read_signer_input,
};
