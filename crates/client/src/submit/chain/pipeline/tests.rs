use RootIdentifier::{Direct, Indirect};

use super::*;

const HOME: CoreIndex = 0;
const FALLBACK: CoreIndex = 1;

fn to_hash(id: u8) -> WorkPackageHash {
    [id; 32].into()
}

fn to_root(id: u8) -> SegmentTreeRoot {
    [id; 32].into()
}

/// Expects an issue for the block of `id`, which is its tens digit, and performs it.
#[track_caller]
fn issue_package(pipeline: &mut Pipeline, id: u8, core: CoreIndex, link: Option<RootIdentifier>) {
    let block_index = u64::from(id / 10);
    assert_eq!(pipeline.poll_action(), Some(Action::Issue { block_index, core, link }));
    pipeline.add_package(block_index, to_hash(id), core, link);
}

fn end_package(pipeline: &mut Pipeline, id: u8, outcome: Outcome) {
    pipeline.handle_outcome((id / 10).into(), to_hash(id), outcome);
}

/// The root of each block is its index.
fn certify_package(pipeline: &mut Pipeline, id: u8) {
    end_package(pipeline, id, Outcome::Certified(to_root(id / 10)));
}

#[track_caller]
fn expect_confirmations(pipeline: &mut Pipeline, ids: &[u8]) {
    for &id in ids {
        assert_eq!(pipeline.poll_action(), Some(Action::Confirm(to_hash(id))));
    }
}

/// Has packages 10, 20 and 30 in flight. 20 imports by root, and 30 by hash.
fn create_pipeline() -> Pipeline {
    let mut pipeline = Pipeline::new(1, None, HOME);
    for imports_parent in [false, true, true] {
        pipeline.add_block(imports_parent);
    }
    issue_package(&mut pipeline, 10, HOME, None);
    pipeline.handle_computed(to_hash(10), to_root(1));
    issue_package(&mut pipeline, 20, HOME, Some(Direct(to_root(1))));
    issue_package(&mut pipeline, 30, HOME, Some(Indirect(to_hash(20))));
    assert_eq!(pipeline.poll_action(), None);
    pipeline
}

#[test]
fn block_is_confirmed_only_after_all_its_ancestors() {
    let mut pipeline = create_pipeline();
    for id in [30, 20] {
        certify_package(&mut pipeline, id);
        assert_eq!(pipeline.poll_action(), None);
    }
    certify_package(&mut pipeline, 10);
    expect_confirmations(&mut pipeline, &[10, 20, 30]);
    pipeline.add_block(true);
    issue_package(&mut pipeline, 40, HOME, Some(Direct(to_root(3))));
}

#[test]
fn stall_moves_the_packages_without_a_guarantee_and_duplicates_count_once() {
    let mut pipeline = create_pipeline();
    pipeline.handle_guarantee(to_hash(10), to_root(1));
    pipeline.set_core(FALLBACK);
    assert_eq!(pipeline.poll_action(), None);
    pipeline.handle_stall(HOME, None);
    issue_package(&mut pipeline, 21, FALLBACK, Some(Direct(to_root(1))));
    issue_package(&mut pipeline, 31, FALLBACK, Some(Indirect(to_hash(21))));
    for id in [10, 20, 21, 30, 31] {
        certify_package(&mut pipeline, id);
    }
    expect_confirmations(&mut pipeline, &[10, 20, 30]);
    assert_eq!(pipeline.poll_action(), None);
}

#[test]
fn child_for_another_group_waits_for_the_guarantee_of_its_parent() {
    for core in [HOME, FALLBACK] {
        let mut pipeline = create_pipeline();
        match core {
            HOME => pipeline.handle_rotation(),
            _ => pipeline.set_core(core),
        }
        pipeline.add_block(true);
        assert_eq!(pipeline.poll_action(), None);
        pipeline.handle_guarantee(to_hash(30), to_root(3));
        issue_package(&mut pipeline, 40, core, Some(Direct(to_root(3))));
        pipeline.add_block(true);
        issue_package(&mut pipeline, 50, core, Some(Indirect(to_hash(40))));
    }
}

