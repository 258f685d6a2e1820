"""Puts each rejected rule into a copy of crates/ledger, and checks that a test fails.

    python3 checks/ledger_mutations.py [--jobs N] [PART_OF_A_NAME ...]

The copies and their builds are in the temporary directory. journal/ledger-model.md has the results.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue
from typing import NamedTuple

REPOSITORY = Path(__file__).resolve().parent.parent
CARGO_TEST = ["cargo", "test", "--locked", "--package", "coreguard-ledger", "--test", "it"]


class Mutation(NamedTuple):
    """Replaces `old`, in which a space matches any whitespace, in the file `path` of src/."""

    name: str
    path: str
    old: str
    new: str
    test_filter: str


HOLDINGS, TALLY, TRANSITION = "holdings.rs", "statement.rs", "state/transition.rs"
VOTER, LEADER, LOCKS = "rounds/voter.rs", "rounds/leader.rs", "rounds/locks.rs"
LIARS = "with_a_third_of_liars"
LOST_DISK = "with_a_liar_and_a_lost_disk"
LATE_ANCHOR = "settles_after_a_replacement"
EARLY_ANCHOR = "settles_before_a_replacement"
LATE_RECORD = "replacement_is_late"
ROUNDS = "round_rules::"

# fmt: off
MUTATIONS = [Mutation(*row) for row in [
    # The rejected rules of the design
    ("close a slot by time", TRANSITION,
     "old_end.max(sealed_end)", "old_end.max(sealed_end).max(parent.get_settled_end())", LIARS),
    ("seal before registration", HOLDINGS,
     "first.map_or(settled_end, |entry| entry.anchor_slot)", "settled_end", LIARS),
    ("assure a push for a settled slot", HOLDINGS,
     "Status::Unregistered && is_unsealed", "Status::Unregistered", LIARS),
    ("assure a repaired shard at once", HOLDINGS,
     "|| status == Status::Unregistered && is_unsealed",
     "|| status == Status::Pending || is_unsealed", LIARS),
    ("drop at 681", TALLY,
     "denied_count >= parameters.two_thirds()", "denied_count + 1 >= parameters.two_thirds()",
     LIARS),
    ("deny an unsettled entry", HOLDINGS,
     "(self.lost_end)..settled_end)", "(self.lost_end)..)", "unsettled_entry"),
    ("drop an unsettled entry", TRANSITION,
     "_ if entry.anchor_slot >= settled_end => continue,", "", "exact_thresholds"),
    ("count only the shards of pushes", HOLDINGS,
     "Some(true) => Claim::Held,", "Some(true) => Claim::Unknown,", "repaired_shard"),
    ("let a successor seal at once", HOLDINGS,
     "unknown_end = uninherited_end.max(", "unknown_end = 0.max(", LATE_ANCHOR),
    ("let a successor deny at once", HOLDINGS,
     "uninherited_end.max(self.lost_end)", "self.lost_end", LATE_ANCHOR),
    ("assure before the key's term", HOLDINGS,
     "state.get_slot().max(self.term_start)", "state.get_slot()", EARLY_ANCHOR),
    ("let reports of closed slots delay a seal", HOLDINGS,
     "self.known_end), }", "self.known_end.min(self.entries.keys().next()"
     ".map_or(Slot::MAX, |entry| entry.anchor_slot))), }", "closed_slot"),
    ("vote only for held entries", "rounds/candidate.rs",
     "if !is_origin_known ||",
     "if body.entries.iter().any(|e| host.find_shard(e) != Some(true)) || !is_origin_known ||",
     "correct_leaders::"),
    ("assure without the start poll", HOLDINGS,
     "let Some(start_height) = self.start_height else { return Permission::Unknown };",
     "let start_height = self.start_height.unwrap_or(0);", LIARS),
    # The other rules of one report
    ("certify at 682", TALLY,
     "held_count >= parameters.quorum()", "held_count >= parameters.two_thirds()", LIARS),
    ("certify at 684", TALLY,
     "held_count >= parameters.quorum()", "held_count > parameters.quorum()", LOST_DISK),
    ("drop at 683", TALLY,
     "denied_count >= parameters.two_thirds()", "denied_count >= parameters.quorum()",
     "exact_thresholds"),
    ("close at 681", TALLY,
     "total >= parameters.two_thirds()", "total + 1 >= parameters.two_thirds()", LIARS),
    ("close at 683", TALLY,
     "total >= parameters.two_thirds()", "total >= parameters.quorum()", "exact_thresholds"),
    ("close an unsettled slot", TALLY,
     "self.sealed_end.min(settled_end)", "self.sealed_end", "exact_thresholds"),
    ("register in a closed slot", TRANSITION,
     "(Status::Unregistered, _) if", "(Status::Unregistered | Status::Closed, _) if", LIARS),
    ("register a dropped entry", TRANSITION,
     "(Status::Unregistered, _) if", "(Status::Unregistered | Status::Dropped, _) if", LIARS),
    ("forget a pending entry at closure", TRANSITION,
     "&& capacity > 0", "&& capacity == 0", LIARS),
    ("assure a dropped entry", HOLDINGS,
     "Some(Self::Refused)", "Some(Self::Granted)", LIARS),
    ("assure a pending entry of an unsealed slot", HOLDINGS,
     "status == Status::Unregistered && is_unsealed", "is_unsealed", LIARS),
    ("assure by the statement on an earlier head", HOLDINGS,
     "*seal_height == height &&", "", LATE_ANCHOR),
    ("assure by the first statement after a restart", HOLDINGS,
     "&& height > start_height", "", LIARS),
    ("assure without noting the entry", HOLDINGS,
     "self.add_entry(entry, now); let", "let", LIARS),
    ("seal before the scan", HOLDINGS,
     "entry.anchor_slot).min(self.known_end)", "entry.anchor_slot)", LIARS),
    ("deny if the store is unreadable", HOLDINGS,
     "None => Claim::Unknown,", "None => absent_claim,", LIARS),
    ("assure before the term's record is final", HOLDINGS,
     "if is_term_final &&", "if", LATE_RECORD),
    ("hand over before the term's record is final", HOLDINGS,
     "!is_record_final(state, term_end) ||", "", LATE_RECORD),
    ("hand over before the term is settled", HOLDINGS,
     "|| state.get_settled_end() < term_end", "", LATE_ANCHOR),
    ("hand over before the scan", HOLDINGS,
     "|| self.known_end < term_end", "", LATE_ANCHOR),
    ("deny an inherited entry", HOLDINGS,
     "|inherited| inherited.contains(entry)", "|_| false", LATE_ANCHOR),
    ("seal the slot of an inherited entry", HOLDINGS,
     "own.merge(inherited)", "own.merge(inherited.take(0))", LATE_ANCHOR),
    ("deny a lost entry", HOLDINGS,
     "uninherited_end.max(self.lost_end)", "uninherited_end", "known_loss"),
    ("seal the slot of a lost entry", HOLDINGS,
     "self.get_unsealable_end(state).unwrap_or(0)", "0", "known_loss"),
    # Certificates and locks
    ("accept a certificate of 682", "vote.rs",
     "> 2 * voters.get_count()", ">= 2 * voters.get_count()", ROUNDS),
    ("count a signer twice", "voters.rs",
     "|bit| !std::mem::replace(bit, true)", "|_| true", ROUNDS),
    ("accept a certificate of another parent", "rounds/context.rs",
     "certificate.ballot.parent_hash != self.state.hash() ||", "", ROUNDS),
    ("finalize by prevotes", "rounds/mod.rs",
     "certificate.ballot.subject != Subject::Precommit(block.block.header.compute_hash()) ||", "",
     ROUNDS),
    ("prevote against the lock", VOTER,
     "if self.rules.try_prevote(candidate.hash, justified_round)",
     "if self.rules.try_prevote(candidate.hash, justified_round) || true", ROUNDS),
    ("unlock by earlier prevotes", LOCKS,
     "justified_round.map_or(types::Round::Nil, Into::into)",
     "justified_round.map_or(types::Round::Nil, |_| (self.0.round.as_i64() as u32 - 1).into())",
     ROUNDS),
    ("never unlock", LOCKS,
     "Some(_) => Input::ProposalAndPolkaPrevious(proposal),",
     "Some(_) => Input::Proposal(Proposal { pol_round: types::Round::Nil, ..proposal }),", ROUNDS),
    ("unlock by prevotes of another block", VOTER,
     "&& subject == Subject::Prevote(hash)", "", ROUNDS),
    ("unlock by unverified prevotes", VOTER,
     "&& self.is_valid(context, leader, certificate)", "", ROUNDS),
    ("precommit by prevotes of another round", VOTER,
     "Subject::Prevote(_) => round == self.get_round() &&", "Subject::Prevote(_) =>", ROUNDS),
    ("precommit by prevotes of another block", VOTER,
     "certificate.ballot.subject == Subject::Prevote(candidate.hash)", "true", ROUNDS),
    ("log no prevote", VOTER, "context.log_record(Record::Prevote);", "", ROUNDS),
    ("log no round", VOTER,
     "context.log_record(Record::Round(certificate.clone().into()));", "", ROUNDS),
    ("log no lock", VOTER,
     "context.log_record(Record::Lock(self.lock.insert(lock).clone()));",
     "self.lock = Some(lock);", ROUNDS),
    ("omit the lock from a checkpoint", VOTER,
     ".chain(self.lock.clone().map(Record::Lock))", "", ROUNDS),
    ("omit the prevote from a checkpoint", VOTER, ".chain(prevote)", "", ROUNDS),
    ("omit the lock from a contribution", VOTER,
     "self.lock.as_ref().map(|lock| lock.certificate.clone())", "None", ROUNDS),
    ("let any voter propose", VOTER,
     "certificate.ballot.subject == Subject::RoundChange(index) &&", "", ROUNDS),
    ("vote before the start poll", "rounds/context.rs",
     "&& self.view.holdings.lock().is_head_confirmed()", "", ROUNDS),
    ("prevote for a future time", "rounds/candidate.rs",
     "remaining => Err(remaining.min(POLL_INTERVAL)),", "_ => Ok(()),", "schedules::six"),
    ("check the time of a lock again", VOTER, "justified_round.is_none() &&", "", ROUNDS),
    ("propose the lowest lock", LEADER,
     "(self.locks.values().rev())", "self.locks.values()", ROUNDS),
    ("propose only the highest lock", LEADER,
     "(self.locks.values().rev())", "self.locks.values().rev().take(1)", ROUNDS),
    ("ask the first holders of a lock", LEADER,
     "lock.holders.shuffle(&mut context.outbox.rng);", "", ROUNDS),
    # Blocks, snapshots and lists
    ("accept unsigned statements", TRANSITION,
     "self.verify_signatures(&block.body.statements)?;", "", "blocks::"),
    ("accept a key without its proof", "bls.rs",
     "&& compute_challenge(context, key, commitment) == challenge?", "", "blocks::"),
    ("aggregate unverified votes", "collector.rs",
     "if votes.is_empty()", "if true", "invalid_bls_vote"),
    ("use a snapshot's roster before its hash", "state/snapshot.rs",
     "|| self.schedule.get_hash() != self.header.schedule_hash", "", "blocks::"),
    ("count a whole jump of the clocks", "state/retention.rs",
     "interval * MAX_STEP_INTERVALS]", "Duration::from_secs(1 << 40)]", "blocks::"),
    ("count slewed time", "rounds/proposer.rs", "as f64 * rate", "as f64", "slewed_clocks"),
    ("list a backlog first", "listing.rs",
     "list.extend(MAX_RECENT_COUNT, interleave(&first_recent));", "", "flood_and_backlog"),
    ("list no forwarded entry", "listing.rs",
     "MAX_FORWARDED_COUNT: usize = 128", "MAX_FORWARDED_COUNT: usize = 0", "is_forwarded"),
    ("keep the normal list if statements overflow", "rounds/proposer.rs",
     "(may_retry && !is_complete)", "false", "split_statements::"),
    ("list only retries in every block", "rounds/proposer.rs",
     "may_retry && !is_complete", "!is_complete", "split_statements::"),
    ("ask for no common statement", "rounds/proposer.rs",
     "if !self.needs_common_statement(context.state)", "if true", "split_statements::"),
    ("sign any common statement", VOTER,
     "own.statement.implies(common, context.state)", "own.statement != *common", ROUNDS),
    ("keep suspects to oneself", VOTER, "context.add_suspects(&indices);", "", "correct_leaders::"),
    ("never verify a suspect's vote", "collector.rs",
     "self.unverified.append(&mut self.deferred);", "", "correct_leaders::"),
]]
# fmt: on


def run_cargo(directory: Path, *arguments: str) -> subprocess.CompletedProcess[str]:
    environment = os.environ | {"CARGO_TARGET_DIR": str(directory / "target")}
    command = [*CARGO_TEST, *arguments]
    return subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True)


def check_mutation(mutation: Mutation, directory: Path) -> str:
    """Returns "detected by" and the first failed test, or else what has happened."""
    path = directory / "crates/ledger/src" / mutation.path
    source = path.read_text()
    pattern = r"\s+".join(map(re.escape, mutation.old.split()))
    mutated, match_count = re.subn(pattern, lambda _: mutation.new, source)
    if match_count != 1:
        return f"STALE: its text occurs {match_count} times in {mutation.path}"
    path.write_text(mutated)
    result = run_cargo(directory, mutation.test_filter)
    path.write_text(source)
    if failure := re.search(r"^test (\S+) .*FAILED$", result.stdout, re.MULTILINE):
        return f"detected by {failure[1]}"
    return "SURVIVED" if result.returncode == 0 else f"BROKEN:\n{result.stderr}"


def copy_tracked_files(directory: Path) -> None:
    names = subprocess.check_output(["git", "ls-files"], cwd=REPOSITORY, text=True).splitlines()
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy2(REPOSITORY / name, directory / name, follow_symlinks=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("names", nargs="*", default=[""])
    arguments = parser.parse_args()
    selected = [row for row in MUTATIONS if any(part in row.name for part in arguments.names)]
    if not selected:
        parser.error(f"no mutation has a name with any of {arguments.names}")
    with tempfile.TemporaryDirectory() as root, ThreadPoolExecutor(arguments.jobs) as executor:
        original = Path(root, "original")
        copy_tracked_files(original)
        baseline = run_cargo(original)
        if baseline.returncode != 0:
            sys.exit(f"the tests fail without a mutation:\n{baseline.stdout}{baseline.stderr}")
        idle_directories: SimpleQueue[Path] = SimpleQueue()
        for job_index in range(arguments.jobs):
            copy = shutil.copytree(original, Path(root, str(job_index)), symlinks=True)
            idle_directories.put(copy)

        def report_mutation(mutation: Mutation) -> bool:
            directory = idle_directories.get()
            outcome = check_mutation(mutation, directory)
            idle_directories.put(directory)
            print(f"{mutation.name}: {outcome}", flush=True)
            return outcome.startswith("detected")

        detected_count = sum(executor.map(report_mutation, selected))
    print(f"{detected_count} of {len(selected)} mutations were detected")
    sys.exit(detected_count < len(selected))


if __name__ == "__main__":
    main()
