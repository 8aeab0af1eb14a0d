# Bug 141: interrupting one backup made another spin for ever

**How it showed.** A tester of the operator's tools found it. Two backups read one node, and one was interrupted. In 4 tries of 16 the other then used a whole core for ever, and kept its folder locked.

**Cause.** The node paired answers with questions by their order, so the piece that was being made for an asker that had left went to the next. The backup ignored a piece with the wrong number,
and then looped without asking anything, since its request was still open.

**Fix.** The node catches only the answer to the question that it waits for. Every download numbers its requests from zero, so comparing their numbers would not do: the node gives each request a number
of its own, and puts the asker's back in the answer. In the backup, each turn of the loop now asks a question, and an answer to another is an error.

**Tests.** `repairs::a_backup_ends_if_its_source_answers_another_question` failed without the fix. The node's `the_answer_to_an_asker_that_has_left_goes_to_no_other` needs the new code, and failed
both when that took any piece and when it kept the askers' numbers.

**Cost.** The node copies each piece once more.

**Independent attack.** A second tester killed three backups of one node at random through 63 rounds, and none hung.
