//! Planning schedule records, and the authority against real nodes.
#![allow(clippy::unwrap_used)]

use std::{fs, num::NonZeroU32};

use coreguard_client::{
    PackageBuilder, SubmitOptions,
    authority::{
        Authority, AuthorityError, DesiredState, DesiredStateError, Planner, Rollup, Target,
        prove_possession,
    },
};
use coreguard_protocol::{
    ChainView, Network, Parameters, RecordList, Roster, RosterError, Schedule, Seed, Validator,
    development, hex::to_hex,
};
use coreguard_refine::BuilderAuthorizer;
use tempfile::TempDir;

use crate::cluster::{Cluster, Genesis, get_parameters, get_planner};

fn to_target(state: &DesiredState, parameters: &Parameters) -> Target {
    state.to_target(parameters).unwrap()
}

#[tokio::test]
async fn byte_budget_that_admits_no_package_is_refused() {
    let parameters = get_parameters(81);
    let Genesis { mut state, .. } = Genesis::new(parameters.clone());
    // With R = 28, an empty package is charged more than this.
    state.bytes_per_slot = Some(110_000);
    let error = state.to_target(&parameters).err();
    assert!(matches!(error, Some(DesiredStateError::OutOfRange { name: "bytes_per_slot", .. })));
    state.bytes_per_slot = Some(300_000);
    assert!(state.to_target(&parameters).is_ok());
}

#[tokio::test]
async fn new_package_budget_beyond_the_ledger_is_refused_but_a_stored_one_is_kept() {
    let parameters = Parameters { slot_ms: 1_000, ..get_parameters(48) };
    let mut genesis = Genesis::new(parameters.clone());
    let mut state = genesis.state.clone();
    state.packages_per_slot = Some(256);
    let mut roster = state.to_roster(&parameters).unwrap();
    state.packages_per_slot = Some(257);
    let error = state.to_roster(&parameters).unwrap_err();
    assert!(matches!(error, DesiredStateError::ExceedsLedger { value: 257, max_value: 256 }));

    roster.set_packages_per_slot(300);
    genesis.network = get_planner().create_network(parameters, roster).unwrap();
    let directory = TempDir::new().unwrap();
    let (file_path, state_path) = (directory.path().join("file"), directory.path().join("state"));
    let authority = Authority::open(genesis.create_client(1), get_planner(), file_path).unwrap();
    for (value, is_accepted) in [(None, true), (Some(300), true), (Some(301), false)] {
        state.packages_per_slot = value;
        fs::write(&state_path, state.to_toml()).unwrap();
        assert_eq!(authority.load_target(&state_path).is_ok(), is_accepted, "{value:?}");
    }
}

#[tokio::test]
async fn replacements_are_spread_over_records_that_validators_accept() {
    let Genesis { network, mut state, .. } = Genesis::new(get_parameters(12));
    for (id, validator) in (100..).zip(&mut state.validators[..5]) {
        *validator = Validator::new(&development::get_seed(id), validator.address.into());
    }
    let (target, schedule, planner) =
        (to_target(&state, network.parameters()), Schedule::new(network), get_planner());
    assert_eq!(planner.plan_record(&schedule, 0, &target).unwrap(), None);

    let mut replaced_counts = Vec::new();
    while let Some(record) = planner.plan_record(&schedule, 100, &target).unwrap() {
        let pairs = record.roster.validators.iter().zip(&state.validators).take(5);
        replaced_counts.push(pairs.filter(|(actual, desired)| actual == desired).count());
        let signed = record.sign(&schedule.network().id(), &planner.seed.derive_signing_key());
        schedule.extend(RecordList(vec![signed])).unwrap();
    }
    assert_eq!(replaced_counts, [2, 4, 5, 5, 5]);
    // Only the first round of replacements falls into the epochs that were missed.
    assert_ne!(schedule.get_epoch(100).unwrap().get_validator(2), &state.validators[2]);

    state.validators.swap(10, 11);
    let result = planner.plan_record(&schedule, 200, &to_target(&state, schedule.parameters()));
    assert!(matches!(result, Err(RosterError::MovedKey(_))));
}

