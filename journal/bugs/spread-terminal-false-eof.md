# A spread worker got a false end of file from its terminal

**Found by** a model tester. In the background it got one in place of a stop, and after one Ctrl-D it got nothing else.

**Cause.** Any error or empty read was the end of the input.

**Fix.** Each read is held, and made on the real file.

**Test.** `test_a_terminal_stops_a_reader_in_the_background_and_ends_one_read_at_a_time` in `spread.pipes`.

**Cost.** A round trip for each read.

The fix is part of [a shared design](spread-imitated-its-files.md).
