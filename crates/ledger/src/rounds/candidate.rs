//! A proposed block, from its compact form to its validation.

use std::{sync::Arc, time::Duration};

use coreguard_protocol::{Hash, Public};

use super::{context::Context, origin::is_origin_acceptable, timing::POLL_INTERVAL};
use crate::{
    Block, Body, CompactBlock, Entry, MAX_BLOCK_RECORDS, MAX_LISTED_ENTRIES, Message, Round,
    Transition,
};

/// A valid block that is not final yet.
pub struct Candidate {
    pub hash: Hash,
    pub block: Block,
    pub transition: Transition,
}

impl Candidate {
    pub fn new(block: Block, transition: Transition) -> Arc<Self> {
        Arc::new(Self { hash: block.header.compute_hash(), block, transition })
    }

    pub fn validate(context: &Context, block: Block) -> Option<Arc<Self>> {
        let transition = context.state.apply_block(&block).ok()?;
        Some(Self::new(block, transition))
    }

    /// Returns how long to wait before checking again, unless this validator agrees with what only
    /// its own clock and schedule can confirm.
    pub fn check_against_host(&self, context: &Context, round: Round) -> Result<(), Duration> {
        let (host, Block { header, body }) = (context.host, &self.block);
        let Body { origin, records, .. } = body;
        let is_origin_known = origin.as_ref().is_none_or(|origin| {
            let parameters = context.state.parameters();
            // An earlier release on this validator may have excluded reports of any settled slot.
            let is_recent = host.get_network_time().is_some_and(|time| {
                parameters.get_slot(Duration::from_millis(header.time_ms))
                    >= parameters.get_settled_anchor_end(parameters.get_slot(time))
            });
            is_recent
                && host
                    .get_origin()
                    .is_some_and(|own| is_origin_acceptable(parameters, round, origin, &own))
        });
        if !is_origin_known || records.0.iter().any(|signed| host.has_other_record(&signed.record))
        {
            return Err(POLL_INTERVAL);
        }
        if header.time_ms == context.state.header().time_ms {
            return Ok(());
        }
        let own_time = host.get_network_time().ok_or(POLL_INTERVAL)?;
        match Duration::from_millis(header.time_ms).saturating_sub(own_time) {
            Duration::ZERO => Ok(()),
            remaining => Err(remaining.min(POLL_INTERVAL)),
        }
    }
}

/// How far a voter has come with a proposed block.
pub enum Assembly {
    /// The leader has been asked for the entries that are `None`.
    MissingEntries(Box<CompactBlock>, Vec<Option<Entry>>),
    /// It has been asked for the whole block with this hash.
    MissingBlock(Hash),
    Valid(Arc<Candidate>),
    Invalid,
}

impl Assembly {
    pub fn start(context: &mut Context, leader: Public, block: CompactBlock) -> Self {
        if block.get_entry_count() > MAX_LISTED_ENTRIES
            || block.get_record_count() > MAX_BLOCK_RECORDS
        {
            return Self::Invalid;
        }
        let entries = block.find_entries(context.state, &context.view.holdings.lock());
        let missing = Vec::from_iter(
            (0..).zip(&entries).filter(|(_, entry)| entry.is_none()).map(|(index, _)| index),
        );
        if missing.is_empty() {
            return Self::expand(context, leader, &block, entries.into_iter().flatten().collect());
        }
        context.send_message(leader, Message::GetEntries(block.header.compute_hash(), missing));
        Self::MissingEntries(block.into(), entries)
    }

    /// Takes the leader's reply to [`Message::GetEntries`].
    pub fn add_entries(
        &mut self,
        context: &mut Context,
        leader: Public,
        hash: Hash,
        fetched: Vec<Entry>,
    ) {
        if let Self::MissingEntries(block, entries) = self
            && block.header.compute_hash() == hash
        {
            let mut fetched = fetched.into_iter();
            let entries = entries.iter().filter_map(|entry| entry.or_else(|| fetched.next()));
            *self = Self::expand(context, leader, block, entries.collect());
        }
    }

    /// Takes the leader's reply to [`Message::GetBlock`].
    pub fn add_block(&mut self, context: &Context, block: Block) {
        if matches!(self, Self::MissingBlock(hash) if *hash == block.header.compute_hash()) {
            *self = Candidate::validate(context, block).map_or(Self::Invalid, Self::Valid);
        }
    }

    fn expand(
        context: &mut Context,
        leader: Public,
        block: &CompactBlock,
        entries: Vec<Entry>,
    ) -> Self {
        let records = context
            .host
            .get_records(context.state.get_schedule_end_epoch(), block.get_record_count());
        let Some(block) = block.expand(entries, records) else {
            let hash = block.header.compute_hash();
            context.send_message(leader, Message::GetBlock(hash));
            return Self::MissingBlock(hash);
        };
        Candidate::validate(context, block).map_or(Self::Invalid, Self::Valid)
    }
}
