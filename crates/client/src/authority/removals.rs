//! Checks that a desired state names all that it removes from the schedule.
//!
//! A prefix of the file is often valid TOML, and nothing shows that its writer has died. So an
//! omission never removes anything: it makes the file unusable.

use std::{collections::BTreeSet, num::NonZeroU32};

use coreguard_protocol::{AuthorizerHash, CoreIndex, Quota, Roster, hex::to_hex};

use super::{DesiredStateError, ProgramId};

/// The value of a quota's limit that the file states as `"unlimited"`.
pub const UNLIMITED: NonZeroU32 = NonZeroU32::MAX;
/// The most authorizers that an error names.
const MAX_NAMED_COUNT: usize = 4;

/// What a desired state explicitly removes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Removals {
    pub(super) revoked_authorizers: BTreeSet<AuthorizerHash>,
    /// Each authorizer with the name of a limit that is [`UNLIMITED`].
    pub(super) lifted_limits: BTreeSet<(AuthorizerHash, &'static str)>,
    /// Whether the file has no `programs`, and could be a prefix of one that has.
    pub(super) may_omit_programs: bool,
}

impl Removals {
    /// Notes the limits that the `quota` of `authorizer` lifts, and returns it without those.
    pub(super) fn lift_limits(&mut self, authorizer: AuthorizerHash, mut quota: Quota) -> Quota {
        for (name, limit) in list_limits(&mut quota) {
            if limit.take_if(|limit| *limit == UNLIMITED).is_some() {
                self.lifted_limits.insert((authorizer, name));
            }
        }
        quota
    }

    /// Fails if `new` lacks an authorizer, a limit or the programs of `old` only by omission.
    pub(super) fn check_omissions(
        &self,
        old: &Roster,
        new: &Roster,
    ) -> Result<(), DesiredStateError> {
        let mut omitted = Vec::new();
        for core in (0..).take(old.authorizers.len()) {
            let kept = BTreeSet::from_iter(new.iterate_authorizers(core));
            for authorizer in old.iterate_authorizers(core) {
                if kept.contains(&authorizer) {
                    self.check_limits(old, new, core, authorizer)?;
                } else if !self.revoked_authorizers.contains(&authorizer) {
                    omitted.push(format!("{} on core {core}", to_hex(&authorizer)));
                }
            }
        }
        if !omitted.is_empty() {
            let (count, named) = (omitted.len(), &omitted[..omitted.len().min(MAX_NAMED_COUNT)]);
            return Err(DesiredStateError::Omission(format!(
                "{count} of the schedule's authorizers, including {}. To revoke one, list its \
                 builder's key or that hash in `revoked` at the top of the file",
                named.join(", ")
            )));
        }
        if self.may_omit_programs && old.code_hashes != new.code_hashes {
            let programs = old.code_hashes.iter().map(|&hash| ProgramId(hash).to_string());
            return Err(DesiredStateError::Omission(format!(
                "`programs`, which the schedule has as {:?}. To change them, list the new ones",
                Vec::from_iter(programs)
            )));
        }
        Ok(())
    }

    /// Returns the authorizers that `new` adds to `old` with neither a value nor `"unlimited"` for one
    /// of their limits. A limit that a revoked authorizer has lacked too does not count: the addition may
    /// replace that one, and its rollup must not be left without a key.
    pub(super) fn list_incomplete_additions(
        &self,
        old: &Roster,
        new: &Roster,
    ) -> Vec<(CoreIndex, AuthorizerHash)> {
        let (mut additions, mut unneeded_names) = (Vec::new(), BTreeSet::new());
        for core in (0..).take(old.authorizers.len()) {
            let kept = BTreeSet::from_iter(new.iterate_authorizers(core));
            for hash in old.iterate_authorizers(core).filter(|hash| !kept.contains(hash)) {
                unneeded_names.extend(list_absent_limits(old.get_quota(core, hash)));
            }
        }
        for core in (0..).take(new.authorizers.len()) {
            let known = BTreeSet::from_iter(old.iterate_authorizers(core));
            for hash in new.iterate_authorizers(core).filter(|hash| !known.contains(hash)) {
                let is_incomplete =
                    list_absent_limits(new.get_quota(core, hash)).into_iter().any(|name| {
                        !unneeded_names.contains(name)
                            && !self.lifted_limits.contains(&(hash, name))
                    });
                additions.extend(is_incomplete.then_some((core, hash)));
            }
        }
        additions
    }

    fn check_limits(
        &self,
        old: &Roster,
        new: &Roster,
        core: CoreIndex,
        authorizer: AuthorizerHash,
    ) -> Result<(), DesiredStateError> {
        let [mut old, mut new] = [old, new].map(|roster| roster.get_quota(core, authorizer));
        for ((name, old), (_, new)) in list_limits(&mut old).into_iter().zip(list_limits(&mut new))
        {
            if old.is_some() && new.is_none() && !self.lifted_limits.contains(&(authorizer, name)) {
                return Err(DesiredStateError::Omission(format!(
                    "`{name}` of the quota of authorizer {} on core {core}. To remove that limit, \
                     set it to \"unlimited\"",
                    to_hex(&authorizer)
                )));
            }
        }
        Ok(())
    }
}

fn list_absent_limits(mut quota: Quota) -> Vec<&'static str> {
    let limits = list_limits(&mut quota).into_iter();
    limits.filter(|(_, limit)| limit.is_none()).map(|(name, _)| name).collect()
}

fn list_limits(quota: &mut Quota) -> [(&'static str, &mut Option<NonZeroU32>); 2] {
    [
        ("packages_per_slot", &mut quota.packages_per_slot),
        ("bytes_per_slot", &mut quota.bytes_per_slot),
    ]
}
