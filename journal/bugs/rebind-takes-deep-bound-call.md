# The shim took a deeply bound plug-in's call from its own library

**Found by** the model tester `b5-clients`, in [our own fix](unversioned-access-misses.md). It was never released.

**How it showed.** A library's constructor opened a plug-in with `RTLD_DEEPBIND`. The plug-in's call to its dependency's `send` gave -1 where Linux gave 42, with no IPC at all.

**Cause.** At start the shim overwrote each such call's slot, whatever it held. That assumes the global order of search for every loaded object.

**Fix.** Only a slot that is already bound to libc is rebound. The loader fills the others, from libc's table, which points at the wrappers.

**Test.** `test_a_deeply_bound_plugin_that_a_constructor_opens_keeps_its_own_send`. **Cost.** None.
