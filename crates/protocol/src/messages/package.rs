//! Messages on a package's path from its builder to its receipt.
//!
//! # Direct submission
//!
//! ```text
//! CE 252 Submit directly
//! --> Core Index ++ len++[Guarantee] ++ Option<Validator Index> ++ Split (bool)
//! --> Work-Package
//! --> [Extrinsic], then Validator Index up to twice; or, if split, Part, repeatedly
//! <-- Status, repeatedly
//! Part = Offset in the bundle (u32) ++ at most 64 KiB of the extrinsics
//! ```
//!
//! The acceptor of CE 200 shares the package with its co-guarantors. A builder instead opens CE 252
//! to all three at once, and keeps its direction open. It then names each guarantor whose stream
//! has failed, and the acceptor shares the bundle with that one. The first message has up to 72
//! KiB, and may carry up to eight recent guarantees of packages that it imports from, so that the
//! acceptor fetches their segments at once. Each guarantor streams the assurances that it collects,
//! and those of the others once it knows a quorum. They are unverified, so the builder verifies
//! them and stops the streams when it has a quorum. A stream that is still open 300 ms later gets
//! `Available`. Release 0.3.0 refuses CE 252 as `Unsupported`.
//!
//! The index in the first message names an optional *aggregator*, which is a validator near the
//! builder. Assurers of small shards then also send their assurances there, and the builder reads
//! them unverified:
//!
//! ```text
//! CE 255 Aggregate assurances
//! --> Work-Package Hash
//! --> FIN
//! <-- len++[Assurance], repeatedly
//! ```
//!
//! A validator serves one such stream for each package, and passes on at most one assurance of each
//! validator.
//!
//! In a split upload, the builder sends each part to one guarantor, which forwards it to the other
//! two. It opens the stream to all three, even with no parts. Nothing replaces a lost or false
//! part, so after any failure the builder cancels all three streams and uses CE 200.

use bytes::Bytes;
use coreguard_coding::{Commitment, Shard};

use crate::{
    Assurance, Certificate, CoreIndex, Group, Mappings, Parameters, Refusal, ReportGuarantee,
    Signature, ValIndex, WorkPackageHash, WorkReportHash,
    codec::{self, Decode, Encode},
};

/// A bound on an encoded [`Status`] or [`GroupUpdate`]: 1,023 assurances, or a guarantee.
pub const MAX_STATUS_LEN: usize = 72 << 10;

/// A bound on a message that holds several shards.
pub const MAX_BATCH_LEN: usize = 256 << 10;

/// The most shards in one CE 213 message.
pub const MAX_BATCHED_SHARDS: usize = 256;

/// A bound on the reply to CE 213.
pub const MAX_BATCH_REPLY_LEN: usize = MAX_BATCHED_SHARDS * 100;

/// The most segments in one CE 246 request.
pub const MAX_COPIED_IMPORTS: usize = 64;

/// The length of that request.
pub const MAX_COPY_REQUEST_LEN: usize = 33 + MAX_COPIED_IMPORTS * 34;

/// The most guarantees of one [`DirectHeader`] that a guarantor uses.
pub const MAX_OFFERED_PARENTS: usize = 8;

/// The most bytes in one bundle part. Each hop delays a streamed bundle by one: 1 ms at 500 Mbit/s.
pub const PART_LEN: usize = 64 << 10;

/// A shard inside a larger message: CE 137's three messages, each with a length prefix.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ShardParts([Bytes; 3]);

impl ShardParts {
    /// Splits an encoded `Vec<(ValIndex, ShardParts)>` without copying its shards, which stay encoded.
    pub fn split_row(message: &Bytes) -> Result<Vec<(ValIndex, Bytes)>, codec::DecodeError> {
        let (mut input, mut shards) = (&message[..], Vec::new());
        for _ in 0..decode_len(&mut input)? {
            let validator = codec::decode_prefix(&mut input)?;
            let start = message.len() - input.len();
            take_parts(&mut input)?;
            shards.push((validator, message.slice(start..message.len() - input.len())));
        }
        codec::decode::<()>(input).map(|()| shards)
    }

    /// Decodes an encoded `[(ReportGuarantee, ShardParts)]`. Its shards are slices of `message`.
    pub fn split_batch(
        message: &Bytes,
    ) -> Result<Vec<(ReportGuarantee, Self)>, codec::DecodeError> {
        let (mut input, mut batch) = (&message[..], Vec::new());
        while !input.is_empty() {
            let guarantee = codec::decode_prefix(&mut input)?;
            batch.push((
                guarantee,
                Self(take_parts(&mut input)?.map(|part| message.slice_ref(part))),
            ));
        }
        Ok(batch)
    }
}

fn decode_len(input: &mut &[u8]) -> Result<usize, codec::DecodeError> {
    Ok(codec::decode_prefix::<jam_codec::Compact<u32>>(input)?.0 as usize)
}