#[tokio::test]
async fn desired_state_round_trips_and_names_its_errors() {
    let Genesis { network, state, .. } = Genesis::new(get_parameters(6));
    let text = state.to_toml();
    assert_eq!(
        DesiredState::from_toml(&format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap(),
        state
    );
    let [first_address, second_address] =
        [0, 1].map(|index| state.validators[index].address.to_string());
    let (builder, zero_key) = (to_hex(&state.rollups[0].builder), to_hex(&[0u8; 32]));
    for (old, new, expected) in [
        (&*builder, &*zero_key, "anyone can sign for key 0x0000"),
        (&*second_address, &*first_address, "validators 0 and 1 both have address"),
        ("127.0.0.1", "0.0.0.0", "needs an IP and port that peers can dial"),
        ("cores = [0, 1]", "cores = [2]", "lists core 2, but the core count is 2"),
        ("cores =", "core =", "unknown field `core`"),
        ("\"publish\"", "\"publsh\"", "program \"publsh\" is not"),
    ] {
        let result = DesiredState::from_toml(&text.replace(old, new))
            .and_then(|state| state.to_roster(network.parameters()));
        let message = result.unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[tokio::test]
async fn development_keys_are_refused_outside_a_development_network() {
    let Genesis { network, mut state, .. } = Genesis::new(get_parameters(6));
    let parameters = Parameters { is_development: false, ..network.parameters().clone() };
    let is_refused = |state: &DesiredState| {
        matches!(state.to_roster(&parameters), Err(DesiredStateError::DevelopmentKey(_)))
    };
    assert!(is_refused(&state));
    for validator in &mut state.validators {
        *validator = Validator::new(&Seed::generate(), validator.address.into());
    }
    state.rollups.clear();
    state.to_roster(&parameters).unwrap();
    state.next_authority = Some(development::get_authority_seed().derive_signing_key().public());
    assert!(is_refused(&state));
}

#[tokio::test]
async fn new_network_needs_parameters_that_jam_accepts_but_an_existing_one_loads() {
    for (rotation_slots, epoch_slots) in [(7, 600), (10, 770)] {
        let parameters = Parameters { rotation_slots, epoch_slots, ..get_parameters(6) };
        let Genesis { network, state, .. } = Genesis::new(parameters.clone());
        assert_eq!(Network::from_json(&network.to_json()).unwrap().id(), network.id());
        let roster = state.to_roster(&parameters).unwrap();
        let message = get_planner().create_network(parameters, roster).unwrap_err().to_string();
        assert!(message.contains(&format!("epoch_slots is {epoch_slots}")), "{message}");
    }
}

#[tokio::test(start_paused = true)]
async fn authority_that_lost_its_file_continues_and_hands_over() {
    let parameters = Parameters { epoch_slots: 2, rotation_slots: 2, ..get_parameters(6) };
    let cluster = Cluster::start_simulated(parameters.clone()).await;
    let open = |planner, name: &str| {
        Authority::open(
            cluster.genesis.create_client(1),
            planner,
            cluster.directory.path().join(name),
        )
    };
    let mut state = cluster.genesis.state.clone();
    let first_builder = development::get_seed(777).derive_signing_key();
    state.rollups.push(Rollup { builder: first_builder.public(), cores: vec![1], quota: None });
    let mut authority = open(get_planner(), "first").unwrap();
    assert!(matches!(open(get_planner(), "first"), Err(AuthorityError::Locked(_))));
    cluster.client.wait_for_slot(parameters.get_epoch_start(1)).await;
    authority.advance(&to_target(&state, &parameters)).await.unwrap();

    let rollups = cluster.client.fetch_rollups().await.unwrap();
    let epochs = rollups.iter().map(|rollup| (rollup.core, rollup.start_epoch, rollup.end_epoch));
    assert_eq!(Vec::from_iter(epochs), [(0, None, None), (1, None, None), (1, Some(9), None)]);

    // Without its file and with another target, signing from epoch 9 again would be a conflict.
    let successor = Planner { seed: development::get_seed(778), ..get_planner() };
    let new_state = DesiredState {
        next_authority: Some(successor.seed.derive_signing_key().public()),
        next_authority_proof: Some(prove_possession(&successor.seed.derive_signing_key())),
        ..state.clone()
    };
    let new_target = to_target(&new_state, &parameters);
    open(get_planner(), "second").unwrap().advance(&new_target).await.unwrap();
    let result =
        open(get_planner(), "third").unwrap().advance(&to_target(&state, &parameters)).await;
    assert!(matches!(result, Err(AuthorityError::WrongKey { .. })));
    let mut authority = open(successor, "fourth").unwrap();
    cluster.client.wait_for_slot(parameters.get_epoch_start(9)).await;
    authority.advance(&new_target).await.unwrap();

    let (client, work) =
        (cluster.genesis.create_client(2), PackageBuilder::compute(1).build().unwrap());
    let receipt =
        client.submit_work(&work, &first_builder, 1, &[], SubmitOptions::default()).await.unwrap();
    receipt.to_receipt().verify(client.network()).unwrap();
    assert_eq!(client.exchange_records().await.unwrap().holder_count, 6);
    assert!(client.schedule().end_epoch() > 17);
}

#[tokio::test]
async fn authority_signs_nothing_without_a_quorum() {
    let parameters = Parameters { epoch_slots: 2, rotation_slots: 2, ..get_parameters(6) };
    let mut cluster = Cluster::start(parameters.clone()).await;
    cluster.stop_node(0).await;
    cluster.stop_node(1).await;
    cluster.client.wait_for_slot(parameters.get_epoch_start(1)).await;
    let path = cluster.directory.path().join("records");
    let mut authority =
        Authority::open(cluster.client.clone(), get_planner(), path.clone()).unwrap();
    let result = authority.advance(&to_target(&cluster.genesis.state, &parameters)).await;
    assert!(matches!(result, Err(AuthorityError::BelowQuorum { quorum: 5, actual: 4 })));
    assert!(!path.exists());
}

/// Returns desired states with the same meaning for `validators`, in each syntax of a quota.
fn list_layouts(validators: &[Validator]) -> [String; 3] {
    let [first, second] =
        [777, 778].map(|id| to_hex(&development::get_seed(id).derive_signing_key().public()));
    let format_validators = |start: &str, separator: &str, end: &str| {
        String::from_iter(validators.iter().map(|Validator { ed25519, bandersnatch, address }| {
            let (ed25519, bandersnatch) = (to_hex(ed25519), to_hex(bandersnatch));
            format!(
                "{start}ed25519 = '{ed25519}'{separator}bandersnatch = '{bandersnatch}'\
                 {separator}address = '{address}'{end}\n"
            )
        }))
    };
    let (tables, programs) =
        (format_validators("[[validators]]\n", "\n", ""), "programs = ['pvm']");
    let inline_quota = "quota = { packages_per_slot = 12, bytes_per_slot = 5000 }";
    let format_tables = |quota| {
        format!(
            "{programs}\n{tables}[[rollups]]\nbuilder = '{first}'\ncores = [0]\n\
             [[rollups]]\nbuilder = '{first}'\ncores = [1]\n\
             [[rollups]]\nbuilder = '{second}'\ncores = [0, 1]\n{quota}\n"
        )
    };
    [
        format_tables(inline_quota),
        format_tables("[rollups.quota]\npackages_per_slot = 12\nbytes_per_slot = 5000"),
        format!(
            "validators = [{}]\nrollups = [{{ builder = '{first}', cores = [0, 1] }},\n\
             {{ builder = '{second}', cores = [0, 1], {inline_quota} }}]\n{programs}\n",
            format_validators("{", ", ", "},")
        ),
    ]
}

/// Returns the layouts, their roster, and a function that loads a text against a schedule with it.
fn prepare_layouts() -> ([String; 3], Roster, impl Fn(&str) -> Result<Target, AuthorityError>) {
    let mut genesis = Genesis::new(get_parameters(6));
    let (layouts, parameters) = (list_layouts(&genesis.state.validators), get_parameters(6));
    let roster = DesiredState::from_toml(&layouts[0]).unwrap().to_roster(&parameters).unwrap();
    genesis.network = development::build_network(parameters, roster.clone(), 1).unwrap();
    let directory = TempDir::new().unwrap();
    let records_path = directory.path().join("records");
    let authority = Authority::open(genesis.create_client(1), get_planner(), records_path).unwrap();
    let load_text = move |text: &str| {
        let path = directory.path().join("desired-state.toml");
        fs::write(&path, text).unwrap();
        authority.load_target(&path)
    };
    (layouts, roster, load_text)
}

#[tokio::test]
async fn no_prefix_of_the_desired_state_changes_the_schedule() {
    let (layouts, roster, load_text) = prepare_layouts();
    for text in layouts {
        assert_eq!(*load_text(&text).unwrap().roster, roster);
        for len in 0..text.len() {
            let is_changed = load_text(&text[..len]).is_ok_and(|target| *target.roster != roster);
            assert!(!is_changed, "{}", &text[..len]);
        }
    }
}

#[tokio::test]
async fn stated_removals_are_accepted_and_contradictions_are_not() {
    let ([text, ..], roster, load_text) = prepare_layouts();
    let builder = development::get_seed(778).derive_signing_key().public();
    let authorizer = BuilderAuthorizer { core: 1, builder }.hash();
    let get_quota = |old, new| {
        let quota = load_text(&text.replace(old, new)).unwrap().roster.get_quota(1, authorizer);
        [quota.packages_per_slot, quota.bytes_per_slot].map(|limit| limit.map(NonZeroU32::get))
    };
    assert_eq!(get_quota("= 5000", "= 50"), [Some(12), Some(50)]);
    assert_eq!(get_quota("= 5000", "= 'unlimited'"), [Some(12), None]);
    assert_eq!(*load_text(&format!("{text}# edited in 2027")).unwrap().roster, roster);

    let without_entry = &text[..text.rfind("[[rollups]]").unwrap()];
    let without_core = &*text.replace("[0, 1]", "[0]");
    let (key, hash) = (to_hex(&builder), to_hex(&authorizer));
    for (revoked, text, expected) in [
        (&key, without_entry, Ok([1, 1])),
        (&hash, without_core, Ok([2, 1])),
        (&hash, without_entry, Err("omits 1 of the schedule's authorizers")),
        (&key, without_core, Err("lists core 0, but is in `revoked`")),
        (&hash, &text, Err("lists core 1, but is in `revoked`")),
    ] {
        match (load_text(&format!("revoked = ['{revoked}']\n{text}")), expected) {
            (Ok(Target { roster, .. }), Ok(counts)) => {
                assert_eq!([0, 1].map(|core| roster.iterate_authorizers(core).count()), counts);
            }
            (Err(AuthorityError::DesiredState { source, .. }), Err(message)) => {
                assert!(source.to_string().contains(message), "{source}");
            }
            (actual, _) => panic!("expected {expected:?}, but got {actual:?}"),
        }
    }
}
