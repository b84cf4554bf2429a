# A resumed `sendfile` died of SIGPIPE after a TCP reset

**Found by** one failure of `test_a_sendfile_that_goes_on_gives_its_count_after_a_reset` in a full run.

**Cause.** If the resumed call had moved any bytes before the reset, it returned their count and dropped the error, as Linux's `sendfile` does. The warden then saw no error on the socket, and made another call, which raised SIGPIPE.
In the test that took an acknowledgement at just the right time.

**Fix.** A send ends with its count once its socket has hung up, with an error or without.

**Test.** The same one, with a case in which the peer first reads 300,000 bytes. That failed every time before. **Cost.** None.
