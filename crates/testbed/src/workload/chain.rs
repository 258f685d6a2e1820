//! The builder of the packages with `import_parent`, which go through one stock `ChainSubmitter`.

use std::{sync::Arc, time::Duration};

use coreguard_client::{ChainError, ChainJournal, ChainOptions, ChainSubmitter, SubmitOptions};
use tokio::{task::JoinSet, time::timeout};

use super::{
    GIVE_UP_SLOTS,
    builder::{Builder, Submission},
    plan::PlannedPackage,
    trace::Trace,
};

/// The submitter starts this long before its first package is due.
const START_LEAD_SLOTS: f64 = 0.9;

impl Builder {
    /// Sends each of `packages` when it is due, and waits until all are confirmed or given up.
    pub async fn offer_chain(
        self: Arc<Self>,
        packages: Vec<PlannedPackage>,
    ) -> anyhow::Result<Vec<Arc<Trace>>> {
        let (Some(first), Some(last)) = (packages.first(), packages.last()) else {
            return Ok(Vec::new());
        };
        self.context.sleep_until(first.due_slot - START_LEAD_SLOTS).await;
        let mut chain = self.start_chain(&packages).await?;
        let mut confirmations = JoinSet::new();
        for (index, planned) in packages.iter().enumerate() {
            let parent = packages[..index].last().cloned();
            let (trace, submission) = self.prepare_until_due(planned, parent).await;
            let Submission::Valid(work) = submission else { unreachable!("it has no defect") };
            // A package that is given up is still submitted, because its descendants need it.
            let options = SubmitOptions {
                timeout: Duration::MAX,
                ..self.get_measured_options(planned, &trace)
            };
            // A block after one that was not submitted would import from the wrong parent.
            let is_next = chain.next_index() == index as u64;
            let submission =
                timeout(self.get_remaining_time(last), chain.submit_block(*work, options));
            let pending = if is_next { submission.await.ok() } else { None };
            let remaining_time = self.get_remaining_time(planned);
            confirmations.spawn(async move {
                let confirmation = match pending {
                    Some(pending) if !remaining_time.is_zero() => {
                        timeout(remaining_time, async { pending?.await }).await.ok()
                    }
                    _ => None,
                };
                let result = match confirmation {
                    Some(result) => result.map_err(|error: ChainError| error.to_string()),
                    None => Err(format!("not confirmed within {GIVE_UP_SLOTS} slots")),
                };
                trace.finish_block(result).await;
                trace
            });
        }
        Ok(confirmations.join_all().await)
    }

    async fn start_chain(&self, packages: &[PlannedPackage]) -> anyhow::Result<ChainSubmitter> {
        let (context, rollup) = (&self.context, &self.context.layout.rollups[self.rollup]);
        let fallback_counts =
            packages.iter().map(|planned| context.get_load(planned).fallback_cores);
        let journal_path =
            context.receipt_directory.join(format!("rollup-{}.journal", self.rollup));
        let options = ChainOptions {
            fallback_cores: rollup.fallback_cores[..fallback_counts.max().unwrap_or(0)].to_vec(),
            journal: Some(ChainJournal::open(journal_path)?),
            ..ChainOptions::default()
        };
        Ok(ChainSubmitter::start(&self.client, self.key.clone(), rollup.core, options).await?)
    }
}
