# What proofs, sparing and three hops gained together

Each pair of columns took turns, three times, on an idle machine with 32 AMD EPYC cores. Every run that finished gave the right answer. "Before" is 930a19b, which has the holds.
The entries on each change say what it gained alone.

## Programs, before and after
These are multiples of the kernel's time, with default settings. A dash was stopped after 6 s, set-up included, where the kernel's steady part takes 0.1 to 0.5 s.

    bench/programs/run PROGRAM... --length 0.1 --seed 83 --repeats 1 --timeout 6    # and with --held-out

| | Before | c37265fd |
|---|---|---|
| stencil2d-zero | -, -, - | 14, 15, 15 |
| stencil3d-zero | -, -, - | 8.8, 8.4, 8.6 |
| stencil-fortran | -, -, - | 9.6, 12, 12 |
| pipeline | -, -, - | 5.7, 6.9, 7.2 |
| transpose | 25, 27, 28 | 7.6, 7.2, 8.1 |
| farm | 2.5, 2.1, 2.0 | 2.1, 2.1, 2.3 |
| inversion | 2.2, 3.0, 2.2 | 1.7, 1.6, 2.1 |
| table | 2.1, 2.2, 1.7 | 1.8, 2.1, 1.9 |
| ring | 1.7, 1.4, 1.5 | 1.4, 1.5, 1.5 |
| held out: bricks | -, 27, - | -, -, 24 |
| held out: evolution | 10, 11, 11 | 12, -, 13 |
| held out: horizon | 31, 25, 26 | 25, 28, 28 |
| held out: kriging | -, -, - | 19, 20, - |
| held out: one_way | 47, -, 46 | 18, 17, 16 |

**The gain mostly did not carry over to the held-out set,** which a model wrote without reading the page code. Two of five programs gained, and `evolution` lost a little.
Lazy saves do not rescue them either. With seed 89, `bricks` then took 4.2 to 4.8 s, `horizon` 3.3 to 3.4 and `one_way` 1.7 to 1.9. `kriging` finished once, in 5.5 s, and `evolution` never did. So saves are probably not their main cost.

## At full length
This is 3e61a26a with seed 89. The host took more processor time from the second default run than from the others.

| | Default | Goal | Lazy | Goal |
|---|---|---|---|---|
| stencil2d-zero | 8.1, 7.8, 7.4 | 6 | 2.6, 2.8, 2.7 | 2 |
| stencil3d-zero | 6.7, 8.5, 6.2 | 3.5 | 1.9, 1.6, 2.5 | 1.3 |
| stencil-fortran | 18, 17, 15 | 10 | 3.5, 3.8, 2.7 | 1.8 |
| pipeline | 7.4, 8.4, 7.0 | 2.5 | 6.3, 5.7, 4.7 | 2 |
| transpose | 7.6, 10, 9.0 | 2 | 5.2, 5.0, 4.9 | 1.5 |
| farm | 3.9, 5.9, 5.0 | 1.4 | 4.3, 3.6, 4.5 | 1.3 |
| inversion | 1.4, 1.3, 1.5 | 1.4 | 1.7, 1.5, 1.5 | 1.3 |
| table | 1.1, 1.1, 1.2 | 1.4 | 1.1, 1.1, 1.1 | 1.3 |
| ring | 1.3, 2.1, 1.2 | 1.4 | 1.2, 1.9, 1.1 | 1.3 |

`farm` is twice as far from the kernel here as in the short runs. We do not know whether the seed or the length does that, and the older build was not run this way.

## Calls
The peer is Valkey with one replica. The seed is 87, and runs take 1 s, or 2 s for `requests` and `hot-sums`.

| | Before | 53528096 | Valkey, beside the latter |
|---|---|---|---|
| `semop`, p50 in µs | 123, 112, 100 | 121, 105 | 251, 245 |
| `msgsnd` | 138, 112, 118 | 116, 117 | 191, 201 |
| `msgrcv` | 153, 120, 127 | 106, 105 | 191, 200 |
| `handoff-safe` | 412, 385, 422 | 418, 406 | 270, 266 |
| `requests` on 150 nodes, thousands of calls a second | 38, 34, 46 | 42, 50 | |
| its processor time for a call, µs | 661, 694, 610 | 591, 537 | |
| `requests --nodes 16 --processes 900 --multiplier 2`, thousands | 84, 82, 85 | 92, 94 | |
| `hot-sums --nodes 32`, readers' p99 in ms | 1.1, 1.1, 1.3 | 1.6, 1.7 | |

Removing two hops of five gained only about a tenth on one machine, where the cost is processor time. **Hot pages became slower,** and we have not traced why.

The newer build has only two runs. Its script ended with `timeout 60 bench/spread`, which is too short and leaves a cluster running. One of the three never closed its output, and all its figures were lost. That did not happen again in 54 tries on small clusters.
In the other two, 900 spread workers started on 150 nodes in 2.7, 2.6, 3.4, 4.4 and 3.6 s. On one node they took 9.2 to 9.6 s, and on the bare kernel 0.2.
