# The figures of 0.6.0 and 0.7.0, beside their goals

This is what the manual's page on performance said for those two releases. The figures are 0.6.0's, unless a section says otherwise.
Each is the median of three runs, with the worst in brackets, and the systems that are compared took turns on the same cores.
*One machine* is an idle KVM guest with 32 AMD EPYC cores and 125 GB. [Another entry](calls-in-0.6.0.md) has every run of calls and crashes.
The programs then had no signal handlers and longer runs, so their times do not compare with [the headline table's](headline-of-three-builds.md).

## What is slower than in 0.6.0

Fixes for lost messages and pages have a cost, which the other sections do not include. The journal has [the commands and every run](cost-of-the-claims.md).

| | 0.6.0 | 0.7.0 |
|---|---|---|
| `semop`, p50 in µs | 132 (134) | 137 (176) |
| `msgsnd` | 139 (140) | 148 (159) |
| `msgrcv` | 124 (126) | 184 (193) |
| a message to a blocked receiver | 432 (449) | 606 (672) |
| task farm in short runs, times the kernel | 1.81 (1.82) | 2.13 (2.25) |
| pipeline in short runs | 6.8 (7.8) | 7.4 (18) |
| Fortran stencil in short runs | 16 (18) | 18 (19) |

While any key space has a quota, no object or page moves towards its main user; that cost was not timed.

Receivers of one type whose buffers are in segments are served one at a time. In single runs on busy cores, six of them got a third as many messages a second as before. Large messages into segments took two or three times as long, or more.

## Calls on one machine

There are 8 nodes, and the caller's has no copy of the object. Valkey has one replica, and each write waits for it.

    bench/run semop msgsnd handoff-safe --peer valkey-server --peer-shards 1 --seconds 1

| µs | p50 | p99 | Valkey's p50 |
|---|---|---|---|
| `semop` | 124 (135) | 332 (336) | 252 |
| `msgsnd` | 130 (168) | 338 (428) | 201 |
| `msgrcv` | 115 (145) | 239 (264) | 202 |
| a message to a blocked receiver | 444 (479) | 836 (958) | 283 |

The goal for the last row is half of Valkey's time, and is **missed**.

`bench/run requests` has 900 processes with servers, locks that block, and page writes. It reaches 49,000 (48,000) calls a second on 150 nodes, and 112,000 (111,000) with `--nodes 16 --processes 900 --multiplier 2`. The goals, 140,000 and 280,000, are **missed**.
Agents that only hold the callers and pass sealed packets reach about 135,000 on 150 nodes, which is [the floor](floor-of-a-held-call.md) of this design on that machine.

`bench/spread` starts 900 [spread workers](../../docs/spreading.md) on 150 nodes in under 2.8 s. `bench/spread-writes` times a worker's writes to forwarded files.

## Whole programs on one machine

These are [plain C and Fortran programs](../../bench/programs/README.md), written for one big machine. 24 ranks on 4 nodes are compared with the bare kernel, where a run takes 1 to 2 s. Set-up is not timed.
The imaging job has 32 workers on 8 nodes, is timed whole, and takes 41 s on the kernel. The journal has [every run](programs-in-0.6.0.md), and [what stops each goal](page-goals.md).

    bench/programs/run --seed 223
    bench/run imaging --megabytes 256

| With default settings | Times the kernel | Goal |
|---|---|---|
| table | 1.15 (1.26) | 1.4 |
| imaging job | 1.16 (1.16) | 1.05: **missed** |
| ring | 1.33 (1.80) | 1.4: missed in one run |
| inversion | 1.44 (1.57) | 1.4: **missed** |
| task farm | 1.62 (1.65) | 1.4: **missed** |
| transpose | 3.6 (4.1) | 2: **missed** |
| 3D stencil | 5.6 (6.0) | 3.5: **missed** |
| pipeline | 6.9 (7.0) | 2.5: **missed** |
| 2D stencil | 8.3 (9.0) | 6: **missed** |
| Fortran stencil | 13 (16) | 10: **missed** |

The seed draws each program's shapes, and it matters: [with another](farm-and-transpose.md), the farm took 3.2 times the kernel.

Keyspan was never tuned for the held-out programs, so they are the better guide to a new program.

    bench/programs/run --held-out --seed 223

| Held out, with default settings | Times the kernel |
|---|---|
| `infill` | 1.08 (1.09) |
| `kirchhoff` | 2.5 (2.6) |
| `semblance` | 7.0 (7.0) |
| `tomography` | 16 (17) |
| `multiples` | 17 to 24 in five runs; a sixth was stopped at 25 s |

Ten more programs of the suite show [code that stays slow](../../docs/suitability.md#which-code-stays-slow-by-default). Their runs are shorter, mostly 0.1 to 0.4 s on the kernel, so first steps weigh more.

    bench/programs/run processing irregular --length 0.1 --timeout 6 --seed 223

| Short runs, with default settings | Times the kernel |
|---|---|
| `decon_service` | 5.7 (6.7) |
| `evolution` | 10 (12) |
| `kriging` | 14 in two runs; the other **did not finish in 6 s** |
| `statics` | 16 in one run; the other two **did not finish in 6 s** |
| `horizon` | 17 (18) |
| `one_way` | 18 (19) |
| `binning`, `bricks`, `eikonal` and `triggers` | **no run finished in 6 s** |

The goal that no untuned program collapses is **missed**: in [still shorter runs](processing-programs.md), `binning`, `eikonal` and `triggers` took 55 to 90 times the kernel.

Other programs can fare much worse. In a model tester's trial on busy cores, Berkeley DB with its regions in segments made 7 transactions a second on three nodes, and 38,000 with the same processes on one. PostgreSQL on one node took 26 times Linux's time to load a table.

[Lazy segments](../../docs/guarantees.md#trading-safety-for-speed) trade safety for speed. In the last table and the next, the host disturbed two runs of the three. The imaging job was not timed with lazy segments.

    bench/programs/run --seed 223 --config FILE    # FILE sets pages.strict_saves = false; also with --held-out

| With lazy segments | Times the kernel | Goal |
|---|---|---|
| table | 1.09 (1.18) | 1.3 |
| inversion | 1.54 (1.54) | 1.3: **missed** |
| ring | 1.57 (3.30) | 1.3: **missed** |
| task farm | 1.75 (2.55) | 1.3: **missed** |
| 3D stencil | 1.85 (2.01) | 1.3: **missed** |
| transpose | 2.3 (2.3) | 1.5: **missed** |
| Fortran stencil | 2.8 (3.4) | 1.8: **missed** |
| 2D stencil | 3.2 (3.5) | 2: **missed** |
| pipeline | 4.1 (4.5) | 2: **missed** |
| held out: `infill` | 1.10 (1.18) | |
| held out: `kirchhoff` | 1.25 (1.45) | |
| held out: `tomography` | 3.9 (3.9) | |
| held out: `semblance` | 4.7 (4.8) | |
| held out: `multiples` | **no run finished in 15 s** | |

## Few large nodes

In `bench/run workers`, one process on each of 8 nodes forks 500 workers, which share a segment. All 4,000 start in 0.71 s (0.74), pass a barrier in 0.12 s (0.13) and exit in 0.31 s (0.32). It takes 1.9 s (1.9) for each to write a page of another node.

`bench/model --nodes 8 --mb 16384` takes a 16 GB model through a load, a rewrite and a crash. In [single runs on four busy cores](a-large-model.md), a GB took about 4 s to load or rewrite, and 1.6 s to read. That is close to what a 2 GB model took.

## Snapshots

`bench/snapshot` saves and restores 4 GB on 4 nodes. In three runs on three cores of a busy machine, the job paused for 62 to 91 ms, a snapshot took 3.1 to 5.9 s, and a restore 8.3 to 9.0 s.
A plain copy on the same disk took 12 to 15 s. Agents run at a higher priority than `cp`, which flatters them there.

## After a crash

One of 8 nodes on one machine dies silently under load, and the history checker judges each run.

    bench/failover crash --runs 3 --cold-mb 256

| Seconds until | A member dies | The council's leader dies |
|---|---|---|
| calls resume | 0.24 (0.29) | 0.46 (0.46) |
| its `SEM_UNDO` is applied | 3.2 (3.3) | 3.6 (3.6) |
| a page that it had read can be written; the goal of 1.5 s is **missed** | 3.2 (3.3) | 3.6 (3.6) |

A busy lock on which the dead machine only slept stalls for 0.2 to 0.3 s. It stalls for the whole lease if that sleeper was about to get it, which happened in 1 of 14 crashes on 24 nodes. Those runs of `bench/failover sleepers` had [four busy cores](../decisions/dead-sleepers.md).

## 150 machines

These are single runs of 900 processes on 150 virtual machines of 4 cores. The median round trip, *r*, was 2.8 ms. The machines differed in speed by up to three times, and some lost much of their processor time to their hosts.
[The journal](150-machines.md) has each command.

| Job | Measured | Goal |
|---|---|---|
| all open 2,300 existing keys | 1.9 s, or 660 *r* | 750 *r* |
| all create them as they go | 10.5 s | 16 s |
| one creates and sets them up, and all open them | 25 s | 16 s: **missed** |
| all attach one segment | 56 *r* | 50 *r*: **missed** |
| `ipcs` of 2,300 objects | 50 *r* | 100 *r* |
| a walk over them with `SEM_STAT` and its like, as `ipcrm -a` makes | 46 s | |
| a barrier's round | 14 *r* | 12 *r*: **missed** |
| stencil of 4 GB, 33 steps | 27 s | |
| imaging example: 4 GB model, 1,800 shots of 4,096 receivers | 73 s, with the bare kernel's image | |
| its passes, as a share of a linear speed-up | 76% | 90%: **missed** |

The full load is 60,000 `semop` calls and 40,000 messages a second, skewed towards a few objects. The goal is to drop none of it for three minutes, with p50 within 2 *r* and p99 within 6 *r*.

    keyspan run -- sysv-bench mix --node I --nodes 150 --processes 900 --seconds 180    # on each machine

That was **missed**: ten machines fell behind, and 0.7% of the load was dropped. On four of them, a bare chain of packets could not carry their share either.
Calls took 1.6 *r* at p50. At p99, `semop` and `msgrcv` took 5.1 *r*, and `msgsnd` 20 *r*. Timed from their scheduled moments, p50 was 9.6 ms and p99 16 s.
A `msgrcv` now makes two trips. In [a later run](where-the-time-goes.md) on 150 machines of 2 cores, where *r* was 2.2 ms, p50 was 4.8 ms for `semop` and 10.0 ms for `msgrcv`, and the cluster **carried only 45% of the load**.

At five sixths of that load, beside hot pages, there was a storm of creations. Then a machine lost power while 223 processes waited for its lock, the council's leader did too, and 20 machines were cut off for 10 s.
The history checker found no violation. Calls resumed within 0.7 s of each fault, and the dead machines' locks were free within 3.3 s.

On 12 such machines, calls made back to back reach 96% (83%, the worst of six runs) of a bare chain's rate.

## 1,000 machines

This is one run of 6,000 processes on 1,000 virtual machines, nearly all of one core. Here *r* was 2.2 ms, and about ten machines had no path to many of their peers. [The journal](1000-machines.md) has each command.

| Job | Measured | Goal |
|---|---|---|
| all race to create one key, ten times | one winner each time | one winner |
| all open 2,300 existing keys | 34 s at first; 3.9 s, or 1,800 *r*, the second time | 1,500 *r*: **missed** |
| all create them as they go | 27 s | 30 s |
| one creates and sets them up, and all open them | 24 s | 30 s |
| all attach one segment | 570 *r* | 500 *r*: **missed** |
| a barrier's round | the run was stopped after 40 s; [simulated](../decisions/barriers-and-long-lines.md), 18 *r*, or 33 *r* with a master | 20 *r*: **missed** |
| `ipcs` of 2,300 objects | not run; [simulated](../decisions/listing-slots.md), 210 *r* | 400 *r* |

Then a machine lost power under 1.2 times the full load, while 499 processes waited for its lock. The last of them had it after 24 s. Some pages that every machine wrote **stalled for up to 20 s**.
The history checker found no wrong answer and no lost page. It did call the record incomplete, because the final audit was started 1.5 s too early.
