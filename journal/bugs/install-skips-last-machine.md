# The install loop skipped its last machine

**Found by** a model tester. If the file `machines` had no last line break, the loop in [the install steps](../../docs/install.md#install) left out its last machine and said nothing.

**Cause.** `read` fails at such a line.

**Fix.** The file passes through `tr` and `grep`, which end that line, and drop carriage returns, blank lines and comments. Words after the rack are ignored.

**Test.** tests/manual/test_install_loop.py runs the page's own loop on six forms of the file.
