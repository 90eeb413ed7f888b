//! Parses lines on other threads, ahead of the reader that takes them in their order.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::Scope;

use anyhow::Result;

use super::lines::Line;

/// More would wait for the thread that splits the input into lines.
const THREAD_COUNT: usize = 4;
/// A chunk ends with the line that reaches this size. A shorter input starts no thread.
const CHUNK_BYTES: usize = 128 << 10;
/// Counts toward `CHUNK_BYTES` for each line.
const LINE_OVERHEAD_BYTES: usize = 32;

/// Each line, with its result if a thread has parsed it.
type Chunk<T> = Vec<(Result<Line>, Option<T>)>;

fn read_chunk<T>(lines: impl Iterator<Item = Result<Line>>) -> (Chunk<T>, bool) {
    let (mut chunk, mut byte_count) = (Vec::new(), 0);
    for line in lines {
        let length = line.as_ref().ok().map(|line| line.text.len());
        chunk.push((line, None));
        let Some(length) = length else { break };
        byte_count += length + LINE_OVERHEAD_BYTES;
        if byte_count >= CHUNK_BYTES {
            return (chunk, false);
        }
    }
    (chunk, true)
}

/// Yields `lines` up to their first error. The caller must parse those that have no result.
pub(super) fn parse_ahead<'scope, T: Send + 'scope, P>(
    scope: &'scope Scope<'scope, '_>,
    mut lines: impl Iterator<Item = Result<Line>>,
    build_parser: impl Fn() -> P,
) -> impl Iterator<Item = (Result<Line>, Option<T>)>
where
    P: FnMut(&Line) -> Option<T> + Send + 'scope,
{
    let start_thread = move || {
        let ((sender, inputs), (outputs, receiver)) = (channel::<Chunk<T>>(), channel());
        let mut parse_line = build_parser();
        scope.spawn(move || {
            for mut chunk in inputs {
                for (line, result) in &mut chunk {
                    *result = line.as_ref().ok().and_then(&mut parse_line);
                }
                outputs.send(chunk).ok();
            }
        });
        (sender, receiver)
    };
    let mut threads = Vec::<(Sender<Chunk<T>>, Receiver<Chunk<T>>)>::new();
    let (mut running_indexes, mut chunk_count, mut last_chunk) = (VecDeque::new(), 0, None);
    let take_chunk = move || {
        while last_chunk.is_none() && running_indexes.len() < 2 * THREAD_COUNT {
            let (chunk, is_last) = read_chunk(&mut lines);
            if is_last {
                last_chunk = Some(Some(chunk));
                break;
            }
            let index = chunk_count % THREAD_COUNT;
            if index == threads.len() {
                threads.push(start_thread());
            }
            threads[index].0.send(chunk).ok();
            running_indexes.push_back(index);
            chunk_count += 1;
        }
        match running_indexes.pop_front() {
            // If the thread has panicked, so does its scope.
            Some(index) => threads[index].1.recv().ok(),
            None => last_chunk.as_mut()?.take(),
        }
    };
    std::iter::from_fn(take_chunk).flatten()
}
