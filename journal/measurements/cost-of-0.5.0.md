# What the fixes of 0.5.0 cost

0.4.0 (671d199) and 2d46068 took turns, three times each, on an idle machine with 32 AMD EPYC cores. Every program gave the right answer. SETTINGS was empty, or set `pages.strict_saves = false`.

    bench/programs/run PROGRAM... --length 0.05 --seed 42 --repeats 1 --config SETTINGS
    bench/run imaging --on keyspan kernel --megabytes 256 --seed 42 --up-options "--config SETTINGS"
    bench/run semop msgsnd handoff --on keyspan --seconds 1 --seed 42 --up-options "--config SETTINGS"

The programs' runs last 0.05 to 0.35 s on the kernel, so first steps weigh more than in the manual's other tables, and the ratios are noisy. The host made the cores wait for 88 s in the third run of 2d46068, against 2 to 14 s in the others.
Of the changes after 2d46068, two undo fixes, and the rest touch no path that these programs use.

| Times the kernel | 0.4.0 | Default | Without strict saves |
|---|---|---|---|
| imaging | 1.03, 1.05, 1.09 | 1.36, 1.12, 1.31 | 1.26, 1.09, 1.19 |
| stencil2d-zero | 6.3, 5.3, 4.6 | 104, 114, 120 | 4.9, 5.4, 5.7 |
| stencil3d-zero | 12.0, 9.8, 9.3 | 457, 417, 483 | 9.7, 10.5, 10.0 |
| stencil-fortran | 7.5, 10.6, 8.3 | 79, 98, 82 | 9.3, 9.8, 8.8 |
| farm | 2.0, 2.1, 2.3 | 2.1, 2.1, 2.1 | 2.2, 2.1, 2.3 |
| pipeline | 6.4, 6.3, 6.7 | 40, 41, 62 | 7.5, 7.6, 7.8 |
| transpose | 3.8, 3.5, 3.9 | 16, 16, 22 | 4.1, 3.8, 4.1 |
| inversion | 2.5, 1.7, 3.1 | 1.6, 1.9, 2.0 | 2.0, 2.1, 1.8 |
| table | 3.2, 3.2, 2.5 | 2.4, 4.3, 2.6 | 4.0, 3.4, 3.0 |
| ring | 1.5, 1.5, 1.6 | 1.5, 2.1, 2.1 | 2.7, 2.1, 2.2 |

The kernel's own imaging time varied from 36 to 47 s. Keyspan's was 45, 49 and 47 s for 0.4.0; 52, 49 and 61 s by default; and 46, 46 and 47 s without strict saves.

| p50, µs | 0.4.0 | Default | Without strict saves |
|---|---|---|---|
| `semop` | 51, 48, 47 | 53, 54, 53 | 54, 52, 51 |
| `msgsnd` | 55, 48, 48 | 57, 55, 64 | 55, 58, 54 |
| `msgrcv` | 51, 44, 45 | 78, 73, 82 | 76, 77, 74 |
| a message to a blocked receiver | 432, 434, 434 | 430, 473, 528 | 393, 438, 432 |

## The first fixes

0.4.0 and 7bc0de6 took turns in the same way.

| Times the kernel | 0.4.0 | Default | Without strict saves |
|---|---|---|---|
| imaging | 0.97, 1.14, 1.09 | 1.16, 1.23, 1.16 | 1.09, 1.07, 1.18 |
| stencil2d-zero | 4.7, 5.1, 6.1 | 78, 119, 136 | 5.1, 4.9, 5.3 |
| stencil3d-zero | 10.7, 10.2, 11.4 | 425, 374, 492 | 11.0, 9.1, 11.2 |
| stencil-fortran | 6.6, 8.6, 8.3 | 115, 124, 100 | 8.4, 7.1, 9.6 |
| farm | 1.9, 2.0, 1.9 | 2.5, 2.3, 2.5 | 2.0, 2.0, 1.7 |
| pipeline | 7.2, 7.2, 6.9 | 64, 51, 42 | 7.3, 7.0, 8.1 |
| transpose | 4.1, 4.0, 3.7 | 19, 20, 19 | 3.7, 3.4, 4.0 |
| inversion | 2.2, 1.9, 1.9 | 2.3, 2.0, 1.8 | 2.0, 2.2, 1.6 |
| table | 2.9, 2.7, 3.0 | 2.5, 2.9, 3.0 | 3.4, 3.3, 2.6 |
| ring | 1.9, 1.8, 1.5 | 2.3, 2.2, 1.9 | 2.0, 1.7, 1.8 |

| p50, µs | 0.4.0 | Default |
|---|---|---|
| `semop` | 53, 48, 58 | 53, 58, 47 |
| `msgsnd` | 50, 55, 58 | 55, 56, 47 |
| `msgrcv` | 46, 50, 53 | 72, 74, 66 |
| a message to a blocked receiver | 463, 532, 440 | 573, 541, 500 |

## The later fixes

cf09cf4 and 0d6586c took turns in the same way, with the default settings. The differences are within the noise.

| Times the kernel | cf09cf4 | 0d6586c |
|---|---|---|
| stencil2d-zero | 138, 110, 124 | 100, 103, 114 |
| farm | 2.5, 2.5, 2.3 | 1.9, 2.0, 2.7 |
| pipeline | 44, 41, 42 | 43, 39, 46 |
| transpose | 21, 16, 16 | 17, 15, 18 |
| inversion | 1.8, 1.9, 1.8 | 1.6, 1.9, 2.0 |
| table | 2.8, 3.0, 2.7 | 2.8, 2.6, 3.3 |
| ring | 1.9, 1.8, 2.1 | 1.9, 2.0, 2.9 |

| p50, µs | cf09cf4 | 0d6586c |
|---|---|---|
| `semop` | 54, 52, 64 | 56, 53, 72 |
| `msgsnd` | 55, 64, 51 | 65, 56, 79 |
| `msgrcv` | 73, 83, 69 | 79, 76, 96 |
| a message to a blocked receiver | 561, 537, 541 | 516, 449, 578 |

20b88a1 and f1809b8 then took turns. The programs are within the noise. Every single call was slower, by 6 to 17% in the quietest run. In the other two the host made the cores wait for 77 and 34 s, against 11 to 26 in the older commit's runs.

| Times the kernel | 20b88a1 | f1809b8 |
|---|---|---|
| imaging | 1.16, 1.20, 1.28 | 1.14, 1.05, 1.14 |
| stencil2d-zero | 130, 121, 107 | 98, 91, 112 |
| farm | 2.3, 2.6, 2.3 | 2.1, 2.5, 2.3 |
| pipeline | 39, 39, 41 | 43, 45, 43 |
| transpose | 19, 19, 15 | 18, 17, 19 |
| inversion | 1.8, 1.9, 1.8 | 1.7, 1.8, 2.0 |
| table | 2.7, 3.2, 3.1 | 2.7, 3.6, 2.7 |
| ring | 1.7, 2.4, 1.8 | 1.9, 1.9, 2.4 |

| p50, µs | 20b88a1 | f1809b8 |
|---|---|---|
| `semop` | 52, 52, 52 | 79, 58, 78 |
| `msgsnd` | 57, 55, 52 | 96, 60, 81 |
| `msgrcv` | 75, 72, 71 | 120, 77, 103 |
| a message to a blocked receiver | 500, 412, 434 | 610, 506, 532 |
