# A timer whose handler made a call starved a store

**Found by** a model tester.

**How it showed.** A store never ended if a timer ticked faster than its page came, and the handler made a System V call.

**Cause.** [An earlier fix](signal-cuts-proof.md) withdrew a waiting store's request at its thread's next call, in case the handler had jumped. A handler that returned then had to ask again from the start. 0.6.0 starved in a second way: the page came while the handler waited for another, and the handler's release saved it before the store could run.

**Fix.** The pager counts how often a thread comes back to a broken-off store with all its general registers unchanged (`BrokenStores`). The store's request and right outlast that many calls, which in the end is enough for any handler. The page is opened only once the thread is back, so no release takes it for written (`Fetcher::Resumed`).

**Test.** `memory.ticks`, and `AResumedStoreKeepsItsRightThroughAsManyReleasesAsItHasHadReturns` in `unit.pages`.

**Cost.** Such a store takes three tries or more. Other stores pay two look-ups in an empty table.

**Rejected.** Running the store at its shard works only for some instructions. Asking the prover whether the handlers return leaves interpreters starving. The same address alone does not show a return, since a program may jump out and then try again.

**What is left,** under [`jumped-store-risks-page`](jumped-store-risks-page.md). If a handler returns to a store several times and then jumps, that page stays at risk through as many calls, or for 200 ms.