/// Removes an encoded [`ShardParts`] from the start of `input`, and returns its parts.
fn take_parts<'a>(input: &mut &'a [u8]) -> Result<[&'a [u8]; 3], codec::DecodeError> {
    let mut take_part = || {
        let len = decode_len(input)?;
        let to_error = || codec::DecodeError::Invalid("a shard is truncated".into());
        input.split_off(..len).ok_or_else(to_error)
    };
    Ok([take_part()?, take_part()?, take_part()?])
}

impl From<Shard> for ShardParts {
    fn from(shard: Shard) -> Self {
        Self([shard.bundle_shard, shard.segment_shards, shard.justification])
    }
}

impl From<ShardParts> for Shard {
    fn from(ShardParts([bundle_shard, segment_shards, justification]): ShardParts) -> Self {
        Self { bundle_shard, segment_shards, justification }
    }
}

/// The first message of CE 241. It only bounds the early bytes; the guarantee says what they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub struct EarlyShardHeader {
    pub package_hash: WorkPackageHash,
    pub core: CoreIndex,
    pub bundle_len: u32,
    pub export_count: u16,
}

impl EarlyShardHeader {
    /// Returns the lengths of one validator's bundle shard and segment shards, or `None` if the
    /// package exceeds the Gray Paper's limits.
    pub fn get_part_lens(&self, parameters: &Parameters) -> Option<[usize; 2]> {
        let (code, bundle_len, export_count) =
            (parameters.code(), self.bundle_len as usize, self.export_count.into());
        let commitment = Commitment { code, erasure_root: [0; 32], bundle_len, export_count };
        (bundle_len <= jam_std_common::max_bundle_size()
            && u32::from(self.export_count) <= jam_types::max_exports())
        .then(|| [code.bundle_shard_len(bundle_len), commitment.get_segment_shards_len()])
    }
}

/// An aggregator costs a datagram per assurance. It is used if it can shorten a round trip by this much.
pub const MIN_AGGREGATOR_GAIN: std::time::Duration = std::time::Duration::from_millis(50);

/// The first message of CE 252, of at most [`MAX_STATUS_LEN`] bytes.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct DirectHeader {
    /// The package's core.
    pub core: CoreIndex,
    /// Recent guarantees of packages that it imports from, which the acceptor may not have stored yet.
    pub parents: Vec<ReportGuarantee>,
    /// A validator near the builder, at which the builder has opened CE 255.
    pub aggregator: Option<ValIndex>,
    /// Whether the builder divides the extrinsics between guarantors, which forward their bundle parts.
    pub is_split: bool,
}

/// The first message of CE 134. The acceptor derives all of it again and refuses a difference.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub struct ShareHeader {
    pub core: CoreIndex,
    pub shard_count: ValIndex,
    pub mappings: Mappings,
}

/// The first message of CE 244. It has no mappings, so a lead shares before it has resolved them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct SharePlan {
    /// The package's core.
    pub core: CoreIndex,
    /// The way of the bytes that come from the lead.
    pub route: ShareRoute,
    /// Whether those bytes are the whole bundle. Otherwise they end with the extrinsics.
    pub has_imports: bool,
}

/// What follows the package in CE 244.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum ShareRoute {
    /// The lead's bytes in the order of their arrival. Each message is a *bundle part*: an offset in
    /// the bundle as `u32`, and at most 64 KiB.
    Direct,
    /// The same, and the acceptor forwards them to the third guarantor (CE 245).
    ChainMiddle,
    /// The growing number of the bundle's bytes at the lead, as `u32`. The third guarantor sends the bytes.
    ChainEnd,
    /// Nothing. The sender has signed the package, which the acceptor only counts against its limits.
    Announcement,
}

/// A guarantor's signature, with the hash that it signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub struct ReportSignature {
    pub report_hash: WorkReportHash,
    pub signature: Signature,
}

/// The message of CE 239, which a guarantor sends before each refine. It replaces the sender's last one,
/// and holds for two slots.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ShardClaims {
    /// The guarantors to whose packages it applies.
    pub group: Group,
    /// By validator: the sender's least round-trip time, or 255 if they are not connected.
    pub round_trips: Vec<u8>,
    /// How long the sender's tasks wait for a CPU.
    pub queueing_delay: u8,
    /// The claims hold only for packages whose bundle shard and segment shards have at most this length.
    pub max_shard_len: u32,
    /// The validators outside the sender's third whose shards it will push at once.
    pub validators: Vec<ValIndex>,
}

impl ShardClaims {
    /// The unit of `round_trips` and `queueing_delay`.
    pub const TIME_UNIT: std::time::Duration = std::time::Duration::from_millis(2);
}

/// What a guarantor tells its co-guarantors about one package.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum GroupUpdate {
    /// The sender signed a report and will scatter its third of the shards.
    Signed(ReportSignature),
    /// The guarantee, for a co-guarantor that has not signed that report.
    Guaranteed(Box<ReportGuarantee>),
    /// Assurances that the sender collected since its last update.
    Assured(Vec<Assurance>),
    /// The sender has started to compute the report, and expects to sign after this many milliseconds.
    /// This update and the next have streams of their own, because earlier releases refuse them.
    Computing(u32),
    /// The sender leaves the report, and its third of the shards, to the other two.
    Deferring,
}

