# An agent that had never joined ignored SIGTERM for 31 s

A model tester found this. It came with [the lone member's roll call](lone-member-drops-copies.md), and was never released.

- **Cause:** An agent stayed to hand over whenever another ran, even if it had nothing to hand over.
- **Fix:** Only a member or a voter stays for the others' sake. A voter counts since it can have its seat before it is admitted, so one that waits in a recovery still takes 30 s.
- **Test:** `test_agents_that_never_joined_stop_at_once_and_a_member_says_why_one_cannot_take_over`.
- **Cost:** None.
