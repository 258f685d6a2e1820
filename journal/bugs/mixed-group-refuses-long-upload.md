# An old and an upgraded guarantor refused a large package without the third

The black-box `upgrade` from 6912f48 failed one submission with seed 9301: two guarantors answered `NoCosigner` for five slots after the third had restarted. That run's logs were not kept. `upgrade/test_mixed_group_refuses_long_upload.py` gave the same answer for each package of 10 MB.

**Cause.** 6912f48 has another format of CE 244, and 0.1.0 lacks it. A lead whose two shares had failed refused the builder at once, which ended the upload. Only a bundle that had already arrived was signed and shared again by CE 134.

**Fix.** A CE 244 that is refused as `Malformed` or `Unsupported` is no failed share. The upgraded lead finishes the upload, signs and sends CE 134, whose failure still counts. An old lead still refuses, and the client then tries the upgraded one.

**Test.** `guarantors_with_incompatible_package_shares_certify_a_long_upload_without_the_third` gets `NoCosigner` without the fix.

**Cost.** An upgraded lead with two old co-guarantors uses the slower CE 134, instead of sending the builder to one of them. A liar can delay `NoCosigner` with those reasons, as it could by silence.
