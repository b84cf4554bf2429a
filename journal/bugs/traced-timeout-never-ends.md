# A traced program's time-outs started again at each ignored signal

Found by the model tester `user`. A static program's 1 s `epoll_wait`, `sigtimedwait` or `recv` took 7 s while children kept ending. An ignored
signal wakes a traced thread, and the tracer hid the EINTR by starting the call again, with its whole time-out.

The tracer now notes when such a call starts, and follows a restarted one to its end. At the deadline it interrupts the call and gives the result of a
time-out. Shortening the argument instead would not work for a socket, whose time-out is an option.

`test_a_traced_wait_ends_as_on_linux` in `clients.signals` shows it.

## Cost, and what is left
`epoll_wait`, `sigtimedwait` and `io_getevents` go through the filter in static programs. One that sets a socket's time-out stops at every call from then on.
Where the start was not seen, as with an inherited socket, the time-out counts from the first interruption. A freeze still starts an untraced
program's time-out again, once: nobody knows when that call began.
