# Bug 4064: an import or an admission succeeded, and left a subnet without its families

**Found by** two testers.

**How it showed.** After an import of a file that lacked subnet 1, half of a family's new names could not be created. And a tenant that was admitted to a further subnet with no storage never got its families there.

**Cause.** The import left out each family that lives on such a subnet, since it had not brought the module. The admission dropped every failure of `set_family`, on the assumption that a quota never rises.

**Fix.** The import deploys the family's module from another subnet's part of the file, and sets the family, with the record of its first `init`. If no part has the module, it names the family and exits with 3. An admission sets the families whatever the quota, and counts their rows.

**Test.** `an_export_without_a_subnet_needs_the_same_word_and_that_subnet_and_then_has_its_families`, `an_import_names_a_family_whose_module_was_only_on_the_subnet_that_was_left_out` and `a_tenant_that_arrives_without_storage_has_its_families`.

**Cost.** An import reads the file's modules once more. A tenant may arrive over its quota by the size of its families' rows. Refusing the admission instead would have let a tenant's families block an order.
