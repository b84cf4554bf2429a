# A loop of `mprotect` kept another thread from its pages

This is fixed for pages, and open for `shmat`. A model tester found it, and 0.6.0 has it too.

**How it shows.** One thread changes the protection of 256 MB of private memory for 8 s. Another's turn at a segment takes as long, where Linux takes 0.02 s. It needs idle cores, and no data is wrong.

**Cause, by reading.** A request that finds the address space locked goes late, and the one that then waits for the lock [changes nothing](../decisions/programs-that-keep-their-lock.md). The loop has the lock again before the real request.

**Fix.** After three grants in a row have found the lock taken, the next one waits in the lock's queue itself, for one page (`Space::grant_in_turn`). It is a late mapping like those that a race could already cause, so its page stays on the node until it returns.
One hold of the lock causes one refusal however long it lasts, so a single long `fork` still holds up no other node.

**Measured.** The longest increment of a shared counter lasted 249 to 1,164 calls of `mprotect` before, in ten runs that the loop's 8 s cut short. It lasted 28 to 41 after, in six runs.
Three nodes that all ran such loops, and added to two pages with no lock, lost no update.

**Cost.** Another node that wants that page waits for the holds of the lock that are ahead of the request.

**Test.** `memory.busy_siblings`, which failed five runs of five before. It replaces an expected failure in Python, which had passed both of its runs. A first form in C limited only the total number of calls, and passed once without the fix.

**What is left.** Other requests still wait for the lock to be seen free. Three calls of `shmat` lasted 164 to 594 calls of `mprotect`, and that is the test's expected failure. By reading, the SIGBUS for a lost page waits in the same way.
A late request's result is dropped, and `shmat` needs its result, so the same fix does not serve.
