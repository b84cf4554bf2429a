# What each size showed

Each step found something that the one before could not.

| Step | Found | Where |
|---|---|---|
| 16 machines | The imaging job took 33 s for 2 s of computing a machine. A band under a lock cost 11 round trips, which loopback had hidden. | [tiles-under-a-lock.md](tiles-under-a-lock.md) |
| 150 machines | One hot queue fills and never empties. | [packets.md](packets.md) |
| 1,000 simulated nodes | Nothing, until packets were given a cost in processor time. Then the cluster never started. | [failure-detection.md](failure-detection.md) |
| 400 real nodes on one machine | A storm of TLS handshakes that fed itself. The simulator has no TLS. | [transport.md](transport.md) |

Reading was the expected trouble at 150 machines, and was none: every machine read at its link's rate, because
extents are spread by hash and each reader has many shards in flight.

## The master is the serial part
With 1,800 shots, each phase of the imaging job took 10 or 11 s on 150 machines, whether it migrated or only updated
the model. The master makes one `msgrcv` and one `msgsnd` for each shot, at 2.3 ms each: 8.3 s. No call can be
confirmed on two machines in under one round trip, so placing its queues on its own node would save a third at most.
By arithmetic, 90% efficiency against 10 machines then needs a job of about three minutes on 150.

## What is open
- The final runs on 10, 150 and 1,000 machines were not made, because machines could not be had. So nothing from pinning
  onwards has been timed across a real network, nor have the three changes in [packets.md](packets.md) together.
- With 1,000 agents on 32 cores that were busy with other work, 115 incarnations were expelled. The creation race that
  followed lost no process, so they were most likely during start-up. The logs were not kept;
  [strain.md](strain.md) has the attempts to repeat it.
