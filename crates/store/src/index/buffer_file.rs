//! The content of a run that the disk has refused.

use std::io;

use parking_lot::RwLock;

use crate::File;

/// A [`File`] in memory, which is never durable.
#[derive(Default)]
pub struct BufferFile(RwLock<Vec<u8>>);

impl File for BufferFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        io::Read::read(&mut self.0.read().get(offset as usize..).unwrap_or_default(), buffer)
    }

    fn write_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        let mut content = self.0.write();
        let mut cursor = io::Cursor::new(&mut *content);
        cursor.set_position(offset);
        io::Write::write_all(&mut cursor, data)
    }

    fn get_len(&self) -> io::Result<u64> {
        Ok(self.0.read().len() as u64)
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.0.write().resize(len as usize, 0);
        Ok(())
    }

    /// Releases the spare capacity.
    fn sync(&self) -> io::Result<()> {
        self.0.write().shrink_to_fit();
        Ok(())
    }
}
