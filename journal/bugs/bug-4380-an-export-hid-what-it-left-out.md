# Bug 4380: an export that lacked a subnet did not say so

**Found by** a reviewer, by reading the manual.

**How it showed.** `tess export --without-subnet 1` warned only on its own terminal. Whoever imported the file, perhaps days later, was told of success, though the tenant's cells on that subnet were gone. A tenant takes only one import.

**Cause.** The file did not record the subnets that were left out.

**Fix.** Format 5 records them, and `tess import` refuses before any change unless it is given the same option.

**Test.** `an_export_without_a_subnet_needs_the_same_word_and_that_subnet_and_then_has_its_families`.

**Cost.** A new format, which older releases refuse. Nothing can show that a silent subnet has no cell, so a wrong word that is given twice still loses those cells. Files of format 4 cannot say what they lack.
