# A test of mounts failed when another test ended

`test_mounts_do_not_leak_where_they_are_shared` failed in about one full run in two. It makes a mount namespace, and compares its
table before and after `keyspan run`.

**Cause.** A new namespace starts with a copy of every mount, such as the `keyspan-shm` of each node of other tests' clusters. When
a folder is removed, Linux detaches what is mounted on it in all namespaces. So a cluster that ended at that moment took lines out
of the table. Nothing leaked.

**Fix.** The test first unmounts its own copies of other tests' mounts, and then compares the whole table as before. It now also
shows the difference.
