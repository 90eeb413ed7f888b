//! Route files.

use std::io::Read;

use anyhow::Result;
use curlew_import::{ImportOptions, read_routes};
use curlew_table::{Prefix, Route};

pub fn build_seeds() -> Result<Vec<Vec<u8>>> {
    let mut files = curlew_test_samples::build_sample_files();
    let mut compressed = Vec::new();
    flate2::read::GzEncoder::new(&files[0][..], Default::default()).read_to_end(&mut compressed)?;
    files.extend([compressed, b"10.0.0.0/8\n2001:db8::/32\n".into()]);
    Ok(files)
}

pub fn check_file(input: &[u8]) -> Result<()> {
    let address = [192, 0, 2, 1].into();
    let read_file = |peer, default_route| {
        read_routes(
            input,
            &ImportOptions {
                peer,
                default_route,
            },
        )
    };
    let file = read_file(None, None)
        .or_else(|error| read_file(Some(address), None).or(Err(error)))
        .or_else(|error| read_file(None, Route::new(&[address], 0).ok()).or(Err(error)))?;
    assert!(file.routes.is_sorted_by(|left, right| left.0 < right.0));
    for (prefix, _) in file.routes {
        assert_eq!(prefix.to_string().parse::<Prefix>().unwrap(), prefix);
    }
    Ok(())
}
