//! Listing guarantees (CE 208 and 214).

use std::{collections::BTreeSet, ops::Range};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    CoreIndex, Epoch, PeerDetails, Slot, Statement, ValIndex, VerifiedGuarantee, Votes,
    WorkReportHash,
    messages::{
        GuaranteeKey, ListPosition, ListRequest, ListResponse, MAX_GUARANTEE_KEYS,
        MAX_LISTED_GUARANTEES, SealScope,
    },
};
use coreguard_request::{
    Fanout,
    methods::ListGuarantees,
    seals::{SealTally, SlotVotes},
};

use crate::{Client, Error};

/// The validators that are asked in turn for listed guarantees, before a search.
const MAX_COPIED_PEER_COUNT: usize = 4;
/// A request for guarantees has this many times fewer keys than one that failed.
const RETRY_DIVISOR: usize = 8;
/// A reply is cut at 1 MiB. One with fewer bytes of valid guarantees than this is not continued.
const MIN_CONTINUED_REPLY_LEN: usize = 1 << 19;

/// A merge of several validators' listings of one core.
#[derive(Clone, Copy)]
pub(crate) struct Listing<'a> {
    pub client: &'a Client,
    pub core: CoreIndex,
    /// Below the usual number of listers, the result may be incomplete.
    pub max_lister_count: usize,
    /// Selects positions to leave out.
    pub is_known: &'a (dyn Fn(&ListPosition) -> bool + Sync),
}

impl Listing<'_> {
    pub async fn run(
        self,
        epoch: &Epoch,
        anchor_slots: Range<Slot>,
    ) -> Result<Vec<VerifiedGuarantee>, Error> {
        let Self { client, core, .. } = self;
        client.check_core(core)?;
        let parameters = client.parameters();
        let (slot, max_slots) =
            (client.get_current_slot(), ListRequest::get_max_core_slots(parameters));
        // Two thirds include an honest holder of every certified package.
        let lister_count = parameters.two_thirds().min(self.max_lister_count);
        let (mut listers, mut guarantees) = (client.shuffle_validators(), Vec::new());
        let mut first_slot = anchor_slots.start;
        // A guarantor's clock may already be in the next slot.
        while first_slot < anchor_slots.end.min(slot.saturating_add(2)) {
            let range = first_slot..anchor_slots.end.min(first_slot.saturating_add(max_slots));
            first_slot = range.end;
            guarantees.extend(self.list_range(epoch, &mut listers, lister_count, range).await?);
        }
        Ok(guarantees)
    }

    /// Lists a range that fits one request, and removes validators that lie from `listers`.
    async fn list_range(
        &self,
        epoch: &Epoch,
        listers: &mut Vec<ValIndex>,
        lister_count: usize,
        anchor_slots: Range<Slot>,
    ) -> Result<Vec<VerifiedGuarantee>, Error> {
        let Self { client, core, is_known, .. } = *self;
        let Range { start: first_slot, end: end_slot } = anchor_slots;
        let mut request = ListRequest { first_slot, end_slot, core: Some(core), after: None };
        let mut guarantees = Vec::new();
        loop {
            let pages = client.fetch_pages(epoch, listers, lister_count, request).await?;
            // Beyond the end of the shortest full page, some listing is not known yet.
            let last_position = pages
                .iter()
                .filter_map(|(_, page)| page.get(MAX_LISTED_GUARANTEES - 1))
                .min()
                .copied();
            let is_in_round = |position: &&ListPosition| {
                Some(**position) > request.after
                    && !is_known(position)
                    && last_position.is_none_or(|last| **position <= last)
            };
            let positions =
                pages.iter().flat_map(|(_, page)| page).filter(is_in_round).copied().collect();
            let peers = Vec::from_iter(
                pages.iter().map(|(lister, _)| epoch.get_validator(*lister).to_peer()),
            );
            let mut found = client.copy_listed(&peers, positions).await?;
            found.retain(|guarantee| {
                guarantee.core() == core && anchor_slots.contains(&guarantee.anchor_slot())
            });

            // A validator that invents entries could otherwise prolong the listing without end.
            let verified: BTreeSet<_> = found.iter().map(ListPosition::from).collect();
            for (lister, page) in &pages {
                if page.iter().filter(is_in_round).any(|position| !verified.contains(position)) {
                    listers.retain(|other| other != lister);
                }
            }
            guarantees.extend(found);
            if last_position.is_none() {
                return Ok(guarantees);
            }
            request.after = last_position;
        }
    }
}

