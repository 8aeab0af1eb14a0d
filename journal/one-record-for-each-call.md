# One record for each signed call, and one way to end

**Current.**

## The problem

Bugs 825, 826, 827, 850, 851, 852, 855 and 1030 had two causes. What a client knew of a call was spread over the store's lists, a map of
keepers and the live deliveries, and each could lose it. And any step on a call's way could let its own error out, which callers read as
"it cannot run".

## Options

None was measured: they differ in what they can guarantee.

| Option | For | Against |
|---|---|---|
| A `catch` at each step that a tester found | Small | The next step to be added has the bug again |
| One item in the store for each call | Tabs never overwrite each other | `Store` cannot list or remove items, so every application's own store would break. It needs a migration, during which an open tab of the earlier page sees none of the new calls. It does nothing for a write that fails |
| A Web Lock around the lists | No new format | A paused tab keeps it (bug 143), and each tab's `localStorage` is a cache that the lock does not refresh |
| **Records in memory, with the lists as a copy** | No new format; covers failed writes and other tabs alike | A tab may resend what another has finished. With bare `localStorage` as the store, a reload can still miss an overwritten call; `browserStore()` has it in IndexedDB |

## The choice

`CallRecords` holds the record, and nonces and the window follow from it. `CallRecords.keep` is the only place that may fail a signed call with
another error, and only if nobody can find the call. `Outbox.awaitEnding` is the only exit afterwards. Rust had the record already, in `ClientState`,
and gains the exit: a guard on each call that a pool takes. Neither stored format changed.

`endings.test.ts` fails each read, write and request of a call in turn: before it takes effect, after it, and with all later ones. The calls that run must
be exactly those not reported as unable to, in order, from two tabs. Its first version passed in 0.3 s, which was too quick: the loop stopped after
the first failure, since that call had so few steps.

## What remains

Rust forgets an `Accepted` when the wait ends, so a resend that hears nothing says unknown where it could say pending. That is true, but weaker.
