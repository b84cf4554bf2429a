# Journal

One file for each design decision: the problem, what was tried, the numbers, and the wrong guesses. Figures here
are those of the day; the current ones are in [docs/performance.md](../docs/performance.md).

The first complete version is tagged `baseline`: commit 9f4b502f68d7e8c9f08e8486dcdb248189035f3e.
