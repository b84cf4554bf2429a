# Beside many read-only attachments, recalls starved the save of a page

**Found by** the model tester `b5-core`. It was never released. With 600 `SHM_RDONLY` attachers on a node, and other pages of the same extent in demand, a `semop` hung for as long as that demand lasted, and a crash lost a page 3 s after its only write.

**Cause.** A page leaves only after [a look for private copies](read-only-readers-expel.md). An extent had one look at a time and refused all requests meanwhile, and a recall always began the next before the save could.

**Fix.** Each page waits for its own look, so a request is served within two rounds, whatever else is asked.

**Test.** `test_recalls_of_its_neighbours_do_not_starve_the_save_of_a_page_with_many_readers` in `memory.private_copies`. The rivals' pauses must be longer than a round, or they fall into step and leave gaps.

**Cost.** None. The tester's longest `semop` now takes 0.1 s. A save still waits for those rounds, which grow with the readers.
