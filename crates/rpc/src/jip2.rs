//! The methods of JIP-2 that need no blocks, with its names and encodings.

use std::sync::Arc;

use coreguard_client::Source;
use coreguard_protocol::{
    CoreIndex, Hash, SEGMENT_LEN, SegmentTreeRoot, WorkPackageHash, WorkReportHash, codec,
    hex::parse_hex,
    messages::{GuaranteeKey, MAX_REQUESTED_SEGMENTS},
};
use jam_std_common::{SyncState, SyncStatus, VersionedParameters};
use jam_types::AnyBytes;
use jsonrpsee::{
    Extensions, PendingSubscriptionSink,
    core::{SubscriptionResult, async_trait},
    proc_macros::rpc,
};
use serde::{Deserialize, Deserializer, de};

use crate::{
    backend::Backend,
    error::Error,
    limits::Call,
    methods::{run_until_closed, send_item},
    submissions::{PackageState, Upload},
};

/// A hash in Base64. The error for any other text names that encoding.
pub struct HashParam<T>(T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for HashParam<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        T::deserialize(de::value::StrDeserializer::new(&text)).map(Self).map_err(|_: D::Error| {
            let hint = if parse_hex::<Hash>(&text).is_ok() { ", not in hexadecimal" } else { "" };
            de::Error::custom(format_args!("expected a hash of 32 bytes in padded Base64{hint}"))
        })
    }
}

#[rpc(server)]
pub trait Jip2 {
    #[method(name = "parameters")]
    fn get_parameters(&self) -> Result<VersionedParameters, Error>;

    #[method(name = "syncState")]
    fn get_sync_state(&self) -> Result<SyncState, Error>;

    #[method(name = "submitWorkPackage", with_extensions)]
    async fn submit_work_package(
        &self,
        core: CoreIndex,
        package: AnyBytes,
        extrinsics: Vec<AnyBytes>,
    ) -> Result<(), Error>;

    #[method(name = "submitWorkPackageBundle", with_extensions)]
    async fn submit_bundle(&self, core: CoreIndex, bundle: AnyBytes) -> Result<(), Error>;

    #[method(name = "workReport")]
    async fn fetch_work_report(&self, hash: HashParam<WorkReportHash>) -> Result<AnyBytes, Error>;

    #[method(name = "fetchSegments", with_extensions)]
    async fn fetch_root_segments(
        &self,
        segment_root: HashParam<SegmentTreeRoot>,
        indices: Vec<u16>,
    ) -> Result<Vec<AnyBytes>, Error>;

    #[method(name = "fetchWorkPackageSegments", with_extensions)]
    async fn fetch_package_segments(
        &self,
        wp_hash: HashParam<WorkPackageHash>,
        indices: Vec<u16>,
    ) -> Result<Vec<AnyBytes>, Error>;

    #[method(name = "fetchWorkPackageBundle", with_extensions)]
    async fn fetch_bundle(&self, wp_hash: HashParam<WorkPackageHash>) -> Result<AnyBytes, Error>;

    /// Sends the current status, and then each change.
    #[subscription(name = "subscribeSyncStatus", item = SyncStatus)]
    async fn subscribe_sync_status(&self) -> SubscriptionResult;
}

#[async_trait]
impl Jip2Server for Arc<Backend> {
    fn get_parameters(&self) -> Result<VersionedParameters, Error> {
        Ok(VersionedParameters::V1(self.parameters().to_protocol_parameters()))
    }

    fn get_sync_state(&self) -> Result<SyncState, Error> {
        let status = self.node.get_status();
        Ok(SyncState {
            num_peers: status.network.connected_validators as u32,
            status: to_sync_status(status.is_syncing),
        })
    }

    async fn submit_work_package(
        &self,
        extensions: &Extensions,
        core: CoreIndex,
        package: AnyBytes,
        extrinsics: Vec<AnyBytes>,
    ) -> Result<(), Error> {
        let call = Call::from_extensions(extensions);
        self.submit_until(call, core, Upload::from_parts(&package, extrinsics)?, select_received)
            .await
    }

