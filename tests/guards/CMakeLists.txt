keyspan_pytests(guards CORES 2 LONG stalls)
