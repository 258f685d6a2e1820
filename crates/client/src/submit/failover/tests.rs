//! The failover rules, on a virtual clock.

use super::*;

const UPLOAD_LEN: usize = 12_000_000;
const NO_ACTIONS: [Action; 0] = [];

struct Harness {
    failover: Failover,
    start_time: Instant,
    now: Instant,
}

fn get_key(index: u8) -> Public {
    [index; 32].into()
}

fn start(index: u8) -> Action {
    Action::Start(get_key(index))
}

impl Harness {
    /// Returns a submission whose attempt at guarantor 0 has started, with 1 and 2 next.
    fn new() -> Self {
        Self::with_plan(UploadPlan::Lead, &[start(0)])
    }

    fn with_plan(upload_plan: UploadPlan, expected_actions: &[Action]) -> Self {
        let now = Instant::now();
        let mut failover = Failover::new(Default::default(), UPLOAD_LEN, Duration::from_secs(6));
        failover.set_group(now, [0, 1, 2].map(get_key).into(), upload_plan);
        let mut harness = Self { failover, start_time: now, now };
        assert_eq!(harness.poll_actions(), expected_actions);
        harness
    }

    fn poll_actions(&mut self) -> Vec<Action> {
        std::iter::from_fn(|| self.failover.poll_action(self.now)).collect()
    }

    fn set_group(&mut self, indices: [u8; 3]) -> Vec<Action> {
        self.failover.set_group(self.now, indices.map(get_key).into(), UploadPlan::Lead);
        self.poll_actions()
    }

    fn advance_to(&mut self, time_ms: u64) -> Vec<Action> {
        self.now = self.start_time + Duration::from_millis(time_ms);
        self.poll_actions()
    }

    fn get_deadline_ms(&self) -> Option<u128> {
        self.failover.get_deadline().map(|deadline| (deadline - self.start_time).as_millis())
    }

    /// Sends `message_count` statuses 250 ms apart, and returns the first actions that they cause.
    fn report_progress(
        &mut self,
        index: u8,
        stage: Stage,
        bytes_per_message: u32,
        message_count: u32,
    ) -> Vec<Action> {
        for message_index in 1..=message_count {
            self.now += Duration::from_millis(250);
            let progress = Progress { stage, count: message_index * bytes_per_message };
            self.failover.handle_progress(self.now, get_key(index), progress);
            let actions = self.poll_actions();
            if !actions.is_empty() {
                return actions;
            }
        }
        Vec::new()
    }

    fn fail(&mut self, index: u8, error: AttemptError) -> Vec<Action> {
        self.failover.handle_failure(self.now, get_key(index), error);
        self.poll_actions()
    }

    fn refuse(&mut self, index: u8, refusal: impl Into<Refusal>) -> Vec<Action> {
        self.fail(index, AttemptError::Refused(refusal.into()))
    }
}

#[test]
fn silence_starts_the_next_guarantor_after_the_timeout_and_a_round_trip() {
    let mut harness = Harness::new();
    harness.failover.handle_connected(harness.now, get_key(0), Duration::from_millis(200));
    assert_eq!(harness.get_deadline_ms(), Some(950));
    assert_eq!(harness.advance_to(949), NO_ACTIONS);
    assert_eq!(
        harness.advance_to(950),
        [Action::ReportLate(get_key(0), Lateness::Silent), start(1)]
    );
    assert_eq!(
        harness.advance_to(1_700),
        [Action::ReportLate(get_key(1), Lateness::Silent), start(2)]
    );
    harness.advance_to(2_450);
    assert_eq!(harness.get_deadline_ms(), None);
}

#[test]
fn stage_without_advance_starts_the_next_guarantor_after_a_third_of_a_slot() {
    let mut harness = Harness::new();
    let expected = [Action::ReportLate(get_key(0), Lateness::Stalled(Stage::Signed)), start(1)];
    assert_eq!(harness.report_progress(0, Stage::Signed, 1, 100), expected);
    assert_eq!(harness.now - harness.start_time, Duration::from_millis(2_250));
}

#[test]
fn alternating_stages_do_not_count_as_advance() {
    for later_stage in [Stage::Refining, Stage::Signed] {
        let mut harness = Harness::new();
        let stages = [later_stage, Stage::Importing].repeat(5);
        let actions: Vec<_> =
            stages.into_iter().flat_map(|stage| harness.report_progress(0, stage, 0, 1)).collect();
        assert!(actions.contains(&start(1)), "{later_stage:?}");
    }
}

