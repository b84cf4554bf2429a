# `keyspan run` needed one descriptor more than in 0.4.0

Found by the model tester `t-clients`, under a low `ulimit -n`. The new process held all of its supervisor's descriptors while it made its mounts, and those had grown.
It now closes three first, at no cost.

Test: `test_a_low_limit_on_descriptors`, with the 15 that 0.4.0 needed.
