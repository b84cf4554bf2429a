# An old program's `posix_spawn` of a script without `#!` gave ENOEXEC

Found by the model tester `t4-clients`. Code that was linked before glibc 2.15 binds a version that gives such a script to the shell.

**Cause.** The shim has one `posix_spawn` and one `posix_spawnp`, which called libc's newest.

**Fix.** After ENOEXEC it looks up which version the caller was linked to, and calls the old one if that is it. Exporting both versions would upset the redirection of libc's own table, which goes by name.

**Test.** `test_only_an_old_programs_spawn_gives_a_plain_script_to_the_shell` in `clients.loaders`.

**Cost.** In that case alone, a first child fails. So the program gets one more SIGCHLD, and its file actions run twice, which fails for one with `O_EXCL`.
