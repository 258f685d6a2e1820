//! A validator that serves reads from memory, and that can be told to misbehave.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_coding::{Exports, Shard, ShardDigest, justify_bundle_shard, justify_segment_shards};
use coreguard_network::{Endpoint, Incoming, TrafficClass};
use coreguard_protocol::{
    Assurance, ChainView, ErasureRoot, Reason, Refusal, Schedule, SegmentTreeRoot, Slot, ValIndex,
    VerifiedGuarantee, WorkPackageHash, codec, development,
    messages::{
        GuaranteeKey, GuaranteeLookup, ListPosition, MAX_READ_REQUEST_LEN, PackageRequest,
        SegmentShardsRequest, SegmentsRequest, ShardRequest, SurveyRequest, kind,
    },
};
use coreguard_recovery::{LocalSource, RefinedPackage};
use coreguard_runtime::{Clock, TokioClock};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;

use super::{SLOT, TestPackage};

/// The mean of the exponentially distributed time that a validator takes to answer.
const MEAN_SERVICE_TIME: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Behavior {
    #[default]
    Honest,
    /// Accepts streams and never answers.
    Mute,
    Delayed(Duration),
    /// Alters each 12 bytes of a reply with this probability.
    AlterShards(f64),
    /// Alters one byte of each message with this probability.
    AlterMessages(f64),
    /// Answers a lookup of an unknown key with `NotSynced`.
    Unsynced,
    /// Answers every lookup with the first guarantee that it has.
    WrongGuarantee,
}

pub struct Server {
    host: ValIndex,
    chain: Arc<Schedule>,
    clock: TokioClock,
    pub state: Mutex<ServerState>,
}

pub struct ServerState {
    pub behavior: Behavior,
    pub packages: BTreeMap<ErasureRoot, Arc<TestPackage>>,
    /// The kind of each stream accepted so far.
    pub request_kinds: Vec<u8>,
    pub queueing_delay: Duration,
    rng: ChaCha8Rng,
}

impl Server {
    pub fn spawn(
        host: ValIndex,
        chain: Arc<Schedule>,
        clock: TokioClock,
        endpoint: Endpoint,
    ) -> Arc<Self> {
        let (behavior, packages, request_kinds, queueing_delay) = Default::default();
        let rng = ChaCha8Rng::seed_from_u64(host.into());
        let state =
            Mutex::new(ServerState { behavior, packages, request_kinds, queueing_delay, rng });
        let server = Arc::new(Self { host, chain, clock, state });
        let acceptor = server.clone();
        tokio::spawn(async move {
            while let Some(incoming) = endpoint.accept().await {
                tokio::spawn(acceptor.clone().serve(incoming));
            }
        });
        server
    }

    pub fn store(&self, package: &Arc<TestPackage>) {
        self.state.lock().packages.insert(package.guarantee.erasure_root(), package.clone());
    }

    async fn serve(self: Arc<Self>, incoming: Incoming) -> coreguard_network::Result<()> {
        let Incoming { kind, mut stream, .. } = incoming;
        self.state.lock().request_kinds.push(kind);
        let request = stream.receive(MAX_READ_REQUEST_LEN).await?;
        stream.receive_end().await?;
        let behavior = self.state.lock().behavior;
        let quantile: f64 = self.state.lock().rng.random();
        sleep(MEAN_SERVICE_TIME.mul_f64(-(1.0 - quantile).ln())).await;
        match behavior {
            Behavior::Mute => {
                // Open streams are pinged, so this ends once every reader has timed out.
                sleep(SLOT + SLOT / 6).await;
                return Ok(());
            }
            Behavior::Delayed(delay) => sleep(delay).await,
            _ => {}
        }
        match self.build_reply(kind, &request) {
            Ok(messages) => {
                stream.set_class(TrafficClass::Critical);
                stream.send_all(messages.into_iter().map(|message| self.alter(message))).await?;
                stream.finish();
            }
            Err(refusal) => stream.reset(refusal.to_stream_code()),
        }
        Ok(())
    }

