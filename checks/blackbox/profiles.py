"""The networks and fault mixes that the check runs."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Profile:
    """One run. Times are in slots since genesis."""

    name: str
    validator_count: int
    slot_ms: int = 500
    rotation_slots: int = 4
    epoch_slots: int = 24
    retention_slots: int = 403_200
    tickets_per_validator: int = 0
    fault_slots: range = range(20, 150)
    # Slots at which every validator is killed at once.
    restart_all_slots: tuple[int, ...] = ()
    # Validators that get a new key, and the authority that gets a new key and loses its records.
    has_schedule_changes: bool = False
    # A control run: it wipes every disk without recording that, so the check must fail.
    is_control: bool = False
    # Runs the operator's procedures in sequence, instead of load with random faults.
    has_procedures: bool = False
    # Files of 3 MB and more, and ranges of imports: chained shares, stripes and early shards.
    has_large_packages: bool = False
    # Starts with the previous release and upgrades each validator in turn, with no other fault.
    has_upgrade: bool = False
    # Runs the script of this name in `scripted/`, instead of random faults.
    is_scripted: bool = False
    # If false, the script makes all calls itself.
    has_load: bool = True
    # Small shards go through relays, as in a large network.
    has_relays: bool = False
    # If false, fewer than a quorum are honest to the end, so builders and followers may wait.
    is_live: bool = True
    # Mounts file systems or changes the loopback interface, in private namespaces. It needs root.
    has_namespaces: bool = False
    # Validators listen on a private address in those namespaces.
    has_private_address: bool = False
    # Mocks also speak batch streams, and send false datagrams and bundle parts.
    has_batch_mocks: bool = False
    # The ledger's interval.
    block_ms: int = 1_000
    # Sequencers that pipeline a chain of blocks beside the load.
    chain_count: int = 0
    # If false, signers keep no bundle, so imports and reads need the shards.
    has_caches: bool = True

    @property
    def core_count(self) -> int:
        return self.validator_count // 3

    @property
    def quorum(self) -> int:
        return 2 * self.validator_count // 3 + 1

    @property
    def recovery_threshold(self) -> int:
        return max(count for count in range(1, self.core_count + 2) if 2052 % count == 0)

    @property
    def window_slots(self) -> int:
        return max(8, self.rotation_slots + 2)

    def get_settled_slot(self, anchor_slot: int) -> int:
        """Returns the first slot in which no validator accepts a push for `anchor_slot`."""
        return anchor_slot + self.window_slots + 7 + 1_000 // self.slot_ms + 1

    def get_expiry_slot(self, anchor_slot: int) -> int:
        return anchor_slot + self.window_slots + self.retention_slots

    @property
    def deletion_delay_slots(self) -> float:
        """A validator that has run throughout deletes a package this long after its expiry: 5.5 s
        for the age of its peers' times, two slots for its running time and two for maintenance."""
        return 5_500 / self.slot_ms + 4


# At 6, 9, 15, 24 and 105 validators R is V/3 + 1, as at 1,023, so the code has no slack.
PROFILES = {
    profile.name: profile
    for profile in [
        Profile("disks", 15, restart_all_slots=(62, 66, 118)),
        Profile("expiry", 9, retention_slots=30, restart_all_slots=(75, 121)),
        Profile("replacement", 24, restart_all_slots=(97,), has_schedule_changes=True),
        Profile("lottery", 9, epoch_slots=56, tickets_per_validator=2, restart_all_slots=(126,)),
        Profile(
            "large",
            9,
            slot_ms=1_000,
            fault_slots=range(10, 45),
            restart_all_slots=(31,),
            has_large_packages=True,
        ),
        Profile(
            "upgrade",
            9,
            slot_ms=1_500,
            fault_slots=range(12, 48),
            has_large_packages=True,
            has_upgrade=True,
        ),
        Profile("upgrade-guide", 24, slot_ms=1_000, has_upgrade=True, is_scripted=True),
        # No package is reported as expired during the upgrade, so retention must outlast that.
        Profile(
            "upgrade-expiry",
            12,
            slot_ms=1_000,
            retention_slots=150,
            has_upgrade=True,
            is_scripted=True,
            has_load=False,
        ),
        Profile(
            "refills", 9, retention_slots=60, is_scripted=True, has_load=False, has_caches=False
        ),
        Profile("procedures", 15, has_procedures=True),
        Profile("control", 6, fault_slots=range(20, 40), is_control=True),
        Profile("stalls", 9, is_scripted=True),
        Profile("minorities", 9, is_scripted=True),
        Profile("lost-keys", 9, is_scripted=True, block_ms=100, chain_count=1),
        Profile("copies", 9, is_scripted=True),
        Profile("clocks", 9, is_scripted=True),
        Profile("clock-steps", 9, is_scripted=True),
        Profile("turnover", 6, epoch_slots=12, is_scripted=True),
        # Deletes the builders' journals and the successor's shards.
        Profile("turnover-control", 6, epoch_slots=12, is_scripted=True, is_control=True),
        Profile("overload", 6, slot_ms=1_000, is_scripted=True),
        Profile("workers", 6, is_scripted=True),
        Profile("liars", 9, is_scripted=True),
        Profile("liars-relays", 9, is_scripted=True, has_relays=True),
        Profile("liars-third", 9, is_scripted=True),
        Profile("liars-vanish", 9, is_scripted=True),
        Profile("liars-retired", 9, is_scripted=True),
        Profile(
            "liars-lottery",
            9,
            epoch_slots=56,
            tickets_per_validator=2,
            is_scripted=True,
            has_load=False,
        ),
        # One epoch spans the run, so that the mocks stay one group.
        Profile(
            "liars-expiry", 12, epoch_slots=720, is_scripted=True, has_load=False, is_live=False
        ),
        # A quorum of the validators are mocks.
        Profile("liars-control", 9, is_scripted=True, is_control=True, has_load=False),
        Profile("liars-batches", 9, is_scripted=True, has_batch_mocks=True),
        *(
            Profile(
                name,
                validator_count,
                slot_ms,
                is_scripted=True,
                has_namespaces=True,
                block_ms=slot_ms // 2,
                chain_count=2,
                has_caches=False,
            )
            for name, validator_count, slot_ms in [
                ("leaders", 15, 500),
                ("leaders-liars", 15, 500),
                ("leaders-old", 105, 2_000),
            ]
        ),
        Profile("links", 9, is_scripted=True),
        Profile("links-relays", 9, is_scripted=True, has_relays=True),
        Profile("client-clocks", 6, retention_slots=60, is_scripted=True, has_load=False),
        Profile("mtu", 9, is_scripted=True, has_namespaces=True, has_private_address=True),
        Profile("mtu-loopback", 9, is_scripted=True, has_namespaces=True),
        Profile("power", 9, is_scripted=True, has_namespaces=True),
        Profile("floors", 9, is_scripted=True),
        Profile(
            "deferral",
            6,
            slot_ms=1_000,
            rotation_slots=300,
            epoch_slots=300,
            is_scripted=True,
            has_load=False,
        ),
        Profile("outputs", 6, is_scripted=True, has_load=False, has_namespaces=True),
        Profile("years", 6, is_scripted=True),
        Profile("slips", 6, epoch_slots=8, is_scripted=True),
        Profile("addresses", 6, is_scripted=True),
        Profile(
            "quotas",
            12,
            slot_ms=1_000,
            rotation_slots=10,
            epoch_slots=20,
            is_scripted=True,
            has_load=False,
        ),
    ]
}
