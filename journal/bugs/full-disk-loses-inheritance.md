# Successors that took over on full disks waited for each other after a restart

Seeds 712491 and 712516 of the random simulation found it at 7414cc3: a validator never regained its certified packages.

**Cause.** A successor with nothing to inherit ignored a failed save of `state/inherited-exclusions`, and never repeated it. Its predecessor was released, and the next start inherited again from that silent key. With over a third of the validators in that state, [they wait](successors-verify-each-other.md).

**Fix.** The save is repeated in every slot, and no predecessor is released until it has succeeded. Both seeds pass.

**Test.** `successors_that_took_over_on_full_disks_need_no_predecessor_after_a_restart`.

**Cost.** One failed write per slot while the disk is full.
