# A sandboxed program died at its first `sigaction`

**Found by** the model tester `b6-shim`, in [our own fix](first-inline-call-eintr.md). Its seccomp filter allowed `rt_sigaction` only for its own signal. It was never released.

**Cause.** The shim's question to the tracer is an `rt_sigaction` with impossible arguments. We had assumed that a filter which allows the call allows any arguments.

**Fix.** A program that may have a filter of its own is not inspected.

**Test.** `test_a_filter_may_allow_handlers_for_one_signal_alone`.

**Cost.** Such a program's first inline call can give EINTR, as before. By reading, the same filter still kills a program whose POSIX timer fires during a call, since that asks a question too.
