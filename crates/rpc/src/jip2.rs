//! The methods of JIP-2 that need no blocks, with its names and encodings.

use std::sync::Arc;

use coreguard_protocol::{
    CoreIndex, SEGMENT_LEN, SegmentTreeRoot, WorkPackageHash, WorkReportHash, codec,
    messages::{GuaranteeKey, MAX_REQUESTED_SEGMENTS},
};
use jam_std_common::{SyncState, SyncStatus, VersionedParameters};
use jam_types::{AnyBytes, ProtocolParameters};
use jsonrpsee::{core::async_trait, proc_macros::rpc};

use crate::{
    backend::Backend,
    error::Error,
    submissions::{PackageState, Upload},
};

#[rpc(server)]
pub trait Jip2 {
    #[method(name = "parameters")]
    fn get_parameters(&self) -> Result<VersionedParameters, Error>;

    #[method(name = "syncState")]
    fn get_sync_state(&self) -> Result<SyncState, Error>;

    #[method(name = "submitWorkPackage")]
    async fn submit_work_package(
        &self,
        core: CoreIndex,
        package: AnyBytes,
        extrinsics: Vec<AnyBytes>,
    ) -> Result<(), Error>;

    #[method(name = "submitWorkPackageBundle")]
    async fn submit_bundle(&self, core: CoreIndex, bundle: AnyBytes) -> Result<(), Error>;

    #[method(name = "workReport")]
    async fn fetch_work_report(&self, hash: WorkReportHash) -> Result<AnyBytes, Error>;

    #[method(name = "fetchSegments")]
    async fn fetch_root_segments(
        &self,
        segment_root: SegmentTreeRoot,
        indices: Vec<u16>,
    ) -> Result<Vec<AnyBytes>, Error>;

    #[method(name = "fetchWorkPackageSegments")]
    async fn fetch_package_segments(
        &self,
        wp_hash: WorkPackageHash,
        indices: Vec<u16>,
    ) -> Result<Vec<AnyBytes>, Error>;
}

#[async_trait]
impl Jip2Server for Arc<Backend> {
    fn get_parameters(&self) -> Result<VersionedParameters, Error> {
        let parameters = self.parameters();
        let saturate = |value: u32| u16::try_from(value).unwrap_or(u16::MAX);
        Ok(VersionedParameters::V1(ProtocolParameters {
            core_count: parameters.core_count(),
            epoch_period: parameters.epoch_slots,
            epoch_tail_start: (u64::from(parameters.epoch_slots) * 5 / 6) as u32,
            rotation_period: saturate(parameters.rotation_slots),
            slot_period_sec: saturate(parameters.slot_ms.div_ceil(1_000)),
            recent_block_count: saturate(parameters.window_slots()),
            ..ProtocolParameters::full()
        }))
    }

    fn get_sync_state(&self) -> Result<SyncState, Error> {
        let status = self.node.get_status();
        Ok(SyncState {
            num_peers: status.network.connected_validators as u32,
            status: if status.is_syncing { SyncStatus::InProgress } else { SyncStatus::Completed },
        })
    }

    async fn submit_work_package(
        &self,
        core: CoreIndex,
        package: AnyBytes,
        extrinsics: Vec<AnyBytes>,
    ) -> Result<(), Error> {
        self.submit_until(core, Upload::from_parts(&package, extrinsics)?, select_received).await
    }

    async fn submit_bundle(&self, core: CoreIndex, bundle: AnyBytes) -> Result<(), Error> {
        self.submit_until(core, Upload::from_bundle(bundle.into())?, select_received).await
    }

    async fn fetch_work_report(&self, hash: WorkReportHash) -> Result<AnyBytes, Error> {
        let guarantee = self.find_guarantee(GuaranteeKey::Report(hash)).await?;
        Ok(codec::encode(guarantee.ok_or(Error::ReportUnavailable(hash))?.report()).into())
    }

    async fn fetch_root_segments(
        &self,
        segment_root: SegmentTreeRoot,
        indices: Vec<u16>,
    ) -> Result<Vec<AnyBytes>, Error> {
        fetch_segments(self, GuaranteeKey::SegmentsRoot(segment_root), &indices).await
    }

    async fn fetch_package_segments(
        &self,
        wp_hash: WorkPackageHash,
        indices: Vec<u16>,
    ) -> Result<Vec<AnyBytes>, Error> {
        fetch_segments(self, GuaranteeKey::Package(wp_hash), &indices).await
    }
}

fn select_received(state: &PackageState) -> Option<()> {
    (!matches!(state, PackageState::Submitting)).then_some(())
}

async fn fetch_segments(
    backend: &Backend,
    key: GuaranteeKey,
    indices: &[u16],
) -> Result<Vec<AnyBytes>, Error> {
    if indices.len() > MAX_REQUESTED_SEGMENTS {
        return Err(Error::TooManyIndices { limit: MAX_REQUESTED_SEGMENTS, actual: indices.len() });
    }
    let _permit = backend.limits.reserve_bytes(indices.len() * SEGMENT_LEN)?;
    let client = backend.get_client().await?;
    let fetch = client.fetch_segments_by_key(key, indices);
    let segments = fetch.await.map_err(Error::SegmentsUnavailable)?;
    Ok(segments.chunks(SEGMENT_LEN).map(|segment| segments.slice_ref(segment).into()).collect())
}
