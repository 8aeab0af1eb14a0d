# Bug 126: a dead gateway kept a Node.js program from ending

**How it showed.** An independent reader gave a call 2.5 s, before gateways that never answered a handshake, and before gateways that were paused once connected. The call ended in time, but 20 s later the program was still running.

**Cause.** A socket stopped holding the program only once its handshake was answered, and a client keeps its oldest handshake (rule H5). And `ws` waits 30 s for the other side to agree to a close, with a timer that holds the program. So every dead
connection that the client had replaced also kept its socket for that long.

**Fix.** No socket holds the program, from its dial on, and one that has not closed after 500 ms is destroyed. A browser closes its sockets in its own time.

**Tests.** The two named "lets its program end after its last request, ...".

**Cost.** A gateway that is over 500 ms away sees such a connection cut, and not closed in order.
