# A transfer into a huge page could go unseen

**Found** by reasoning about [the count of references](../decisions/pages-pinned-for-io.md#the-large-folios-count-again). The loss itself was never seen.

**Cause.** A large folio's references and mappings cannot be read at one instant, so mappings that came and went could hide a reference. A memfd cannot refuse huge pages, and a tmpfs of the agent's own has no seals.

**Fix.** The count of a mapped large folio is no longer trusted to be zero. Before a written page in one is saved, the folio is taken out of its file, as [during a fork](../decisions/protecting-during-fork.md). It then has no mappings, so its count is exact, and it stays out until it is free.

**A second bug.** That step took the folio's size from the file's block size. For a huge page that had been collapsed later, it punched one part, which the kernel cleared in place: the page became zeros, with no error. It now asks the folio.

**Tests.** `MADV_COLLAPSE` gives a memfd a huge page whatever the machine's setting, so these run anywhere: `Stashing.KeepsTheBytesOfAHugePageAndSeesItsHolder` in `unit.pager`, which saw the zeros, and `memory.huge_pages`.
The second shows that the folio leaves its file and that nothing is lost. It cannot force the race.

**Cost.** None with small pages. Each save from a huge page copies 2 MB, and its processes fault on it again.
