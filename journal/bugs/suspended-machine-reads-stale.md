# A virtual machine that was suspended with its clock reads stale pages

Known from the design of leases. As the machine resumes, its programs run until it hears of its expulsion, or the rest of its lease has passed.

**Verdict: no fix is possible while loads run at the hardware's speed.** Take two runs. In one, a program loads a mapped word twice. In the other, the machine is suspended between the loads and expelled, and another node writes the word.
No register, clock or packet on that machine differs before the second load, so it gives the same value in both. The others cannot wait either: to them the machine has crashed, and its undo is promised.

Asking the word's home for every load would not do. The machine could be suspended just after the answer, and would then go on under a lock that has passed on.
The remedy is outside the machine: its host must let the clock run, or never resume it. `keyspan drain` before a suspension is safe.

**Test.** A test showed the stale read. It held the agent and its guards still, and suspended no real machine.

**No longer a known issue.** What is left is not fixed, and is now among [the assumptions](../../docs/guarantees.md#what-is-assumed). See [the verdict](../decisions/refuting-known-issues.md), which also names the test of what holds.
