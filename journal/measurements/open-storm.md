# The open storm

## Problem
900 processes on 8 nodes each open the same 2,300 objects. It took 19 s against a target of 10.
[cost-of-a-call.md](cost-of-a-call.md) put that down to the cost of a call, and was wrong. The agents used 3.5 of their
8 cores, and sent only 11,000 packets a second for 110,000 calls.

The first process to reach a key has to create the object, which takes three rounds, so the others catch up with
it. All 900 then ask one home for one key, move on together, and ask the next. One head and then one tail work while the
other agents wait.

## Attempts
| quiet guest, 32 cores | storm |
|---|---|
| before (`625ed89`), one run | 19.5 s |
| calls in datagrams, one run on a busy guest | 19.3 s |
| and a node's identical gets share a command (shipped), three runs | 8.6, 9.2, 9.6 s |
| and at most eight wake-ups a turn, so that packets leave between them (`KS_WAKES` in `e1572a4`) | 8.6, 9.2, 10.0 s |

After the sharing, 45% of the agents' time is the signal that wakes each caller. Rationing those signals seemed to give
7 s on the busy guest, but that run had happened on a quiet moment. It was removed. With a second thread for the
signals (`a518267`), one run on a quiet guest took 7.1 s.

## Why sharing is exact
It had been rejected because a creator and a later opener can get different answers from the same arguments. That
happens in just three cases, which are left out: `IPC_PRIVATE`, `IPC_CREAT | IPC_EXCL`, and a creation whose mode gives
others a right that it denies the owner. For any other get, a repeat with the same credentials at the same moment gets the
same answer.

A get never joins a command that has already left, since the object might have been removed after that command and
before this call began. It waits for the next one. So it can take two round trips in place of one, but only while another
thread of its node is making the very same call.

A cache of keys on each node would save the round trips too, but every removal and `IPC_SET` would then have to wait for
all nodes. [Loans of the key table](../decisions/lending-keys.md) have since done this for a few seconds at a time.