#[test]
fn upload_at_10_mbit_is_cancelled_within_half_a_second() {
    let mut harness = Harness::new();
    let actions = harness.report_progress(0, Stage::Receiving, 312_500, 2);
    assert_eq!(actions, [Action::Cancel(get_key(0)), start(1)]);
}

#[test]
fn slow_link_of_the_builder_cancels_only_one_upload() {
    let mut harness = Harness::new();
    harness.report_progress(0, Stage::Receiving, 312_500, 2);
    assert_eq!(harness.report_progress(1, Stage::Receiving, 300_000, 40), NO_ACTIONS);
}

#[test]
fn slow_second_upload_to_a_former_group_is_cancelled() {
    let mut harness = Harness::new();
    harness.report_progress(0, Stage::Receiving, 312_500, 2);
    assert!(harness.report_progress(1, Stage::Signed, 0, 100).contains(&start(2)));
    assert_eq!(harness.report_progress(2, Stage::Receiving, 300_000, 4), NO_ACTIONS);
    assert_eq!(harness.set_group([3, 4, 5]), NO_ACTIONS);
    let actions = harness.report_progress(2, Stage::Receiving, 1_500_000, 1);
    assert_eq!(actions, [Action::Cancel(get_key(2)), start(3)]);
}

#[test]
fn slow_upload_that_resumes_after_a_silence_gets_the_link_back() {
    let mut harness = Harness::new();
    harness.report_progress(0, Stage::Receiving, 312_500, 2);
    harness.report_progress(1, Stage::Receiving, 300_000, 8);
    harness.now += Duration::from_secs(1);
    let (now, failover) = (harness.now, &mut harness.failover);
    assert_eq!(std::iter::from_fn(|| failover.poll_action(now)).last(), Some(start(2)));

    let progress = Progress { stage: Stage::Receiving, count: 3_600_000 };
    failover.handle_progress(now, get_key(1), progress);

    assert_eq!(failover.poll_action(now), Some(Action::Cancel(get_key(2))));
    assert_eq!(failover.poll_action(now), None);
}

#[test]
fn upload_is_not_judged_during_slow_start() {
    let mut harness = Harness::new();
    harness.failover.handle_connected(harness.now, get_key(0), Duration::from_millis(200));
    assert_eq!(harness.report_progress(0, Stage::Receiving, 50_000, 8), NO_ACTIONS);
}

#[test]
fn upload_that_the_guarantor_does_not_read_yet_is_kept() {
    assert_eq!(Harness::new().report_progress(0, Stage::Receiving, 0, 7), NO_ACTIONS);
}

#[test]
fn refusal_starts_the_next_guarantor_at_once_and_retry_time_is_honoured() {
    let mut harness = Harness::new();
    let refuse_for = |retry_after_ms| Refusal { reason: Reason::RateLimited, retry_after_ms };
    assert_eq!(harness.refuse(0, refuse_for(3_000)), [start(1)]);
    assert_eq!(harness.refuse(1, refuse_for(1_500)), [start(2)]);
    assert_eq!(harness.failover.get_phase(), Phase::Waiting);
    assert_eq!(harness.refuse(2, refuse_for(2_000)), NO_ACTIONS);
    assert_eq!(harness.failover.get_phase(), Phase::Refused);
    assert_eq!(harness.get_deadline_ms(), Some(1_500));
    assert_eq!(harness.advance_to(1_499), NO_ACTIONS);
    assert_eq!(harness.advance_to(1_500), [start(1)]);
}

#[test]
fn retry_delay_doubles_up_to_its_limit() {
    let mut harness = Harness::new();
    harness.refuse(0, Reason::Unauthorized);
    harness.fail(1, AttemptError::from_invalid_status("forged"));
    for max_delay_ms in [100, 200, 400, 800, 1_600, 2_000, 2_000] {
        assert_eq!(harness.refuse(2, Reason::Overloaded), NO_ACTIONS);
        let delay = harness.failover.get_deadline().unwrap() - harness.now;
        assert!((max_delay_ms * 3 / 4..=max_delay_ms).contains(&delay.as_millis()), "{delay:?}");
        harness.now += delay;
        assert_eq!(harness.poll_actions(), [start(2)]);
    }
}

#[test]
fn two_permanent_refusals_stop_the_submission() {
    let mut harness = Harness::new();
    assert_eq!(harness.refuse(0, Reason::Unauthorized), [start(1)]);
    assert_eq!(
        harness.refuse(1, Reason::Unauthorized)[0],
        Action::Stop(Reason::Unauthorized.into())
    );
}

