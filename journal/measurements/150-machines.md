# 150 machines

## The questions, written before the runs

On one machine of 32 cores, 150 agents compete for processor time, and loopback hides hops. So local runs cannot answer these.

1. **On 3 machines:** do the held calls, the proofs and the scripts work on those machines' kernel? This is the rehearsal.
2. **On 12 machines:** what share of a bare chain's calls a second do three-hop calls reach? The goal is 85%, and 0.5.0 had 46%.
3. **On 150 machines, with 900 processes:**
   - Is the brief's load held for three minutes, with p50 within 2 round trips and p99 within 6? If not, which machines fall behind, and does a bare chain carry their share?
   - Does the 4 GB imaging job give the kernel's image, and how near are its passes to a linear speed-up?
   - How long do the storms, a listing and a barrier take?
   - Is the history clean through a storm, hot pages, and the death of a machine that holds `SEM_UNDO` while 200 processes wait?

The machines are virtual, with 4 cores, 16 GB and Linux 7.3. Their traffic goes through tunnels on their own cores, and their processors differ in speed. Settings are the defaults.

## 12 machines

This is commit 96e9585c. Six processes on each machine call back to back for 8 s. The bare chain sends only a call's three packets, to a random head and the next machine.
Keyspan's traffic is skewed, and its answers are checked. The rows ran in turn, three times. The median machine's round trip was 3.2 to 3.5 ms by UDP when idle.

    sysv-bench semop --node I --nodes 12 --processes 72 --seconds 8    # and messages

| Calls a second, in all | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| bare chain | 19,774 | 18,186 | 17,197 |
| `semop` | 18,964 (96%) | 15,104 (83%) | 17,272 (100%) |
| `msgsnd` and `msgrcv` | 20,289 (103%) | 16,717 (92%) | 16,547 (96%) |

So the goal of 85% is met in five runs of six. A share can pass 100% because the machines' speed drifts by a tenth between runs.

At the brief's rate for a machine, 933 calls a second, `mix` dropped no call in one run of 10 s. 0.5.0 had dropped calls at 0.6 of that rate.
`requests` reached only 513 a machine, and every machine fell behind alike. I first blamed the slower machines' clients. The limit is its busiest servers: each must answer 192 requests a second,
which is 384 calls, one after another. That needs a call of 2.6 ms, and a bare chain's took 2.8 to 5.2. So even a bare chain could not hold `requests` on these machines.