impl Client {
    /// Returns the retained guarantees of `core` that are anchored in `anchor_slots`, oldest first.
    ///
    /// Each is verified. Settled slots are listed from the validators' seals, and the others from
    /// their listings. It fails unless two thirds of the validators answer for each slot.
    pub async fn list_guarantees(
        &self,
        core: CoreIndex,
        anchor_slots: Range<Slot>,
    ) -> Result<Vec<VerifiedGuarantee>, Error> {
        let resolved_count = self.address_book.get_resolved_count();
        let result = Box::pin(self.list_retained(core, anchor_slots.clone())).await;
        if result.is_err() && self.address_book.has_resolved_since(resolved_count).await {
            return Box::pin(self.list_retained(core, anchor_slots)).await;
        }
        result
    }

    async fn list_retained(
        &self,
        core: CoreIndex,
        anchor_slots: Range<Slot>,
    ) -> Result<Vec<VerifiedGuarantee>, Error> {
        self.sync_clock().await;
        self.check_core(core)?;
        let (overtaken_ranges, mut first_slot) =
            self.find_listed_anchors(anchor_slots.clone()).await?;
        let (parameters, slot) = (self.parameters(), self.recovery.get_retention_slot());
        let (settled_end, mut guarantees) = (parameters.get_settled_anchor_end(slot), Vec::new());
        let listing =
            Listing { client: self, core, max_lister_count: usize::MAX, is_known: &|_| false };
        // The seal of an expired slot does not show whether its validator has compared that slot.
        for range in overtaken_ranges {
            guarantees.extend(listing.run(&*self.fetch_confirmed_epoch().await?, range).await?);
        }
        loop {
            let settled_slots = first_slot..settled_end.min(anchor_slots.end);
            let scope = SealScope::new(parameters, settled_slots, [core].into());
            let (scope_end, is_empty) = (scope.anchor_slots.end, scope.anchor_slots.is_empty());
            if !is_empty {
                first_slot = self.list_sealed(scope, &mut guarantees).await?;
            }
            if is_empty || first_slot < scope_end {
                break;
            }
        }
        let epoch = self.fetch_confirmed_epoch().await?;
        guarantees.extend(listing.run(&epoch, first_slot..anchor_slots.end).await?);
        Ok(guarantees)
    }

    /// Returns the parts of `anchor_slots` that a listing covers: ascending ranges with the packages
    /// that a jump of the network's time has overtaken, and [`Self::find_first_retained_anchor`].
    pub async fn find_listed_anchors(
        &self,
        anchor_slots: Range<Slot>,
    ) -> Result<(Vec<Range<Slot>>, Slot), Error> {
        let first_retained = self.find_first_retained_anchor(anchor_slots.start).await?;
        let (end_slot, mut ranges) = (first_retained.min(anchor_slots.end), Vec::new());
        if anchor_slots.start >= end_slot {
            return Ok((ranges, first_retained));
        }
        let (epoch, slot) =
            (self.fetch_confirmed_epoch().await?, self.recovery.get_retention_slot());
        let mut first_slot =
            Box::pin(self.poll_stored_anchor(&epoch, slot)).await?.max(anchor_slots.start);
        let mut max_len = self.parameters().get_expiry_slot(0);
        while first_slot < end_slot {
            // The slots that a jump leaves out are empty, and may be millions.
            if end_slot - first_slot > max_len {
                first_slot = Box::pin(self.skip_empty_slots(&epoch, first_slot..end_slot)).await?;
            }
            let range = first_slot..first_slot.saturating_add(max_len).min(end_slot);
            // Doubling bounds the number of ranges that invented entries can cause.
            (first_slot, max_len) = (range.end, max_len.saturating_mul(2));
            ranges.extend((!range.is_empty()).then_some(range));
        }
        Ok((ranges, first_retained))
    }

