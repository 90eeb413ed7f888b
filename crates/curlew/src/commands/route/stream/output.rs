//! The standard output of a stream. A consumer that does not read it delays no route until the
//! buffer is full, and causes a warning long before that.

use std::io::{self, Write};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::anyhow;
use nix::libc::PIPE_BUF;
use tokio::sync::watch;
use tokio::task::{JoinError, JoinHandle, spawn_blocking};
use tokio::time::timeout;

use crate::output;

/// Most bytes of results that wait for the consumer: about a million lines.
const MAX_BUFFERED_BYTES: usize = 64 << 20;
/// Time without progress until the first warning, and between later ones.
const FIRST_WARNING_DELAY: Duration = Duration::from_secs(3);
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

pub struct ResultOutput {
    sender: mpsc::Sender<String>,
    buffered_bytes: watch::Sender<usize>,
    printer: JoinHandle<io::Result<()>>,
}

impl ResultOutput {
    pub fn start() -> Self {
        let (sender, receiver) = mpsc::channel();
        let buffered_bytes = watch::Sender::new(0);
        tokio::spawn(warn_while_blocked(buffered_bytes.subscribe()));
        Self {
            sender,
            buffered_bytes: buffered_bytes.clone(),
            printer: spawn_blocking(move || print_texts(receiver, &buffered_bytes)),
        }
    }

    pub fn push_text(&self, text: String) {
        if !text.is_empty() {
            (self.buffered_bytes).send_modify(|byte_count| *byte_count += text.len());
            // `wait_for_error` reports why the printer has ended.
            self.sender.send(text).ok();
        }
    }

    pub fn wait_for_capacity(&self) -> impl Future<Output = ()> + use<> {
        let mut buffered_bytes = self.buffered_bytes.subscribe();
        async move {
            let has_capacity = |byte_count: &usize| *byte_count < MAX_BUFFERED_BYTES;
            buffered_bytes.wait_for(has_capacity).await.ok();
        }
    }

    /// Cancel-safe.
    pub async fn wait_for_error(&mut self) -> anyhow::Error {
        check_printer((&mut self.printer).await).expect_err("the channel is open until `finish`")
    }

    /// Waits until all results are written.
    pub async fn finish(self) -> anyhow::Result<()> {
        drop(self.sender);
        check_printer(self.printer.await)
    }
}

/// Unlike other commands, a stream also reports a closed pipe, since lines remain unsubmitted.
fn check_printer(result: Result<io::Result<()>, JoinError>) -> anyhow::Result<()> {
    result?.map_err(|error| {
        anyhow!("cannot write results to standard output, so no further line is submitted: {error}")
    })
}

fn print_texts(
    texts: mpsc::Receiver<String>,
    buffered_bytes: &watch::Sender<usize>,
) -> io::Result<()> {
    for text in texts {
        let mut writer = output::start_json_output();
        for chunk in text.as_bytes().chunks(PIPE_BUF) {
            writer.write_all(chunk)?;
            writer.flush()?;
            buffered_bytes.send_modify(|byte_count| *byte_count -= chunk.len());
        }
    }
    Ok(())
}

async fn warn_while_blocked(mut buffered_bytes: watch::Receiver<usize>) -> Option<()> {
    let mut delay = FIRST_WARNING_DELAY;
    loop {
        let mut previous_count = *buffered_bytes.wait_for(|count| *count > 0).await.ok()?;
        let has_decreased = |count: &usize| *count < std::mem::replace(&mut previous_count, *count);
        if timeout(delay, buffered_bytes.wait_for(has_decreased))
            .await
            .is_ok()
        {
            delay = FIRST_WARNING_DELAY;
            continue;
        }
        delay = WARNING_INTERVAL;
        let warning = format!(
            "warning: standard output is not being read, and {} bytes of results are waiting; \
             at {MAX_BUFFERED_BYTES} bytes the stream stops submitting lines",
            *buffered_bytes.borrow()
        );
        // Standard error may be the same blocked pipe.
        spawn_blocking(|| output::print_notice(warning))
            .await
            .ok()?;
    }
}
