# What claims and stricter proofs cost

0.6.0 (048d340b) and f0478278 took turns, three times each, on an idle guest with 32 AMD EPYC cores. The newer commit has the fixes to calls, proofs, waits and snapshots. It lacks those to the ends of processes, lazy saves and the agent's loop.

    bench/run semop msgsnd handoff-safe --on keyspan --seconds 1 --seed 223
    bench/programs/run table ring farm transpose pipeline stencil-fortran --seed 223 --length 0.3

| p50, µs | 0.6.0 | f0478278 |
|---|---|---|
| `semop` | 117, 134 | 162, 123 |
| `msgsnd` | 115, 137 | 159, 119 |
| `msgrcv` | 104, 122 | 189, 145 |
| a message to a blocked receiver | 451, 475, 455 | 635, 553 |

| Times the kernel | 0.6.0 | f0478278 |
|---|---|---|
| table | 1.46, 1.53, 1.47 | 1.43, 1.48, 1.45 |
| ring | 1.50, 1.77, 1.64 | 1.60, 2.33, 1.62 |
| task farm | 1.74, 1.72, 1.65 | 1.78, 1.82, 1.82 |
| transpose | 3.84, 4.05, 3.68 | 3.96, 3.65, 3.93 |
| pipeline | 6.67, 6.85, 6.24 | 7.07, 7.14, 6.90 |

Our own limit of 80 s for the programs was too short. It cut off the Fortran stencil in one run of 0.6.0 and in all three of the other, and its traceback pushed one run's calls out of each record. The host disturbed the newer commit's second run, which gave 162 µs and 2.33.
