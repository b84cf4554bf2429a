# With `run_dir` set, a stop moved no shard

Found in 0.4.0 by the model tester `operator`. The unit's `ExecStop` looked for the agent in /run/keyspan, and its failure was
ignored. Stopping two of five machines lost hundreds of shards. The Slurm scripts and ssh logins missed the agent likewise.

**Cause.** Only the agent and `doctor` read the settings file.

**Fix.** The agent that takes its folder from /etc/keyspan/keyspan.toml leaves the link /run/keyspan/moved, and every command
follows it. Inside a node, /run/keyspan is that node's own folder, which has no link. The agent also no longer changes the mode of
a folder that exists, and refuses one that others can write to.

**Test.** `test_the_units_stop_and_every_command_find_an_agent_that_has_its_own_run_dir` and
`test_an_agent_leaves_a_shared_folder_as_it_is` in tests/cli/test_leaving.py.

**Cost.** One `readlink` for each command.

**Set aside.** Reading the settings in each command fails just when it matters: the file is edited first, and the restart's stop
must find the agent that runs with the old one.