    async fn submit_bundle(
        &self,
        extensions: &Extensions,
        core: CoreIndex,
        bundle: AnyBytes,
    ) -> Result<(), Error> {
        let call = Call::from_extensions(extensions);
        self.submit_until(call, core, Upload::from_bundle(bundle.into())?, select_received).await
    }

    async fn fetch_work_report(&self, hash: HashParam<WorkReportHash>) -> Result<AnyBytes, Error> {
        use coreguard_client::Error::{NotFound, UnconfirmedPackage};
        let client = self.get_client().await?;
        match client.find_durable_guarantee(GuaranteeKey::Report(hash.0)).await {
            Err(NotFound(_) | UnconfirmedPackage(_)) => Err(Error::ReportUnavailable(hash.0)),
            guarantee => Ok(codec::encode(guarantee?.report()).into()),
        }
    }

    async fn fetch_root_segments(
        &self,
        extensions: &Extensions,
        segment_root: HashParam<SegmentTreeRoot>,
        indices: Vec<u16>,
    ) -> Result<Vec<AnyBytes>, Error> {
        fetch_segments(self, extensions, GuaranteeKey::SegmentsRoot(segment_root.0), &indices).await
    }

    async fn fetch_package_segments(
        &self,
        extensions: &Extensions,
        wp_hash: HashParam<WorkPackageHash>,
        indices: Vec<u16>,
    ) -> Result<Vec<AnyBytes>, Error> {
        fetch_segments(self, extensions, GuaranteeKey::Package(wp_hash.0), &indices).await
    }

    async fn fetch_bundle(
        &self,
        extensions: &Extensions,
        wp_hash: HashParam<WorkPackageHash>,
    ) -> Result<AnyBytes, Error> {
        let client = self.get_client().await?;
        let search = client.find_durable_guarantee(GuaranteeKey::Package(wp_hash.0));
        let guarantee = search.await.map_err(Error::BundleUnavailable)?;
        let bundle_len = guarantee.report().package_spec.len as usize;
        Call::from_extensions(extensions).reserve_read(bundle_len).await?;
        let fetch = client.fetch_bundle(&guarantee, Source::Any);
        Ok(fetch.await.map_err(Error::BundleUnavailable)?.encoded().clone().into())
    }

    async fn subscribe_sync_status(&self, pending: PendingSubscriptionSink) -> SubscriptionResult {
        let (sink, mut states) = (pending.accept().await?, self.monitor.is_syncing.subscribe());
        let relay = async {
            let mut last_status = None;
            loop {
                // The heartbeat's value may be older than what `syncState` has returned.
                let status = self.get_sync_state()?.status;
                if last_status.replace(status) != Some(status) {
                    send_item(&sink, &status).await?;
                }
                states.changed().await?;
                states.wait_for(|&is_syncing| to_sync_status(is_syncing) != status).await?;
            }
        };
        run_until_closed(&sink, relay).await
    }
}

fn to_sync_status(is_syncing: bool) -> SyncStatus {
    if is_syncing { SyncStatus::InProgress } else { SyncStatus::Completed }
}

fn select_received(state: &PackageState) -> Option<()> {
    (!matches!(state, PackageState::Submitting)).then_some(())
}

async fn fetch_segments(
    backend: &Backend,
    extensions: &Extensions,
    key: GuaranteeKey,
    indices: &[u16],
) -> Result<Vec<AnyBytes>, Error> {
    if indices.len() > MAX_REQUESTED_SEGMENTS {
        return Err(Error::TooManyIndices { limit: MAX_REQUESTED_SEGMENTS, actual: indices.len() });
    }
    Call::from_extensions(extensions).reserve_read(indices.len() * SEGMENT_LEN).await?;
    let client = backend.get_client().await?;
    let fetch = client.fetch_durable_segments(key, indices);
    let segments = fetch.await.map_err(Error::SegmentsUnavailable)?;
    Ok(segments.chunks(SEGMENT_LEN).map(|segment| segments.slice_ref(segment).into()).collect())
}
