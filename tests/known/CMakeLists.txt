client(known-crowd crowd.c)
client(listeners listeners.c)
client(raw-handler raw_handler.c)
client(spin-taker spin_taker.c)
client(timed-receiver timed_receiver.c)

keyspan_pytests(known CORES 2)
