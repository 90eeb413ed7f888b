//! Runs the target of `curlew_harness::fuzz` that has the name of this binary.

use std::alloc::System;
use std::path::Path;
use std::sync::LazyLock;

use curlew_harness::fuzz::{Target, find_target};

/// libFuzzer sees allocations only through a sanitizer, so the allocator enforces this limit.
const MAX_HEAP_BYTES: usize = 128 << 20;

#[global_allocator]
static ALLOCATOR: cap::Cap<System> = cap::Cap::new(System, MAX_HEAP_BYTES);
static TARGET: LazyLock<&Target> = LazyLock::new(|| find_target(env!("CARGO_BIN_NAME")).unwrap());

libfuzzer_sys::fuzz_target!(
    init: {
        let corpus_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus");
        TARGET.write_seeds(&corpus_directory.join(TARGET.name)).unwrap();
    },
    |input: &[u8]| {
        TARGET.run_input(input);
    }
);
