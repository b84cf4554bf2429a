# A futex sleeper on another node was never woken

Found by the model tester `hot`.

## How it showed
A thread slept in `sem_wait`, an older thread of its process ended, and another node posted just then. The sleeper stayed asleep with the value at 1, about once in 570 rounds.
A sleeper whose attachment another thread moved or detached was never woken either.

## Cause
When a node loses a page it looks for sleepers in `/proc`. A listing of a process's threads skips a live one if an earlier one ends meanwhile. A search that saw no running thread was the last, so the miss was final.

A sleeper is found by the address in its call. After `mremap` or `shmdt` that address names nothing, though the kernel keeps the sleeper on the same word.

## Fix
The search is repeated, at intervals that double up to a second, for as long as the node has a guarded process. Before the agent follows an unmap or a move in a process with several threads, it notes those that sleep in the range, and keeps
their segments until they wake. If that was the node's last attachment, the sleeper wakes when the word changes, but a bare `FUTEX_WAKE` does not reach it.

## Tests and cost
`test_a_sleeper_that_a_search_has_missed_is_woken` in `memory.other_kernel` hides threads from the agent for a while. `test_a_sleeper_wakes_after_its_attachment_has_gone` in `memory.sleepers` runs on the bare kernel too.
An idle node reads `/proc` once a second for each attached thread, and `shmdt` in a threaded process does so once.
