# A futex wake between incarnations crashed the agent

Found by the model tester `record`.

## How it showed
Programs called `FUTEX_WAKE` on a word in a segment, and a minority was cut off for 6 s. At the heal its agents died of SIGSEGV together, and took with them the shards that only they held.

## Cause
A waker asks each node that maps the segment. The question waited in the link, and arrived after the expelled node had ended its incarnation and before it was admitted again. The search for sleepers then went through a null
pointer to the server of its programs. An agent that was stopping, or not yet admitted, had the same gap.

## Fix
A node with no incarnation has no sleepers, and answers so. The other notes, for `kill` and for the roll call, already allow for that state.

## Test and cost
`Pager.WakesNobodyBetweenIncarnations` in `unit.pager` crashes without the fix. The simulator cannot show it, since it runs no pager. It costs nothing.
