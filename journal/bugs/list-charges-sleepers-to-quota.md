# `space list` counted sleeping senders against the quota

A model tester found this. It came with [the charge for their texts](blocked-senders-get-enomem.md), and was never released. With 300 senders asleep, the list showed 2.4 MB of a 1 MB quota.

- **Cause:** It counted a queue by its memory, which now has those texts. The quota does not.
- **Fix:** It counts the queue's messages.
- **Test:** `test_the_listed_use_of_a_quota_leaves_out_sleeping_senders`.
- **Cost:** None.
