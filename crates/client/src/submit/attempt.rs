//! One package at one guarantor: the upload, and the verification of each status (P5).

use std::{future::pending, time::Duration};

use coreguard_network::{ReceiveHalf, SendHalf, TrafficClass};
use coreguard_protocol::{
    Certificate, ChainView, PeerId, Reason, Refusal, ReportGuarantee, ValIndex, Validator,
    VerifiedGuarantee, VerifiedReceipt, WorkReport, codec,
    messages::{MAX_STATUS_LEN, Progress, Stage, Status, kind},
};
use coreguard_request::methods::GetProcessInfo;
use coreguard_runtime::{Pool, run_blocking};
use tokio::{
    sync::{Mutex, Notify, mpsc},
    time::{Instant, timeout},
};

use super::{AttemptError, direct::upload_half, failover::SILENCE_TIMEOUT, observer::Observer};
use crate::{Client, SignedPackage};

/// What a running attempt reports.
#[derive(Debug)]
pub(super) enum Update {
    Connected {
        open_time: Instant,
        round_trip_time: Duration,
    },
    Progress(Progress),
    Guaranteed(VerifiedGuarantee),
    /// The guarantor has sent this many assurances, of which the last are being verified.
    Assured(usize),
    /// Whether the attempt waits only for the local verification of its certificate.
    Verifying(bool),
    /// The guarantor refuses as `AnchoredBeforeStart`, and its process was running at this time.
    Restarted(Instant),
}

/// How an attempt sends its package.
pub(super) enum Route {
    /// The guarantor shares it with the other two (CE 200).
    Lead,
    /// The same, but the extrinsics leave only once the guarantor has admitted the package and lacks
    /// its bundle.
    RepeatedLead,
    /// Each guarantor gets its own copy (CE 252). This one shares its copy with those in `share_requests`.
    Direct { share_requests: mpsc::UnboundedReceiver<ValIndex>, aggregator: Option<ValIndex> },
    /// The guarantor gets the half of the extrinsics with this index, and the rest from the others (CE 252).
    Split { half_index: Option<usize> },
}

impl Client {
    /// Sends `package` to `guarantor` and follows it to its receipt. Dropping the future cancels
    /// an unfinished upload.
    pub(super) async fn run_attempt<F: Future<Output = ()>>(
        &self,
        guarantor: &Validator,
        package: &SignedPackage,
        route: Route,
        observer: &Observer<'_>,
        report_update: impl Fn(Update) -> F,
    ) -> Result<VerifiedReceipt, AttemptError> {
        let peer = guarantor.to_peer();
        let stream_kind = match route {
            Route::Lead | Route::RepeatedLead => kind::SUBMIT_AND_WATCH,
            Route::Direct { .. } | Route::Split { .. } => kind::SUBMIT_DIRECT,
        };
        let stream = self.endpoint.open(&peer, stream_kind, TrafficClass::Critical).await?;
        let round_trip_time = self.endpoint.get_peer_state(&peer.id).rtt.unwrap_or_default();
        report_update(Update::Connected { open_time: Instant::now(), round_trip_time }).await;
        let (mut sender, receiver) = stream.split();
        let upload_request = Notify::new();
        let report_update = |update| {
            if matches!(update, Update::Progress(Progress { stage, .. }) if stage < Stage::Refining)
            {
                upload_request.notify_one();
            }
            report_update(update)
        };
        let upload = async {
            // A guarantor that has the bundle stops the upload. Any real failure also ends the
            // other direction, which carries the reason.
            let _ = self.upload_package(&mut sender, package, route, &upload_request).await;
            pending().await
        };
        let is_expected = |report: &WorkReport| package.matches_report(report);
        let result = tokio::select! {
            biased;
            result = self.receive_statuses(peer.id, receiver, is_expected, observer, &report_update) => result,
            never = upload => never,
        };
        if let Err(AttemptError::Refused(Refusal { reason: Reason::AnchoredBeforeStart, .. })) =
            result
        {
            let process =
                timeout(SILENCE_TIMEOUT + round_trip_time, self.call::<GetProcessInfo>(peer, &()));
            let uptime_ms =
                process.await.ok().and_then(Result::ok).map_or(0, |process| process.uptime_ms);
            let (now, uptime) = (Instant::now(), Duration::from_millis(uptime_ms));
            report_update(Update::Restarted(now.checked_sub(uptime).unwrap_or(now))).await;
        }
        result
    }

    async fn upload_package(
        &self,
        sender: &mut SendHalf,
        package: &SignedPackage,
        route: Route,
        upload_request: &Notify,
    ) -> coreguard_network::Result<()> {
        let header = match route {
            Route::Direct { aggregator, .. } => {
                Some(self.build_direct_header(package, aggregator, false))
            }
            Route::Split { .. } => Some(self.build_direct_header(package, None, true)),
            Route::Lead | Route::RepeatedLead => None,
        };
        if let Some(header) = header {
            let header = codec::encode(&header);
            sender.send_all([header, package.encoded.clone()]).await?;
        } else {
            sender.send([&package.core.to_le_bytes()[..], &package.encoded].concat()).await?;
        }
        match route {
            Route::RepeatedLead => upload_request.notified().await,
            Route::Split { half_index } => return upload_half(sender, package, half_index).await,
            Route::Lead | Route::Direct { .. } => {}
        }
        sender.begin_message(package.upload_len() - package.encoded.len()).await?;
        for extrinsic in &package.extrinsics {
            sender.write(extrinsic.clone()).await?;
        }
        if let Route::Direct { mut share_requests, .. } = route {
            while let Some(receiver) = share_requests.recv().await {
                sender.send(codec::encode(&receiver)).await?;
            }
        }
        sender.finish();
        Ok(())
    }

