//! Lists guarantees: those of closed slots by the ledger's events, and the others by CE 208.
//!
//! For the open slots, merge the CE 208 pages of 2V/3 validators that say they are synced. If any
//! page is full, use the entries up to the lowest last entry of a full page, and continue after
//! that. Fetch each report's guarantee over CE 205. Stop asking a validator that lists a position
//! without a valid guarantee. While no validator has a head or the events, treat every slot as
//! open.
//!
//! Validators do not deny a pending entry, which a faulty leader may have invented. So one whose
//! guarantee the first few lack is omitted unless one of 2V/3 synced validators lists and supplies it.

use std::{cmp::Reverse, collections::BTreeSet, ops::Range};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    CoreIndex, Epoch, PeerDetails, Slot, ValIndex, Validator, VerifiedGuarantee, WorkReportHash,
    messages::{
        GuaranteeKey, ListPosition, ListRequest, ListResponse, MAX_GUARANTEE_KEYS,
        MAX_LISTED_GUARANTEES,
    },
};
use coreguard_request::{Fanout, methods::ListGuarantees};
use futures::{FutureExt, StreamExt, TryStreamExt, future::join_all, stream};

use crate::{Client, Error, decisions::Decision};

/// A page of closed slots ends with the slot in which it has this many guarantees, of up to 50 KB each.
pub(crate) const MAX_PAGE_LEN: usize = 2_048;
pub(crate) const MAX_CONCURRENT_LISTINGS: usize = 8;
/// The anchor slots of a page. Each empty page of closed slots doubles the next.
const PAGE_SLOTS: Slot = 2_048;
/// Pending entries whose anchor slots are further apart than this get separate listings.
const MAX_LISTED_GAP_SLOTS: Slot = 16;
/// The validators that are asked in turn for listed guarantees, before a search.
const MAX_COPIED_PEER_COUNT: usize = 4;
/// A request for guarantees has this many times fewer keys than one that failed.
const RETRY_DIVISOR: usize = 8;
/// A reply is cut at 1 MiB. One with fewer bytes of valid guarantees than this is not continued.
const MIN_CONTINUED_REPLY_LEN: usize = 1 << 19;

/// The first guarantees of a range of anchor slots. See [`Client::list_page`].
#[derive(Clone, Debug)]
pub struct ListedPage {
    /// The guarantees, oldest first.
    pub guarantees: Vec<VerifiedGuarantee>,
    /// The anchor slots that remain to be listed, if any do.
    pub remaining_slots: Option<Range<Slot>>,
}

impl ListedPage {
    fn new(guarantees: Vec<VerifiedGuarantee>, remaining_slots: Range<Slot>) -> Self {
        let remaining_slots = Some(remaining_slots).filter(|slots| !slots.is_empty());
        Self { guarantees, remaining_slots }
    }
}

/// Who is asked for the guarantee of a listed position.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Suppliers {
    /// Any validator, until one supplies it or two thirds deny it.
    All,
    /// The validators that list it. The page of one that fails does not count.
    Listers,
}

/// A merge of several validators' listings.
#[derive(Clone, Copy)]
pub(crate) struct Listing<'a> {
    pub client: &'a Client,
    pub epoch: &'a Epoch,
    pub cores: &'a BTreeSet<CoreIndex>,
    /// Below two thirds of the validators, the result may be incomplete.
    pub max_lister_count: usize,
    /// Selects positions to leave out.
    pub is_known: &'a (dyn Fn(&ListPosition) -> bool + Sync),
}

