# Bug 889: the report had a formula after a `;`

**Found by** the tester of the box office. The name `Ann;=1+1;Archer` gave the cell `=1+1` to a reader that splits at `;`, as spreadsheets do where the comma is the decimal mark.

**Cause.** The library guards only a field's start. Our quotes are in the middle of a cell for such a reader, so they protect nothing.

**Fix.** A `'` goes before a formula's sign at the start of a field, and after each `;`, tab or line break, also when spaces or quotes come between. Refusing such names would not mend those that are stored.

**Test.** "no cell of the report is a formula, wherever a spreadsheet splits its lines". No real spreadsheet was tried.

**Cost.** None.
