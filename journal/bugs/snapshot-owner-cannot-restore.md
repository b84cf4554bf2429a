# An owner cannot restore a snapshot that has a guest's object

**Found by** us. **Open.**

**Cause.** A restore makes objects with the creator, mode and contents that the files say, and the owner can write those files.

**Why there is no fix.** The manual promises that a snapshot gives a user nothing that their own calls could not make, and no call of the owner's makes an object that another user created. Each way breaks that, or the restore:

| Option | Fault |
|---|---|
| Trust the owner. | They choose their guests, so they could make a segment that says root made it, with any contents. |
| Seal the snapshot with the cluster's key. | That stops forgery, but not replay. The owner could bring back a message that the guest has since received, or roll back a segment that they may only read. |
| Give the object to the owner, or leave it out. | The job then finds other rights, or no object. |
| Refuse the snapshot. | Root could have restored it. |

**Test.** `test_an_owner_can_restore_the_snapshot_that_they_could_take` is expected to fail.