    /// Follows the statuses of CE 200, 201 or 252 to the receipt of a report that `is_expected`.
    pub(super) async fn receive_statuses<F: Future<Output = ()>>(
        &self,
        guarantor: PeerId,
        mut receiver: ReceiveHalf,
        is_expected: impl Fn(&WorkReport) -> bool,
        observer: &Observer<'_>,
        report_update: impl Fn(Update) -> F,
    ) -> Result<VerifiedReceipt, AttemptError> {
        let (mut latest_guarantee, mut assurance_count) = (None, 0);
        loop {
            let message = receiver.receive(MAX_STATUS_LEN).await?;
            match codec::decode(&message).map_err(AttemptError::from_invalid_status)? {
                Status::Progress(progress) => report_update(Update::Progress(progress)).await,
                Status::Guaranteed(guarantee) => {
                    let guarantee = self.verify_guarantee(&is_expected, *guarantee).await?;
                    self.recent_guarantees.insert(&guarantee);
                    latest_guarantee = Some(guarantee.clone());
                    report_update(Update::Guaranteed(guarantee)).await;
                }
                Status::Available(certificate) => {
                    let guarantee = latest_guarantee.ok_or_else(|| {
                        AttemptError::from_invalid_status("a certificate precedes the guarantee")
                    })?;
                    return self
                        .verify_certificate(
                            guarantee,
                            certificate,
                            &observer.verification_lock,
                            report_update,
                        )
                        .await;
                }
                Status::Assured(batch) => {
                    assurance_count += batch.len();
                    // A guarantor sends a further assurance of a validator only after a false one.
                    let max_count = 2 * usize::from(self.parameters().validator_count);
                    let guarantee = (latest_guarantee
                        .as_ref()
                        .filter(|_| assurance_count <= max_count))
                    .ok_or_else(|| {
                        AttemptError::from_invalid_status(format!(
                            "assurances precede the guarantee, or number more than {max_count}"
                        ))
                    })?;
                    report_update(Update::Assured(assurance_count)).await;
                    let receipt = observer.assembler.add_assurances(
                        &self.schedule,
                        guarantee,
                        guarantor,
                        batch,
                    );
                    if let Some(receipt) = receipt.await {
                        self.certified_reports.insert(receipt.guarantee());
                        return Ok(receipt);
                    }
                    report_update(Update::Verifying(false)).await;
                }
                Status::Refused(refusal) => return Err(AttemptError::Refused(refusal)),
            }
        }
    }

    async fn verify_guarantee(
        &self,
        is_expected: impl Fn(&WorkReport) -> bool,
        guarantee: ReportGuarantee,
    ) -> Result<VerifiedGuarantee, AttemptError> {
        if !is_expected(&guarantee.report) {
            return Err(AttemptError::from_invalid_status(
                "the report contradicts the package's hash, context, authorizer or export count",
            ));
        }
        let epoch_index = self.parameters().get_epoch_index(guarantee.slot);
        self.fetch_epoch(epoch_index).await.map_err(AttemptError::from_invalid_status)?;
        // On the pool, two signatures would queue behind other packages' certificates.
        VerifiedGuarantee::verify(&*self.schedule, guarantee)
            .map_err(AttemptError::from_invalid_status)
    }

    async fn verify_certificate<F: Future<Output = ()>>(
        &self,
        guarantee: VerifiedGuarantee,
        certificate: Certificate,
        verification_lock: &Mutex<()>,
        report_update: impl Fn(Update) -> F,
    ) -> Result<VerifiedReceipt, AttemptError> {
        // Signers may hold their indices from the next epoch on. That is rare, so its record is
        // fetched only after a failure.
        let epochs = [certificate.epoch, certificate.epoch.saturating_add(1)];
        let lacks_epoch = epochs.iter().any(|&index| self.schedule.get_epoch(index).is_none());
        let verify = || async {
            let schedule = self.schedule.clone();
            report_update(Update::Verifying(true)).await;
            let _guard = verification_lock.lock().await;
            let (guarantee, certificate) = (guarantee.clone(), certificate.clone());
            let build_receipt = move || VerifiedReceipt::new(&schedule, guarantee, certificate);
            run_blocking(Pool::Short, build_receipt).await.map_err(crate::Error::from)
        };
        let mut result = verify().await;
        if result.is_err() && lacks_epoch {
            report_update(Update::Verifying(false)).await;
            for index in epochs {
                let _ = self.fetch_epoch(index).await;
            }
            result = verify().await;
        }
        let receipt = result.map_err(AttemptError::from_invalid_status)?;
        self.certified_reports.insert(receipt.guarantee());
        Ok(receipt)
    }
}
