# An optimised build of the agent

About half of an agent's time is its own code, spread so thinly that no function has 1%. That is the case for a better build.
`make` now has Clang compile `keyspand` with link-time optimisation, static Abseil, `NDEBUG` and a stored profile (`cmake/optimised.cmake`). `NDEBUG` drops only Abseil's checks. Every `KS_CHECK` stays.

## What each option gains

The machine was a 32-core KVM guest that was compiling on all its cores, so times varied by up to three times. Three builds therefore ran *side by side*, as three clusters of three nodes on the same eight cores, with polling off.
The figures are the agents' time in user mode, against the plain build's in the same run. For `requests`, which was overloaded, and for messages they are for each call.

| Build | `requests` | `eikonal` | `table` | messages |
|---|---|---|---|---|
| GCC, `NDEBUG`, `-fno-semantic-interposition`, `-fPIE`, static Abseil (two runs) | 0.87, 0.89 | 0.84, 0.96 | 0.99, 0.88 | 0.77 |
| and link-time optimisation | 0.79 | 0.87 | 0.89 | |
| **Clang, ThinLTO, a profile, and the same flags** | 0.65 | 0.65 | 0.80 | 0.69 |

With the kernel's part, the last row took 0.71 to 0.93 of the plain build's processor time. Its profile had been trained on these workloads among others, so they flatter it. The stored one is trained on nine programs and seven loads of calls, with no held-out program and without `eikonal`.

## The options for the profile

| Option | Why not, or at what price |
|---|---|
| train during each build | The agent is compiled twice, one after the other. A real load needs root, and the simulator runs none of `src/host`. A training run can also fail. |
| store GCC's profile | As far as we know GCC 12, it names a file-local function by its source's whole path, so a clone in another folder would lose those. The table of objects is such code. Not tried. GCC's link alone took 204 s, against Clang's 123. |
| build everything with Clang | The shim, the example and the tests' programs would change too, and the simulator's seeds might. |
| **store Clang's profile, and give the agent's libraries twins** | Clang was already needed for BPF. The file has 420 KB. CI compiles the agent twice. |

The profile names a function by its symbol and a hash of its branches, and a file-local one also by its unit's file name. A function that no longer matches is compiled as usual, in silence, so a stale profile cannot fail a build.
A new source file moves its neighbours into other units, and their local functions then lose their part too. `tools/train-agent` records a new profile. Functions that never ran in training are left out of it, so that they are not compiled for size.

`keyspan` and `keyspan-doctor` link the twins too, since otherwise `make` would compile all of the agent twice.

## Cost in build time

On that busy machine, where a compile took about twice its usual time, the agent took 22.5 minutes of processor time with Clang, and 24.5 with GCC and fat objects for its link-time optimisation. That is CI's extra cost, or under a minute on 32 idle cores.
`make` compiles the libraries that the small helpers need with both compilers, which are about a fifth of the agent, and the link is a new serial step. Neither CI nor `make demo` was timed whole.

## What it risks

The unit tests and the simulator run GCC's code, and the agent Clang's. They differ where C++ leaves an order open, as among a call's arguments. clang-tidy looks for a use beside a move, and all the tests with clusters run the shipped build.
Of 28 such groups that were run at once with other work, one case failed: `threads-and-signals` in `memory.pinned`, where a worker took the first thread's signal. On overloaded cores it then failed 3 times in 18, and 2 times in 23 on the plain build from before these changes. Its cause was not found.
