# A child that a handler forked during a call could crash

**Found by** reading the code.

**How it showed.** The child got SIGSEGV when the handler returned.

**Cause.** The interrupted call went on with the address of its slot, which a child does not inherit.

**Fix.** The child gets a closed slot of its own at that address, and a new slot takes the place of the old.

**Test.** `a_handler_forks_at_each_instruction_of_a_call` in `clients.odd_moments`.

**Cost.** Four more system calls for each `fork` by a thread that has made a call.
