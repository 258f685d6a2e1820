//! Waits for the certification of one entry.

use coreguard_ledger::{Entry, Event, EventKind, Header, Position, RangeStart};
use coreguard_protocol::Slot;

use crate::{Client, Error};

impl Client {
    /// Returns the event that certifies `entry`, after its index among the events of its core. It waits
    /// for as long as the entry is retained, also through a halt.
    ///
    /// It reads all events of the core since the entry's anchor slot, which no validator can withhold.
    pub async fn wait_for_certification(&self, entry: Entry) -> Result<(u64, Event), Error> {
        self.check_core(entry.core)?;
        let check_retention = |head: &Header| {
            let expiry_slot = self.parameters().get_expiry_slot(entry.anchor_slot);
            let package = entry.package_hash.into();
            (entry.anchor_slot >= head.retained_start)
                .then_some(())
                .ok_or(coreguard_recovery::Error::Expired { package, expiry_slot })
        };
        let mut start = RangeStart::Slot(entry.anchor_slot);
        loop {
            let starts = [(entry.core, start)];
            let page = match self.fetch_event_pages(Position::default(), &starts, Slot::MAX).await {
                Ok(mut pages) => pages.remove(0),
                // Validators refuse a slot whose events they have deleted.
                Err(error) => {
                    self.get_ledger_head().map_or(Ok(()), |head| check_retention(&head))?;
                    return Err(error);
                }
            };
            let (indices, is_at_head) = (page.range.get_indices(), page.is_at_head());
            start = RangeStart::Index(indices.end);
            let is_certification =
                |event: &Event| event.kind == EventKind::Certified && event.entry == entry;
            if let Some(found) =
                indices.zip(page.range.events).find(|(_, event)| is_certification(event))
            {
                return Ok(found);
            }
            check_retention(&page.header)?;
            if is_at_head {
                self.wait_for_ledger_head(page.header.get_position()).await;
            }
        }
    }
}
