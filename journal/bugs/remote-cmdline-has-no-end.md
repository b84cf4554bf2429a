# Seeking the end of another node's `cmdline` gave EINVAL

Known since [the fix that caused it](tail-of-remote-proc-torn.md), which refused such a seek in every copy. On Linux `cmdline` and the folder itself end at 0.

**Fix.** Those two seek from 0, at no further cost. `test_a_seek_from_the_end_is_as_on_the_home_node` compares each entry with its own node's.
