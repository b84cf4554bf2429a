# A semaphore's name was refused for ever after its node restarted

Found by the model tester `t-clients`. It came with [the claims](named-semaphore-splits.md) that set-user-ID programs make.

Only the claim's node could drop it, and that node was known by its range of pids. A restart gives another range. So `sem_open` and `sem_unlink`
gave ELOOP on every node.

The shim now asks whether the range still has a node. If not, the semaphore counts as lost, like one whose page was: `sem_open` gives EIO,
and `sem_unlink` frees the name from any node. The question travels as a signal does, so it waits for a silent node to be expelled.

`test_a_name_that_was_a_dead_nodes_can_be_freed_anywhere` in `clients.named_semaphores` failed before.

## Cost
One more field in a signal between nodes, and a round trip for each refusal.
