//! Asks every validator which reports of one key it holds shards of (CE 225).
//!
//! Any two guarantors can sign reports that repeat a package hash or a segments root, so no bounded
//! lookup can be sure to include the certified one. A survey has no bound: it pages through them
//! all, oldest first, because a copy cannot be much older than its original.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use coreguard_protocol::{
    Parameters, ValIndex, VerifiedGuarantee,
    messages::{GuaranteeKey, ListPosition, MAX_HOLDINGS, SurveyRequest},
};
use coreguard_request::{Fanout, methods::SurveyKey};
use futures::StreamExt;
use tokio::time::{Instant, timeout_at};

use crate::{Error, Recovery, peers::Holder, recovery::Fetch};

/// How long a page waits for the remaining validators once R have answered.
const MINORITY_TIMEOUT: Duration = Duration::from_secs(10);
/// The same once two thirds have, who include an honest holder of every certified report.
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

pub(crate) struct Survey<'a> {
    recovery: &'a Recovery,
    fetch: Fetch,
    next_request: Option<SurveyRequest>,
    /// Whether so many validators were silent that a certified report may be absent.
    pub is_incomplete: bool,
}

impl<'a> Survey<'a> {
    pub fn new(recovery: &'a Recovery, key: GuaranteeKey, fetch: Fetch) -> Self {
        let anchor_slot = recovery.parameters().get_oldest_retained_anchor(recovery.get_slot());
        let after = ListPosition { anchor_slot, report_hash: Default::default() };
        Self {
            recovery,
            fetch,
            is_incomplete: false,
            next_request: Some(SurveyRequest { key, after }),
        }
    }

    /// Returns the next guarantees that may have R holders, or `None` after the last.
    pub async fn fetch_next_page(
        &mut self,
    ) -> Result<Option<Vec<(VerifiedGuarantee, Tally)>>, Error> {
        let Some(request) = self.next_request else { return Ok(None) };
        let (parameters, pages) = (self.recovery.parameters(), self.request_pages(request).await?);
        self.is_incomplete |=
            count_silent(parameters, &pages) >= parameters.confirmation_threshold();
        let (tallies, last) = tally_pages(parameters, &pages);
        self.next_request = last.map(|after| SurveyRequest { after, ..request });
        let report_hashes: Vec<_> =
            tallies.iter().map(|(position, _)| position.report_hash).collect();
        let guarantees = self.recovery.find_known_reports(&report_hashes, self.fetch.class).await;
        let candidates =
            guarantees.into_iter().zip(tallies).filter_map(|(guarantee, (_, tally))| {
                Some((guarantee.filter(|guarantee| request.key.is_match(guarantee))?, tally))
            });
        Ok(Some(candidates.collect()))
    }

    async fn request_pages(&self, request: SurveyRequest) -> Result<Vec<Page>, Error> {
        let (recovery, parameters) = (self.recovery, self.recovery.parameters());
        let holders =
            recovery.rank_assurers(parameters.get_epoch_index(request.after.anchor_slot))?;
        recovery.update_stats(|stats| stats.request_count += holders.len() as u64);
        let mut replies =
            Fanout::all(holders.into_iter().map(|holder| self.request_page(holder, request)));
        let mut silent = BTreeSet::from_iter(0..parameters.validator_count);
        let (mut pages, mut deadline) = (Vec::new(), self.fetch.deadline);
        while let Ok(Some(page)) = timeout_at(deadline, replies.next()).await {
            pages.extend(page.inspect(|(validator, _)| _ = silent.remove(validator)));
            if silent.len() < parameters.confirmation_threshold() {
                deadline = deadline.min(Instant::now() + STRAGGLER_TIMEOUT);
            } else if pages.len() >= parameters.recovery_threshold() {
                deadline = deadline.min(Instant::now() + MINORITY_TIMEOUT);
            }
        }
        if pages.len() < parameters.recovery_threshold() {
            Err(Error::Unreachable)
        } else {
            Ok(pages)
        }
    }

    async fn request_page(&self, holder: Holder, request: SurveyRequest) -> Option<Page> {
        let reply =
            self.recovery.call_holder::<SurveyKey>(holder, self.fetch, &request, usize::MAX);
        let page = reply.await.ok()?;
        let positions = [request.after].into_iter().chain(page.iter().copied());
        positions.is_sorted_by(|left, right| left < right).then_some((holder.validator, page))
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
    let mut page_ends: Vec<ListPosition> =
        pages.iter().filter_map(|(_, page)| page.get(MAX_HOLDINGS - 1).copied()).collect();
    page_ends.sort_unstable();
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
