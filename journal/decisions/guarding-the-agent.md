# Guarding the agent against its own users

The agent is root, has one thread for everything, and shares sockets, memory and descriptors with any user. If that
thread waits for a lease, the node freezes. We read the Linux layer for places where a user decides how long it
waits, or what it believes, and then tried them as an ordinary user on a real cluster (`tests/guards`).

## What held

Credentials, modes, read-only descriptors, slots and their caps, root's sockets, and a stranger on the network: every
test of these passed at the first try. All that failed was in the pager, or was about waiting.

## What did not

| Found | Seen | Fix |
|---|---|---|
| A reader says that a segment is mapped where an empty file of its own is. `UFFDIO_CONTINUE` fails, the pager concludes that the page was removed, and punches it out of the real file. | Other users got SIGBUS, even for a page written on that node | Punch only when the shard says that the page is lost |
| A fault names its thread in the thread's own pid namespace, where a user can choose any number | The agent took the fault for another user's process. With pinned pages it would have traced that process. | The stopped thread must map that very page. Our first fix, binding a space only to its maker's uid, gave a wrong `shm_lpid` after `seteuid` and `fork`, and the differential tester caught it. The false name remains possible. |
| A `write` to a segment's memfd, from a buffer that never arrives, holds the inode's lock | The agent never came back. We had believed that the lease would end this, but the warden only freezes. | Below |
| Closing a passed socket that has `SO_LINGER` sleeps, and so does closing a Unix socket in which one is queued | The test hung | A timer's signal cuts the sleep short |
| A FIFO's writer holds its mutex while its buffer faults, and the doorbell was a FIFO | Reasoned, not tried | A datagram socket, which copies before it locks. A ring now costs 9.3 µs of CPU, not 3.4. |
| One process can guard itself any number of times | Another user's `shmat` gave ENOMEM | 8 for a process, and a share for each user |
| Counting 60,000 one-page mappings took a bisection each, once for each of 32 faults | No answer to a bystander in a minute | Gallop, and count once for a batch of events |
| `MADV_REMOVE` requests outlive their connections, and each may go to 2,048 shards | A flood of 6 s made its test take 24 s | 4 for a user; the test takes 10 s |
| With no descriptor free, the TCP listener stayed readable | A whole core spinning | Edge-triggered |
| A crowd of handshakes displaced everyone's | Reasoned | A crowded address displaces its own |
| Replaying a datagram from before a sender's restart reset its counter | Reasoned | Old counters are kept |

## The memfd's lock

No descriptor can be mapped for writing but not written, the agent needs the same lock to punch a page, and the lock
has no timed wait. We considered these, and built only the last:

- **Seals, `O_APPEND`, file size limits.** The user can undo them, or they forbid the mapping too.
- **A real System V segment in place of the memfd**, since `shmat` gives no descriptor. It is the true cure, but the
  kernel's permission check is by user, and would have to be opened for the moment of each attach.
- **File operations on other threads.** The agent would live, but the cluster would wait for that node's pages.
- **Kill the holder.** The kernel does not name it. A sleeping one shows `shmem_file_write_iter` in its stack. One with
  a signal pending spins and shows nothing, so the second step kills the node's programs of all the segment's writers.
  One that spins outside the node escapes both.

The first version never fired: it looked for `down_write` in the agent's stack, and the kernel leaves scheduler
functions out of stack traces. It now reads `wchan`.

## Slow closes

A thread for each close was the obvious way, but a user can queue closes faster than they end. `SO_PASSRIGHTS` needs
Linux 6.16, and the pager must accept one descriptor. Lingering gives way to a signal, so a periodic timer around the
close is enough. It does nothing for a FUSE file, whose flush gives way only to SIGKILL.

## Fuzzers and sanitizers

Six libFuzzer targets ran for 6 and then 5 minutes each, at low priority on a busy machine, and found nothing: 3.2
million inputs for the message decoders, 3.1 million for the disk log, 1.5 million for links, 296,000 for the shard
machines, 177,000 for slots and 77,000 for connections. The last three are too few to prove much. Random bytes seldom
have a command's exact length, so the shard target now pads or cuts them to it, which took it from 4,400 edges to 7,900
(the code grew a little between the runs). Council and replication messages are only decoded, not acted on. A pager
request is a fixed structure whose meaning depends on a live address space, so `tests/guards` sends random ones to a
real agent instead.

ASan and UBSan reported nothing in unit tests, the simulator, conformance or faults. The warden crashed under ASan at
first, because it discards the agent's large mappings, and the sanitizer's state is among them. TSan's only races were
at the end of a `Cord` shared between threads, whose count is changed inside Debian's uninstrumented library. Those are
suppressed, which would also hide a true use after free of one; ASan would see that.
