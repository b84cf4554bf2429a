# A spread worker with a shared log got EINTR from its own data file

**Found by** a model tester, which ran a worker under a timer of 0.3 ms whose handler had no `SA_RESTART`. Of 5,000 calls of `pwrite` on a file that the worker had opened itself, 119 failed. None does on the bare kernel, and none did before [`pread` and `pwrite` were forwarded](spread-locks-and-copies.md).

**Cause.** The filter holds the calls that name an offset on descriptors 0, 1 and 2, since a forwarded file may be copied there. It cannot see that one of them is the worker's own file, as in `worker <shot >image 2>>log`. A handler ends a wait in the filter, and only a tracer can restart the call. Such a handler made a process traced only if it had a forwarded pipe, as the workers of nearly all tests do.

**Fix.** A forwarded regular file now has the same effect. That also ends the EINTR on the forwarded file itself, which the manual had allowed.

| Option | Verdict |
|---|---|
| Leave out the standard descriptors that start as the worker's own files. | Not built. A later `dup2(2, 1)` would lose its seeks, and a closed number can be given to a data file. |
| Describe it in the manual. | Programs do not expect EINTR from a disk, and one that ignores a failed `lseek` writes to the wrong place. |
| **Trace the process.** | Chosen. It costs such a process remote execution and debuggers, as a forwarded pipe does. We did not measure that. |

**Test.** `test_a_handler_interrupts_no_call_at_an_offset` in `spread.streams`.
