//! The methods of the client. `client.py` documents them, and has their default arguments.

use std::{path::PathBuf, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_client::{
    self as client, ClientConfig, Error, EventKind, FileOptions, ReportCheck, Source, SubmitEvent,
    SubmitOptions,
};
use coreguard_protocol::{
    ChainView, Hash, Package, Receipt, ReportGuarantee, Schedule, SigningKey, Slot,
    VerifiedGuarantee, VerifiedReceipt, codec, hex::to_hex, messages::GuaranteeKey,
};
use coreguard_refine::{BuilderAuthorizer, BuiltinRefiner, can_refine, is_report_of};
use coreguard_runtime::{Pool, run_blocking};
use futures::FutureExt;
use pyo3::prelude::*;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::{
    call::{Call, EventSender},
    errors::{Exception, IncompleteListingError, Result},
    file::{UploadPaths, download_file, submit_file},
    journal::Journal,
    network::{Network, SYNCED_CLOCKS},
    package::{PackageArgument, RefinementArgument, WorkArgument, check_segment_index},
    runtime::get_runtime,
    values::*,
};

#[pyclass(frozen, module = "coreguard._native")]
pub struct Client {
    pub inner: client::Client,
    /// Ends the calls of a closed client, which would otherwise retry.
    closed: CancellationToken,
}

impl Client {
    pub fn spawn_call<F: Future<Output = Result<Value>> + Send + 'static>(
        &self,
        create_future: impl FnOnce(client::Client) -> F,
    ) -> PyResult<Call> {
        self.spawn_with_events(|client, _| create_future(client))
    }

    fn spawn_with_events<F: Future<Output = Result<Value>> + Send + 'static>(
        &self,
        create_future: impl FnOnce(client::Client, EventSender) -> F,
    ) -> PyResult<Call> {
        Call::spawn(|events| {
            let future = Box::pin(create_future(self.inner.clone(), events));
            let result = self.closed.clone().run_until_cancelled_owned(future);
            async {
                result.await.ok_or_else(|| Exception::from_unavailable("the client is closed"))?
            }
        })
    }

    /// Verifies the encoded `guarantee`, which Python can construct freely, and passes it to `read`.
    fn spawn_read<F: Future<Output = Result<Value>> + Send + 'static>(
        &self,
        guarantee: &[u8],
        read: impl FnOnce(client::Client, VerifiedGuarantee) -> F + Send + 'static,
    ) -> Result<Call> {
        let guarantee: ReportGuarantee =
            codec::decode(guarantee).map_err(Exception::from_invalid_data)?;
        Ok(self.spawn_call(|client| async move {
            client.fetch_epoch(client.parameters().get_epoch_index(guarantee.slot)).await?;
            let guarantee = VerifiedGuarantee::verify(&**client.schedule(), guarantee);
            read(client, guarantee.map_err(Exception::from_invalid_data)?).await
        })?)
    }
}

#[pymethods]
impl Client {
    #[new]
    fn new(network: &Network, bootstrap_peers: Vec<String>) -> Result<Self> {
        let parse_peer = |text: &String| {
            text.trim().parse().map_err(|error| {
                let message = format!("bootstrap peer {text:?} is not ID@IP:PORT: {error}");
                Exception::from_invalid_argument(message)
            })
        };
        let _guard = get_runtime()?.enter();
        let config = ClientConfig {
            schedule: Arc::new(network.0.clone()),
            bootstrap_peers: bootstrap_peers.iter().map(parse_peer).collect::<Result<_>>()?,
            ..ClientConfig::bind(network.0.network().clone())?
        };
        Ok(Self { inner: client::Client::new(config)?, closed: CancellationToken::new() })
    }

    fn close(&self) -> PyResult<Call> {
        self.closed.cancel();
        let client = self.inner.clone();
        Call::spawn(|_| async move {
            client.close().await;
            Ok(Value::new(()))
        })
    }

    #[getter]
    fn network(&self) -> Network {
        Network(Schedule::clone(self.inner.schedule()))
    }

    fn submit_package(
        &self,
        package: PackageArgument,
        timeout_secs: f64,
        is_checked: bool,
    ) -> Result<Call> {
        let (package, decoded) = package.decode()?;
        if is_checked && !can_refine(&BuiltinRefiner, decoded.contents()) {
            return Err(Exception::from_invalid_argument(
                "report_check is True, but the package has a native program that is not built in; \
                 pass the expected report or False",
            ));
        }
        Ok(self.spawn_with_events(|client, events| async move {
            let options = build_options(timeout_secs, is_checked, Some(events));
            Ok(convert_verified(client.submit(&package, options).await?))
        })?)
    }

