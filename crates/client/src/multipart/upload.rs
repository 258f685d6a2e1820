//! Publishes the parts of a file that its journal lacks.

use std::{
    fs::{File, Metadata},
    io,
    os::unix::fs::FileExt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use coreguard_protocol::{
    CoreIndex, Reason, SegmentTreeRoot, SigningKey, VerifiedReceipt, messages::Stage,
};
use coreguard_runtime::{Pool, TransferWindow, run_blocking, run_scoped_job};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::{
    FileError, FileJournal, FilePart, FileProgress, FileReceipt,
    cores::CorePool,
    receipt::{Extent, Header, is_built_by},
};
use crate::{
    Client, EventKind, PackageBuilder, SubmitError, SubmitEvent, SubmitOptions, Work,
    compute_file_root, read::get_file_len,
};

/// The parts in memory. At 500 Mbit/s, this many upload while the first waits for its receipt.
const MAX_ACTIVE_PART_COUNT: usize = 8;
/// Two fill the link during each other's round trips. On a slow link, the window admits only one.
const MAX_UPLOAD_COUNT: usize = 2;

/// Options of [`Client::submit_file`].
#[derive(Clone, Default)]
pub struct FileOptions {
    /// The cores to use. If it is empty, they are all that authorize the builder.
    pub cores: Vec<CoreIndex>,
    /// The options of each part. Its timeout starts when it is sent, and again whenever an earlier
    /// part advances.
    pub submit_options: SubmitOptions,
}

/// A part's receipt, after its position in the journal.
type SavedReceipt = (Extent, VerifiedReceipt);

struct Upload<'a> {
    client: &'a Client,
    path: &'a Path,
    file: Arc<File>,
    header: Header,
    key: &'a SigningKey,
    journal: &'a FileJournal,
    pool: CorePool,
    upload_permits: Arc<Semaphore>,
    window: TransferWindow,
    options: SubmitOptions,
}

impl Client {
    /// Publishes the regular file at `path`, in as many packages as its length and the builder's
    /// limits require, and calls `on_progress` after each.
    ///
    /// After a crash or an error, call it again with the same `journal`. It then publishes only the
    /// parts that have no receipt there, or have changed or expired. **A part may be certified twice**,
    /// and the result names one of its packages. The file is read twice, and must not change meanwhile.
    pub async fn submit_file(
        &self,
        path: &Path,
        key: &SigningKey,
        journal: &FileJournal,
        options: FileOptions,
        mut on_progress: impl FnMut(FileProgress),
    ) -> Result<FileReceipt, FileError> {
        let to_error = FileError::from_io(path);
        let (file, metadata) = open_regular_file(path).map_err(to_error)?;
        options.cores.iter().try_for_each(|&core| self.check_core(core))?;
        // The clock decides the roster, and which receipts of the journal have expired.
        Box::pin(self.sync_clock()).await;
        let (epoch, builder) = (self.fetch_latest_epoch().await?, key.public());
        let pool = CorePool::new(self.parameters(), epoch.roster(), builder, &options.cores)?;
        let (file_len, part_len) = (metadata.len(), pool.part_len as u32);
        let header = Header { network_id: self.network().id(), builder, file_len, part_len };
        let upload = &Upload {
            client: self,
            path,
            file: Arc::new(file),
            header,
            key,
            journal,
            pool,
            upload_permits: Arc::new(Semaphore::new(MAX_UPLOAD_COUNT)),
            window: TransferWindow::default(),
            options: options.submit_options,
        };
        let mut results = stream::iter(0..header.count_parts())
            .map(|index| upload.publish_part(index).map(move |result| (index, result)).boxed())
            .buffer_unordered(upload.pool.core_count().min(MAX_ACTIVE_PART_COUNT));
        let (mut parts, mut roots, mut completed_len) = (Vec::new(), Vec::new(), 0);
        while let Some((index, result)) = results.next().await {
            upload.check_metadata(&metadata)?;
            let ((root, (extent, receipt)), range) = (result?, header.locate_part(index));
            roots.push((index, root));
            let part = FilePart::new(receipt.guarantee().report(), extent.len);
            parts.push((index, (part, extent.offset)));
            completed_len += range.end - range.start;
            on_progress(FileProgress { completed_len, total_len: file_len });
        }
        let comparison = upload.check_contents(roots).await;
        upload.check_metadata(&metadata).and(comparison)?;
        parts.sort_unstable_by_key(|&(index, _)| index);
        let oldest_anchor = self.parameters().get_oldest_retained_anchor(self.get_current_slot());
        if let Some((index, _)) =
            parts.iter().find(|(_, (part, _))| part.anchor_slot < oldest_anchor)
        {
            return Err(FileError::ExpiredPart(*index));
        }
        let parts = parts.into_iter().map(|(_, part)| part).collect();
        Ok(FileReceipt::sign(header, parts, (journal.path(), journal.file.clone()), key))
    }
}

