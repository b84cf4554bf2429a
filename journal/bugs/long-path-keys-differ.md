# Machines got different keys for a very long path

**Found by** us, as the rest of [an earlier fix](deep-folder-ftok-fails.md).

**Cause.** The kernel tells no path of over 4,096 bytes, so the inode stood in for it.

**Fix.** The shim climbs to the nearest folder that the kernel can name, and finds each deeper one's name by listing its parent. It hashes the names as they come, so it needs no more room.

**Test.** `test_each_very_long_path_has_one_key_on_all_machines` in `clients.key_paths`.

**Cost.** Such an `ftok` needs four free descriptors, and time for the square of those folders' number.

## The rest is refused

Linux tells nobody the name of a folder that deep if they may not read its parent. Without `/proc` the climb would have to list every folder up to the root. Those cases gave each machine its own key, with a warning, and now give ENAMETOOLONG and a message.
So does a cluster with no room to remember another path, with ENOSPC, which takes about a million paths. A get with the resulting key -1 [ends the program](key-file-only-on-master.md#the-key--1-is-refused).

Refusing every long path would have saved the climb's 130 lines, but would have failed programs that get the right key today. The test is `test_a_very_long_path_that_cannot_be_read_gives_no_key`.
