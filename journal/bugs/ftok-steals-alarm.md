# A thread in `ftok` takes the first thread's alarm

A model tester found this wider form of [`attach-steals-mains-signal`](worker-steals-mains-signal.md). It is open, and 0.6.0 has it too.

**How it shows.** Beside a sibling that kept calling `ftok`, the first thread's `msgrcv` slept through 25 alarms of 52. On Linux it missed none of 650.

**Cause, by reading.** `ftok` blocks signals, and takes a pending one as it unblocks them. That row's test covers only `shmat` and its kin.
