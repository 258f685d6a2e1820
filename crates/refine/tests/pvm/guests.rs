//! The programs in `programs/`, which are built with `jam-pvm-common` and `cargo-jam-build`.

#[path = "../../../../programs/ledger/src/state.rs"]
#[expect(dead_code, reason = "only the program applies blocks here")]
mod state;

use coreguard_protocol::{SEGMENT_LEN, SigningKey};
use jam_codec::{Decode, Encode};
use state::{Account, SUPPLY, SignedTransfer, State, Transfer};

use crate::harness::{CORE, Item, SERVICE, assemble_code, build_bundle, run_item, run_last_item};

fn load_program(name: &str) -> Item {
    let path = format!("{}/../../programs/blobs/{name}.jam", env!("CARGO_MANIFEST_DIR"));
    Item::new(&std::fs::read(path).unwrap())
}

#[test]
fn documented_example_runs() {
    let output = run_item(Item { payload: b"world".into(), ..load_program("hello") });
    assert_eq!(output.result.unwrap(), b"Hello world");
}

#[test]
fn jump_table_with_a_constant_index_is_linked_correctly() {
    let output = run_item(Item { payload: b"abcdefgh".into(), ..load_program("jump-table") });
    assert_eq!(output.result.unwrap(), b"hgfedcba");
}

#[test]
fn publish_exports_its_extrinsic() {
    for len in [0, 1, 16 * SEGMENT_LEN, 200_000] {
        let mut file = Vec::from_iter((0..len).map(|index| (index % 251) as u8));
        let output = run_item(Item { extrinsics: vec![file.clone()], ..load_program("publish") });
        assert_eq!(output.result.unwrap(), (len as u32).to_le_bytes());
        file.resize(len.next_multiple_of(SEGMENT_LEN), 0);
        assert!(output.exports == file);
    }
}

/// A host call that waited for another process would take a time slice, and the program time out.
#[test]
#[cfg(target_os = "linux")]
fn publish_finishes_on_one_cpu() {
    use coreguard_refine::{Pvm, PvmConfig, RefineControl};
    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

    let mut cpus = CpuSet::new();
    cpus.set(sched_getcpu());
    sched_setaffinity(None, &cpus).unwrap();
    let config = PvmConfig { timeout: std::time::Duration::from_secs(6), ..Default::default() };
    let item = Item { extrinsics: vec![vec![7; 3_072 * SEGMENT_LEN]], ..load_program("publish") };
    let (bundle, control) = (build_bundle(&[item]), RefineControl::default());
    assert!(Pvm::new(&bundle, &control, config).refine_item(0).unwrap().result.is_ok());
}

#[test]
fn whole_refine_api_works() {
    let first = Item {
        payload: b"payload".into(),
        extrinsics: vec![b"first".into()],
        imports: vec![1; 2 * SEGMENT_LEN],
        export_count: 5,
        ..load_program("hello")
    };
    let second = Item {
        payload: assemble_code("a0 = u64 [0x20000]; ecalli 7; u64 [0x20000] = a0; ret"),
        extrinsics: vec![b"second".into()],
        imports: vec![2; SEGMENT_LEN],
        ..load_program("host-calls")
    };
    let items = [first, second];
    let arguments = (CORE, 1_u8, SERVICE, build_bundle(&items).package().hash());
    let output = run_last_item(&items);
    assert_eq!(output.result, Ok((arguments, [5_u64, 6], ["first", "second", "con"]).encode()));
    assert!(output.exports == [[1; SEGMENT_LEN], [2; SEGMENT_LEN]].concat());
}

#[test]
fn ledger_applies_only_valid_transfers() {
    let [issuer, user] = [1, 2].map(|byte| SigningKey::new([byte; 32]));
    let mut state = State::new(*issuer.public().as_ref());
    state.accounts.extend((0..100).map(|byte| ([byte; 32], Account::default())));
    let recipient = *user.public().as_ref();
    let sign_transfer = |key: &SigningKey, amount, nonce| {
        let transfer = Transfer { sender: state.issuer, recipient, amount, nonce };
        let signature = key.sign(&state.encode_message(&transfer)).into();
        SignedTransfer { transfer, signature }
    };
    // Forged, valid, replayed, overdrawn, valid.
    let transfers = [
        (&user, 1, 0),
        (&issuer, 20, 0),
        (&issuer, 20, 0),
        (&issuer, SUPPLY, 1),
        (&issuer, 300, 1),
    ]
    .map(|(key, amount, nonce)| sign_transfer(key, amount, nonce));
    let (extrinsics, imports) = (vec![transfers[..].encode()], state.encode());
    let output = run_item(Item { extrinsics, imports, ..load_program("ledger") });
    assert_eq!(output.result, Ok(1_u64.encode()));

    state.height = 1;
    state.accounts.insert(state.issuer, Account { balance: SUPPLY - 320, nonce: 2 });
    state.accounts.insert(recipient, Account { balance: 320, nonce: 0 });
    assert_eq!(State::decode(&mut &output.exports[..]).unwrap(), state);
}
