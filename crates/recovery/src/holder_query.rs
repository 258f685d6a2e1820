//! Asks every validator which reports of one key it holds shards of (CE 225).
//!
//! Any two guarantors can sign reports that repeat a package hash or a segments root, so no bounded
//! lookup can be sure to include the certified one. A survey has no bound: it pages through them
//! all, oldest first, because a copy cannot be much older than its original.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use coreguard_protocol::{
    Parameters, Public, Slot, ValIndex, VerifiedGuarantee,
    messages::{GuaranteeKey, ListPosition, MAX_HOLDINGS, SurveyRequest},
};
use coreguard_request::{gather::Failure, methods::SurveyKey};

use crate::{Error, Recovery, peers::Holder, recovery::Fetch};

/// How long a page waits for the remaining validators once R have answered.
const MINORITY_TIMEOUT: Duration = Duration::from_secs(10);
/// The same once two thirds have, who include an honest holder of every certified report. That
/// suffices for a segments root, but the rest can help to decide between the reports of a package.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(1_500);

/// One validator's reply, in ascending order of position.
type Page = (ValIndex, Vec<ListPosition>);

/// What the validators say of one report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Tally {
    /// Those that hold their shard.
    pub holder_count: usize,
    /// Those that did not answer, or whose page ended before the report.
    pub unknown_count: usize,
}

/// One *survey*: the pages of every validator's replies to a [`SurveyRequest`].
pub(crate) struct HolderQuery<'a> {
    recovery: &'a Recovery,
    fetch: Fetch,
    next_request: Option<SurveyRequest>,
    /// Peers that have filled a page with a position that has no guarantee. They count as silent,
    /// since they could prolong the survey without end, and R validators may all lie.
    dropped_peers: BTreeSet<Public>,
    /// Whether so many validators were silent that a certified report may be absent.
    pub is_incomplete: bool,
}

impl<'a> HolderQuery<'a> {
    /// Starts a survey of the reports from `anchor_slot` on.
    pub fn new(
        recovery: &'a Recovery,
        key: GuaranteeKey,
        anchor_slot: Slot,
        fetch: &Fetch,
    ) -> Self {
        let after = ListPosition { anchor_slot, report_hash: Default::default() };
        Self {
            recovery,
            fetch: fetch.clone(),
            dropped_peers: BTreeSet::new(),
            is_incomplete: false,
            next_request: Some(SurveyRequest { key, after }),
        }
    }

    /// Returns the next guarantees that may have R holders, or `None` after the last.
    pub async fn fetch_next_page(
        &mut self,
    ) -> Result<Option<Vec<(VerifiedGuarantee, Tally)>>, Error> {
        let Some(request) = self.next_request else { return Ok(None) };
        let parameters = self.recovery.parameters();
        let (peers, pages) = self.request_pages(request).await?;
        self.is_incomplete |=
            count_silent(parameters, &pages) >= parameters.confirmation_threshold();
        let (tallies, last) = tally_pages(parameters, &pages);
        self.next_request = last.map(|after| SurveyRequest { after, ..request });
        let report_hashes: Vec<_> =
            tallies.iter().map(|(position, _)| position.report_hash).collect();
        let guarantees = self.recovery.find_known_reports(&report_hashes, self.fetch.class).await;
        // An honest validator holds such a report, so it must not count as absent.
        let is_missing = |(guarantee, (_, tally)): (&Option<_>, &(_, Tally))| {
            guarantee.is_none() && tally.holder_count >= parameters.confirmation_threshold()
        };
        if guarantees.iter().zip(&tallies).any(is_missing) {
            return Err(Error::Unreachable);
        }
        let false_positions = BTreeSet::from_iter(guarantees.iter().zip(&tallies).filter_map(
            |(guarantee, &(position, _))| {
                let guarantee = guarantee.as_ref().filter(|found| request.key.is_match(found));
                (guarantee.map(ListPosition::from) != Some(position)).then_some(position)
            },
        ));
        for (peer, (_, page)) in peers.into_iter().zip(&pages) {
            if page.len() >= MAX_HOLDINGS && page.iter().any(|each| false_positions.contains(each))
            {
                self.dropped_peers.insert(peer);
            }
        }
        let candidates =
            guarantees.into_iter().zip(tallies).filter_map(|(guarantee, (_, tally))| {
                Some((guarantee.filter(|guarantee| request.key.is_match(guarantee))?, tally))
            });
        Ok(Some(candidates.collect()))
    }

