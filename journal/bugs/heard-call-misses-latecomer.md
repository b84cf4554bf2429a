# A count or a value showed a process that had died

Inquiries [have been deleted](../decisions/three-hops.md). A set waits only for suspected nodes, a fork waits to be counted, and a segment asks only for a recount.

**Found by** reading the inquiry, in search of an alarm that had been seen once: `GETZCNT` counted a sleeper that was not there, with three
copies, on a bad network, 6 s after a crash. That run's record was not examined, so this bug fits the alarm but is not proven to be its cause.

**Cause.** A read chose its witnesses once. It was heard again only if a call that *arrived later* had overtaken it. But an *earlier* call can
be waiting for a witness too, and run first:

1. Node A holds a `SEM_UNDO` adjustment, and is slow to answer.
2. A process on B waits for zero. Its call is held until A has answered, so it is no sleeper yet.
3. B crashes. Then `GETZCNT` arrives, and asks A and the nodes that have sleepers. B is not one of them.
4. A answers. B's call goes to sleep, and the count, which has been heard, includes it.

The same order with a take made `GETVAL` miss a dead process's undo. With a `shmat` of a removed segment, it made `shm_nattch` one too high.

**Fix.** The flag `Call::heard` is gone. A call chooses its witnesses each time that it tries to run. Those that have spoken since it arrived
are struck off as before, so this costs a round trip only when there really is a new witness. Only earlier calls can add one, and they run out.

Not tried: leaving out of a count those who fell asleep after it arrived. That would have mended one of the three symptoms.

**Tests.** The scenarios `count-skips-a-dead-latecomer`, `value-omits-a-dead-latecomer` and `status-omits-a-dead-latecomer`. Each failed in 20
seeds of 20 before the fix.

**Wrong guesses.** The first scenario crashed A, and passed: A's undo counts as a later change, which brings a second hearing. A must be
slow and survive. Random runs were expected to find the bug once they checked counts, but 3,000 seeds did not. It needs faults on two nodes,
each at the right moment.
