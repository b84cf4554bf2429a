# Where CI's time went

`.ci/run` took 1,977 s on a slow 32-core host, against a budget of 1,800. On a faster one, with a partly built tree, it took 1,302 s: about 320 for lint, and 851 for the tests. No check was dropped to shorten it.

| Change | Gain by itself | How that is known |
|---|---|---|
| clang-tidy 22 in place of 19 | Three files took 4.0, 5.5 and 5.6 s of processor time, in place of 10.8, 18.1 and 35.3 | One run each, on a busy machine |
| The other static checks run beside clang-tidy | About 30 s | An estimate: 22 runs of mypy in a row, at 1 s each, and the two other checks |
| No compile waits for an unrelated target | A cold build takes 231 s in place of 334 | A model of Ninja's schedule |
| The two slowest files start first | 210 s in place of 231; the floor is 176 | The same model |
| The long conformance and memory tests start earlier | 664 s in place of 691, before `install.clone`; the floor is 642 | A model of ctest's schedule |

Both models replay recorded times on 32 cores. That of ctest gave 852 s for the run that took 851. That of Ninja has the times of a sanitized build, some from a busy machine, so only its ratios mean much.

**Lint.** Version 19 searches every system header of every file, and then discards what it finds there. Version 22 does not look. All checks of 19 are still on, and both versions gave the same 15 findings for a file and a header with planted faults. Thirteen of the 19 new checks are on too. Huge pages for `malloc` gained nothing.

**The build.** CMake makes a custom command wait for all dependencies of the target that owns it, and that target's files wait for the command. So the BPF programs made a chain: `sysv`, `programs`, `pager`, `agent`. Then `add_dependencies` made the files of `keyspan` wait until `keyspan-doctor` was linked. The compile commands are unchanged.

**What is left.**

- `src/core/sysv/home/table.cpp` took 171 s under GCC and 185 s with sanitizers, on a busy machine. No build can be shorter than that file.
- `install.clone` runs alone for 130 to 240 s, since it compiles the product again.
- The fault test of aggregators needs 16 cores, so it starts last. Starting it first would save 20 s, but it skips itself on a machine that is too busy.
