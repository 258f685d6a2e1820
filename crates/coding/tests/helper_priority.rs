//! A process of its own, because the helper threads start once.

#![cfg(target_os = "linux")]

use std::thread;

use coreguard_coding::{count_threads, start_helper_threads};
use rustix::process::nice;

#[test]
fn only_threads_of_lower_priority_than_the_helpers_work_alone() {
    let (own_niceness, full_count) = (nice(0).unwrap(), count_threads(usize::MAX));
    start_helper_threads(|| _ = nice(2));
    for increment in [0, 2, 3] {
        let count_at_niceness = move || (nice(increment).unwrap(), count_threads(usize::MAX));
        let (niceness, count) = thread::spawn(count_at_niceness).join().unwrap();
        let expected = if niceness > own_niceness + 2 { 1 } else { full_count };
        assert_eq!(count, expected, "at an increment of {increment}");
    }
}
