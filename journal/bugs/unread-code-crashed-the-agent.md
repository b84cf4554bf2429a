# Code that could not be read crashed the agent

## Problem
On a very busy machine, the test of a fork that outlasts the lease failed about once in 35 runs. Node 0 fell silent with nothing in its log, and was expelled.

The first guesses were wrong: a fault lost while its proof ran, and then a loop that waited for the forking program's lock. The kernel stacks of a failed run showed
an agent in the middle of a core dump, which waited for a thread that the test was stalling. `dmesg` had the address: a null `Translation`.

## Cause
`CodeReader` keeps each translation with the code that it was made from, and translates again if the code differs. A read of a program's code gives nothing if it takes over 3 ms.
When that happened at the first visit to an instruction, the empty code equalled the new entry's empty code, so nothing was translated. Any access to a pinned page could meet this on an overloaded node.

## Fix
A new entry is always translated. Empty code gives an empty program, so the thread fetches the page. `CodeReader.CodeThatCouldNotBeReadGivesAnEmptyProgram` checks it.
With seven or eight shortened copies of the fork test on four cores, 3 of 97 runs crashed before the fix, and none of 98 after it.

`bench/run requests` met it too, in 2 of 9 runs with 40 nodes on four cores. An agent also died in one of eight runs with 150 nodes on 32 cores, probably of this, but that run left no log. 0.5.0 has the same code.
