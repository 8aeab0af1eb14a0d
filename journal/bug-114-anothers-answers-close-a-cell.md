# Bug 114: the answers in another tenant's chains closed a congested tenant's cell

**How it showed.** On real processes, with no fault. A rival's cells flooded a shop's front cell, which forwarded their calls. Clients also flooded six other cells of the shop, so that it was congested (rule G5).
From then on every call to the front cell got `Overloaded`, at every node, for as long as the floods lasted. An idle cell of the shop answered in 0.3 s.

**Cause.** A congested tenant takes calls only for cells with under 64 messages waiting (U8). Rule I5 holds the rival's calls to 32, so that they alone cannot close a cell. But the answers to the forwards come from the shop's own next cell,
there may be hundreds (Q10), and they were counted as the front cell's own load. So were forwarded calls, at the next cell. Several tenants could also close a cell with 32 calls each.

**Fix.** A cell's own load leaves out every message of a chain that another tenant began, both for U8 and for G5. The cell's row already counted the forwarded calls among those, for G5 alone, and now counts them all.

- *Old rows.* The count in a row of versions 5 to 7 is too low, never too high. It stops at zero, so it is right once the inbox has had no such message, and until then the cell errs as it used to.
- *Hiding a load.* A tenant that begins its chains at a second tenant gains little. I5 and Q10 bound those messages, the second tenant's quotas bound its chains, and they still count towards U2's limits on the number of messages.
  Clients' calls and timers are in no such chain, so 64 of them still close the cell.

**Tests.** `the_answers_in_another_tenants_chains_do_not_close_a_congested_tenants_cell`, `nor_do_the_calls_of_several_other_tenants_close_it` and `nor_do_they_hide_the_cells_own_load`, in the execution tests.
On real processes the front cell's users now wait 2 to 4 s, with as many messages in its inbox as before.

**Cost.** It changes what a block does, and no format. A call that used to be refused now waits behind the other tenants' messages, as it does when its tenant is not congested.

**Limits.** An answer to a chain that the cell's own tenant began is its own load, whoever gave it. So is whatever a cell sends, or sets a timer for, while it runs another tenant's call.

**Independent attack.** Seven kinds of flood, with forwards to the cell itself and round through other cells, subnets and the rival, kept the row's count equal to the inbox's after every round. No inbox passed 186 messages.

**What is left.** A rival's *costly* messages still close the cell while its tenant is congested, for as long as both floods last. They are not counted, but they set what each of the cell's own is expected to cost. So one cheap call of a user
is over U8's 32nd of a block, and it waits behind the rival's. Beside calls of 15,000,000 gas, 94 of 100 users were refused, and 99 beside chains that came back to the cell for 5,000,000. Beside calls of 2,000,000 none was in that run, though 5 of 20 were in one with a shorter start.
The expected failure is `nor_do_another_tenants_costly_calls_close_it`. A fix is left to try, and has not been built: a second estimate in the cell's row, of its own messages alone, for U8 and G5.
