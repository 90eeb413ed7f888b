//! Parses the lines of a stream.

use std::io::{self, BufRead, Read};

use anyhow::anyhow;
use curlew_client::PlannedChange;
use tokio::sync::mpsc;

use super::arrivals::{Arrival, DatedInput};
use crate::exit::Failure;

const MAX_LINE_BYTES: usize = 64 << 10;

/// A line's number, from 1, and its contents.
pub type Line<T> = (u64, anyhow::Result<T>);

/// Sends each line of standard input that is not blank, until its end.
pub fn read_lines(
    mut input: DatedInput,
    origin: &str,
    sender: &mpsc::Sender<(Line<PlannedChange>, Arrival)>,
) -> io::Result<()> {
    let mut bytes = Vec::new();
    for number in 1.. {
        bytes.clear();
        if (&mut input)
            .take(MAX_LINE_BYTES as u64)
            .read_until(b'\n', &mut bytes)?
            == 0
        {
            break;
        }
        let parsed = if bytes.len() == MAX_LINE_BYTES && !bytes.ends_with(b"\n") {
            input.skip_until(b'\n')?;
            Err(anyhow!("the line is longer than {MAX_LINE_BYTES} bytes"))
        } else if bytes.trim_ascii().is_empty() {
            continue;
        } else {
            curlew_import::parse_route_line(&bytes, origin)
        };
        let arrival = (input.get_arrival().cloned()).expect("the input ends with a line ending");
        let change = match parsed {
            Ok((prefix, route)) => Ok(PlannedChange {
                issued_at: arrival.issued_at,
                latest_issued_at: arrival.latest_issued_at,
                ..PlannedChange::new(prefix, route, None)
            }),
            Err(error) => Err(Failure::InvalidInput.with_message(error)),
        };
        if sender.blocking_send(((number, change), arrival)).is_err() {
            break;
        }
    }
    Ok(())
}
