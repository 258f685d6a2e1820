//! Distributions and slot ranges.

use std::fmt;

use rand::{Rng, seq::IndexedRandom};
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

/// A distribution of non-negative numbers.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "toml::Value")]
#[allow(missing_docs)]
pub enum Dist {
    Constant(f64),
    /// Includes both bounds.
    Uniform {
        min: f64,
        max: f64,
    },
    /// Draws above `max` are clipped to it.
    Lognormal {
        median: f64,
        sigma: f64,
        max: f64,
    },
    /// Values and their weights.
    Choice(Vec<[f64; 2]>),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DistTable {
    uniform: Option<[f64; 2]>,
    lognormal: Option<[f64; 2]>,
    max: Option<f64>,
    choice: Option<Vec<[f64; 2]>>,
}

impl Default for Dist {
    fn default() -> Self {
        Self::Constant(0.0)
    }
}

impl TryFrom<toml::Value> for Dist {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        let text = value.to_string();
        let to_message = |error: toml::de::Error| format!("dist {text}: {}", error.message());
        let dist = if value.is_table() {
            let table: DistTable = value.try_into().map_err(to_message)?;
            match (table.uniform, table.lognormal, table.max, table.choice) {
                (Some([min, max]), None, None, None) => Self::Uniform { min, max },
                (None, Some([median, sigma]), max, None) => {
                    Self::Lognormal { median, sigma, max: max.unwrap_or(f64::MAX) }
                }
                (None, None, None, Some(choices)) => Self::Choice(choices),
                _ => return Err(format!("dist {text} needs one of uniform, lognormal or choice")),
            }
        } else {
            Self::Constant(value.try_into().map_err(to_message)?)
        };
        if !dist.is_valid() {
            return Err(format!(
                "dist {text} needs finite, non-negative numbers, min <= max and a positive weight"
            ));
        }
        Ok(dist)
    }
}

impl Dist {
    fn is_valid(&self) -> bool {
        let are_valid = |numbers: &[f64]| numbers.iter().all(|x| (0.0..=f64::MAX).contains(x));
        match *self {
            Self::Constant(value) => are_valid(&[value]),
            Self::Uniform { min, max } => are_valid(&[min, max]) && min <= max,
            Self::Lognormal { median, sigma, max } => are_valid(&[median, sigma, max]),
            Self::Choice(ref choices) => {
                let total_weight: f64 = choices.iter().map(|[_, weight]| weight).sum();
                are_valid(choices.as_flattened()) && total_weight.is_normal()
            }
        }
    }

    /// Draws a real number.
    pub fn draw(&self, rng: &mut impl Rng) -> f64 {
        match *self {
            Self::Constant(value) => value,
            Self::Uniform { min, max } => rng.random_range(min..=max),
            Self::Lognormal { median, sigma, max } => {
                (median * (sigma * rng.sample::<f64, _>(StandardNormal)).exp()).min(max)
            }
            Self::Choice(ref choices) => {
                choices.choose_weighted(rng, |[_, weight]| *weight).expect("weights are valid")[0]
            }
        }
    }

    /// Draws an integer. A uniform distribution gives its bounds the same weight as other values.
    pub fn draw_count(&self, rng: &mut impl Rng) -> usize {
        match *self {
            Self::Uniform { min, max } => {
                rng.random_range(min.round() as usize..=max.round() as usize)
            }
            _ => self.draw(rng).round() as usize,
        }
    }
}

/// Fractional slots from the start of the run. It excludes `end`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "[f64; 2]", into = "[f64; 2]")]
#[allow(missing_docs)]
pub struct SlotRange {
    pub start: f64,
    pub end: f64,
}

impl SlotRange {
    /// Returns whether `run_slot` is in the range.
    pub fn contains(&self, run_slot: f64) -> bool {
        (self.start..self.end).contains(&run_slot)
    }
}

impl TryFrom<[f64; 2]> for SlotRange {
    type Error = String;

    fn try_from([start, end]: [f64; 2]) -> Result<Self, String> {
        if !(0.0 <= start && start < end && end.is_finite()) {
            return Err(format!("slot range [{start}, {end}] needs 0 <= start < end"));
        }
        Ok(Self { start, end })
    }
}

impl From<SlotRange> for [f64; 2] {
    fn from(range: SlotRange) -> Self {
        [range.start, range.end]
    }
}

impl fmt::Display for SlotRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "[{}, {})", self.start, self.end)
    }
}
