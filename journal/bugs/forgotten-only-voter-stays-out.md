# Forgetting the only listed machine left it out of service

**Found by** the council's chaos test, at seed 98, once new packets had changed its draws.

**Cause.** A forgotten node is expelled, and leaves the map when its seat has passed on. With one listed machine the seat cannot pass, so the node neither left nor was admitted again.

**Fix.** Such a leader ignores the request to forget itself. It is evidently not dead.

**Test.** `TheOnlyListedMachineServesOnThoughItIsToldToForgetItself`, which fails for all ten seeds without the fix.
