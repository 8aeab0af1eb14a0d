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
