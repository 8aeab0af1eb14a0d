# Bug 4037: one owner of several could fill the tenant's storage with uploads

**Found by** a tester.

**How it showed.** One of three owners proposed to deploy large modules, and nobody signed. Each was stored and counted, until a user's call failed for lack of storage.

**Cause.** A module that is too large for an order is uploaded at the proposal, by any one key. The only bound was 34 unused modules, which is 100 MiB.

**Fix.** Rule `orders.uploads`: such a key may upload only if the unused modules, with those that are being compiled, then take no more than the storage that stays free. So the cells always keep half of their room, and as they fill it, that key can add nothing.

| Option | Why not |
|---|---|
| Do not count modules that no order has named, and let newer ones replace them | One key could evict another's between its proposal and its submission. With a list for each of 16 keys, a tenant has 800 MiB that no quota counts |
| Upload only with the signed order | It is the whole cure, but the order's file would have to carry up to 17 modules of 3 MiB, and `upload` is documented for each key |

**Test.** `one_of_several_owners_takes_at_most_half_of_the_free_storage_with_uploads`.

**Cost.** A tenant without a delegate needs twice a large module's size free to propose it. One key can still take that half, until orders delete the modules or replace the key.
