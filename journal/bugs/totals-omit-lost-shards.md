# `SEM_INFO` and its like gave too low a count while a shard was lost

**Found by** a model tester, with [the same fault in `space list`](space-list-in-loss.md). After two crashes, `ipcs -us` showed 175 of 200 sets.

**Cause.** A lost shard gives no tally, and the caller added up the rest.

**Fix.** `SEM_INFO`, `MSG_INFO` and `SHM_INFO` give EIO unless every object shard has answered, as other calls that need a lost shard do.
`IPC_INFO` still answers. It has no totals, and its highest index leads to every object that is left.

**Test.** `test_the_totals_give_eio_and_the_limits_still_answer` in `known.sites`. Without the fix all three calls succeeded.

**Cost.** Until `keyspan recover accept-loss`, `ipcrm --all` fails too. It and `ipcs -u` say "kernel not configured" for any error. `ipcs`, `ipcs -l` and `ipcrm` with an id work as before.

**The message.** `ipcs -u` gave that wrong reason with status 0 and nothing on standard error, and the new test no longer ran it. The shim now says why whenever one of the three calls gives EIO. `test_the_totals_of_ipcs_say_that_they_are_not_whole` asks for that line.

**Page shards.** By the code, `SHM_INFO` still answers if only page shards are lost. Its counts of segments and pages are then whole, and `shm_rss` leaves out the lost pages, which are in no memory. That state was not staged. After `accept-loss`, `ipcs -um` showed 11,008 resident pages of 16,384.
