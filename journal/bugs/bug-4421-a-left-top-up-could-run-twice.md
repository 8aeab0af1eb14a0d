# Bug 4421: a top-up that an earlier page had left could run twice

**Found by** a reader of [bug 4018](bug-4018-an-order-was-dropped-in-an-outage.md)'s fix, which brought it in. No release had it.

**Cause.** The storefront placed any order of which it found a note and no call. But a note can outlast its call: Chromium writes `localStorage` seconds late ([bug 143](bug-143-lost-keys.md)), so a crash just after an outage brings the note back. The cells refuse a second purchase or gift of one seat, but not a second top-up.
The page also compared notes with calls by their wording, which names neither the section nor a gift's recipient, and took notes in no order.

**Fix.** A top-up that has waited for 0.3 s gets a token in its note. Whoever signs it first uses the token up, in a transaction on disk. A page that finds a note without a token, or with a used one, lists the top-up as unknown. The wallet's later orders wait behind it, and notes are taken oldest first.

| Option | Why not |
|---|---|
| Never place a top-up that was left | Safe, but an outage and a reload would drop it |
| A token for every order | Each would wait for a synced write, which a paused tab can hold up for a minute |
| Keep the note in the call's own transaction | The client would have to store calls that have no nonce yet |

**Test.** "a top-up that could not be signed outlasts a reload, and happens once though a crash brings its note back". It puts the note back as a crash would.

**Cost.** One synced write for a top-up that has waited. One whose page is closed within 0.3 s is listed as unknown, and not placed.
