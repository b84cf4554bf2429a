# A worker ran the file that had replaced its program

**Found by** a model tester. One task ran twice, and one never.

**Cause.** The path was executed again. After [the first repair](spread-was-another-process.md), a worker that stayed could still be replaced between its stand-in's last look and its `exec`.

**Fix.** On another node, the runner compares the file after the `exec`. On its own, the tracer now does: it keeps the stand-in's descriptor of the executed file, and has a worker that starts as another file execute that one, before any of its code runs.

**Test.** `test_a_worker_that_stays_runs_its_own_file_while_another_keeps_taking_its_path` in `spread.placing`.

**Cost.** A question to the tracer for each worker that stays. A worker that is put right has `/dev/fd/N` as its `AT_EXECFN`. By reading, it is not put right if its user may not read it, or if the new file is a script, is set-user-ID, or has no 64-bit libc.

**Wrong guess.** In the first version the tracer opened the file itself. It is root, so that would have let a user read a program that they may only execute.
