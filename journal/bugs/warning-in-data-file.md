# A warning overwrote a daemon's data file

Found by the model tester `leads`. A daemon closed all its descriptors, and its output file became descriptor 2. A warning
of the shim's then replaced 41 of 1,000 records that `pwrite` had confirmed. The tracer and the agent wrote there just as blindly.

## Fix
Three processes must agree on whether descriptor 2 is standard error, so the fact is kept on the open file itself: `F_SETSIG`
with SIGIO, which is the default signal anyway. It is set by `keyspan run`, by `dup2`, `dup3` and `freopen` onto descriptor 2, and by
the tracer when a program starts with another file there than its parent has. Only a marked file gets a message. The shim sends the
others to the agent's log, which takes one a second.

`clients.descriptors` shows it, for the shim and the agent, in dynamic and static programs.

## Cost
Five system calls in the tracer for each program that starts. Without a standard error, the tracer's are dropped.

## Wrong guesses
- The file's type and flags cannot tell: `fopen("data", "w")` and `2>log` look the same.
- Marking whatever a program starts with marks the daemon's data file as soon as the daemon runs a helper.
- Sending `dup2` through the seccomp filter would cover every libc, but a signal would then give a shell's `dup2` EINTR.

## Under a subreaper, and across a daemon's own exec
The tracer still guessed: a file that a new program had and its parent lacked counted as chosen. A subreaper is the wrong parent. We then found that no
subreaper is needed: a daemon that opened its data file and started its next stage with `exec` lost records too.

Now the process that has the file judges it before it starts any program. The shim does that in `exec`, `posix_spawn`, `system` and `popen`, and the tracer at a traced
program's `vfork` and `exec`. Only a file action of `posix_spawn` can bring a file that nobody has judged. `dup(1)`, `login_tty` and `forkpty` had relied on
the guess, and now count as choices.

The way `exec` of `clients.descriptors` and `test_nor_after_a_subreaper_has_adopted_the_orphan` failed before, for dynamic and static programs.

It costs one to three system calls for each start. `close(2)`, `open` and `exec` is how some programs choose a log, and cannot be told from the daemon. Their
messages now go to the agent's log.
