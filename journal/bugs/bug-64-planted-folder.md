# Bug 64: `tess` trusted a `.tess` folder that another user had planted

**How it showed.** With a `.tess` of another user's in a folder further up, such as `/tmp`, `tess whoami` printed the planted key, which an
operator would then have made a tenant's owner. The same folder gives the network file and compiled code.

**Cause.** `tess` took the nearest `.tess`, whoever owned it.

**Fix.** A folder that `tess` finds by itself must belong to the user or to root, as must a symbolic link to it. Others may not write to it, nor
replace it. Otherwise the command stops, and says that `--dir` overrides this. A `user.key` that `--key` has not named must belong to the user or to root,
and be closed to everyone else.

**Test.** `a_folder_further_up_that_anyone_could_have_written_is_not_trusted`, which now also tries each of the two rules alone.

**Cost.** A `user.key` that was copied with a wider mode needs `chmod 600`, and `sudo tess` needs both flags. The folder is checked and then
used by its path, so someone who may write to the working folder can still race the command that first creates it.

**Independent attack.** By reading, and by running its tests on a busy machine. Nothing was found beyond what this page admits.
Later `tess whoami` was run under eight arrangements of modes and links, all of one user's files. It refused a folder or parent that anyone may write to, a link to such a folder, and a key that others may read. It accepts a folder that the
user's own group may write to. An open folder further up, or around a link's target, is not looked at, so there only the check of the owner protects.

## The race

**Cause.** Each use looked the folder up and checked it anew, and then went by its path. A folder that did not exist was not checked at all, so in `/tmp` another user could make it just before `tess keygen` or `tess up` did.
The owner of any folder above could also swap it after the check.

**Fix.** A run opens the folder once, and checks the descriptor. A command that makes the folder does so first, with mode 755, and then checks it like any other. The other commands fail if there is none.
If only the user and root can change the folders above it, the real path is used. Otherwise the path is `/proc/self/fd/N`, and child processes inherit the descriptor. Messages show the folder's usual name.

| Option | Verdict |
|---|---|
| Refuse unless every folder above is the user's or root's, as OpenSSH does | It refuses a project that is mounted into a container, or lies in a colleague's folder |
| Pass a descriptor to every use, as `cap-std` does | The folder goes by path to several crates, to redb and to child processes, older releases among them |
| Always use the descriptor's path | `ps` and the nodes' logs would show it to everyone, where few need it |

**Tests.** `a_folder_that_is_swapped_in_during_a_run_is_not_used` and `a_new_folder_is_checked_before_a_key_goes_into_it`.

**Cost.** Below another user's folder, `tess` needs `/proc`. A new `.tess` is not writable by the group, whatever the umask.

## The node's key files

A node resolved the real path of its identity, its shares and its permit before it used them, so the owner of a folder above could race that, and have it read, replace or overwrite another file.
It now uses the path that it was given, and follows only a link in the last place. The real path serves only for a message, and for the check that no key is in the data folder.

**Test.** `a_key_that_is_named_by_a_descriptor_does_not_depend_on_the_folders_above` was expected to fail. It does not run the race, but makes that lookup fail, by a path that is too long. It then reads, writes and erases a key.

Before a run begins, the owner of a folder above can still rename another of the user's own folders to `.tess`. No check can tell that from the user's having done so.
