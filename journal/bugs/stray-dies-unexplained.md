# A stray program was killed with no message

`test_a_program_moved_out_of_its_cgroup_is_killed_instead_of_frozen` showed this in a full run of the tests, and passed alone.

**Cause.** The warden counted its kills only after the whole search. The victim's `keyspan run` could ask for the reason before that. The search now goes over every thread of the machine, so the gap grows on a busy one.

**Fix.** Each kill is counted first.

**Cost.** None.
