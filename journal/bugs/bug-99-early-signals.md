# Bug 99: `tess up` missed a Ctrl-C that came just as it was ready

**How it showed.** A SIGINT that was sent as soon as `tess up` had printed "Ready" did not stop the network cleanly. It killed the launcher, or was lost if the shell had started that with SIGINT ignored, as shells do in the background.

**Cause.** The handlers for SIGINT and SIGTERM were installed after that line was printed. `tess dev` shares the code.

**Fix.** They are installed before it. Nodes and gateways already install theirs before they listen, and no other program has any. But a node caught SIGHUP only once it had read a certificate, so
the signal that reloads certificates killed one that has none. It now catches it from the start, as a gateway does.

**Tests.** `a_network_stops_cleanly_on_a_ctrl_c_that_comes_just_as_it_is_ready` and `a_node_without_a_certificate_outlives_sighup`.

**Cost.** A node that was started in a terminal no longer ends when that is closed.

**Independent attack.** `tess up` was run in a terminal, and ended by closing that, by SIGHUP, SIGQUIT and SIGKILL, by SIGINT and SIGHUP before it was ready, and by SIGHUP while its children were paused. It never left a process behind.
Only a node that is started by hand outlives its terminal.
