# A killed receiver's message is in neither its queue nor its segment

**Found by** a model tester. 0.6.0 has it too. It is open, and no fix has been tried.

**How it showed.** A receiver's buffer was in a segment. After SIGKILL or SIGTERM its message was nowhere, in 92 to 113 of 200 kills. Linux lost none, and nor did SIGSTOP.

**Cause,** from reading. The receive commits at the queue's home, and the copy then needs the receiver's own address space. If the page is not writable there, that takes a fault to the pager, which a fatal signal breaks off. That is the usual case, since each release protects the page again. `Dispatcher::dismiss` and `begin_transit` then report the message as stored, or never to be. On Linux the page is resident, so the copy finishes.

**The best fix** is for the agent to finish the copy:

1. The shim names the buffer by segment and offset in its call, and the agent checks that the process has it attached for writing.
2. The agent keeps the message with its transit, until the thread's next call confirms the store.
3. If the thread dies first, the agent writes the message through the node's page cache, as that process's write. It must know that the kernel's copy failed, or it could overwrite a later store.
4. The process's end, and so its undo and saves, wait for that write. So does a sibling's `exec`.

That touches the dispatcher, the pager and the order of a process's end, so it is no small change.

| Idea | Why not |
|---|---|
| Write to the buffer's pages before the call | A save or another node can take them back while the receiver sleeps. A crash could also lose pages that nobody wrote. |
| Put the message back in its queue | Others may have received later ones, or seen the queue empty. |
