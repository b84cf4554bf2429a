# A refused `SHM_REMAP` unmapped what was there

Found by the model tester `t-clients`. With 8,192 attachments, a `shmat` that replaced one gave ENOMEM, and the next access SIGSEGV.

**Cause.** The pager checked its limit after the program had mapped over the old memory, and still counted the replaced attachment.

**Fix.** It checks before anything is mapped, and lets an attachment replace another. Counting correctly but late would still have destroyed private memory.

**Test.** `test_a_remap_at_the_limit_of_attachments_loses_nothing`.

**Cost.** Threads that attach at once can pass the limit by one each, within the room that is kept for splits.
