//! Records the signatures that leave a validator.
//!
//! Each record is one `write` that returns before its message is queued, so no SIGKILL separates
//! them. A node's own assurance inside a certificate is left to the builder that receives it.

use std::{
    collections::HashSet,
    fs::File,
    hash::{BuildHasher, RandomState},
    io::{self, Write},
    path::Path,
    sync::Arc,
};

use coreguard_ledger::{Entry, EventKind, FinalBlock, StateLimits};
use coreguard_network::MessageContext;
use coreguard_node::LedgerProbe;
use coreguard_protocol::{
    Assurance, Hash, ReportGuarantee, Slot, ValIndex, WorkPackageHash, WorkReportHash,
    codec::{Decode, Encode, decode_sequence, encode_sequence},
    messages::{
        GroupUpdate, GuaranteeLookup, RelayReply, ReportSignature, ShardParts, Status, kind,
    },
};
use jam_std_common::hash_encoded;
use parking_lot::Mutex;

use super::{fault_state::FaultState, shared_index::SharedIndex};
use crate::{
    checker::get_package_prefix,
    history::{BlockShape, HistoryReader, ValidatorEvent, ValidatorRecord},
    tickets::TicketEvent,
    timebase::get_timestamp,
};

/// Bounds the memory of [`Departures::seen_messages`].
const MAX_SEEN_MESSAGES: usize = 256;

pub(super) struct Recorder {
    file: File,
    index: ValIndex,
    first_held_slot: Slot,
    /// Present if another key holds `index` earlier or later in the run.
    pub shared_index: Option<SharedIndex>,
    faults: Arc<FaultState>,
    /// The packages that earlier processes of this node refined, and so may have signed.
    earlier_packages: HashSet<WorkPackageHash>,
    departures: Mutex<Departures>,
}

/// What has left this node, in this process or an earlier one.
#[derive(Default)]
struct Departures {
    signed_reports: HashSet<WorkReportHash>,
    /// By the hash of their encoding, so that one with other signers or another slot is new.
    guarantees: HashSet<Hash>,
    /// Hashes of recent messages with guarantees. One goes to hundreds of peers and is decoded once.
    seen_messages: HashSet<u64>,
    hasher: RandomState,
}

fn decode<T: Decode>(mut message: &[u8]) -> Option<T> {
    T::decode(&mut message).ok()
}

impl LedgerProbe for Recorder {
    fn uses_bls_key(&self) -> bool {
        true
    }

    fn get_state_limits(&self) -> StateLimits {
        StateLimits::default()
    }

    fn observe_block(&self, FinalBlock { block, events, .. }: &FinalBlock) {
        let certified = events.iter().filter(|event| event.kind == EventKind::Certified);
        let (header, body) = (&block.block.header, &block.block.body);
        let shape = BlockShape {
            age_ms: (get_timestamp() / 1_000).saturating_sub(header.time_ms),
            entry_count: body.entries.len() as u32,
            certified_count: certified.clone().count() as u32,
            statements_len: body.statements.encoded_size() as u32,
        };
        self.append(ValidatorEvent::BlockFinal {
            height: header.height,
            hash: header.compute_hash(),
            shape,
            round: block.certificate.ballot.round,
            certified: certified
                .map(|event| get_package_prefix(&event.entry.package_hash))
                .collect(),
        });
    }

    fn observe_shard(&self, _: Entry) {}

    fn observe_assurance(&self, _: Entry) {}
}

impl Recorder {
    /// Continues the history at `path`.
    pub fn open(
        path: &Path,
        index: ValIndex,
        first_held_slot: Slot,
        shared_index: Option<SharedIndex>,
        faults: Arc<FaultState>,
    ) -> io::Result<Self> {
        let (mut earlier_packages, mut departures, mut len) =
            (HashSet::new(), Departures::default(), 0);
        for record in HistoryReader::<ValidatorRecord>::open(path)? {
            len += record.encoded_size() as u64;
            match record.event {
                ValidatorEvent::Refined { package_hash, .. } => {
                    earlier_packages.insert(package_hash)
                }
                ValidatorEvent::ReportSigned { report_hash, .. } => {
                    departures.signed_reports.insert(report_hash)
                }
                ValidatorEvent::Guaranteed(guarantee) => {
                    departures.guarantees.insert(hash_encoded(&guarantee))
                }
                _ => continue,
            };
        }
        let file = File::options().append(true).open(path)?;
        // A kill may have truncated the last record, whose message then never left.
        file.set_len(len)?;
        let departures = Mutex::new(departures);
        Ok(Self {
            file,
            index,
            first_held_slot,
            shared_index,
            faults,
            earlier_packages,
            departures,
        })
    }

    /// Appends `event`. A failure ends the process, because an incomplete history proves nothing.
    pub fn append(&self, event: ValidatorEvent) {
        self.append_all([event]);
    }

    fn append_all(&self, events: impl IntoIterator<Item = ValidatorEvent>) {
        let time = get_timestamp();
        let bytes =
            encode_sequence(events.into_iter().map(|event| ValidatorRecord { time, event }));
        if let Err(error) = (&self.file).write_all(&bytes) {
            eprintln!("cannot write the history: {error}");
            std::process::exit(1);
        }
    }

    pub fn was_refined_before_restart(&self, package_hash: &WorkPackageHash) -> bool {
        self.earlier_packages.contains(package_hash)
    }

