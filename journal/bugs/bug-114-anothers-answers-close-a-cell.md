# Bug 114: the answers in another tenant's chains closed a congested tenant's cell

**How it showed.** On real processes, with no fault. A rival's cells flooded a shop's front cell, which forwarded their calls. Clients also flooded six other cells of the shop, so that it was congested (rule G5).
From then on every call to the front cell got `Overloaded`, at every node, for as long as the floods lasted. An idle cell of the shop answered in 0.3 s.

**Cause.** A congested tenant takes calls only for cells with under 64 messages waiting (U8). Rule I5 holds the rival's calls to 32, so that they alone cannot close a cell. But the answers to the forwards come from the shop's own next cell,
there may be hundreds (Q10), and they were counted as the front cell's own load. So were forwarded calls, at the next cell. Several tenants could also close a cell with 32 calls each.

**Fix.** A cell's own load leaves out every message of a chain that another tenant began, both for U8 and for G5. The cell's row already counted the forwarded calls among those, for G5 alone, and now counts them all.

- *Old rows.* The count in a row of versions 5 to 7 is too low, never too high. It stops at zero, so it is right once the inbox has had no such message, and until then the cell errs as it used to.
- *Hiding a load.* A tenant that begins its chains at a second tenant gains little. I5 and Q10 bound those messages, the second tenant's quotas bound its chains, and they still count towards U2's limits on the number of messages.
  Clients' calls and timers are in no such chain, so 64 of them still close the cell.

**Tests.** `the_answers_in_another_tenants_chains_do_not_close_a_congested_tenants_cell`, `the_calls_of_several_other_tenants_do_not_close_a_cell` and `the_answers_in_another_tenants_chains_do_not_hide_a_cells_own_load`, in the execution tests.
On real processes the front cell's users now wait 2 to 4 s, with as many messages in its inbox as before.

**Cost.** It changes what a block does, and no format. A call that used to be refused then waited behind the other tenants' messages (see below).

**Limits.** An answer to a chain that the cell's own tenant began is its own load, whoever gave it. So is whatever a cell sends, or sets a timer for, while it runs another tenant's call.

**Independent attack.** Seven kinds of flood, with forwards to the cell itself and round through other cells, subnets and the rival, kept the row's count equal to the inbox's after every round. No inbox passed 186 messages.

## Costly messages

**How it showed.** That attack found that a rival's *costly* messages still closed the cell. Beside calls of 15,000,000 gas, 94 of 100 users were refused, and 99 beside chains that came back to the cell for 5,000,000.

**Cause.** They were not counted, but they set what each of the cell's own was expected to cost. So one cheap call of a user was over U8's 32nd of a block, and it waited behind the rival's.
In the same way, another tenant's cheap calls hid the cost of a cell's own.

**Fix.** The cell's row has a second estimate, of the messages in no other tenant's chain. U2, U7, U8 and G5 use it, and I5 keeps the first. A tenant's average, which stands in for a new cell's, leaves those chains out too.

- *Old rows.* The second estimate begins as a copy of the first, when the cell next runs a message of another tenant's chain. So an old row, and a cell that no other tenant calls, are read as before.
  If a rival had raised an old row's estimate, the cell's own messages bring it down, by an eighth each.
- *A cell that has run only other tenants' messages* has no estimate of its own. U2 and U7 then use the first, and U8 and G5 go by the number of messages, until one of its own has run.
- *Hiding a load.* Every client's call and every timer counts in the second estimate, and no other tenant can lower it.

**Tests.** `another_tenants_costly_calls_do_not_close_a_cell`, `another_tenants_cheap_calls_do_not_hide_the_cost_of_a_cells_own`, which also reads a row of version 7, and the random stories of
`no_cost_or_rhythm_of_another_tenants_chains_closes_a_cell_that_has_few_users` were seen to fail without the fix. With one user in each round, none of 100 is now refused beside either of the floods above. This was not run on real processes.

**Cost.** It changes what a block does. A cell's row grows by 1 byte, or 5 once it has run another tenant's chain. A cell with no estimate of its own can take 64 costly calls beyond its tenant's limits, once
(`a_cell_that_only_other_tenants_have_called_takes_no_flood_of_costly_calls`). That is fewer than a new cell can take.

**A second tester, on real processes.** In the run that showed the costly calls, 0 of 166 users are now refused, against 82 of 118.

## Waiting behind costly chains

**How it showed.** The same attack found that the users still *waited* behind the rival's messages, until their own calls had piled up to U8's limit and the next were refused. Beside chains that came back to the cell for 15,000,000,
that was 13 of 100 users at one in each round, and 32 of 160 at four. The second tester saw 134 of 264 refused on real processes, against 6 without the rival.

**Cause.** An inbox was one queue. I5 and Q10 bound the rival's messages mostly by their number, to some hundreds, and a congested tenant's cell runs one costly message in each of its turns.

**Fix.** Rule I8: a cell's own messages overtake those of other tenants' chains. An overtaken message keeps its row, and the inbox's front moves past it, so no second queue is stored.

- *Order.* A new table names the cells that have overtaken messages in an inbox, and their later messages are overtaken too. Clients' calls and timers are never overtaken, so they keep their order.
- *Starvation.* Overtaking spends only gas that the other tenants' chains have used in that cell, and at most 1,000,000 is saved. In 60 rounds 53 of the rival's steps ran with no users, and 50, 48 and 16 beside
  floods of calls that burn 0, 200,000 and 15,000,000.
- *Old rows.* A row without the new field has nothing overtaken, and an old inbox is read as it is. Its calls begin to overtake once one of the other tenant's messages has run.

**Tests.** `users_calls_do_not_pile_up_behind_another_tenants_costly_chains`, `an_answer_that_must_stay_behind_another_tenants_chains_holds_up_no_client` and `an_inbox_of_version_8_is_overtaken_too` were seen to fail without the fix.
The random stories of `overtaking_loses_nothing_and_keeps_each_senders_order` were seen to fail without the table of senders, and `no_flood_of_a_cells_own_calls_starves_another_tenants_chains` without the credit.
This was not run on real processes.

**Cost.** It changes what a block does. A cell's row grows by 1 byte, or 17 while its inbox has such chains, and each message that is overtaken costs its cell's tenant about 2,200 gas.
Another tenant's chains in a cell that its own clients flood may have only one turn in five. A client's call may now run before a message that a cell sent earlier, if that is in another tenant's chain or behind one from the same cell.
No promise gave those an order. A cell that no other tenant's chain reaches runs as before.

**Independent attack.** A tester who did not write rule I8 attacked it on real processes, and it held. Three runs of tangled tenants with backlogs in their inboxes and a lying node, two of them with cut links, broke no promise.

**What is left.** If the rival's chains come to the front cell from a second cell, all that the second sends it later must stay behind them (promise P5), and that includes the answers to the users' own forwards.
That wait cannot be avoided once the chains have been sent. But those answers are the cell's own load, so 64 of them close it, even to users who do not need the second cell. When each of 4 users in a round was forwarded there,
112 of 240 were refused. When one in ten was, none. The expected failure is `nor_do_the_answers_to_its_users_calls_pile_up_behind_those_chains`.

We considered two more steps, and built neither. If such answers were left out of the load, one message of a rival's could hide a real flood from G5. And to pace the chains by gas, Q10 would need to know at the first cell
what a step will cost some cells later, which the rival chooses afresh for each chain.

**Closed.** Those answers now wait in [a queue apart from clients' calls](../inbox-turns.md), so they close the cell to nobody, and still count for G5. The test passes as
`answers_that_pile_up_behind_another_tenants_chains_do_not_close_the_cell`.
