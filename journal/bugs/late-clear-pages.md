# A late `clear-pages` could clear a later loss

**Found by** reading, while [a late `MADV_REMOVE`](late-remove-wipes-pages.md) was being fixed.

**Cause.** The command goes to every page shard, and outlives its process. One that waited behind a cut or a failover zeroed whatever was lost when it arrived, so a second crash's pages could read as zeros, with no SIGBUS.

**Fix.** A lost loan records the version of the map under which it was lost, as a lost shard did already. The command carries its node's version, and spares later losses. If its process still lives, it says so and exits with 1. `restore-pages` is the same command.

A shard that applies an expulsion late, or a node with an old map, errs towards sparing: the user runs the command again. Asking whether the process still lives, as `MADV_REMOVE` does, was rejected, since a command that still waits would then clear a loss that its user never saw.

**Hardware errors** change no map, so at first a page that one destroyed meanwhile was recovered too. Such a loss now records its shard's time. The first round spares it and brings back the shard's clock. The node subtracts the time since the command began, and a second round recovers what is older.
That costs one more round trip when pages were spared. It rests on the shard's wall clock, so a jump forward between the loss and the first round can still make the loss look older than the command.

**Tests.** `LateRecovery`, for both remedies, and `ARecoverySparesOneThatIsLostWhileItIsOnItsWay`, in `unit.pages`.
