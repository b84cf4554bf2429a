# Any user could get a node expelled, or keep a page

**Found by** a model [reading the agent's guards](../decisions/guarding-the-agent.md), before 0.4.0.

## Fixed: holding a segment file's lock

**How it showed.** A user keeps a segment's memfd, and writes to it from a buffer that never arrives. The agent then waits for the file's lock. It killed holders that it could see in a stack trace, and then all of the
writers' programs on the node. A holder that kept running outside the node's IPC namespace escaped both, so the node was expelled, and innocent programs were killed on the way.

**Cause.** We believed that the kernel does not name a lock's holder. It has no file for that, but the lock itself records its owner.

**Fix.** A BPF program, attached to nothing, reads that owner. Once a program has kept the agent waiting for 0.4 s, the agent kills that process, wherever it runs, and every later holder until it has the lock. Both guesses are gone, and so is the list of writers.

**Test.** `test_a_stalled_write_that_keeps_running_outside_the_node` in `tests/guards/test_stalls.py`.

**Cost.** One more BPF program to load at the agent's start. A real-time kernel keeps the owner elsewhere, so there the holder is not found.

## Still open

Repeated stalls, and files whose close never returns, have [their own entry](user-stalls-agent.md).

A page that sits in a pipe stays on its node, which `test_a_user_cannot_keep_a_page_from_other_nodes` shows as an expected failure. These cures were weighed against the code, and none was built:

| Way | Why not |
|---|---|
| let the page go if its extra reference is no pin | a direct read from NFS takes the same plain reference, and [was lost](../decisions/pages-pinned-for-io.md) 175 times in 200 |
| give programs no descriptor, by using a real System V segment | a raw `vmsplice` from the mapping holds the page just as well |
| kill the holder after a while | a page's count, unlike a lock, names nobody, and a paused NFS server looks the same |
