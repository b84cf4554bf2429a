# Restarting every machine at once lost some shards and kept the rest

Found by the model tester `ops`. The fix of [two-drains-hang](two-drains-hang.md) caused it, before any release. Of six stops,
the council accepted four and refused two. Those two ended at once with 261 shards, and the cluster was neither kept nor started
afresh.

**Cause.** A refusal failed the unit's `ExecStop` at once, and the stop went ahead. An agent that was not draining never waited
for its shards.

**Fix.** `drain --shards-only` keeps asking until nothing has moved for 30 s. The accepted nodes leave and return meanwhile, and
take the others' shards, so a restart of all is a rolling one. An agent that gets SIGTERM also finishes any repair of which it has
the only copy. It ends regardless, with status 1, if its killed programs do not end for 30 s.

**Test.** `test_a_restart_of_every_node_at_once_loses_nothing` and
`test_an_agent_that_is_signalled_first_finishes_copying_what_only_it_has` in tests/cli/test_leaving.py.

**Cost.** When a whole cluster is stopped, its last machines take 30 s, as in 0.4.0.
