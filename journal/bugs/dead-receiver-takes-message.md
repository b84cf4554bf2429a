# A message dies with its receiver's machine

A machine that fails between its claim and the return of `msgrcv` takes the message with it.

**No fix is possible.** Take the last packet that the machine sends before the call returns. In one run it crashes just after that packet. In another the call returns, the program acts on the message, and it crashes before it sends another.
The other machines see the same in both. To put the message back delivers it twice in the second run, and to keep it out loses it in the first. One more acknowledgement only moves that last packet.

Returning as the claim leaves would shorten the gap. But a claim that is lost with its machine would then deliver the message twice, or, if offers could not lapse, a machine that was long dead would take one.

**No longer a known issue.** What is left is not fixed, and is now in [the guarantees](../../docs/guarantees.md#locks-and-calls). See [the verdict](../decisions/refuting-known-issues.md), which also names the test of what holds.