#[test]
fn refusals_do_not_stop_a_guaranteed_package() {
    let mut harness = Harness::new();
    harness.failover.handle_guarantee(harness.now, get_key(0));
    harness.refuse(0, Reason::Expired);
    assert_eq!(harness.refuse(1, Reason::Expired), [start(2)]);
}

#[test]
fn running_attempt_outlasts_the_signing_window() {
    let mut harness = Harness::new();
    harness.set_group([3, 4, 5]);
    harness.advance_to(750);
    assert_eq!(harness.refuse(3, Reason::StaleAnchor), [start(4)]);
    assert_eq!(harness.refuse(4, Reason::StaleAnchor), NO_ACTIONS);
    assert!(!harness.failover.is_exhausted());
    assert_eq!(harness.refuse(0, Reason::NoQuorum), NO_ACTIONS);
    assert!(harness.failover.is_exhausted());
}

#[test]
fn unknown_root_stops_only_if_every_guarantor_that_answers_agrees() {
    let unreachable = AttemptError::Transport(coreguard_network::Error::UnexpectedEnd);
    for (third_error, is_stopped) in [
        (AttemptError::Refused(Reason::UnknownRoot.into()), true),
        (unreachable, true),
        (AttemptError::Refused(Reason::Overloaded.into()), false),
    ] {
        let mut harness = Harness::new();
        harness.refuse(0, Reason::UnknownRoot);
        assert_eq!(harness.refuse(1, Reason::UnknownRoot), [start(2)]);
        let actions = harness.fail(2, third_error);
        assert_eq!(actions.contains(&Action::Stop(Reason::UnknownRoot.into())), is_stopped);
    }
}

#[test]
fn rotation_leaves_a_healthy_attempt_alone_and_redirects_the_next() {
    let mut harness = Harness::new();
    harness.report_progress(0, Stage::Refining, 0, 1);
    assert_eq!(harness.set_group([3, 4, 5]), NO_ACTIONS);
    assert_eq!(harness.refuse(0, Reason::NotAssigned), [start(3)]);
}

#[test]
fn rotation_resubmits_at_once_if_the_old_group_is_late() {
    let mut harness = Harness::new();
    for time_ms in [750, 1_500, 2_250] {
        harness.advance_to(time_ms);
    }
    assert_eq!(harness.set_group([3, 4, 5]), [start(3)]);
}

#[test]
fn only_the_first_lead_is_compared_with_the_nearest_guarantor() {
    let mut harness = Harness::new();
    harness.failover.handle_connected(harness.now, get_key(0), Duration::from_secs(2));
    harness.failover.set_nearest_round_trip(harness.now, Duration::from_millis(20));
    let expected = [Action::ReportLate(get_key(0), Lateness::Silent), start(1)];
    assert_eq!(harness.advance_to(359), NO_ACTIONS);
    assert_eq!(harness.advance_to(360), expected);
    assert_eq!(harness.get_deadline_ms(), Some(1_110));
}

#[test]
fn third_guarantor_is_not_started_for_a_slot_while_two_have_the_package_queued() {
    let mut harness = Harness::new();
    assert!(harness.report_progress(0, Stage::Refining, 0, 100).contains(&start(1)));
    assert_eq!(harness.report_progress(1, Stage::Refining, 0, 24), NO_ACTIONS);
    assert!(harness.report_progress(1, Stage::Refining, 0, 1).contains(&start(2)));
}

#[test]
fn package_that_is_queued_at_an_earlier_group_goes_to_the_next_after_a_third_of_a_slot() {
    let mut harness = Harness::new();
    assert!(harness.report_progress(0, Stage::Refining, 0, 100).contains(&start(1)));
    assert_eq!(harness.set_group([3, 4, 5]), NO_ACTIONS);
    assert_eq!(harness.report_progress(1, Stage::Refining, 0, 8), NO_ACTIONS);
    assert!(harness.report_progress(1, Stage::Refining, 0, 1).contains(&start(3)));
}

#[test]
fn refine_that_has_a_cpu_is_confirmed_by_one_more_guarantor_after_a_slot() {
    let mut harness = Harness::new();
    assert_eq!(harness.report_progress(0, Stage::Refining, 1, 24), NO_ACTIONS);
    assert!(harness.report_progress(0, Stage::Refining, 1, 1).contains(&start(1)));
    assert_eq!(harness.report_progress(1, Stage::Refining, 1, 200), NO_ACTIONS);
}

