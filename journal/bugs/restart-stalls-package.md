Status: open

# A package in flight during a restart waits 25 slots

An independent tester of the known issues found it, with `outcomes/test_restart_stalls_package.py`. All validators restarted during an upload. The package took 26 slots, and a new one less than one. The answer is right, and the delay is bounded.

**Cause.** A guarantor signs nothing that is anchored before its start, since its signing log may be a backup. The client cannot anchor the work again before `Expired`, since a guarantor may have signed.

**Options.** None was built. A disk cannot prove that it is not a backup, so the log needs a witness. A marker in memory that outlives the process fails after a reboot, and comes back with a snapshot of the machine. Peers as witnesses must durably learn of each signature before it is used, which adds a round trip and a sync to every package. A wrong proof lets a guarantor sign two reports, which is worse than this delay. A nonce would let the client anchor again at once, but changes the package format and every follower.

Signing such a package anyway if it imports nothing by hash was also rejected. Its report depends only on its bytes, but P1 would then rest on refine giving the same result in every process and release, which is what the log exists not to assume.

**Test.** The script still fails.

## With the ledger

A later fixer looked for a shorter wait, and changed nothing. The package can end in two ways.

- **A receipt** needs two signatures of guarantors that have restarted. Each sees the same disk and the same messages whether its log is intact, or is a backup from before it signed another report of this package. Its peers need not have seen that signature, since the builder or a liar can keep it. So no guarantor can sign, unless each signature has witnesses before its use.
- **`Expired`** needs two thirds that will never assure the package. They promise that only for a whole slot, once it is settled, because a guarantee from before the restart may still be in transit. That is the 20 to 25 slots.

No fix exists within the present messages. One could be built: validators that lack the package would durably promise, on its builder's signed request, never to assure it, and two thirds of such promises would prove its expiry. That adds a signed message, a durable set that successors inherit, and a seventh rule for the model checker, and validators of 0.4.0 would not count. It is a new protocol against a bounded delay that restarts in batches avoid, so it was not built.