    fn alter(&self, message: Bytes) -> Bytes {
        let ServerState { behavior, rng, .. } = &mut *self.state.lock();
        let offsets: Vec<_> = match *behavior {
            Behavior::AlterShards(probability) => {
                (11..message.len()).step_by(12).filter(|_| rng.random_bool(probability)).collect()
            }
            Behavior::AlterMessages(probability)
                if !message.is_empty() && rng.random_bool(probability) =>
            {
                vec![rng.random_range(0..message.len())]
            }
            _ => return message,
        };
        let mut altered = message.to_vec();
        offsets.into_iter().for_each(|offset| altered[offset] ^= 0x10);
        altered.into()
    }

    fn build_reply(&self, stream_kind: u8, request: &[u8]) -> Result<Vec<Bytes>, Refusal> {
        Ok(match stream_kind {
            kind::GET_SHARD => {
                let Shard { bundle_shard, segment_shards, justification } =
                    self.get_shard(codec::decode(request)?)?;
                vec![bundle_shard, segment_shards, justification]
            }
            kind::GET_BUNDLE_SHARD => {
                let (shard, digest) = self.get_shard_with_digest(codec::decode(request)?)?;
                vec![shard.bundle_shard, justify_bundle_shard(&shard.justification, &digest)]
            }
            kind::GET_HELD_SEGMENT_SHARDS => {
                let read = |part| match self.read_segment_shards(&part) {
                    Ok(shards) => [vec![1], shards].concat(),
                    Err(_) => vec![0],
                };
                vec![codec::decode_sequence(request)?.into_iter().flat_map(read).collect()]
            }
            kind::GET_JUSTIFIED_SEGMENT_SHARDS => {
                let (mut shards, mut proofs) = (Vec::new(), Vec::new());
                for part in codec::decode_sequence(request)? {
                    shards.extend(self.read_segment_shards(&part)?);
                    let (shard, digest) = self.get_shard_with_digest(part.shard)?;
                    let (code, indices) = (self.chain.parameters().code(), &part.segment_indices);
                    let Shard { justification, segment_shards, .. } = &shard;
                    proofs.extend(
                        justify_segment_shards(
                            code,
                            justification,
                            &digest,
                            segment_shards,
                            indices,
                        )
                        .expect("the indices are in range"),
                    );
                }
                [vec![shards.into()], proofs].concat()
            }
            kind::GET_BUNDLE => {
                let package = self.get_package(codec::decode(request)?)?;
                vec![
                    self.is_guarantor(&package)
                        .then(|| package.bundle.clone())
                        .ok_or(Reason::NotFound)?,
                ]
            }
            kind::GET_PACKAGE => {
                let PackageRequest { package_hash, .. } = codec::decode(request)?;
                let refined = self.get_refined_package(package_hash).ok_or(Reason::NotFound)?;
                vec![refined.package.encoded().clone()]
            }
            kind::GET_SEGMENTS => {
                let SegmentsRequest { segments_root, segment_indices } = codec::decode(request)?;
                let exports = self.get_exports(&segments_root).ok_or(Reason::NotFound)?;
                let indices = segment_indices.into_iter().map(usize::from);
                let segments = indices.clone().filter_map(|index| exports.get_segment(index));
                let proofs = indices.filter_map(|index| exports.get_proof(index));
                vec![Vec::from_iter(segments).concat().into(), codec::encode_sequence(proofs)]
            }
            kind::FIND_GUARANTEES => {
                let keys = codec::decode_sequence(request)?.into_iter();
                keys.map(|key| codec::encode(&self.look_up(key))).collect()
            }
            kind::SURVEY_KEY => {
                let SurveyRequest { key, .. } = codec::decode(request)?;
                let mut page: Vec<_> =
                    self.find_guarantees(key).iter().map(ListPosition::from).collect();
                page.sort();
                vec![codec::encode(&page)]
            }
            kind::GET_ASSURANCE => {
                let found = self.find_guarantees(GuaranteeKey::Report(codec::decode(request)?));
                let guarantee = found.first().ok_or(Reason::NotFound)?;
                let key = development::get_seed(self.host.into()).derive_signing_key();
                vec![codec::encode(&Assurance::sign(
                    self.chain.network(),
                    guarantee,
                    self.host,
                    &key,
                ))]
            }
            _ => return Err(Reason::Unsupported.into()),
        })
    }

