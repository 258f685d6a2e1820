//! A stand-in's answers to real validators, builders and readers. It trusts them: the checker
//! verifies their guarantees, and a wrong shard fails the read that uses it.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, bail};
use bytes::Bytes;
use coreguard_coding::{Shard, justify_bundle_shard};
use coreguard_network::{Incoming, PeerId, TrafficClass};
use coreguard_protocol::{
    AddressAnnouncement, Assurance, ChainView, Reason, Refusal, ValIndex, VerifiedGuarantee,
    WorkReportHash,
    codec::{decode, decode_sequence, encode},
    messages::{
        CustodyStatus, GuaranteeKey, GuaranteeLookup, ListPosition, ListResponse, NetworkTime,
        NodeStatus, PackageRequest, ProcessInfo, RepairStatus, SegmentShardsRequest,
        SegmentsRequest, ShardRequest, kind,
    },
};
use tokio::time::{Instant, sleep};

use super::{StandIn, StandIns, timing::Arrival};
use crate::{
    scenario::FaultKind,
    timebase::{Timestamp, get_timestamp},
    validator::is_data_request,
};

/// A mute node holds a request for this long, and then resets it.
const MUTE_TIMEOUT: Duration = Duration::from_secs(15);

impl StandIns {
    pub(super) async fn serve_streams(self: Arc<Self>, index: ValIndex) {
        while let Some(incoming) = self.members[&index].endpoint.accept().await {
            let this = self.clone();
            self.spawn(async move {
                // A peer cancels the requests that it no longer needs.
                let _ = this.serve_stream(&this.members[&index], incoming).await;
            });
        }
    }

    /// Serves the pushes that real validators send as calls.
    pub(super) async fn serve_calls(self: Arc<Self>, index: ValIndex) {
        while let Some(calls) = self.members[&index].endpoint.accept_calls().await {
            for call in calls.into_iter().filter(|_| !self.is_mute(index)) {
                if call.kind == kind::FIND_GUARANTEES {
                    call.refuse(Refusal::from(Reason::Unsupported).to_stream_code());
                    continue;
                } else if call.kind != kind::PUSH_SHARD {
                    continue;
                }
                let this = self.clone();
                self.spawn(async move {
                    // A stand-in is connected to no aggregator.
                    let [request @ .., _aggregator] =
                        call.split_messages::<5>().unwrap_or_default();
                    match this.answer_push(&this.members[&index], call.peer, &request, &[]).await {
                        Ok(reply) => drop(call.reply(reply)),
                        Err(error) => this
                            .report_failure(format!("a stand-in cannot answer a call: {error:#}")),
                    }
                });
            }
        }
    }

    fn is_mute(&self, index: ValIndex) -> bool {
        self.list_faults(index, 0.0).any(|fault| fault == FaultKind::Mute)
    }

    async fn serve_stream(
        self: &Arc<Self>,
        member: &StandIn,
        Incoming { peer, kind, mut stream, .. }: Incoming,
    ) -> coreguard_network::Result<()> {
        // A builder tries stand-ins only after the real group has left its core.
        if matches!(kind, kind::SUBMIT_AND_WATCH | kind::SUBMIT_DIRECT | kind::WATCH_PACKAGE) {
            self.add_to_counter("submissions_refused", 1);
            stream.reset(Refusal::from(Reason::Overloaded).to_stream_code());
            return Ok(());
        }
        stream.set_dormant(kind == kind::PUSH_SHARD_EARLY);
        let (mut request, mut arrival_times) = (Vec::new(), Vec::new());
        while let Some(message) = stream.receive_optional(usize::MAX).await? {
            request.push(message);
            arrival_times.push(get_timestamp());
        }
        if is_data_request(kind) && self.is_mute(member.index) {
            sleep(MUTE_TIMEOUT).await;
            return Ok(());
        }
        let reply = match kind {
            kind::PUSH_SHARD | kind::PUSH_SHARD_EARLY => self
                .answer_push(member, peer, &request, &arrival_times)
                .await
                .map(|reply| vec![reply]),
            _ => self.answer_request(member, kind, &request.concat()),
        };
        match reply.map_err(anyhow::Error::downcast::<Reason>) {
            Ok(messages) => {
                stream.set_class(TrafficClass::Critical);
                stream.send_all(messages).await?;
                stream.finish();
            }
            Err(Ok(reason)) => stream.reset(Refusal::from(reason).to_stream_code()),
            Err(Err(error)) => {
                self.report_failure(format!("a stand-in cannot answer CE {kind}: {error:#}"));
            }
        }
        Ok(())
    }

