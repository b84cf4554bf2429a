# `keyspan up` put a line before the user's settings

**Found by** a model tester.

**How it showed.** With a council of one and several nodes, a file with a byte-order mark was refused, an indented `copies` was "redefined", and errors named the wrong line.

**Cause.** Such a cluster needs `copies = 2`, and `up` wrote that above the file unless a line began with `copies`.

**Fix.** The file is copied as it is. The agents get the number by a hidden option, which the file overrides.

**Tests.** `test_a_council_of_one_takes_the_settings_as_they_were_written` and the next in `cli.local_cluster`.
