//! Tests of all readers, on generated files.

mod dumps;
mod mrt;
mod sessions;
mod text;

use super::*;

/// Formats each route as `prefix next_hop|next_hop metric`, or `prefix withdrawn`.
fn format_routes(file: &RouteFile) -> Vec<String> {
    let format_route = |(prefix, route): &(Prefix, Option<Route>)| match route {
        None => format!("{prefix} withdrawn"),
        Some(route) => {
            let next_hops: Vec<_> = route
                .get_next_hops()
                .iter()
                .map(IpAddr::to_string)
                .collect();
            format!("{prefix} {} {}", next_hops.join("|"), route.get_metric())
        }
    };
    file.routes.iter().map(format_route).collect()
}

fn read_contents(contents: impl AsRef<[u8]>, peer: Option<&str>) -> Result<RouteFile> {
    let options = ImportOptions {
        peer: peer.map(|peer| peer.parse().unwrap()),
        default_route: None,
    };
    read_routes(contents.as_ref(), &options)
}

#[track_caller]
fn assert_routes(contents: impl AsRef<[u8]>, expected: &[&str]) -> RouteFile {
    let file = read_contents(contents, None).unwrap();
    assert_eq!(format_routes(&file), expected);
    file
}

#[track_caller]
fn assert_error(contents: impl AsRef<[u8]>, expected_parts: &[&str]) {
    let message = format!("{:#}", read_contents(contents, None).unwrap_err());
    assert!(message.len() < 500, "message has {} bytes", message.len());
    for part in expected_parts {
        assert!(message.contains(part), "{message:?} lacks {part:?}");
    }
}

#[test]
fn report_progress_and_name_path() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "10.0.0.0/8\n").unwrap();
    let last_progress = std::cell::Cell::new((0, 0));
    let error = read_route_file(file.path(), &ImportOptions::default(), &|offset, size| {
        last_progress.set((offset, size))
    })
    .unwrap_err();
    assert_eq!(last_progress.get(), (11, 11));
    assert!(
        error
            .to_string()
            .starts_with(&format!("{}: line 1: ", file.path().display())),
        "{error}"
    );
}

#[test]
fn read_every_format_from_input_with_short_reads() {
    struct SingleByteReader<'a>(&'a [u8]);

    impl Read for SingleByteReader<'_> {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            (&mut self.0).take(1).read(buffer)
        }
    }

    for contents in curlew_test_samples::build_sample_files() {
        let file = read_routes(SingleByteReader(&contents), &ImportOptions::default()).unwrap();
        assert_eq!(file.routes, read_contents(&contents, None).unwrap().routes);
    }
}
