# A private run was unsaved after `shmdt` and a later `msgsnd`

**Found by** the model tester `pages`.

**How it showed.** A process rewrote 128 MB six times, detached and sent a message. A crash after both calls had returned lost about nine tenths of it.

**Cause.** A detach noted what later releases must wait for, and only then queued the private runs for saving.

**Fix.** The default has no private runs, and [`shmdt` is a release](run-returns-unsaved.md). Without strict saves, the private runs of a process that leaves a segment join what every release on the node waits for,
and `shmdt` waits for them too.

**Test.** `WithoutStrictSaves.APrivateRunIsSavedBeforeAnyReleaseAfterItsWritersDetach`.

**Cost.** Those calls take as long as the save.
