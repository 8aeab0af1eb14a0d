# Bug 1002: `tess usage` showed another height's quota under its certificate

**Found by** the tester of the core, in a record of requests under restarts.

**How it showed.** "Certified at height 86: a quota of 20 MiB", when at that height it was 22.

**Cause.** Statements, terms and controls were three reads, each page at the newest height, and the result bore the certificate of the statement's page.

**Fix.** One read asks for all three, and further pages are of its height. If the source no longer has that, the read begins again at a retained height, at each source in turn. TypeScript's `usageOf` reads one row, and never had the bug.

**Test.** `usage_shows_the_terms_of_its_certificates_height`.

**Cost, and what else was considered.** The pages come one after another. Always retaining a height was simpler, but a subnet that lags retains none, and that is when an operator wants its usage.
