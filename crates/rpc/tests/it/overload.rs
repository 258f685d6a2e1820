//! What an operator sees of a builder that sends too much.

use coreguard_client::{AttemptError, Client, SubmitError, SubmitOptions};
use coreguard_protocol::{ChainView, Reason};
use futures::future::join_all;

use crate::fixture::*;

#[tokio::test(flavor = "multi_thread")]
async fn each_refusal_has_a_retry_time_and_is_counted_for_its_core() {
    let test = TestNetwork::start(build_parameters()).await;
    let (client, slot) = (Client::connect(test.network.clone()).unwrap(), test.get_current_slot());
    let epoch = test.nodes[0].schedule().get_epoch_at(slot).unwrap();
    let lead = epoch.get_guarantors(1, slot).unwrap()[0];
    let (mut file_lens, mut refusals) = (1.., Vec::new());
    // While the lead's timers lag, it refuses packages as `Overloaded` before its rate limit applies.
    wait_until(async || {
        let sign_package = |len| test.sign_package(1, &build_file(len), &get_builder_key());
        let packages = Vec::from_iter(file_lens.by_ref().take(40).map(sign_package));
        let submit = |package| client.submit_to(lead, package, SubmitOptions::default());
        for result in join_all(packages.iter().map(submit)).await {
            match result {
                Ok(_) => {}
                Err(SubmitError::Attempt(AttemptError::Refused(refusal))) => refusals.push(refusal),
                Err(error) => panic!("{error}"),
            }
        }
        refusals.iter().any(|refusal| refusal.reason == Reason::RateLimited)
    })
    .await;
    assert!(refusals.iter().all(|refusal| refusal.retry_after_ms > 0), "{refusals:?}");

    let count = refusals.iter().filter(|refusal| refusal.reason == Reason::RateLimited).count();
    let (_, metrics) = send_get(&test.servers[usize::from(lead)], "/metrics").await;
    let expected = format!("\ncoreguard_rate_limited_packages_total{{core=\"1\"}} {count}\n");
    assert!(metrics.contains(&expected), "{expected} is not in {metrics}");
}
