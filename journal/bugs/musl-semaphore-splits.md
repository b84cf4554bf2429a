# musl programs on three nodes each took one named semaphore

Found by the model tester `t-clients`. [The earlier fix](named-semaphore-splits.md) was said to cover musl, but had no test with it.

It watched `/dev/shm/sem.NAME`, which is glibc's path. musl uses `/dev/shm/NAME`, as for `shm_open`. A link from musl's draft, `/dev/shm/tmp-N`,
now claims the path in the cluster, and the file's unlink drops the claim. As on Linux, glibc's semaphore of that name is another one.

`test_a_musl_program_makes_no_second_semaphore` in `clients.named_semaphores` failed before.

## Cost
A dynamic program without the shim visits it for each link, unlink and `shm_open` in `/dev/shm`. Unlinking a missing file there asks the cluster.
