# A copy from a read-only attachment to a writable one never ended

A model tester found this in [the turns of readers and writers](pinned-read-only-attachment.md#readers-and-writers-take-turns). No release had it.

**How it showed.** A process of root's attached a segment twice, and assigned a structure from one attachment to the other, within one page. It hung.

**Cause.** One instruction needed the page in both mappings, and each fault took it from the other.

**Fix.** A private reader keeps its own write access. At first its writes hid nothing at all, which [exposed other readers too](pinned-read-only-attachment.md#pins-and-writers-that-read-too).

**Test.** `test_one_instruction_copies_from_a_read_only_attachment_to_a_writable_one` in `memory.private_copies`.

**Cost.** In such a writer, a driver's copy can miss its own stores until the next sweep.
