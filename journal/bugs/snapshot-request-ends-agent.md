# One malformed request ended an agent

A model tester found this in 0.6.0. Every program on the node died.

- **Cause:** The check of a job's JSON stopped at a null, and the encoder threw at a later byte.
- **Fix:** A snapshot writer's job is a typed record, with no text.
- **Test:** `test_no_malformed_request_ends_an_agent` in `tests/clients/test_snapshot_faults.py`, and the fuzzer `snapshot_requests`.
