# Repeated SIGCONTs starved a spread worker's writes

**Found by** a model tester, in [the fix for stopped workers](spread-stopped-worker-takes-input.md). No release has it.

**Cause.** The stand-in turned a call back after every SIGCONT, however often it had done so already.

**Fix.** A call that has come back is turned back again only if the agent has woken the stand-in, or a signal has come that neither stops nor continues.

**Test.** Without the fix, `test_repeated_sigconts_starve_no_write` in `spread.order` made no write through 1,000 signals. With it, a write takes between three and four.

**Cost.** A call can again be made for a killed thread, if a second stop catches it within a round trip and a program's own SIGCONT follows the SIGKILL at once.
