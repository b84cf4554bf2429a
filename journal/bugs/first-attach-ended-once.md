# A new program's first calls ended it with status 125, once

**How it showed.** In one run of all the tests, `mappings.an_address_that_was_just_free` failed under glibc 2.17. A program that had just been executed, and called `ftok` and `shmat`, ended with status 125. That is the shim's refusal.
The shim's message was not kept, and over 10,000 more starts of that program did not fail.

**Cause.** A thread's first call asks the agent for a slot and for the call file. The agent answers each request and hangs up at once. Linux's `recvmsg` on a `SOCK_SEQPACKET` socket looks at the queue and then at the hang-up, with no lock across the two.
A reader that loses its processor between them gets 0, though its answer is in the queue. The shim took that for an agent that had hung up, and ended the program.

A plain client and server showed it on Linux 7.3. With a real-time task that interrupted the client every 35 µs, 24 of 32,783 exchanges gave 0, and a second `recv` gave the packet every time. Without that task, none of 415,000 did.

That this was the one failure is likely, and cannot be proved. No other way to status 125 that was found by reading fits it: the case failed after 547 ms, and the tracer gives up only after 2 s.

**Fix.** The shim looks again after a 0. So does the agent, which could lose a program's last line for its log in the same way. The other readers of such sockets wait with `poll` first, or have a peer that stays.

**Test.** `a_first_call_hears_the_hang_up_before_the_answer` in `clients.odd_moments` gives the first `recvmsg` of each connection that 0.
