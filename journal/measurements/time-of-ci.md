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

## Joined units, and a codec without cereal

The aim was 15 minutes for `.ci/run`, and half the time for a first `make demo`. **Both were missed.** This section replaces the list above.

| Change | Gain by itself | How that is known |
|---|---|---|
| Walk encoded types without cereal | A whole build took about 64 processor minutes in place of 84. Part of that is cached files. | One run each, on a busy machine |
| Compile eight files as one unit | 34 processor minutes in place of 64 | The same |
| clang-tidy on the joined units | All of the lint takes about 70 s, so it still checks everything, and not only what a commit affects. | Two runs |
| Compile the table's encoding apart | The slowest file takes 60 s in place of 90. | One run each, side by side |
| `install.clone` builds on four cores, beside other tests | Not timed | |
| A precompiled header | A quarter to a half of a file's time, which is less than joining gains. Not kept. | Seven files, once each |

A first `make demo` took 133, 123 and 112 s on 32 idle cores, against 150, 158 and 154 for 0.7.0. About 35 s of each is the two jobs.

**What failed.** A header with each embedded file's checksum brought back the chain of waits between libraries, and `make` took 150 s against 0.7.0's 129. The checksums now have targets of their own.

**What stands in the way.** `.ci/run` took 1,562 s: 76 for lint, 228 for the sanitized build and its tests, 139 for the build, and **1,118 for 325 tests**. The cores were about half idle while the tests ran, since most tests wait, and each reserves two or three cores.
Running more at once would shorten that, but was not tried, since several fault tests fail on starved cores. The sanitized build still takes 180 s; its slowest files are the table's and the agent's units.
