# SIGTSTP stopped a spread worker in an orphaned group for good

**Found by** a model tester.

**Cause.** The worker's group on its host has the runner as a parent, and so is never orphaned.

**Fix.** The stand-in copies the stop. If its kernel drops that, it sends the worker SIGCONT.

**Test.** The job `an_orphaned_group_is_not_left_stopped` in `spread.order`.

**Cost.** The worker stops for a round trip, and gets a SIGCONT that Linux would not send.
