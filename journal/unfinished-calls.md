# How a verdict says that earlier steps stand

**Current.**

A failure undoes one step of a call, but every client took it to mean that nothing had changed (bugs [777](bugs/bug-777-half-a-deal.md) and [828](bugs/bug-828-bridge-said-422.md)).
An answer handler always follows a step that has committed, so the replicas know the difference without tracking anything.

| On the wire | Why, or why not |
|---|---|
| A new verdict | Pages that test for `refused` and `failed`, and take the rest for success, would show it as saved. |
| A new tag of `Failure` | A client must decode all outcomes in a chunk. One tenant's unfinished call would break every deployed client whose call lay beside it, and would stop the stream to a subnet that had yet to switch versions. |
| **`Invalid`, with a fixed beginning of its text** | Chosen. Rust and TypeScript decode it as the failure `Unfinished`. An older client shows the text, which is true. No cell can choose how the text of an `Invalid` begins. |

| For a calling cell | Why, or why not |
|---|---|
| A new variant in the SDK | Source that handles `Unreadable`, and refunds on any other failure, would become wrong by being compiled again. The type's description would change too, and with it clients' digests. |
| **`Unreadable`** | Chosen. It has always meant "the callee may have committed", so deployed modules already do the right thing. |

The verdict errs on the side of caution: a first step that wrote nothing, and a callee that failed, still give `Unfinished` if the answer handler fails.
