# `shmat` was judged by the first thread's capabilities

Found by the model tester `b3-cluster`. A thread that had dropped its capabilities could attach another user's segment, and one that kept them could not once the first had dropped its own. 0.4.0 has it too.

**Cause.** A request to the pager named no thread. [The earlier fix](dropped-rights-stay.md) looked for another thread only if the user or groups differed.

**Fix.** The request names its thread. That one is judged, if it lives and is the connected process's. `test_shmat_goes_by_its_own_threads_capabilities` shows it.

**Cost.** One more read of `/proc` for another thread's `shmat`.