    /// Returns the first of `anchor_slots` in which any of two thirds lists a report, or else their end.
    async fn skip_empty_slots(
        &self,
        epoch: &Epoch,
        anchor_slots: Range<Slot>,
    ) -> Result<Slot, Error> {
        let Range { start: first_slot, end: end_slot } = anchor_slots;
        let request = ListRequest { first_slot, end_slot, core: None, after: None };
        let (listers, page_count) = (self.shuffle_validators(), self.parameters().two_thirds());
        let pages = self.fetch_pages(epoch, &listers, page_count, request).await?;
        let first_positions = pages.iter().filter_map(|(_, page)| page.first());
        Ok(first_positions.min().map_or(end_slot, |position| position.anchor_slot))
    }

    /// Returns what the last known validators list, after [`Self::list_guarantees`] has failed with
    /// [`Error::UnknownEpoch`]. They may have been replaced, so the result may be incomplete.
    pub async fn list_known_guarantees(
        &self,
        core: CoreIndex,
        anchor_slots: Range<Slot>,
    ) -> Result<Vec<VerifiedGuarantee>, Error> {
        let listing =
            Listing { client: self, core, max_lister_count: usize::MAX, is_known: &|_| false };
        listing.run(&*self.fetch_latest_epoch().await?, anchor_slots).await
    }

    /// Lists the first slots of `scope` whose seals name every certified report, and returns their end.
    async fn list_sealed(
        &self,
        scope: SealScope,
        guarantees: &mut Vec<VerifiedGuarantee>,
    ) -> Result<Slot, Error> {
        let (parameters, cores) = (self.parameters(), scope.cores.clone());
        let is_sufficient = |tally: &SealTally| {
            tally.anchor_slots().all(|slot| {
                let SlotVotes { unlisted, listed, .. } = tally.count_listing_votes(slot);
                let is_known = |votes: &Votes| {
                    votes.get_count(Statement::Held) + votes.get_count(Statement::Open)
                        >= parameters.confirmation_threshold()
                        || votes.is_uncertified(parameters)
                };
                unlisted.is_uncertified(parameters) && listed.values().all(is_known)
            })
        };
        let tally = self.fetch_seals(scope, parameters.two_thirds(), is_sufficient).await?;
        let (mut end_slot, mut positions) = (tally.anchor_slots().start, BTreeSet::new());
        for anchor_slot in tally.anchor_slots() {
            let SlotVotes { unlisted, listed, .. } = tally.count_listing_votes(anchor_slot);
            if !unlisted.is_uncertified(parameters) {
                break;
            }
            let candidates = listed.into_iter().filter(|(_, votes)| {
                votes.has_honest_holder(parameters) || !votes.is_uncertified(parameters)
            });
            positions.extend(
                candidates.map(|(report_hash, _)| ListPosition { anchor_slot, report_hash }),
            );
            end_slot = anchor_slot + 1;
        }
        let found = self.copy_sealed(&tally, positions).await?;
        guarantees.extend(found.into_iter().filter(|guarantee| cores.contains(&guarantee.core())));
        Ok(end_slot)
    }

    /// Returns the guarantees at those of `positions` that exist, in order.
    pub(crate) async fn copy_sealed(
        &self,
        tally: &SealTally,
        positions: BTreeSet<ListPosition>,
    ) -> Result<Vec<VerifiedGuarantee>, Error> {
        let mut holders = Vec::from_iter(
            positions.first().into_iter().flat_map(|&first| tally.list_holders(first)),
        );
        self.shuffle(&mut holders);
        self.copy_listed(&holders, positions).await
    }

