# A program with its own ThreadSanitizer died before main

Found by the model tester `user`, with `clang -fsanitize=thread`. The runtime makes inline calls, so the tracer mapped a stack into the program, at
0x6b00'0000'0000. ThreadSanitizer wants that range empty.

Keyspan's mappings now go just below where the kernel loads executables, which the sanitizers leave to the program.

`test_a_program_with_a_thread_sanitizer_of_its_own` in `clients.loaders` shows it. The area is a quarter of its former size, so its addresses have two
random bits fewer.
