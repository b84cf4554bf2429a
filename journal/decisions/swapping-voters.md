# Swapping a dead voter

## The problem
A dead voter C was replaced in two steps: add D, then remove C. In between, a quorum was three of A, B, C and D, so D's
crash stopped a council whose other two voters were well. Seed 7020522 found it. The window is longer than it looks,
because D may already be dead when the leader decides. `newcomer-dies-for-good-as-it-is-seated` failed in 22 of the first
32 seeds on 2d78b89.

## Options
Only the last was built now. The first two had been built before: see [council-recovery.md](council-recovery.md).

| | D dies | A or B dies before the change commits | One old disk |
|---|---|---|---|
| add, then remove | **stops** | stops | safe: two old voters store each change |
| remove, then add | goes on | stops | **two histories**: A and D alone commit the second step |
| swap in one step | goes on | stops | unsafe even with good disks: A with C, and B with D, are both quorums |
| **joint: most of A, B, C and most of A, B, D** | goes on | stops | safe: A and B store it, or C does with one of them |

The middle column cannot be helped: two of three voters are then dead. Any three of the four are a joint quorum, so
the joint rule survives all that adding first did.

## The log's format is the same
An entry still lists the voters. It is joint if, against the list before it, one has gone and one has come. Once it
commits, the leader repeats the new list, and that ends the joint state. Earlier versions wrote such a pair of lists only at a
recovery, whose entry carries another mandate and is never joint. A recovery in the joint state asks at the addresses of both
lists.

A live voter is still replaced by adding first. Nobody is dead then, so one crash does no harm, and the leader may be the one to go.

## Wrong guesses, caught on paper
- **Ending the joint state on hearing of the commit,** with no second entry. A restarted voter does not know what was
  committed, so a recovery would have waited for C's machine, which may be gone for good.
- **Forbidding C to stand.** C may be only cut off. If it comes back, gets the entry, and A dies, then B cannot win C's vote.
- **Letting an elected C go back to the old list.** A voter whose snapshot covers the swap knows only the new list, and
  the two have disjoint quorums. So C ends the joint state with all four, and the usual rule removes one.
  `leader-dies-in-the-middle-of-a-swap` goes that way.

## Voters with no path between them
`applicant-finds-a-way-round` failed in 7 of 1,500 seeds. In the one that I traced, no two voters had a direct path,
and the leader lost its quorum. Only a leader's renewals made detours, so none could be elected again. A voter that hears no leader now
offers the others a detour through each member in turn. That scenario then passed 1,500 seeds.
`voters-elect-through-other-members` fails 20 of 20 without it.
