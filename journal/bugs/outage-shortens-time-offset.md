# An outage of all validators but one sets the network's time back (open)

The random simulation found it at 817f829, with seed 744569. The script `seeds/outage_shortens_time_offset` replayed that seed. Any change to the Rust code can hide a bug from a seed, so the expected failure is now `outage_of_all_but_one_keeps_the_offset_despite_empty_disks_and_a_wrong_clock`. It has not been shown on real processes.

**How it showed.** The network kept an offset of 7,200 s. Eight of nine validators were down for 25 s, and the ninth was mute. Afterwards the offset was 7,169 s, and by the observer's clock 41 signatures were not current. No package got a second report.

**Cause.** A floor on disk is old by the length of the outage. A validator that restarts also assumes its saved offset from the wall clock, but tells peers only the floor. The three that had lost their disks therefore took the old floor, and the other five assumed the right time. Neither group had two thirds, so nobody signed. Then the wall clock of one of the five jumped, and by the logged offsets it restarted and fell behind too. With more than a third behind them, the other four gave up their assumption (`give_up_floor`). The ninth was outvoted when it returned.

**Which is wrong.** The node stays within `docs/guarantees.md`, which lets a slot repeat if more than two thirds are down and the wall clocks are behind the network's time. The operator guide said that only an outage of all validators shortens an offset, and the observer's clock never goes back. Both ask for more than any rule can give: the eight see the same messages and disks whether the ninth is cut off or down, so they must act alike in both cases. If their wall clocks go back by the length of the outage, they even see what they would after no outage at all.

| Option | Why not |
|---|---|
| Wait for every validator after an outage | One dead validator then stops all receipts. |
| Follow a time that more than a third assume | A faulty third and one wrong clock then move the network a year ahead (`faulty_third_and_a_wrong_clock_together_do_not_advance_the_slot`). To the four that are behind, the seed looks just like that. |
| Keep the assumption until two thirds are behind | Five against four then never sign, as in `bugs/staggered-start-floors-deadlock.md`. |
| Follow the ninth when it returns | One liar then sets the time, and the slots have already repeated. |

These options failed on paper, and none was built.

**What holds.** `outage_of_all_but_one_keeps_the_offset_while_two_thirds_know_it` runs the same outage without the wrong clock: signing waits for the ninth, and no slot repeats. `outage_of_all_but_one_sets_the_time_back_by_at_most_its_length_and_a_slot` bounds the loss with it, and requires that receipts resume.

**The observer is unchanged,** so another random seed can report this again. Taking the validators' time after an outage would let them excuse their own fault. Allowing for the outage's length would weaken the check for the rest of each run with such an outage, although most keep the offset.
