//! Decides what a commitment means. Every gateway that reaches a verdict reaches the same one.
//!
//! An event of the ledger never changes, so it either has certified the commitment's package or never
//! will. Everything else, an expiry too, is an error on which a rollup's node must not proceed.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use coreguard_client::Client;
use coreguard_ledger::{CoreEvents, Entry, EventKind};
use coreguard_protocol::{Parameters, SEGMENT_LEN, Slot, messages::GuaranteeKey};
use coreguard_recovery::Source;
use hyper::StatusCode;
use tokio::time::timeout;

use crate::{
    Failure,
    commitment::{CertifiedCommitment, Commitment, ParseError},
    content_reader,
};

/// The validator that answers may be behind the one that has answered the put.
const MAX_AWAITED_HEAD_COUNT: usize = 3;
const HEAD_TIMEOUT: Duration = Duration::from_secs(5);
/// An L1 block can include a transaction that was sent after its timestamp.
const INCLUSION_MARGIN: Duration = Duration::from_secs(60);
/// The rest of [`INCLUSION_MARGIN`] covers the difference between the system clock and the L1's time.
const MAX_NETWORK_TIME_OFFSET: Duration = Duration::from_secs(INCLUSION_MARGIN.as_secs() / 2);

/// The time since the Unix epoch at which the L1 included a commitment, if the strict rules apply
/// to it. They leave a batcher no commitment that stalls its chain.
pub type StrictTime = Option<Duration>;

/// Fails if the strict rules could reject a package that is certified at `network_time`, and whose
/// commitment the L1 includes at `system_time`.
pub fn check_network_time(network_time: Duration, system_time: Duration) -> Result<(), Failure> {
    let offset = network_time.saturating_sub(system_time);
    if offset > MAX_NETWORK_TIME_OFFSET {
        return Err(Failure::from_outage(format_args!(
            "the network's time is {} s ahead of the system clock, but --strict-from allows at most \
             {MAX_NETWORK_TIME_OFFSET:?}",
            offset.as_secs()
        )));
    }
    Ok(())
}

pub fn parse_commitment(
    client: &Client,
    bytes: &[u8],
    strict_time: StrictTime,
) -> Result<Commitment, Failure> {
    match (Commitment::from_bytes(bytes, client.network()), strict_time) {
        (Ok(Commitment::Content(_)), Some(_)) => Err(Failure::from_invalid_commitment(
            "the commitment has version 0, but was included after --strict-from",
        )),
        (Ok(commitment), _) => Ok(commitment),
        (Err(ParseError::Unsupported(message)), None) => Err(Failure::from_bad_request(message)),
        (Err(ParseError::Unsupported(message) | ParseError::Invalid(message)), _) => {
            Err(Failure::from_invalid_commitment(message))
        }
    }
}

/// Returns the bytes at `range` of the input, which must be within it and not empty.
pub async fn fetch_input(
    client: &Client,
    commitment: Commitment,
    range: Range<usize>,
    strict_time: StrictTime,
) -> Result<Bytes, Failure> {
    let commitment = match commitment {
        Commitment::Certified(commitment) => commitment,
        Commitment::Content(commitment) => {
            let input = content_reader::fetch_input(client, commitment).await;
            let input = input.map_err(Failure::from_outage)?.map(|input| input.slice(range));
            let message = "no input has this commitment, or its retention has ended";
            return input.ok_or_else(|| Failure::new(StatusCode::NOT_FOUND, message));
        }
    };
    let entry = find_entry(client, commitment, strict_time).await?;
    let convert_error = |error| match client.get_ledger_head() {
        Some(head) if entry.anchor_slot < head.retained_start => describe_expiry(),
        _ => Failure::from_outage(error),
    };
    let key = GuaranteeKey::Report(entry.report_hash.into());
    let guarantee = client.find_guarantee(key).await.map_err(convert_error)?;
    let (offset, export_count) = (commitment.offset as usize, guarantee.export_count());
    if offset + commitment.input_len as usize > usize::from(export_count) * SEGMENT_LEN {
        return Err(Failure::from_invalid_commitment(format_args!(
            "the input ends beyond the package's {export_count} segments"
        )));
    }
    let (start, end) = (offset + range.start, offset + range.end);
    let indices = Vec::from_iter((start / SEGMENT_LEN) as u16..end.div_ceil(SEGMENT_LEN) as u16);
    let segments = client.fetch_segments(&guarantee, &indices, Source::Any).await;
    Ok(segments.map_err(convert_error)?.slice(start % SEGMENT_LEN..).slice(..range.len()))
}

