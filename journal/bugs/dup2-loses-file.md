# dup2 beside another thread's call lost the descriptor

Found by the model tester `leads`. One thread put a file under a free number with `dup2`, just as the shim had a socket there for
another thread. The shim then closed the program's file, or ended the process because "the agent hung up".

`dup2` and `dup3` now wait until the shim has no descriptor open, and the shim opens none during them. A target that is open and not close-on-exec is
the program's own, and needs no wait. Static programs stop at these calls.

Two other ways were rejected. Moving the socket to a high number leaves a moment at the low one. A helper thread with a table of its own would use
up a pid at nearly every call.

`test_dup2_beside_other_threads_calls` in `clients.descriptors` shows it. The cost is that such a `dup2` waits for another thread's `shmat`, however
long that takes. `open` can still get a higher number than it would on Linux, and `closefrom` does not wait.
