# Root could restore a space into too small a quota

A model tester found this in 0.6.0. `--memory 240M` restored 380 MB, which took the room for repairs.

- **Cause:** Root skipped the quota's check, but the quota exempted the space from rationing.
- **Fix:** Objects count for root too, and so do messages if `--memory` is given. Without it they need not fit, since senders that were asleep can take a genuine space over its quota.
- **Test:** `test_not_even_root_restores_a_space_into_a_quota_that_is_too_small`.
