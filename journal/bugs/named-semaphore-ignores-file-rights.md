# A named semaphore had a segment's rights, not a file's

**Found by** reading the code.

**How it showed.** `setfsuid`, `CAP_DAC_OVERRIDE` and `CAP_FOWNER` had no effect on `sem_open` and `sem_unlink`, while `CAP_IPC_OWNER` had.

**Cause.** A named semaphore is kept in a segment, and its home applied System V's rules.

**Fix.** Calls carry those credentials, and the home goes by them for such a segment (`for_files`). The stamp by which the agent notices new credentials now includes the `fsuid`.

**Test.** `a_named_semaphore_has_a_files_rights` in `clients.odd_moments`.

**Cost.** None.