    fn submit_resumable(
        &self,
        secret_key: [u8; 32],
        core: u16,
        work: WorkArgument,
        journal: &Journal,
        timeout_secs: f64,
        is_checked: bool,
    ) -> Result<Call> {
        let (lock, journal) = (journal.submission_lock.clone(), journal.get_file()?);
        Ok(self.spawn_with_events(|client, events| async move {
            let (_guard, key) = (lock.lock().await, SigningKey::new(secret_key));
            let work = run_blocking(Pool::Long, || work.build_work()).await?;
            let options = build_options(timeout_secs, is_checked, Some(events));
            let receipt = client.submit_resumable(&work, &key, core, &[], &journal, options);
            Ok(convert_verified(receipt.await?))
        })?)
    }

    fn submit_file(
        &self,
        secret_key: [u8; 32],
        paths: UploadPaths,
        cores: Vec<u16>,
        timeout_secs: f64,
    ) -> PyResult<Call> {
        let options =
            FileOptions { cores, submit_options: build_options(timeout_secs, true, None) };
        let key = SigningKey::new(secret_key);
        self.spawn_with_events(|client, events| submit_file(client, paths, key, options, events))
    }

    fn download_file(
        &self,
        paths: (PathBuf, PathBuf),
        offset: u64,
        length: Option<u64>,
        from_shards: bool,
    ) -> PyResult<Call> {
        let (range, source) = ((offset, length), select_source(from_shards));
        self.spawn_with_events(|client, events| download_file(client, paths, range, source, events))
    }

    fn compute_report(
        &self,
        package: PackageArgument,
        refinements: Option<Vec<RefinementArgument>>,
    ) -> Result<Call> {
        let (package, decoded) = package.decode()?;
        let item_count = decoded.contents().items.len();
        if let Some(count) = refinements.as_ref().map(Vec::len).filter(|&len| len != item_count) {
            return Err(Exception::from_invalid_argument(format!(
                "refinements has {count} entries, but the package has {item_count} work items"
            )));
        }
        Ok(self.spawn_call(|client| async move {
            let report = match refinements {
                None => client.compute_report(&package, Arc::new(BuiltinRefiner)).await?,
                Some(refinements) => {
                    let outputs = refinements.into_iter().map(RefinementArgument::into_output);
                    client.build_report(&package, outputs.collect::<Result<_>>()?).await?
                }
            };
            Ok(convert_report(&report))
        })?)
    }

    fn wait_for_receipt(&self, package_hash: Hash, core: u16, timeout_secs: f64) -> PyResult<Call> {
        self.spawn_call(|client| async move {
            let timeout = convert_timeout(timeout_secs);
            Ok(convert_verified(client.wait_for_receipt(package_hash.into(), core, timeout).await?))
        })
    }

    fn find_guarantee(
        &self,
        package_hash: Hash,
        timeout_secs: f64,
        is_certified: bool,
    ) -> PyResult<Call> {
        self.spawn_call(|client| async move {
            let key = GuaranteeKey::Package(package_hash.into());
            let lookup = match is_certified {
                true => client.find_certified_guarantee(key).boxed(),
                false => client.find_guarantee(key).boxed(),
            };
            let guarantee =
                timeout(convert_timeout(timeout_secs), lookup).await.map_err(|_| {
                    let message = format!("no guarantee of {key} within {timeout_secs} s");
                    Exception::from_unavailable(message)
                })??;
            Ok(convert_guarantee(guarantee.guarantee()))
        })
    }

    fn collect_receipt(&self, guarantee: &[u8]) -> Result<Call> {
        self.spawn_read(guarantee, |client, guarantee| async move {
            Ok(convert_verified(client.collect_receipt(&guarantee).await?))
        })
    }

    fn verify_receipt(&self, contents: Bytes) -> PyResult<Call> {
        self.spawn_call(|client| async move {
            let receipt = Receipt::from_bytes(&contents).map_err(Error::from)?;
            client.verify_receipt(receipt.clone()).await?;
            Ok(convert_receipt(&receipt))
        })
    }

    fn fetch_header(&self, guarantee: &[u8]) -> Result<Call> {
        self.spawn_read(guarantee, |client, guarantee| async move {
            convert_matching_header(&client.fetch_package(&guarantee).await?, &guarantee)
        })
    }

