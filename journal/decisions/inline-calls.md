# Inline calls in libraries and generated code

## Problem
The filter reports `mprotect`, `mlock`, `madvise` and shared futex calls only from an executable's addresses, because
libc makes them too. The same instruction in another library, or in generated code, was missed: `shm_nattch` did not
count a split, and a `FUTEX_WAKE` woke nobody on another node. `tests/clients/test_inline.py` makes each call from 15
places. All 60 cases failed.

## Options
libc's own calls must never be reported. A wait in the filter can be interrupted, and libc aborts if a `FUTEX_WAKE` gives
EINTR. That rules out most of these, none of which was built.

| Option | Verdict |
|---|---|
| Give libc an address that the filter knows | The cleanest rule, but the loader picks the address before any of Keyspan's code runs. It would take ptrace at every exec, or another loader. |
| Put segments in one range, and report calls with an argument in it | Exact for `mprotect`. But libc wakes futexes in segments too, and programs choose their own addresses. |
| Know libc's calls by the low 12 bits of their address | About one foreign instruction in 50 would pass for one of libc's futex calls, and another libc would be reported. |
| BPF | A tracepoint cannot hold the thread until the answer is right, and every process on the machine would pay for it. A program on the call itself can sleep, but needs `CONFIG_FUNCTION_ERROR_INJECTION`, which the kernel here lacks. |
| A second filter for the process, or syscall user dispatch | As [before](tracing-static-programs.md): `no_new_privs`, or a SIGSYS that kills a thread that blocks it. |
| Turn each foreign instruction into a jump to a reported address | No cost for other calls. But the instruction has two bytes and a jump five, and a wrong guess about the neighbours corrupts the program. |
| **Look for such instructions, and stop at every call if there are any** | Chosen (bbfc51a). A wrong guess costs only time. |

These calls matter only to a process with a segment, so nothing is inspected before the first `shmat`.

## Finding the instructions
The tracer searches for the two bytes, takes the function around each from the unwind table, decodes that with Zydis,
and follows constants within a basic block. A call counts if the table of routes could report it. This runs on a thread
of its own, since the library may be on a FUSE mount whose server is waiting for the tracer.

It was run over the 2,079 shared libraries of one machine: 3 GB of code in 1.3 s.

| Suspect | What was done |
|---|---|
| libc and the loader | They are the shim's business. |
| libgomp and libitm | They load the futex operation from a variable, and have a path that clears the private flag. No analysis would clear them, so they are exempt by name. |
| The sanitizers, liburing | They map memory of their own. Exempt by name. |
| Eight CUDA libraries | False. Their linker maps hundreds of megabytes of data with the code, which read as one last function. The search now runs from `_init` to `_fini`. |
| musl's libc | Stays suspect. |

libcrypto has the two bytes in a table inside its code, and is not suspect.

## Code that comes later
- **`dlopen`.** A wrapper gets control only after the library's constructors, and changes whose `RUNPATH` is searched.
  `__gmon_start__` is missing from libraries without start files. The loader calls `_dl_debug_state` at the right moment,
  but Debian's gdb keeps a breakpoint on it, and would step over a patch. So the tracer turns the loader's calls of it to the
  shim, which then calls it.
- **Writable code** cannot be inspected. The shim gives such an `mmap` a hint among the executables' addresses, and then
  there is nothing to inspect. That kept PHP's regular expressions and Python's `ctypes` untraced. Java reserves first, so
  reservations get the hint too. It is untraced unless it attaches before it has started, when it makes one other page
  writable and executable. Node.js chooses its own addresses, and is traced.
- **Executable stacks** are left out. Old Fortran programs have them for GCC's trampolines, which make no calls.

## `wait4` and `execve`
These are still not seen, and need not be. The plan was to report them from every address, at the cost of a report for each
`posix_spawn` and `system`. But a home now asks the nodes about deaths and execs before it gives an answer that one could
change, whatever route the news took. Both tests in `tests/clients/test_inline_ends.py` failed before that, and pass since.

## Under a debugger
The tracer cannot attach, and used to let the call through. It now refuses one that involves a segment, and a program
with suspect code ends at its `shmat` or `dlopen`. Both say why.

## Measured
Three nodes, on a machine with a load average of about 50 on 32 cores. Runs of 2d78b89 and f255ce2 alternated. Median and
range of 11, or of 200 for the first row. The program has libstdc++, libm and libgomp.

| Microseconds | Before | After |
|---|---|---|
| `keyspan run -- true` | 20,500 (14,300–32,200) | 20,500 (14,600–28,300) |
| `fork`, `exec` and `wait` | 2,500 (2,310–3,020) | 2,600 (2,260–3,080) |
| 400,000 turns of two threads at a mutex | 13,500 (7,000–17,700) | 15,500 (12,400–18,100) |
| a private `FUTEX_WAKE` | 0.39 (0.31–0.44) | 0.39 (0.32–0.46) |
| `semop` | 48 (31–507) | 47 (30–180) |
| the first `shmat` | 1,990 (1,210–2,710) | 6,250 (5,160–7,140) |
| the second | 880 (590–1,300) | 880 (540–4,700) |
| `dlopen` and `dlclose`, with a segment | 115 (85–135) | 485 (284–628) |
| `getpid`, with suspect code | 0.25 (0.19–0.32) | 62 (51–107) |
| `semop`, with suspect code | 42 (27–476) | 1,160 (930–2,110) |

Two earlier rounds gave the mutex 17,200 against 16,500, and 11,000 against 13,300; its only system call is the private
futex. With libc alone, the first `shmat` went from 1,650 to 3,200. `dlopen` and `dlclose` took 1,070 until the shim
stopped asking at each of the loader's four announcements.

The last two rows are the price. Stopping only at the suspect instructions would lower it, and is worth building if a real
program turns out to have some.

## What went wrong
- The first version changed the loader by thread id, as root, after a request had waited in a queue. By then an `exec` in
  another thread could have given that id to a set-user-ID program. It now opens the memory first, and then checks that the
  thread is still waiting. This was found by reading.
- The first tests of an inline `wait4` and `execve` passed with no fix: the observer was slower than the agent. Now the
  node is cut off for a moment.
