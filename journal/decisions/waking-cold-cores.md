# What is left of a call is waking cores

This follows [polling-and-previews.md](polling-and-previews.md) and [cost-of-a-call.md](../measurements/cost-of-a-call.md), after calls
moved to datagrams. Tables are from an idle 32-core KVM guest with 8 nodes: the median of three runs of 1 s, taken in
turn. Profiles are from a busy one. The variants are in `06d92a4` and `b513d83`, behind environment variables.

## The p99 of `msgsnd`
It was twice `semop`'s, and over the same runs `msgrcv`'s was low. That pointed away from the work and toward who was
asleep. A home polled for 1 ms after an eager message. One caller draws about 11 queues in that time, and a given node
serves a quarter of them, so about one `msgsnd` in 25 finds a node that has just gone to sleep. The `msgrcv` that follows goes
to the same queue, and a `semop` caller draws twice as often.

A home now polls for four times the longest recent gap, from 1 to 4 ms, and goes back to 1 ms after a longer gap.

| `msgsnd`, µs | p50 | p99 |
|---|---|---|
| 1 ms | 68 | 258 |
| **1 to 4 ms** | 57 | 143 |
| Valkey | 227 | 365 |

That is 0.39x, against a target of 0.5x. On a second guest, whose host was busy, three runs gave 0.70x, 0.36x and
0.70x, for a cause not found. So the target is met in four runs of six.

## The hand-off
One hand-off, traced with `perf` at each system call, which slows it (still over TCP):

| µs | |
|---|---|
| 0 to 66 | the sender rings; its agent wakes |
| to 132 | that agent sends the command; the head wakes |
| to 223 | the head applies it (31 µs of its own code) and sends the preview (26 µs); the receiver's agent wakes |
| to 299 | that agent checks the thread and claims; the head forwards the claim |
| to 347 | the tail, which woke at 234 and has only just answered the sender, commits it |
| to 373 | the result reaches the thread, which was woken meanwhile |

A hop between agents that poll costs about 15 µs, and one to a sleeping agent 65 to 90. Sending to a halted core costs
the sender 20 µs, that core takes as long to start, and its caches are cold. Valkey's hand-off has two such steps. Ours
has three before the claim can start.

| | p50 | p99 |
|---|---|---|
| Valkey, which hands over a message that is on one machine | 114 | 253 |
| **fixed placement** | 440 | 815 |
| each queue's head on the receiver's node, so that the claim needs no network | 410 | 700 |
| each queue's tail there | 416 | 758 |
| link-time optimisation, no PLT and no library assertions | 432 | 705 |
| every agent and thread polls all the time | 163 | 262 |

**The target is missed, and no variant meets it.** The placement rows (`bench/run handoff-head handoff-tail`) pick keys
whose chains already lie that way, so they are the best that moving a shard could do. The gain is within the runs'
spread, because the hops that it removes are the cheap ones: three sleepers still wake in turn. Placement stays fixed.
Between real machines the head's place would save two hops of five; that was not measured.

The last row spends nine cores or more on 700 hand-offs a second, and is still slower than Valkey.

Not built: having the sender's agent wake the tail and the likely receiver's agent while the head wakes. It could save
one cold step of three, for two more packets a call.

## Throughput
With 64 callers an agent spent 21% (`semop`) to 29% (messages) of its time in the one system call that wakes a thread,
nearly all of it on the interrupt to that thread's idle core. Sending took 23%, Keyspan's own code 16%, and no function
of it 1%.

| a second | `semop`, 64 callers | messages, 64 | messages, 900 |
|---|---|---|---|
| the loop wakes each thread | 128,000 | 59,000 | 87,000 |
| threads nap on their own timers, for half their usual wait and then quarters | 127,000 | 59,000 | 92,000 |
| the same, three quarters and then eighths | 124,000 | 58,000 | |
| **a second thread wakes them** | 150,000 | 68,000 | 94,000 |
| link-time optimisation, no PLT and no library assertions | 130,000 | 63,000 | |
| Valkey, 16 primaries | 74,000 | 38,000 | |

Naps were expected to win, since they need no second thread. But a caller in a closed loop pays for each late wake-up,
and that cancelled what the agent saved.

The second thread had been tried over TCP and left out, for 3 to 8% at the price of a core. With datagrams the wake-ups
are a larger share. It now starts only while the agent polls, which needs a spare core, and only after two wakes within
50 µs; it sleeps again after a gap of 300 µs. A queued signal must not outlive its slot or pass an `exec`, so the loop
sends what is queued before either.

The shipped thread was measured on that second guest, where even Valkey's rate varied by 2x. Against Valkey in the same
run, `semop` with 64 callers gave 1.7x, 1.5x and 2.1x, messages 1.9x, 2.2x and 1.6x, and messages with 900 callers 2.4x,
2.7x and 2.2x. The best runs reached 178,000 `semop` and 85,000 messages a second. So 2x with 64 callers is reached in
some runs and not in most. In that noise, three more attempts showed no clear gain and were dropped: having the second thread
send the parcels too, reading `/proc/loadavg` a tenth as often, and the compiler flags without link-time optimisation.
The same runs could not confirm the second thread's own gain, which rests on the first guest's six pairs of six.

## After inquiries
Since [inquiries](ordering-ends.md) were added, `semop` with 64 callers runs at 1.74x Valkey's rate, where it was just over 2x. In three alternate pairs it ran at
0.90x to 0.93x its earlier rate, with ranges that overlap, though locking and unlocking ask nobody.

I profiled that run on `e547405`, at a load average of 85. Of an agent's time, 19% was in the kernel's unlock at the end of a wake-up,
and 10% in `sysv`. The functions of inquiries, witnesses and questions took about 1% together, and `Shelf::call`, into which their
checks are inlined, another 1%. So the new code's own time explains a third of the loss at most. The rest may be larger calls and entries, or
noise; the old commit was not profiled beside it. Nothing has been tried against this loss. The attempts above are from before it.
