//! Delivery, and the sender's outcome, under faults.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use coreguard_client::{PackageBuilder, SubmitOptions};
use coreguard_node::{Event, Settings};
use coreguard_protocol::{
    Reason, ValIndex, codec,
    development::get_seed,
    messages::{
        Acknowledgement, ProxyReport, TicketFailure, TicketId, TicketMessage, TicketOutcome, kind,
    },
};
use coreguard_runtime::{
    Clock, Pool, enable_inline_execution, enable_inline_execution_with_latency,
};
use coreguard_store::{FaultKind, FileSystem, MemoryFileSystem};
use parking_lot::Mutex;

use super::cluster::{Cluster, VALIDATOR_COUNT, get_builder_key, prove_ticket};

const SENDER: ValIndex = 0;

/// A ticket of [`SENDER`], and validators with distinct roles for it.
struct Submitted {
    id: TicketId,
    proxy: ValIndex,
    /// Is neither the sender nor one of the first proxies.
    bystander: ValIndex,
}

async fn submit_ticket(cluster: &Cluster) -> Submitted {
    let message = prove_ticket(&cluster.lottery, SENDER, 0);
    let id = message.ticket.id();
    let proxies = cluster.lottery.get_proxies(id);
    assert!(!proxies[..2].contains(&SENDER) && proxies[7] != SENDER, "{proxies:?}");
    cluster.get_node(SENDER).submit_ticket(message).await.expect("the ticket is valid and on time");
    Submitted { id, proxy: proxies[0], bystander: proxies[7] }
}

/// Returns a cluster, and a ticket of [`SENDER`] whose first three proxies are other validators.
async fn start_with_remote_proxies() -> (Cluster, TicketMessage) {
    const ATTEMPT_COUNT: u8 = 8;
    let settings = Settings { is_ticket_generation_enabled: false, ..Settings::default() };
    let cluster = Cluster::start_with(ATTEMPT_COUNT, settings).await;
    let message = (0..ATTEMPT_COUNT)
        .map(|attempt| prove_ticket(&cluster.lottery, SENDER, attempt))
        .find(|message| {
            let proxies = cluster.lottery.get_proxies(message.ticket.id());
            !proxies[..3].contains(&SENDER) && proxies[7] != SENDER
        });
    (cluster, message.expect("an attempt has such proxies"))
}

/// Checks at the half-lottery point that exactly the validators outside `missing` have the ticket.
async fn assert_delivered(cluster: &Cluster, id: TicketId, missing: &[ValIndex]) {
    cluster.advance_to(100).await;
    let missing = BTreeSet::from_iter(missing.iter().copied());
    let holders: BTreeSet<_> =
        (0..VALIDATOR_COUNT).filter(|index| !missing.contains(index)).collect();
    assert_eq!(cluster.list_announcers(id), holders);
    if !missing.is_empty() {
        assert_eq!(cluster.get_outcome(SENDER).await, None, "a missing validator may still return");
        cluster.advance_to(101).await;
    }
    assert_eq!(cluster.get_outcome(SENDER).await, Some(TicketOutcome::Delivered { missing }));
}

/// Checks at the half-lottery point that only `validator` lacks the ticket, which therefore failed.
async fn assert_unacknowledged(cluster: &Cluster, id: TicketId, validator: ValIndex) {
    cluster.advance_to(100).await;
    let holders = (0..VALIDATOR_COUNT).filter(|&index| index != validator);
    assert_eq!(cluster.list_announcers(id), holders.collect());
    let expected = TicketOutcome::Failed(TicketFailure::Unacknowledged);
    assert_eq!(cluster.get_outcome(SENDER).await, Some(expected));
}

