# 1,000 machines

## The questions, written before the run

One machine of 32 cores is full with [400 nodes](before-1000-machines.md), and the simulator only guesses what it costs to open a million paths. No storm has ever finished on 1,000 real machines. A smaller cluster cannot answer these, since the paths grow with the square of its size.

1. Do the storms of 6,000 processes finish, with default settings and with nothing but Keyspan to warm the paths? How long do they take?
2. Has each exclusive creation one winner?
3. Does a crash under load leave a clean history?

The same bundle is rehearsed on three machines first.
