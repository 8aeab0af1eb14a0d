# Bug 898: the currency XCG was refused

**Found by** the tester of the box office.

**How it showed.** `gatehouse check` said that it was no code of ISO 4217.

**Cause.** The newest `currency-codes` has the list of June 2024.

**Fix.** A table of later codes: XCG and XAD.

**Test.** "prices are exact in each currency's smallest unit".

**Cost, and what else was considered.** The table must be kept up. `Intl` was the other source, but its list depends on the version of Node.js, and its decimals are not always those of ISO 4217.