    /// Returns the first `page_count` pages that synced validators among `listers` send.
    async fn fetch_pages(
        &self,
        epoch: &Epoch,
        listers: &[ValIndex],
        page_count: usize,
        request: ListRequest,
    ) -> Result<Vec<(ValIndex, Vec<ListPosition>)>, Error> {
        let fetch_page = |lister| async move {
            let peer = epoch.get_validator(lister).to_peer();
            let ListResponse { is_synced, entries } =
                self.call::<ListGuarantees>(peer, &request).await.ok()?;
            let is_ordered = entries.is_sorted_by(|left, right| left < right)
                && entries.first().is_none_or(|first| Some(*first) > request.after);
            // A follower verifies no entry before its boundary, so those could fill pages without end.
            let anchor_slots = request.first_slot..request.end_slot;
            let is_in_range = entries.iter().all(|entry| anchor_slots.contains(&entry.anchor_slot));
            (is_synced && is_ordered && is_in_range).then_some((lister, entries))
        };
        let responses = Fanout::new(listers.iter().copied().map(fetch_page), 2 * page_count + 2);
        let pages = responses.collect_answers(page_count).await;
        if pages.len() < page_count {
            return Err(Error::TooFewListings { required: page_count, actual: pages.len() });
        }
        Ok(pages)
    }

    /// As [`Self::find_listed`], but first asks a few of `peers`, one request at a time. A search asks
    /// several validators for every position, and keeps nothing if its replies are too long or slow.
    pub(crate) async fn copy_listed(
        &self,
        peers: &[PeerDetails],
        mut positions: BTreeSet<ListPosition>,
    ) -> Result<Vec<VerifiedGuarantee>, Error> {
        let (mut guarantees, mut max_key_count) = (Vec::new(), MAX_GUARANTEE_KEYS);
        for peer in peers.iter().take(MAX_COPIED_PEER_COUNT) {
            let hashes = Vec::from_iter(positions.iter().map(|position| position.report_hash));
            let mut remaining = &hashes[..];
            while !remaining.is_empty() {
                let keys = &remaining[..remaining.len().min(max_key_count)];
                let reply = self.recovery.copy_guarantees(peer, keys, TrafficClass::Reads).await;
                let Ok(mut found) = reply else {
                    // The reply may have been too long for the link.
                    max_key_count = keys.len().div_ceil(RETRY_DIVISOR);
                    break;
                };
                remaining = &remaining[count_answered_keys(keys, &found)..];
                found.retain(|guarantee| positions.remove(&guarantee.into()));
                guarantees.extend(found);
            }
        }
        guarantees.extend(self.find_listed(positions).await?);
        guarantees.sort_by_key(|guarantee| ListPosition::from(guarantee));
        Ok(guarantees)
    }

    /// Returns the guarantees at those of `positions` that exist.
    pub(crate) async fn find_listed(
        &self,
        positions: BTreeSet<ListPosition>,
    ) -> Result<Vec<VerifiedGuarantee>, Error> {
        let keys: Vec<_> =
            positions.iter().map(|position| GuaranteeKey::Report(position.report_hash)).collect();
        let found = self.recovery.find_guarantees(&keys, TrafficClass::Reads).await?;
        Ok((positions.into_iter().zip(found))
            .filter_map(|(position, found)| {
                found.into_iter().find(|guarantee| ListPosition::from(guarantee) == position)
            })
            .collect())
    }
}

/// Returns how many of the first `keys` a reply with the guarantees `found` has answered.
fn count_answered_keys(keys: &[WorkReportHash], found: &[VerifiedGuarantee]) -> usize {
    let reply_len: usize = found.iter().map(|guarantee| guarantee.encode().len()).sum();
    let last = found.last().filter(|_| reply_len >= MIN_CONTINUED_REPLY_LEN);
    last.and_then(|last| keys.iter().position(|&key| key == last.report_hash()))
        .map_or(keys.len(), |index| index + 1)
}