#[test]
fn return_to_a_core_issues_no_further_package() {
    let mut pipeline = create_pipeline();
    pipeline.set_core(FALLBACK);
    pipeline.handle_stall(HOME, None);
    issue_package(&mut pipeline, 11, FALLBACK, None);
    issue_package(&mut pipeline, 21, FALLBACK, Some(Direct(to_root(1))));
    issue_package(&mut pipeline, 31, FALLBACK, Some(Indirect(to_hash(21))));
    pipeline.set_core(HOME);
    pipeline.handle_stall(FALLBACK, None);
    assert_eq!(pipeline.poll_action(), None);
}

#[test]
fn receipt_on_a_parent_package_without_a_receipt_does_not_count() {
    let mut pipeline = create_pipeline();
    certify_package(&mut pipeline, 30);
    end_package(&mut pipeline, 20, Outcome::Stale);
    issue_package(&mut pipeline, 21, HOME, Some(Direct(to_root(1))));
    certify_package(&mut pipeline, 10);
    certify_package(&mut pipeline, 21);
    expect_confirmations(&mut pipeline, &[10, 21]);
    issue_package(&mut pipeline, 31, HOME, Some(Direct(to_root(2))));
}

#[test]
fn child_by_root_is_issued_again_only_if_the_parent_gets_another_root() {
    let mut pipeline = create_pipeline();
    end_package(&mut pipeline, 10, Outcome::Stale);
    issue_package(&mut pipeline, 11, HOME, None);
    certify_package(&mut pipeline, 20);
    assert_eq!(pipeline.poll_action(), None);
    end_package(&mut pipeline, 11, Outcome::Certified(to_root(9)));
    expect_confirmations(&mut pipeline, &[11]);
    issue_package(&mut pipeline, 21, HOME, Some(Direct(to_root(9))));
}

#[test]
fn false_guarantee_does_not_replace_the_computed_root() {
    let mut pipeline = create_pipeline();
    pipeline.handle_guarantee(to_hash(10), to_root(9));
    assert_eq!(pipeline.poll_action(), None);
}

#[test]
fn refusal_fails_the_chain_only_if_all_ancestors_were_confirmed_before() {
    let mut pipeline = create_pipeline();
    end_package(&mut pipeline, 20, Outcome::Refused);
    assert_eq!(pipeline.poll_action(), None);
    certify_package(&mut pipeline, 10);
    expect_confirmations(&mut pipeline, &[10]);
    issue_package(&mut pipeline, 21, HOME, Some(Direct(to_root(1))));
    end_package(&mut pipeline, 21, Outcome::Refused);
    assert_eq!(pipeline.poll_action(), Some(Action::Fail(to_hash(21))));
}

#[test]
fn failure_waits_for_the_confirmation_of_the_ancestors() {
    let mut pipeline = create_pipeline();
    end_package(&mut pipeline, 20, Outcome::Failed);
    assert_eq!(pipeline.poll_action(), None);
    certify_package(&mut pipeline, 10);
    expect_confirmations(&mut pipeline, &[10]);
    assert_eq!(pipeline.poll_action(), Some(Action::Fail(to_hash(20))));
}

#[test]
fn descendants_of_a_refused_package_wait_until_it_or_its_replacement_is_admitted() {
    let mut pipeline = create_pipeline();
    pipeline.handle_guarantee(to_hash(10), to_root(1));
    for id in [10, 20] {
        pipeline.set_refused(to_hash(id), true);
    }
    pipeline.add_block(false);
    assert_eq!(pipeline.poll_action(), None);
    assert_eq!(pipeline.list_active_packages(), [10, 20].map(to_hash));

    pipeline.set_core(FALLBACK);
    pipeline.handle_stall(HOME, None);
    issue_package(&mut pipeline, 21, FALLBACK, Some(Direct(to_root(1))));
    assert_eq!(pipeline.poll_action(), None);
    pipeline.set_refused(to_hash(21), false);
    issue_package(&mut pipeline, 31, FALLBACK, Some(Indirect(to_hash(21))));
    issue_package(&mut pipeline, 40, FALLBACK, None);
    assert_eq!(pipeline.list_active_packages(), [10, 21, 31, 40].map(to_hash));
}

#[test]
fn no_descendant_of_a_failed_program_is_sent() {
    let mut pipeline = create_pipeline();
    pipeline.handle_program_failure(to_hash(20));
    pipeline.add_block(true);
    assert_eq!(pipeline.poll_action(), None);
    assert_eq!(pipeline.list_active_packages(), [10, 20].map(to_hash));
}
