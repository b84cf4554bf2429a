# `exec` in a threaded program hung its agent for ever

The fix below has been replaced: [a seize now gives up](../decisions/threads-and-variables-at-hot-pages.md), and worker threads run at hot pages again.

Found by the model tester `hot`.

## How it showed
Two threads updated a hot page while a third called `execve`. The agent blocked in `PTRACE_SEIZE`, its node was expelled and never came back, and every program there hung.

## Cause
`exec` holds the process's `cred_guard_mutex` while it waits for the other threads to die. One of them was held by the agent, which alone could let it go. The agent was waiting for that mutex, to seize the next.

## Fix
Only a thread that has its memory to itself runs at a hot page. Others fetch the page. No process that the agent seizes can then be waiting for a thread that it holds. The check for other writers of a thread's private data went too.

A timer cannot cut the seize short, because the kernel restarts it. Seizing on another thread would work, but every later `ptrace` call must then be made there, and [ignored signals](ignored-signal.md) would still disturb the other threads.

## Test and cost
`test_worker_threads_run_at_the_page[execs]` in `memory.pinned`. A program with several threads now moves a hot page, as it does with `pages.pin = false`.
