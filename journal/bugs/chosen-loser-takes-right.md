# A sleeper that was offered a turn lost the lock, and took the page

**Found by** CI, as a rare failure of `test_the_loser_of_a_post_takes_no_right_to_write`.

**How it showed.** The loser's node saved one page too many. With twelve clusters on three cores, 3 runs of 24 failed. The test was right: a crash just then would have lost the page.

**Cause.** Only sleepers that the futex watch woke for a changed word had [their stores run at the shard](other-waiters-post-loses-page.md). An unlock now and then offers a turn, which wakes one node's sleeper directly. Another node's watch can see the free lock first, and the chosen sleeper then fetched the page to lose.
A thread offers its first turn after 50 ms, so a fast run had few.

**Fix.** Every wake that the watch makes counts. Two more ways to the same end were found by reading, and both were time limits that ended in taking the right:

- A shard runs nothing for a node that it has not answered in the last half second. Its refusal now counts as an answer, and the store is sent again.
- The agent waits 3 ms to read a thread's code, and cannot look at mappings that are locked. It now tries again for as long as it remembers the wake, which is 5 s. No test forces this.

**Test.** `test_a_sleeper_that_a_wake_chose_in_vain_takes_no_right_to_write` in `memory.rivals`.

**Cost.** A sleeper that a wake chose makes up to four more round trips, and one more after an idle half second.

**Wrong guess.** The two time limits were the first suspects. A log of every fetch showed that neither had been reached.
