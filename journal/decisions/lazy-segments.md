# Strict or lazy saves for each segment

## Problem
`pages.strict_saves` belonged to the cluster. A stencil needed it off, a team that wanted safety needed it on, and changing it meant stopping every machine. A model that tried Keyspan as an adopter ranked that among its reasons not to adopt.

## Where the choice lives

| Option | Why, or why not |
|---|---|
| the key space | Most jobs share `default`, and one job can have both a grid that it can recompute and results that it cannot. |
| the process | A lazy process would take guessed rights to a strict one's released data. |
| a field of the segment's record, repeated in requests | The directory would have to trust each request or store it with each extent, and a node's forecasts outlive their attachments. |
| **a bit of the segment's id** | Whoever can name a page knows its kind. There is no state to keep in step, and no message changed. |

The shim turns `KEYSPAN_SAVES` into a flag of `shmget`, after clearing whatever the program passed in those bits, which Linux ignores. The segment's home applies the cluster's default, so nodes must still agree on that.
A process that clears its environment gets the default. Segments that stand for named semaphores always do.

## One release for both kinds
This was so up to 0.7.0. Calls now [leave lazy pages alone](one-lazy-rule.md).

A release does the strict part and the lazy part, and waits for both. Saves are awaited by key space, and a space's lazy segments count as a space of their own. So a release does not wait for a neighbour's lazy pages on their way out.
An unlock goes alongside its saves only if no strict page is unsaved. Taking a `SEM_UNDO` lock does only the strict part. Working sets are learnt only for lazy pages, although a fault in a strict segment can be their cue.

## Checks
- The simulator's page workload draws its segment's kind, and in a third of the runs its writers also write a segment of the other kind before their releases. It rehearses a crash after each release of a strict segment, and still catches its planted bugs.
- `faults.a_crash_loses_nothing_of_the_strict_segment` crashes a real node whose one process uses both kinds under one lock.
- `cli.saves` covers the option, the variable, static programs, both defaults and bad values.

## Telling the user
The profile used to say only "waits for pages", for which the manual advised reading in order. The pager now remembers why it last gave up each strict page's write right, and the profile charges a wait for such a page to the last call in that key space that waited for a save on that node.
With several releasers at once, that can name the wrong one of them.

Timing every wait of every job would cost each call a little. So the agent looks at its threads ten times a second, and only while saves are being confirmed. A process that was waiting at over half of 100 looks gets the line.
Waits of over a second are left out, since a cut causes those. At least one must be for a saved strict page, or a job that is lazy already would be told to become so. A job on many nodes gets one line from each.
