# Bug 1028: erasing one tenant's person erased another tenant's of the same name

**Found by** the tester of the clients. In one folder, `tess --tenant 2 sealing destroy 17` made tenant 1's customer 17 unreadable.

**Cause.** A key's id covered only the folder's salt and the name.

**Fix.** A new key's id and file have its tenant. A key of version 13 still opens, but nothing more is sealed with it.

**Test:** `bridge::calls::tenants_that_share_a_folder_do_not_share_persons`.

**Cost.** `Keyring::at` takes a tenant.

## Keys of version 13

Such a key does not say whose it is, so any tenant's `destroy` of that name still destroyed it.

| Option | Verdict |
|---|---|
| Refuse only in a folder that has another tenant's keys | A folder that only version 13 has written shows no tenant at all |
| Hide the key from that tenant, and keep the file | It reports an erasure that has not happened |
| Always demand `--id` | Right, but a server that erases through the bridge would need a person for each old customer |
| **Refuse, until one tenant has claimed the old keys** | Chosen. `tess sealing claim` is given once, and `--id` serves a folder that was truly shared |

A missing old key no longer gets a marker from a `destroy` by name, which would have erased it for all tenants. The record of the erasure covers that tenant alone.

**Tests.** `a_key_of_version_13_is_destroyed_by_name_only_for_the_tenant_that_has_claimed_it` and `a_key_of_version_13_that_is_missing_outlasts_another_tenants_destroy`.
