# A long table of mounts stalled the agent

A model tester found this in 0.6.0.

**How it showed.** One exec under `--spread`, in a user namespace with 64 very long mount points, got the node suspected.

**Cause.** The table was read before the container was refused.

**Fix.** The confinement is checked first.

**Test.** `test_the_mounts_of_a_container_are_not_read` in tests/spread/test_placing.py.

**Cost, and what is left.** A table that root made is still read on the loop.
