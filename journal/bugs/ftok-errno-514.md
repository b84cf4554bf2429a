# ftok failed with errno 514

Found by the model tester `clients`: 294 failures for 1,366 handled SIGHUPs. A signal that may end a process holds its calls back for
a moment, and the agent then answers "submit again". The System V calls knew that answer, and `ftok` passed it to the program.

The loop is now in `Exchange::run`, through which every request goes, so the count of resident pages in `/proc/sysvipc/shm` has it too.

The case `ftok` of `clients.signals` shows it. The fix costs nothing.
