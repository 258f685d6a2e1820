//! The submitter of a rollup's blocks. `chain.py` documents it.

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use coreguard_client::{self as client, ChainError, ChainJournal, ChainOptions, Error};
use coreguard_protocol::{CoreIndex, Receipt, SigningKey, VerifiedReceipt};
use coreguard_runtime::{Pool, run_blocking, run_scoped_job};
use futures::{FutureExt, future::Shared};
use pyo3::prelude::*;
use tokio::sync::Mutex;
use tokio_util::sync::CancellationToken;

use crate::{
    call::Call,
    client::{Client, build_options, convert_verified},
    errors::{Exception, Result},
    package::WorkArgument,
    values::Value,
};

/// The `fallback_cores`, `max_in_flight`, `journal_path`, `first_index` and encoded `parent`.
#[derive(FromPyObject)]
pub struct OptionsArgument(Vec<CoreIndex>, usize, Option<PathBuf>, u64, Option<Bytes>);

#[pyclass(frozen, module = "coreguard._native")]
pub struct ChainSubmitter {
    client: Py<Client>,
    state: Arc<State>,
}

#[derive(Default)]
struct State {
    /// Present from `start` to `close`.
    submitter: Mutex<Option<client::ChainSubmitter>>,
    next_index: AtomicU64,
    /// Ends a `submit_block` that holds the lock while it waits for capacity.
    closed: CancellationToken,
}

#[pymethods]
impl ChainSubmitter {
    #[new]
    fn new(client: Py<Client>) -> Self {
        Self { client, state: Arc::default() }
    }

    fn start(
        &self,
        secret_key: [u8; 32],
        core: CoreIndex,
        options: OptionsArgument,
    ) -> PyResult<Call> {
        let OptionsArgument(fallback_cores, max_in_flight, path, first_index, parent) = options;
        let state = self.state.clone();
        self.client.get().spawn_call(|client| async move {
            let mut submitter = state.submitter.lock().await;
            if submitter.is_some() || state.closed.is_cancelled() {
                return Err(Exception::from_invalid_argument(
                    "the ChainSubmitter was entered before",
                ));
            }
            let parent = match parent {
                Some(contents) => Some(verify_parent(&client, &contents).await?),
                None => None,
            };
            let journal =
                run_scoped_job(Pool::Short, || path.map(ChainJournal::open)).await.transpose()?;
            let options =
                ChainOptions { fallback_cores, max_in_flight, journal, first_index, parent };
            let key = SigningKey::new(secret_key);
            *submitter = Some(client::ChainSubmitter::start(&client, key, core, options).await?);
            state.next_index.store(first_index, Relaxed);
            Ok(Value::new(()))
        })
    }

    #[getter]
    fn next_index(&self) -> u64 {
        self.state.next_index.load(Relaxed)
    }

    fn submit_block(
        &self,
        work: WorkArgument,
        parent_indices: Vec<i64>,
        timeout_secs: f64,
        is_checked: bool,
    ) -> PyResult<Call> {
        let state = self.state.clone();
        self.client.get().spawn_call(|_| async move {
            let submit = async {
                let mut submitter = state.submitter.lock().await;
                let submitter = submitter.as_mut().ok_or(ChainError::Closed)?;
                let work =
                    run_blocking(Pool::Long, move || work.build_block(&parent_indices)).await?;
                let options = build_options(timeout_secs, is_checked, None);
                let pending = submitter.submit_block(work, options).await?;
                state.next_index.store(submitter.next_index(), Relaxed);
                Ok(Value::new(PendingBlock { index: pending.index(), receipt: pending.shared() }))
            };
            state.closed.run_until_cancelled(submit).await.ok_or(ChainError::Closed)?
        })
    }

    fn close(&self) -> PyResult<Call> {
        let state = self.state.clone();
        state.closed.cancel();
        Call::spawn(|_| async move {
            if let Some(submitter) = state.submitter.lock().await.take() {
                submitter.close().await;
            }
            Ok(Value::new(()))
        })
    }
}

async fn verify_parent(client: &client::Client, contents: &[u8]) -> Result<VerifiedReceipt> {
    Ok(client
        .verify_receipt_signatures(Receipt::from_bytes(contents).map_err(Error::from)?)
        .await?)
}

#[pyclass(frozen, module = "coreguard._native")]
pub struct PendingBlock {
    #[pyo3(get)]
    index: u64,
    receipt: Shared<client::PendingBlock>,
}

#[pymethods]
impl PendingBlock {
    fn wait_for_receipt(&self) -> PyResult<Call> {
        let receipt = self.receipt.clone();
        Call::spawn(|_| async move { Ok(convert_verified(receipt.await?)) })
    }
}
