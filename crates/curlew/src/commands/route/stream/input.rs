//! Reads the lines of a stream, and notes when each was issued.

use std::io::{self, BufRead, Read};

use anyhow::anyhow;
use curlew_client::{PlannedChange, QueueLock, Writer};
use tokio::sync::mpsc;

use crate::exit::Failure;

const MAX_LINE_BYTES: usize = 64 << 10;

/// A line's number, from 1, and its contents.
pub type Line<T> = (u64, anyhow::Result<T>);

/// Sends each line of standard input that is not blank, until its end.
pub fn read_lines(
    writer: &Writer,
    sender: &mpsc::Sender<(Line<PlannedChange>, QueueLock)>,
) -> io::Result<()> {
    let (mut input, mut bytes) = (io::stdin().lock(), Vec::new());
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
            curlew_import::parse_route_line(&bytes)
        };
        let change = match parsed {
            Ok((prefix, route)) => Ok(PlannedChange::new(prefix, route, None)),
            Err(error) => Err(Failure::InvalidInput.with_message(error)),
        };
        if sender
            .blocking_send(((number, change), writer.lock_queue()))
            .is_err()
        {
            break;
        }
    }
    Ok(())
}
