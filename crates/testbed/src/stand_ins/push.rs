//! One push of a stand-in's shard to a real validator.

use std::time::Duration;

use coreguard_coding::Shard;
use coreguard_network::{CallOutcome, Error, Stream, TrafficClass};
use coreguard_protocol::{
    ChainView, ValIndex, VerifiedGuarantee, codec,
    messages::{
        EarlyShardHeader, MAX_GUARANTEE_LEN, MAX_JUSTIFICATION_LEN, MAX_SMALL_MESSAGE_LEN, kind,
    },
};
use coreguard_request::CallError;
use tokio::time::{Instant, sleep, timeout_at};

use super::{StandIn, StandIns, plan::SamplePackage, timing::Arrival};
use crate::timebase::{Timestamp, get_time_until, get_timestamp};

/// A push that starts this much after its time shows that the stand-ins lack CPU time.
const MAX_PUSH_LATENESS_US: u64 = 50_000;
/// When a push that was sent as a call is repeated on a stream.
const CALL_RETRY_DELAY: Duration = Duration::from_millis(500);

impl StandIns {
    /// Performs CE 204 or 241 with the timing of `arrival`, for a package that began at `start_time`.
    pub(super) async fn push_shard(
        &self,
        sender: &StandIn,
        assurer: ValIndex,
        package: &SamplePackage,
        guarantee: &VerifiedGuarantee,
        start_time: Timestamp,
        arrival: Arrival,
    ) -> Option<()> {
        let (package_id, core) = (package.planned.id, guarantee.core());
        let get_time = |offset_us| get_push_time(package, start_time, offset_us);
        let is_reachable = || self.is_reachable(sender.index) && self.is_reachable(assurer);
        let shard_index = self.layout.schedule.parameters().get_shard_index(core, assurer);
        let shard = self.plan.data[&package_id].get_shard(shard_index);
        let Shard { bundle_shard, segment_shards, justification } =
            shard.expect("the plan has the shard of every real validator");
        let len =
            bundle_shard.len() + segment_shards.len() + MAX_JUSTIFICATION_LEN + MAX_GUARANTEE_LEN;
        let open = |kind| {
            sender.endpoint.open_short(
                &self.real_validators[&assurer],
                kind,
                TrafficClass::Shards,
                len,
            )
        };

        let send_early = async {
            let [bundle_time, segments_time] = arrival.early_us?.map(get_time);
            sleep(get_time_until(bundle_time)).await;
            is_reachable().then_some(())?;
            let spec = &guarantee.report().package_spec;
            let header = EarlyShardHeader {
                package_hash: spec.hash,
                core,
                bundle_len: spec.len,
                export_count: spec.exports_count,
            };
            let mut stream = open(kind::PUSH_SHARD_EARLY).await.ok()?;
            stream.set_dormant(true);
            stream.send_all([codec::encode(&header), bundle_shard.clone()]).await.ok()?;
            sleep(get_time_until(segments_time)).await;
            stream.send(segment_shards.clone()).await.ok()?;
            Some(stream)
        };
        let early_stream: Option<Stream> = send_early.await;
        self.wait_for_push_time(package, guarantee, start_time, arrival).await;
        is_reachable().then_some(())?;
        self.add_to_counter("pushes_sent", 1);
        let (stream_kind, messages) = match early_stream {
            Some(_) => (kind::PUSH_SHARD_EARLY, vec![justification, guarantee.encode()]),
            None => (
                kind::PUSH_SHARD,
                vec![guarantee.encode(), bundle_shard, segment_shards, justification],
            ),
        };
        let push = async {
            let mut calls = sender.endpoint.create_call_set(stream_kind);
            let peer = &self.real_validators[&assurer].id;
            let request = [&messages[..], &[codec::encode(&None::<ValIndex>)]].concat();
            if early_stream.is_none() && calls.send(0, peer, TrafficClass::Shards, &request) {
                // A guarantor has its quorum before most retries are due, and then waits longer.
                let retry_instant = Instant::now() + CALL_RETRY_DELAY;
                while let Ok(mut outcomes) = timeout_at(retry_instant, calls.receive()).await {
                    match outcomes.pop() {
                        Some((_, CallOutcome::Reply(_))) => return Ok(()),
                        Some((_, CallOutcome::Refused(code))) => return Err(Error::Reset(code)),
                        _ => {}
                    }
                }
                self.add_to_counter("pushes_repeated", 1);
            }
            let mut stream = match early_stream {
                Some(stream) => stream,
                None => open(stream_kind).await?,
            };
            stream.send_all(messages).await?;
            stream.finish();
            stream.receive(MAX_SMALL_MESSAGE_LEN).await?;
            stream.receive_end().await
        };
        self.measure_push(sender.index, assurer, stream_kind, push).await
    }

    /// Returns at the end of `arrival`, from which on the stand-ins know `guarantee`.
    async fn wait_for_push_time(
        &self,
        package: &SamplePackage,
        guarantee: &VerifiedGuarantee,
        start_time: Timestamp,
        arrival: Arrival,
    ) {
        let end_time = get_push_time(package, start_time, arrival.end_us);
        sleep(get_time_until(end_time)).await;
        self.ledger.write().insert_guarantee(package.planned.id, guarantee);
        let is_late = get_timestamp() > end_time + MAX_PUSH_LATENESS_US;
        self.add_to_counter("pushes_late", is_late.into());
    }

    /// Awaits `push`, whose reply time stand-ins then copy.
    async fn measure_push<T>(
        &self,
        sender: ValIndex,
        assurer: ValIndex,
        stream_kind: u8,
        push: impl Future<Output = Result<T, impl Into<CallError>>>,
    ) -> Option<T> {
        let round_trip_time = self.layout.get_round_trip_time(&self.scenario, sender, assurer);
        // A fault's delay belongs to the validator that has it, and must not be copied to others.
        let has_no_fault = |index| self.list_faults(index, 1.0).next().is_none();
        let measurement = (has_no_fault(sender) && has_no_fault(assurer))
            .then(|| self.measurements.register_push(round_trip_time));
        let start = Instant::now();
        let reply = self.complete_request(stream_kind, push).await?;
        let reply_time = start.elapsed().saturating_sub(round_trip_time);
        self.add_to_counter("pushes_assured", 1);
        self.add_to_counter("pushes_assured_total_us", reply_time.as_micros() as u64);
        if let Some(measurement) = measurement {
            // The receiver is gone once newer pushes have replaced this one.
            let _ = measurement.send(reply_time);
        }
        Some(reply)
    }
}

/// Returns the time `offset_us` after the nominal end of the refine that began at `start_time`.
fn get_push_time(package: &SamplePackage, start_time: Timestamp, offset_us: i64) -> Timestamp {
    (start_time + (package.planned.refine_ms * 1e3) as u64).saturating_add_signed(offset_us)
}
