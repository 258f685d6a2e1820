//! Saves the cursor of `follow` only behind the lines that have left the pipe of standard output.
//! The kernel discards the others when the reader exits.

use std::{collections::VecDeque, io, thread, time::Duration};

use anyhow::{Context, Result};
use rustix::{
    fs::{FileType, fstat},
    io::ioctl_fionread,
};

use crate::cursor_file::CursorFile;

/// The kernel has no event for a pipe that was drained.
pub const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A parent often reads the output only after it has sent SIGTERM. It gets a second for that.
const FINAL_POLL_COUNT: usize = 20;

/// A cursor file, and the cursors that wait for the reader of standard output.
pub struct Delivery {
    file: CursorFile,
    is_pipe: bool,
    written_len: u64,
    /// Each cursor with the length of the output that precedes it.
    pending: VecDeque<(u64, String)>,
}

impl Delivery {
    pub fn new(file: CursorFile) -> Result<Self> {
        let is_pipe = FileType::from_raw_mode(fstat(io::stdout())?.st_mode) == FileType::Fifo;
        Ok(Self { file, is_pipe, written_len: 0, pending: VecDeque::new() })
    }

    /// Adds the `cursor` that follows `line_len` more bytes of output.
    pub fn add_cursor(&mut self, line_len: usize, cursor: String) -> Result<()> {
        self.written_len += line_len as u64;
        if line_len == 0 {
            self.pending.pop_back();
        }
        self.pending.push_back((self.written_len, cursor));
        self.save_delivered()
    }

    /// Saves the last cursor whose lines have all been read.
    pub fn save_delivered(&mut self) -> Result<()> {
        let unread_len = if self.is_pipe { ioctl_fionread(io::stdout())? } else { 0 };
        let read_len = self.written_len.saturating_sub(unread_len);
        let delivered_count = self.pending.partition_point(|(len, _)| *len <= read_len);
        match self.pending.drain(..delivered_count).next_back() {
            Some((_, cursor)) => self.file.save(&cursor).context("cannot write --cursor"),
            None => Ok(()),
        }
    }

    /// Gives the reader a short time for the remaining lines, and saves its position.
    pub fn finish(mut self) -> Result<()> {
        for _ in 0..FINAL_POLL_COUNT {
            if self.pending.is_empty() {
                break;
            }
            thread::sleep(POLL_INTERVAL);
            self.save_delivered()?;
        }
        Ok(())
    }
}