    /// Returns the peers that answer, and the page of each.
    async fn request_pages(
        &self,
        request: SurveyRequest,
    ) -> Result<(Vec<Public>, Vec<Page>), Error> {
        let (recovery, parameters) = (self.recovery, self.recovery.parameters());
        let mut holders =
            recovery.rank_assurers(parameters.get_epoch_index(request.after.anchor_slot))?;
        holders.retain(|holder| !self.dropped_peers.contains(&holder.id.0));
        let get_wait = |answer_count, _| {
            let silent_count = usize::from(parameters.validator_count) - answer_count;
            match request.key {
                _ if silent_count >= parameters.confirmation_threshold() => {
                    (answer_count >= parameters.recovery_threshold()).then_some(MINORITY_TIMEOUT)
                }
                GuaranteeKey::Package(_) => Some(STRAGGLER_TIMEOUT),
                _ => Some(Duration::ZERO),
            }
        };
        let page_count = &AtomicUsize::new(0);
        let request_page = |holder: Holder| async move {
            let page = self.request_page(holder, request).await;
            // A peer that is busy or slow is awaited, but one that is down only until R have answered.
            let is_needed = page_count.fetch_add(page.is_ok().into(), Ordering::Relaxed)
                < parameters.recovery_threshold();
            let is_down = recovery.inner.endpoint.get_peer_state(&holder.id).is_unreachable;
            page.map(|page| (holder.id.0, page))
                .map_err(|failure| if is_down && !is_needed { Failure::Skipped } else { failure })
        };
        let pages = recovery
            .collect_responses(holders, true, self.fetch.deadline.get(), get_wait, request_page)
            .await;
        if pages.len() < parameters.recovery_threshold() {
            Err(Error::Unreachable)
        } else {
            Ok(pages.into_iter().map(|(validator, (peer, page))| (peer, (validator, page))).unzip())
        }
    }

    async fn request_page(
        &self,
        holder: Holder,
        request: SurveyRequest,
    ) -> Result<Vec<ListPosition>, Failure> {
        let reply =
            self.recovery.call_holder::<SurveyKey>(holder, &self.fetch, &request, usize::MAX);
        let page = reply.await?;
        let positions = [request.after].into_iter().chain(page.iter().copied());
        positions.is_sorted_by(|left, right| left < right).then_some(page).ok_or(Failure::Invalid)
    }
}

fn count_silent(parameters: &Parameters, pages: &[Page]) -> usize {
    let mut is_silent = vec![true; parameters.validator_count.into()];
    pages.iter().for_each(|&(validator, _)| is_silent[usize::from(validator)] = false);
    is_silent.into_iter().filter(|&is_silent| is_silent).count()
}

/// Returns the reports that may have R holders, and the last position covered unless that is all.
fn tally_pages(
    parameters: &Parameters,
    pages: &[Page],
) -> (Vec<(ListPosition, Tally)>, Option<ListPosition>) {
    let threshold = parameters.recovery_threshold();
    let ends_by_page = BTreeSet::from_iter(
        pages
            .iter()
            .filter_map(|(validator, page)| Some((*page.get(MAX_HOLDINGS - 1)?, *validator))),
    );
    // Each index counts once, with its first end, so that `last` is always among the tallies.
    let mut ended_indices = BTreeSet::new();
    let page_ends = Vec::from_iter(
        ends_by_page
            .into_iter()
            .filter_map(|(end, index)| ended_indices.insert(index).then_some(end)),
    );
    // Up to here, one of any R holders has listed its report. Fewer peers cannot slow the survey.
    let last = page_ends.get(threshold - 1).copied();

    // An index has several pages if it has changed keys.
    let mut holders = BTreeMap::<ListPosition, BTreeSet<ValIndex>>::new();
    for (validator, page) in pages {
        for &position in
            page.iter().take_while(|&&position| last.is_none_or(|last| position <= last))
        {
            holders.entry(position).or_default().insert(*validator);
        }
    }
    let silent_count = count_silent(parameters, pages);
    let mut tallies: Vec<_> = (holders.into_iter())
        .filter_map(|(position, holders)| {
            let ended_count = page_ends.partition_point(|&end| end < position);
            let tally =
                Tally { holder_count: holders.len(), unknown_count: silent_count + ended_count };
            (tally.holder_count + tally.unknown_count >= threshold).then_some((position, tally))
        })
        .collect();
    tallies.sort_by_key(|(_, tally)| Reverse(tally.holder_count.min(parameters.quorum())));
    (tallies, last)
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const PAGE_LEN: u32 = MAX_HOLDINGS as u32;

    fn get_position(anchor_slot: u32) -> ListPosition {
        ListPosition { anchor_slot, report_hash: Default::default() }
    }

    /// Tallies one page per range of anchor slots, among six validators with R = 3.
    fn tally_ranges(ranges: &[Range<u32>]) -> (Vec<u32>, Option<u32>) {
        let pages = ranges.iter().map(|range| range.clone().map(get_position).collect());
        let (tallies, last) =
            tally_pages(&Parameters::new(6, Duration::ZERO), &Vec::from_iter((0..).zip(pages)));
        let slots = tallies.iter().map(|(position, _)| position.anchor_slot);
        (slots.collect(), last.map(|last| last.anchor_slot))
    }

    #[test]
    fn full_pages_of_a_minority_neither_hide_a_report_nor_prolong_the_survey() {
        let ranges = [0..PAGE_LEN, 0..PAGE_LEN, 900..901, 900..901, 900..901, 0..0];
        assert_eq!(tally_ranges(&ranges), (vec![900], None));
    }

    #[test]
    fn holders_whose_pages_end_early_still_count() {
        let (slots, last) =
            tally_ranges(&[0..PAGE_LEN, 0..PAGE_LEN, 900..900 + PAGE_LEN, 0..0, 0..0, 0..0]);
        assert_eq!((slots, last), (Vec::from_iter(900..900 + PAGE_LEN), Some(899 + PAGE_LEN)));
    }
}
