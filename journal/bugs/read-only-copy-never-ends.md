# A copy from a read-only attachment to a writable one never ended

A model tester found this in [the turns of readers and writers](pinned-read-only-attachment.md#readers-and-writers-take-turns). No release had it.

**How it showed.** A process of root's attached a segment twice, and assigned a structure from one attachment to the other, within one page. It hung.

**Cause.** One instruction needed the page in both mappings, and each fault took it from the other.

**Fix.** A write by a process that is a private reader of the segment hides nothing.

**Test.** `test_one_instruction_copies_from_a_read_only_attachment_to_a_writable_one` in `memory.private_copies`.

**Cost.** Beside such a writer, a driver's copy can again be stale until the next sweep, as in 0.6.0.
