# Bug 10: `tess-types` copied code from a module into its output

**How it showed.** A valid module whose interface had one extra field made `tess-types` print a statement, which ran when the file was
imported.

**Cause.** The generator took the module's JSON to be of the type that it declared, and printed the names of a declaration's fields
unquoted. A type named `constructor` also printed a function's text, and names could hold line separators, controls or `</script>`.

**Fix.** The generator first copies each declaration into the shape that it knows, drops other fields, and refuses anything of the wrong
shape. So only names are left of the module's text. A name is printed as a plain word if it is one, and otherwise as a string in printable
ASCII. The name on the command line must be a word. Nothing else in the project makes code from a module: the console and `tess` only show
its names.

**Tests.** The three in `sdk/typescript/tests/generate.test.ts`.

**Cost.** None. The output for the shipped cells is the same.

**Independent attack.** Nothing was found. 8,400 random interfaces were made of hostile names, types of the wrong shape and extra fields. The generator refused
2,400. The output for each of the others was printable ASCII, compiled to its one constant and nothing else, and ran no code when it was evaluated.
