# Replacing an output file widened its mode

An independent tester found that `fetch --output` changed an existing file's mode from 600 to 644.

**Cause.** The temporary file that replaces it always had the default mode.

**Fix.** It now permits nothing that the existing file denies, for every output of the client.

**Test.** `replacement_of_a_private_file_stays_private`.
