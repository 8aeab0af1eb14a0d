# Bug 3036: a card took another form's name

**Found by** the tester of [bug 3034](bug-3034-a-429-dropped-a-new-card.md), in Chromium.

**How it showed.** With the provider's page open in two tabs, the first card got the second form's name and address.

**Cause.** The browser kept one contact, and nothing in the provider's return said which form it answered.

**Fix.** Each form gets a random name. Its contact is stored under that name, and the provider returns to `/card-NAME`. A return to `/` finds what an earlier release's page stored.

**Rejected.** `sessionStorage` is lost when a bank's app returns to a new tab, and is shared by two forms in one tab's history. A query in `return_url` would break adapters, which append `?setup=ID`.

**Test.** "of several open card forms, each card gets the name from its own, even in a new tab".

**Cost.** The contact of each abandoned form stays in that browser's storage, where only the last one did.

**A wrong turn.** Rewriting the path to `/` made the static server redirect as for a folder. It is rewritten to `/index.html`.

**Since then** an abandoned form's name and address are removed at the first visit that is a day later, or once the buyer has been erased. The test is "the name and address of an abandoned form are gone a day later".

## A browser that never visits again

It kept the contact for good, since only a script removes anything from `localStorage`. A cookie ends by itself, but the server and any cache before it would see it. So `localStorage` now has the contact under a one-time pad, and the pad is in a cookie that lasts a day and goes only to that form's path.

**Test.** "without any visit, what the browser keeps of an abandoned form cannot be read a day later".

**Cost.** A buyer who is at the provider's page during the upgrade, or for over a day, is asked to begin with the form again. The contact's length stays, and so does whatever the browser's own autofill has kept.
