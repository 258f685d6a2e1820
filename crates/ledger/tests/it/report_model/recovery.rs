//! What must follow from each state once the faults end.

use coreguard_ledger::{Body, Entry, EventKind, State, Statement, Status};
use coreguard_protocol::{RecordList, Slot};

use super::{
    Search, TERM_START, create_groups,
    key::{Key, Role},
};
use crate::fixture::{SLOT_MS, commit_transition, extend_state};

/// The slot of all further blocks. It settles the predecessor's term.
const END_SLOT: Slot = TERM_START + 100;
/// Twice the longest wait of a pending entry.
const MAX_BLOCK_COUNT: usize = 32;

fn catch_up(key: &mut Key, chain: &[State], entry: Entry) {
    let head = &chain[chain.len() - 1];
    key.set_head(chain, chain.len() - 1);
    key.holdings.confirm_head(head);
    key.scan_store(head, entry);
    if key.has_shard {
        key.store_shard(entry);
    }
}

impl Search<'_> {
    /// Checks the recovery of each number of holders among `keys`, which are all states of the keys
    /// at the present chain. The liars are silent.
    pub(super) fn check_recovery(&self, keys: &[Key]) {
        let (entry, head) = (self.entry, self.get_head());
        let needs_record = self.config.has_replacement && head.get_schedule_end_epoch() == 1;
        let records = RecordList(Vec::from_iter(needs_record.then(|| self.record.clone())));
        let chain = [extend_state(head, END_SLOT, Body { records, ..Body::default() }).unwrap()];
        // After catching up, a permanent key's statement depends only on whether it has the shard.
        let make_statement = |mut key: Key| {
            catch_up(&mut key, &chain, entry);
            key.make_statement(&chain[0], true)
        };
        let create_key = |role, has_shard| {
            let mut key = Key::new(role);
            key.has_shard = has_shard;
            key
        };
        let expected: [Statement; 2] =
            [false, true].map(|has_shard| make_statement(create_key(Role::Permanent, has_shard)));
        for key in keys.iter().filter(|key| key.role == Role::Permanent) {
            assert_eq!(make_statement(key.clone()), expected[usize::from(key.has_shard)]);
        }
        let roles = self.config.list_roles();
        for holder_count in 0..=roles.len() {
            let keys =
                roles.iter().enumerate().map(|(i, &role)| create_key(role, i < holder_count));
            self.run_correct_leaders(chain[0].clone(), keys.collect());
        }
    }

    fn run_correct_leaders(&self, mut head: State, mut keys: Vec<Key>) {
        let entry = self.entry;
        let holders = keys.iter().filter(|key| key.has_shard && key.role != Role::Successor);
        // This includes every receipt.
        let is_repairable = holders.count() >= head.parameters().recovery_threshold();
        let (mut is_certified, mut handover) = (false, None);
        for _ in 0..MAX_BLOCK_COUNT {
            let (mut statements, mut is_forwarded) = (Vec::new(), false);
            for key in &mut keys {
                key.has_shard |= is_repairable;
                catch_up(key, std::slice::from_ref(&head), entry);
                match (key.role, handover) {
                    (Role::Predecessor, None) => handover = key.compute_handover(&head, true),
                    (Role::Successor, Some(has_entry)) if key.holdings.needs_inherited(&head) => {
                        key.inherit_entry(entry, has_entry);
                    }
                    _ => {}
                }
                if key.is_voter(&head) {
                    statements.push(key.make_statement(&head, true));
                    is_forwarded |= key.holdings.iterate_unsealing(&head, 0).next().is_some();
                }
            }
            let body = Body { statements: create_groups(&statements), ..Body::default() };
            let time_ms = u64::from(END_SLOT) * SLOT_MS;
            let mut draft = head.draft_block(time_ms, head.header().running_ms, body).unwrap();
            if is_forwarded && draft.get_status(&entry) == Status::Unregistered
                || draft.iterate_due_entries(0).next().is_some()
            {
                draft.set_entries(vec![entry]);
            }
            let (_, transition) = draft.finish().unwrap();
            is_certified |=
                transition.events.iter().any(|event| event.kind == EventKind::Certified);
            head = commit_transition(&head, &transition);
            if head.header().closed_end == head.get_settled_end() && is_certified >= is_repairable {
                return;
            }
        }
        panic!("no recovery (is_certified: {is_certified}) after {:#?}", self.trace);
    }
}
