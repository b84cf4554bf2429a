# keyspan run changed its caller's effective ids

Found in a model's reading of the code. A caller with real uid 0 and a lowered effective uid got full root back, and a differing effective gid was dropped:
`keyspan-enter` gave up root by setting every id to the real one.

It now leaves the groups alone, and is told the effective user, which a set-user-ID exec loses. Only root is believed. Anybody else whose two users
differ is refused with a message, since nothing that such a caller could pass would prove the claim.

`test_effective_ids_are_kept` and the test after it, in `cli.run`, show it. The fix costs nothing.
