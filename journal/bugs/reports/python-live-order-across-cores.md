# A distant Python follower returns an importer before its exporter of another core

- **Kind:** wrong answer, without any fault. It is a variant of `follow_order_across_cores`.
- **Promise:** within a slot, a builder's package follows those that it imports from (docs/builder-guide.md).
- **Trigger:** a live follower of three cores has a round trip of 150 ms. The builder gets a receipt on core 0, and then sends an importer with the same anchor to core 2.

**Got:** Python returned 10 and 7 of 25 importers first, in two runs. `coreguard follow` returned none first, nor did Python in the control, whose proxy adds no delay.

**Cause:** `Listing._fetch_pages` (python/src/coreguard/listing.py) asks for one core after another, so a pass can miss the exporter and then find the importer. `sort_by_imports` orders only what one pass has found, and fetches no imports for a package that is alone in it.

**Elsewhere:** Rust lists eight cores at a time, so a follower of more cores has the same gap. Both clients can also miss an exporter that their sampled listers lack.
