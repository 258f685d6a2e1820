//! Divides the assurers between the three guarantors, each of which derives the same division.

use std::{ops::Range, time::Duration};

use coreguard_protocol::{CoreIndex, Group, Parameters, ValIndex};

use super::Rows;

/// What one push covers: a row if shards are relayed, otherwise one validator.
pub struct Target {
    pub validators: Range<ValIndex>,
    /// The guarantor that has claimed it, or else the one in whose third it lies.
    pub owner: ValIndex,
    pub duty: Duty,
    /// Whether it lies in this guarantor's third, and another has claimed it.
    pub is_ceded: bool,
    /// Replaces a shorter median of the own targets' reply times, which claims make unrepresentative.
    pub min_reply_time: Duration,
}

/// This guarantor's rank among the three that can push to a target.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Duty {
    Own,
    FirstBackup,
    SecondBackup,
}

/// Lists all targets in ascending order of the duty of `own_index`.
pub fn list_targets(
    parameters: &Parameters,
    core: CoreIndex,
    group: Group,
    own_index: ValIndex,
    rows: Option<Rows>,
) -> Vec<Target> {
    // A group keeps its thirds for a whole epoch, so its pushes use connections that are warm.
    // Without relays, each guarantor's own shard is the first of its third.
    let (first_units, mut units): (Vec<_>, Vec<_>) = match rows {
        Some(rows) => (Vec::new(), rows.list().zip(0..).collect()),
        None => {
            let others = (0..parameters.validator_count).filter(|index| !group.contains(index));
            let to_unit = |index| index..index + 1;
            (
                group.map(to_unit).into_iter().zip(0..).collect(),
                others.map(to_unit).zip(0..).collect(),
            )
        }
    };
    // Cores start at different validators, so that simultaneous scatters spread their load.
    let offset = units.len() * usize::from(core) / usize::from(parameters.core_count());
    units.rotate_left(offset);
    let mut targets: Vec<Target> = (first_units.into_iter().chain(units))
        .map(|(validators, rank): (_, usize)| {
            let (owner, first_backup) = (group[rank % 3], group[(rank + 1 + rank / 3 % 2) % 3]);
            let duty = match own_index {
                index if index == owner => Duty::Own,
                index if index == first_backup => Duty::FirstBackup,
                _ => Duty::SecondBackup,
            };
            Target { validators, owner, duty, is_ceded: false, min_reply_time: Duration::ZERO }
        })
        .collect();
    targets.sort_by_key(|target| target.duty);
    // A takeover starts where the owner will arrive last.
    targets.chunk_by_mut(|left, right| left.duty == right.duty).skip(1).for_each(<[_]>::reverse);
    targets
}
