# A saving shutdown left out a new space

A model tester found this in 0.6.0. A job that began during the command lost its confirmed message.

- **Cause:** Spaces could be made after the last listing.
- **Fix:** A saving shutdown first freezes the directory of spaces.
- **Test:** `Snapshots.AFrozenDirectoryChangesOnlyAfterAThawOrAnExpulsion`.
- **Cost:** Commands that make, change or remove a space wait meanwhile.
