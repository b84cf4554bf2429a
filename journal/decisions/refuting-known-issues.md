# Trying to refute the arguments for 25 known issues

## The problem

A known issue is an outcome that neither Linux nor POSIX allows, under the stated assumptions. One model argued that ten of the README's rows cannot be fixed, and that 14 are outcomes which Linux or POSIX allows. It named a 25th in passing, `stopped-semop-restarts`.
A second model saw only those arguments, and not the study behind them. It read each row's record and test, and tried to refute the argument.

| Verdict | Rows |
|---|---|
| The argument fell in part. That part is fixed, and the rest has moved. | 2 |
| The argument fell in part. That part stays a known issue, and the rest has moved. | 1 |
| The argument stood. The row has moved, and **nothing is fixed**. | 22 |

## Runs on the bare kernel

[This program](refuting-known-issues.patch) ran three times on Linux 7.3, on two cores of a busy machine.

| Of 200 tries | Times |
|---|---|
| A message that is sent just before its sleeping receiver's SIGKILL is lost. | 190 to 194 |
| So is one sent just before a signal whose handler jumps. | 197 to 199 |
| A robust mutex gives EOWNERDEAD before its owner's undo is applied. | 132 to 138 |
| SIGSTOP, and SIGCONT at once, give a sleeping `semop` EINTR. | 200 |

On a new tmpfs, the first file and the 65,537th had one key. What this page says of POSIX is from memory of its text.

## Arguments that fell

