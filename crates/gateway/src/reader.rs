//! Decides what a commitment means. Every gateway that reaches a verdict reaches the same one.
//!
//! An event of the ledger never changes, so it either has certified the commitment's package or never
//! will. Everything else, an expiry too, is an error on which a rollup's node must not proceed.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use coreguard_client::{ArchiveError, Client, Error};
use coreguard_ledger::{CoreEvents, Entry, EventKind};
use coreguard_protocol::{
    Parameters, SEGMENT_LEN, Slot, VerifiedGuarantee, messages::GuaranteeKey,
};
use coreguard_recovery::Source;
use hyper::StatusCode;
use tokio::time::timeout;

use crate::{
    Failure,
    commitment::{CertifiedCommitment, Commitment, ParseError},
    content_reader,
    strict::Inclusion,
};

/// The validator that answers may be behind the one that has answered the put.
const MAX_AWAITED_HEAD_COUNT: usize = 3;
const HEAD_TIMEOUT: Duration = Duration::from_secs(5);
/// An L1 block can include a transaction that was sent after its timestamp.
const INCLUSION_MARGIN: Duration = Duration::from_secs(60);
/// The rest of [`INCLUSION_MARGIN`] covers the difference between the system clock and the L1's time.
const MAX_NETWORK_TIME_OFFSET: Duration = Duration::from_secs(INCLUSION_MARGIN.as_secs() / 2);

/// Fails if the strict rules could reject a package that is certified at `network_time`, and whose
/// commitment the L1 includes at `system_time`.
pub fn check_network_time(network_time: Duration, system_time: Duration) -> Result<(), Failure> {
    let offset = network_time.saturating_sub(system_time);
    if offset > MAX_NETWORK_TIME_OFFSET {
        return Err(Failure::from_outage(format_args!(
            "the network's time is {} s ahead of the system clock, but the limit is \
             {MAX_NETWORK_TIME_OFFSET:?}, since nodes with --strict-from could skip the batch; correct \
             the clock, or pass --no-strict-nodes if the chain has none",
            offset.as_secs()
        )));
    }
    Ok(())
}

