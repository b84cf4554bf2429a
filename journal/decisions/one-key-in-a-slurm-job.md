# Refusing a Slurm job that uses one key in two spaces

**The problem.** A master that `salloc` starts [can stay outside its job's key space](../bugs/salloc-splits-job.md), and nothing at its start says whether it will talk to the job's tasks.

| Option | Catches | Ends these right programs |
|---|---|---|
| Move the master to the job's space | not a job whose workers come by `ssh`; this was tried, and split those | none |
| Refuse its first get with a key, if the job's space exists | not a site without `PrologFlags=Alloc` | a job with workers by `ssh`, and any tool in that shell |
| Also make no space without that flag | all | every `sbatch` job of such a site too |
| One note for the whole job, which the first side to use any key wins | all | any allocation in which both sides use keys, and the rerun after a refusal |
| **Notes for each key** | all | none that we know of |

Only the last was built. Each side notes the object that it has under a key, and then reads the other side's note. If that names an object that has not been removed, and is in another space, the process removes what it has just created, and ends with status 125.
Each writes before it reads, so at least one of two rivals sees the other. The notes are expendable memos of the user's, in no key space, so another user cannot plant one (`host/shim/ipc/slurm_jobs`).

**Cost.** In a job with a space of its own, a task's creation takes two more calls, and a removal or a get that finds nothing takes one. A get that finds its object takes none, so a storm of workers pays nothing. A process outside the space pays two for each get.
A program with no `SLURM_JOB_ID` pays nothing, except one question to the tracer if it is static.

**Limits.** A master's object that someone removes from outside the allocation still counts, until the allocation ends. Named POSIX semaphores are not checked. A task that finds an object in the moment before its refused creator removes it goes on, though its job has failed.

**Tests.** `clients.salloc`, with Slurm's variables imitated.
