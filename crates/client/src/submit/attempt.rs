//! One package at one guarantor: the upload, and the verification of each status (P5).

use std::{future::pending, time::Duration};

use coreguard_network::{ReceiveHalf, SendHalf, TrafficClass};
use coreguard_protocol::{
    Certificate, ChainView, Reason, Refusal, ReportGuarantee, Validator, VerifiedGuarantee,
    VerifiedReceipt, WorkReport, codec,
    messages::{MAX_STATUS_LEN, Progress, Stage, Status, kind},
};
use coreguard_request::methods::GetProcessInfo;
use coreguard_runtime::{Pool, run_blocking};
use tokio::{
    sync::{Mutex, Notify},
    time::{Instant, timeout},
};

use super::{AttemptError, failover::SILENCE_TIMEOUT};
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
    /// Whether the attempt waits only for the local verification of its certificate.
    Verifying(bool),
    /// The guarantor refuses as `AnchoredBeforeStart`, and its process was running at this time.
    Restarted(Instant),
}

impl Client {
    /// Sends `package` to `guarantor` and follows it to its receipt. Dropping the future cancels
    /// an unfinished upload. Attempts that share `verification_lock` verify one certificate at a time,
    /// since the first valid one ends them all.
    ///
    /// If `is_repeat`, the extrinsics leave only once the guarantor has admitted the package and lacks
    /// its bundle.
    pub(super) async fn run_attempt<F: Future<Output = ()>>(
        &self,
        guarantor: &Validator,
        package: &SignedPackage,
        is_repeat: bool,
        verification_lock: &Mutex<()>,
        report_update: impl Fn(Update) -> F,
    ) -> Result<VerifiedReceipt, AttemptError> {
        let peer = guarantor.to_peer();
        let stream =
            self.endpoint.open(&peer, kind::SUBMIT_AND_WATCH, TrafficClass::Critical).await?;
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
            let _ =
                upload_package(&mut sender, package, is_repeat.then_some(&upload_request)).await;
            pending().await
        };
        let is_expected = |report: &WorkReport| package.matches_report(report);
        let result = tokio::select! {
            biased;
            result = self.receive_statuses(receiver, is_expected, verification_lock, &report_update) => result,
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

    /// Follows the statuses of CE 200 or 201 to the receipt of a report that `is_expected`.
    pub(super) async fn receive_statuses<F: Future<Output = ()>>(
        &self,
        mut receiver: ReceiveHalf,
        is_expected: impl Fn(&WorkReport) -> bool,
        verification_lock: &Mutex<()>,
        report_update: impl Fn(Update) -> F,
    ) -> Result<VerifiedReceipt, AttemptError> {
        let mut latest_guarantee = None;
        loop {
            let message = receiver.receive(MAX_STATUS_LEN).await?;
            match codec::decode(&message).map_err(AttemptError::from_invalid_status)? {
                Status::Progress(progress) => report_update(Update::Progress(progress)).await,
                Status::Guaranteed(guarantee) => {
                    let guarantee = self.verify_guarantee(&is_expected, *guarantee).await?;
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
                            verification_lock,
                            report_update,
                        )
                        .await;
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
            let schedule = self.confirm_signers(&guarantee, &certificate).await?;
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

async fn upload_package(
    sender: &mut SendHalf,
    package: &SignedPackage,
    upload_request: Option<&Notify>,
) -> coreguard_network::Result<()> {
    sender.send([&package.core.to_le_bytes()[..], &package.encoded].concat()).await?;
    if let Some(upload_request) = upload_request {
        upload_request.notified().await;
    }
    sender.begin_message(package.upload_len() - package.encoded.len()).await?;
    for extrinsic in &package.extrinsics {
        sender.write(extrinsic.clone()).await?;
    }
    sender.finish();
    Ok(())
}
