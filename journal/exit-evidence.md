# Evidence of an exit without the VM's files

## Problem

An agent could prove that a VM of its predecessor had ended only by that VM's `process.json`. The
file is synced in the background, so a power loss can drop it, and a destroy removes it before the
report is committed. Without it a session waits for the old lease, or for `host_lost_timeout`.

## Options

They were compared by reasoning; only the last was built.

| Option | Why not, or why |
|---|---|
| Wait for the sync of `process.json` | Puts a journal commit into every resume, and stops all resumes on a stalled disk. It does not cover the destroy. |
| Remove `process.json` only after the commit | Covers only the destroy, and needs a second phase in the driver. |
| Commit each incarnation's boot id at the coordinator | Covers a reboot even with an empty disk, but not the destroy, and changes the replicated state. |
| **One synced record for each agent** | One sync for each start. An assignment names the incarnation that holds its VM, and the record says where that ran. |

The record proves an exit in two ways. The machine is the same and its boot is another. Or boot,
pid namespace, network namespace, user and data directory are all the same, and the VM's abstract
socket refuses a connection. The socket is used because `hidepid` can hide a process from `/proc`.
An old copy of the file lacks later agents and is otherwise true, so it proves less and nothing wrong.
