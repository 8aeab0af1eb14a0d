# Bug 793: `--all` upgraded some cells, and then refused

**Who found it.** The tester of cells, on real processes.

**How it showed.** A release dropped an item in which one of three cells had data, and gave a map a new generation. Two cells were upgraded.

**Cause.** For a new generation, the check tried only the first rows of the copy, and nothing that follows it.

**Fix.** It now tries the rest of the upgrade too, if the trial copy is whole or no `#[upgrade]` handler will run.

**Tests.** `all_checks_for_leftover_data_even_if_a_map_gets_a_new_generation`.

**Cost.** A check may take two messages' gas.

**What is left.** For a map that takes many blocks, the check cannot try the later rows, or handlers that would read them.
