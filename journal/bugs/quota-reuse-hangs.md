# A call over its quota hung instead of failing

## The problem
Under a quota of 200 MB, one program filled a segment of 120 MB, `ipcrm` removed it, and a second asked for 240 MB with the same key. Its `shmget` never returned, in 13 runs of 13.

The first guess was a loan that stayed in `MemoryLedger::under_way_`, so that no count could begin. That was wrong. `top` showed all four agents at 40 to 63% of a core, and `space set` still worked, so counts were running without end.

## The cause
A home asked the ledger only for what it lacked. But a count takes back every unused loan, also the part that the home already had.

| Step | The home has | It asks for | The ledger |
|---|---|---|---|
| after the removal | 120 MB | 120 MB | is at its bound, and counts |
| after the count | nothing | | finds the space empty, and lends 120 MB |
| the call comes again | 120 MB | 120 MB | counts again |

The ledger never saw the 240 MB, so it never refused. This needed neither a segment nor a removal: any call hung that did not fit, if both of its parts did. Each loan has some bytes to spare, so a `msgsnd` at the edge of a quota could meet it too.

## The fix

| Option | Verdict |
|---|---|
| Refuse at the home what is larger than the whole quota. | Not built. It cures the reported case, but not a smaller call in a space that is partly used. |
| Send both the part that is missing and the whole cost. | Not built. It saves a count now and then, for a second number and a second rule. |
| **Borrow the call's whole cost.** | Chosen. After a count the ledger either refuses that, or lends enough. |

Senders that wake can leave a home above its loan. The old request included that overdraft, which a count had then included too, so by reading the code a call that fitted could have been refused. Now such a home may borrow more than once. That ends, because each loan raises the ledger's bound, and a count clears the overdraft.

## The tests
The earlier tests used one size for all their calls, so a home had either enough or almost nothing. `AQuotaThatIsUsedAgainAndAgainAnswersLikeOneCounter` compares 1,000 random calls with a plain counter.
They have all sizes, make and remove all three kinds, send messages, come from four nodes, and go on through an expulsion and changes of the quota. Without the fix one of them gets no answer.
