//! Readers of route files: MRT, `bgpdump -m` output, CSV and JSON, each optionally compressed.

mod add_path;
pub mod bgp;
mod bgpdump;
mod collector;
mod csv;
mod dumps;
mod export;
mod json;
mod lines;
mod mrt;
mod parse_ahead;
mod route_list;
#[cfg(test)]
mod tests;
pub mod update;

use std::fmt;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::net::IpAddr;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, bail, ensure};
use curlew_table::{Prefix, Route};
use encoding_rs_io::DecodeReaderBytesBuilder;

pub use self::export::{EXPORT_HEADER, ExportFilter, Omissions};
pub use self::json::parse_route_line;
use self::lines::Lines;

/// Leading bytes that select the format.
const HEAD_BYTES: usize = 64 << 10;
/// Distinct prefixes in a file, which bounds the memory that a compressed file can demand.
const MAX_PREFIX_COUNT: usize = 32_000_000;
/// Distinct peers in a file: the capacity of an MRT peer index table.
const MAX_PEER_COUNT: usize = 65_535;
/// Characters of an invalid value that an error message repeats.
const MAX_QUOTED_CHARACTERS: usize = 80;

#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    /// The BGP peer whose routes are read. Required if the file has several.
    pub peer: Option<IpAddr>,
    /// Next hops and metric for CSV rows that have no next hop.
    pub default_route: Option<Route>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileFormat {
    Mrt,
    Bgpdump,
    Csv,
    Json,
}

impl fmt::Display for FileFormat {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Mrt => "mrt",
            Self::Bgpdump => "bgpdump",
            Self::Csv => "csv",
            Self::Json => "json",
        })
    }
}

pub type RouteRows = Vec<(Prefix, Option<Route>)>;

#[derive(Clone, Debug)]
pub struct RouteFile {
    /// The final state of each prefix, sorted. `None` is a withdrawal.
    pub routes: RouteRows,
    /// If the rows name their origins, they are here instead of in `routes`.
    pub origins: Vec<(String, RouteRows)>,
    /// The other prefixes that the file lists, without a possible next hop. Sorted.
    pub skipped_prefixes: Vec<Prefix>,
    pub format: FileFormat,
    /// Announcements and withdrawals read, of the selected peer only.
    pub row_count: u64,
    /// Records that hold no unicast route, and table entries without a possible next hop.
    pub skipped_count: u64,
    /// For each reason why announced routes are not in `routes`, a sentence with their number.
    pub warnings: Vec<String>,
    pub omissions: Omissions,
}

impl RouteFile {
    pub fn contains_prefix(&self, prefix: &Prefix) -> bool {
        let mut lists = (self.origins.iter().map(|(_, rows)| rows)).chain([&self.routes]);
        lists.any(|rows| rows.binary_search_by_key(prefix, |row| row.0).is_ok())
    }