pub fn parse_commitment(
    client: &Client,
    bytes: &[u8],
    inclusion: Option<&Inclusion>,
) -> Result<Commitment, Failure> {
    match (Commitment::from_bytes(bytes, client.network()), inclusion) {
        (Ok(Commitment::Content(_)), Some(_)) => Err(Failure::from_invalid_commitment(
            "the commitment has version 0, but was included after --strict-from",
        )),
        (Ok(commitment @ Commitment::Certified(fields)), Some(inclusion)) => {
            inclusion.check_core(fields.core).map(|()| commitment)
        }
        (Ok(commitment), None) => Ok(commitment),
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
    inclusion: Option<&Inclusion>,
) -> Result<Bytes, Failure> {
    let commitment = match commitment {
        Commitment::Certified(commitment) => commitment,
        Commitment::Content(commitment) => {
            let input = content_reader::fetch_input(client, commitment).await;
            let input = input.map_err(Failure::from_read_error)?.map(|input| input.slice(range));
            let message = "no input has this commitment, or its retention has ended";
            return input.ok_or_else(|| Failure::new(StatusCode::NOT_FOUND, message));
        }
    };
    let (reader, unconfirmed) = select_reader(client).await?;
    let input = fetch_certified_input(&reader, commitment, range, inclusion).await;
    input.map_err(|failure| unconfirmed.unwrap_or(failure))
}

/// Returns the proof of the package of `commitment` that the EVM verifier takes.
pub async fn fetch_proof(
    client: &Client,
    commitment: CertifiedCommitment,
) -> Result<Vec<u8>, Failure> {
    let (reader, unconfirmed) = select_reader(client).await?;
    let entry = find_entry(&reader, commitment, None).await;
    let entry = entry.map_err(|failure| unconfirmed.unwrap_or(failure))?;
    Ok(reader.wait_for_evm_proof(entry).await.map_err(Failure::from_read_error)?.1)
}

/// Validators that may have been replaced can supply an input, but no verdict against it.
async fn select_reader(client: &Client) -> Result<(Client, Option<Failure>), Failure> {
    let (reader, unconfirmed) =
        client.select_certification_reader().await.map_err(Failure::from_outage)?;
    Ok((reader, unconfirmed.map(Failure::from_outage)))
}

async fn fetch_certified_input(
    client: &Client,
    commitment: CertifiedCommitment,
    range: Range<usize>,
    inclusion: Option<&Inclusion>,
) -> Result<Bytes, Failure> {
    let entry = find_entry(client, commitment, inclusion).await?;
    let convert_error = |error| match is_expired(client, entry) {
        true if client.has_archive() => describe_archive_error(error),
        true => describe_expiry(),
        false => Failure::from_read_error(error),
    };
    let guarantee = fetch_guarantee(client, commitment.event_index, entry).await;
    let guarantee = guarantee.map_err(convert_error)?;
    inclusion.map_or(Ok(()), |inclusion| inclusion.check_builder(&guarantee))?;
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

fn is_expired(client: &Client, entry: Entry) -> bool {
    client.get_ledger_head().is_some_and(|head| entry.anchor_slot < head.retained_start)
}

async fn fetch_guarantee(
    client: &Client,
    event_index: u64,
    entry: Entry,
) -> Result<VerifiedGuarantee, Error> {
    if is_expired(client, entry) {
        return client.read_archived_guarantee(event_index, entry).await;
    }
    match client.find_guarantee(GuaranteeKey::Report(entry.report_hash.into())).await {
        Err(error) => client.read_archived_guarantee(event_index, entry).await.or(Err(error)),
        result => result,
    }
}

/// Returns the certified entry that `commitment` names. Without an archive, it must be retained.
async fn find_entry(
    client: &Client,
    commitment: CertifiedCommitment,
    inclusion: Option<&Inclusion>,
) -> Result<Entry, Failure> {
    let CertifiedCommitment { core, event_index, .. } = commitment;
    let (indices, mut awaited_count) = (event_index..event_index.saturating_add(1), 0);
    let judge =
        |events: &CoreEvents| judge_events(client.parameters(), commitment, events, inclusion);
    loop {
        let events = client.fetch_stored_events(core, indices.clone()).await;
        let events = events.map_err(Failure::from_outage)?;
        // The strict rules can reject a deleted event that the archive lacks, so they apply first.
        let verdict = match judge(&events)? {
            Verdict::Deleted if client.has_archive() => {
                let restored = client.fetch_events(core, indices.clone()).await;
                judge(&restored.map_err(describe_archive_error)?)?
            }
            verdict => verdict,
        };
        match verdict {
            Verdict::Retained(entry) => return Ok(entry),
            Verdict::Expired(entry) if client.has_archive() => return Ok(entry),
            Verdict::Expired(_) | Verdict::Deleted => return Err(describe_expiry()),
            Verdict::Future => {}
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

/// What the ledger says about a commitment that it does not prove invalid.
#[derive(Debug, PartialEq, Eq)]
enum Verdict {
    Retained(Entry),
    Expired(Entry),
    /// The validators no longer have its event.
    Deleted,
    /// Its event may still appear.
    Future,
}

/// `events` must start with the commitment's event, be empty if the head lacks it, or start with a
/// later one that is past retention.
fn judge_events(
    parameters: &Parameters,
    commitment: CertifiedCommitment,
    CoreEvents { header, range, .. }: &CoreEvents,
    inclusion: Option<&Inclusion>,
) -> Result<Verdict, Failure> {
    let check_time = |min_time_ms| match inclusion {
        Some(&Inclusion { time, is_pending: false, .. })
            if Duration::from_millis(min_time_ms) > time.saturating_add(INCLUSION_MARGIN) =>
        {
            Err(Failure::from_invalid_commitment(
                "the package was not certified before its inclusion",
            ))
        }
        _ => Ok(()),
    };
    let check_age = |max_anchor_slot: Slot| match inclusion {
        Some(&Inclusion { time, .. })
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
        return check_time(header.time_ms).map(|()| Verdict::Future);
    };
    if range.get_indices().start != commitment.event_index {
        return check_age(event.get_slot(parameters)).map(|()| Verdict::Deleted);
    }
    if event.kind != EventKind::Certified || event.entry.segments_root != commitment.segments_root.0
    {
        return Err(Failure::from_invalid_commitment(
            "the commitment's event has certified no package with its segments root",
        ));
    }
    check_time(event.time_ms)?;
    check_age(event.entry.anchor_slot)?;
    Ok(match event.entry.anchor_slot < header.retained_start {
        true => Verdict::Expired(event.entry),
        false => Verdict::Retained(event.entry),
    })
}

/// A damaged or unreachable archive can be repaired, so a node should retry.
fn describe_archive_error(error: Error) -> Failure {
    match error {
        Error::Archive(ArchiveError::Missing(_) | ArchiveError::NotCopied { .. }) => {
            let Failure { status, message, .. } = describe_expiry();
            Failure::new(status, format_args!("{message}, and {error}"))
        }
        error => Failure::from_read_error(error),
    }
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
        let inclusion = strict_slot
            .map(|slot| Inclusion { time: parameters.get_slot_start(slot), ..Default::default() });
        let result = judge_events(&parameters, commitment, &events, inclusion.as_ref());
        match result.map_err(|failure| failure.status.as_u16())? {
            Verdict::Expired(_) | Verdict::Deleted => Err(404),
            verdict => Ok(verdict == Verdict::Retained(entry)),
        }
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
