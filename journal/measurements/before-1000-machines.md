# A job on 1,000 simulated nodes and 400 local ones

The question was whether a run on 1,000 machines is worth its price: do the storms finish, has each exclusive creation one winner, and does a crash under load leave a clean history?
Each figure is one run. They were taken with the first version of lent keys, before its later changes.

## Simulated
    keyspan-sim --nodes 1000 --packet-us 50 --cold-ms 3000 --rest-s 60 --job race,storm,attach

| Six processes a node, round trips of 2 ms | 150 nodes, warm paths | 1,000 nodes |
|---|---|---|
| all race for a key, and one wins | 19 ms | 98 ms |
| all create 2,300 keys as they go | 7.7 s | 11.2 s |
| all open them again | 0.19 s | 0.39 s |
| all attach one segment | 19 ms | 97 ms |

The second storm follows the first at once, so its nodes may still hold loans. No node was suspected or frozen.

With `--start-s 30 --patchy 4` in place of `--job`, a head crashed under the checked workloads. Its shards were whole after 0.8 s, no other node was suspected, and every checker passed.

## Local
400 nodes and 2,400 processes, on 32 otherwise idle cores.

| `sysv-bench` | Result |
|---|---|
| `create-race` | one winner in each of ten races; all answered within 148 ms |
| `open-existing` | 41 s |
| `set-up-and-open` | 42 s |
| `open-storm` | **unfinished** when the run's time ended, after about 65 s |
| `attach-storm` | 2.1 s; 0.67 s for 900 processes on 150 nodes |

The storms filled the cores: 5.5 million gets at about 210 µs each. On a busy machine, `open-storm` finished in 50 s with one process a node, and was stopped unfinished after about three minutes with six.

Under the history recorder at a tenth of the customer's load, a node crashed while it held a set with `SEM_UNDO` and 199 processes waited for it. There was no violation, and no other node lost its programs.
A writer waited 3.3 s for its copy of a page.

### `open-storm` again
With more time, at 00b6edf4, it finished in two runs of three.

    bench/run open-storm --on keyspan --nodes 400 --processes 2400

| Run | Processor time that the host withheld | Result |
|---|---|---|
| 1 | 1,515 s | **failed**: two nodes killed their programs, because their leases ended before their wardens could freeze them |
| 2 | 201 s | 74 s |
| 3 | 338 s | 102 s |

That kill is what keeps a starved node from reading stale pages. I put the first run down to the host, on the evidence of the middle column alone.
