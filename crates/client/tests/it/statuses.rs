//! P5: whatever a guarantor sends, the client reports only what verifies.
#![allow(clippy::unwrap_used)]

use coreguard_client::{
    AttemptError, Client, EventKind, PackageBuilder, SignedPackage, SubmitError,
};
use coreguard_network::{Endpoint, EndpointConfig, Role};
use coreguard_protocol::{
    Assurance, Certificate, Group, Package, ReportGuarantee, SigningKey, ValIndex, ValSignature,
    VerifiedBundle, VerifiedGuarantee, WorkReport, codec, development, get_guarantee_message,
    messages::Status,
};
use coreguard_refine::{BuiltinRefiner, compute_report};

use crate::cluster::{Genesis, get_builder_key, get_group, get_parameters, record_events};

fn get_key(validator: ValIndex) -> SigningKey {
    development::get_seed(validator.into()).derive_signing_key()
}

fn build_package(client: &Client, round_count: u64) -> (SignedPackage, WorkReport) {
    let work = PackageBuilder::compute(round_count).build().unwrap();
    let signed = work.sign(client.network(), 0, 0, &get_builder_key());
    let package = Package::decode(&signed.encoded).unwrap();
    let bundle =
        VerifiedBundle::verify(package, Default::default(), signed.encoded.clone()).unwrap();
    (signed, compute_report(&BuiltinRefiner, client.parameters().code(), &bundle).unwrap().report)
}

fn sign_report(report: &WorkReport, signers: &[ValIndex]) -> ReportGuarantee {
    let message = get_guarantee_message(report.hash());
    let signatures: Vec<_> = signers
        .iter()
        .map(|&val_index| ValSignature { val_index, signature: get_key(val_index).sign(&message) })
        .collect();
    ReportGuarantee { report: report.clone(), slot: 0, signatures: signatures.try_into().unwrap() }
}

fn certify(client: &Client, guarantee: &ReportGuarantee, assurers: &[ValIndex]) -> Status {
    let guarantee = VerifiedGuarantee::verify(&**client.schedule(), guarantee.clone()).unwrap();
    let sign =
        |&index: &ValIndex| Assurance::sign(client.network(), &guarantee, index, &get_key(index));
    Status::Available(Certificate { epoch: 0, assurances: assurers.iter().map(sign).collect() })
}

#[tokio::test]
async fn only_a_valid_guarantee_and_certificate_of_this_package_are_reported() {
    let genesis = Genesis::new(get_parameters(6));
    let client = genesis.create_client(0);
    let [group, other_group]: [Group; 2] = [0, 1].map(|core| get_group(&client, core));
    let ((package, report), (_, other_report)) =
        (build_package(&client, 1), build_package(&client, 2));
    let (valid, other) = (sign_report(&report, &group), sign_report(&other_report, &group));
    let mut altered = valid.clone();
    altered.report.auth_gas_used += 1;
    let other_core = sign_report(&WorkReport { core_index: 1, ..report.clone() }, &other_group);
    let other_builder =
        sign_report(&WorkReport { authorizer_hash: [7; 32].into(), ..report.clone() }, &group);
    let announce = |guarantee: &ReportGuarantee| Status::Guaranteed(Box::new(guarantee.clone()));
    let quorum = [0, 1, 2, 3, 4];

    // Each script has the number of guarantees that the client may report.
    let invalid_scripts = [
        (vec![announce(&other), certify(&client, &other, &quorum)], 0),
        (vec![announce(&other_core), certify(&client, &other_core, &quorum)], 0),
        (vec![announce(&other_builder), certify(&client, &other_builder, &quorum)], 0),
        (vec![announce(&altered)], 0),
        (vec![announce(&sign_report(&report, &group[..1]))], 0),
        (vec![announce(&sign_report(&report, &other_group))], 0),
        (vec![certify(&client, &valid, &quorum)], 0),
        (vec![announce(&valid), certify(&client, &valid, &quorum[..4])], 1),
        (vec![announce(&valid), certify(&client, &valid, &[0, 1, 2, 3, 3])], 1),
        (vec![announce(&valid), certify(&client, &other, &quorum)], 1),
    ];
    let config = EndpointConfig::new(
        get_key(group[0]).to_secret_bytes(),
        client.network().id(),
        Role::Validator,
    );
    let guarantor = Endpoint::new(config, genesis.sockets[usize::from(group[0])].clone()).unwrap();
    let run_script = async |script: Vec<Status>| {
        let serve = async {
            let mut stream = guarantor.accept().await.unwrap().stream;
            stream.send_all(script.iter().map(codec::encode)).await.unwrap();
            stream.finish();
        };
        let (options, events) = record_events();
        let (result, ()) = tokio::join!(client.submit_to(group[0], &package, options), serve);
        let guarantee_count = events
            .lock()
            .iter()
            .filter(|(_, kind)| matches!(kind, EventKind::Guaranteed(_)))
            .count();
        (result, guarantee_count)
    };
    for (index, (script, expected_count)) in invalid_scripts.into_iter().enumerate() {
        let (result, guarantee_count) = run_script(script).await;
        assert!(
            matches!(result, Err(SubmitError::Attempt(AttemptError::InvalidStatus(_)))),
            "script {index}: {result:?}"
        );
        assert_eq!(guarantee_count, expected_count, "script {index}");
    }
    let (result, _) = run_script(vec![announce(&valid), certify(&client, &valid, &quorum)]).await;
    assert_eq!(result.unwrap().guarantee().report_hash(), report.hash());
}
