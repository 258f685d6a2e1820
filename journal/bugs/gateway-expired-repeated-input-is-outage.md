# An expired input that was put twice got 503

An independent tester of the connectors found it, with `connectors/gateway_expired_repeated_input_is_outage`. The gateway reported an outage while it was ready.

**Cause.** Retention was checked only for a root with one guarantee, and the survey skipped expired ones.

**Fix.** The input is served until it is deleted. If it lacks holders and its newest guarantee has expired, the error is `Expired`, for which the gateway confirms absence.

**Test.** The end of `read_by_root_prefers_a_package_that_outlasts_it`.
