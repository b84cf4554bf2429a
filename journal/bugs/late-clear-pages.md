# A late `clear-pages` could clear a later loss

**Found by** reading, while [a late `MADV_REMOVE`](late-remove-wipes-pages.md) was being fixed.

**Cause.** The command goes to every page shard, and outlives its process. One that waited behind a cut or a failover zeroed whatever was lost when it arrived, so a second crash's pages could read as zeros, with no SIGBUS.

**Fix.** A lost loan records the version of the map under which it was lost, as a lost shard did already. The command carries its node's version, and spares later losses. If its process still lives, it says so and exits with 1. `restore-pages` is the same command.

A shard that applies an expulsion late, or a node with an old map, errs towards sparing: the user runs the command again. Asking whether the process still lives, as `MADV_REMOVE` does, was rejected, since a command that still waits would then clear a loss that its user never saw.

**What is left.** A hardware error changes no map, so a page that one destroys while a recovery is on its way is recovered too. It is listed and logged with the others.

**Test.** `LateRecovery` in `unit.pages`, for both remedies.
