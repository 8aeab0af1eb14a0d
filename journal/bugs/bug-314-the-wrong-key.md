# Bug 314: a deployment with the wrong key was said to have an unknown outcome

**How it showed.** A new user deployed with another key, or forgot `--tenant`. `tess` said "the call's outcome is unknown after 4.4ms … do not sign it anew", and named neither the key nor the tenant.

**Cause.** The replicas turned the call away as `NotOwner`. A rejection proves nothing of a call, so the client was right to say "unknown". But the call should not have been signed.

**Fix.** `tess deploy`, `family` and `delete` first read the tenant's row, with proof. If the key is none of its owners' they sign nothing, and name the key, the tenant and the two flags.

**Test.** `tess`'s `a_wrong_key_and_a_call_to_a_manager_are_named_as_such`.

**Cost.** An upgrade makes one more read. A creation made it already.
