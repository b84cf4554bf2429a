# SIGTSTP and then SIGCONT left a sleeper stopped

**This fix is deleted.** It is not needed with [held calls](../decisions/held-calls.md).

Found by the model tester `clients`, in 10 of 282 rounds. The shim took SIGTSTP with `sigtimedwait`, told the agent, and sent it to itself again. A
SIGCONT in between found no stop to cancel.

No check before sending it again can close that window. So the shim no longer takes SIGTSTP, SIGTTIN or SIGTTOU when they have their default
action: they are unblocked while it sleeps, and act as SIGSTOP does.

The case `continue` of `clients.signals` shows it. It costs four system calls for each sleep. A handler that another thread installs for one of
them runs inside the call, if its signal comes within the next second.
