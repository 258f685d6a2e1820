//! Decides when a uniformly random sample of validators rules out an unseen certified report.

use coreguard_protocol::Parameters;

/// The bound for one sample size. A search tries at most eight, so its bound is 2^-40.
const MAX_ERROR_PROBABILITY: f64 = 1.0 / (1u64 << 43) as f64;

/// Returns whether the answers of a random sample of `sample_size` validators, all but
/// `silent_count`, include an honest holder of any given certified report.
///
/// More than a third of the validators are such holders. Faulty peers can choose who answers first,
/// but not who is sampled, so a miss takes a sample with at most `silent_count` holders.
pub(crate) fn includes_honest_holder(
    parameters: &Parameters,
    sample_size: usize,
    silent_count: usize,
) -> bool {
    // A third of the sample is expected to be holders.
    3 * silent_count <= sample_size
        && compute_miss_probability(parameters, sample_size, silent_count) <= MAX_ERROR_PROBABILITY
}

/// Returns the hypergeometric probability of at most `max_count` holders in the sample.
fn compute_miss_probability(parameters: &Parameters, sample_size: usize, max_count: usize) -> f64 {
    let holder_count = parameters.confirmation_threshold();
    let other_count = usize::from(parameters.validator_count) - holder_count;
    // The terms span less than 2^1023, so they fit an `f64` if the first is small.
    let (mut term, mut tail, mut total) = (f64::MIN_POSITIVE.sqrt(), 0.0, 0.0);
    for count in sample_size.saturating_sub(other_count)..=sample_size.min(holder_count) {
        total += term;
        if count <= max_count {
            tail = total;
        }
        term *= ((holder_count - count) * (sample_size - count)) as f64
            / ((count + 1) * (other_count + count + 1 - sample_size)) as f64;
    }
    tail / total
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// The expected values come from exact rational arithmetic.
    #[test]
    fn larger_samples_tolerate_more_silent_validators() {
        let parameters = Parameters::new(1_023, Duration::ZERO);
        let max_silent_counts = [24, 128, 402, 1_023].map(|size| {
            (0..=size)
                .rfind(|&silent_count| includes_honest_holder(&parameters, size, silent_count))
        });
        assert_eq!(max_silent_counts, [None, Some(9), Some(80), Some(341)]);
    }
}