/// Returns the certified and retained entry that `commitment` names.
pub async fn find_entry(
    client: &Client,
    commitment: CertifiedCommitment,
    strict_time: StrictTime,
) -> Result<Entry, Failure> {
    let CertifiedCommitment { core, event_index, .. } = commitment;
    let mut awaited_count = 0;
    loop {
        let events = client.fetch_events(core, event_index..event_index.saturating_add(1)).await;
        let events = events.map_err(Failure::from_outage)?;
        if let Some(entry) = judge_events(client.parameters(), commitment, &events, strict_time)? {
            return Ok(entry);
        }
        let next_head = client.wait_for_ledger_head(events.header.get_position());
        if awaited_count == MAX_AWAITED_HEAD_COUNT
            || timeout(HEAD_TIMEOUT, next_head).await.is_err()
        {
            return Err(Failure::from_outage(format_args!(
                "the commitment names event {event_index} of core {core}, which has only {} so far",
                events.summary.event_count
            )));
        }
        awaited_count += 1;
    }
}

/// Returns `None` if the commitment's event may still appear. `events` must start with that event,
/// be empty if the head lacks it, or start with a later one that is past retention.
fn judge_events(
    parameters: &Parameters,
    commitment: CertifiedCommitment,
    CoreEvents { header, range, .. }: &CoreEvents,
    strict_time: StrictTime,
) -> Result<Option<Entry>, Failure> {
    let check_time = |min_time_ms| match strict_time {
        Some(time)
            if Duration::from_millis(min_time_ms) > time.saturating_add(INCLUSION_MARGIN) =>
        {
            Err(Failure::from_invalid_commitment(
                "the package was not certified before its inclusion",
            ))
        }
        _ => Ok(()),
    };
    let check_age = |max_anchor_slot: Slot| match strict_time {
        Some(time)
            if parameters.get_slot(time).saturating_sub(max_anchor_slot)
                > parameters.retention_slots / 2 =>
        {
            Err(Failure::from_invalid_commitment(
                "half of the package's retention had passed at its inclusion",
            ))
        }
        _ => Ok(()),
    };
    let Some(event) = range.events.first() else {
        return check_time(header.time_ms).map(|()| None);
    };
    if range.get_indices().start != commitment.event_index {
        return check_age(event.get_slot(parameters)).and(Err(describe_expiry()));
    }
    if event.kind != EventKind::Certified || event.entry.segments_root != commitment.segments_root.0
    {
        return Err(Failure::from_invalid_commitment(
            "the commitment's event has certified no package with its segments root",
        ));
    }
    check_time(event.time_ms)?;
    check_age(event.entry.anchor_slot)?;
    if event.entry.anchor_slot < header.retained_start {
        return Err(describe_expiry());
    }
    Ok(Some(event.entry))
}

fn describe_expiry() -> Failure {
    Failure::new(StatusCode::NOT_FOUND, "the retention of the commitment's package has ended")
}

#[cfg(test)]
mod tests {
    use coreguard_ledger::{Event, EventTrees, Header};

    use super::*;

    const RETAINED_START: Slot = 1_000_000;

    /// Judges a commitment of `event_index` by a page that has only the event at index 5.
    fn judge_event(
        event_index: u64,
        (kind, anchor_slot): (EventKind, Slot),
        strict_slot: Option<Slot>,
    ) -> Result<bool, u16> {
        let parameters = Parameters::new(6, Duration::ZERO);
        let entry = Entry { anchor_slot, segments_root: [1; 32], ..Entry::default() };
        let time_ms = parameters.get_slot_start(anchor_slot).as_millis() as u64;
        let event = Event { kind, entry, height: 1, index: 0, time_ms, closed_end: 0 };
        let mut trees = EventTrees::new(2);
        trees.advance(Header { retained_start: RETAINED_START, ..Header::default() }, &[event; 5]);
        let mut range = trees.get_end_range(0);
        range.events.push(event);
        let events = CoreEvents { header: trees.header, summary: trees.get_summary(0), range };
        // A deleted event has another root than the page's.
        let segments_root = [u8::from(event_index == 5); 32].into();
        let commitment =
            CertifiedCommitment { core: 0, event_index, segments_root, offset: 0, input_len: 1 };
        let strict_time = strict_slot.map(|slot| parameters.get_slot_start(slot));
        let result = judge_events(&parameters, commitment, &events, strict_time);
        result.map(|entry| entry.is_some()).map_err(|failure| failure.status.as_u16())
    }

    #[test]
    fn late_node_drops_only_what_the_others_have_dropped() {
        let expired = (EventKind::Certified, RETAINED_START - 1);
        let last_fresh_slot = expired.1 + Parameters::new(6, Duration::ZERO).retention_slots / 2;
        for event_index in [2, 5] {
            assert_eq!(judge_event(event_index, expired, None), Err(404));
            assert_eq!(judge_event(event_index, expired, Some(last_fresh_slot)), Err(404));
            assert_eq!(judge_event(event_index, expired, Some(last_fresh_slot + 1)), Err(418));
        }
        // The page's event is long after the inclusion, but the deleted one may not have been.
        assert_eq!(judge_event(2, expired, Some(7)), Err(404));
    }

    #[test]
    fn only_a_certification_is_valid() {
        assert_eq!(judge_event(5, (EventKind::Certified, RETAINED_START), None), Ok(true));
        for kind in [EventKind::Undecided, EventKind::Dropped] {
            assert_eq!(judge_event(5, (kind, RETAINED_START), None), Err(418));
        }
    }
}
