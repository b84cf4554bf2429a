# Blocked TCP lost large messages

Found by a model tester. Eight sleepers each took a message whose text never reached them.

**Cause.** The offer and claim passed by UDP, and the text followed by TCP.

**Fix.** [The offer carries the text](deaf-node-loses-messages.md).

**Test.** The scenario `unreachable-receivers-take-nothing`.

**Cost.** Calls that depend on that message wait for the expulsion.
