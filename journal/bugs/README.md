# Bugs

One page for each: how it showed, its cause, the fix, the test and the cost. Those that are still open are under [Known issues](../../docs/reference/known-issues.md).

| | |
|---|---|
| 1 | [a block was finalized whose batch nobody held](bug-01-unheld-batch.md) |
| 2 | [one valid module stopped every node](bug-02-compiler-refusals.md) |
| 3 | [a quota or a suspension took a buyer's money, or gave a seat two holders](bug-03-chains-cut-short.md) |
| 4 | [one liar made `tess admit` give a tenant back to its former owner](bug-04-stale-write-back.md) |
| 5 | [liars stopped a subnet with TLS session tickets](bug-05-session-tickets.md) |
| 6 | [requests for the status outlived their connection](bug-06-status-requests.md) |
| 7 | [the storefront said that a purchase had failed, and it then went through](bug-07-purchase-without-verdict.md) |
| 8 | [reads went back across tabs, after `Accepted`, and between runs of `tess`](bug-08-reads-go-back.md) |
| 9 | [a backup's keeper could have any file overwritten](bug-09-links-in-a-backup.md) |
| 10 | [`tess-types` copied code from a module into its output](bug-10-code-in-types.md) |
| 11 | [a node needed many times more memory to start than to run](bug-11-memory-at-start.md) |
| 12 | [prefetching was unpaid, and one call made every block 70 times slower](bug-12-unpaid-prefetching.md) |
| 13 | [three slow clocks stopped a subnet while four nodes were down](bug-13-slow-clocks.md) |
| 14 | [a stranger's early calls shut out all of a tenant's callers](bug-14-early-calls-use-up-shares.md) |
| 15 | [an outcome was pruned before it had ever been certified](bug-15-outcome-pruned-uncertified.md) |
| 16 | [an upgrade falsified data in silence, and a timer that failed left no trace](bug-16-silent-failures.md) |
| 17 | [a callee could keep its caller's clean-up from running](bug-17-clean-up.md) |
| 18 | [tickets vanished from a full account](bug-18-full-account.md) |
| 19 | [a test failed now and then](bug-19-series-of-ranks.md) |
| 20 | [with one distant honest node, four liars stopped finalization for as long as they liked](bug-20-false-distances.md) |
| 21 | [after 40 minutes of unfinalized rounds the chain was too large to send](bug-21-long-chains.md) |
| 22 | [with a slow network or slow disks, and no fault, a subnet answered nothing](bug-22-slow-subnets.md) |
| 23 | [liars left long timers behind, and dated a call 7 s before it was signed](bug-23-long-timers.md) |
| 24 | [while nothing was finalized, memory and the log grew by 450 MiB an hour (partly open)](bug-24-hoarded-batches.md) |
| 25 | [a call without a quorum vanished, and a gateway's subscriptions fell silent](bug-25-requests-that-vanish.md) |
| 26 | [one restart at an upgrade's stop left the subnet stuck, and an upgrade finalized heights twice](bug-26-upgrade-stop.md) |
| 27 | [replicas and gateways served states older than rule H5 allows](bug-27-old-states.md) |
| 28 | [a node that begins to lie after a wiped one was repaired could have a second block finalized](bug-28-later-liar.md) |
| 29 | [a subnet that needed a returning node finalized nothing until its download ended (partly open)](bug-29-finalizing-waits-for-a-download.md) |
| 30 | [a tenant's writes kept a node from ever catching up](bug-30-downloads-that-never-end.md) |
| 31 | [one deep key that kept changing kept a node from catching up](bug-31-deep-keys.md) |
| 32 | [one liar kept a returning node from its snapshot](bug-32-trickled-batches.md) |
| 33 | [one bad bit on each disk lost the subnet's state](bug-33-rot.md) |
| 34 | [requests for outlines could take over the thread that executes](bug-34-costly-outlines.md) |
| 35 | [an interrupted backup made the last good one unusable](bug-35-interrupted-backups.md) |
| 36 | [a restored subnet's new messages were dropped in silence](bug-36-streams-after-a-restore.md) |
| 37 | [the operator's procedures did not work as written](bug-37-operators-procedures.md) |
| 38 | [protocol version 5 named five formats](bug-38-one-version-one-format.md) |
| 39 | [buys got a certified `busy` with no fault anywhere](bug-39-undeserved-busy.md) |
| 40 | [one tenant starved all traffic into a subnet](bug-40-stream-windows.md) |
| 41 | [a subnet that was cut off stopped a tenant's calls on healthy subnets](bug-41-outcome-room-of-unanswered-calls.md) |
| 42 | [chains that waited for a slow subnet made a tenant `Busy` towards healthy ones (partly open)](bug-42-stuck-chains.md) |
| 43 | [one tenant's calls to another's cell shut out that tenant's users and its owner](bug-43-another-tenants-flood.md) |
| 44 | [reads from the disk were unpaid](bug-44-unpaid-disk.md) |
| 45 | [one liar skipped passes, and filled a tenant's storage for good](bug-45-liar-skips-passes.md) |
| 46 | [keys that belonged to no user could hold every seat](bug-46-strangers-hold-seats.md) |
| 47 | [one address's nonces kept all new users out for ever](bug-47-nonces-fill-storage.md) |
| 48 | [one address kept a tenant's allowance for outcomes full](bug-48-outcome-allowance.md) |
| 49 | [one burst at a costly handler shut out the tenant's other cells for a minute](bug-49-burst-at-one-cell.md) |
| 50 | [dropped early calls filled the table of waiting calls](bug-50-dropped-early-calls.md) |
| 51 | [a short suspension reordered timers](bug-51-timers-and-suspension.md) |
| 52 | [five of thirteen could leave the ceremony with the whole certifying key](bug-52-late-dealer.md) |
| 53 | [one address took a gateway past its memory limit](bug-53-uncounted-buffers.md) |
| 54 | [one message froze the TypeScript client for minutes](bug-54-frozen-by-one-message.md) |
| 55 | [one liar silenced a Rust subscription for ever, and failed reads](bug-55-overtaken-for-ever.md) |
| 56 | [one liar failed every read of several pages](bug-56-dripping-pages.md) |
| 57 | [four replicas that said `NonceEarly` blocked calls at honest gateways](bug-57-every-nonce-early.md) |
| 58 | [a Rust client's nonces went wrong with no liar](bug-58-stranded-nonces.md) |
| 59 | [a TypeScript call with a timeout could wait for ever](bug-59-lost-timeouts.md) |
| 60 | [a gateway stayed deaf long after a partition had healed](bug-60-silent-partition.md) |
| 61 | [one lying replica stalled a gateway with empty fragments](bug-61-empty-fragments.md) |
| 62 | [a replica that padded its proofs had a gateway throw out its subscribers](bug-62-padded-proofs.md) |
| 63 | [four liars taught a gateway to wait for them](bug-63-taught-to-wait.md) |
| 64 | [`tess` trusted a `.tess` folder that another user had planted](bug-64-planted-folder.md) |
| 65 | [a cheat in the ceremony had an honest member blamed](bug-65-replayed-transcript.md) |
| 66 | [a relay joined the links of two networks](bug-66-relayed-hello.md) |
| 67 | [under a low limit on files, a stranger used them all up](bug-67-open-files.md) |
| 68 | [the stale mark, and the renewed heights](bug-68-stale-mark-and-renewed-heights.md) |
| 69 | [`drill weak-makers` did not fill its blocks](bug-69-blocks-not-full.md) |
| 70 | [a suspension held other tenants' chains (partly open)](bug-70-chains-held-by-a-suspension.md) |
| 71 | [the first fixes for `busy` let a tenant pass its quota of calls in flight](bug-71-overdrafts-of-calls-in-flight.md) |
| 72 | [what a cell forwarded for another tenant kept its own users waiting at the next cell](bug-72-forwarded-floods.md) |
| 73 | [a call that needed room towards two subnets was overtaken for as long as a rush lasted](bug-73-calls-that-need-two-subnets.md) |
| 74 | [a call that waited for room could stay `Accepted` for ever](bug-74-calls-that-wait-for-ever.md) |
| 75 | [chains that were stuck kept all callers of their cell out](bug-75-held-back-by-stuck-chains.md) |
| 76 | [another tenant's calls used up a tenant's calls in flight, through a cell that forwards them](bug-76-floods-through-a-forwarding-cell.md) |
| 77 | [a call that touched many rows failed once its tenant was large](bug-77-limit-on-the-disk.md) |
| 78 | [an endless chain stores past its tenant's quota for ever (open)](bug-78-endless-chains-store-for-ever.md) |
| 79 | [one message could hold its block for over 5 s of reads from the disk (open for slow disks)](bug-79-one-message-waits-for-the-disk.md) |
| 80 | [a Rust subscription got nothing from sources that were 2 s away](bug-80-distant-subscriptions.md) |
| 81 | [a slow subnet that was nearly idle refused most calls as `Overloaded`](bug-81-overloaded-when-slow.md) |
| 86 | [liars could keep each confirmation to one node](bug-86-confirmation-kept-to-one-node.md) |
| 90 | [two bad gateways could end a call although a good one was listed](bug-90-gateways-end-a-call.md) |
| 91 | [a tenant's writes made a replica drop retained heights early](bug-91-retained-heights-go-early.md) |
| 92 | [a busy subnet replayed its logs for over 5 s after a power cut (open for work that needs no admission)](bug-92-long-replays.md) |
| 93 | [the limits on dials kept a call from the good gateway](bug-93-dials-run-out.md) |
| 94 | [a slow subnet served states that were over 5 s old](bug-94-old-states-on-slow-subnets.md) |
| 95 | [a node fell out of service just after its network had healed](bug-95-lost-questions-for-batches.md) |
| 98 | [a gateway said that a height was gone when its page was only late](bug-98-late-pages.md) |
| 99 | [`tess up` missed a Ctrl-C that came just as it was ready](bug-99-early-signals.md) |
| 100 | [the storefront said "Nothing changed" of a purchase that may have taken the money](bug-100-nothing-changed.md) |
| 104 | [one paced call let another tenant's flood go ahead of a cell's own users](bug-104-floods-behind-a-paced-call.md) |
| 105 | [a send in another tenant's chain was refused below the quota](bug-105-sends-refused-below-the-quota.md) |
| 106 | [in a long outage, a buy that needed only healthy subnets failed](bug-106-buys-failed-in-a-long-outage.md) |
| 107 | [a call can be turned away while its quota of calls in flight has room (open)](bug-107-turned-away-below-the-quota.md) |
| 108 | [cheap calls let another tenant queue any number of costly ones](bug-108-cheap-calls-widen-a-pace.md) |
| 109 | [a tenant's cells took turns at a flood, and made a queue without end](bug-109-cells-take-turns-at-a-flood.md) |
| 110 | [what was held or had waited never ran while its tenant's other cells were busy](bug-110-held-work-starved.md) |
| 111 | [a row that outgrew 1 MiB stopped its subnet for good](bug-111-rows-too-large-to-store.md) |
| 113 | [a node that had once overtaken a download fell behind without beginning another](bug-113-no-second-download.md) |
| 114 | [the answers in another tenant's chains closed a congested tenant's cell](bug-114-anothers-answers-close-a-cell.md) |
| 118 | [a node that had spooled too much could give its download up for ever](bug-118-spool-gives-up-for-ever.md) |
| 123 | [after an outage, each silent replica held a gateway's call for 5 s](bug-123-stranded-at-liars.md) |
| 124 | [a long read that lost its height began again, and missed the drill's limit](bug-124-long-reads-began-again.md) |
| 125 | [a browser that is kept waiting has more connections, and dials more often, than is promised](bug-125-more-connections-and-dials.md) |
| 126 | [a dead gateway kept a Node.js program from ending](bug-126-sockets-that-lingered.md) |
| 133 | [an upgrade could stop below saved calls](bug-133-stop-behind-the-log.md) |
| 134 | [a node that got too few shares in time never asked for a certificate](bug-134-no-certificates.md) |
| 135 | [a former owner's calls ran after it had been replaced](bug-135-former-owners-calls.md) |
| 136 | [a stranger's copy of a call had its holder told `PassRequired`](bug-136-copies-without-a-pass.md) |
| 137 | [requests for randomness kept an owner from its manager](bug-137-randomness-before-the-owner.md) |
| 138 | [`tess up` overwrote a real network's `operator.key`](bug-138-operators-key-overwritten.md) |
| 139 | [`tess admit 0` gave the whole network to a tenant](bug-139-operator-given-away.md) |
| 140 | [`tess backup` reported success for a damaged backup, and never mended it](bug-140-rotten-backups.md) |
| 141 | [interrupting one backup made another spin for ever](bug-141-anothers-piece.md) |
| 142 | [a refreshed backup never freed its old data](bug-142-backups-that-grow.md) |
| 143 | [the storefront lost a buyer's key, and with it tickets and money](bug-143-lost-keys.md) |
| 144 | [after an upgrade, clients decoded bytes by another module's interface](bug-144-decoded-by-another-module.md) |
| 145 | [the interface and the clients changed or hid values in silence](bug-145-values-changed-in-silence.md) |
| 146 | [a read of several pages showed a state older than its user's own confirmed call](bug-146-long-reads-overtaken.md) |
| 147 | [the TypeScript client gave up and forgot a call that it knew to be accepted](bug-147-accepted-calls-forgotten.md) |
| 148 | [a scan of over 2 MiB trapped, and Gatehouse failed large holds and buys](bug-148-scans-and-large-parties.md) |
| 149 | [a node that came back to a busy subnet stayed behind, and stalled it when it was next needed (partly open)](bug-149-behind-a-busy-subnet.md) |
| 150 | [a TypeScript call was stuck behind an earlier one whose wait had ended](bug-150-stuck-behind-a-call.md) |
| 151 | [enrolling a visitor again destroyed a ticket](bug-151-enrolled-twice.md) |
| 152 | [a watch of several pages was not marked as stale if the silence began between its pages](bug-152-silence-between-pages.md) |
| 153 | [the Rust client could not start through a gateway that was listed late](bug-153-late-gateways.md) |
| 154 | [each restart during a repair threw the download away, and left it on the disk](bug-154-repairs-begin-again.md) |
| 155 | [two backups of one node took each other's lease](bug-155-backups-share-a-lease.md) |
| 156 | [an upgrade could falsify a library's stored item, or drop a list's entries](bug-156-unchecked-stored-items.md) |
| 157 | [one liar made `tess status` say that an upgrade's stop was reached](bug-157-false-count-of-stops.md) |
| 158 | [an upgrade dropped every proof of a lie](bug-158-proofs-lost-in-an-upgrade.md) |
| 159 | [a refund in a library's answer handler never ran](bug-159-handlers-in-libraries.md) |
| 160 | [after Ctrl-C, the verdict of a `tess call` could never be had](bug-160-interrupted-calls.md) |
| 161 | [a node whose disk hung kept every later batch in memory, and said that it was serving](bug-161-hung-disks.md) |
| 162 | [of 2,000 calls made at once by one TypeScript client, none ran](bug-162-bursts-of-calls.md) |
| 163 | [one stranger stopped the ceremony, and an honest member was named](bug-163-stranger-at-the-ceremony.md) |
| 164 | [under a low limit on open files, a tenant's modules stopped every node](bug-164-modules-use-up-files.md) |
| 165 | [the simulator's links stayed slow after they had been healed](bug-165-links-stayed-slow.md) |
| 166 | [idle nodes did not notice that their clocks had been set right](bug-166-clocks-set-right-unnoticed.md) |
| 170 | [large replies made a restart of the subnet take over 5 s](bug-170-replies-read-at-start.md) |
| 171 | [a node whose machine had been suspended served states of any age](bug-171-suspended-machines.md) |
| 172 | [a node that kept stopping on a full disk raised no alert](bug-172-restarting-node-raises-nothing.md) |
| 173 | [a node that had caught up waited for two more blocks before it served](bug-173-repair-waits-for-new-blocks.md) |
| 174 | [liars could hold calls between subnets for just over a test's second](bug-174-runs-of-lying-makers.md) |
| 184 | [`tess deploy`, run again, converted stores twice](bug-184-accepted-but-not-run.md) |
| 185 | [a set of pairs that became a map dropped stored entries](bug-185-set-becomes-a-map.md) |
| 186 | [two types that are encoded alike changed places unseen](bug-186-types-change-places.md) |
| 187 | [an `#[upgrade]` handler that stayed in the source converted the store again](bug-187-leftover-upgrade-handlers.md) |
| 188 | [`Raw` anywhere but last changed values in silence](bug-188-raw-not-last.md) |
| 189 | [two stored items of one name made `tess read` show a false value](bug-189-stored-items-of-one-name.md) |
| 190 | [the wrong clocks of nodes that were switched off kept their say](bug-190-clocks-of-absent-nodes.md) |
| 191 | [one second of failed reads stopped a subnet until a node was restarted](bug-191-reads-that-fail-for-a-while.md) |
| 192 | [a cell's own cheap calls let 32 costly calls of a rival go ahead of its users](bug-192-cheap-calls-dilute-an-estimate.md) |
| 193 | [a TypeScript watch gave bytes that the application had changed as certified](bug-193-changed-bytes-given-again.md) |
| 194 | [the Rust client's `OutcomeLog` skipped pruned outcomes in silence](bug-194-pruned-outcomes-skipped.md) |
| 195 | [a Rust call behind a rejected one was stuck, and then ran after a later one](bug-195-stuck-behind-a-rejected-call.md) |
| 196 | [the storefront never watched again if its worker's script could not be fetched once](bug-196-watch-ends-with-its-worker.md) |
| 197 | [one visitor can take all of the demo shop's accounts](bug-197-one-visitor-takes-every-account.md) |
| 198 | [with a shared target folder, `tess build` gave another folder's module](bug-198-another-folders-module.md) |
| 199 | [the console did not mark a cell's state as stale](bug-199-console-shows-stale-state.md) |
| 200 | [beside a dead subnet, commands hid what they had missed, or skipped healthy subnets](bug-200-beside-a-dead-subnet.md) |
| 201 | [a bad sector in the log or a manifest kept a node from starting](bug-201-bad-sector-at-a-start.md) |
| 204 | [after an upgrade, a watch showed an old state as fresh for a whole outage](bug-204-stale-mark-after-an-upgrade.md) |
| 205 | [a dead subnet held up a TypeScript client's reads and calls on a healthy one](bug-205-one-fetch-for-all-subnets.md) |
| 206 | [`tess read` showed part of a store as all of it](bug-206-read-left-entries-out.md) |
| 207 | [the TypeScript client forgot a call before it had told the application](bug-207-forgotten-before-it-was-told.md) |
| 208 | [a node that was short of memory never told waiting clients their verdicts](bug-208-outcome-proved-too-early.md) |
| 209 | [`tess backup` from a cut-off node reported success for a state of any age](bug-209-old-backup-as-a-success.md) |
| 210 | [a node that finds damage drops its retained heights early](bug-210-damage-drops-retained-heights.md) |
| 211 | [a read with a limit of 1.5 ended a Node.js program](bug-211-a-limit-of-one-and-a-half.md) |
| 212 | [a node that is rewound at an upgrade's stop can sign a second header there](bug-212-second-header-at-a-stop.md) |
| 213 | [no later release could open a state of version 1 or 2](bug-213-states-of-the-first-versions.md) |
| 214 | [`tess up` refused the folder of an older `tess up`](bug-214-local-networks-could-not-upgrade.md) |
| 217 | [one name could mean two cells, and `tess` picked either](bug-217-one-name-two-cells.md) |
| 218 | [five more ways in which a plain deploy falsified a stored value](bug-218-deploys-changed-meanings.md) |
| 219 | [a caller's upgrade was refused for an item that only its callee stores](bug-219-refused-for-a-callees-item.md) |
| 227 | [a timer that fell due while storage was full was lost](bug-227-timers-lost-to-a-shortage.md) |
| 228 | [the module cache outlived a patch of the compiler](bug-228-code-of-an-older-compiler.md) |
| 229 | [a false `realign` dropped messages](bug-229-false-realign.md) |
| 233 | [a `stop_at` in milliseconds was taken in silence](bug-233-stop-in-milliseconds.md) |
| 234 | [nodes without their folders founded a second chain](bug-234-second-chain.md) |
| 235 | [an intact node gave up its chain for a higher one](bug-235-another-chain-adopted.md) |
| 240 | [an honest maker was demoted after a round with two notarized blocks](bug-240-blamed-after-a-split-round.md) |
| 245 | [anyone could sign for a key of small order](bug-245-keys-of-small-order.md) |
| 246 | [a browser could delete a buyer's only key](bug-246-a-browser-deletes-the-only-key.md) |
| 247 | [an argument that said one thing twice was signed](bug-247-repeated-fields.md) |
| 248 | [a gift that was tried again gave away another ticket](bug-248-another-ticket-on-a-retry.md) |
| 253 | [an overloaded sale was audited while it was still draining](bug-253-audit-of-a-draining-network.md) |
| 257 | [a release that deleted a conversion reached cells that needed it](bug-257-conversions-were-lost.md) |
| 258 | [a conversion that was rewritten under its old name was skipped](bug-258-a-conversions-name-used-again.md) |
| 259 | [a library's conversion was skipped](bug-259-a-librarys-conversion-skipped.md) |
| 260 | [a type's const parameter changed unseen](bug-260-const-parameters.md) |
| 261 | [rolling back a new variant locked out every untyped caller](bug-261-a-rollback-locked-out-callers.md) |
| 269 | [liars of different times together stopped an honest node](bug-269-forged-offers-added-up.md) |
| 270 | [`tess up` finished an upgrade that had gone stale](bug-270-stale-local-upgrade.md) |
| 271 | [one fast clock that went round a distant subnet moved block time by a day](bug-271-a-fast-clock-goes-round.md) |
| 272 | [the bridge ran calls that it had said it no longer sent](bug-272-the-bridge-revived-calls.md) |
| 273 | [the bridge read a state below an answer that it had just repeated](bug-273-a-read-below-a-kept-answer.md) |
| 274 | [different conversions had one digest, and a const parameter could still hide](bug-274-different-conversions-one-digest.md) |
| 275 | [a library's conversions ran in the wrong order](bug-275-a-librarys-conversions-out-of-order.md) |
| 276 | [a library can drop a conversion unseen](bug-276-a-library-drops-a-conversion.md) |
| 290 | [a node with slow checkpoints never caught up with a full subnet](bug-290-slowed-node-never-fetches.md) |
| 308 | [on a thin link a download began again when its offers lapsed](bug-308-lapsed-offers-restart-a-download.md) |
| 314 | [a deployment with the wrong key was said to have an unknown outcome](bug-314-the-wrong-key.md) |
| 315 | [a manager had always "just been upgraded"](bug-315-calling-a-manager.md) |
| 316 | [a panic behind a forward left no trace](bug-316-a-panic-left-no-trace.md) |
| 317 | [`tess build` passed modules that replicas refuse](bug-317-built-but-refused.md) |
| 320 | [honest authors' calls were turned away while gas went unused](bug-320-uneven-batches.md) |
| 321 | [groups could keep a tenant's other cells from running](bug-321-groups-took-every-block.md) |
| 330 | [a sale on cold state collapsed](bug-330-cold-state-collapses.md); 13 nodes still need more than one disk |
| 331 | [an old version kept every changed path in memory](bug-331-old-versions-fill-memory.md) |
| 340 | [when CPU was short, every node checked every call](bug-340-all-nodes-check-every-call.md) |
| 341 | [honest makers made rival blocks](bug-341-honest-rivals.md) |
| 342 | [a replay stopped at an earlier epoch's first block](bug-342-gap-at-an-epochs-first-block.md) |
| 350 | [a short backlog gave long waits](bug-350-a-lottery-of-retries.md) |
| 351 | [admission took slow blocks for a queue](bug-351-slow-blocks-taken-for-a-queue.md) |
| 360 | [a wrong share for an epoch's last block could not be taken back](bug-360-wrong-share-for-a-last-block.md) |
| 361 | [the simulator finds block time ahead where half of the clocks are fast](bug-361-lapsed-clock.md) |
| 362 | [the simulator judged an ended epoch's blocks by old clocks](bug-362-clocks-of-an-ended-epoch.md) |
| 370 | [the busiest cells were ranked by messages, so the runbook throttled the wrong tenant](../usage.md) |
| 371 | [`tess call` hung while `tess deploy` waited for a migration](../migration.md#mistakes) |
| 380 | [a newcomer to an added subnet could not start](bug-380-newcomer-of-an-added-subnet.md) |
| 381 | [an activation stopped every node that could not write its keys](bug-381-unwritable-key-folders.md) |
| 382 | [a resharing overwrote an added subnet's founders](bug-382-founders-overwritten.md) |
| 400 | [under overload, a busy cell's accepted calls waited for seconds](bug-400-accepted-calls-starve-at-a-busy-cell.md) |
| 401 | [a call ran, and nobody was told](bug-401-a-call-ran-unwatched.md) |
| 440 | [only one node at a time could be restored from a backup](bug-440-one-reader-of-a-backup.md) |
| 441 | [streams waited for a subnet's newcomers, and blamed an honest node](bug-441-streams-after-a-handover.md) |
| 442 | [a few calls slept through the end of a switch of release](bug-442-calls-slept-through-a-switch.md) |
| 450 | [two cells from `tess new` could not use each other](bug-450-cells-could-not-use-each-other.md) |
| 451 | [the event took a provider's error for a decline](bug-451-an-error-taken-for-a-decline.md) |
| 460 | [a newcomer that is ordered into a second seat keeps the number of the first](bug-460-a-newcomer-keeps-its-first-seat.md) |
| 461 | [a stream stayed stopped after all of a subnet's members had moved](bug-461-a-subnet-that-nobody-told.md) |
| 462 | [a gateway that had just started denied an added subnet](bug-462-a-gateway-denied-an-added-subnet.md) |
| 463 | [lying leavers can keep a client with the founding file from the newcomers](bug-463-leavers-hide-the-newcomers.md) |
| 480, 481 | [one digest stood for conversions that did different things](bug-480-twin-conversions.md) |
| 500 | [calls that ran unheard made the checker report violations](bug-500-unheard-outcomes.md) |
| 501 | [a local network's upgrade would have replayed old blocks in another order](bug-501-replayed-in-another-order.md) |
| 502 | [the simulator reports a vote whose parent is in no log](bug-502-a-parent-from-the-checkpoint.md) |
| 550 | [a leaver that ran on never answered the calls that it had taken](bug-550-a-leaver-kept-its-callers.md) |
| 551, 552 | [two procedures failed on nodes that were installed as the guide says](bug-551-procedures-under-systemd.md) |
| 553 | [a call that named an added subnet ran differently on nodes that had restarted](bug-553-execution-saw-added-subnets.md) |
| 570 | [an upgrade handler's digest left out its parameters' types](bug-570-a-handlers-types.md) |
| 571 | [a gateway can be left knowing only leavers](bug-571-a-gateway-left-with-leavers.md) |
| 572 | [a cheat could have honest participants blame an honest one](bug-572-an-accusation-told-to-one.md) |
| 573 | [during a switch of release, a wiped node refused good calls for good](bug-573-a-wiped-node-judged-calls.md) |
| 620 | [a node far behind a full subnet never caught up](bug-620-snapshots-that-gain-no-ground.md) |
| 660 | [a conversion ran with a later release's constants](bug-660-what-a-conversion-uses.md) |
| 700 | [a restart of all nodes reversed a saved call, with no alarm](bug-700-replay-reverses-a-call.md) |
| 701 | [after a wide turn, a restarted node computed other roots than its peers](bug-701-restart-after-a-wide-turn.md) |
| 702 | [answers that a group had held never ran](bug-702-held-answers-never-ran.md) |
| 703 | [a dead node's clock and one drifting clock stopped a subnet](bug-703-dead-clock.md) |
| 704 | [a state 29 s old was served after a clock step](bug-704-old-state-after-a-step.md) |
| 705 | [nodes whose logs were removed served an old state, with no alarm](bug-705-missing-logs.md) |
| 706 | [an outage failed a call that needed only healthy subnets](bug-706-outage-fails-a-cells-call.md) |
| 707 | [a node that fetched snapshots wrote no checkpoint](bug-707-downloads-starved-the-checkpoint.md) |
| 708 | [a stream's backlog stopped all calls on thin links](bug-708-backlog-on-thin-links.md) |
| 709 | [a stepping clock stopped a subnet](bug-709-stepping-clock.md) |
| 710 | [four cut links of sixteen stopped a stream](bug-710-cut-partner-links.md) |
| 711 | [slow links never settled after a reset](bug-711-slow-links-never-settled.md) |
| 712 | [one slow read kept all evicted memory from being freed](bug-712-slow-read-keeps-memory.md) |
| 713 | [a restarted node's cache grew to three times its budget](bug-713-replay-outgrows-the-budget.md) |
| 714 | [deep keys stayed in memory past the budget](bug-714-deep-keys-stay-in-memory.md) |
| 715 | [a lost, stray or damaged marker file kept a sound node down](bug-715-marker-files.md) |
| 716 | [an owner's call got no word at all](bug-716-owners-call-gets-no-word.md) |
| 717 | [a slow reader never heard of a call that ran](bug-717-slow-reader-hears-nothing.md) |
| 718 | [a long `idle_ms` made a healthy subnet refuse calls](bug-718-long-idle-pace.md) |
| 719 | [a busy stream made honest lone nodes hang up on each other](bug-719-lone-nodes-hang-up.md) |
| 725 | [`tess up` changed a saved reply](bug-725-up-changed-a-reply.md) |
| 726 | [`tess up` changed certified values](bug-726-up-reordered-a-race.md) |
| 727 | [`tess up` founded a second chain while upgrading](bug-727-up-founded-a-second-chain.md) |
| 728 | [`tess up` copied one node's bad sector to all nodes](bug-728-up-spread-a-bad-sector.md) |
| 729 | [a backup that lost one file passed as an older one](bug-729-backup-passed-as-an-older-one.md) |
| 730 | [a refresh overwrote the last backup of another chain](bug-730-refresh-took-another-chain.md) |
| 731 | [a refresh deleted an operator's file, or was stopped by one](bug-731-operators-files-in-a-backup.md) |
| 732 | [restored nodes outvoted a running survivor](bug-732-restored-nodes-outvoted-a-survivor.md) |
| 733 | [after a restore the old release served, and its calls were lost](bug-733-old-release-served-a-restore.md) |
| 734 | [permits that were put back founded a second chain](bug-734-permits-put-back.md) |
| 735 | [randomness repeated after a restore](bug-735-randomness-repeated.md) |
| 736 | [a backup from before a handover could not restore a whole subnet](bug-736-backup-of-an-earlier-epoch.md) |
| 737 | [after a restore of the whole network, no call crossed between subnets](bug-737-no-proof-of-the-epoch.md) |
| 738 | [one restored node never switched to its staged release](bug-738-restored-node-never-switched.md) |
| 739 | [`tess up` wedged a network that was stopped at a handover](bug-739-up-wedged-at-a-handover.md) |
| 740 | [`tess up` was never ready after a member was replaced](bug-740-up-waited-for-a-leaver.md) |
| 741 | [`tess up` could not upgrade a network that had reshared](bug-741-up-after-a-resharing.md) |
| 742 | [one bad bit in `owner.json` made a sound backup unusable](bug-742-rotten-owner-file.md) |
| 750 | [an added subnet gave a tenant back to a retired key](bug-750-retired-key-on-an-added-subnet.md) |
| 751 | [one governor of three took over an added subnet](bug-751-founder-governed-an-added-subnet.md) |
| 752 | [an added subnet dropped suspensions and the pass policy](bug-752-added-subnet-dropped-controls.md) |
| 753 | [an added subnet revived a vetoed recovery and an old quota](bug-753-added-subnet-revived-a-recovery.md) |
| 754 | [no subnet could be added once the founder's key was gone](bug-754-no-subnet-without-the-founder.md) |
| 755 | [`tess` skipped an added subnet, and exited with 0](bug-755-an-added-subnet-was-skipped.md) |
| 756 | [an activation ignored missing shares, and the subnet stopped for good](bug-756-activation-without-shares.md) |
| 757 | [a release was activated on only some subnets](bug-757-release-on-some-subnets.md) |
| 758 | [`tess reshare` zeroed a hard-linked copy of the identity](bug-758-hard-linked-copy-zeroed.md) |
| 759 | [Kubernetes' `fsGroup` stopped every node that had reshared](bug-759-fsgroup.md) |
| 760 | [running leavers made `tess status` report an outage, and `tess backup` fail](bug-760-leavers-looked-like-an-outage.md) |
| 761 | [`tess status` counted a node twice](bug-761-a-node-counted-twice.md) |
| 762 | [`tess network-file` kept a moved member's old address](bug-762-network-file-kept-an-address.md) |
| 763 | [a read-only file of old shares was only unlinked](bug-763-read-only-shares.md) |
| 764 | [a subnet of another protocol version was added for good](bug-764-subnet-of-another-version.md) |
| 765 | [a repeated ceremony for an added subnet left its nodes without seats](bug-765-repeated-subnet-ceremony.md) |
| 766 | [a founder that returned to another seat never started](bug-766-founder-in-another-seat.md) |
| 767 | [`tess backup` failed once the founders were gone](bug-767-backup-without-founders.md) |
| 768 | [`tess backup`, `verify` and `manifests` did not know added subnets](bug-768-backup-of-an-added-subnet.md) |
| 769 | [an edited address was ignored after a resharing](bug-769-edited-address-ignored.md) |
| 770 | [a release that was staged beside a link was never seen](bug-770-release-beside-a-link.md) |
| 771 | [the ceremony signed a roster whose addresses nobody could use](bug-771-useless-addresses.md) |
| 775 | [an upgrade with two handlers lost outbox entries](bug-775-upgrade-lost-outbox-entries.md) |
| 776 | [a cancelled upgrade was made anyway](bug-776-cancelled-upgrade-made-anyway.md) |
| 777 | [money was taken, and the client heard "nothing changed"](bug-777-half-a-deal.md) |
| 778 | [a tenant with a quota of 1 MiB stored 100 MiB](bug-778-marks-passed-the-quota.md) |
| 779 | [a family's guard on `init` compared nothing](bug-779-family-guard-compared-nothing.md) |
| 780 | [changing a map's key skipped an older conversion](bug-780-conversion-followed-its-constant.md) |
| 781 | [a library's conversion was skipped if its items were in another crate](bug-781-librarys-conversion-skipped.md) |
| 782 | [a stopped deploy recorded no lock](bug-782-stopped-deploy-recorded-no-lock.md) |
| 783 | [the lock missed five changes in source that it read](bug-783-lock-missed-changes.md) |
| 784 | [an old conversion changed by a git library, a feature, `include!`, `same_as` or a lost lock](bug-784-old-conversion-changed-unseen.md) |
| 785 | [a long deploy overwrote a newer lock](bug-785-long-deploy-overwrote-the-lock.md) |
| 786 | [three changes of a stored type went unseen](bug-786-aliases-and-namesakes.md) |
| 787 | [a second deploy dropped its `--upgrade` arguments](bug-787-second-deploy-dropped-arguments.md) |
| 788 | [a deferred answer was overtaken](bug-788-deferred-answer-overtaken.md) |
| 789 | [a raw scan read a migration's second copy](bug-789-raw-scan-reads-both-copies.md) |
| 790 | [a former owner's migration completed after the handover](bug-790-former-owners-migration.md) |
| 791 | [a stranger's member took over a cell's name](bug-791-member-took-a-cells-name.md) |
| 792 | [the command that `tess family` prints upgraded another family too](bug-792-family-upgraded-another.md) |
| 793 | [`--all` upgraded some cells, and then refused](bug-793-all-upgraded-some-cells.md) |
| 794 | [deleting an overdrawn cell freed nothing](bug-794-overdrawn-cell-never-freed.md) |
| 795 | [a deleted cell was never freed](bug-795-deleted-cell-never-freed.md) |
| 796 | [a suspension left an upgrade unanswered](bug-796-suspension-left-upgrade-unanswered.md) |
| 797 | [wide execution passed the quota of storage](bug-797-groups-log-past-the-quota.md) |
| 798 | [one tenant's deletions held up another's purge](bug-798-deletions-held-up-a-purge.md) |
| 799 | [a cell's panic controlled its caller's terminal](bug-799-panic-controlled-the-terminal.md) |
| 800 | [`tess call` showed `None` as "done"](bug-800-none-shown-as-done.md) |
| 801 | [an `f32` of 19.99 was shown as 19.989999771118164](bug-801-f32-shown-as-another-number.md) |
| 805 | [a move charged cards twice](bug-805-move-charges-twice.md) |
| 806 | [an import after a stopped `--abandon` lost rows, and printed the right digest](bug-806-import-after-a-stopped-abandon.md) |
| 807 | [an export had half of a payment, and said that it was settled](bug-807-export-is-torn.md) |
| 808 | [an export dropped calls that were certified as accepted](bug-808-export-drops-accepted-calls.md) |
| 809 | [an export dropped a deferred answer](bug-809-export-drops-a-deferred-answer.md) |
| 810 | [an export through a gateway missed calls that were saved before it began](bug-810-export-misses-saved-calls.md) |
| 811 | [a half-imported tenant took clients' calls, and lost their money](bug-811-import-takes-calls.md) |
| 812 | [imported timers ran before the import had ended, failed, and were used up](bug-812-imported-timers-fire-early.md) |
| 813 | [a move took every buyer's account and tickets from their browser](bug-813-move-loses-buyers-accounts.md) |
| 814 | [a move forgot the bridge's idempotency keys, so a repeat ordered twice](bug-814-move-forgets-idempotency-keys.md) |
| 815 | [a move dropped the pass policy of subnets without modules](bug-815-move-drops-pass-policy.md) |
| 816 | [after a move, the auction page showed "No bids yet" for a lot with a bid](bug-816-moved-auction-page.md) |
| 817 | [a moved event refused every passkey, and every change of terms](bug-817-moved-event-refuses-passkeys.md) |
| 818 | [an import stuck for good on a family that the new tenant already had](bug-818-import-sticks-on-a-family.md) |
| 825 | [`resume()` said that a call which had run could not run](bug-825-a-resumed-call-that-ran-was-unanswered.md) |
| 826 | [the Rust client was stuck after an outage, and a failed call ran later](bug-826-a-rust-call-was-stranded-outside-its-dispatcher.md) |
| 827 | [two tabs lost calls, though each called its own cell](bug-827-two-tabs-lost-calls.md) |
| 828 | [the bridge answered 422, "It changed nothing", after money had moved](bug-828-bridge-said-422.md) |
| 829 | [an erased buyer's card was still posted and charged](bug-829-erased-card-is-posted.md) |
| 830 | [`named` said that a member did not exist, without proof](bug-830-named-without-proof.md) |
| 831 | [`tess` said that a member did not exist, after a timeout](bug-831-absent-after-a-timeout.md) |
| 832 | [a watch gave an older state than a read had just given](bug-832-a-watch-went-back-below-a-read.md) |
| 833 | [a paid charge never settled if its webhook closed TLS without notice](bug-833-bare-tls-close.md) |
| 834 | [a read through the bridge was older than its last answer](bug-834-read-older-than-answer.md) |
| 835 | [a pending call became 502 for good, though it finished](bug-835-pending-call-given-up.md) |
| 836 | [one new buyer defeated the guard against a missing keyring](bug-836-late-keyring.md) |
| 837 | [after a restore, a bridge got no call through, and then named another's order](bug-837-a-bridge-answered-from-a-lost-chain.md) |
| 838 | [after a restore, a client could never call a cell again](bug-838-no-call-after-a-restore.md) |
| 839 | [naming an outbox's generation charged its open entries twice](bug-839-outbox-generation-charges-twice.md) |
| 840 | [a step of the bridge's clock made a repeat order twice](bug-840-clock-step-orders-twice.md) |
| 841 | [one bad bit in the bridge's store gave a customer another's order](bug-841-bad-bit-in-the-bridges-store.md) |
| 842 | [one bad bit in a sealing key declined a good card in silence](bug-842-bad-bit-in-a-sealing-key.md) |
| 843 | [`named` took a proof that it knew to be stale for absence](bug-843-stale-proof-of-absence.md) |
| 844 | [a web page could read a bridge that had no token](bug-844-page-reads-an-open-bridge.md) |
| 845 | [an upgrade stranded a payment that the provider had taken](bug-845-upgrade-strands-a-payment.md) |
| 846 | [one damaged key file stopped all later charges](bug-846-one-bad-key-stops-all.md) |
| 847 | [a new bridge posted nothing while an unrelated subnet was down](bug-847-bridge-needs-every-subnet.md) |
| 848 | [repeats that hung held up a new charge](bug-848-hanging-repeats.md) |
| 849 | [a restarted bridge signed with a used nonce](bug-849-a-restarted-bridge-reused-a-nonce.md) |
| 850 | [resending another key's call blocked the client's own](bug-850-a-foreign-call-raised-the-own-nonce.md) |
| 851 | [with a full `localStorage`, a saved call stayed unknown and reads failed](bug-851-a-full-browser-store-hid-a-verdict.md) |
| 852 | [with a full disk, the TypeScript client ended its program](bug-852-a-full-disk-ended-the-program.md) |
| 853 | [`resume()`, used as the README says, ended a Node.js program](bug-853-resume-ended-the-program.md) |
| 854 | [`tess call` exited with 101 after its call had run](bug-854-a-closed-standard-error-gave-exit-101.md) |
| 855 | [calls that were given up froze the TypeScript client](bug-855-given-up-calls-froze-the-client.md) |
| 856 | [a paused `tess call` hung the next one of its key](bug-856-a-paused-run-hung-the-next.md) |
| 857 | [calls that waited for a stalled subnet held up requests to a healthy one](bug-857-pending-calls-filled-a-connection.md) |
| 858 | [while one gateway was down, a lasting rejection was never told](bug-858-a-rejection-was-never-told.md) |
| 859 | [a cursor expired while a node still kept its height](bug-859-a-cursor-expired-while-its-height-was-kept.md) |
| 860 | [`passIssuer` wrapped a time that did not fit](bug-860-a-pass-wrapped-its-time.md) |
| 861 | [an argument that began with a byte order mark was refused without its cause](bug-861-a-byte-order-mark-in-an-argument.md) |
| 870 | [a restore kept a stranger's passkey](bug-870-restore-kept-passkeys.md) |
| 871 | [a restore revived old ticket codes](bug-871-restore-revived-codes.md) |
| 872 | [`forget` missed a second key](bug-872-forget-missed-a-key.md) |
| 873 | [a card's number could be guessed from the public store](bug-873-guessable-cards.md) |
| 874 | [an order landed in another section](bug-874-order-in-another-section.md) |
| 875 | [a gate showed "Admit" after a scan that it never checked](bug-875-unchecked-scan.md) |
| 876 | [a double tap on a seat paid](bug-876-double-tap-paid.md) |
| 877 | [a reloaded gate used up a ticket and showed nothing](bug-877-scan-lost-by-a-reload.md) |
| 878 | [a used `setup` id let a stranger change a buyer's address](bug-878-used-setup.md) |
| 879 | [a sign-in gave the account to nobody](bug-879-sign-in-to-nobody.md) |
| 880 | [a failed deploy changed prices](bug-880-failed-deploy-changed-prices.md) |
| 881 | [a card that was verified after Back was ignored](bug-881-card-after-back.md) |
| 882 | [a refused second `serve` sent the first one's payments elsewhere](bug-882-second-serve-redirects-payments.md) |
| 883 | [`gatehouse report` wrote part of the sales, and exited with 0](bug-883-report-cut-short.md) |
| 884 | [a deploy from an older copy of `.tess` left cards charged without tickets](bug-884-deploy-from-an-older-copy.md) |
| 885 | [a paid order was never settled after `forget`](bug-885-forget-strands-a-paid-order.md) |
| 886 | [a price rise in an open basket got no notice](bug-886-silent-price-rise.md) |
| 887 | [a lost seat left the basket silently](bug-887-silently-lost-seat.md) |
| 888 | [a ticket that the organiser refunded admitted again](bug-888-refunded-ticket-admits.md) |
| 889 | [the report had a formula after a `;`](bug-889-formula-after-a-semicolon.md) |
| 890 | [a full store shut the gates and stopped `cancel`](bug-890-full-store-shuts-gates.md) |
| 891 | [one failed restart ended Gatehouse's bridge for good](bug-891-failed-restart-ends-the-bridge.md) |
| 892 | [a slower queue took turns back](bug-892-slower-queue-takes-turns-back.md) |
| 893 | [declines of one card barred another](bug-893-declines-bar-a-good-card.md) |
| 894 | [a purchase in the demo's storefront vanished in an outage](bug-894-purchase-vanishes-in-an-outage.md) |
| 895 | [a refused order showed nothing after a reload](bug-895-refusal-lost-by-a-reload.md) |
| 896 | [a later order hid a decline](bug-896-later-order-hides-a-decline.md) |
| 897 | [a passkey whose client wrote other JSON never worked](bug-897-passkey-with-other-json.md) |
| 898 | [the currency XCG was refused](bug-898-currency-xcg-is-refused.md) |
| 899 | [the console said "finalizing · 0 of 4 serving"](bug-899-console-said-finalizing.md) |
| 900 | [messages in the buyers' pages were stale or missing](bug-900-stale-words-in-the-pages.md) |
| 1000 | [after a subnet's own outage, its waiting calls failed as `Busy`](bug-1000-own-outage-counts-against-a-peer.md) |
| 1001 | [one bad bit in a shared module cache got a wrong reply certified](bug-1001-bad-bit-in-mapped-code.md) |
| 1002 | [`tess usage` showed another height's quota under its certificate](bug-1002-usage-mixed-heights.md) |
| 1003 | [`barrier` replied while an earlier upgrade was still copying](bug-1003-barrier-passes-an-upgrade.md) |
| 1020 | [the bridge went on posting a deleted cell's outbox](bug-1020-deleted-cells-entries-are-posted.md) |
| 1021 | [an outbox with an optional sealed field waited for a keyring that nobody needed](bug-1021-outbox-without-a-sealed-value.md) |
| 1022 | [a stranger got a newcomer's card onto his own account, and bought with it](bug-1022-card-on-a-strangers-account.md) |
| 1023 | [a running bridge found no name on a subnet that was added later](bug-1023-bridge-missed-an-added-subnet.md) |
| 1024 | [a bridge that started while its gateways were down never worked](bug-1024-gateways-down-at-the-start.md) |
| 1025 | [the bridge said 404 for a member that it had just answered as created](bug-1025-bridge-denies-a-new-member.md) |
| 1026 | [a good request was signed with the old types after an upgrade, and its key kept the 422](bug-1026-old-types-after-an-upgrade.md) |
| 1027 | [stopping a bridge erased the seen height of an added subnet](bug-1027-a-run-erased-a-seen-height.md) |
| 1028 | [erasing one tenant's person erased another tenant's of the same name](bug-1028-tenants-share-persons.md) |
| 1029 | [an erased value could be found again from the bridge's store](bug-1029-erased-value-in-the-bridges-store.md) |
| 1030 | [a call that ended with a storage error ran with the next](bug-1030-a-call-that-failed-to-be-stored-ran.md) |
| 1031 | [a large but legal value was read as hex](bug-1031-large-value-read-as-hex.md) |
| 1032 | [small departures in sealing and statuses](bug-1032-small-things-in-sealing.md) |
| 1033 | [calls for a stalled subnet filled the bridge](bug-1033-stalled-subnet-fills-the-bridge.md) |
| 1034 | [1,024 entries that a webhook kept failing stopped all later ones](bug-1034-failing-entries-stop-later-ones.md) |
| 1040 | [`tess realign` freed messages that the peer never got](bug-1040-realign-freed-undelivered-slices.md) |
| 1041 | [`tess realign` said "lined up already" of a stream that had stopped for good](bug-1041-realign-left-a-dead-stream.md) |
| 1042 | [an order that a subnet had missed undid a later suspension](bug-1042-missed-order-undid-a-suspension.md) |
| 1043 | [a deploy during a stopped import got past the check of timers' types](bug-1043-deploy-during-an-import.md) |
| 1044 | [a retired owner's key still issued passes](bug-1044-retired-issuer.md) |
| 1045 | [`tess import --abandon` removed the pass policy that the tenant had](bug-1045-abandoned-import-waives-passes.md) |
| 1046 | [an order deleted a family that had members](bug-1046-order-deletes-a-family-in-use.md) |
| 1047 | [an order for one quota overwrote the others](bug-1047-quota-order-overwrote-others.md) |
| 1048 | [a stopped import could not be run again, since its own modules counted twice](bug-1048-import-counts-modules-twice.md) |
| 1049 | [`tess status` left out a notice of recovery that it could not read](bug-1049-status-hid-a-recovery.md) |
| 1050 | [`tess govern submit` exited with 0 for orders that were not carried out](bug-1050-submit-succeeded-in-vain.md) |
| 1051 | [an import went into a tenant that ran cells on another subnet](bug-1051-import-into-a-tenant-with-cells.md) |
| 1052 | [`tess network-file` printed nothing while any subnet was down](bug-1052-network-file-needed-every-subnet.md) |
| 1053 | [a tenant's later subnet had neither its families nor its pass policy](bug-1053-later-subnet-lacked-families.md) |
| 1054 | [a second import of one file did nothing, and said that it had imported a cell](bug-1054-second-import-reports-cells.md) |
| 1055 | [`tess up` upgraded all nodes to an abandoned chain](bug-1055-up-chose-an-abandoned-chain.md) |
| 1056 | [a subnet never served if its `stop_at` fell on an epoch's last block](bug-1056-stop-on-an-epochs-last-block.md) |
| 1100 | [a healed liar's download waits behind its own flood, and its subnet with it](bug-1100-download-behind-a-flood.md) |
| 1101 | [liars had every maker in turn serve four megabytes, and calls waited a second](bug-1101-scarce-batches-in-every-block.md) |
| 1110 | [a node's data folder passed for a backup](bug-1110-data-folder-passed-for-a-backup.md) |
| 1111 | [the mark of a used permit would have stopped an upgrade too](bug-1111-a-stale-permit-mark.md) |
| 1112 | [beside an older survivor, `tess up` advised restoring or deleting the network](bug-1112-bad-advice-beside-an-older-survivor.md) |
| 1113 | [`tess up` upgraded the founding subnets, and left an added one behind](bug-1113-an-added-subnet-was-left-behind.md) |
| 1120 | [the delegate could admit any key under a tenant's number](bug-1120-any-key-as-a-tenant.md) |
| 1150 | [a restored keyring opened erased values](bug-1150-backup-reopens-erased-values.md) |
| 1160 | [a tab that closed could leave a lower height behind](bug-1160-a-closed-tab-left-a-lower-height.md) |
| 1161 | [each look at a height listed all of `localStorage`](bug-1161-each-read-listed-local-storage.md) |
| 1162 | [a mistyped `tess resend` exited with 4](bug-1162-a-mistyped-resend-asked-to-be-repeated.md) |
| 1163 | [Node.js warned of a leak when given-up calls were resent](bug-1163-resent-calls-looked-like-a-leak.md) |
| 1164 | [with a full store, a restart could read below a height that had been shown](bug-1164-a-full-store-let-reads-go-back.md) |
| 1170 | [a plain `admit` no longer worked on any subnet but 0](bug-1170-plain-admit.md) |
| 1200 | [a device that had lost its account stuck at "Finishing your last request…"](bug-1200-stuck-finishing.md) |
| 1201 | [a sign-in from a page that was open during the upgrade was thrown away](bug-1201-open-pages-sign-in.md) |
| 1202 | [a refused deploy upgraded the cell, and stopped the sale](bug-1202-refused-deploy-upgraded.md) |
| 1203 | [a second event from another folder stopped the first one's gates](bug-1203-second-events-issuer.md) |
| 1204 | [an error put a buyer's details in the log](bug-1204-details-in-an-error.md) |
| 1205 | [a page that was open during the upgrade showed codes that never admit](bug-1205-open-pages-codes.md) |
| 1220 | [a corrected conversion ran uncorrected](bug-1220-correction-never-ran.md) |
| 1221 | [an old lock was pinned to another crate's module](bug-1221-another-crates-module-pinned.md) |
| 1222 | [a refused deploy left cells on a withdrawn release](bug-1222-refusal-stranded-cells.md) |
| 1223 | [`--upgrade` arguments also went to an earlier release](bug-1223-arguments-went-to-two-releases.md) |
| 1224 | [a resumed `--all` left cells half way](bug-1224-resumed-all-left-cells.md) |
| 1225 | [an order could not skip a release of a large module](bug-1225-order-too-large.md) |
| 1240 | [the mark of a long-finished restore stopped a subnet at its upgrade](bug-1240-a-stale-mark-stopped-an-upgrade.md) |
| 1241 | [a refresh that could not write made a good backup fail `verify`](bug-1241-a-failed-refresh-spoiled-a-backup.md) |
| 1242 | [nodes that an older `tess` had restored still outvoted a survivor](bug-1242-an-older-restore-left-no-mark.md) |
| 1243 | [`tess up` upgraded in place, and kept no copy to go back to](bug-1243-tess-up-kept-no-copy.md) |
| 1260 | [a replayed admission gave a tenant back to its retired key](bug-1260-replayed-admission.md) |
| 1261 | [an added subnet had no earlier orders to give to a restored one](bug-1261-added-subnet-keeps-orders.md) |
| 1262 | [a governor behind gateways could not activate a roster, and was given false reasons](bug-1262-governing-through-gateways.md) |
| 1263 | [a plain name with a slash needed every subnet](bug-1263-name-with-a-slash.md) |
| 1264 | [a missed order revived a vetoed recovery, or lifted a suspension that had been shown](bug-1264-missed-order-in-silence.md) |
| 1265 | [a failed admission kept its number, and two smaller faults](bug-1265-reserved-numbers.md) |
| 1280 | [an erasure missed what the bridge had sealed](bug-1280-bridge-seals-for-another-tenant.md) |
| 1281 | [a missing sealing key was made again under its id](bug-1281-missing-key-made-again.md) |
| 1282 | [a moved bridge said 404 to the repeat of a call that had run](bug-1282-early-bridge-denies-a-call.md) |
| 1283 | [a deploy after a stopped import closed the tenant for good](bug-1283-deploy-closes-an-imported-tenant.md) |
| 1284 | [a restart let a call with old types use up its key](bug-1284-restart-keeps-a-422.md) |
| 1300 | [128 calls that ran unheard blocked their cell](bug-1300-calls-that-ran-unheard-blocked-their-cell.md) |
| 1301 | [after 128 rejected calls, the rejection was no longer told](bug-1301-a-full-window-hid-its-rejection.md) |
| 1302 | [beside a paused run, `tess call` did not save its height](bug-1302-a-paused-run-made-a-call-forget-its-height.md) |
| 1320 | [clocks that had been set right still dated blocks an hour ahead](bug-1320-boot-clock.md) |
| 1321 | [a pause of 7 s gave block time to a fast minority](bug-1321-short-pause.md) |
| 1322 | [a subnet whose lost logs were put back never served again](bug-1322-logs-put-back.md) |
| 1323 | [the last resort for a replay that differs left a young subnet stopped](bug-1323-disowned-nodes-never-fetch.md) |
| 1324 | [with syncs of 0.75 s, a subnet refuses most reads](bug-1324-header-sync-on-slow-disks.md) |
| 1340 | [a cell cannot skip a release whose handler uses a small map, if another map is large](bug-1340-small-map-fenced.md) |
| 1341 | [`deploy --all` upgrades small cells, and only then refuses a large one](bug-1341-all-refuses-late.md) |
| 1360 | [destroying a person left no marker for a missing key](bug-1360-destroy-a-missing-key.md) |
| 1380 | [a restored subnet 0 refused the proof of a subnet that was added since](bug-1380-proof-of-an-added-subnet.md) |
| 1381 | [an admission revived a vetoed recovery](bug-1381-admission-after-a-veto.md) |
| 1400 | [true clocks that fell silent in turn left block time to a minority](bug-1400-a-tie-of-clocks.md) |
| 1500 | [paced calls ran out of order, and the rest never ran](bug-1500-held-call-loses-its-place.md) |
| 1501 | [one query during an outage dropped deferred callbacks](bug-1501-callbacks-dropped.md) |
| 1502 | [one callback that waited for a dead subnet stopped its cell's draws](bug-1502-one-queue-of-callbacks.md) |
| 1503 | [a restarted node rejected good calls by an old state](bug-1503-verdicts-of-an-old-state.md) |
| 1504 | [one query during an outage stopped all of a tenant's calls between cells](bug-1504-callbacks-overdraw-the-tenant.md) |
| 1520 | [a read through the bridge was older than its last read of another subnet](bug-1520-a-bridge-read-was-older-than-the-last.md) |
| 1521 | [`gatehouse serve` could not start while an unrelated subnet was down](bug-1521-serve-needs-every-subnet.md) |
| 1522 | [behind a gateway, the bridge denied a member that it had just answered as created](bug-1522-a-bridge-denied-a-new-member.md) |
| 1523 | [after `--replace-keys`, earlier buyers' orders held their seats unpaid](bug-1523-lost-keys-hold-seats.md) |
| 1524 | [a gate's second tab used up a ticket and showed nothing](bug-1524-second-gate-tab.md) |
| 1540 | [version 13 ran what the new `tess` had restored, and outvoted a survivor](bug-1540-an-old-release-ran-a-restore.md) |
| 1541 | [nodes that were restored from an older backup stayed on version 13](bug-1541-restored-nodes-stayed-on-the-old-release.md) |
| 1542 | [after a restore from an earlier epoch, no call crossed subnets](bug-1542-a-running-subnet-kept-the-epoch.md) |
| 1543 | [version 13's `tess` could not refresh a backup that the new one had touched](bug-1543-the-installed-tess-could-not-refresh.md) |
| 1560 | [a leaver kept its shares](bug-1560-leavers-kept-their-shares.md) |
| 1561 | [an idle subnet that was short of CPU refused every call](bug-1561-calls-were-never-sealed.md) |
| 1562 | [a wallet took `Unreadable` to mean that nothing had happened](bug-1562-unreadable-taken-for-nothing.md) |
| 1610 | [a pool whose estimate was a minute ahead marked every read as stale for good](bug-1610-a-pool-stayed-stale-for-good.md) |
| 1611 | [one unanswered read of the epoch dialled every replica](bug-1611-one-unanswered-read-dialled-every-replica.md) |
| 1620 | [one free turn could overdraw by thousands of calls](bug-1620-greedy-free-turn.md) |
| 1621 | [a callback's overdraft for a popular subnet also served for a dead one](bug-1621-overdraft-towards-a-dead-subnet.md) |
| 1630 | [a subnet whose addition was abandoned could name a tenant's owners](bug-1630-abandoned-addition.md) |
| 1631 | [subnets that took two orders of one number could never be governed together again](bug-1631-parted-chains.md) |
| 1640 | [a short value could be shown as millions of items](bug-1640-items-without-bytes.md) |
| 1641 | [`--upgrade` and orders refused a sealed field in the clear](bug-1641-sealed-arguments.md) |
| 1642 | [a deploy failed on the cell that its stopped run had just created](bug-1642-late-creation.md) |
| 1643 | [a library could drop a conversion that a build had asked for](bug-1643-refused-build-forgot-a-library.md) |
| 1650 | [`gatehouse report` left names blank when their keys were missing](bug-1650-report-without-names.md) |
| 1651 | [after a failed sign-in, a device took an account that it had not asked for](bug-1651-failed-sign-in-lets-an-account-in.md) |
| 1670 | [fast clocks that start first date a block a minute ahead](bug-1670-heard-but-not-read.md) |
| 1700 | [renaming a Rust module made replicas refuse the upgrade](bug-1700-a-renamed-module-was-refused.md) |
| 1701 | [a type that was kept in `mod v1` was refused as another type](bug-1701-a-type-in-mod-v1-was-refused.md) |
| 1702 | [a generic alias, or a new variant, counted as an alias that had changed places](bug-1702-an-alias-could-not-always-come-or-go.md) |
| 1703 | [a leaver that was no founder restarted on the founder's addresses](bug-1703-a-leaver-forgot-its-addresses.md) |
| 1704 | [a leaver could not restart while version 13 was still installed](bug-1704-a-leaver-under-the-old-program.md) |
| 1705 | [a cell whose `#[init]` had the name of a module or a crate ceased to build](bug-1705-init-clashed-with-a-module.md) |
| 1706 | [a deploy that the replicas refused still released a library's conversion](bug-1706-a-refused-deploy-released-a-librarys-conversion.md) |
| 1707 | [a deploy that created its cell noted a hash of sealed `--upgrade` words](bug-1707-a-creation-noted-a-hash-of-sealed-words.md) |
| 1708 | [`use pounds::Sum` becomes `use pence::Sum` unseen, if they are aliases](bug-1708-an-imported-alias-changes-unseen.md) |
| 1720 | [with a trusted time 3 s fast, `named` found no member](bug-1720-a-fast-clock-hid-every-member.md) |
| 1721 | [after a restore, a restarted bridge left an accepted call at 202](bug-1721-an-accepted-call-waited-behind-lost-nonces.md) |
| 1722 | [`tess resend` said pending of a call that a restore had lost](bug-1722-a-lost-call-was-pending.md) |
| 1723 | [one repeat before a restored subnet served made the bridge refuse every call](bug-1723-an-early-repeat-shut-a-bridge.md) |
| 1724 | [the bridge answered 503 for a new member while another subnet was down](bug-1724-a-new-member-waited-for-an-earlier-look-up.md) |
| 1725 | [a short suspension froze a TypeScript program](bug-1725-ended-calls-froze-a-program.md) |
| 1740 | [a refused refresh left the kept backup unable to verify or restore](bug-1740-refused-refresh.md) |
| 1741 | [a tenant came to a further subnet with withdrawn quotas and a lifted suspension](bug-1741-missed-orders-over-an-arrival.md) |
| 1742 | [`tess admit` always failed on a subnet that had missed the addition of another](bug-1742-admission-after-a-missed-addition.md) |
| 1743 | [on a parted chain, new orders for an arrived tenant failed with "there is no tenant"](bug-1743-arrival-on-a-parted-chain.md) |
| 1744 | [a merge made an honest governor sign two orders for one place](bug-1744-merge-past-the-guard.md) |
| 1745 | [submitting a merge gave a third subnet to a rival's keys](bug-1745-merge-gave-a-subnet-away.md) |
| 1746 | [a handover was called complete though the retired key had a subnet](bug-1746-handover-called-complete.md) |
| 1760 | [waiting callbacks deadlocked their tenant](bug-1760-callbacks-deadlock.md) |
| 1761 | [the upgrade from release 13 deadlocked a tenant with many deferred draws](bug-1761-upgrade-deadlocks-draws.md) |
| 1762 | [a callback went on waiting for a dead subnet that it no longer needed](bug-1762-callback-never-retried.md) |
| 1763 | [in an outage, two cells' callbacks stopped their tenant's local calls](bug-1763-callbacks-take-every-share.md) |
| 1780 | [`forget` said "Erased" in a folder that never had the key](bug-1780-forget-claims-an-erasure.md) |
| 1781 | [cells stopped compiling once the SDK linked `serde_json`](bug-1781-cells-no-longer-compile.md) |
| 1782 | [the owner's `export --while-running` failed beside another command](bug-1782-export-waits-for-the-owners-key.md) |
| 1783 | [a deploy that upgraded an event and slowed its queue took turns back](bug-1783-an-upgrade-takes-turns-back.md) |
| 1784 | [returned tickets used up the gates' reserve](bug-1784-returns-use-up-the-reserve.md) |
| 1785 | [an upgraded bridge repeated a post with another body](bug-1785-a-repeat-with-another-body.md) |
| 1800 | [a member ignored an order to move to a former founder's address](bug-1800-move-to-a-freed-address.md) |
| 1801 | [the next resharing ignores an edited address](bug-1801-next-order-ignores-an-edit.md) |
| 1802 | [a member's former peer port took the place of its new API port](bug-1802-former-port-takes-a-new-one.md) |
| 1803 | [unanswered `peer_height` questions stopped a tenant's calls](bug-1803-questions-overdraw-a-quota.md) |
| 1820 | [behind a generic alias of `Map` or `Value`, `Pounds` could become `Pence` unseen](bug-1820-an-alias-of-a-map-hid-a-changed-unit.md) |
| 1821 | [a type kept in `mod v1` was refused if its successor was written alike](bug-1821-a-successor-that-reads-alike.md) |
| 1822 | [after a restore, `tess resend` filled the nonce of another pending call](bug-1822-a-resend-filled-the-nonce-of-another-pending-call.md) |
| 1840 | [an outage of a subnet that a tenant never uses stops its local callbacks](bug-1840-an-unused-subnets-outage.md) |
| 1841 | [a lost marker keeps a node down while version 13 launches it](bug-1841-markers-under-the-old-program.md) |
| 1900 | [one hung checkpoint let f liars hold calls back for ever (partly open)](bug-1900-a-hung-checkpoint-held-calls-back.md) |
| 1901 | [a bare quorum certified nothing while one node waited for its checkpoint](bug-1901-a-bare-quorum-waits-for-a-checkpoint.md) |
| 1902 | [a restarted node fetched a snapshot in place of a short replay](bug-1902-a-restart-chose-a-needless-snapshot.md) |
| 1920 | [what clients read during a long block stayed in memory past the budget](bug-1920-reads-during-a-long-block.md) |
| 1921 | [a full cache grew again when other threads began to load its rows](bug-1921-cache-spread-over-threads.md) |
| 1922 | [a checkpoint's memory grew with the state](bug-1922-checkpoint-parts-grow.md) |
| 1923 | [the index of outcomes kept growing under a steady load](bug-1923-outcome-index-creeps.md) |
| 1924 | [a node kept freed memory for up to a minute](bug-1924-freed-memory-kept-for-a-minute.md) |
| 1925 | [a few rows in use kept the pages of all that were evicted](bug-1925-half-empty-pages.md) |
| 1926 | [the table of nodes never shrank](bug-1926-slots-are-never-given-back.md) |
| 1940 | [an added subnet could not be found once its founders were gone](bug-1940-added-subnet-without-founders.md) |
| 1941 | [a pod got no key folder](bug-1941-a-pod-without-its-key-folder.md) |
| 1960 | [a suspension left a finite call unanswered](bug-1960-a-free-turn-that-nobody-used.md) |
| 1961 | [in an outage, local calls hung behind another sender's callback](bug-1961-one-head-for-all-terms.md) |
| 1962 | [a deleted cell's answer handler read a migration's spare copy](bug-1962-deleted-cell-reads-the-spare-copy.md) |
| 1963 | [a member's creation failed where a call would have waited](bug-1963-a-creation-did-not-wait.md) |
| 1980 | [a second provider charged an open order again](bug-1980-a-second-provider-charges-again.md) |
| 1981 | [after a move, the bridge gave a verdict that a restore had lost](bug-1981-a-move-revived-a-lost-verdict.md) |
| 1982 | [a move that was called off ran one idempotency key twice](bug-1982-a-called-off-move-ran-a-key-twice.md) |
| 1983 | [a move ended the guard against a lost store](bug-1983-a-move-ended-the-guard-against-a-lost-store.md) |
| 2000 | [Pay bought a closed tab's basket](bug-2000-pay-bought-a-closed-tabs-basket.md) |
| 2001 | [two tabs of a gate both admitted one code](bug-2001-two-gate-tabs-admitted-one-code.md) |
| 2002 | [two tabs left an account a passkey that no device had](bug-2002-two-tabs-left-a-dead-passkey.md) |
| 2003 | [a paid order was shown as refused](bug-2003-a-paid-order-was-shown-as-refused.md) |
| 2004 | [a watch's interval could end the program](bug-2004-a-watchs-interval-ended-the-program.md) |
| 2005 | [a restore charged one tap twice](bug-2005-a-restore-charged-one-tap-twice.md) |
| 2006 | [a late enrolment brought back a replaced card](bug-2006-a-late-enrolment-brought-back-a-card.md) |
| 2007 | [a card that was never posted was barred for good](bug-2007-an-erased-card-was-barred.md) |
| 2008 | [a full store left a restored buyer with no code](bug-2008-a-full-store-left-a-restored-buyer-no-code.md) |
| 2009 | [the office mixed up lasting and passing errors](bug-2009-the-office-mixed-up-lasting-and-passing-errors.md) |
| 2020 | [an admission slipped past an order to suspend the tenant](bug-2020-admission-past-an-order.md) |
| 2021 | [a recovery that a handover had ended began on a subnet that had missed it](bug-2021-handover-and-missed-recovery.md) |
| 2022 | [a tenant's missed order lifted a later `tess passes require`](bug-2022-missed-order-lifts-passes.md) |
| 2023 | [`tess admit --subnet` copied a tenant from a subnet that had missed an order](bug-2023-copy-from-a-subnet-that-is-behind.md) |
| 2024 | [a missed order or a racing admission left a subnet with an older family](bug-2024-families-across-subnets.md) |
| 2025 | [after an upgrade, subnet 0 gave an older tenant's number to another key](bug-2025-older-tenants-number.md) |
| 2040 | [another tenant's call wedged an import for good](bug-2040-a-call-wedged-an-import.md) |
| 2041 | [a timer without a handler's name wedged an import for good](bug-2041-a-nameless-timer-wedged-an-import.md) |
| 2042 | [an import left further subnets without the families](bug-2042-an-import-left-out-families.md) |
| 2043 | [a scheduled backup failed once its file's members had all left](bug-2043-a-backup-asked-only-leavers.md) |
| 2044 | [after a restore, `tess call` ran a finished call again unasked](bug-2044-a-call-reran-a-finished-one.md) |
| 2045 | [a replay's spills took more memory than they freed](bug-2045-spills-took-more-than-they-freed.md) |
| 2050 | [a Rust pool never reached a source whose handshake took over 3 s](bug-2050-slow-handshakes.md) |
| 2070 | [`deploy --all` checked each cell's storage alone](bug-2070-all-checked-storage-cell-by-cell.md) |
| 2071 | [`deploy --all` began every migration at once, and all failed](bug-2071-all-starved-its-own-migrations.md) |
| 2072 | [a namesake with one more variant could replace a stored type](bug-2072-an-unchanged-type-passed-for-a-successor.md) |
| 2100 | [a new order got a lost order's key](bug-2100-a-new-order-got-a-lost-orders-key.md) |
| 2101 | [an abandoned order took a lost order's payment](bug-2101-an-abandoned-order-took-a-lost-orders-payment.md) |
| 2102 | [a cell that is created after a move gets a false 502](bug-2102-a-new-cell-after-a-move-gets-502.md) |
| 2120 | [one waiting creation held up every request that its subnet relayed](bug-2120-one-creation-holds-up-a-subnets-requests.md) |
| 2121 | [a tenant stayed stuck for the whole outage of a subnet that it never used](bug-2121-a-stuck-mark-outlasts-its-cause.md) |
| 2140 | [the printed network file led to a member's former address](bug-2140-former-address-printed-first.md) |
| 2141 | [a maker's window stayed wide for ever](bug-2141-a-window-that-never-narrowed.md) |
| 2142 | [a liar could hold the search for a working link](bug-2142-a-liar-held-the-search.md) |
| 2160 | [a veto did not hold against a missed recovery without a date](bug-2160-veto-of-an-undated-recovery.md) |
| 2161 | [an older handover voided a newer recovery](bug-2161-late-handover.md) |
| 2162 | [a retired delegate voided orders from before its retirement](bug-2162-retired-delegate-voids-orders.md) |
| 2163 | [an order that admits a tenant overrode a later quota](bug-2163-admission-overrides-a-later-quota.md) |
| 2164 | [a subnet whose clocks were ahead skipped a suspension, with exit 0](bug-2164-skew-skips-a-suspension.md) |
| 2170 | [a restored subnet 0 took no more orders](bug-2170-restored-registrar-takes-no-order.md) |
| 2171 | [version 14's `tess` used up an order of admission](bug-2171-old-tess-burns-an-admission.md) |
| 2172 | [on older nodes, `tess admit` admitted a tenant and said that nothing had changed](bug-2172-admitted-and-denied.md) |
| 2210 | [a resent order has another reference than its charge](bug-2210-a-resent-order-has-another-reference.md) |
| 2220 | [an entry that a restore brought back was never posted again](bug-2220-a-restored-entry-was-never-posted.md) |
| 2230 | [a handover on a parted chain locked out another subnet's delegate](bug-2230-parted-chains-refused-a-delegate.md) |
| 2231 | [a recovery that was proposed before another was completed ignores a later handover](bug-2231-recovery-across-a-completed-one.md) |
| 2232 | [repeating a finished activation failed](bug-2232-repeated-activation.md) |
| 2233 | [shares from before a restore blocked an activation](bug-2233-leftover-shares.md) |
| 2234 | [one node's manifests let a drain stop the whole subnet](bug-2234-one-nodes-disruption-budget.md) |
| 2240 | [a timer that needs many calls starves beside clients (open)](bug-2240-a-timer-starves-beside-clients.md) |
| 2250 | [a gateway never said that a subnet does not exist](bug-2250-a-gateway-never-denied-a-subnet.md) |
| 2260 | [an older bridge store ordered twice after a restore or a suspension](bug-2260-an-older-store-orders-twice-after-nonces-are-given-back.md) |
| 2261 | [`deploy --all` asks for storage that it does not need](bug-2261-deploy-all-asks-for-storage-that-it-does-not-need.md) |
| 2270 | [over its quota, a cancelled event refunded nobody](bug-2270-cancel-over-quota.md) |
| 2271 | [a full store refused the organiser's refund](bug-2271-organisers-first-refund.md) |
| 2272 | [in a full store, a charged order stayed pending](bug-2272-unclear-charge-in-a-full-store.md) |
| 2280 | [a restart made a node doubt headers of which it had been freed](bug-2280-a-restart-forgot-a-release.md) |
| 2281 | [a block is dated past what fast clocks excuse](bug-2281-a-block-past-the-excuse.md) |
| 3000 | [with slow clocks, `tess realign` dropped the messages of saved calls](bug-3000-realign-dropped-messages-under-slow-clocks.md) |
| 3001 | [with slow clocks, the bridge repeated a lost verdict](bug-3001-lost-verdict-under-slow-clocks.md) |
| 3002 | [an overloaded sale reported the rate that it was offered](bug-3002-rates-counted-the-grace.md) |
| 3003, 3084 | [`deploy --all` left the family on its old module](bug-3003-all-left-the-family-behind.md) |
| 3004 | [a new local network drew an address that was in use](bug-3004-a-drawn-address-was-in-use.md) |
| 3010 | [an older release destroyed files that were being set aside](bug-3010-a-cut-move-and-an-older-release.md) |
| 3011 | [a governor's word did not pass a gateway](bug-3011-no-word-through-a-gateway.md) |
| 3030 | [a successor took a type's place when a release was skipped](bug-3030-a-successor-after-a-skipped-release.md) |
| 3031 | [a raw identifier stopped a cell's build](bug-3031-a-raw-identifier-stopped-the-build.md) |
| 3032 | [the storefront promised what an outage could break](bug-3032-the-storefront-in-an-outage.md) |
| 3033 | [kept modules were compared for nothing](bug-3033-kept-modules-were-compared-for-nothing.md) |
| 3034 | [a proxy's 429 dropped a buyer's new card](bug-3034-a-429-dropped-a-new-card.md) |
| 3035 | [a copied code saw another ticket's "Admit"](bug-3035-a-copy-saw-another-tickets-admit.md) |
| 3036 | [a card took another form's name](bug-3036-a-card-took-another-forms-name.md) |
| 3037 | [the console said "height 0" of a subnet that was down](bug-3037-the-console-said-height-0.md) |
| 3040, 3041 | [late heartbeats made a state look younger than it was](bug-3040-late-heartbeats-made-states-younger.md) |
| 3050 | [`tess status` failed against version 15](bug-3050-status-failed-on-version-15.md) |
| 3051 | [a gateway that started beside a slow subnet never served](bug-3051-a-gateway-never-learned-the-time.md) |
| 3060 | [Pay charged a card that the buyer had just replaced](bug-3060-pay-charged-a-replaced-card.md) |
| 3061 | [a gate turned its own "Admit" into "Already used"](bug-3061-a-gate-refused-its-own-admission.md) |
| 3062 | [the report said that all agreed when every refund was rejected](bug-3062-report-agreed-with-rejected-refunds.md) |
| 3063 | [a corrected clock cost a buyer the turn](bug-3063-a-corrected-clock-cost-a-turn.md) |
| 3070 | [a webhook's compressed answer was stored as rubbish](bug-3070-a-compressed-answer-was-stored.md) |
| 3071 | [a firewall's 202 paid an order](bug-3071-a-202-paid-an-order.md) |
| 3072 | [charges stayed with a webhook's old address](bug-3072-charges-stayed-with-an-old-address.md) |
| 3073 | [an outbox whose cell gets another number charges again](bug-3073-a-cell-with-another-number.md) |
| 3080 | [a proxy turned a key into another path](bug-3080-a-proxy-turned-a-key-into-another-path.md) |
| 3081 | [answers did not forbid caching](bug-3081-answers-did-not-forbid-caching.md) |
| 3082, 3083 | [a repeat ran again beside a running bridge](bug-3082-a-repeat-ran-beside-a-running-bridge.md) |
| 3160 | [a hung disk held a bridge's call past its timeout](bug-3160-a-hung-disk-held-a-bridges-call.md) |
| 3101 | [cold rewrites took the cache to 2.7 times its budget](bug-3101-cold-rewrites-overshot-the-cache.md) |
| 3120 | [a wiped node of a cold subnet never served](bug-3120-a-second-download-starved-the-replay.md) |
| 3260 | [no machine could read a plan](bug-3260-a-plan-could-not-be-read.md) |
| 3261 | [a state grew old between a gateway's threads](bug-3261-a-state-grew-old-between-threads.md) |
| 3300 | [a node's memory grew with its age, though its cache was full](../memory-by-size.md) |
| 3301 | [freeing a pin held up a block every 5 s](bug-3301-freeing-a-pin-held-up-a-block.md) |
| 3360 | [a client's clock began late](bug-3360-a-clients-clock-began-late.md) |
| 3440 | [a subnet that split raised no alarm](bug-3440-a-split-without-an-alarm.md) |
| 3520 | [one block's use of a row ended the later blocks' reservations of it](bug-3520-a-use-ended-later-reservations.md) |
| 3521 | [spills filled the index with dead twigs](bug-3521-spills-filled-the-index-with-dead-twigs.md) |
| 3544 | [requests waited behind a crowd that leaves](bug-3544-requests-wait-behind-a-crowd-that-leaves.md) |
| 3540 to 3543 | [what a gateway's workers did badly](bug-3540-one-worker-took-its-gateway-with-it.md) |
| 3580 | [admission took ordinary waits for a queue](bug-3580-the-window-took-waits-for-a-queue.md) |
| 3600 | [a restore from before a family came left its names refused](bug-3600-a-restore-from-before-a-family.md) |
| 3640 | [a large map could not be read](bug-3640-a-large-map-could-not-be-read.md) |
| 3660 | [a gateway sent updates after it had ended their subscription](bug-3660-updates-after-a-subscriptions-end.md) |
| 4000 | [a subnet that was restored from before a handover stopped for good](bug-4000-a-lost-epoch-stopped-a-subnet.md) |
| 4001 | [a stranger could stop a restored network](bug-4001-a-stranger-stopped-a-restored-network.md) |
| 4002 | [restored nodes outvoted a running survivor](bug-4002-a-running-survivor-was-outvoted.md) |
| 4004 | [after a restore, an order that was submitted again deleted another cell](bug-4004-an-old-order-deleted-a-new-cell.md) |
| 4006 | [a tenant's keys made `tess backup` and `tess restore` fill the disk](bug-4006-deep-keys-made-a-download-endless.md) |
| 4007 | [`tess query` answered for another user](bug-4007-tess-query-asked-as-the-zero-key.md) |
| 4008 | [a gateway's read missed the call that it had just confirmed](bug-4008-a-gateways-read-missed-the-readers-call.md) |
| 4009 | [a proof from before an upgrade was read with the new types](bug-4009-an-old-proof-was-read-with-new-types.md) |
| 4013 | [a query that needed 5 MB failed as "over 64 MiB"](bug-4013-guessed-rows-counted-towards-a-querys-limit.md) |
| 4014 | [a query that lost its height failed as `OverQuota`](bug-4014-a-lost-height-failed-a-query.md) |
| 4027 | [one failed read let `tess` take a pending call's nonce](bug-4027-an-unreadable-note-freed-a-nonce.md) |
| 4028 | [a slow query, or an answer that was held up, was not marked as stale](bug-4028-an-answer-aged-unmarked.md) |
| 4029 | [TypeScript took "NY" for the tuple ("N", "Y")](bug-4029-text-was-taken-for-a-tuple.md) |
| 4030 | [a query that called too deep replied in TypeScript](bug-4030-typescript-counted-no-stack.md) |
| 4032 | [one governor brought a suspended tenant to another subnet, unsuspended and with its old quotas](bug-4032-one-governor-revived-a-tenant.md) |
| 3661 | [a node with a wrong state did not mend itself in a bare quorum](bug-3661-a-wrong-state-in-a-bare-quorum.md) |
| 4034 | [one address's dials made a gateway kill its workers](bug-4034-a-burst-of-dials-killed-workers.md) |
| 4035 | [a reader without a key filled every node's disk](bug-4035-a-reader-filled-every-disk.md) |
| 4036 | [a `Host` header claimed any address](bug-4036-a-host-header-claims-an-address.md) |
| 4038 | [a conversion under load filled a disk that had the room that it asked for](bug-4038-a-conversion-filled-the-disk.md) (see also 4460) |
| 4039 | [queries that arrived together crashed the bridge](bug-4039-queries-at-once-crashed-the-bridge.md) |
| 4031 | [a name with a trailing CR got a second cell](bug-4031-a-name-with-a-carriage-return.md) |
| 4032 | [one governor brought a suspended tenant to another subnet, unsuspended and with its old quotas](bug-4032-one-governor-revived-a-tenant.md) |
| 4037 | [one owner of several could fill the tenant's storage with uploads](bug-4037-one-owner-filled-the-storage.md) |
| 4040 | [a checkpoint that could not start a thread crashed every node](bug-4040-a-checkpoint-without-a-spare-thread.md) |
| 4041 | [idle connections took the store's files](bug-4041-idle-connections-took-the-stores-files.md) |
| 4042 | [one worker that could not be replaced ended its gateway](bug-4042-one-worker-ended-its-gateway.md) |
| 4043 | [values of over 8 KiB took a node's memory to six times its budget](bug-4043-large-values-pinned-the-memory.md) |
| 4046 | [wipes in turn raised the suspicion of a restore for good](bug-4046-wipes-in-turn-raised-a-suspicion.md) |
| 4044 | [a node with a store of version 15 or 16 fetched a snapshot for ever](bug-4044-an-old-store-fetched-for-ever.md) |
| 4047 | [after a burst of long reads, a pool served no such read again](bug-4047-a-burst-of-long-reads-never-ended.md) |
| 4048 | [after four nodes paused, a crowd's looks fell ever further behind](bug-4048-shared-reads-were-repeated-one-by-one.md) |
| 4049 | [calls to a stalled subnet shut a client out of healthy ones](bug-4049-a-stalled-subnet-took-a-connections-room.md) |
| 4052 | [one bad gateway held a query, or failed it](bug-4052-one-bad-gateway-held-a-query.md) |
| 4045 | [the steps for Kubernetes never began a network](bug-4045-permits-after-a-first-start.md) |
| 4061 | [after one interrupted refresh, each later one reported success, and the backup was refused](bug-4061-an-interrupted-refresh-spoilt-later-ones.md) |
| 4063 | [a newer `tess` replaced a backup by one that its network could not restore](bug-4063-a-newer-tess-replaced-a-usable-backup.md) |
| 4050 | [a short loss of packets stranded the calls that a far node had admitted](bug-4050-a-lost-batch-stranded-its-calls.md) |
| 4051 | [a stream stopped if only a far node could reach the other subnet](bug-4051-a-stream-stopped-behind-a-far-node.md) |
| 4080 | [a restart after a rush took too long, and too much memory (partly open)](bug-4080-a-restart-after-a-rush.md) |
| 4081 | [a gateway that was asked for 3,000 connections took 16](bug-4081-a-gateway-took-16-connections-of-3000.md) |
| 4082 | [an idle gateway evicted its only reader](bug-4082-an-idle-gateway-evicted-its-only-reader.md) |
| 4083 | [a stopping gateway dropped requests for the time](bug-4083-a-stopping-gateway-dropped-requests-for-the-time.md) |
| 4084 | [slow UDP was preferred to quick TCP](bug-4084-slow-udp-was-preferred-to-quick-tcp.md) |
| 4085 | [a conversion asked for room for rows that had been deleted](bug-4085-a-conversion-asked-room-for-deleted-rows.md) |
| 4075 | [many queries at once ran Chromium out of memory](bug-4075-many-queries-ran-a-browser-out-of-memory.md) |
| 4076 | [past 64 watches, a client's watches lagged without a word](bug-4076-many-watches-lagged-without-a-word.md) |
| 4077 | [a gateway sent old updates to a subscriber with a long interval](bug-4077-old-updates-after-a-long-interval.md) |
| 4054 | [an import could be neither finished nor abandoned](bug-4054-an-import-stuck-on-a-familys-subnet.md) |
| 4061 | [after one interrupted refresh, each later one reported success, and the backup was refused](bug-4061-an-interrupted-refresh-spoilt-later-ones.md) |
| 4063 | [a newer `tess` replaced a backup by one that its network could not restore](bug-4063-a-newer-tess-replaced-a-usable-backup.md) |
| 4064 | [an import or an admission succeeded, and left a subnet without its families](bug-4064-subnets-without-their-families.md) |
| 4065 | [cargo deleted the SDK a month after `cargo install --git`](bug-4065-cargo-deleted-the-sdk.md) |
| 4066 | [a joined certificate chain lost its issuer without a word](bug-4066-a-chain-lost-its-issuer.md) |
| 4068 | [`tess up --host 0.0.0.0` was ready, and no other machine could use it](bug-4068-up-on-every-address.md) |
| 4069 | [sixteen mistakes in the manual and in messages](bug-4069-mistakes-in-the-manual.md) |
| 4090 | [a test let go of a port, and bound it later](bug-4090-a-port-was-let-go.md) |
| 4003 | [data folders that went back by copy gave a name a second cell, which hid the first](bug-4003-a-copied-folder-gave-a-name-two-cells.md) |
| 4019 | [a restore gave a name two cells, if its family had been deleted and set up elsewhere](bug-4019-a-family-that-was-set-up-anew.md) |
| 4020 | [a backup of version 16 brought back a member whose name had gone to another subnet](bug-4020-a-member-that-version-16-deleted.md) |
| 4021 | [a restored subnet could not take back an added one, except from a folder that knew it](bug-4021-a-restored-subnet-could-not-take-back-an-added-one.md) |
| 4022 | [`tess realign` had a message run twice, once the peer had forgotten its run](bug-4022-realign-guessed-after-many-pauses.md) |
| 4033 | [with two restored subnets, `tess realign` believed whichever peer answered first](bug-4033-realign-believed-the-quicker-peer.md) |
| 4200 | [a restored subnet certified a reply to a call that it had never taken](bug-4200-a-verdict-on-a-lost-call.md) |
| 4201 | [a restore of one subnet gave calls on another a second verdict](bug-4201-two-verdicts-on-a-sound-subnet.md) |
| 4202 | [an answer from the lost time made a deleted cell drop the answer to a new call](bug-4202-a-lost-answer-ended-a-new-wait.md) |
| 4360 | [a scrub read no segment's directory](bug-4360-a-scrub-read-no-directory.md) |
| 4005 | [after a restore, `forget` erased another buyer too](bug-4005-forget-erased-another-buyer.md) |
| 4015 | [an older bridge posted an entry under another key](bug-4015-an-older-bridge-charged-twice.md) |
| 4016 | [a refund that the ledger had was paid again](bug-4016-a-refund-in-the-ledger-was-paid-again.md) |
| 4059 | [a refund that was paid stayed open until `serve` was restarted](bug-4059-a-paid-refund-stayed-open.md) |
| 4017 | [a page that woke in an outage showed an old state as current](bug-4017-a-woken-page-showed-an-old-state.md) |
| 4018 | [a page said "Placing your order…", and dropped it](bug-4018-an-order-was-dropped-in-an-outage.md) |
| 4280 | [`--lost-calls resend` ran one shop's orders in another](bug-4280-resend-ran-orders-in-another-shop.md) |
| 4281 | [`--lost-calls resend` destroyed calls that were turned away](bug-4281-resend-destroyed-calls-that-were-turned-away.md) |
| 4282 | [the changelog's order of upgrading stopped the bridge](bug-4282-a-bridge-could-not-be-upgraded-first.md) |
| 4283 | [calls just after a cell's upgrade were not kept](bug-4283-calls-just-after-an-upgrade-were-not-kept.md) |
| 4500 | [two kinds of lost call held nothing up](bug-4500-two-kinds-of-lost-call-held-nothing-up.md) |
| 4023 | [after a restore, a paid order could be placed again only by paying again](bug-4023-a-lost-order-could-only-be-paid-again.md) |
| 4024 | [the bridge gave one request another's answer](bug-4024-a-request-got-anothers-answer.md) |
| 4025 | [going back replaced a buyer's card by an abandoned one](bug-4025-going-back-gave-an-abandoned-card.md) |
| 4056 | [after a restore, gates, pages and extra servers stayed dead](bug-4056-a-restore-shut-gates-and-pages.md) |
| 4057 | [in a rush, an outbox never posted its highest ids](bug-4057-an-outbox-starved-its-highest-ids.md) |
| 4058 | [a second `cancel` ran out of gas](bug-4058-a-second-cancel-ran-out-of-gas.md) |
| 4060 | [an extra server kept a dead bridge's address](bug-4060-a-server-kept-a-dead-bridge.md) |
| 4062 | [`cancel` kept the card of every buyer without an order](bug-4062-cancel-kept-cards.md) |
| 4070 | [with a full quota, refunds, `restore` and `add-gate` stopped](bug-4070-a-full-quota-stopped-refunds.md) |
| 4071 | [`serve` did not start on some backups of its folder](bug-4071-a-backup-of-a-sale-did-not-serve.md) |
| 4072 | [in a crowd, a page never learned of an account that it was given](bug-4072-a-resting-page-missed-its-account.md) |
| 4073 | [a page ignored a date in `Retry-After`](bug-4073-a-date-in-retry-after.md) |
| 4088 | [calls to one paused cell filled a bridge](bug-4088-a-paused-cell-filled-a-bridge.md) |
| 4320 | [an older `tess sealing destroy` missed a person's key](bug-4320-an-older-tess-missed-a-sealing-key.md) |
| 4026 | [pages misjudged a buyer's own seat, and showed an old ticket](bug-4026-pages-misjudged-a-buyers-own-seat.md) |
| 4087 | [an erased buyer's page showed the card, and an offline console blamed the network](bug-4087-an-erased-card-was-still-shown.md) |
| 4074 | [the pages' smaller faults](bug-4074-the-pages-smaller-faults.md) |
| 4361 | [a node that could open no file for a moment exited](bug-4361-a-node-out-of-files-exited.md) |
| 4420 | [a ticket's return was dropped in an outage](bug-4420-a-return-was-dropped-in-an-outage.md) |
| 4421 | [a top-up that an earlier page had left could run twice](bug-4421-a-left-top-up-could-run-twice.md) |
| 4422 | [a phone that had slept kept its old countdown](bug-4422-a-sleeping-phone-kept-its-countdown.md) |
| 4423 | [a storefront buyer without a code or a passkey lost the account](bug-4423-a-deleted-key-without-a-code.md) |
| 4424 | [a gate's name got quotes, so `remove-gate` did not find it](bug-4424-a-gates-name-got-quotes.md) |
| 4223 | [TypeScript could not send a `Sealed<u8>`](bug-4223-typescript-could-not-send-a-sealed-byte.md) |
| 4224 | [a busy bridge on a modest link never loaded a module](bug-4224-a-busy-client-never-loaded-a-module.md) |
| 4440 | [a restored subnet obeys the governors of its backup](bug-4440-retired-governors-on-a-restored-subnet.md) |
| 4441 | [only a retired key can give a restored subnet the governors' handover](bug-4441-a-lost-handover-needs-a-retired-key.md) |
| 4220 | [a bridge gave one tenant's verdict to another's request](bug-4220-another-tenants-verdict.md) |
| 4221 | [a batch of erasures stopped a bridge's keyed calls](bug-4221-erasures-stopped-a-bridge.md) |
| 4222 | [two bridges read a stopped one's store again for every call](bug-4222-a-stopped-store-was-read-for-ever.md) |
| 4321 | [an acknowledgement that waited was signed over and over](bug-4321-acknowledgements-were-signed-over-and-over.md) |
| 4055 | [two runs of `tess family` at once left a family that could never change](bug-4055-two-changes-froze-a-family.md) |
| 4067 | [owners without a delegate were sent to an order that did not exist](bug-4067-owners-were-sent-to-a-missing-order.md) |
| 4089 | [`tess verify` passed a backup that had lost its epoch's proof](bug-4089-verify-passed-a-backup-without-its-proof.md) |
| 4240 | [a backup that succeeded held a chain that a restore had left](bug-4240-a-backup-of-a-lost-chain.md) |
| 4242 | [a tenant had another digest after its import into a larger network](bug-4242-another-digest-on-a-larger-network.md) |
| 4243 | [going back from a second local upgrade lost the calls in between](bug-4243-going-back-to-a-stale-copy.md) |
| 4244 | [an order to renew the shares gave a replaced member its seat back](bug-4244-a-renewal-gave-a-leaver-its-seat-back.md) |
| 4245 | [`tess verify` left its copy of the state when it was stopped](bug-4245-a-stopped-check-left-its-copy.md) |
| 4246 | [version 16 took version 17's export, and the tenant stayed closed](bug-4246-an-older-import-met-a-newer-part.md) |
| 4247 | [a backup on a squashfs image could be neither verified nor restored](bug-4247-a-backup-on-squashfs.md) |
| 4248 | [refreshes that failed filled the backup's disk](bug-4248-failed-refreshes-filled-the-disk.md) |
| 4380 | [an export that lacked a subnet did not say so](bug-4380-an-export-hid-what-it-left-out.md) |
| 4381 | [`tess up` failed straight after it had been killed](bug-4381-up-after-a-kill.md) |
| 4260 | [after `realign` had brought a tenant's owners, a lost order passed for carried out](bug-4260-learnt-owners-skipped-their-orders.md) |
| 4241 | [a subnet that was added after a restore was never heard](bug-4241-a-lost-subnets-keys-stayed.md) |
| 4300 | [the proof of a lost epoch can mislead another subnet](bug-4300-a-lost-proof-misleads-another-subnet.md) (open) |
| 4010 | [a second constant or a raw write left an index stale](bug-4010-a-second-constant-left-an-index-stale.md) |
| 4011 | [an index stayed ready after a conversion of its map](bug-4011-an-index-stayed-ready-after-a-conversion.md) |
| 4012 | [a rollback revived a stale index](bug-4012-a-rollback-revived-a-stale-index.md) |
| 4053 | [callers' names stopped an index's build for good](bug-4053-callers-names-stopped-an-index-build.md) |
| 4078 | [a new index made a cell that had skipped a release refuse its upgrade](bug-4078-a-new-index-refused-a-skipped-release.md) |
| 4079 | [`dropped` did not empty the index of an idle cell](bug-4079-a-dropped-index-was-not-emptied.md) |
| 4262 | [`--accept` kept a retired owner, a dead peer blocked the mending, and a slow subnet passed for restored](bug-4262-three-faults-of-the-gate.md) |
| 4340 | [busy gateways keep a client from the replicas for longer than a call's wait](bug-4340-busy-gateways-outlast-a-calls-wait.md) (open) |
| 4442 | [the bridge read the row of a key with quotes round it](bug-4442-the-bridge-read-a-quoted-key.md) |
| 4480 | [three tenants can take all room for large modules](bug-4480-three-tenants-take-all-room-for-large-modules.md) (open) |
| 4086 | [`onsale --buyers` starts too few gateways](bug-4086-too-few-gateways-for-separate-buyers.md) |
| 4091 | [a sale did not end when one driver's network failed](bug-4091-a-failed-driver-never-ended.md) |
| 4461 | [a kept chain waited for a subnet that knew the other chain's epoch](bug-4461-a-kept-chain-waited-for-a-running-subnet.md) |
| 4462 | [restored nodes waited for a leaver](bug-4462-restored-nodes-waited-for-a-leaver.md) |
| 4460 | [large writes fill a disk that has the room that the manual asks for](bug-4460-large-writes-fill-a-disk.md) |
| 4463 | [the last copy of a lost chain was written over after a handover](bug-4463-a-lost-disk-was-written-over.md) |
| 4640 | [a prompt `realign` left no record of the restore](bug-4640-a-prompt-realign-left-no-record.md) |
| 4646 | [copies of different ages hid a restore](bug-4646-copies-of-different-ages-hid-a-restore.md) |
| 4520 | [an upgrade discarded the log of a lost chain's disk](bug-4520-an-upgrade-discarded-a-lost-log.md) |
| 4641 to 4645, 4647 | [what became of a log that an upgrade had discarded](bug-4642-an-upgrade-discarded-a-survivors-calls.md) |
| 4800 | [a subnet that has forgotten its only peer obeys retired governors](bug-4800-a-subnet-that-forgot-its-only-peer.md) (open) |
| 4801 | [a head from version 19 named no delegate](bug-4801-an-old-head-named-no-delegate.md) |
| 4802 | [a change that was called off began in a replay](bug-4802-a-called-off-change-began-in-a-replay.md) |
| 4803 | [subnets of versions 19 and 20 could not realign](bug-4803-two-versions-could-not-realign.md) |
| 4804, 4805 | [two waits that named no way out](bug-4804-two-waits-that-named-no-way-out.md) |
| 4820, 4821, 4825 | [three ways past the rule for lost numbers](bug-4820-lost-numbers-by-orders-counts-and-moves.md) |
| 4203 | [a larger subnet never heard of a smaller one's new members](bug-4203-a-larger-subnet-was-not-told.md) |
| 4540 | [a refund that is made by hand just as it is posted is paid twice](bug-4540-a-refund-by-hand-beside-a-post.md) (open) |
| 4541 | [long queries fetched hundreds of rows for each that they used, and timed out together](bug-4541-long-queries-fetched-too-much.md) |
| 4560 | [a drill's impostor still had the port when its node was started again](bug-4560-an-impostor-kept-a-port.md) |
| 4620 | [a restore that lost only a refused call hung a bridge](bug-4620-a-lost-refusal-hung-a-bridge.md) |
| 4720 | [after a restore, a bridge's calls waited a whole timeout](bug-4720-calls-waited-a-timeout-behind-lost-nonces.md) |
| 4621 | [a running `gatehouse serve` took no payments after a restore](bug-4621-serve-took-no-payments-after-a-restore.md) |
| 4721 | [slow clocks hid a restore from a page or a bridge whose last block was lost](bug-4721-slow-clocks-hid-an-old-backup.md) |
| 4722 | [the reload after a restore wiped a scan's verdict](bug-4722-a-reload-wiped-a-scans-verdict.md) |
| 4660 | [two names can pick one number](bug-4660-two-names-pick-one-number.md) (open) |
| 4622 | [a far bridge sent one call for each round trip](bug-4622-a-far-bridge-sent-one-call-at-a-time.md) |
| 4623 | [a paid call that was open at a restore was dropped](bug-4623-a-paid-open-call-was-dropped.md) |
| 4624 | [a lost release freed a paid call's key](bug-4624-a-lost-release-freed-a-paid-key.md) |
| 4700 | [three fast clocks of seven moved block time by an hour](bug-4700-unread-clocks-had-no-vote.md) |
| 4701 | [liars who held their shares back could pass for the slowest needed nodes](bug-4701-a-burst-of-certificates.md) |
| 4580 | [a node that caught up under large calls filled its disk](bug-4580-a-download-filled-the-disk.md) (partly open) |
| 4600 | [the machine code of deleted modules filled a disk](bug-4600-old-machine-code-filled-the-disk.md) |
| 4601 | [resident modules took 2.3 GiB beside the memory budget](bug-4601-resident-modules-passed-the-memory.md) (partly open) |
| 4740 | [the calls of blocks that lost filled the log](bug-4740-blocks-that-lost-filled-the-log.md) |
| 4702 | [a downloading node can hold its batches for longer than its story allows](bug-4702-late-finality-keeps-batches.md) (open) |
| 4780 | [a slow query gave the old module's answer for a height after the upgrade](bug-4780-a-slow-query-ran-the-old-module.md) |
| 4781 | [a watch of a large query fetched an idle cell's rows every 2 s](bug-4781-a-large-watch-fetched-an-idle-cell.md) |
| 4782 | [a watched query ended in a client that had 64 watches](bug-4782-a-watched-query-lost-its-place.md) |
| 4783 | [a bridge blamed upgrades for a query of too many rounds](bug-4783-a-long-query-was-blamed-on-upgrades.md) |
| 4784 | [`tess govern activate` succeeded though the subnet did not enter the epoch](bug-4784-an-activation-succeeded-without-its-epoch.md) |
| 4785 | [the folder of `tess up`, put back by `rsync`, counted as restored](bug-4785-rsync-hid-a-copy-of-the-whole.md) |
| 4786 | [an order split a family's lists after an interrupted `tess family`](bug-4786-an-order-split-a-familys-lists.md) |
| 4787 | [a TypeScript query of many absent keys blocked its thread, and gave up](bug-4787-absent-keys-blocked-a-query.md) |
| 4788 | [`tess read` took a mistyped JSON bound for text](bug-4788-a-mistyped-bound-was-text.md) |
| 4824 | [a second server gave a buyer a second sealing key](bug-4824-a-second-server-gave-a-second-key.md) |
| 4860 | [f liars and one flipped bit stop a subnet](bug-4860-liars-keep-a-mended-node-bound.md) (open) |
| 4822 | [an open call ran in whatever cell had its number](bug-4822-an-open-call-ran-in-another-cell.md) |
| 4823 | [a bridge that started before its subnet sent an open call unchecked](bug-4823-an-early-bridge-sent-a-call-unchecked.md) |
| 4826 | [a paid open call ran on an older release with the same types](bug-4826-an-open-call-ran-on-an-older-release.md) |
| 4840 | [a bridge that runs through a restore can send an open call unchecked (open)](bug-4840-a-running-bridge-sends-an-open-call-unchecked.md) |
