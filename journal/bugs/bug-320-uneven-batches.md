# Bug 320: honest authors' calls were turned away while gas went unused

**How it showed.** On one subnet of four nodes, routing turned away 1 to 3% of the calls that had been checked and ordered, with a third of the gas in use. With a backlog it was 25 to 30%.

**Cause.** Rule `calls.share` held an author to twice what the (f + 1)-th busiest had in the same block. Honest authors are equally busy only over several blocks: two batches of one often meet in a block that has none of another.

**Fix.** The share follows each author's recent peak, which fades in 4 s. The (f + 1)-th highest peak is still no more than an honest author's, so liars cannot raise it. They do get twice an honest burst, where they got twice an honest block.
A tenant has the row only once some author has used half of the least share.

| Not built | Why |
|---|---|
| Double the least share, or hold nobody to a share while half of the gas is free | Liars could then fill blocks in a quiet subnet too. |
| Let each author save up what it leaves unused | A liar saves up as well, and every tenant's row would change in every block. |

**Tests.** `busy_authors_get_more_though_their_batches_fall_in_different_blocks` and `a_liars_share_is_back_to_the_least_4_s_after_the_honest_authors_were_busy`.
