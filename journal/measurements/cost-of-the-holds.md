# What holding calls and exits costs

0.5.0 (97988ea) and b8277c5 took turns, three times each, on an idle machine with 32 AMD EPYC cores. Settings were the defaults, and every answer was right.
b8277c5 has [held calls](../decisions/held-calls.md), [held exits](../decisions/held-exits.md) and the other fixes of that day, and still has every summons and inquiry. The changes were not timed one by one.

    bench/run semop msgsnd handoff --on keyspan --seconds 1 --seed 71
    bench/programs/run farm pipeline transpose ring --length 0.05 --seed 71 --repeats 1
    keyspan run -- sh -c 'for i in $(seq 2000); do /bin/true; done'

| µs | 0.5.0, p50 | Held, p50 | 0.5.0, p99 | Held, p99 |
|---|---|---|---|---|
| `semop` | 61, 61, 55 | 147, 137, 143 | 188, 186, 174 | 350, 293, 344 |
| `msgsnd` | 66, 68, 65 | 144, 155, 145 | 274, 305, 272 | 344, 356, 330 |
| `msgrcv` | 83, 83, 79 | 152, 163, 152 | 198, 270, 195 | 297, 322, 299 |
| a message to a blocked receiver | 514, 553, 557 | 449, 418, 453 | 942, 893, 979 | 872, 836, 823 |

| Seconds | 0.5.0 | Held | Set-up, 0.5.0 | Set-up, held |
|---|---|---|---|---|
| farm | 0.41, 0.39, 0.37 | 0.35, 0.36, 0.35 | 0.27, 0.23, 0.27 | 0.31, 0.35, 0.35 |
| pipeline | 5.8, 5.5, 4.8 | 6.0, 5.6, 5.4 | 0.06, 0.08, 0.07 | 0.13, 0.12, 0.17 |
| transpose | 4.0, 4.1, 4.2 | 4.4, 4.2, 4.6 | 0.10, 0.12, 0.11 | 0.16, 0.17, 0.15 |
| ring | 0.33, 0.36, 0.33 | 0.36, 0.36, 0.41 | 0.03, 0.03, 0.03 | 0.13, 0.09, 0.12 |
| 2,000 forks and execs | 2.5, 2.6, 2.5 | 2.5, 2.7, 2.5 | | |

**A lone call is 2.3 times slower, and we had expected 1.5.** A toy server had put the loss at 25 µs, and it is 80. Our guess is the wake-up of an idle core, which a polling caller never paid, and which the toy measured on a busy guest.
[A test of that guess](requests-and-locks.md#a-lone-call) was inconclusive. Whole programs changed by about a tenth or less, either way. Their set-up takes about 70 ms longer, which fits a first `shmat` that now patches libc's futex calls: a model tester timed that at 12 to 20 ms, against 3 to 4.

## A fault test that is close to its limit

`patterns_when_another_user_has_taken_all_the_memory_that_it_may` timed out on overloaded cores, as it had in 0.5.0. Its hog fills 140,000 pages. Alone that takes 1.7 s. Beside the test's recorder it took about 50 s, and 100 s with 0.5.0's code, in one run each at a load near 100.
Every release of the recorder takes back the hog's write rights, which is the known cliff of a writer beside a busy neighbour. The test is unchanged, and the cliff is still there when both are in one key space.

In that same run, overload got two of the five nodes suspected at once. The other three were then beyond the room that is kept for one loss, and a small user's call gave ENOMEM. [One cause](../bugs/two-losses-refuse-small-user.md) has since been fixed. Four later tries, with two nodes cut off or crashed beside a hog, did not show it.
