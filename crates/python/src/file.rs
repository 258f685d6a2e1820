//! Files of any size. `client.py` documents the calls.

use std::{
    fs::File,
    io,
    ops::Bound,
    path::{Path, PathBuf},
};

use coreguard_client::{
    Client, FileError, FileJournal, FileOptions, FileProgress, FileReceipt, Source, files,
};
use coreguard_protocol::{ChainView, Parameters, SigningKey};
use coreguard_runtime::{Pool, run_blocking, run_scoped_job};
use pyo3::prelude::*;

use crate::{
    call::EventSender,
    errors::{Exception, Result},
    network::Network,
    values::Value,
};

/// The file, its receipt and the journal.
pub type UploadPaths = (PathBuf, PathBuf, PathBuf);

pub async fn submit_file(
    client: Client,
    (path, receipt_path, journal_path): UploadPaths,
    key: SigningKey,
    options: FileOptions,
    events: EventSender,
) -> Result<Value> {
    let (input_path, output_path) = (path.clone(), receipt_path.clone());
    let open_journal = move || -> Result<FileJournal> {
        check_output(&output_path, &[&input_path, &journal_path])?;
        check_output(&journal_path, &[&input_path])?;
        Ok(FileJournal::open(journal_path)?)
    };
    let journal = run_scoped_job(Pool::Short, open_journal).await?;
    let on_progress = |progress| send_progress(&events, progress);
    let result = client.submit_file(&path, &key, &journal, options, on_progress).await;
    let finish = move || -> Result<Value> {
        let receipt = result.inspect_err(|_| {
            if journal.count_parts() == 0 {
                _ = journal.clone().remove();
            }
        })?;
        receipt.save(&receipt_path)?;
        journal.remove()?;
        Ok(convert_file_receipt(client.parameters(), &receipt))
    };
    run_scoped_job(Pool::Short, finish).await
}

pub async fn download_file(
    client: Client,
    (receipt_path, path): (PathBuf, PathBuf),
    (offset, length): (u64, Option<u64>),
    source: Source,
    events: EventSender,
) -> Result<Value> {
    let (network, output_path) = (client.network().clone(), path.clone());
    let open_receipt = move || -> Result<FileReceipt> {
        let receipt = FileReceipt::open(&receipt_path, &network)?;
        check_output(&output_path, &[&receipt_path]).map(|()| receipt)
    };
    let receipt = run_blocking(Pool::Short, open_receipt).await?;
    let end = length.map_or(Bound::Unbounded, |len| Bound::Excluded(offset.saturating_add(len)));
    let (range, on_progress) =
        ((Bound::Included(offset), end), |each| send_progress(&events, each));
    Ok(Value::new(client.download_file(&receipt, range, source, &path, on_progress).await?))
}

/// Verifies the receipt of a file of any size offline. With `path`, it also checks that exactly that
/// file was published.
///
/// Raises `InvalidDataError`, or `UnconfirmedReceiptError` if it needs validators that `network` does
/// not name. In that case, call `Client.fetch_schedule` and pass `Client.network`.
#[pyfunction]
#[pyo3(signature = (network, receipt_path, path = None))]
pub fn verify_file_receipt(
    py: Python<'_>,
    network: &Network,
    receipt_path: PathBuf,
    path: Option<PathBuf>,
) -> Result<Value> {
    py.detach(|| {
        let receipt = FileReceipt::open(&receipt_path, network.0.network())?;
        let open_file = |path| File::open(&path).map_err(|source| FileError::Io { path, source });
        receipt.verify(&network.0, path.map(open_file).transpose()?)?;
        Ok(convert_file_receipt(network.0.network().parameters(), &receipt))
    })
}

/// Fails unless `path` can be written, and is not a key file, a network file or one of `other_paths`.
fn check_output(path: &Path, other_paths: &[&Path]) -> Result<()> {
    let to_error = |source: io::Error| FileError::Io { path: path.into(), source };
    files::check_writable(path).map_err(to_error)?;
    // The use of an invalid path reports its error.
    if other_paths.iter().any(|other| files::is_same_target(path, other).unwrap_or(false)) {
        let message = format!("cannot write {}: two arguments name that file", path.display());
        return Err(Exception::from_invalid_argument(message));
    }
    Ok(())
}

fn send_progress(events: &EventSender, progress: FileProgress) {
    _ = events
        .send(Value::from_class("FileProgress", (progress.completed_len, progress.total_len)));
}

fn convert_file_receipt(parameters: &Parameters, receipt: &FileReceipt) -> Value {
    let fields = (
        receipt.file_len(),
        receipt.builder().map(|builder| builder.to_bytes()),
        Value::from_items(receipt.parts().iter().map(|part| part.package_hash.0)),
        receipt.get_expiry_slot(parameters),
    );
    Value::from_class("FileReceipt", fields)
}
