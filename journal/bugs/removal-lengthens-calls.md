# After EIDRM, a signalled call took a much later message

Found by a model tester. The call lived for seconds, not 5 ms.

**Cause.** Each slow answer doubled the life of the next call.

**Fix.** Errors are not timed, and a call counts for no more than its own life.

**Test.** `LateAnswers.CallsThatWereHeldUpTogetherDoNotLengthenTheNextOnesLife`.

**Cost.** Not measured.
