# Workers with many attachments got their node expelled

Found by the model testers `guards` (at the workers' exit) and `clients2` (`stat-surveys-every-mapping`, at one `IPC_STAT`).

## How it showed
A program attached 4,000 segments and forked 250 workers. When they ended, or when another node asked for any segment's status, their agent stalled for longer than its lease, and every program on the node was killed.

## Cause
Each ended process made one replicated call for each of its segments, a million in one turn of the loop. An `IPC_STAT` had the node survey every mapping of every process, also in one turn.

## Fix
When a fork or an end changes more than a few segments, the counts are summed for each segment. The sums are sent at the end of each look for deaths, so before anything can tell of one, and otherwise on the same turn.
A turn stops surveying, and stops reading forks, after 20 ms. The survey goes on from there when it is next asked.

## Test and cost
`test_a_crowd_with_thousands_of_attachments_does_not_get_its_node_expelled` in `memory.mappings`. A home waits 100 ms for a survey, as before. On a node with more than some 20,000 mappings, a split that was hidden from the shim
can therefore be missing from `shm_nattch` for a few calls.
