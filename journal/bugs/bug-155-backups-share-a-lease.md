# Bug 155: two backups of one node took each other's lease

**How it showed.** A tester of the operator's tools found it. Under a tenant's writes, one backup over a slow link took 43 s. Two that began 7 s apart had not ended after 200 s.

**Cause.** All backups ask in their source's own name, and a name had one lease (rule J9). Each request ended the other's, so neither had a state for longer than a pin lasts. That was [bug 30](bug-30-downloads-that-never-end.md) again.

**Fix.** The node's own name may lease four states, and no lease displaces another. Backups of one height share a lease. A backup of a fifth has only the pins until a lease lapses, 10 s after its backup has ended.
The bound on what leases cost is the same. When it is the node's own turn to be spared, the oldest backup is.

**Test.** `leases::backups_of_one_node_have_a_lease_each_up_to_a_bound` failed without the fix.

**Cost.** A source may keep three more states, within the same bounds on its memory and disk. The lease of a backup that has turned to a newer state lasts 10 s longer.

**Independent attack.** A second tester ran five slow backups at once. All ended, in 41 to 50 s.