    /// Records this node's signatures in an outgoing message.
    pub fn record_message(&self, context: &MessageContext, message: &[u8]) {
        let MessageContext { is_initiator, message_index, subject, .. } = *context;
        match (context.kind, is_initiator, message_index) {
            (kind::PUSH_SHARD | kind::PUSH_SHARD_EARLY | kind::GET_ASSURANCE, false, _) => {
                self.record_assurances([subject.unwrap_or_default()])
            }
            (kind::PUSH_SHARDS, false, _) => {
                let replies: Vec<(WorkReportHash, Assurance)> = decode(message).unwrap_or_default();
                self.record_assurances(replies.into_iter().map(|(report_hash, _)| report_hash.0));
            }
            (kind::PUSH_SHARDS, true, _) => {
                if let Some(shared_index) = &self.shared_index {
                    let batch = decode_sequence::<(ReportGuarantee, ShardParts)>(message);
                    for (guarantee, _) in batch.unwrap_or_default() {
                        shared_index.set_report(&guarantee.report);
                    }
                }
            }
            (kind::RELAY_SHARDS, false, _) => {
                let RelayReply { assurances, .. } = RelayReply::decode(message).unwrap_or_default();
                if self.has_own_assurance(&assurances, subject) {
                    self.record_assurances([subject.unwrap_or_default()]);
                }
            }
            (kind::PUSH_SHARD | kind::RELAY_SHARDS | kind::ANNOUNCE_GUARANTEE, true, 0)
            | (kind::PUSH_SHARD_EARLY, true, 4)
                if self.is_new(message) =>
            {
                decode(message).into_iter().for_each(|guarantee| self.record_guarantee(guarantee));
            }
            (kind::SHARE_BUNDLE | kind::SHARE_PACKAGE, false, _) => {
                if let Some(ReportSignature { report_hash, .. }) = decode(message) {
                    self.record_signature(None, report_hash);
                }
            }
            (kind::UPDATE_GROUP, true, 1..) => match decode(message) {
                Some(GroupUpdate::Signed(signed)) => {
                    self.record_signature(subject.map(Into::into), signed.report_hash);
                }
                Some(GroupUpdate::Guaranteed(guarantee)) => self.record_guarantee(*guarantee),
                Some(GroupUpdate::Assured(assurances))
                    if self.has_own_assurance(&assurances, subject) =>
                {
                    self.record_assurances([subject.unwrap_or_default()]);
                }
                _ => {}
            },
            (kind::SUBMIT_AND_WATCH | kind::SUBMIT_DIRECT | kind::WATCH_PACKAGE, false, _) => {
                if let Some(Status::Guaranteed(guarantee)) = decode(message) {
                    self.record_guarantee(*guarantee);
                }
            }
            (kind::FORWARD_TICKET | kind::FORWARD_ACKNOWLEDGED_TICKET, true, _) => {
                self.append(ValidatorEvent::Ticket(TicketEvent::Forwarded));
            }
            (kind::QUERY_TICKET, true, _) => {
                self.append(ValidatorEvent::Ticket(TicketEvent::Queried))
            }
            (kind::FIND_GUARANTEES, false, _) => {
                if let Some(GuaranteeLookup::Found(guarantees)) = decode(message) {
                    guarantees.into_iter().for_each(|guarantee| self.record_guarantee(guarantee));
                }
            }
            _ => {}
        }
    }

    fn has_own_assurance(&self, assurances: &[Assurance], package_hash: Option<Hash>) -> bool {
        let package_hash = package_hash.unwrap_or_default().into();
        assurances.iter().any(|assurance| {
            assurance.validator == self.index
                && self
                    .shared_index
                    .as_ref()
                    .is_none_or(|shared| shared.is_own(assurance, package_hash))
        })
    }

    fn is_new(&self, message: &[u8]) -> bool {
        let Departures { seen_messages, hasher, .. } = &mut *self.departures.lock();
        if seen_messages.len() == MAX_SEEN_MESSAGES {
            seen_messages.clear();
        }
        seen_messages.insert(hasher.hash_one(message))
    }

    fn record_assurances(&self, subjects: impl IntoIterator<Item = [u8; 32]>) {
        let to_event = |subject: [u8; 32]| ValidatorEvent::Assured {
            subject_prefix: subject.as_chunks().0[0],
        };
        self.append_all(subjects.into_iter().map(to_event));
    }

    fn record_signature(&self, package_hash: Option<WorkPackageHash>, report_hash: WorkReportHash) {
        if let Some((shared_index, package_hash)) = self.shared_index.as_ref().zip(package_hash) {
            shared_index.set_report_hash(package_hash, report_hash);
        }
        self.append(ValidatorEvent::ReportSigned { package_hash, report_hash });
        self.departures.lock().signed_reports.insert(report_hash);
        self.faults.trigger();
    }

    /// A guarantee is served for its whole retention, so only a signature's first departure counts.
    fn record_guarantee(&self, guarantee: ReportGuarantee) {
        if let Some(shared_index) = &self.shared_index {
            shared_index.set_report(&guarantee.report);
        }
        let is_signer = guarantee.signatures.iter().any(|entry| entry.val_index == self.index);
        if !is_signer || guarantee.slot < self.first_held_slot {
            return;
        }
        let (package_hash, report_hash) =
            (guarantee.report.package_spec.hash, guarantee.report.hash());
        if !self.departures.lock().signed_reports.contains(&report_hash) {
            self.record_signature(Some(package_hash), report_hash);
        }
        // The lock keeps another thread from sending the guarantee before its record is written.
        let mut departures = self.departures.lock();
        if departures.guarantees.insert(hash_encoded(&guarantee)) {
            self.append(ValidatorEvent::Guaranteed(Box::new(guarantee)));
        }
    }
}
