# A copied configuration declared a running predecessor lost

An independent tester of replacements suspected it. It has no script.

**Cause.** The setting `is_predecessor_lost` named no key, and the operator guide copies `config.toml` to the next successor. Its predecessor then counted as an empty disk whenever it was silent, so a slot could close without a certified report.

**Fix.** The setting, which no release has, is now `lost_predecessor` and names a key. It covers that tenure and the earlier ones, so a copy passes on exactly what was declared. CE 238 carries the end of that tenure. The two scripts that used the old setting now use the new one.

**Test.** `copied_declaration_of_a_lost_key_does_not_cover_a_later_predecessor`.

**Cost.** The operator needs the old public key, which is in `desired-state.toml`.
