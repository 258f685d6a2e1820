//! Decides when a uniformly random sample of validators rules out an unseen certified report.

use coreguard_protocol::Parameters;

/// The sizes that a search may try, in this order.
pub(crate) const SAMPLE_SIZES: [usize; 8] = [80, 96, 128, 192, 288, 416, 576, 768];
/// The bound for one of the eight `SAMPLE_SIZES`, so that the bound of a search is 2^-40.
const MAX_ERROR_PROBABILITY: f64 = 1.0 / (1u64 << 43) as f64;

/// Returns how many answers of a random sample of `sample_size` validators include an honest holder
/// of any given certified report, if any number does.
///
/// More than a third of the validators are such holders. Faulty peers can choose who answers first,
/// but not who is sampled, so a miss takes a sample with no more holders than silent validators.
pub(crate) fn count_required_answers(parameters: &Parameters, sample_size: usize) -> Option<usize> {
    // A third of the sample is expected to be holders.
    let silent_counts = Vec::from_iter(0..=sample_size / 3);
    let is_safe = |&count: &usize| {
        compute_miss_probability(parameters, sample_size, count) <= MAX_ERROR_PROBABILITY
    };
    Some(sample_size - silent_counts.partition_point(is_safe).checked_sub(1)?)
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
        let max_silent_counts = [24, 128, 402, 1_023]
            .map(|size| count_required_answers(&parameters, size).map(|count| size - count));
        assert_eq!(max_silent_counts, [None, Some(9), Some(80), Some(341)]);
    }
}
