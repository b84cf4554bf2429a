# A process kept the rights that it had dropped

**Found by** the model that wrote the security page, before 0.4.0.

**How it showed.** A root process forbade itself `getresuid` and `capget`, as a sandbox might, became an ordinary user, and removed root's segment. One that spoke to the agent directly needed no filter.

**Cause.** The agent read a thread's credentials once, when it gave the slot. It relied on the shim to notice a change and ask for a new one.

The same kind:

- A connection carried the user and groups of the moment at which it was made. Root could connect, drop its rights, and then ask for a slot or an attachment.
- A slot served on after its thread had exited, until a sweep. An ended main thread keeps its credentials for as long as its process lives.
- Entering a user namespace need change no number that the shim sees, yet ends every capability on the machine.

**Fix.** A slot serves only while its thread lives and has the credentials that it was given for. At every call, a BPF program that is attached to nothing digests them. If the digest differs, the call is not made. The shim gets a new
slot, moves it to the old one's address, and submits the call again. A connection counts only if a thread of its maker still has its ids. Otherwise the pager has the shim connect again, since another thread's `setuid` can fall inside a `shmat`.

**Tests.** `tests/guards/test_dropped_rights.py`. The old expected failure is its first.

**Cost.** 1.3 µs of the agent's time for each call, on a busy machine, and 25 ms to load the program at the start. The program relies on the layout of the kernel's tree of pids, and the agent tries it on itself before it serves.

| Other way | Why not |
|---|---|
| read `/proc` at each call | it took 26 µs |
| give the slot the new credentials in place | a child can hold its parent's slot while the parent executes a set-user-ID program, so a slot must never gain |
| a BPF iterator for each thread | it keeps a descriptor for each slot |
| delete the shim's own digest | after each ordinary `setuid`, a call would sleep before the agent knew of it, and could be overtaken |

A process can still hand its slot, like its memory, to another process, or keep one thread privileged. Linux allows the same.
