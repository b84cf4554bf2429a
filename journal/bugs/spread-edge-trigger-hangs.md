# A spread worker that used EPOLLET missed its second request

**Now.** [Every forwarded file is now a FUSE stream](../decisions/spread-streams.md). The stand-in passes on each edge of the real pipe, so this is fixed. The rest of this page is about 0.7.0.

**Found by** a model tester, with a master that sent one request of 8 bytes at a time.

**Cause.** A read that got all that it asked for left the local pipe marked as readable. If the next request came before the next poll, the mark never changed, so there was no edge.

**Fix.** The stand-in looks at the pipe after each full read. A write that comes before that look, or to a pipe that is not empty, still gives no edge, so the bug stays listed.

**What failed.** We first cleared the mark after every read. A second model tester found that a closed pipe then never showed as readable again: a loop of `poll` and `read` copied 4,096 bytes of 40,000. `test_a_closed_pipe_stays_readable_until_it_is_empty` guards that.

**Test.** `test_each_request_that_fills_an_emptied_pipe_is_an_edge` in `spread.pipes` got one answer of 60 without the fix.

**Cost.** One more system call in the stand-in for each full read.
