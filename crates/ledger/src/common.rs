//! Finds one statement that a quorum can sign although their own statements all differ.
//!
//! Shards that arrive late cause that, and so do guarantors that send each report to other voters. A quorum's own statements then need
//! single signatures, which delay the block or exceed it. A weaker statement is always safe to sign.
//!
//! The leader asks the voters to sign one weaker statement, which leaves out the entries on which
//! they agree least, so other cores are certified in the same block as usual. It is *insufficient* if
//! it leaves out new entries of more than half of the cores, or for a second time those of more than
//! eight. At every second height it also is if it leaves out an old entry that a quorum holds, because
//! it never certifies one with a bare quorum. The leader then takes the single statements that fit its
//! link, unless those decide less. If both fall short, every second block lists only the entries on
//! which voters agree most.

use std::collections::BTreeSet;

use itertools::Itertools;

use crate::{Claim, State, Statement, statement::Tally};

/// If entries of more cores would be left out a second time, the cause is neither a flood nor late
/// shards, and single signatures decide more.
const MAX_DEFERRED_CORE_COUNT: usize = 8;
/// New entries of one part in this many of the cores may be left out. They then wait for one block,
/// which is no longer than the leader would take to send all single signatures to every voter.
const DEFERRED_CORES_DIVISOR: usize = 2;
/// From this retry count on, late shards do not explain why voters differ on an entry.
pub(crate) const MIN_OLD_RETRY_COUNT: u8 = 2;
/// One in this many of the voters beyond a quorum may fail to sign.
const RESERVE_DIVISOR: usize = 8;

/// One claim or one core's seal, with the indices of the statements that do not make it.
struct Part {
    core: usize,
    /// The index of the listed entry, unless it is the seal.
    entry_index: Option<usize>,
    dissenters: Vec<usize>,
}

/// Returns a statement that a quorum of `statements` implies, each of which has its voter count. It
/// favours the cores on which voters agree most. Also returns whether it is sufficient.
pub(crate) fn find_common_statement(
    state: &State,
    statements: &[(&Statement, usize)],
) -> Option<(Statement, bool)> {
    let (listed, parameters) = (state.get_listed_entries(), state.parameters());
    let core_count = usize::from(parameters.core_count());
    let tally =
        Tally::new(statements.iter().copied(), parameters, listed.len(), state.get_settled_end());
    let claim_parts =
        listed.iter().enumerate().map(|(index, entry)| (entry.core.into(), Some(index)));
    let mut parts = Vec::from_iter(
        (claim_parts.chain((0..core_count).map(|core| (core, None))))
            .map(|(core, entry_index)| Part { core, entry_index, dissenters: Vec::new() }),
    );
    let mut core_dissent_counts = vec![0; core_count];
    for (index, (statement, voter_count)) in statements.iter().enumerate() {
        let claims = statement.claims.iterate_values().zip(&tally.claims);
        let dissents = (claims
            .map(|(claim, &decision)| decision != Claim::Unknown && claim != decision))
        .chain(statement.lagging_cores.iterate_values());
        for (part, _) in parts.iter_mut().zip(dissents).filter(|(_, is_dissent)| *is_dissent) {
            part.dissenters.push(index);
            core_dissent_counts[part.core] += voter_count;
        }
    }
    parts.sort_by_key(|part| (core_dissent_counts[part.core], part.dissenters.len()));

    let mut support_counts = Vec::from_iter(statements.iter().map(|&(_, count)| count));
    let surplus = support_counts.iter().sum::<usize>().checked_sub(parameters.quorum())?;
    let mut spare_count = surplus - surplus.div_ceil(RESERVE_DIVISOR);
    let (mut claims, mut lagging_cores) = (tally.claims, vec![false; core_count]);
    // By the entries' retry count.
    let mut deferred_cores = [BTreeSet::new(), BTreeSet::new()];
    let mut omits_old_entry = false;
    for Part { core, entry_index, dissenters } in parts {
        let lost_count: usize = dissenters.iter().map(|&index| support_counts[index]).sum();
        if lost_count <= spare_count {
            spare_count -= lost_count;
            dissenters.into_iter().for_each(|index| support_counts[index] = 0);
        } else if let Some(index) = entry_index {
            let is_held = std::mem::replace(&mut claims[index], Claim::Unknown) == Claim::Held;
            match state.get_retry_count(&listed[index]) {
                Some(count @ ..MIN_OLD_RETRY_COUNT) => {
                    _ = deferred_cores[usize::from(count)].insert(core)
                }
                _ => omits_old_entry |= is_held,
            }
        } else {
            lagging_cores[core] = true;
        }
    }
    let supporters = support_counts.iter().positions(|&count| count > 0).map(|i| statements[i].0);
    let has_deleted = supporters.clone().all(|each| each.has_deleted);
    let lagging = supporters.filter(|each| each.lagging_cores.iterate_values().contains(&true));
    let [new_count, retried_count] = deferred_cores.map(|cores| cores.len());
    let is_sufficient = new_count
        <= MAX_DEFERRED_CORE_COUNT.max(core_count / DEFERRED_CORES_DIVISOR)
        && retried_count <= MAX_DEFERRED_CORE_COUNT
        && (!omits_old_entry || state.header().height.is_multiple_of(2));
    let statement = Statement {
        claims: claims.into_iter().collect(),
        lagging_cores: lagging_cores.into_iter().collect(),
        sealed_end: lagging.map(|each| each.sealed_end).min().unwrap_or(state.get_settled_end()),
        has_deleted,
    };
    Some((statement, is_sufficient))
}
