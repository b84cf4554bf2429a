# Calls and crashes: 0.6.0 against 0.5.0

97988ea, which is 0.5.0, and 380cf7af ran in turn, three times each, on 32 idle cores with default settings. Both ran the newer commit's benchmark programs. The figures cover all the changes between them together.

    bench/run semop msgsnd handoff-safe --seconds 1 --seed 211 --peer valkey-server --peer-shards 1
    bench/run requests --seconds 3 --seed 211    # and with --nodes 16 --processes 900 --multiplier 2
    bench/run workers --seed 211
    bench/failover crash --runs 1 --cold-mb 256

| | 0.5.0 | 380cf7af | Valkey |
|---|---|---|---|
| `semop`, p50 in µs | 54, 55, 57 | **135, 117, 124** | 279, 252, 224 |
| its p99 | 153, 160, 171 | **336, 297, 332** | 406, 385, 385 |
| `msgsnd`, p50 | 58, 56, 62 | **168, 130, 129** | 244, 201, 191 |
| its p99 | 184, 174, 197 | **428, 338, 291** | 428, 326, 377 |
| `msgrcv`, p50 | 77, 76, 80 | **145, 115, 115** | 242, 202, 193 |
| its p99 | 181, 174, 189 | **264, 239, 221** | 408, 324, 369 |
| a message to a blocked receiver, p50 | 467, 479, 498 | 444, 442, 479 | 279, 283, 289 |
| its p99 | 901, 860, 934 | 803, 836, 958 | 623, 537, 545 |
| `requests` on 150 nodes, thousands of calls a second | 41, 35, 35 | 48, 52, 49 | |
| its processor time for a call, µs | 684, 737, 754 | 557, 516, 545 | |
| `requests` on 16 nodes, thousands | 64, 62, 60 | 112, 115, 111 | |

**A lone call takes over twice as long as in 0.5.0.** A held caller cannot poll, so it pays for two wake-ups. We expected about 80 µs, and got 124. Under load the processor time counts instead, and that fell.

| 4,000 processes on 8 nodes, s | 0.5.0 | 380cf7af |
|---|---|---|
| fork, and a first call | 5.4, 4.9, 4.9 | 0.69, 0.71, 0.74 |
| a barrier | 0.15, 0.13, 0.18 | 0.12, 0.08, 0.13 |
| five writes and releases each | 1.1, 1.1, 1.2 | 1.0, 1.1, 1.1 |
| each writes a page of another node | 1.3, 1.3, 1.4 | **1.9, 1.8, 1.9** |
| exit | 0.25, 0.24, 0.25 | **0.30, 0.32, 0.31** |

| ms after a crash | 0.5.0, a member | 380cf7af | 0.5.0, the leader | 380cf7af |
|---|---|---|---|---|
| calls resume | 267, 262, 247 | 291, 242, 222 | 470, 502, 482 | 456, 413, 460 |
| its undo is applied, and a writer stops waiting for its copy of a page | 3,239, 3,211, 3,189 | 3,264, 3,167, 3,200 | 3,608, 3,642, 3,627 | 3,597, 3,551, 3,605 |
| a probing call's p99 before the crash | 3.2, 4.7, 2.9 | **4.1, 7.6, 7.3** | 1.2, 2.8, 1.8 | **8.0, 8.3, 5.6** |

The last row is worse too, and we have not traced why.

Two figures of that run say nothing. With only 256 MB the probers seem to have read everything before the crash, since no miss took a millisecond in either version.
And the repair seemed to take 1.15 s, against 0.33, at 70 GB/s. The benchmark began to watch only when the drill returned, and a drill now waits for held processes. It watches from the start now; on five busy cores the repair then took 0.43 and 0.57 s.
