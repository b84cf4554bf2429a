# A guess at a write right stayed open for ever

**Found by** `unit.pages`, whose seed 134 began to fail when other fixes changed its timing.

**How it showed.** Without strict saves, an idle node said for ever that it had unsaved writes. It could be granted another node's pages at any later time, and a crash just then would have lost them.

**Cause.** A process with private runs asks *patiently* for the next step's pages: the shard answers when their readers let go, and recalls nothing. The request was withdrawn by a timer of the thread, which its next write cancelled,
or by its next release. A thread that wrote and then stopped did neither, and idle readers keep their copies.

**Fix.** Patient requests lapse a second after their extent was last asked for, whatever the thread does.

**Test.** `RandomPages.EveryAccessSeesTheOneTrueMemory`, unchanged.

**Cost.** A step that takes over a second may wait one round trip for its edge.

**Wrong guess.** That the new probes of [private runs](stuck-probe.md) outlasted the test's 3 s. The state was the same after ten minutes.
