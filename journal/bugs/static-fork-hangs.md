# A static program's child never ran

Found by the model tester `clients`. Workers ended while their threads were starting threads. Once the machine's pids had come round, an unrelated
child stayed in state `t`.

The tracer kept the exit status of a thread that its creator had not yet reported, and a killed creator never does. A later child with that id was
taken for dead, and never resumed. The tracer now keeps nothing about an ended thread, and asks the kernel whether a reported child is still there.

`clients.long_jobs` shows it, in a pid namespace whose ids it rewinds. The fix costs a system call for each traced thread that starts.
