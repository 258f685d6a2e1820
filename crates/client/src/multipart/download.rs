//! Reads a range of a file by its receipt, a few parts at a time.

use std::{
    io::Write,
    ops::{Range, RangeBounds},
    panic::resume_unwind,
    path::Path,
};

use bytes::Bytes;
use coreguard_runtime::{Pool, run_blocking};
use futures::{StreamExt, stream};
use tokio_util::task::AbortOnDropHandle;

use super::{FileError, FileProgress, FileReceipt};
use crate::{Client, Error, Source, files::AtomicFile, read::resolve_range};

/// The link stays busy while the others of these are requested, verified or written.
const MAX_ACTIVE_PART_COUNT: usize = 4;

impl Client {
    /// Writes the bytes in `range` of the file of `receipt` to `path`, which appears complete or not
    /// at all, and returns their number. Only the segments of that range are fetched.
    pub async fn download_file(
        &self,
        receipt: &FileReceipt,
        range: impl RangeBounds<u64>,
        source: Source,
        path: &Path,
        on_progress: impl FnMut(FileProgress),
    ) -> Result<u64, FileError> {
        let to_error = FileError::from_io(path);
        let output = AtomicFile::create(path).map_err(to_error)?;
        let writer = output.open_writer().map_err(to_error)?;
        let len = match self.copy_file(receipt, range, source, writer, on_progress).await {
            Err(FileError::Output(error)) => Err(to_error(error)),
            result => result,
        }?;
        // The long sync does not own `output`, so a cancellation during it still removes that file.
        let writer = output.open_writer().map_err(to_error)?;
        run_blocking(Pool::Short, move || writer.sync_data()).await.map_err(to_error)?;
        run_blocking(Pool::Short, || output.commit()).await.map_err(to_error)?;
        Ok(len)
    }

    /// As [`Self::download_file`], to a `writer` that may block. Every byte is verified before it is
    /// written, so after an error `writer` has a correct prefix of the range.
    pub async fn copy_file(
        &self,
        receipt: &FileReceipt,
        range: impl RangeBounds<u64>,
        source: Source,
        mut writer: impl Write + Send + 'static,
        mut on_progress: impl FnMut(FileProgress),
    ) -> Result<u64, FileError> {
        let Range { start, end } = resolve_range(range, receipt.file_len())?;
        let find_part = |offset: u64| {
            ((offset / u64::from(receipt.header.part_len)) as usize).min(receipt.parts().len() - 1)
        };
        // An empty range still verifies the receipt of one part.
        let indices = find_part(start)..=find_part(end.saturating_sub(1).max(start));
        // As tasks, the fetches continue during a write.
        let spawn_fetch = |index| {
            let part = receipt.header.locate_part(index);
            let range = start.saturating_sub(part.start)..end.min(part.end) - part.start;
            let fetch = self.clone().fetch_part(receipt.clone(), index, range, source);
            AbortOnDropHandle::new(tokio::spawn(fetch))
        };
        let mut results = stream::iter(indices).map(spawn_fetch).buffered(MAX_ACTIVE_PART_COUNT);
        let mut progress = FileProgress { completed_len: 0, total_len: end - start };
        while let Some(result) = results.next().await {
            let data = result.unwrap_or_else(|error| resume_unwind(error.into_panic()))?;
            progress.completed_len += data.len() as u64;
            let write =
                move || writer.write_all(&data).and_then(|()| writer.flush()).map(|()| writer);
            writer = run_blocking(Pool::Short, write).await.map_err(FileError::Output)?;
            on_progress(progress);
        }
        Ok(progress.total_len)
    }

    async fn fetch_part(
        self,
        receipt: FileReceipt,
        part_index: usize,
        range: Range<u64>,
        source: Source,
    ) -> Result<Bytes, FileError> {
        let receipt = run_blocking(Pool::Short, move || receipt.read_part(part_index)).await?;
        let fetch = async {
            let receipt = self.verify_receipt_signatures(receipt).await?;
            self.fetch_file_range(receipt.guarantee(), range, source).await
        };
        fetch.await.map_err(|error| match error {
            Error::Receipt(source) => FileError::PartReceipt { part_index, source },
            error => FileError::Fetch { part_index, source: error.into() },
        })
    }
}
