# A moved shard held a snapshot's copy twice

A model tester found this in 0.6.0. A node that restarted during a snapshot held 570 MB in place of 285, and a job got SIGBUS within its quota.

- **Cause:** Decoding gave each copy its own storage, but it still counted as shared.
- **Fix:** The copies share their records' storage again once the shard is decoded.
- **Test:** `PageCopies.ShareTheirStorageAgainAfterAMove`.

The move still sends those pages twice, so one shard is briefly double.
