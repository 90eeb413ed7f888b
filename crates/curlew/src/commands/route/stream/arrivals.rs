//! Reads standard input ahead of the parser, and dates each read.

use std::io::{self, BufRead, Cursor, IsTerminal, Read};
use std::os::fd::AsFd;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use curlew_client::{QueueLock, Writer};
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// Most bytes that wait for the parser: about a million lines. Beyond that, the producer blocks.
const MAX_BUFFERED_BYTES: usize = 64 << 20;
/// Exceeds the capacity of a pipe, so a shorter read has emptied the input.
const MAX_READ_BYTES: usize = 2 << 20;
/// Interval between the checks of an empty input.
const POLL_INTERVAL_MS: u8 = 20;
/// A shorter delay between two checks may come from the scheduler, and is ignored.
const MAX_READ_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct Arrival {
    /// When the bytes were read. A pipe has no timestamps, so after a late read it is when the input
    /// was last seen empty. With any later time, a line could silently outrank a later command.
    pub issued_at: Instant,
    /// When a late read ended.
    pub latest_issued_at: Option<Instant>,
    _queue_lock: QueueLock,
}

/// Keeps `SIGCONT` pending until the reader takes it. It must precede the start of any thread.
pub fn block_resume_signal() -> nix::Result<()> {
    SigSet::from(Signal::SIGCONT).thread_block()
}

/// The result of one read.
struct Chunk {
    bytes: Cursor<Vec<u8>>,
    arrival: Arrival,
    _buffer_space: OwnedSemaphorePermit,
}

pub struct DatedInput {
    chunks: mpsc::Receiver<io::Result<Chunk>>,
    current: Option<Chunk>,
}

impl DatedInput {
    /// The input counts as empty at `started_at`.
    pub fn start(writer: Arc<Writer>, started_at: Instant) -> Self {
        let (sender, chunks) = mpsc::channel();
        std::thread::spawn(move || {
            if let Err(error) = read_chunks(&writer, started_at, &sender) {
                sender.send(Err(error)).ok();
            }
        });
        Self {
            chunks,
            current: None,
        }
    }

    /// Returns the arrival of the last byte that was consumed, until the end of the input.
    pub fn get_arrival(&self) -> Option<&Arrival> {
        self.current.as_ref().map(|chunk| &chunk.arrival)
    }
}

impl Chunk {
    fn is_consumed(&self) -> bool {
        self.bytes.position() == self.bytes.get_ref().len() as u64
    }
}

impl BufRead for DatedInput {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.current.as_ref().is_none_or(Chunk::is_consumed) {
            // No command may wait for the lock of a consumed chunk while the input is idle.
            self.current = None;
            self.current = self.chunks.recv().ok().transpose()?;
        }
        (self.current.as_mut()).map_or(Ok(&[]), |chunk| chunk.bytes.fill_buf())
    }

    fn consume(&mut self, byte_count: usize) {
        if let Some(chunk) = &mut self.current {
            chunk.bytes.consume(byte_count);
        }
    }
}

impl Read for DatedInput {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.fill_buf()?.read(buffer)?;
        self.consume(byte_count);
        Ok(byte_count)
    }
}

fn read_chunks(
    writer: &Writer,
    mut empty_at: Instant,
    sender: &mpsc::Sender<io::Result<Chunk>>,
) -> io::Result<()> {
    let (mut input, mut buffer) = (io::stdin().lock(), vec![0; MAX_READ_BYTES]);
    let space = Arc::new(Semaphore::new(MAX_BUFFERED_BYTES));
    let resume_signals = SignalFd::with_flags(&Signal::SIGCONT.into(), SfdFlags::SFD_NONBLOCK)?;
    let (mut issued_at, mut is_late, is_terminal) = (empty_at, false, input.is_terminal());
    let check_delay = |empty_at: Instant| -> io::Result<bool> {
        Ok(resume_signals.read_signal()?.is_some() || empty_at.elapsed() > MAX_READ_DELAY)
    };
    loop {
        let (polled_at, timeout_ms) = (Instant::now(), if is_late { 0 } else { POLL_INTERVAL_MS });
        match poll(
            &mut [PollFd::new(input.as_fd(), PollFlags::POLLIN)],
            timeout_ms,
        ) {
            Ok(0) => {
                empty_at = polled_at + Duration::from_millis(timeout_ms.into());
                is_late = check_delay(empty_at)?;
                continue;
            }
            Err(Errno::EINTR) => continue,
            result => result?,
        };
        let (started_at, byte_count) = (Instant::now(), input.read(&mut buffer)?);
        let read_at = Instant::now();
        is_late |= check_delay(empty_at)?;
        issued_at = issued_at.max(if is_late { empty_at } else { read_at });
        let arrival = Arrival {
            issued_at,
            // Only a file fills the buffer, and its bytes are older than the stream.
            latest_issued_at: (is_late && byte_count < buffer.len()).then_some(read_at),
            _queue_lock: writer.lock_queue(),
        };
        // A terminal returns one line per read.
        let has_more = byte_count == buffer.len()
            || is_terminal
                && poll(&mut [PollFd::new(input.as_fd(), PollFlags::POLLIN)], 0_u8) != Ok(0);
        if !has_more {
            (empty_at, is_late) = (started_at, false);
        }
        // The last line needs no line ending.
        let bytes = if byte_count == 0 {
            b"\n"
        } else {
            &buffer[..byte_count]
        };
        let permit =
            Arc::clone(&space).acquire_many_owned((bytes.len() + size_of::<Chunk>()) as u32);
        let chunk = Chunk {
            bytes: Cursor::new(bytes.to_vec()),
            arrival,
            _buffer_space: futures::executor::block_on(permit).map_err(io::Error::other)?,
        };
        if sender.send(Ok(chunk)).is_err() || byte_count == 0 {
            return Ok(());
        }
    }
}
