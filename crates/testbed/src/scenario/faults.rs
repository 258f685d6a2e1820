//! `[[faults]]`: what happens to which validators, and when.

use serde::{Deserialize, Serialize};

use super::SlotRange;

/// One fault.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// The effect.
    pub kind: FaultKind,
    /// It starts at `slots.start` and is undone at `slots.end`.
    pub slots: SlotRange,
    /// How validators are chosen.
    pub pick: Pick,
    /// The number of validators. Present unless `pick` is `all`.
    pub count: Option<usize>,
    /// The parameter of `kind`. Present exactly if [`FaultKind::has_value`].
    pub value: Option<f64>,
    /// The period at which validators are chosen again.
    pub redraw_slots: Option<f64>,
    /// The event that starts the fault, instead of the start of `slots`.
    pub on: Option<Trigger>,
}

/// The effect of a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum FaultKind {
    /// Killed, and restarted on its disk.
    Crash,
    /// As `Crash`, and its unsynced writes are discarded.
    PowerLoss,
    /// Stopped by a signal.
    Pause,
    /// Cut off from everyone.
    Partition,
    /// Its datagrams take `value` more milliseconds.
    Delay,
    /// Its link has `value` Mbit/s.
    Throttle,
    /// Its refine takes `value` times as long.
    SlowRefine,
    /// The fraction `value` of the data that it serves is altered.
    CorruptReplies,
    /// The fraction `value` of its stored shards is altered.
    CorruptDisk,
    /// It signs another result.
    WrongReport,
    /// It gives its peers false segments roots, and signatures of another report.
    WrongMapping,
    /// Killed, and restarted on an empty disk.
    Wipe,
    /// Killed, and restarted on its disk of `value` slots before the fault.
    Rollback,
    /// It answers no reads.
    Mute,
    /// Its writes fail.
    DiskFull,
    /// Its clock is `value` milliseconds ahead.
    ClockSkew,
    /// A new key with an empty disk takes its index at the start of an epoch.
    Replace,
}

impl FaultKind {
    /// Returns whether the fault takes a `value`.
    pub fn has_value(self) -> bool {
        use FaultKind::*;
        matches!(
            self,
            Delay | Throttle | SlowRefine | CorruptReplies | CorruptDisk | Rollback | ClockSkew
        )
    }

    /// Returns whether the validator is killed, and restarted when the fault is undone.
    pub fn causes_restart(self) -> bool {
        matches!(self, Self::Crash | Self::PowerLoss | Self::Wipe | Self::Rollback)
    }

    /// Returns whether the validator is up and reachable during the fault.
    pub fn is_reachable(self) -> bool {
        !self.causes_restart() && !matches!(self, Self::Pause | Self::Partition)
    }

    /// Returns whether everything that the validator sends during the fault is truthful.
    pub fn is_honest(self) -> bool {
        !matches!(self, Self::CorruptReplies | Self::WrongReport | Self::WrongMapping)
    }
}

/// How a fault's validators are chosen.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Pick {
    /// Any that are not under another fault.
    Random,
    /// Every validator.
    All,
    /// Those that no fault has hit so far.
    NeverFaulted,
    /// Those that hold the most tickets.
    Proxies,
    /// Holders of the named class's uncoded shards.
    Systematic(String),
    /// The named class's current guarantors, at most one per core.
    Guarantors(String),
}

impl TryFrom<String> for Pick {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match (text.as_str(), text.split_once(':')) {
            ("random", _) => Ok(Self::Random),
            ("all", _) => Ok(Self::All),
            ("never_faulted", _) => Ok(Self::NeverFaulted),
            ("proxies", _) => Ok(Self::Proxies),
            (_, Some(("systematic", class))) => Ok(Self::Systematic(class.into())),
            (_, Some(("guarantors", class))) => Ok(Self::Guarantors(class.into())),
            _ => Err(format!(
                "unknown pick `{text}`, expected random, all, never_faulted, proxies, \
                 systematic:CLASS or guarantors:CLASS"
            )),
        }
    }
}

/// An event that starts a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trigger {
    /// The validator's first report signature in the fault's range has left it.
    Signed,
}
