# A suspected node kept an old limit

A model tester found this in 0.6.0. After a raise of `msgmax` had returned during a short cut, the cut node's send got EINVAL.

- **Cause:** A change did not wait for suspects, and the shim checks that limit itself.
- **Fix:** A change that succeeds waits until each node has heard of it, or is expelled.
- **Test:** `SpaceSettings.AChangeWaitsUntilASuspectHasHeardOrIsExpelled`.
- **Cost:** After a crash, changes and new spaces with settings wait for the lease.
