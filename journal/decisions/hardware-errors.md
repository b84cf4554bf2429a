# A hardware error in a page of a segment

## Problem
The kernel keeps a poisoned page in its memfd. Reading it, splicing it and mapping it give EIO, and touching it gives SIGBUS. The agent took EIO for a fatal error, and
hashed pages through a mapping of its own, so one page ended the node.

## Options
1. **Read the page's flag with BPF before it leaves.** The error can still come between that look and the copy.
2. **Let the copy fail.** Chosen. `Memory::copy` names the pages that it could not read, and the `Return` or `HandBack` carries them. Their shard records them as lent to a writer that
   never comes back, so they give SIGBUS at once and `keyspan recover` clears them.

Hashing now reads with `pread`. A destroyed copy is given up when a read meets it, or when a thread faults on it again. A store to a page that the node
holds is preceded by a read of one byte, or a clean page would count as written and be lost. A page that was mapped writable beside another counts as written.

A process that had the page mapped gets SIGBUS from the kernel, with no fault for the agent to serve, even if the page was clean.

## How it was checked
The test machine's kernel has no `CONFIG_MEMORY_FAILURE`, so **no real error was injected**. `tests/memory/other_kernel.c` gives an agent's reads and mappings EIO on one page, until it is
punched. Unit tests cover copies in the background and handing back.
