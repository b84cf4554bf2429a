# Entering a node

## The problem

`keyspan run` has to put a program into a pid namespace, an IPC namespace and a cgroup, under a seccomp filter.
That takes root. It must still behave like starting the program directly, for any user, under a batch system or in
a terminal.

## Who forks the program

| Option | Verdict |
|---|---|
| the agent, on request | no setuid program, but the child has the agent's cgroup, limits, session and security label, and each would have to be copied by hand |
| a user namespace | no privilege at all, but setuid programs stop working and other users' files look unowned |
| **a small setuid step in the caller's own process** | everything is inherited because nothing is moved; chosen |

The step is `keyspan-enter`. It opens the node's directory with the caller's rights, believes it only if root
alone can write there, and takes the namespaces and the shim's path from the agent, never from the caller. It
installs the filter while still root, which avoids no_new_privs, so setuid programs keep working.

A setuid exec is not neutral. The loader drops LD_LIBRARY_PATH and TMPDIR, and the kernel cuts the stack limit to
8 MB, which old Fortran programs do not survive. So `keyspan run` prefixes each variable and passes the limit as an
argument, and both are restored after root is given up.

## Smaller choices

- **The program is born in its cgroup** (CLONE_INTO_CGROUP). Moving it there afterwards would leave a moment in
  which a freeze misses it, and takes a lock of the whole machine.
- **One mount namespace for each run**, not for each node, so the program keeps its caller's directory and mounts.
- **LD_PRELOAD, not /etc/ld.so.preload.** The file would also reach setuid programs, but it has to exist on the
  machine before anything can be mounted on it. The shim restores the variable across exec.
- **The program's arguments bypass the option parser**, which treats words such as `[a,b]` as lists.
- **Stops are copied only when the runner was asked to stop too.** If it copied a SIGSTOP aimed at the program
  alone, the SIGCONT would also go to the program alone, and the runner would sleep for ever.
- **An end that cannot be committed is not a success.** If the node is expelled first, the program's last writes
  may be lost, so status 0 becomes 125, with a line that says why.

## Measured

`keyspan run -- /bin/true` against a lone warden took 15 ms at the median of 200, where `/bin/true` alone took 4 ms
(32 cores, load average near 39).

## What remains

A process cannot move itself into a pid namespace, so the runner stays outside as the program's parent.

- The kernel gives the program 0 for getppid() and getpgrp(). The shim replaces both.
- A signal for the whole process group came twice, until the witness in [tracing-static-programs.md](tracing-static-programs.md).
- SIGSTOP sent to the runner alone does not reach the program.
- The runner holds the program's pipes until its end is committed, so a program that closes its output early gives
  its reader no end of file until then.
