# Programs that bring their own libc

## Problem
The shim is preloaded into every program, and named symbols up to `GLIBC_2.35`. So a program with an older glibc, in its
own folder or in a container, did not start.

## Options
| Option | Verdict |
|---|---|
| Refuse the shim there, and trace the program | Right, and what happens with musl. But it stops at every call. |
| A shim for each glibc, chosen at `exec` | The environment is written before anyone knows which loader will run. Not built. |
| Old symbol versions, with `libdl` and `libpthread` as dependencies | A program's `RUNPATH` does not serve the shim's dependencies, so an old loader would find the machine's new libraries. A bundle need not have them at all. Not built. |
| **Need only what 2.12's `libc.so.6` has** | Chosen. |

That rules out `dlsym`. The shim finds the next definition of a name itself, from `dl_iterate_phdr` and the hash tables,
which it already read to redirect libc. The few newer functions that it calls have hidden definitions of its own, so
the rest of its code is written as before. A test reads the shim's symbol versions, and needs no old libc.

## What else an old glibc needed
- Before 2.33 there is no `stat` to pass a call on to. The shim asks the kernel.
- Before 2.34, `libpthread` and `librt` make futex and `clone` calls inline, as libc does, so the tracer counts them as libc.
- `libpthread` has its own `pthread_mutex_init`, and libc a forwarder. With only libc's table redirected, a robust mutex
  made through `dlsym` got past the refusal. The conformance suite, built against the old libcs, found it.
- Before 2.32 nothing says that a process has one thread, so the shim assumes several.
- 2.12's libc has no `clock_gettime`. Without `librt`, a polling thread reads the clock by a system call.

Wrong leads: several cases failed for want of a `libgcc_s` that the old libc could load, and a position-independent
program crashed when 2.17's loader was run by name. Both fail in the same way without Keyspan.

## Apptainer
It needed nothing more. Binding `/run/keyspan` brings the shim and the agent's sockets, and the agent already translates
an unprivileged container's user ids. The tests run it as an ordinary user, from a folder. Image files and the
set-user-ID installation were not tried.
