# A spread worker that used EPOLLET missed its second request

**Found by** a model tester, with a master that sent one request of 8 bytes at a time.

**Cause.** A read that got all that it asked for left the local pipe marked as readable. If the next request came before the next poll, the mark never changed, so there was no edge.

**Fix.** Every read clears the mark, and the stand-in sets it again if bytes are there. A look at the pipe after the read would not do, since a write can come between the two.

**Test.** `test_each_request_that_fills_an_emptied_pipe_is_an_edge` in `spread.pipes` got one answer of 60 without the fix.

**Cost.** Two more small messages for each read that leaves bytes in the pipe.