    async fn answer_push(
        &self,
        member: &StandIn,
        sender: PeerId,
        request: &[Bytes],
        arrival_times: &[Timestamp],
    ) -> anyhow::Result<Bytes> {
        let (guarantee, parts, early_times) = match (request, arrival_times) {
            ([_header, parts @ .., guarantee], &[_, bundle_time, segments_time, _, _]) => {
                (guarantee, parts, Some([bundle_time, segments_time]))
            }
            ([guarantee, parts @ ..], _) => (guarantee, parts, None),
            ([], _) => bail!("the request is empty"),
        };
        let [bundle_shard, segment_shards, justification] = <&[Bytes; 3]>::try_from(parts)?.clone();
        let guarantee = VerifiedGuarantee::decode_trusted(guarantee)?;
        let package_id = self.find_sampled_id(&guarantee)?;
        self.measure_arrival(package_id, sender, member.index, early_times);
        let shard = Shard { bundle_shard, segment_shards, justification };
        self.store_shard(package_id, &guarantee, member.index, shard);
        self.measurements.wait_for_reply_time(Instant::now()).await;
        Ok(encode(&self.sign_assurance(member, &guarantee)))
    }

    /// Returns the ID of the real builder's package that `guarantee` reports on.
    pub(super) fn find_sampled_id(&self, guarantee: &VerifiedGuarantee) -> anyhow::Result<u32> {
        let payload_hash = guarantee.report().results[0].payload_hash.0;
        self.plan.sampled_ids.get(&payload_hash).copied().context("unknown payload")
    }

    pub(super) fn store_shard(
        &self,
        package_id: u32,
        guarantee: &VerifiedGuarantee,
        holder: ValIndex,
        shard: Shard,
    ) {
        self.add_to_counter("pushes_received", 1);
        let shard_index = self.get_shard_index(&self.members[&holder], guarantee);
        let mut ledger = self.ledger.write();
        ledger.insert_guarantee(package_id, guarantee);
        ledger.insert_shard(guarantee, shard_index, shard);
    }

    /// Skips a package that waited for a rotation, because the plan delays the stand-ins' own.
    pub(super) fn measure_arrival(
        &self,
        package_id: u32,
        sender: PeerId,
        assurer: ValIndex,
        early_times: Option<[Timestamp; 2]>,
    ) {
        let (package, timebase) = (self.plan.get_package(package_id), self.layout.timebase);
        let due_time = timebase.get_time(package.planned.due_slot);
        let group = self.layout.get_guarantors(package.core, timebase.get_network_slot(due_time));
        let is_sender =
            |index: &_| self.real_validators.get(index).is_some_and(|peer| peer.id == sender);
        let Some(sender) = group.into_iter().find(is_sender) else { return };
        let excluded_time = Duration::from_secs_f64(package.planned.refine_ms / 1e3)
            + self.layout.get_round_trip_time(&self.scenario, sender, assurer) / 2;
        let get_offset =
            |time: Timestamp| time as i64 - due_time as i64 - excluded_time.as_micros() as i64;
        let arrival = Arrival {
            early_us: early_times.map(|times| times.map(get_offset)),
            end_us: get_offset(get_timestamp()),
        };
        self.measurements.record_arrival((package.class, due_time, package_id), assurer, arrival);
    }

    /// Answers a request of at most one `message`. An error that is a [`Reason`] is a refusal.
    fn answer_request(
        self: &Arc<Self>,
        member: &StandIn,
        stream_kind: u8,
        message: &[u8],
    ) -> anyhow::Result<Vec<Bytes>> {
        Ok(match stream_kind {
            kind::GET_NODE_STATUS => vec![encode(&NodeStatus {
                time_ms: get_timestamp() / 1_000,
                schedule_end_epoch: self.layout.schedule.end_epoch(),
                first_signable_anchor: Some(0),
                first_synced_anchor: 0,
            })],
            kind::GET_NETWORK_TIME => {
                let time_ms = get_timestamp() / 1_000;
                vec![encode(&NetworkTime { time_ms, floor_ms: time_ms })]
            }
            kind::GET_PROCESS_INFO => {
                vec![encode(&ProcessInfo { uptime_ms: 0, version: "stand-in".into() })]
            }
            kind::LIST_DISCONNECTED_PEERS => vec![encode(&Vec::<ValIndex>::new())],
            // A client asks after an unanswered dial. No validator of a run announces an address.
            kind::EXCHANGE_ADDRESSES => vec![encode(&Vec::<AddressAnnouncement>::new())],
            kind::LIST_GUARANTEES => {
                let entries = self.ledger.read().list_positions(decode(message)?);
                vec![encode(&ListResponse { is_synced: true, entries })]
            }
            kind::FIND_GUARANTEES => (decode_sequence(message)?.into_iter())
                .map(|key| match self.ledger.read().find_guarantee(key) {
                    Some(found) => encode(&GuaranteeLookup::Found(vec![found.guarantee().clone()])),
                    None => encode(&GuaranteeLookup::Unknown),
                })
                .collect(),
            kind::GET_CUSTODY_STATUS => vec![encode(&CustodyStatus {
                complete_anchor_end: self.layout.timebase.get_network_slot(get_timestamp()),
                unsynced_slot_count: 0,
                missing_shard_count: 0,
                unrecoverable_shard_count: 0,
                is_disk_failing: false,
            })],
            kind::GET_REPAIR_STATUS => vec![encode(&RepairStatus::default())],
            kind::GET_ASSURANCE => {
                let guarantee = self.find_held_guarantee(member, decode(message)?)?;
                vec![encode(&self.sign_assurance(member, &guarantee))]
            }
            kind::CHECK_SHARDS => {
                let is_held = |position: ListPosition| {
                    self.find_held_guarantee(member, position.report_hash).is_ok()
                };
                vec![encode(&Vec::from_iter(decode_sequence(message)?.into_iter().map(is_held)))]
            }
            kind::GET_PACKAGE => {
                let PackageRequest { package_hash, .. } = decode(message)?;
                let ledger = self.ledger.read();
                vec![ledger.packages.get(&package_hash).ok_or(Reason::NotFound)?.encoded().clone()]
            }
            kind::GET_SHARD => {
                let shard = self.find_shard(decode(message)?)?;
                vec![shard.bundle_shard, shard.segment_shards, shard.justification]
            }
            kind::GET_BUNDLE_SHARD => {
                let shard = self.find_shard(decode(message)?)?;
                let digest = shard.compute_digest(self.layout.schedule.parameters().code());
                vec![shard.bundle_shard, justify_bundle_shard(&shard.justification, &digest)]
            }
            kind::GET_HELD_SEGMENT_SHARDS => {
                vec![self.read_segment_shards(decode_sequence(message)?)?]
            }
            kind::GET_SEGMENTS => self.read_segments(decode_sequence(message)?)?,
            kind::SUBMIT_TICKET => {
                self.accept_submission(member, decode(message)?).map(|()| Vec::new())?
            }
            kind::DELEGATE_TICKET => {
                vec![encode(&self.accept_delegation(member, decode(message)?)?)]
            }
            kind::FORWARD_ACKNOWLEDGED_TICKET => {
                vec![encode(&self.acknowledge_ticket(member, &decode(message)?)?)]
            }
            // A stand-in has no pool, and keeps no roots of expired packages.
            kind::QUERY_TICKET | kind::FIND_EXPIRED_ROOTS => Err(Reason::NotFound)?,
            kind::FETCH_TICKETS => vec![encode(&self.list_missing_tickets(&decode(message)?))],
            // Stand-ins do not vote, rebuild packages or queue them. Validators send such requests in
            // the background, at random times, and tolerate a peer that lacks a stream kind.
            _ => {
                self.add_to_counter("requests_unsupported", 1);
                bail!(Reason::Unsupported)
            }
        })
    }