impl Upload<'_> {
    /// Fails if the file's length or modification time differs from that in `original`.
    fn check_metadata(&self, original: &Metadata) -> Result<(), FileError> {
        let current = self.file.metadata().map_err(FileError::from_io(self.path))?;
        if (current.len(), current.modified().ok()) != (original.len(), original.modified().ok()) {
            return Err(FileError::Modified(self.path.into()));
        }
        Ok(())
    }

    /// Reads each part again, and fails unless it still has its segments root in `roots`. A write
    /// through a memory mapping need not change the metadata.
    async fn check_contents(
        &self,
        mut roots: Vec<(usize, SegmentTreeRoot)>,
    ) -> Result<(), FileError> {
        roots.sort_unstable_by_key(|&(index, _)| index);
        let check_part = |(index, root)| async move {
            let is_unchanged = self.read_part(index).await?.0 == root;
            is_unchanged.then_some(()).ok_or_else(|| FileError::Modified(self.path.into()))
        };
        let checks = stream::iter(roots).map(|part| check_part(part).boxed());
        checks.buffer_unordered(MAX_ACTIVE_PART_COUNT).try_collect().await
    }

    /// Returns the segments root and the contents of part `index`.
    async fn read_part(&self, index: usize) -> Result<(SegmentTreeRoot, Bytes), FileError> {
        let (file, range) = (self.file.clone(), self.header.locate_part(index));
        let read = run_blocking(Pool::Long, move || {
            let mut part = vec![0; (range.end - range.start) as usize];
            file.read_exact_at(&mut part, range.start)?;
            Ok((compute_file_root(&part).expect("a part fits a package"), Bytes::from(part)))
        });
        read.await.map_err(FileError::from_io(self.path))
    }

    /// Returns the segments root of part `index` as it was read, and its receipt.
    async fn publish_part(
        &self,
        index: usize,
    ) -> Result<(SegmentTreeRoot, SavedReceipt), FileError> {
        let (root, part) = self.read_part(index).await?;
        if let Some(saved) = self.find_saved_receipt(root, part.len()).await {
            return Ok((root, saved));
        }
        let work = run_blocking(Pool::Long, || PackageBuilder::publish(part).build()).await;
        let work = &work.expect("a part fits a package");
        let submit = |core, fallback_cores| self.submit_part(work, core, fallback_cores);
        let receipt = (self.pool.run_on_core(submit).await)
            .map_err(|error| FileError::Submit { part_index: index, source: error.into() })?;
        let (journal, stored) = (self.journal.clone(), receipt.to_receipt());
        Ok((root, (run_scoped_job(Pool::Short, move || journal.append(&stored)).await?, receipt)))
    }

    async fn find_saved_receipt(
        &self,
        root: SegmentTreeRoot,
        part_len: usize,
    ) -> Option<SavedReceipt> {
        let (client, journal) = (self.client, self.journal.clone());
        let (extent, receipt) =
            run_scoped_job(Pool::Short, move || journal.find_receipt(root)).await?;
        let receipt = client.verify_receipt_signatures(receipt).await.ok()?;
        let guarantee = receipt.guarantee();
        let is_usable = get_file_len(guarantee) == Some(part_len)
            && is_built_by(guarantee.report(), self.header.builder)
            && !guarantee.is_expired(client.parameters(), client.get_current_slot());
        is_usable.then_some((extent, receipt))
    }

    /// Also returns whether a guarantor has refused the part as `RateLimited`.
    async fn submit_part(
        &self,
        work: &Work,
        core: CoreIndex,
        fallback_cores: Vec<CoreIndex>,
    ) -> (Result<VerifiedReceipt, SubmitError>, bool) {
        let permit = Mutex::new(self.upload_permits.clone().acquire_owned().await.ok());
        let transfer = self.window.add_transfer(work.extrinsics_len());
        transfer.wait_until_admitted().await;
        let is_rate_limited = Arc::new(AtomicBool::new(false));
        let (handler, flag) = (self.options.on_event.clone(), is_rate_limited.clone());
        let on_event = move |event: SubmitEvent<'_>| {
            if matches!(&event.kind, EventKind::Progress(each) if each.stage > Stage::Receiving)
                || matches!(event.kind, EventKind::Guaranteed(_))
            {
                permit.lock().take();
            }
            if let EventKind::Failed(error) = &event.kind
                && error.get_refusal().is_some_and(|refusal| refusal.reason == Reason::RateLimited)
            {
                flag.store(true, Relaxed);
            }
            if let Some(handler) = &handler {
                handler(event);
            }
        };
        let options = SubmitOptions { on_event: Some(Arc::new(on_event)), ..self.options.clone() };
        let result = (self.client)
            .submit_transfer(work, self.key, core, &fallback_cores, options, Some(&transfer))
            .await;
        (result, is_rate_limited.load(Relaxed))
    }
}

fn open_regular_file(path: &Path) -> io::Result<(File, Metadata)> {
    // Opening a named pipe would block.
    if !path.metadata()?.is_file() {
        return Err(io::Error::new(io::ErrorKind::InvalidInput, "it is not a regular file"));
    }
    let file = File::open(path)?;
    file.metadata().map(|metadata| (file, metadata))
}
