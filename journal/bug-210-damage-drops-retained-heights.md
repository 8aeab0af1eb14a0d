# Bug 210: a node that finds damage drops its retained heights early (open)

**How it showed.** Testers of the core saw it in the outside check, whenever a node found its state damaged while a client paged a long read there. The next page got `HeightNotRetained`, though
a retained height is to last 10 s from its last page (X11). No answer was wrong, and the client reads again from another node or height.

**Cause.** Such a node forgets all the versions of its state, and fetches a later one.

**Why it is open.** No fix is possible at that node. The pages that are asked for may be among the damaged records, and its peers need not have kept that height. It is the same as a node that is killed
between two pages. Serving the sound part until the repair ends would keep the promise only by luck, and would have a node answer from a disk that it knows to be bad.

**Test.** `a_height_stays_retained_when_the_node_finds_its_state_damaged` is expected to fail.