    fn get_shard_index(&self, member: &StandIn, guarantee: &VerifiedGuarantee) -> u16 {
        self.layout.schedule.parameters().get_shard_index(guarantee.core(), member.index)
    }

    pub(super) fn sign_assurance(
        &self,
        member: &StandIn,
        guarantee: &VerifiedGuarantee,
    ) -> Assurance {
        Assurance::sign(self.layout.network(), guarantee, member.index, &member.key)
    }

    fn find_shard(&self, request: ShardRequest) -> Result<Shard, Reason> {
        self.ledger.read().find_shard(&self.plan, request).ok_or(Reason::NotFound)
    }

    /// Returns the guarantee of `report_hash`, if `member` holds its shard.
    fn find_held_guarantee(
        &self,
        member: &StandIn,
        report_hash: WorkReportHash,
    ) -> Result<VerifiedGuarantee, Reason> {
        let ledger = self.ledger.read();
        let guarantee = ledger.find_guarantee(GuaranteeKey::Report(report_hash));
        let is_held = |guarantee: &VerifiedGuarantee| {
            let shard_index = self.get_shard_index(member, guarantee);
            let request = ShardRequest { erasure_root: guarantee.erasure_root(), shard_index };
            ledger.find_shard(&self.plan, request).is_some()
        };
        guarantee.filter(is_held).ok_or(Reason::NotFound)
    }

    fn read_segment_shards(&self, parts: Vec<SegmentShardsRequest>) -> Result<Bytes, Reason> {
        self.add_to_counter("shard_requests_received", 1);
        let shard_len = self.layout.schedule.parameters().code().segment_shard_len();
        let mut reply = Vec::new();
        for SegmentShardsRequest { shard, segment_indices } in parts {
            let shard = self.find_shard(shard);
            reply.push(shard.is_ok().into());
            let Ok(Shard { segment_shards, .. }) = shard else { continue };
            for index in segment_indices {
                let segment_shard = segment_shards.chunks(shard_len).nth(index.into());
                reply.extend_from_slice(segment_shard.ok_or(Reason::IndexOutOfRange)?);
            }
        }
        Ok(reply.into())
    }

    fn read_segments(&self, parts: Vec<SegmentsRequest>) -> Result<Vec<Bytes>, Reason> {
        let (mut segments, mut proofs) = (Vec::new(), Vec::new());
        for SegmentsRequest { segments_root, segment_indices } in parts {
            let data = self.ledger.read().find_exports(&self.plan, segments_root);
            for index in segment_indices {
                let found = data.and_then(|data| data.get_segment(index.into()));
                let (segment, proof) = found.ok_or(Reason::NotFound)?;
                segments.extend_from_slice(segment);
                proofs.extend_from_slice(proof);
            }
        }
        Ok(vec![segments.into(), proofs.into()])
    }
}
