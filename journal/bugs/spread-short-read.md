# A spread worker got a part of a record

**Found by** a model tester. `producer | worker` stopped after 40 records of 20,000, with status 0.

**Cause.** Input was read ahead in pieces.

**Fix.** Each read is held, and made on the real file.

**Test.** `test_a_read_gets_whole_records` in `spread.pipes`.

**Cost.** A round trip for each read.

The fix is part of [a shared design](spread-imitated-its-files.md).
