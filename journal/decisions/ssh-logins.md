# Bringing ssh logins into Keyspan

## The problem

Legacy suites start their workers with `ssh host worker`. Such a worker is outside Keyspan, and `semget` with
`IPC_CREAT` succeeds on the host's own kernel. The job then hangs or computes with private objects, and nothing says so.
The cure must keep scp and sftp, and must not lock anyone out when the agent is down.

## Options

Only the last was built. The others were turned down on reading how sshd works.

| Option | Verdict |
|---|---|
| `ForceCommand keyspan …` | It overrides `command="…"` in authorized_keys, so a key meant for one command could run any. The user's shell also starts first, and reads `.bashrc` outside Keyspan |
| a PAM session module | It runs in sshd's root process, which would itself have to take the node's namespaces, cgroup and filter. No process would be left outside to commit the session's end |
| a wrapper as login shell | Every account in the site's directory would have to change |
| **`SetEnv LD_PRELOAD=` a hook that starts the shell again through `keyspan login`** | One line. It acts after sshd has chosen the command and before the shell reads anything; chosen |

The hook passes on the same file and the same argv[0], so a login shell stays one and `rbash` stays restricted.

## When the node is not serving

Refusing the session would lock users out of their files, and administrators who use sudo out of the machine.
So the session starts, with a warning, in a new IPC namespace whose limits are zero. A seccomp filter would give a
clearer errno, but it is inherited for ever, and a later `keyspan run` from that session could not lift it.

File transfers always go there, so that they are never frozen and hold up no drain. They are recognised from the command's
text. A wrong guess is safe, because both places are away from the host's objects.

## What went wrong

- The first hook called `unsetenv("LD_PRELOAD")`. bash exports its own `unsetenv`, which does nothing before `main`, so the hook ran
  again inside `keyspan`, and scp landed on the node. All logins worked; only an unexpected warning in the scp test showed it.
- `srun` from inside Keyspan copies `LD_PRELOAD=/run/keyspan/libkeyspan.so` to tasks that start outside. That path was an
  empty mount point there, so the loader complained and the task went on with the host's objects. It is now a link to the
  hook, and inside a node the shim is mounted over the link itself.

## Statically linked shells

Such a shell does not load the hook. Its dynamic children did, and entered by themselves, but a static child got the
host's objects with no warning. Nothing in sshd_config can test a shell, so something has to run inside sshd.

| Option | Verdict |
|---|---|
| A PAM module gives the session an empty IPC namespace | It only refuses. As far as we know sshd shows PAM's messages to logins and not to commands, so a worker would fail without a reason. Not built. |
| A PAM module denies the login | It locks out an administrator who keeps a static shell for rescues. Not built. |
| A PAM module mounts a dynamic launcher over the shell | A mount namespace for sessions that the site has exempted too, and nothing with `UsePAM no`. Not built. |
| **A library in sshd replaces `execve`** | If the new environment has the hook, it starts `keyspan login` at once. Chosen. |

The library needs no rule of its own about who enters: the `SetEnv` line still decides. It does not look at the shell, so
it also covers one that is set-user-ID or built on another libc. If `keyspan` cannot be started, the session goes on with a
warning, and if the library is missing the loader only complains.

The package ships the drop-in switched on, since a second step to enable it would be left out by every existing set-up
script. It restarts sshd only if `sshd -t` passes.

The test logs in with busybox's shell, in a machine made of namespaces, and runs a static program. That makes its set in
the cluster, and gets an error and the warning once the agent is stopped.

## An sshd without the library

One that `ssh.service` did not start lacks it, and a static shell's session had the machine's objects with no word.
Only what sshd does for every session, however it was started, can help.

| Option | Verdict |
|---|---|
| A PAM module that redirects sshd's `execve` | It would enter, and could replace the drop-in. But it would have to rewrite sshd's table of imports, and does nothing with `UsePAM no`, which is sshd's own default. Not built. |
| `Banner` in the `Match` block | It cannot depend on the shell. Not built. |
| **The rc script** | sshd runs `~/.ssh/rc` or `/etc/ssh/sshrc` by `/bin/sh`, with the session's environment and standard error. So the hook is loaded there, and `keyspan login` looks at the account's shell. Chosen. |

The script is a child of the session, so it can only warn, and the library stays. The check is not in the script, because
a site's or a user's own script takes its place. The library marks the script's environment, since sshd's memory map cannot
be read from there. Keyspan's script must store the X11 cookie, which sshd leaves to any script that exists.

The test starts a second sshd with `UsePAM no`.

## What remains

Such an sshd finds no script under `ChrootDirectory`, or if the link was deleted. `keyspan doctor` warns of the missing library.
