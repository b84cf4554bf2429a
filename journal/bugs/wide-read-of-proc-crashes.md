# `fgetws` on /proc/PID/status crashed

Found by the model tester `t-clients`, in a program that used no IPC.

**Cause.** To [correct state S](../decisions/state-s.md), `fopen` gives a cookie stream for that file, and glibc's cookie streams have no wide buffers.

**Fix.** Code that imports a wide reader, or asks for an encoding, gets libc's own stream. `test_an_entry_can_be_read_as_wide_characters` shows it.

**Cost.** Such code's streams are not reviewed or renewed. Each opening of a state file searches the caller's imports.

**Left.** It still crashes if one library opens the stream and another reads it, or if a library does both in a threaded program, where only the executable is searched. That is `wide-read-of-proc-crashes`.