/// How far a package has come at one guarantor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub enum Stage {
    /// Extrinsics or a shared bundle are arriving.
    Receiving,
    /// The extrinsics have arrived, and imports are being fetched.
    Importing,
    /// Refine and erasure coding are running, or wait for a CPU.
    Refining,
    /// The guarantor has signed and waits for a second signature.
    Signed,
    /// Shards are being pushed to assurers.
    Scattering,
}

/// Sent at admission and then periodically, so that a builder can leave a slow lead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Progress {
    /// The current stage.
    pub stage: Stage,
    /// Bytes of the bundle received in `Receiving` and `Importing`; assurances in `Scattering`. In
    /// `Refining` it is 1 while the package has a CPU, and 0 while it is queued.
    pub count: u32,
}

impl Progress {
    /// Returns whether the package has a CPU, at this guarantor or at both others.
    pub fn is_computing(self) -> bool {
        self.stage == Stage::Refining && self.count > 0
    }
}

/// What a guarantor tells a builder. The builder trusts none of it before verifying it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Status {
    /// The package is admitted and not yet available.
    Progress(Progress),
    /// Two guarantors signed. This does not yet promise durability.
    Guaranteed(Box<ReportGuarantee>),
    /// A quorum holds the shards of the guarantee sent before. This ends the stream.
    Available(Certificate),
    /// This guarantor has stopped working on the package. This ends the stream.
    Refused(Refusal),
    /// Further assurances of the guarantee sent before, which the guarantor has not verified (CE 252).
    Assured(Vec<Assurance>),
}

/// How busy a guarantor is. A builder prefers the lesser of two.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct GuarantorLoad {
    /// The packages that it is receiving or refining, or that wait for a CPU.
    pub pending_job_count: u32,
    /// The CPU time of refine and encoding, for the recent packages of other builders.
    pub recent_compute_ms: u32,
}

/// What one guarantor has admitted for one core during the last slot's duration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct BudgetUse {
    /// The packages of all builders.
    pub core_package_count: u32,
    /// Their length, as the core's `bytes_per_slot` counts it.
    pub core_bytes: u64,
    /// The packages of the requested builder.
    pub builder_package_count: u32,
    /// The length of their bundles and exports, as its quota counts it.
    pub builder_bytes: u64,
}

/// One core's packages at one guarantor. The last three fields count from the validator's start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct CoreQueue {
    /// The packages that have a CPU.
    pub running_count: u32,
    /// The packages that wait for a CPU or for memory.
    pub waiting_count: u32,
    /// The admitted packages that overload ended before they had a report.
    pub cancelled_count: u64,
    /// The packages refused as `Overloaded`.
    pub overloaded_count: u64,
    /// The packages refused as `RateLimited`.
    pub rate_limited_count: u64,
}

impl CoreQueue {
    /// Returns the larger of each field, for two guarantors of one core.
    pub fn merge(self, other: Self) -> Self {
        Self {
            running_count: self.running_count.max(other.running_count),
            waiting_count: self.waiting_count.max(other.waiting_count),
            cancelled_count: self.cancelled_count.max(other.cancelled_count),
            overloaded_count: self.overloaded_count.max(other.overloaded_count),
            rate_limited_count: self.rate_limited_count.max(other.rate_limited_count),
        }
    }
}

/// What some members of a row answered their relay.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RelayReply {
    /// The relay has not verified them.
    pub assurances: Vec<Assurance>,
    /// The members that refused because their disk is full. It has no length prefix.
    pub full_disks: Vec<ValIndex>,
}

impl RelayReply {
    /// Returns one message of CE 212.
    pub fn encode(&self) -> Bytes {
        [codec::encode(&self.assurances), codec::encode_sequence(&self.full_disks)].concat().into()
    }

    /// Decodes one message of CE 212.
    pub fn decode(mut message: &[u8]) -> Result<Self, codec::DecodeError> {
        let assurances = codec::decode_prefix(&mut message)?;
        Ok(Self { assurances, full_disks: codec::decode_sequence(message)? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn split_row_accepts_exactly_what_the_decoder_accepts() {
        let shard = ShardParts([vec![1; 200], vec![], vec![2; 3]].map(Bytes::from));
        let message = codec::encode(&vec![(7 as ValIndex, shard.clone()), (8, shard)]);
        let truncated = (0..=message.len()).map(|len| message.slice(..len));
        let altered = (0..message.len()).flat_map(|index| {
            [0, 1, 0x80, 0xff].map(|byte| {
                Bytes::from([&message[..index], &[byte], &message[index + 1..]].concat())
            })
        });
        for message in truncated.chain(altered) {
            let encode_shard = |(validator, shard)| (validator, codec::encode(&shard));
            let expected = codec::decode::<Vec<(ValIndex, ShardParts)>>(&message)
                .map(|shards| Vec::from_iter(shards.into_iter().map(encode_shard)));
            assert_eq!(ShardParts::split_row(&message).ok(), expected.ok());
        }
    }
}
