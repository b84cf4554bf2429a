# An agent never looked up a `council` name again

**Found by** a model tester, in the fix of [dead-council-name-blocks-start](dead-council-name-blocks-start.md). An agent that started while the name service lacked some
names did not find those machines when the names came back. It failed after 20 s, or went on taking them for ordinary nodes.

**Cause.** The names were resolved once, at the start.

**Fix.** A thread looks up the missing ones again, at pauses that grow to 8 s, and the loop only collects its result. An address that would have been refused at the start is ignored.
The agent then knows what its peers knew all along, so quorums are as safe as before. A name that has an address keeps it: a new one is a change of the `council` setting.

**Test.** `test_an_agent_finds_council_machines_whose_names_come_back` in tests/cli/test_leaving.py.

**Cost.** One lookup every 8 s for each name that stays missing.
