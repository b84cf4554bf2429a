# SIGTERM did not end a static program that waited outside a System V call

Found by the model tester `clients2`. During a partition, a static program in `waitpid` outlived SIGTERM until the heal. The tracer blocks all signals for a
visit to the shim, and only System V calls were told the program's own mask. So `wait`, `kill`, `stat` and `ftok` took no signal at all.

Every other visit now starts by unblocking the signals that have no handler. That replaces the same step in `shmat` and its kin.

`test_a_signal_kills_a_program_that_waits_for_the_agent` in `clients.signals` shows it. It costs about 60 system calls a visit.
