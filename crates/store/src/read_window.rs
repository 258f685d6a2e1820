//! Serves the small, ascending reads of a scan from fewer and longer ones.

use std::cell::RefCell;

use bytes::Bytes;

use crate::Error;
use crate::directory::NamedFile;

/// [`NamedFile::read`] or [`NamedFile::read_direct`].
type ReadMethod = fn(&NamedFile, u64, usize) -> Result<Bytes, Error>;

pub struct ReadWindow<'a> {
    file: &'a NamedFile,
    read_method: ReadMethod,
    min_read_len: usize,
    /// An offset, and the bytes that start there.
    content: RefCell<(u64, Bytes)>,
}

impl<'a> ReadWindow<'a> {
    pub fn new(file: &'a NamedFile, read_method: ReadMethod, min_read_len: usize) -> Self {
        Self { file, read_method, min_read_len, content: RefCell::default() }
    }

    /// As [`NamedFile::read`]. An unreadable block outside the requested range is no error.
    pub fn read(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        let (start, data) = &mut *self.content.borrow_mut();
        let is_inside = (*start..*start + data.len() as u64).contains(&offset);
        *data = if is_inside { data.slice((offset - *start) as usize..) } else { Bytes::new() };
        *start = offset;
        if data.len() < len {
            let read = |len| (self.read_method)(self.file, offset + data.len() as u64, len);
            let missing_len = len - data.len();
            let next = read(missing_len.max(self.min_read_len)).or_else(|_| read(missing_len))?;
            *data = if data.is_empty() { next } else { [&data[..], &next].concat().into() };
        }
        Ok(data.slice(..len.min(data.len())))
    }
}
