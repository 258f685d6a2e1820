//! Pausing, resuming and cancelling native programs.

use std::{sync::mpsc, thread, time::Duration};

use coreguard_coding::Code;
use coreguard_protocol::CodeHash;
use coreguard_refine::{
    BuiltinRefiner, ItemInput, ItemOutput, Program, RefineControl, RefineFailure, Refiner,
    ReportError, WorkError, refine_bundle,
};

use crate::{build_bundle, compute, verify};

struct ClosureRefiner<F>(F);

impl<F> Refiner for ClosureRefiner<F>
where
    F: Fn(&ItemInput<'_>) -> Result<ItemOutput, RefineFailure> + Send + Sync + 'static,
{
    fn has_program(&self, _: &CodeHash) -> bool {
        true
    }

    fn refine(&self, input: &ItemInput<'_>) -> Result<ItemOutput, RefineFailure> {
        self.0(input)
    }
}

#[test]
fn paused_program_waits_and_then_gives_the_same_report_or_is_cancelled() {
    let programs = [Program::Compute, Program::Publish].into_iter();
    for (program, is_cancelled) in programs.flat_map(|p| [(p, false), (p, true)]) {
        let bundle = build_bundle(program, b"extrinsic", 1, |_| ());
        let (control, (sender, receiver)) = (RefineControl::default(), mpsc::channel());
        let inner_control = control.clone();
        let refiner = ClosureRefiner(move |input: &ItemInput<'_>| {
            inner_control.pause();
            sender.send(None).unwrap();
            let output = BuiltinRefiner.refine(input);
            sender.send(Some(output.is_err())).unwrap();
            // Even a refiner that hides the cancellation produces no report.
            output.or(Ok(ItemOutput::from_error(WorkError::Panic, 0)))
        });
        let result = thread::scope(|scope| {
            let verified = verify(bundle.clone()).unwrap();
            let control = &control;
            let thread = scope.spawn(move || refine_bundle(&refiner, &verified, control));
            assert_eq!(receiver.recv(), Ok(None));
            assert!(receiver.recv_timeout(Duration::from_millis(20)).is_err());
            if is_cancelled {
                control.cancel();
            }
            control.resume();
            assert_eq!(receiver.recv(), Ok(Some(is_cancelled)));
            thread.join().unwrap()
        });
        if is_cancelled {
            assert!(matches!(result, Err(ReportError::Refine(_))));
        } else {
            let report = result.unwrap().encode(Code::new(6, 3).unwrap()).report;
            assert_eq!(report, compute(bundle).unwrap().report);
        }
    }
}

#[test]
fn chunks_do_not_change_the_output_of_compute() {
    let (extrinsic, round_count) = (vec![7; 2_500_000], 2_500_000_u64);
    let bundle = build_bundle(Program::Compute, &extrinsic, 1, |item| {
        (item.payload, item.refine_gas_limit) =
            (round_count.to_le_bytes().to_vec().into(), 1 << 30);
        item.export_count = 600;
    });
    let mut hasher = blake3::Hasher::new();
    for part in [&round_count.to_le_bytes()[..], &extrinsic, &crate::EXPORTED_SEGMENTS[1]] {
        hasher.update(blake3::hash(part).as_bytes());
    }
    let seed = u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().unwrap());
    let digest = hasher.update(&Program::run_rounds(seed, round_count).to_le_bytes()).finalize();
    let report = compute(bundle).unwrap().report;
    assert_eq!(report.results[0].result.as_ref().unwrap()[..], digest.as_bytes()[..]);

    let mut expected = vec![0; 600 * coreguard_protocol::SEGMENT_LEN];
    blake3::Hasher::new().update(digest.as_bytes()).finalize_xof().fill(&mut expected);
    assert!(Program::derive_exports(digest.as_bytes(), 600) == expected);
}
