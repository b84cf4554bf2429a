# Placing 3,072 shards

## The problem
Heads and tails must be even for both kinds of shard, a change of members must move little, and distinct chains must
be few: two crashes at once lose data exactly when the two nodes share a chain. With chains drawn at random on 150
nodes, about 24% of pairs do.

## Options
- **A ring, with tails among the next two nodes.** Few chains by construction. On paper a join moves 1.5 times the
  minimum, and uneven failure domains skew the tails. Not built.
- **Greedy and sticky** (chosen). A seat changes hands only when its holder is gone, draining, in the wrong domain or
  over its share. The taker is the cheapest node by an ordered cost (`Layout::Cost`), in which a fifth partner is dear.

## What the numbers changed
| version | chains on 150 nodes | after a rolling restart | extra copies after a crash on 8 nodes (768 needed) |
|---|---|---|---|
| prefer any existing partner | 75 | 1,078 | 108 |
| seek four partners; take seats from rare chains first | 299 | 534 | 124 |
| also prefer the partner with the fewest shared chains | 347 | 471 | at most 80, the test's bound |

The first version paired the nodes off. That is the fewest chains possible, but one survivor then sends a whole
repair, and it can take none of the orphaned seats itself, so balancing had to move more afterwards. A join on 8
nodes moved 1,016 copies for a share of 682; it now moves 680.

The second version had four partners in name only: three of them held a token shard. The extra copies were first
blamed on the preference for partners, but switching that off in small clusters left 108 of them.

## Limits
A node that joins alone takes its seats from many others, and adds up to one chain for each. A cluster grown one
node at a time therefore drifts toward random chains. Growing from 3 to 8 to 150 nodes gave 342.

A falsely suspected node's moves are carried out, and its share comes back after 1.5 s of calm: two copies for one
mistake. Moving straight back would save one, but would stall the same shards again if the node is still unwell.
