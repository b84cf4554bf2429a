# A process that is killed in `MADV_REMOVE` leaves some pages zeroed and some not

**Found by** the model tester `b6-core`, in [our own fix](late-remove-wipes-pages.md). A kill 5 to 20 ms into the call left 1 to 6,145 of 16,384 pages zero. Linux finishes a call that has begun.

**Cause.** Each shard zeroes its pages only while the process lives, and they do not decide together.

**Why it stayed at first.** The old way finished the range, but at any later time, and so wiped other processes' released stores. All or nothing would need every page of the range held at once, and a transfer that holds one of them may be waiting for another.

**Fix.** The removal is one of the [held calls](../decisions/held-calls.md), so the process cannot end before the whole range is done.

**Test.** `test_a_removal_that_is_killed_zeroes_all_or_nothing` in `memory.advice`.
