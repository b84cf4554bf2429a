# A static program still took a signal's relay for its sender

`test_a_process_that_sends_signals_here_still_looks_like_itself` failed once on a busy machine. Beside a loop of mounts, 91 of 6,000 looks showed the relay or no process.

**Cause.** The tracer asks with `RESOLVE_CACHED` whether a path goes through `/proc`. That gives EAGAIN while any mount on the machine changes, and the tracer took it for no.

**Fix.** It takes it for perhaps, and the shim decides.

**Test.** `test_a_sender_looks_like_itself_while_something_is_mounted`.

**Cost.** A static program pays a visit of the shim for a name of digits in a folder that the cache cannot vouch for, as on a network file system.
