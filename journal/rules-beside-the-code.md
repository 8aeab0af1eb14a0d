# Rules beside the code

**Current.**

**The problem.** Five pages of design had 197 KB, of which 155 were the statements of about 350 named rules. They restated the code, constant by constant. A newcomer could not tell the few rules that safety rests on from
those that tune a timer, and the arguments were buried between them. One page, "Between the layers", had 74 KB on eight subjects. To keep the pages short, sentences had been made dense, and a review quoted several that nobody could read once.

## Options

| | Verdict |
|---|---|
| Shorten the pages, and keep every rule in them | Turned down. 80 KB is 230 bytes a rule with no argument at all, so facts would be lost, or sentences made denser still |
| Delete the statements, and let the code speak | Turned down. Most files cite a rule and say only why it exists. Only the page said what the rule as a whole was, and many span several files |
| Move the statements to a reference page | Turned down. The manual would be as long as before, and a constant would still be changed in one place and stated in another |
| Move them to the source, word for word | Half of the gain. It needs only a script, but hides the dense sentences where they are harder to find |
| **State each rule at the head of the file that implements it, rewritten, and keep the problem, invariant and argument in the pages** | Chosen |

## What was done

| | Before | After |
|---|---|---|
| Pages of design | 5, of 197 KB | 15 and an index, of 68 KB, and the code map, of 9 |
| The longest | 74 KB | 8 KB |
| Rules stated in those pages | 351 | 34 |
| Rules stated in the source | 0 | 326, in about 200 files |
| ARCHITECTURE.md | 22 KB | 14 KB, with the table of crates moved to the code map |

A rule stayed in the pages if a proof cites its exact words, as with the signer's, or if tenants and operators need its table. Nine rules that users' pages name are stated in the source too.
The client policy has two implementations. Its rules went to the TypeScript one, which has all of them.

**The text did not shrink.** The source gained about 2,400 lines of comments, because most statements were rewritten in longer, plainer sentences, and the rest were moved as they were. What is gained is that a newcomer reads 68 KB for the whole design,
and that whoever changes a constant has its rule on the same screen.

A script did the moving. It checked that every rule had exactly one new place, and listed each number and quoted name of an old statement that its new file's head lacked. The constants of the crates were also read beside the statements.
Neither check shows that a rewritten sentence means the same. Where an old sentence had two readings, we chose one, and checked about five of those against the code. One was wrong: `quota.paced` counts for a tenant, and we had written "a cell". Others may remain. The old pages are in 5b45ca46, and have the last word on what was meant.

## The test

The old test asked only that a cited name appear somewhere in the manual, so a mention passed for a statement. Now each rule has exactly one statement, after its name in bold, and whatever the code or the manual calls a rule must have one.
So must every name in the design pages. Nothing checks that a rule has a test, and nothing did before.

## What had gone stale

- The table of queues cited `admission.delay`, which `admission.window` had replaced.
- A slice that cannot be decoded was said to fall under `start.ask-marks`. Two pages had each had a rule S6, and [the renaming](rule-names.md) had picked the wrong one. It is `slices.whole`.
- The cleaner was said to read 4 MiB for each block, where its step is 2 MiB.
- The page repeated the type of a stream's message, without its typed names or its flag for ids. The rows' layout now points to the type itself.
- ARCHITECTURE.md's steps for a host function left out queries, which implement `Host` in Rust and have their own host in TypeScript.

## What is left

A statement and its constants are now in one file, or in neighbouring ones, but nothing holds them together. Some heads say a thing twice, once as the file's purpose and once as the rule.
The rules are no fewer. `time.clocks`, `quota.paced` and `quota.waiting` are still hard to read, and that is the mechanisms' fault more than the wording's.
