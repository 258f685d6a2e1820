//! Caches of expensive functions, for simulations in which many nodes repeat each other's work.
//!
//! Without the feature `memoization` and a call of `start_memoized_run`, nothing is cached.

use std::{cell::RefCell, collections::BTreeMap};

use parking_lot::Mutex;

use crate::Hash;

thread_local! {
    /// How often this thread's run has passed each key to [`Memo::get_randomized`].
    static CALL_COUNTS: RefCell<Option<BTreeMap<Hash, u32>>> = const { RefCell::new(None) };
}

/// Makes the calling thread use every [`Memo`], and resets its counts of calls.
#[cfg(feature = "memoization")]
pub fn start_memoized_run() {
    CALL_COUNTS.set(Some(BTreeMap::new()));
}

/// Returns whether the calling thread uses every [`Memo`].
pub fn is_memoizing() -> bool {
    cfg!(feature = "memoization") && CALL_COUNTS.with_borrow(Option::is_some)
}

/// The results of one function, shared by all threads.
pub struct Memo<T> {
    /// By key and call index.
    results: Mutex<BTreeMap<(Hash, u32), T>>,
    capacity: usize,
}

impl<T: Clone> Memo<T> {
    /// Creates a cache that is cleared whenever it has `capacity` results.
    pub const fn new(capacity: usize) -> Self {
        Self { results: Mutex::new(BTreeMap::new()), capacity }
    }

    /// Returns the result of `compute`, all of whose inputs `hash_inputs` must cover.
    pub fn get_pure(&self, hash_inputs: impl FnOnce() -> Hash, compute: impl FnOnce() -> T) -> T {
        if is_memoizing() { self.get_or_insert((hash_inputs(), 0), compute) } else { compute() }
    }

    /// As [`Self::get_pure`], but calls within one run get results of different calls of `compute`.
    pub fn get_randomized(
        &self,
        hash_inputs: impl FnOnce() -> Hash,
        compute: impl FnOnce() -> T,
    ) -> T {
        if !is_memoizing() {
            return compute();
        }
        let key = hash_inputs();
        let call_index = CALL_COUNTS.with_borrow_mut(|counts| {
            *counts.get_or_insert_default().entry(key).and_modify(|count| *count += 1).or_default()
        });
        self.get_or_insert((key, call_index), compute)
    }

    fn get_or_insert(&self, key: (Hash, u32), compute: impl FnOnce() -> T) -> T {
        if let Some(result) = self.results.lock().get(&key) {
            return result.clone();
        }
        let result = compute();
        let mut results = self.results.lock();
        if results.len() >= self.capacity {
            results.clear();
        }
        results.entry(key).or_insert(result).clone()
    }
}

#[cfg(all(test, feature = "memoization"))]
mod tests {
    use super::*;

    #[test]
    fn results_are_reused_only_in_memoized_runs_and_randomized_ones_only_across_them() {
        let memo = Memo::new(8);
        assert_eq!([1, 2].map(|value| memo.get_pure(|| [0; 32], || value)), [1, 2]);
        start_memoized_run();
        assert_eq!([3, 4].map(|value| memo.get_pure(|| [0; 32], || value)), [3, 3]);
        assert_eq!([5, 6].map(|value| memo.get_randomized(|| [1; 32], || value)), [5, 6]);
        start_memoized_run();
        assert_eq!([7, 8, 9].map(|value| memo.get_randomized(|| [1; 32], || value)), [5, 6, 9]);
    }
}
