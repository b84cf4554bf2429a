# A sleeper that lost the race for a post put its page at risk

**Found by** a model tester.

**How it showed.** Two nodes slept in `sem_wait`, and one post ended one wait. The other node crashed, and the page was lost in 7 of 128 tries.

**Cause.** Every node wakes its sleepers when the word changes, where Linux wakes one. The loser took the right to write for a compare-and-swap that failed.

**Fix.** A woken sleeper's first store to its word runs at the page's shard, and takes no right.

**Test.** `test_a_sleeper_that_no_wake_chose_takes_no_right_to_write` in `memory.rivals`.

**Cost.** The winner makes one more round trip if it then needs the page.

**What is left.** A thread whose instructions cannot run at a shard, such as a static program's, or a threaded one's that has a handler, still fetches the page. So does a waiter on a condition variable or a read-write lock, which stores to other words; a second model tester found those. That stays a known issue, and the test's static case is expected to fail.