impl Listing<'_> {
    /// Lists `anchor_slots` in steps of `slot_count`, until one has a guarantee.
    pub async fn run_page(
        self,
        Range { mut start, end }: Range<Slot>,
        slot_count: Slot,
    ) -> Result<ListedPage, Error> {
        while start < end {
            let step_end = Some(start.saturating_add(slot_count).min(end));
            let step_end = step_end.filter(|&slot| slot <= self.client.get_current_slot());
            let guarantees = self.run(start..step_end.unwrap_or(end)).await?;
            start = step_end.unwrap_or(end);
            if !guarantees.is_empty() || start == end {
                return Ok(ListedPage::new(guarantees, start..end));
            }
            // The slots that a jump of the clocks leaves out may be millions.
            start = self.client.skip_empty_slots(self.epoch, start..end).await?;
        }
        Ok(ListedPage::new(Vec::new(), end..end))
    }

    pub async fn run(self, anchor_slots: Range<Slot>) -> Result<Vec<VerifiedGuarantee>, Error> {
        let list_core =
            |&core: &CoreIndex| self.list_core(core, anchor_slots.clone(), Suppliers::All);
        let listings = stream::iter(Vec::from_iter(self.cores.iter().map(list_core)));
        listings.buffer_unordered(MAX_CONCURRENT_LISTINGS).try_concat().boxed().await
    }

    async fn list_core(
        self,
        core: CoreIndex,
        anchor_slots: Range<Slot>,
        suppliers: Suppliers,
    ) -> Result<Vec<VerifiedGuarantee>, Error> {
        let (client, parameters) = (self.client, self.client.parameters());
        client.check_core(core)?;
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
            guarantees
                .extend(self.list_range(core, &mut listers, lister_count, range, suppliers).await?);
        }
        Ok(guarantees)
    }

    /// Lists a range that fits one request, and removes validators that lie from `listers`.
    async fn list_range(
        &self,
        core: CoreIndex,
        listers: &mut Vec<ValIndex>,
        lister_count: usize,
        anchor_slots: Range<Slot>,
        suppliers: Suppliers,
    ) -> Result<Vec<VerifiedGuarantee>, Error> {
        let Self { client, epoch, is_known, .. } = *self;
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
            let positions = pages.iter().map(|(_, page)| page.iter().filter(is_in_round).copied());
            let peers = Vec::from_iter(
                pages.iter().map(|(lister, _)| epoch.get_validator(*lister).to_peer()),
            );
            let mut found = match suppliers {
                Suppliers::All => {
                    let positions = positions.flatten().collect();
                    client.copy_listed(&peers, positions).await?
                }
                Suppliers::Listers => {
                    let positions = Vec::from_iter(positions.map(BTreeSet::from_iter));
                    client.copy_from_each(&peers, positions).boxed().await
                }
            };
            found.retain(|guarantee| {
                guarantee.core() == core && anchor_slots.contains(&guarantee.anchor_slot())
            });

            // A validator that invents entries could otherwise prolong the listing without end.
            let verified: BTreeSet<_> = found.iter().map(ListPosition::from).collect();
            let old_lister_count = listers.len();
            for (lister, page) in &pages {
                if page.iter().filter(is_in_round).any(|position| !verified.contains(position)) {
                    listers.retain(|other| other != lister);
                }
            }
            if suppliers == Suppliers::Listers && listers.len() < old_lister_count {
                continue;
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
    /// Each is verified. Of a closed slot, it returns those that the ledger has certified or not yet
    /// decided. Of an open slot, it returns those that any of two thirds of the validators list.
    pub async fn list_guarantees(
        &self,
        core: CoreIndex,
        anchor_slots: Range<Slot>,
    ) -> Result<Vec<VerifiedGuarantee>, Error> {
        collect_pages(anchor_slots, |slots| self.list_page(core, slots).boxed()).await
    }

    /// Returns what the last known validators list, after [`Self::list_guarantees`] has failed with
    /// [`Error::UnknownEpoch`]. They may have been replaced, so the result may be incomplete.
    pub async fn list_known_guarantees(
        &self,
        core: CoreIndex,
        anchor_slots: Range<Slot>,
    ) -> Result<Vec<VerifiedGuarantee>, Error> {
        collect_pages(anchor_slots, |slots| self.list_known_page(core, slots).boxed()).await
    }

    /// Returns the first few thousand guarantees of [`Self::list_guarantees`].
    pub async fn list_page(
        &self,
        core: CoreIndex,
        anchor_slots: Range<Slot>,
    ) -> Result<ListedPage, Error> {
        let resolved_count = self.address_book.get_resolved_count();
        let result = Box::pin(self.list_retained(core, anchor_slots.clone())).await;
        if result.is_err() && self.address_book.has_resolved_since(resolved_count).await {
            return Box::pin(self.list_retained(core, anchor_slots)).await;
        }
        result
    }

    /// Returns the first few thousand guarantees of [`Self::list_known_guarantees`].
    pub async fn list_known_page(
        &self,
        core: CoreIndex,
        anchor_slots: Range<Slot>,
    ) -> Result<ListedPage, Error> {
        self.list_open_page(&*self.fetch_latest_epoch().await?, core, anchor_slots).await
    }

    async fn list_retained(
        &self,
        core: CoreIndex,
        Range { mut start, end }: Range<Slot>,
    ) -> Result<ListedPage, Error> {
        self.check_core(core)?;
        self.sync_clock().await;
        let epoch = self.fetch_confirmed_epoch().await?;
        // The validators' listings cover closed slots too, so they replace a ledger that has not started.
        if let Ok(head) = self.fetch_ledger_head().await {
            start = start.max(head.retained_start);
            let mut slot_count = PAGE_SLOTS;
            while start < end
                && let slots = (start..start.saturating_add(slot_count).min(end))
                && let Ok(decisions) = self.fetch_decisions_of(&[core], slots.clone()).await
                && decisions.closed_end > start
            {
                start = decisions.find_page_end(slots, |_| false);
                let positions = decisions.list_undropped(..ListPosition::from_slot(start));
                let (pending, certified) = (positions.into_iter())
                    .partition(|position| decisions.get(position) == Some(Decision::Pending));
                let mut guarantees = self.copy_registered(&epoch, certified).await?;
                guarantees.extend(self.copy_pending(&epoch, core, pending).boxed().await?);
                guarantees.sort_by_key(|guarantee| ListPosition::from(guarantee));
                // An invented entry may have the report hash of another core's package.
                guarantees.retain(|guarantee| guarantee.core() == core);
                if !guarantees.is_empty() {
                    return Ok(ListedPage::new(guarantees, start..end));
                }
                slot_count = slot_count.saturating_mul(2);
            }
        }
        self.list_open_page(&epoch, core, start..end).await
    }

    async fn list_open_page(
        &self,
        epoch: &Epoch,
        core: CoreIndex,
        anchor_slots: Range<Slot>,
    ) -> Result<ListedPage, Error> {
        let (cores, is_known) = (&[core].into(), &|_: &_| false);
        let listing =
            Listing { client: self, epoch, cores, max_lister_count: usize::MAX, is_known };
        listing.run_page(anchor_slots, PAGE_SLOTS).await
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

    /// As [`Self::copy_listed`], for positions from the ledger, which any validator of `epoch` may have.
    pub(crate) async fn copy_registered(
        &self,
        epoch: &Epoch,
        positions: BTreeSet<ListPosition>,
    ) -> Result<Vec<VerifiedGuarantee>, Error> {
        self.copy_listed(&self.rank_peers(epoch), positions).await
    }

    /// Returns guarantees of the pending `positions` of `core`, among them each that has a receipt.
    async fn copy_pending(
        &self,
        epoch: &Epoch,
        core: CoreIndex,
        mut positions: BTreeSet<ListPosition>,
    ) -> Result<Vec<VerifiedGuarantee>, Error> {
        if positions.is_empty() {
            return Ok(Vec::new());
        }
        let mut guarantees = self.copy_from_peers(&self.rank_peers(epoch), &mut positions).await;
        let (cores, is_known) = (&[core].into(), &|position: &_| !positions.contains(position));
        let listing =
            Listing { client: self, epoch, cores, max_lister_count: usize::MAX, is_known };
        let slots = Vec::from_iter(positions.iter().map(|position| position.anchor_slot));
        let groups = slots.chunk_by(|left, right| right - left <= MAX_LISTED_GAP_SLOTS);
        for range in Vec::from_iter(groups.map(|group| group[0]..group[group.len() - 1] + 1)) {
            guarantees.extend(listing.list_core(core, range, Suppliers::Listers).await?);
        }
        Ok(guarantees)
    }

    /// Returns the validators of `epoch`, first those that have answered last.
    fn rank_peers(&self, epoch: &Epoch) -> Vec<PeerDetails> {
        let mut peers = Vec::from_iter(epoch.roster().validators.iter().map(Validator::to_peer));
        self.shuffle(&mut peers);
        peers
            .sort_by_cached_key(|peer| Reverse(self.endpoint.get_peer_state(&peer.id).answered_at));
        peers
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
        let mut guarantees = self.copy_from_peers(peers, &mut positions).await;
        guarantees.extend(self.find_listed(positions).await?);
        guarantees.sort_by_key(|guarantee| ListPosition::from(guarantee));
        Ok(guarantees)
    }

    /// Asks each of `peers` for its own set of `positions`, and returns each supplied guarantee once.
    async fn copy_from_each(
        &self,
        peers: &[PeerDetails],
        mut positions: Vec<BTreeSet<ListPosition>>,
    ) -> Vec<VerifiedGuarantee> {
        let mut copies = Vec::new();
        for (peer, positions) in peers.chunks(1).zip(&mut positions) {
            copies.push(self.copy_from_peers(peer, positions));
        }
        let mut guarantees = join_all(copies).await.concat();
        guarantees.sort_by_key(|guarantee| ListPosition::from(guarantee));
        guarantees.dedup_by_key(|guarantee| ListPosition::from(&*guarantee));
        guarantees
    }

    /// Returns the guarantees that the first few `peers` supply, and removes them from `positions`.
    async fn copy_from_peers(
        &self,
        peers: &[PeerDetails],
        positions: &mut BTreeSet<ListPosition>,
    ) -> Vec<VerifiedGuarantee> {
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
        guarantees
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

async fn collect_pages<F: Future<Output = Result<ListedPage, Error>>>(
    anchor_slots: Range<Slot>,
    list_page: impl Fn(Range<Slot>) -> F,
) -> Result<Vec<VerifiedGuarantee>, Error> {
    let (mut guarantees, mut remaining_slots) = (Vec::new(), Some(anchor_slots));
    while let Some(slots) = remaining_slots {
        let page = list_page(slots).await?;
        guarantees.extend(page.guarantees);
        remaining_slots = page.remaining_slots;
    }
    Ok(guarantees)
}

/// Returns how many of the first `keys` a reply with the guarantees `found` has answered.
fn count_answered_keys(keys: &[WorkReportHash], found: &[VerifiedGuarantee]) -> usize {
    let reply_len: usize = found.iter().map(|guarantee| guarantee.encode().len()).sum();
    let last = found.last().filter(|_| reply_len >= MIN_CONTINUED_REPLY_LEN);
    last.and_then(|last| keys.iter().position(|&key| key == last.report_hash()))
        .map_or(keys.len(), |index| index + 1)
}