#[test]
fn guarantors_that_claim_to_refine_are_left_once_they_can_no_longer_sign() {
    let mut harness = Harness::new();
    assert!(harness.report_progress(0, Stage::Refining, 1, 25).contains(&start(1)));
    assert_eq!(harness.set_group([3, 4, 5]), NO_ACTIONS);
    assert_eq!(harness.report_progress(1, Stage::Refining, 1, 23), NO_ACTIONS);
    assert!(harness.report_progress(1, Stage::Refining, 1, 1).contains(&start(3)));
    // They confirm no member of the new group.
    assert!(harness.report_progress(3, Stage::Refining, 1, 25).contains(&start(4)));
}

#[test]
fn refine_that_has_lasted_a_slot_goes_to_the_next_group_at_the_rotation() {
    let mut harness = Harness::new();
    assert!(harness.report_progress(0, Stage::Refining, 1, 25).contains(&start(1)));
    assert_eq!(harness.report_progress(1, Stage::Refining, 1, 25), NO_ACTIONS);
    assert!(harness.set_group([3, 4, 5]).contains(&start(3)));
}

#[test]
fn scatter_that_gains_assurances_is_left_alone_for_a_slot() {
    let mut harness = Harness::new();
    assert_eq!(harness.report_progress(0, Stage::Scattering, 10, 24), NO_ACTIONS);
    assert!(harness.report_progress(0, Stage::Scattering, 1_000, 1).contains(&start(1)));
}

#[test]
fn late_attempt_that_begins_to_refine_prevents_further_ones() {
    let mut harness = Harness::new();
    assert!(harness.advance_to(750).contains(&start(1)));
    assert_eq!(harness.report_progress(0, Stage::Refining, 1, 1), NO_ACTIONS);
    assert_eq!(harness.refuse(1, Reason::Overloaded), NO_ACTIONS);
}

#[test]
fn local_verification_is_not_lateness() {
    let mut harness = Harness::new();
    harness.failover.handle_guarantee(harness.now, get_key(0));
    harness.failover.set_verifying(get_key(0), true);
    assert_eq!(harness.advance_to(10_000), NO_ACTIONS);
    harness.failover.set_verifying(get_key(0), false);
    let silence = Action::ReportLate(get_key(0), Lateness::Silent);
    assert_eq!(harness.poll_actions(), [silence, start(1)]);
}

#[test]
fn copies_are_retried_at_a_lead_only_once_all_have_failed() {
    let starts = [0, 1, 2].map(|index| Action::StartDirect(get_key(index)));
    let mut harness = Harness::with_plan(UploadPlan::Copies, &starts);
    for index in [0, 1] {
        assert_eq!(harness.refuse(index, Reason::Overloaded), NO_ACTIONS);
    }
    assert_eq!(harness.advance_to(500), NO_ACTIONS);
    assert_eq!(harness.refuse(2, Reason::Overloaded), [start(0)]);
}

#[test]
fn failure_ends_a_split_upload_unless_two_members_have_the_extrinsics() {
    let starts = [(0, Some(0)), (1, Some(1)), (2, None)]
        .map(|(index, half_index)| Action::StartSplit(get_key(index), half_index));
    let takeover = [Action::Abort(get_key(1)), Action::Abort(get_key(2)), start(1)];
    for (stage, expected) in [(Stage::Receiving, &takeover[..]), (Stage::Refining, &[])] {
        let mut harness = Harness::with_plan(UploadPlan::Halves, &starts);
        for (index, stage) in [(1, Stage::Refining), (2, stage)] {
            harness.failover.handle_progress(
                harness.now,
                get_key(index),
                Progress { stage, count: 0 },
            );
        }
        assert_eq!(harness.refuse(0, Reason::Overloaded), expected);
    }
}

#[test]
fn upload_behind_an_older_one_is_late_only_once_that_is_silent() {
    let mut harness = Harness::new();
    for time_ms in [500, 1_000, 1_500, 2_000, 2_500] {
        assert_eq!(harness.advance_to(time_ms), NO_ACTIONS);
        harness.failover.set_older_delivery_time(Some(harness.now));
    }
    assert_eq!(harness.get_deadline_ms(), Some(3_250));
}

#[test]
fn upload_beside_an_older_one_is_not_cancelled_as_slow() {
    let mut harness = Harness::new();
    harness.failover.set_older_delivery_time(Some(harness.now + Duration::from_millis(100)));
    assert_eq!(harness.report_progress(0, Stage::Receiving, 312_500, 3), NO_ACTIONS);
    assert_eq!(harness.failover.get_remaining_len(), UPLOAD_LEN - 3 * 312_500);
    let actions = harness.report_progress(0, Stage::Receiving, 4 * 312_500, 1);
    assert_eq!(actions, [Action::Cancel(get_key(0)), start(1)]);
}
