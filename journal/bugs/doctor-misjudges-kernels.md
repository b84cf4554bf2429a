# `doctor` passed EL9's userfaultfd, and buried its verdict on Linux 6.1

**Found by** a model that booted AlmaLinux 9.6's kernel and Debian's 6.1 under emulation.

**Cause.** EL9 is built without `CONFIG_PTE_MARKER_UFFD_WP`. Its `UFFDIO_API` accepts a request for write protection of shared memory, and only clears that bit in its answer. The check looked at the status alone, and asked for two of the nine features that the pager uses.

On 6.1, `doctor` named the old kernel and went on. libbpf then printed 368 lines from the verifier, and the check of page pins blamed capabilities. `make demo` gave the cause after a heading and a failed command line.

**Fix.** The check asks which features the kernel has, and compares them with the constant that the pager uses. `doctor` checks the kernel's age first and stops if it is too old, since every other remedy would mislead. The line names kernels that work. `doctor` silences libbpf, but the agent does not, because a verifier's refusal on a new kernel would be our bug.

**Tests.** `cli.lacking_kernel` clears a bit in the answer, as EL9 does. `make release-check` boots Debian's 6.1, and expects exactly one line from each command. The fix has not run on EL9's own kernel.
