# A semaphore's name was refused for ever after its node restarted

Found by the model tester `t-clients`. It came with [the claims](named-semaphore-splits.md) that set-user-ID programs make.

Only the claim's node could drop it, and that node was known by its range of pids. A restart gives another range. So `sem_open` and `sem_unlink`
gave ELOOP on every node.

The shim now asks whether the range still has a node. If not, the semaphore counts as lost, like one whose page was: `sem_open` gives EIO,
and `sem_unlink` frees the name from any node. The question travels as a signal does, so it waits for a silent node to be expelled.

`test_a_name_that_was_a_dead_nodes_can_be_freed_anywhere` in `clients.named_semaphores` failed before.

## A file can outlive its claim
Reading the fix showed a way to two semaphores. A machine keeps its file when its agent restarts, and when the claim's key space is removed.
libc opened that file unseen, while another node made a new one. So the file now has the sticky bit as a mark, and whoever opens it claims
the name again. That takes it back from a dead node, and gives ELOOP if a living one has it. Two more tests there failed before:
`test_a_file_that_outlives_its_claim_makes_no_second_semaphore` and `test_a_machine_that_still_has_the_file_takes_a_dead_nodes_name_back`.

## Cost
Each `sem_open` of such a file makes four calls to the cluster. One more field in a signal between nodes, and a round trip for each refusal.
