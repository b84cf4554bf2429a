# A freeze ended a wait for several events or messages early

Found by the model tester `t-clients`. It is the rest of [freeze-cuts-write](freeze-cuts-write.md): `io_getevents` and `recvmmsg` returned one of two after a freeze, or
after a traced program's ignored signal.

**Fix.** `io_getevents` without a time-out now goes on, as a transfer does, and at the same cost. `test_a_wait_for_a_batch_goes_on_through_a_freeze` shows it.

## Still open: freeze-cuts-batches

`io_getevents` with a time-out returns what it has, as if that had come early. Its start is unknown, and ignored signals would renew it for ever.

`recvmmsg` was not attempted. A second call [takes the socket's error](resumed-transfer-eats-error.md), and Linux stores the interruption itself as such an error, so
looking at the socket first cannot tell the two apart. Its case of the test is expected to fail.
