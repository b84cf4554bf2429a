# Letting the kernel hold each caller

## The problem
A caller used to block its signals and sleep in `sigtimedwait`, [imitating a sleep](sleeping-in-a-call.md). The kernel could end, stop or freeze it at any moment, while its call was
still on its way. So homes asked "is that thread still alive?", which made most calls take five hops, and agents read `/proc` at each claim. The imitation also had bugs of its own
that no mask could fix: [a stolen signal](../bugs/worker-steals-mains-signal.md), [a handler inside a call](../bugs/handler-runs-inside-call.md) and
[a missed stop](../bugs/brief-stop-gives-no-eintr.md).

## The decision
A call is an `ioctl` on a file of the agent's own FUSE mount. Once the server has read a request, the kernel keeps its thread until the answer, even through SIGKILL. So
**nobody can see a thread end, stop or run a handler until its call is settled.** FUSE's interrupt fires on the very condition that wakes a real `semop`. It follows the call home,
and ends it only if it sleeps there.

These options were measured with a toy server, on Linux 7.3:

| Option | Result |
|---|---|
| `ioctl`, with its output in the program's buffer | matched Linux in 60 of 60 signal cases; lost none of 50,000 messages to handlers that jump |
| the same, but the shim copies the output afterwards | lost 37,827 of 50,000 |
| `getxattr`, which needs no descriptor | 2,029 false EINTR in 50,000 calls, and no way in after `chroot` |

The server speaks the kernel's protocol itself, in 200 lines. libfuse was not tried. The mount is attached nowhere, its descriptor's last close must come exactly when the node's
init decides, and the server is on every call's path.

## How each trap is met
- **A handler can run at any instruction of the shim,** since no signal is blocked. Saving and restoring the slot would not survive a jump. So each use of a slot has a *ticket*,
  which the ioctl repeats. If a handler has used the slot meanwhile, the agent does nothing, and the shim fills it again. No result is read from the slot.
- **An ioctl carries 16,383 bytes.** The agent [writes the rest itself](../bugs/jump-loses-large-message.md) before it answers.
- **glibc's cancellation acts as the ioctl returns.** So its handler [gets a guard](../bugs/cancel-loses-message.md).
- **The program may close the descriptor, or reuse its number.** Answers are offset by 2³⁰, so no other file's result looks like one. The shim then asks for the file again. If
  `chroot` has hidden the socket, it names one of its own in the slot, and the next sweep sends the file there. An abstract address failed, since a program can be in another network namespace.
  A process that makes no System V call, such as a shell, only borrows it.
- **The interrupt gives no reason,** and comes once for each ioctl. The agent reads the pending signals from `/proc`, and the pending stop, trap or freeze through BPF.
- **Linux would not have woken some sleepers:** at the node's own freeze, or for a signal that a traced program ignores. Withdrawing such a call would lose its place. Holding on
  would leave it deaf to signals, and in state D. So once its home confirms that it sleeps, the agent has the kernel restart the ioctl, and the call is *parked* for those
  microseconds. An offer [waits for its return](../bugs/parked-sleeper-loses-place.md). If a handler slips in, the shim comes back to settle the call before it returns.
- **An offer may be younger than a signal.** A thread with a handler due still [refuses it once](../bugs/alarm-jump-loses-message.md). A killed or stopped one takes it, since nobody has
  seen that yet. So a sleeper keeps what it was served, whoever kills it, and the *truces* that `kill`, `exit` and `exec` used to call are gone. A `kill` that ends or stops
  its target waits for that target's calls instead.
- **Credentials.** A held thread cannot change them. So when the BPF stamp differs, the agent reads them again, and the shim's four system calls for a digest are gone.
  The stamp now covers `setfsgid` too.
- **A lost agent** fails the ioctl with ECONNABORTED, and the shim kills its process there.
- **A call that only reads** is dropped when its thread is killed, so it does not put off the death.

## Cost
`bench/run semop --on keyspan --seconds 2`, in turn on four cores of a guest whose load average was 30. Times are µs.

| A lone `semop` | p50 | p99 |
|---|---|---|
| 0.5.0 | 98; 101 | 688; 856 |
| held | 130; 91 | 897; 473 |

The noise is larger than the difference, and neither side could poll much. On an idle machine 0.5.0 took 53 µs, because its caller polled. A held caller cannot, and the toy server's
figures suggested 75 to 80 µs. That was wrong: [it takes 143](../measurements/cost-of-the-holds.md).

A `semop` with its operations on the stack now takes its thread two system calls, `gettid` and the ioctl. The agent makes two reads of `/dev/fuse`, of which the second finds nothing,
one look at the door, one BPF run and one write. A claim adds a read. Those are counted from the code.

A program whose every call needs a visit pays more, since the held ioctl adds two ptrace stops. A dynamic musl program's `semop` took 240 and 278 µs, against 136 and 148 µs in 0.5.0. A glibc program's took 61 against 29 µs.
Those are means of 2,000 calls, on four cores of a busy guest.

## What is not held
- `shmat`, `shmdt` and a thread's first call take several steps, and still block signals. So the handlers' guards stay, and a worker can still take a signal there.
- `shmdt` is held only from just after its `munmap`. Counting the detach first would leave a mapping that the pager no longer guards. A stop in that gap is still covered by the
  home's question about mappings.
- Until its agent has read the ioctl, only SIGKILL ends a traced thread. Other fatal signals wait for the agent.

## Wrong guesses
- The shortcut of static programs no longer swaps the thread pointer, which left its storage unreferenced. The linker dropped it, and the tracer stamped the code instead: 146 conformance cases crashed.
- In a visit, the shim first looked for due handlers by taking each pending signal and putting it back. A SIGCONT in between [was lost again](../bugs/sigcont-lost.md). It now takes only signals that have handlers.
- It also looked for a profiler's tick just before its sleep. But the kernel fires such timers at a ptrace stop, so the tracer has to look.
