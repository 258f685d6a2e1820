# A Python resubmission after retention waited for its timeout

An independent tester of the connectors found it, with `connectors/python_resubmission_after_retention`, `history/python_resubmission_after_retention`. It then blamed the validators.

**Cause.** Retention was checked only while no guarantee was found.

**Fix.** Both loops check it, by the floors. A direct `collect_receipt` still reports the missing assurances.

**Test.** `test_resubmission_after_retention_names_its_end`.
