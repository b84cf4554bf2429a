# Machines got different keys for a very long path

**Found by** us, as the rest of [an earlier fix](deep-folder-ftok-fails.md).

**Cause.** The kernel tells no path of over 4,096 bytes, so the inode stood in for it.

**Fix.** The shim climbs to the nearest folder that the kernel can name, and finds each deeper one's name by listing its parent. It hashes the names as they come, so it needs no more room.

**Test.** `test_each_very_long_path_has_one_key_on_all_machines` in `clients.key_paths`.

**Cost.** Such an `ftok` needs four free descriptors, and time for the square of those folders' number.

**What is left** is `long-path-keys-differ`. Linux tells nobody the name of a folder that deep if they may not read its parent. Without `/proc` the climb would have to list every folder up to the root, which was not built.
