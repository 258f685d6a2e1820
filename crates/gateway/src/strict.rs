//! A chain's settings of the strict rules, which leave a batcher no commitment that stalls it.

use std::{collections::BTreeSet, ops::RangeInclusive, str::FromStr, time::Duration};

use coreguard_protocol::{CoreIndex, Public, VerifiedGuarantee, hex::parse_hex};
use coreguard_refine::BuilderAuthorizer;
use hyper::StatusCode;

use crate::Failure;

/// How long after its put a batch may count as included. Nitro's `MaxTimestamp` is an hour ahead by default.
pub const INCLUSION_MARGIN: Duration = Duration::from_secs(90 * 60);

/// The packages that a chain's archive copies, and that its commitments may therefore name. It is
/// parsed from `CORE,...[:BUILDER][@UNIX_SECONDS]`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StrictCores {
    /// Their cores.
    pub cores: BTreeSet<CoreIndex>,
    /// Their builder, or `None` for every builder.
    pub builder: Option<Public>,
    /// The L1 time, since the Unix epoch, from which this value replaces earlier ones.
    pub start: Duration,
}

impl FromStr for StrictCores {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (text, start) = text.split_once('@').unwrap_or((text, "0"));
        let (cores, builder) =
            text.split_once(':').map_or((text, None), |(cores, builder)| (cores, Some(builder)));
        let cores = cores.split(',').map(str::parse).collect::<Result<_, _>>();
        let builder = builder.map(parse_hex::<Public>).transpose();
        let start = start.parse().map(Duration::from_secs);
        Ok(Self {
            cores: cores.map_err(|error| format!("a core is invalid: {error}"))?,
            builder: builder.map_err(|error| format!("the builder is invalid: {error}"))?,
            start: start.map_err(|error| format!("the time is invalid: {error}"))?,
        })
    }
}

/// The values that all gateways of a chain share.
#[derive(Default)]
pub struct StrictRules {
    /// The L1 time from which the rules apply.
    pub start: Option<Duration>,
    pub cores: Vec<StrictCores>,
}

/// The L1's inclusion of a commitment to which the strict rules apply.
#[derive(Clone, Debug, Default)]
pub struct Inclusion {
    /// Since the Unix epoch.
    pub time: Duration,
    /// Whether the inclusion is still to come, so that `time` is only a lower bound.
    pub is_pending: bool,
    /// `None` admits every package.
    pub cores: Option<StrictCores>,
}

impl StrictRules {
    /// Returns `None` if the rules do not apply to an inclusion at `time`.
    pub fn select_inclusion(&self, time: Duration) -> Option<Inclusion> {
        let cores = self.cores.iter().filter(|cores| cores.start <= time);
        let cores = cores.max_by_key(|cores| cores.start).cloned();
        (self.start? <= time).then_some(Inclusion { time, is_pending: false, cores })
    }

    /// Fails if nodes could skip a package of `builder` on one of `cores` that is included at one of `times`.
    pub fn check_writer(
        &self,
        times: RangeInclusive<Duration>,
        builder: Public,
        cores: &BTreeSet<CoreIndex>,
    ) -> Result<(), Failure> {
        let is_admitted = |admitted: StrictCores| {
            cores.is_subset(&admitted.cores) && admitted.builder.is_none_or(|key| key == builder)
        };
        let changes = self.cores.iter().map(|cores| cores.start).chain(self.start);
        let checked_times = changes.filter(|time| times.contains(time)).chain([*times.start()]);
        let mut admitted = checked_times.filter_map(|time| self.select_inclusion(time)?.cores);
        admitted.all(is_admitted).then_some(()).ok_or_else(|| {
            let message =
                "--strict-cores excludes --key or a --core now or soon, so nodes would skip the batch";
            Failure::new(StatusCode::INTERNAL_SERVER_ERROR, message)
        })
    }
}

impl Inclusion {
    pub fn check_core(&self, core: CoreIndex) -> Result<(), Failure> {
        let is_admitted = self.cores.as_ref().is_none_or(|admitted| admitted.cores.contains(&core));
        is_admitted.then_some(()).ok_or_else(|| {
            Failure::from_invalid_commitment(format_args!("--strict-cores excludes core {core}"))
        })
    }

    pub fn check_builder(&self, guarantee: &VerifiedGuarantee) -> Result<(), Failure> {
        let has_builder = |builder| {
            let authorizer = BuilderAuthorizer { core: guarantee.core(), builder };
            authorizer.hash() == guarantee.report().authorizer_hash
        };
        let builder = self.cores.as_ref().and_then(|admitted| admitted.builder);
        builder.is_none_or(has_builder).then_some(()).ok_or_else(|| {
            Failure::from_invalid_commitment("--strict-cores excludes the package's builder")
        })
    }
}

#[cfg(test)]
mod tests {
    use coreguard_protocol::{SigningKey, hex::to_hex};

    use super::*;

    #[test]
    fn inclusion_gets_the_cores_of_its_time() {
        let [builder, other] = [1, 2].map(|byte| SigningKey::new([byte; 32]).public());
        let values = [format!("1:{}@300", to_hex(&builder)), "0,1@200".into()];
        let cores = Vec::from_iter(values.map(|text| text.parse().unwrap()));
        let rules = StrictRules { start: Some(Duration::from_secs(100)), cores };
        assert!(rules.select_inclusion(Duration::from_secs(99)).is_none());
        for (secs, expected) in [(199, 0..3), (200, 0..2), (299, 0..2), (300, 1..2)] {
            let time = Duration::from_secs(secs);
            let inclusion = rules.select_inclusion(time).unwrap();
            for core in 0..3 {
                assert_eq!(inclusion.check_core(core).is_ok(), expected.contains(&core));
                let result = rules.check_writer(time..=time, builder, &[1, core].into());
                assert_eq!(result.is_ok(), expected.contains(&core));
            }
            assert_eq!(rules.check_writer(time..=time, other, &[1].into()).is_ok(), secs < 300);
        }
        for (end_secs, expected) in [(299, true), (300, false)] {
            let times = Duration::ZERO..=Duration::from_secs(end_secs);
            assert_eq!(rules.check_writer(times, other, &[1].into()).is_ok(), expected);
        }
        for text in ["", "0,", "0:", "0:0x01", "0@", "@5", "0@-1", "70000"] {
            assert!(text.parse::<StrictCores>().is_err(), "{text}");
        }
    }
}
