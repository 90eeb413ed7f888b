//! Generates the gRPC code and the reflection descriptors from `proto/curlew/v1/*.proto`.

use std::{env, error::Error, fs, path::PathBuf};

use protox::prost::Message;

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=proto");
    let mut proto_files = Vec::new();
    for entry in fs::read_dir("proto/curlew/v1")? {
        proto_files.push(entry?.path());
    }
    proto_files.retain(|path| {
        path.extension()
            .is_some_and(|extension| extension == "proto")
    });
    proto_files.sort();

    let descriptors = protox::compile(proto_files, ["proto"])?;
    let output_directory = PathBuf::from(env::var("OUT_DIR")?);
    fs::write(
        output_directory.join("descriptors.bin"),
        descriptors.encode_to_vec(),
    )?;
    tonic_prost_build::configure()
        .bytes(".")
        .codec_path("crate::transport::SmallBufferCodec")
        .compile_fds(descriptors)?;
    Ok(())
}