#[tokio::test(start_paused = true)]
async fn validators_make_and_pool_tickets_in_every_epoch() {
    let cluster = Cluster::start_with(1, Settings::default()).await;
    for epoch in [1, 2] {
        cluster.sleep_until(cluster.get_lottery(epoch).timing().window_end).await;
        let pool = cluster.get_status(0, epoch).await.pool;
        assert!(pool.is_sorted() && pool.len() == usize::from(VALIDATOR_COUNT));
        for validator in 0..VALIDATOR_COUNT {
            let status = cluster.get_status(validator, epoch).await;
            let [own_ticket] = &status.own_tickets.unwrap()[..] else { panic!("{validator}") };
            assert_eq!(status.pool, pool);
            assert_eq!(own_ticket.outcome, Some(TicketOutcome::Delivered { missing: [].into() }));
            assert_eq!(cluster.list_announcers(own_ticket.body.id).len(), pool.len());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn network_without_a_lottery_sends_no_tickets() {
    let cluster = Cluster::start_with(0, Settings::default()).await;
    let sent_kinds = Arc::new(Mutex::new(BTreeSet::new()));
    let recorder = sent_kinds.clone();
    cluster.set_rule(move |_, context, message| {
        recorder.lock().insert(context.kind);
        Some(message)
    });
    cluster.advance_to(10).await;
    assert!(!sent_kinds.lock().contains(&kind::SUBMIT_TICKET));
    assert_eq!(cluster.get_node(0).get_lottery_status(None).await, Err(Reason::NoLottery.into()));
}

#[tokio::test(start_paused = true)]
async fn fallback_replaces_a_proxy_that_dies_before_accepting() {
    let mut cluster = Cluster::start().await;
    let Submitted { id, proxy, .. } = submit_ticket(&cluster).await;
    cluster.crash_node(proxy);
    assert_delivered(&cluster, id, &[proxy]).await;
}

#[tokio::test(start_paused = true)]
async fn fallback_replaces_a_proxy_that_dies_after_accepting() {
    let mut cluster = Cluster::start().await;
    let Submitted { id, proxy, .. } = submit_ticket(&cluster).await;
    cluster.advance_to(30).await;
    cluster.crash_node(proxy);
    let announcers = cluster.list_announcers(id);
    assert!((2..5).contains(&announcers.len()));
    cluster.advance_to(100).await;
    assert_eq!(cluster.list_announcers(id).iter().filter(|&&index| index != proxy).count(), 8);
    cluster.advance_to(101).await;
    let Some(TicketOutcome::Delivered { missing }) = cluster.get_outcome(SENDER).await else {
        panic!("the ticket is not delivered");
    };
    assert!(missing.is_subset(&[proxy].into()));
}

#[tokio::test(start_paused = true)]
async fn fallback_serves_those_that_a_silent_proxy_omits() {
    let cluster = Cluster::start().await;
    let Submitted { id, proxy, .. } = submit_ticket(&cluster).await;
    cluster.set_rule(move |validator, context, message| {
        let is_forward = context.kind == kind::FORWARD_ACKNOWLEDGED_TICKET && context.is_initiator;
        (validator != proxy || !is_forward).then_some(message)
    });
    assert_delivered(&cluster, id, &[]).await;
}

#[tokio::test(start_paused = true)]
async fn claimed_deliveries_are_not_believed() {
    let cluster = Cluster::start().await;
    let Submitted { id, proxy, .. } = submit_ticket(&cluster).await;
    let signature = cluster.lottery.sign_acknowledgement(id, &get_builder_key());
    let acknowledgements =
        (0..VALIDATOR_COUNT).map(|validator| Acknowledgement { validator, signature }).collect();
    let claims = ProxyReport { acknowledgements, ..ProxyReport::default() };
    cluster.set_rule(move |validator, context, message| {
        match (validator == proxy, context.kind, context.is_initiator) {
            (true, kind::FORWARD_ACKNOWLEDGED_TICKET, true) => None,
            (true, kind::DELEGATE_TICKET, false) => Some(codec::encode(&claims)),
            _ => Some(message),
        }
    });
    assert_delivered(&cluster, id, &[]).await;
}

#[tokio::test(start_paused = true)]
async fn ticket_is_pooled_once_across_power_losses() {
    let mut cluster = Cluster::start().await;
    let Submitted { id, .. } = submit_ticket(&cluster).await;
    for percent in [20, 45, 70, 100] {
        cluster.advance_to(percent).await;
        for validator in 0..VALIDATOR_COUNT {
            cluster.crash_node(validator);
            cluster.start_node(validator).await;
        }
    }
    assert_delivered(&cluster, id, &[]).await;
    for validator in 0..VALIDATOR_COUNT {
        assert_eq!(cluster.get_status(validator, 1).await.pool.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn validator_that_returns_for_the_last_tenth_is_served() {
    let mut cluster = Cluster::start().await;
    let Submitted { id, bystander, .. } = submit_ticket(&cluster).await;
    cluster.crash_node(bystander);
    cluster.advance_to(90).await;
    cluster.start_node(bystander).await;
    assert_delivered(&cluster, id, &[]).await;
}

#[tokio::test(start_paused = true)]
async fn validator_that_loses_its_disk_fetches_what_it_had_acknowledged() {
    let mut cluster = Cluster::start().await;
    let Submitted { id, bystander, .. } = submit_ticket(&cluster).await;
    assert_delivered(&cluster, id, &[]).await;
    cluster.crash_node(bystander);
    cluster.disks[usize::from(bystander)] = MemoryFileSystem::new(0);
    cluster.start_node(bystander).await;
    assert_eq!(cluster.get_status(bystander, 1).await.pool, []);
    cluster.advance_to(115).await;
    assert_eq!(cluster.get_status(bystander, 1).await.pool[0].id, id);
}

#[tokio::test(start_paused = true)]
async fn validator_with_a_failing_disk_fails_the_ticket_and_catches_up() {
    for kind in [FaultKind::SyncError, FaultKind::NoSpace] {
        let cluster = Cluster::start().await;
        let Submitted { id, bystander, .. } = submit_ticket(&cluster).await;
        cluster.advance_to(0).await;
        cluster.set_disk_fault(bystander, Some(kind));
        assert_unacknowledged(&cluster, id, bystander).await;
        cluster.advance_to(200).await;
        cluster.set_disk_fault(bystander, None);
        cluster.advance_to(220).await;
        assert!(cluster.list_announcers(id).contains(&bystander));
    }
}

/// Its transport answers, but no forward completes, as under a shortage of CPU time or bandwidth.
#[tokio::test(start_paused = true)]
async fn saturated_validator_fails_the_ticket_and_catches_up() {
    let cluster = Cluster::start().await;
    let Submitted { id, bystander, .. } = submit_ticket(&cluster).await;
    let saturated = cluster.lottery.recipients().get_validator(bystander).to_peer().id;
    cluster.set_rule(move |_, context, message| {
        let is_forward = context.kind == kind::FORWARD_ACKNOWLEDGED_TICKET;
        (!is_forward || context.peer != saturated).then_some(message)
    });
    assert_unacknowledged(&cluster, id, bystander).await;
    cluster.advance_to(120).await;
    assert!(cluster.list_announcers(id).contains(&bystander));
}

#[tokio::test(start_paused = true)]
async fn validator_that_answers_only_the_sender_fails_the_ticket() {
    let (cluster, message) = start_with_remote_proxies().await;
    let id = message.ticket.id();
    let proxies = cluster.lottery.get_proxies(id);
    cluster.get_node(SENDER).submit_ticket(message).await.unwrap();
    cluster.advance_to(0).await;
    cluster.cut_links(proxies[7], proxies[..3].iter().copied());
    assert_unacknowledged(&cluster, id, proxies[7]).await;
}

#[tokio::test(start_paused = true)]
async fn validator_that_answers_only_the_proxies_fails_the_ticket() {
    let cluster = Cluster::start().await;
    let Submitted { id, bystander, .. } = submit_ticket(&cluster).await;
    cluster.advance_to(0).await;
    cluster.cut_links(bystander, [SENDER]);
    cluster.set_disk_fault(bystander, Some(FaultKind::NoSpace));
    assert_unacknowledged(&cluster, id, bystander).await;
}

/// At the decision, every transport has marked it unreachable.
#[tokio::test(start_paused = true)]
async fn validator_that_refused_the_ticket_and_then_fell_silent_fails_the_ticket() {
    let mut cluster = Cluster::start().await;
    let Submitted { id, bystander, .. } = submit_ticket(&cluster).await;
    cluster.advance_to(0).await;
    cluster.set_disk_fault(bystander, Some(FaultKind::NoSpace));
    cluster.advance_to(88).await;
    cluster.crash_node(bystander);
    assert_unacknowledged(&cluster, id, bystander).await;
}

#[tokio::test(start_paused = true)]
async fn sender_that_returns_epochs_later_has_its_outcome_for_one_epoch() {
    let mut cluster = Cluster::start().await;
    submit_ticket(&cluster).await;
    cluster.crash_node(SENDER);
    cluster.sleep_until(cluster.get_lottery(4).timing().window_end).await;
    cluster.start_node(SENDER).await;
    cluster.sleep_until(cluster.get_lottery(5).timing().decision_time()).await;
    let expected = TicketOutcome::Failed(TicketFailure::SenderDown);
    assert_eq!(cluster.get_outcome(SENDER).await, Some(expected));
    cluster.sleep_until(cluster.get_lottery(5).timing().end).await;
    let result = cluster.get_node(SENDER).get_lottery_status(Some(1)).await;
    assert_eq!(result, Err(Reason::WrongTicketEpoch.into()));
    let logs = cluster.disks[usize::from(SENDER)].list("/data/logs".as_ref()).unwrap();
    assert!(!logs.contains(&"tickets-1".into()), "{logs:?}");
}

#[tokio::test(start_paused = true)]
async fn sender_in_a_minority_is_told_of_the_failure() {
    let mut cluster = Cluster::start().await;
    let Submitted { proxy, .. } = submit_ticket(&cluster).await;
    for validator in (0..VALIDATOR_COUNT).filter(|index| ![SENDER, proxy].contains(index)).take(5) {
        cluster.crash_node(validator);
    }
    cluster.advance_to(100).await;
    let expected = TicketOutcome::Failed(TicketFailure::NoQuorum);
    assert_eq!(cluster.get_outcome(SENDER).await, Some(expected));
}

#[tokio::test(start_paused = true)]
async fn restarted_proxy_finishes_alone_and_restarted_sender_gets_an_outcome() {
    let mut cluster = Cluster::start().await;
    let Submitted { id, proxy, .. } = submit_ticket(&cluster).await;
    cluster.advance_to(0).await;
    cluster.crash_node(SENDER);
    cluster.crash_node(proxy);
    cluster.advance_to(40).await;
    cluster.start_node(proxy).await;
    cluster.sleep_until(cluster.lottery.timing().end).await;
    assert_eq!(cluster.list_announcers(id), (1..VALIDATOR_COUNT).collect());

    cluster.start_node(SENDER).await;
    cluster.sleep_until(cluster.get_lottery(2).timing().submission).await;
    let expected = TicketOutcome::Failed(TicketFailure::SenderDown);
    assert_eq!(cluster.get_outcome(SENDER).await, Some(expected));
}

/// Failure mode: retransmission adds load to an overloaded network.
#[tokio::test(start_paused = true)]
async fn withheld_acknowledgements_neither_raise_the_rate_nor_delay_packages() {
    let cluster = Cluster::start_with(1, Settings::default()).await;
    let (clock, timing) = (cluster.clock, *cluster.lottery.timing());
    let withholding = timing.get_time_at(20)..timing.get_time_at(60);
    let forward_count = Arc::new(Mutex::new(0));
    let counter = forward_count.clone();
    cluster.set_rule(move |_, context, message| {
        if context.kind != kind::FORWARD_ACKNOWLEDGED_TICKET || !withholding.contains(&clock.now())
        {
            return Some(message);
        }
        *counter.lock() += usize::from(context.is_initiator);
        context.is_initiator.then_some(message)
    });

    cluster.advance_to(40).await;
    let (client, start_time) = (cluster.start_client(), clock.now());
    let work = PackageBuilder::publish(vec![7; 100_000].into()).build().unwrap();
    let package = work.sign(client.network(), 0, client.get_current_slot(), &get_builder_key());
    client.submit(&package, SubmitOptions::default()).await.unwrap();
    assert!(clock.now() - start_time < client.parameters().slot_duration());

    cluster.advance_to(105).await;
    // The schedule has 9 x 8 x 40 / 85 forwards in that time. Each ticket adds at most one retry.
    assert!((30..=43).contains(&*forward_count.lock()), "{forward_count:?}");
    for validator in 0..VALIDATOR_COUNT {
        let expected = TicketOutcome::Delivered { missing: [].into() };
        assert_eq!(cluster.get_outcome(validator).await, Some(expected));
        assert_eq!(cluster.get_node(validator).get_status().network.stream_count, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn ticket_that_its_recipient_has_queued_is_not_sent_again() {
    const BACKLOG: Duration = Duration::from_secs(30);
    let cluster = Cluster::start().await;
    assert!(BACKLOG > 2 * cluster.lottery.timing().request_timeout());
    let recipients = Arc::new(Mutex::new(Vec::new()));
    let recorder = recipients.clone();
    cluster.set_rule(move |_, context, message| {
        if context.kind == kind::FORWARD_ACKNOWLEDGED_TICKET && context.is_initiator {
            recorder.lock().push(context.peer);
        }
        Some(message)
    });
    let Submitted { id, .. } = submit_ticket(&cluster).await;
    cluster.advance_to(10).await;
    enable_inline_execution_with_latency(|pool| BACKLOG * u32::from(pool != Pool::Short));
    cluster.advance_to(65).await;
    enable_inline_execution();
    assert_delivered(&cluster, id, &[]).await;
    assert_eq!(recipients.lock().len(), usize::from(VALIDATOR_COUNT) - 1);
}

#[tokio::test(start_paused = true)]
async fn tickets_that_are_proved_too_late_are_announced_as_dropped() {
    let cluster = Cluster::start_with(2, Settings::default()).await;
    let mut events = cluster.get_node(0).subscribe();
    enable_inline_execution_with_latency(|pool| {
        Duration::from_secs(60) * u32::from(pool != Pool::Short)
    });
    cluster.advance_to(300).await;
    let dropped_counts: Vec<_> = std::iter::from_fn(|| events.try_recv().ok())
        .filter_map(|event| match event {
            Event::TicketsDropped { epoch: 1, count } => Some(count),
            _ => None,
        })
        .collect();
    assert_eq!(dropped_counts, [2]);
}

#[tokio::test(start_paused = true)]
async fn sender_whose_background_jobs_starve_is_told_before_the_half_lottery_point() {
    let cluster = Cluster::start().await;
    submit_ticket(&cluster).await;
    assert_eq!(cluster.get_status(1, 1).await.pool, []);
    enable_inline_execution_with_latency(|pool| {
        Duration::from_secs(3_600) * u32::from(pool != Pool::Short)
    });
    let result = cluster.get_node(1).submit_ticket(prove_ticket(&cluster.lottery, 1, 0)).await;
    assert_eq!(result, Err(Reason::LateTicket.into()));
    assert!(cluster.clock.now() < cluster.lottery.timing().window_end);
    cluster.advance_to(99).await;
    let expected = TicketOutcome::Failed(TicketFailure::NoProxy);
    assert_eq!(cluster.get_outcome(SENDER).await, Some(expected));
}

#[tokio::test(start_paused = true)]
async fn sender_without_a_quorum_does_not_probe_its_overloaded_recipients() {
    /// It exceeds a round trip.
    const MAX_DELAY: Duration = Duration::from_millis(200);
    let cluster = Cluster::start().await;
    submit_ticket(&cluster).await;
    cluster.advance_to(10).await;
    enable_inline_execution_with_latency(|pool| {
        Duration::from_secs(3_600) * u32::from(pool != Pool::Short)
    });
    cluster.advance_to(89).await;
    let (timing, clock) = (cluster.lottery.timing(), cluster.clock);
    let get_id = |index| cluster.lottery.members().get_validator(index).to_peer().id;
    // The times of the sender's own messages, and those of the replies to its status requests.
    let [messages, replies] = [(); 2].map(|()| Arc::new(Mutex::new(Vec::new())));
    let (ids, recorders) =
        (Vec::from_iter((0..VALIDATOR_COUNT).map(get_id)), [messages.clone(), replies.clone()]);
    cluster.set_rule(move |validator, context, message| {
        let peer = ids.iter().position(|&id| id == context.peer).unwrap() as ValIndex;
        if validator == SENDER {
            recorders[0].lock().push((peer, clock.now()));
        } else if peer == SENDER && context.kind == kind::GET_NODE_STATUS && !context.is_initiator {
            recorders[1].lock().push((validator, clock.now()));
        }
        Some(message)
    });
    cluster.advance_to(99).await;

    // Every member probes the recipients without other traffic, on a schedule that its tickets do not
    // change. Its other requests read one peer's clock in each slot.
    let mut replies = replies.lock().clone();
    for recipient in 1..VALIDATOR_COUNT {
        let probe_time = timing.get_probe_time(recipient, VALIDATOR_COUNT);
        let is_answered = messages.lock().iter().any(|&(peer, time)| {
            peer == recipient && (timing.reachable_from()..probe_time - MAX_DELAY).contains(&time)
        });
        let probe_index = replies.iter().position(|&(peer, time)| {
            peer == recipient && (probe_time..probe_time + MAX_DELAY).contains(&time)
        });
        if let Some(index) = probe_index.filter(|_| !is_answered) {
            replies.remove(index);
        }
    }
    let slot_duration = cluster.lottery.parameters().slot_duration();
    assert!(replies.windows(2).all(|pair| pair[1].1 - pair[0].1 >= slot_duration), "{replies:?}");
    let expected = TicketOutcome::Failed(TicketFailure::NoQuorum);
    assert_eq!(cluster.get_outcome(SENDER).await, Some(expected));
}

#[tokio::test(start_paused = true)]
async fn lying_proxy_cannot_withhold_a_ticket_whose_other_proxy_is_its_sender() {
    let cluster = Cluster::start().await;
    let find_own_proxy = |(sender, attempt): (ValIndex, u8)| {
        let secret = get_seed(sender.into()).derive_keyset().bandersnatch;
        let id = cluster.lottery.derive_ticket_body(attempt, &secret).id;
        let proxies = cluster.lottery.get_proxies(id);
        let position = proxies[..2].iter().position(|&proxy| proxy == sender)?;
        Some((sender, attempt, proxies[1 - position], proxies[7]))
    };
    let mut tickets = (0..VALIDATOR_COUNT).flat_map(|sender| [(sender, 0), (sender, 1)]);
    let (sender, attempt, liar, recipient) = tickets.find_map(find_own_proxy).unwrap();
    cluster.set_rule(move |validator, context, message| {
        match (validator == liar, context.kind, context.is_initiator) {
            (true, kind::FORWARD_ACKNOWLEDGED_TICKET, true) => None,
            (true, kind::DELEGATE_TICKET, false) => Some(codec::encode(&ProxyReport::default())),
            _ => Some(message),
        }
    });
    let message = prove_ticket(&cluster.lottery, sender, attempt);
    cluster.get_node(sender).submit_ticket(message).await.unwrap();
    cluster.advance_to(0).await;
    cluster.cut_links(sender, [recipient]);
    cluster.advance_to(105).await;
    let expected = TicketOutcome::Delivered { missing: [].into() };
    assert_eq!(cluster.get_outcome(sender).await, Some(expected));
}

#[tokio::test(start_paused = true)]
async fn sender_whose_disk_stalls_is_told_before_the_half_lottery_point() {
    let cluster = Cluster::start().await;
    let Submitted { id, bystander, .. } = submit_ticket(&cluster).await;
    cluster.advance_to(0).await;
    cluster.set_disk_fault(bystander, Some(FaultKind::NoSpace));
    cluster.advance_to(97).await;
    // Durable writes run on `Pool::Short`.
    enable_inline_execution_with_latency(|pool| {
        Duration::from_secs(3_600) * u32::from(pool == Pool::Short)
    });
    assert_unacknowledged(&cluster, id, bystander).await;
}

#[tokio::test(start_paused = true)]
async fn probes_do_not_reveal_the_sender_to_a_validator_that_lacks_its_ticket() {
    let mut request_counts = Vec::new();
    for is_submitted in [false, true] {
        let (cluster, message) = start_with_remote_proxies().await;
        let recipient = cluster.lottery.get_proxies(message.ticket.id())[7];
        let sender_id = cluster.lottery.members().get_validator(SENDER).to_peer().id;
        if is_submitted {
            cluster.get_node(SENDER).submit_ticket(message).await.unwrap();
        }
        cluster.advance_to(0).await;
        cluster.cut_links(recipient, (0..VALIDATOR_COUNT).filter(|&index| index != SENDER));
        let request_count = Arc::new(Mutex::new(0));
        let counter = request_count.clone();
        cluster.set_rule(move |validator, context, message| {
            let is_reply = context.kind == kind::GET_NODE_STATUS && !context.is_initiator;
            *counter.lock() +=
                usize::from(is_reply && validator == recipient && context.peer == sender_id);
            Some(message)
        });
        cluster.advance_to(100).await;
        request_counts.push(*request_count.lock());
    }
    assert_eq!(request_counts[0], request_counts[1]);
}
