# Bug 1028: erasing one tenant's person erased another tenant's of the same name

**Found by** the tester of the clients. In one folder, `tess --tenant 2 sealing destroy 17` made tenant 1's customer 17 unreadable.

**Cause.** A key's id covered only the folder's salt and the name.

**Fix.** A new key's id and file have its tenant. A key of version 13 still opens, but nothing more is sealed with it.

**Test:** `bridge::calls::tenants_that_share_a_folder_do_not_share_persons`.

**Cost.** `Keyring::at` takes a tenant. A key of version 13 does not say whose it is, so any tenant's `destroy` of that name still destroys it.
