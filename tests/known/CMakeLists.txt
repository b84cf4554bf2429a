client(known-crowd crowd.c)
client(listeners listeners.c)
client(raw-handler raw_handler.c)
client(spin-taker spin_taker.c)

keyspan_pytests(known CORES 2)
