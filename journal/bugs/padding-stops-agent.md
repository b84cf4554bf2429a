# Clang's build of the agent stopped on Linux 6.18

**How it showed.** Most programs with default settings were killed with "the agent is stopping", on a benchmark machine. The same code did not do so on Linux 7.3. The agent's last line was `ask about a BPF program: Argument list too long`.

**Cause.** That error means that the kernel found a byte that is not zero past the fields that it knows. `bpf_prog_info` ends in four unnamed bytes, and `{}` need not clear them. GCC's build had never shown it.
Only strict segments attach the hook that asks, so lazy jobs and calls were spared.

**Fix.** The structure is cleared with `memset`. So is a union that goes to the kernel, of which `{}` need clear only the first member.
On Linux 6.18, all 27 runs with default settings then passed, where 9 of 12 had failed.

**Wrong guesses.** We suspected a starved host, the latest change to sweeps, and another processor, before a run kept its logs and printed its kernel.

**What is left.** No test fails without the fix on Linux 7.3. A change of compiler should be tried on the older kernels, which `make release-check` boots.
