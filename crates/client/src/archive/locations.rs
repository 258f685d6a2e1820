//! Writes the object that leads from a package hash to its events. A second location tells a reader
//! that guarantors have signed different reports, so no failed read may remove one.

use coreguard_ledger::{Entry, EventKind, EventRange};
use coreguard_protocol::{codec, messages::GuaranteeKey};

use super::{ArchiveError, ignore_fault, objects::Location};
use crate::{Client, Error};

/// The events that a search reads at once.
const SEARCH_PAGE_LEN: u64 = 64;

/// Makes the package hash of `entry` lead to its event at `location`, which is within `batch`.
pub(super) async fn save_package_locations(
    client: &Client,
    batch: &EventRange,
    location: Location,
    entry: Entry,
) -> Result<(), Error> {
    let (archive, key) = (client.get_archive()?, GuaranteeKey::Package(entry.package_hash.into()));
    let (saved, mut other) = match archive.load_locations(key).await {
        Err(ArchiveError::Missing(_)) => (Vec::new(), None),
        Err(ArchiveError::Damaged(_)) => {
            (Vec::new(), Box::pin(search_other_report(client, location, entry)).await?)
        }
        result => (result?, None),
    };
    for &candidate in saved.iter().filter(|&&candidate| candidate != location) {
        let is_rival = match archive.load_event(client.parameters(), candidate).await {
            Err(ArchiveError::Missing(_)) => false,
            Err(ArchiveError::Damaged(_)) => true,
            result => result?.1.events[0].entry.package_hash == entry.package_hash,
        };
        other = other.or(is_rival.then_some(candidate));
    }
    let other = other.or(find_other_report(batch, location, entry));
    let mut locations = Vec::from_iter(other.into_iter().chain([location]));
    locations.sort_unstable();
    if locations != saved {
        archive.put_value(&archive.get_key_path(key), codec::encode(&locations)).await?;
    }
    Ok(())
}

/// Returns another location than `(core, index)` at which `range` certifies the package of `entry`.
fn find_other_report(
    range: &EventRange,
    (core, index): Location,
    entry: Entry,
) -> Option<Location> {
    range.get_indices().zip(&range.events).find_map(|(other, event)| {
        let is_same_package = event.entry.package_hash == entry.package_hash;
        (other != index && event.kind == EventKind::Certified && is_same_package)
            .then_some((core, other))
    })
}

/// As [`find_other_report`], in the events from the anchor slot of `entry` to that slot's closure.
async fn search_other_report(
    client: &Client,
    location @ (core, index): Location,
    entry: Entry,
) -> Result<Option<Location>, Error> {
    let mut start = index;
    while start > 0 {
        start = start.saturating_sub(SEARCH_PAGE_LEN);
        let page = ignore_fault(client.fetch_events(core, start..start + 1).await)?;
        let slot =
            page.and_then(|page| Some(page.range.events.first()?.get_slot(client.parameters())));
        if slot.is_none_or(|slot| slot < entry.anchor_slot) {
            break;
        }
    }
    loop {
        let indices = start..start + SEARCH_PAGE_LEN;
        match ignore_fault(client.fetch_events(core, indices).await)? {
            None if start < index => start += 1,
            None => return Ok(None),
            Some(page) => {
                start = page.range.get_indices().end;
                let is_closed = start > index && page.has_passed_slot(entry.anchor_slot + 1);
                let other = find_other_report(&page.range, location, entry);
                if other.is_some() || is_closed || page.is_at_head() {
                    return Ok(other);
                }
            }
        }
    }
}