    /// Returns one file for each origin that it writes. `target` is the option `--origin`, which selects
    /// one of the file's origins, or takes the rows of its only one. No row moves into `default`.
    pub fn split_origins(mut self, target: Option<&str>) -> Result<Vec<(Option<String>, Self)>> {
        let mut origins = std::mem::take(&mut self.origins);
        if origins.is_empty() {
            return Ok(vec![(target.map(String::from), self)]);
        }
        if let Some(target) = target {
            let names = Vec::from_iter(origins.iter().map(|(name, _)| quote_value(name)));
            match &mut origins[..] {
                [(name, _)] if target != "default" => *name = target.into(),
                _ => origins.retain(|(name, _)| name == target),
            }
            ensure!(
                !origins.is_empty(),
                "--origin is {target:?}, but the file has only routes of {}",
                names.join(", ")
            );
        }
        let build_file = |(name, routes): (String, RouteRows)| {
            let file = Self {
                row_count: routes.len() as u64,
                routes,
                ..self.clone()
            };
            (Some(name), file)
        };
        Ok(origins.into_iter().map(build_file).collect())
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{}: {cause:#}", path.display())]
pub struct ImportError {
    path: PathBuf,
    cause: anyhow::Error,
}

/// Reads and checks the whole file at `path`, whose contents select the format.
/// The path `-` is standard input. `progress` receives the number of bytes read and the file size.
pub fn read_route_file(
    path: &Path,
    options: &ImportOptions,
    progress: &dyn Fn(u64, u64),
) -> Result<RouteFile, ImportError> {
    let read_file = || {
        let file = if path == Path::new("-") {
            io::stdin().as_fd().try_clone_to_owned()?.into()
        } else {
            File::open(path)?
        };
        let file_size = file.metadata()?.len();
        read_routes(
            ProgressReader {
                file,
                offset: 0,
                file_size,
                progress,
            },
            options,
        )
    };
    read_file().map_err(|cause| ImportError {
        path: path.to_owned(),
        cause,
    })
}

/// Like [`read_route_file`], for any `input`.
pub fn read_routes(mut input: impl Read, options: &ImportOptions) -> Result<RouteFile> {
    let raw_head = read_head(&mut input)?;
    let input = raw_head.as_slice().chain(input);
    let input: Box<dyn Read> = match raw_head[..] {
        [0x1f, 0x8b, ..] => Box::new(Decompressor(
            "gzip",
            flate2::read::MultiGzDecoder::new(input),
        )),
        // An MRT timestamp of April 2005 also starts with "BZh", but is followed by a zero byte.
        [b'B', b'Z', b'h', _, 1..=255, ..] => Box::new(Decompressor(
            "bzip2",
            bzip2::read::MultiBzDecoder::new(input),
        )),
        [0xff, 0xfe, 0, 0, ..] | [0, 0, 0xfe, 0xff, ..] => {
            bail!("the encoding is UTF-32, expected UTF-8 or UTF-16")
        }
        _ => Box::new(input),
    };
    // Without a byte order mark, the bytes pass unchanged.
    let mut input = DecodeReaderBytesBuilder::new().build(input);
    let head = &read_head(&mut input)?[..];
    let format = detect_format(head)?;
    if let (Some(peer), FileFormat::Csv | FileFormat::Json) = (options.peer, format) {
        bail!("--peer is {peer}, but a {format} file has no BGP peers");
    }
    if options.default_route.is_some() && format != FileFormat::Csv {
        bail!("--next-hop applies to CSV files and prefix lists, but the format is {format}");
    }
    let input = BufReader::with_capacity(HEAD_BYTES, head.chain(input));
    match format {
        FileFormat::Mrt => mrt::read_records(input, options.peer),
        FileFormat::Bgpdump => bgpdump::read_lines(input, options.peer),
        FileFormat::Csv => csv::read_rows(input, options.default_route.as_ref()),
        FileFormat::Json => json::read_document(head, input),
    }
}

fn read_head(input: impl Read) -> io::Result<Vec<u8>> {
    let mut head = Vec::new();
    input.take(HEAD_BYTES as u64).read_to_end(&mut head)?;
    Ok(head)
}

fn detect_format(head: &[u8]) -> Result<FileFormat> {
    match head {
        [_, 0, _, 0, 1..=255, 0, ..] | [0, _, 0, _, 0, b' '..=255, 0, ..] => {
            bail!("the encoding seems to be UTF-16 without a byte order mark: save it as UTF-8")
        }
        [b'P', b'K', 3, 4, 1..=255, ..] => {
            bail!("the file is a ZIP archive or a spreadsheet: extract it or save it as CSV")
        }
        [0xfd, b'7', b'z', b'X', ..] | [0x28, 0xb5, 0x2f, 0xfd, ..] => {
            bail!("the compression is xz or zstd, expected gzip, bzip2 or none")
        }
        // The high byte of every MRT type is zero.
        [_, _, _, _, 0, ..] => return Ok(FileFormat::Mrt),
        _ => {}
    }
    ensure!(
        head.len() == HEAD_BYTES || !head.trim_ascii().is_empty(),
        "the file is empty"
    );
    let first_line = Lines::new(head).flatten().find(|line| !line.is_comment());
    Ok(match first_line.as_ref().map(|line| line.text.trim()) {
        Some(text) if text.starts_with(['{', '[']) => FileFormat::Json,
        Some(text) if bgpdump::has_record_type(text) => FileFormat::Bgpdump,
        _ => FileFormat::Csv,
    })
}

fn check_prefix_count(prefix_count: usize) -> Result<()> {
    ensure!(
        prefix_count <= MAX_PREFIX_COUNT,
        "the file has more than {MAX_PREFIX_COUNT} prefixes"
    );
    Ok(())
}

fn check_peer_count(peer_count: usize) -> Result<()> {
    ensure!(
        peer_count <= MAX_PEER_COUNT,
        "the file has more than {MAX_PEER_COUNT} BGP peers"
    );
    Ok(())
}

/// Quotes a bounded part of `text` for an error message, with control characters escaped.
fn quote_value(text: &str) -> String {
    match text.char_indices().nth(MAX_QUOTED_CHARACTERS) {
        Some((end, _)) => format!("{:?}...", &text[..end]),
        None => format!("{text:?}"),
    }
}

/// Parses the field `name`. The error states its value and what was `expected`.
fn parse_field<T: std::str::FromStr>(name: &str, text: &str, expected: &str) -> Result<T> {
    text.parse()
        .map_err(|_| anyhow!("{name} is {}, expected {expected}", quote_value(text)))
}

fn parse_address(name: &str, text: &str) -> Result<IpAddr> {
    parse_field(name, text, "an IPv4 or IPv6 address")
}

fn parse_integer(name: &str, text: &str) -> Result<u32> {
    parse_field(name, text, "an integer from 0 to 4294967295")
}

fn parse_metric(text: &str) -> Result<u32> {
    // pandas writes `10.0` in a column that has empty cells. Three zeros could be a thousands group.
    match text.split_once('.') {
        Some((integer, "0" | "00")) if !integer.is_empty() => parse_integer("metric", integer),
        _ => parse_integer("metric", text),
    }
}

/// Names the compression format in a decoder's errors.
struct Decompressor<R>(&'static str, R);

impl<R: Read> Read for Decompressor<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Self(name, decoder) = self;
        decoder.read(buffer).map_err(|error| {
            io::Error::new(
                error.kind(),
                format!("the {name} data is truncated or corrupt: {error}"),
            )
        })
    }
}

struct ProgressReader<'a> {
    file: File,
    offset: u64,
    file_size: u64,
    progress: &'a dyn Fn(u64, u64),
}

impl Read for ProgressReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.file.read(buffer)?;
        self.offset += length as u64;
        // The size of a pipe is 0.
        (self.progress)(self.offset, self.file_size.max(self.offset));
        Ok(length)
    }
}
