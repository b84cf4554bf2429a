# A status call that met a cut stopped every creation and removal

**Found by** the model testers `t3-core` and `b3-calls`, who called it `info-holds-creations-through-cut`. A minority was cut off while `MSG_INFO` held its space's creations, and those on healthy shards waited for the heal too. It came with [our own fix](torn-info.md).

**Cause.** The hold ended only when every shard had answered two surveys, or when the counting node was suspected.

**Fix.** The counter drops a hold after a second, and that try fails. The next holds nothing until every shard has answered again. Each drop doubles the call's patience, so a slow cluster still gets its answer. A drop waits behind listings as the hold's beginning does, so it cannot overtake it.

**Test.** `Registry.CreationsPassACountThatWaitsForAShardThatIsCutOff`.

**Cost.** A status call whose two surveys take more than a second makes more tries.
