client(listeners listeners.c)
client(timed-receiver timed_receiver.c)

keyspan_pytests(known CORES 2)