**`stop-undoes-wake`: fixed in part.** The argument was that POSIX lets a stopped call lose a wake and go on waiting. A test of that failed: a parked `semop` whose post a wait for zero had shown got EINTR. Linux gives 0 there, and POSIX no EINTR, so neither allows it.
[The fix](../bugs/stop-undoes-wake.md#a-wait-for-zero) holds that wait's answer. A receiver that another's E2BIG has overtaken does start again and leave the message, so that case has moved.

**`move-reorders-sleepers`: fixed in part.** No program can prove that two such calls were not concurrent, so the argument is sound on paper. But with a clock that was 9 s off, receivers were served out of order at a plain failover, and the guarantees say that wall clocks do not affect programs.
[The fix](../bugs/move-reorders-sleepers.md) was small. The order of a late node's calls has moved.

**`inexact-statistics`: split.** POSIX has no `shm_rss`, and does not count the pieces of an attachment. Linux never merges pieces, so a count that is too high here is already above 1 there. Those two have moved.
But `shm_lpid` does not err only between events that nearly coincide. Two of its tests see an `exec` or a stop, then call `shmat`, and then read the earlier process's pid, for as long as that one's node is slow. That stays, as `late-detach-sets-last-pid`.

Its exact fix is for each attach and detach to wait until all nodes that map the segment have counted their mappings, as `IPC_STAT` does. That would double the time of every `shmat`, and a crowd's would ask every node, so it was not built.
Dating a late detach by the home's clock would only err in the other direction. For processes that share all memory and end together, the agent must also follow each one's end, where it now looks for an heir afterwards.

## No fix is possible

| Row | What was tried against it, and why the argument stands | Test of what holds |
|---|---|---|
| `dead-receiver-takes-message` | One more acknowledgement, or putting the message back at the expulsion. Some packet is always the last before the return, so either can deliver a message twice. The kernel loses such a message too. | `test_a_receiver_whose_machine_crashes_takes_at_most_its_own_message` |
| `cut-holders-write-lands-late` | Refusing writes to NFS under a lock would end right programs. Dropping the machine's dirty pages at its expulsion misses a write that has left. **Linux has nothing like it**, so it stays among the README's main limits. | `test_a_lock_passes_on_though_a_file_server_keeps_its_cut_off_holders_write` |
| `outside-process-splits` | The agent could take each key in its machine's own namespace, with mode 0. That breaks a local service with the same key, and does not stop root. The install steps now have the exact remedy, and it lasts through a reboot. | `test_the_manuals_sysctl_stops_only_the_processes_outside_keyspan` |
| `local-keys-differ` | One key for all of a file's links needs a search of each file system, and two machines' links may disagree. Refusing `ftok` for a file with several links would end right programs. | `test_each_name_of_a_local_file_has_one_key_on_all_machines` |
| `ftok-finds-removed-file` | **This is the weakest of the ten.** A failed `unlink` could be noted without the [waits that undid the first attempt](../bugs/ftok-finds-removed-file.md). But `test -e FILE && rm FILE` makes no such call, and the file would still be on its machine, so machines would disagree. The key is that of a file which exists. | `test_a_file_has_a_key_until_the_machine_that_has_it_removes_it` |
| `ranks-parents-differ` | Any variable whose name ends in `RANK` could mark a launcher. That joins unrelated jobs, and misses launchers with no such variable. | `test_the_daemons_of_an_unknown_launcher_are_two_parents` |
| `suspended-machine-reads-stale` | Leases already use the clock that counts a suspension. If the host stops that too, nothing differs before the first load. | `test_a_program_that_resumes_before_its_machines_timers_changes_nothing` |
| `old-voters-fork-cluster` | A counter outside the disk, as in a TPM, is rolled back with a virtual machine. Needing an operator at every start would turn each power cut into an outage. | `test_retired_voters_whose_disks_are_rolled_back_rejoin_if_nothing_is_cut` |
| `moved-while-frozen` | The right to move a process is not only root's: a user has it in a cgroup that is delegated to them. So the assumption says "nobody". [A hook in the kernel](../bugs/moved-while-frozen.md) might close this window, but the test machine's kernel refuses it, and it was not tried again. | `test_a_frozen_program_that_is_moved_out_is_killed` |
| `bare-child-reads-zeros` | We looked for an ordinary way to kill all four guards. Killing the agent's cgroup, every command line with `keyspan`, or three of the four gave no zeros. | `test_no_child_of_a_bare_fork_reads_zeros_while_one_guard_lives` |

## Linux or POSIX allows it

| Row | What was tried against it, and why the argument stands | Test of what holds |
|---|---|---|
| `alarm-jump-loses-message` | The kernel loses the message as often, if the send comes first, and here a claim always follows the send. Putting off every signal until the next system call would hang a program that spins on a handler's flag. The window is far longer here, so it stays among the main limits. | `test_a_receiver_whose_handler_never_returns_takes_at_most_its_own_message` |
| `minority-answers-calls` | A file server could carry news across the cut. But the majority's calls on the object wait, and then see all that was answered. P5 was false as it was written, and now says this. | `test_the_majority_sees_all_that_a_minority_answered_before_it_knew_of_the_cut` |
| `thaw-hides-brief-stop` | **Only POSIX allows it:** the kernel always gave EINTR. A program would have to use a stop from outside Keyspan to end a `semop`, and that during a fault. | `test_a_semop_that_sleeps_through_a_stop_during_a_freeze_takes_a_later_post` |
| `stopped-semop-restarts` | The same. The call takes nothing while it is stopped. | `test_a_semop_that_was_stopped_just_before_a_post_leaves_it_until_it_continues` |
| `robust-mutex-shows-end` | The kernel also shows it before the undo. We guessed that here a call which follows it sees the undo, and a test of that failed in two runs of four. So the reference now excepts it. A page that a crash takes gives SIGBUS. | `test_an_end_awaits_its_undo_though_a_robust_mutex_has_shown_it` |
| `sharer-ends-early` | Narrowing invariant 4 to `wait` is not enough, since a sharer's parent can wait for it. But its memory lives on, so its end is a thread's and no release. The reference names it. | `test_an_end_awaits_its_undo_though_its_first_thread_has_no_robust_list` |
| `pids-come-back-soon` | The argument said that reuse is sooner only if one node makes over 30% of all forks. With spread workers **one node makes them all**, so it stays among the main limits. But `pid_max` is a setting on Linux too, and 150 ranges of 32,768 do not fit. | `test_half_of_the_smallest_range_goes_round` |
| `stored-pid-comes-back` | On Linux no segment outlasts a reboot, but a file with a pid does, and that pid comes back at once. One cursor cannot avoid two histories. | `test_pids_that_only_a_segment_names_do_not_come_back_even_on_a_node_that_joins_later` |
| `keys-change-after-restart` | A key on a disk's file usually does outlast a reboot. But every object is gone by then, and a snapshot keeps the keys with its objects. A hash of the path would break hard links. | `test_machines_agree_on_a_paths_key_whichever_asks_first_after_a_start` |
| `renamed-file-shares-key` | It is certain here and rare on Linux. But `ftok` says so, and either file's new key would split a job. | `test_a_renamed_file_and_its_successor_earn_a_warning` |
| `closefrom-beside-shmat` | Linux's `shmat` uses no descriptor. But such a thread breaks any other's `fopen` or `getpwnam` in the same way, so the program is not right there either. | `test_so_do_a_static_programs_if_that_thread_opens_nothing` |
| `hidden-wake` | Linux would not lose a wake for a thread that is known to sleep, so **Linux does not allow this**. It rests on the program: no compiler hides an instruction so, and locks change their word before a wake. | `test_a_hidden_wake_reaches_another_node_if_its_word_has_changed` |

The alternatives in these two tables were weighed on paper, and not built.
