//! A validator with a failed task does not look healthy.

use std::{panic::resume_unwind, sync::Arc};

use coreguard_node::TaskFailure;
use coreguard_protocol::{ChainView, Reason, messages::kind};
use futures::FutureExt;

use crate::support::*;

#[test]
fn panicked_task_stops_the_node_and_a_restart_recovers_it() {
    run(async |cluster| {
        let host = cluster.get_guarantors(0)[0];
        let behavior = cluster.get_host(host).behavior.clone();
        behavior.lock().on_refine = Some(Arc::new(|| resume_unwind(Box::new("injected"))));
        let packages = [certify_small(cluster, 0).await];
        cluster.wait_slots(1).await;
        assert_eq!(cluster.observer.count_refines(host, &packages[0]), 1);

        let client = cluster.create_client();
        let validator =
            &cluster.schedule.network().first_record().roster.validators[usize::from(host)];
        assert!(client.fetch_node_status(validator).await.is_err(), "the node still answers");
        let failure =
            cluster.get_host(host).node.as_ref().unwrap().wait_for_failure().now_or_never();
        assert!(
            matches!(&failure, Some(TaskFailure::Panicked { message, .. }) if message == "injected"),
            "{failure:?}"
        );

        behavior.lock().on_refine = None;
        cluster.restart([host]).await;
        wait_for_shards(cluster, host, &packages, 4).await;
    });
}

#[test]
fn panic_in_the_handler_of_a_client_ends_only_its_stream() {
    run(async |cluster| {
        let host = cluster.get_guarantors(0)[0];
        let behavior = cluster.get_host(host).behavior.clone();
        behavior.lock().rewrite = Some(Box::new(|context, message| {
            if context.kind == kind::SUBMIT_AND_WATCH {
                resume_unwind(Box::new("injected"));
            }
            Some(message)
        }));
        let (client, package) = (cluster.create_client(), prepare_small(cluster, 0));
        expect_refusal(Reason::LocalFailure, submit_to(&client, host, &package.signed)).await;

        behavior.lock().rewrite = None;
        submit_to(&client, host, &package.signed).await.expect("the node still runs");
    });
}
