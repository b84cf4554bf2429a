# A static first program's `getppid` turned to 0

Found by the model tester `b4-late`. Once a timer's handler had called `getppid` during a `read`, every call outside a handler gave 0, so `kill(getppid(), ...)` signalled the program's own group.

**Cause.** The tracer remembers whether a thread's parent is outside the node, and answers for the kernel if so. The handler's call also stopped at its exit, where the tracer took its own answer for the kernel's.

**Fix.** Only the first result is remembered, at no cost. `test_a_static_programs_handler_may_ask_for_its_parent` shows it.