    fn list_packages(&self, core: u16, from_slot: Slot, end_slot: Option<Slot>) -> PyResult<Call> {
        self.spawn_call(|client| async move {
            let slots = from_slot..end_slot.unwrap_or(Slot::MAX);
            match client.list_guarantees(core, slots.clone()).await {
                Err(error @ Error::UnknownEpoch { .. }) => {
                    let known = client.list_known_guarantees(core, slots).await.unwrap_or_default();
                    let message = format!("the listing may be incomplete: {error}");
                    let packages = convert_listing(&client, &known).await?;
                    Err(IncompleteListingError::new_err((message, packages)).into())
                }
                guarantees => convert_listing(&client, &guarantees?).await,
            }
        })
    }

    fn fetch_segments(
        &self,
        guarantee: &[u8],
        indices: Vec<i64>,
        from_shards: bool,
    ) -> Result<Call> {
        let indices = indices.into_iter().map(check_segment_index).collect::<Result<Vec<_>>>()?;
        self.spawn_read(guarantee, move |client, guarantee| async move {
            let source = select_source(from_shards);
            let segments = client.fetch_proven_segments(&guarantee, &indices, source).await?;
            Ok(Value::new(Vec::from_iter(segments.iter().map(convert_segment))))
        })
    }

    fn fetch_bundle(&self, guarantee: &[u8]) -> Result<Call> {
        self.spawn_read(guarantee, |client, guarantee| async move {
            let bundle = client.fetch_bundle(&guarantee, Source::Any).await?;
            Ok(convert_bundle(&bundle, convert_matching_header(bundle.package(), &guarantee)?))
        })
    }

    fn fetch_file(&self, guarantee: &[u8], from_shards: bool) -> Result<Call> {
        self.spawn_read(guarantee, move |client, guarantee| async move {
            Ok(Value::new(client.fetch_file(&guarantee, select_source(from_shards)).await?))
        })
    }

    fn sync_clock(&self) -> PyResult<Call> {
        self.spawn_call(|client| async move {
            let has_moved = client.sync_clock().await;
            SYNCED_CLOCKS.lock().insert(client.network().id(), client.clock());
            Ok(Value::new(has_moved))
        })
    }

    fn fetch_schedule(&self) -> PyResult<Call> {
        self.spawn_call(|client| async move {
            client.fetch_schedule().await?;
            Ok(Value::new(()))
        })
    }
}

fn convert_timeout(timeout_secs: f64) -> Duration {
    Duration::try_from_secs_f64(timeout_secs.max(0.0)).unwrap_or(Duration::MAX)
}

fn select_source(from_shards: bool) -> Source {
    if from_shards { Source::Shards } else { Source::Any }
}

/// Each guarantee becomes one of `events`, and each failure a log line.
pub fn build_options(
    timeout_secs: f64,
    is_checked: bool,
    events: Option<EventSender>,
) -> SubmitOptions {
    let on_event = move |SubmitEvent { validator, kind, .. }: SubmitEvent<'_>| match kind {
        EventKind::Guaranteed(guarantee) => {
            if let Some(events) = &events {
                _ = events.send(convert_guarantee(guarantee.guarantee()));
            }
        }
        EventKind::Late(_) | EventKind::Failed(_) => {
            tracing::info!(target: "coreguard", "validator {validator}: {kind}");
        }
        EventKind::Started | EventKind::Progress(_) => {}
    };
    SubmitOptions {
        timeout: convert_timeout(timeout_secs),
        on_event: Some(Arc::new(on_event)),
        report_check: if is_checked { ReportCheck::default() } else { ReportCheck::Skip },
    }
}

pub fn convert_verified(receipt: VerifiedReceipt) -> Value {
    convert_receipt(&receipt.to_receipt())
}

/// Fails unless the builder has signed `package`, and the report of `guarantee` agrees with it.
fn convert_matching_header(package: &Package, guarantee: &VerifiedGuarantee) -> Result<Value> {
    let authorizer = BuilderAuthorizer::parse(package.contents()).ok().filter(|authorizer| {
        authorizer.verify_token(package.contents()).is_ok()
            && is_report_of(package, guarantee.report())
    });
    authorizer.map(|authorizer| convert_header(package, authorizer)).ok_or_else(|| {
        let hash = to_hex(&package.hash());
        let message = format!("package {hash} has an invalid token or contradicts the report");
        Exception::from_invalid_data(message)
    })
}

async fn convert_listing(client: &client::Client, listed: &[VerifiedGuarantee]) -> Result<Value> {
    let entries = listed.iter().zip(client.check_certified(listed).await?);
    Ok(Value::new(Vec::from_iter(entries.map(|(guarantee, is_certified)| {
        Value::from_class("ListedPackage", (convert_guarantee(guarantee.guarantee()), is_certified))
    }))))
}
