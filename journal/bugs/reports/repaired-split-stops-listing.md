# After the manual repair of different records, `list` and `follow` stay broken

**Promise.** "Different records" in `docs/operator-guide.md` repairs an even split, and is the README's remedy for that known issue. `list` has each certified package, and `follow` returns each once (`docs/guarantees.md`).

**Trigger.** Three of six validators hold different records, with other guarantors. The script creates that state with old disks and two values of `--horizon-epochs`. Builders run `submit` during the split. The operator then follows the guide.

**Seen.** All six validators are ready and new packages get receipts. But `list` fails with "too few validators answered the lookup", and a new `follow` returns no package that was certified after the repair. That happened in three of three runs. An earlier form of the script, with longer submissions and a check of one core, showed it in two of six. One of those networks was restarted 350 slots later: both commands still failed, and the kept side was incomplete. Without submissions during the split, the script passes.

Five of ten receipts from one such split embedded the dropped record, so `verify --online` called them invalid after the repair, although their packages were certified and readable. The README's issue about second records covers that.

**Cause.** The dropped side keeps the guarantees that it verified under the deleted record, and `decode_guarantee` trusts what is stored. Its seals list those reports as held, and three holders satisfy `has_honest_holder`. `Client::list_sealed` in `crates/client/src/listing.rs` and the follower therefore pass them to `copy_sealed`. No copy verifies under the kept record, and an invalid reply is no denial, so `find_listed` never gets two thirds of answers and fails the whole range. By the code, that lasts until those reports expire.