    fn look_up(&self, key: GuaranteeKey) -> GuaranteeLookup {
        let (mut found, state) = (self.find_guarantees(key), self.state.lock());
        match state.behavior {
            Behavior::Unsynced if found.is_empty() => return GuaranteeLookup::NotSynced,
            Behavior::WrongGuarantee => {
                found = state.packages.values().take(1).map(|p| p.guarantee.clone()).collect();
            }
            _ if found.is_empty() => return GuaranteeLookup::Unknown,
            _ => {}
        }
        GuaranteeLookup::Found(found.iter().map(|found| found.guarantee().clone()).collect())
    }

    fn is_guarantor(&self, package: &TestPackage) -> bool {
        package.guarantors.contains(&self.host)
    }

    fn get_package(&self, root: ErasureRoot) -> Result<Arc<TestPackage>, Reason> {
        self.state.lock().packages.get(&root).cloned().ok_or(Reason::NotFound)
    }

    fn get_shard(&self, request: ShardRequest) -> Result<Shard, Reason> {
        let package = self.get_package(request.erasure_root)?;
        let own_index =
            self.chain.parameters().get_shard_index(package.guarantee.core(), self.host);
        let is_held = request.shard_index == own_index || self.is_guarantor(&package);
        package.shards.get_shard(request.shard_index).filter(|_| is_held).ok_or(Reason::NotFound)
    }

    fn get_shard_with_digest(&self, request: ShardRequest) -> Result<(Shard, ShardDigest), Reason> {
        let guarantee = &self.get_package(request.erasure_root)?.guarantee;
        let shard = self.get_shard(request)?;
        let digest =
            shard.verify(&guarantee.get_commitment(self.chain.parameters()), request.shard_index);
        Ok((shard, digest.expect("the shard is committed to")))
    }

    fn read_segment_shards(&self, request: &SegmentShardsRequest) -> Result<Vec<u8>, Reason> {
        let row = self.get_shard(request.shard)?.segment_shards;
        let len = self.chain.parameters().code().segment_shard_len();
        let get_cell = |&index: &u16| &row[usize::from(index) * len..][..len];
        Ok(Vec::from_iter(request.segment_indices.iter().map(get_cell)).concat())
    }
}

impl LocalSource for Server {
    fn is_synced(&self) -> bool {
        self.state.lock().behavior != Behavior::Unsynced
    }

    fn get_retention_slot(&self) -> Slot {
        self.chain.parameters().get_slot(self.clock.now())
    }

    fn get_queueing_delay(&self) -> Duration {
        self.state.lock().queueing_delay
    }

    fn find_guarantees(&self, key: GuaranteeKey) -> Vec<VerifiedGuarantee> {
        let packages = &self.state.lock().packages;
        let guarantees = packages.values().map(|package| &package.guarantee);
        guarantees.filter(|guarantee| key.is_match(guarantee)).cloned().collect()
    }

    fn get_complete_end(&self, _hash: WorkPackageHash) -> Slot {
        0
    }

    fn get_refined_package(&self, hash: WorkPackageHash) -> Option<RefinedPackage> {
        let packages = &self.state.lock().packages;
        let found = packages
            .values()
            .find(|found| found.package.hash() == hash && self.is_guarantor(found))?;
        Some(RefinedPackage {
            package: found.package.clone(),
            segments_root: found.exports.root().into(),
        })
    }

    fn get_exports(&self, root: &SegmentTreeRoot) -> Option<Exports> {
        let packages = &self.state.lock().packages;
        let mut cached = packages.values().filter(|package| self.is_guarantor(package));
        cached
            .find(|package| package.exports.root() == root.0)
            .map(|package| package.exports.clone())
    }
}
