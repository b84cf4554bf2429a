# After a crash, `FUTEX_WAKE` waited for the lease

Found by the model tester `record`.

## How it showed
A survivor's `FUTEX_WAKE` took over 3 s, where other calls resume in 0.3 s. The dead node's program had only attached the segment.

## Cause
A wake asks every node that maps the segment whether it has a sleeper, and waited for each until it answered or was expelled.

## Fix
The caller no longer waits for a suspected node. The question stays open, and if that node answers after all it gets what is left of the wake, so a false suspicion loses no wake-up.

## Test and cost
`test_a_wake_does_not_wait_for_a_silent_node_to_be_expelled` in `memory.sleepers`. A sleeper on a wrongly suspected node is missing from the call's count, and may be woken in addition to it.
