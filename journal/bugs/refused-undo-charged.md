# Refused SEM_UNDO calls used up the memory of the set's owner

Found by the model tester of guards. One user's 80 processes called `semop` on another's 40 private sets. Every call was refused, yet the owner
was charged 70 MB, and got ENOMEM and SIGBUS.

## Cause
As on Linux, the undo list is opened before the mode is checked. All of a set's lists were charged to its creator.

## Fix
A list is charged to the user who opens it, and that user's ration decides whether it may be opened. Opening it only after the check would not
do: a reader could still open one with a wait for zero, and a refused process's exit would no longer set `sem_otime`. It costs no time.

## Test
`UndoCharge.AListCostsItsOpenerAndNotTheSetsCreator`.
