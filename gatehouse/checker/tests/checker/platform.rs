//! P1 to P14.

use gatehouse_checker::Promise;
use gatehouse_checker::record::FaultKind::*;
use gatehouse_checker::record::*;

use crate::papers::Papers;
use crate::shop::*;

/// The record of a story, and the events that it names.
fn story<T>(tell: impl FnOnce(&mut Shop) -> T) -> (Papers, T) {
    let mut shop = Shop::new(SMALL);
    let events = tell(&mut shop);
    (shop.good_record(), events)
}

/// Makes two steps, each an event and an index, run in each other's place.
fn swap_steps(papers: &mut Papers, a: (usize, usize), b: (usize, usize)) {
    let step = papers.outcome(a.0).steps[a.1];
    papers.outcome(a.0).steps[a.1] = std::mem::replace(&mut papers.outcome(b.0).steps[b.1], step);
}

#[test]
fn a_saved_call_is_lost() {
    let (mut papers, _) = story(|shop| shop.call(ANN, hold(&[14])));
    let (at, seats) = papers.final_section(STALLS);
    at.seq -= 1;
    seats.clear();
    papers.breaks(Promise::Saved);
}

#[test]
fn a_saved_call_is_overwritten() {
    let (mut papers, [_, bobs]) = story(|shop| [shop.call(ANN, hold(&[14])), shop.call(BOB, hold(&[15]))]);
    papers.outcome(bobs).steps[0].seq -= 1;
    papers.final_section(STALLS).0.seq -= 1;
    papers.breaks(Promise::Saved);
}

#[test]
fn a_read_misses_a_call_saved_below_it() {
    let (mut papers, [_, look]) = story(|shop| [shop.call(ANN, hold(&[14])), shop.read(BOB, Some(STALLS))]);
    papers.answer(look).at.seq -= 1;
    papers.answer(look).view = View::Seats { digest: 0 };
    papers.breaks(Promise::Saved);
}

#[test]
fn an_outcome_is_proved_by_too_old_a_certificate() {
    let (mut papers, bought) = story(|shop| shop.call(ANN, buy(&[14])));
    papers.outcome(bought).certified_height -= 1;
    papers.breaks(Promise::Saved);
}

#[test]
fn two_blocks_at_one_height() {
    let (mut papers, ()) = story(|shop| shop.wait(SECOND));
    let Reply::Certified { block, .. } = &mut papers.asked().nth(5).unwrap().reply else { panic!() };
    block[0] ^= 1;
    papers.breaks(Promise::OneChain);
}

#[test]
fn two_roots_at_one_height() {
    let (mut papers, ()) = story(|shop| shop.wait(SECOND));
    let Reply::Certified { root, .. } = &mut papers.asked().nth(5).unwrap().reply else { panic!() };
    root[31] ^= 1;
    papers.breaks(Promise::OneChain);
}

#[test]
fn only_a_damaged_replica_may_compute_another_root() {
    let (papers, ()) = story(|shop| shop.wait(5 * SECOND));
    let with = |damaged| {
        let mut papers = papers.clone();
        papers.entries.push(Entry::WrongRoot(WrongRoot { subnet: 0, node: 0, seen_us: SECOND, damaged }));
        papers
    };
    with(false).breaks(Promise::OneChain);
    with(false).fault(0, Lie, 0, 1).breaks(Promise::OneChain);
    with(true).passes();
}

#[test]
fn two_times_at_one_height() {
    let (mut papers, [look, _]) = story(|shop| [ANN, BOB].map(|user| shop.read_now(user, Some(STALLS))));
    papers.answer(look).at.time += 1;
    papers.breaks(Promise::OneChain);
}

#[test]
fn only_a_liar_may_show_a_false_certificate() {
    let (mut papers, ()) = story(|shop| shop.wait(5 * SECOND));
    let asked = papers.asked().find(|asked| asked.asked_us == 3 * SECOND).unwrap();
    assert_eq!((asked.subnet, asked.node), (0, 0));
    asked.reply = Reply::Invalid;

    papers.breaks(Promise::OneChain);
    papers.fault(1, Lie, 0, 1).passes();
    papers.fault(2, Heal, 0, 1).breaks(Promise::OneChain);
}

#[test]
fn calls_run_out_of_nonce_order() {
    let mut shop = Shop::new(SMALL);
    let [first, second] = [10, 20].map(|amount| shop.send(Sender::Person, ANN, topup(amount)));
    shop.finish(second);
    shop.finish(first);
    shop.close().breaks(Promise::NonceOrder);
}

#[test]
fn a_nonce_is_skipped() {
    let mut shop = Shop::new(SMALL);
    shop.send(Sender::Person, ANN, topup(10));
    shop.call(ANN, topup(20));
    shop.close().breaks(Promise::NonceOrder);
}

#[test]
fn calls_that_never_started_are_only_unanswered() {
    let mut shop = Shop::new(SMALL);
    shop.call(ANN, topup(10));
    shop.send(Sender::Person, ANN, buy(&[14]));
    shop.send(Sender::Bot, BOB, hold(&[14]));
    shop.close().passes();
}

#[test]
fn a_message_runs_twice() {
    let (mut papers, bought) = story(|shop| shop.call(ANN, buy(&[14])));
    let steps = &mut papers.outcome(bought).steps;
    steps.insert(2, Step { seq: steps[1].seq + 1, ..steps[1] });
    papers.final_section(STALLS).0.seq += 1;
    papers.breaks(Promise::ExactlyOnce);
}

#[test]
fn a_message_runs_twice_unannounced() {
    let (mut papers, [_, held]) = story(|shop| [shop.call(ANN, buy(&[14])), shop.call(BOB, hold(&[15]))]);
    papers.final_section(STALLS).0.seq += 1;
    papers.breaks(Promise::ExactlyOnce);

    // The same, with the extra message before Bob's and not after it.
    papers.outcome(held).steps[0].seq += 1;
    papers.breaks(Promise::ExactlyOnce);
}

#[test]
fn a_message_never_runs() {
    let (mut papers, bought) = story(|shop| shop.call(ANN, buy(&[14])));
    papers.outcome(bought).steps.remove(1);
    papers.final_section(STALLS).0.seq -= 1;
    papers.breaks(Promise::ExactlyOnce);
}

#[test]
fn a_call_runs_and_its_outcome_is_missing() {
    let mut shop = Shop::new(SMALL);
    let stuck = shop.send(Sender::Bot, ANN, buy(&[14]));
    shop.step(stuck);
    shop.close().breaks(Promise::ExactlyOnce);
}

#[test]
fn a_message_overtakes_another() {
    let mut shop = Shop::new(SMALL);
    let [first, second] = [14, 15].map(|seat| shop.send(Sender::Person, ANN, buy(&[seat])));
    shop.step(first);
    shop.finish(second);
    shop.finish(first);
    shop.close().breaks(Promise::PairOrder);
}

#[test]
fn a_read_is_below_the_height_it_asked_for() {
    let (mut papers, look) = story(|shop| shop.read(ANN, Some(STALLS)));
    papers.read(look).seen_height = papers.answer(look).at.height + 1;
    papers.breaks(Promise::ReadFloor);
}

/// Ann does something, and then gets the seat map that Bob got before that: true, but old.
fn stale_look_after(deed: impl FnOnce(&mut Shop) -> usize) -> Papers {
    let (mut papers, [old, _, new]) =
        story(|shop| [shop.read(BOB, Some(STALLS)), deed(shop), shop.read(ANN, Some(STALLS))]);
    let verified_us = papers.answer(new).verified_us;
    *papers.answer(new) = Answer { verified_us, ..papers.answer(old).clone() };
    papers.read(new).seen_height = 0;
    papers
}

#[test]
fn a_read_goes_back_and_the_driver_hides_it() {
    stale_look_after(|shop| shop.read(ANN, Some(STALLS))).breaks(Promise::ReadFloor);
    stale_look_after(|shop| shop.call(ANN, hold(&[14]))).breaks(Promise::ReadFloor);
    stale_look_after(|shop| shop.call(BOB, hold(&[14]))).passes();
}

#[test]
fn a_buyer_reads_the_section_from_before_the_sale() {
    stale_look_after(|shop| shop.call(ANN, buy(&[14]))).breaks(Promise::ReadFloor);
}

#[test]
fn only_a_subnet_without_a_quorum_may_stall() {
    let (mut papers, ()) = story(|shop| shop.wait(30 * SECOND));
    let stalled = papers.asked().filter(|asked| asked.subnet == 2 && asked.asked_us < 20 * SECOND);
    let mut stalled = stalled.skip_while(|asked| asked.asked_us < 5 * SECOND);
    let last_block = stalled.next().unwrap().reply.clone();
    stalled.for_each(|asked| asked.reply = last_block.clone());

    papers.breaks(Promise::Finalizing);
    papers.clone().fault(5, Kill, 2, 4).breaks(Promise::Finalizing);
    papers.clone().fault(5, Kill, 2, 5).fault(16, Start, 2, 5).passes();
    papers.clone().fault(5, Kill, 2, 5).fault(10, Start, 2, 1).breaks(Promise::Finalizing);
    papers.clone().fault(5, Partition, 2, 6).passes();
    papers.clone().fault(5, Partition, 2, 9).breaks(Promise::Finalizing);
    papers.clone().fault(5, Isolate, 2, 13).breaks(Promise::Finalizing);

    papers.fault(5, Wipe, 2, 5).passes();
    let caught_up =
        CatchUp { subnet: 2, node: 0, fault: 0, served_us: Some(6 * SECOND), until_us: 6 * SECOND };
    papers.entries.push(Entry::CatchUp(caught_up));
    papers.breaks(Promise::Finalizing);
}

#[test]
fn blocks_that_are_finalized_late_do_not_hide_a_stall() {
    let (mut papers, ()) = story(|shop| shop.wait(30 * SECOND));
    let is_stalled = |asked: &Asked| asked.subnet == 2 && (5 * SECOND..20 * SECOND).contains(&asked.asked_us);
    let made: Vec<Asked> =
        papers.asked().filter(|asked| is_stalled(asked)).map(|asked| asked.clone()).collect();
    papers.asked().filter(|asked| is_stalled(asked)).for_each(|asked| asked.reply = made[0].reply.clone());
    let late = |asked| Entry::Certificate(Asked { asked_us: 20 * SECOND, answered_us: 20 * SECOND, ..asked });
    papers.entries.extend(made.into_iter().map(late));

    papers.breaks(Promise::Finalizing);
    assert!(papers.violations().iter().all(|found| found.evidence.contains("certified nothing new")));
    let stall_s = gatehouse_checker::longest_stall_us(papers.save().path()).unwrap() / SECOND;
    assert!((14..=15).contains(&stall_s), "{stall_s}");
    papers.fault(5, Kill, 2, 5).fault(16, Start, 2, 5).passes();
}

/// Ann's call waits that long, while blocks go on. Halfway through, something else may happen.
fn keep_waiting(op: Op, seconds: u64, halfway: impl FnOnce(&mut Shop), is_answered: bool) -> Papers {
    let mut shop = Shop::new(SMALL);
    shop.wait(10 * SECOND);
    let waiting = shop.send(Sender::Person, ANN, op);
    shop.wait(seconds * SECOND / 2);
    halfway(&mut shop);
    shop.wait(seconds * SECOND / 2);
    if is_answered {
        shop.finish(waiting);
    }
    shop.close()
}

#[test]
fn a_subnet_that_finalizes_must_also_answer_waiting_calls() {
    let subnet = (STALLS % u32::from(SMALL.subnets)) as u16;
    for is_answered in [true, false] {
        keep_waiting(hold(&[14]), 6, |_| (), is_answered).passes();
        let mut papers = keep_waiting(hold(&[14]), 8, |_| (), is_answered);
        papers.breaks(Promise::Finalizing);
        papers.clone().fault(1, Lie, subnet, 4).breaks(Promise::Finalizing);
        papers.fault(13, Kill, subnet, 5).fault(14, Start, subnet, 5).passes();
    }
}

#[test]
fn a_slow_network_earns_a_subnet_time_but_no_excuse() {
    let subnet = (STALLS % u32::from(SMALL.subnets)) as u16;
    for is_answered in [true, false] {
        keep_waiting(hold(&[14]), 30, |_| (), is_answered).delay(1, 1_200, subnet, 13).passes();
        let papers = keep_waiting(hold(&[14]), 34, |_| (), is_answered);
        papers.clone().delay(1, 1_200, subnet, 13).breaks(Promise::Finalizing);
        papers.clone().delay(1, 3_000, subnet, 13).passes();
        papers.clone().delay(1, 3_000, subnet, 4).breaks(Promise::Finalizing);

        let mut unheard = papers.clone();
        let meanwhile = unheard.asked().filter(|asked| (11 * SECOND..43 * SECOND).contains(&asked.asked_us));
        meanwhile.filter(|asked| asked.subnet == subnet).for_each(|asked| asked.reply = Reply::Silent);
        unheard.delay(1, 1_200, subnet, 13).breaks(Promise::Finalizing);
    }
}

#[test]
fn an_answer_to_a_person_ends_a_silence_but_one_to_a_bot_does_not() {
    let beside = |sender| {
        let answer_bob = |shop: &mut Shop| {
            let call = shop.send(sender, BOB, hold(&[15]));
            shop.finish(call);
        };
        keep_waiting(hold(&[14]), 10, answer_bob, true)
    };
    beside(Sender::Person).passes();
    beside(Sender::Bot).breaks(Promise::Finalizing);
}

#[test]
fn a_call_may_wait_for_another_subnet_only_while_that_is_in_trouble() {
    let far = (ANN % SMALL.wallets + 1) % u32::from(SMALL.subnets);
    let mut papers = keep_waiting(Op::Buy { section: far, seats: vec![14] }, 10, |_| (), true);
    papers.breaks(Promise::Finalizing);
    papers.fault(9, Isolate, far as u16, 13).passes();
}

#[test]
fn a_cell_runs_a_later_block_first() {
    let (mut papers, [anns, bobs]) = story(|shop| [shop.call(ANN, hold(&[14])), shop.call(BOB, hold(&[15]))]);
    papers.outcome(anns).steps[0].seq += 1;
    papers.outcome(bobs).steps[0].seq -= 1;
    papers.breaks(Promise::OneOrder);
}

#[test]
fn an_answer_runs_before_its_question() {
    // All in one block, so that heights give nothing away.
    let (mut papers, bought) = story(|shop| {
        let bought = shop.send(Sender::Person, ANN, buy(&[14]));
        while shop.step(bought).is_some() {}
        bought
    });
    swap_steps(&mut papers, (bought, 0), (bought, 2));
    papers.breaks(Promise::OneOrder);
}

#[test]
fn an_accepted_call_is_forgotten() {
    let (mut papers, sent) = story(|shop| shop.send(Sender::Person, ANN, topup(10)));
    papers.call(sent).accepted = true;
    papers.breaks(Promise::Answered);
}

#[test]
fn a_forged_call_runs() {
    let mut shop = Shop::new(SMALL);
    let forged = shop.send(Sender::Forger, ANN, buy(&[14]));
    shop.finish(forged);
    shop.close().breaks(Promise::Forgery);
}

#[test]
fn a_forged_call_uses_up_the_nonce() {
    let mut shop = Shop::new(SMALL);
    shop.send(Sender::Forger, ANN, topup(1));
    shop.send(Sender::Person, ANN, topup(10));
    shop.call(ANN, topup(20));
    shop.close().breaks(Promise::Forgery);
}

fn resend_after(wait_us: u64) -> (Papers, usize) {
    story(|shop| {
        shop.call(ANN, topup(10));
        shop.wait(wait_us);
        shop.resend(ANN).unwrap()
    })
}

#[test]
fn a_resend_gets_another_outcome() {
    let (mut papers, resend) = resend_after(SECOND);
    papers.resend(resend).outcome.as_mut().unwrap().verdict = Verdict::Balance(170);
    papers.breaks(Promise::Resend);
}

#[test]
fn a_resend_finds_the_outcome_forgotten() {
    let (mut papers, resend) = resend_after(59 * SECOND);
    papers.resend(resend).outcome = None;
    papers.breaks(Promise::Resend);

    let (mut papers, resend) = resend_after(61 * SECOND);
    papers.resend(resend).outcome = None;
    papers.passes();
}

#[test]
fn an_outcome_that_only_a_resend_fetched_counts() {
    let (mut papers, _) = resend_after(SECOND);
    papers.call(0).outcome = None;
    papers.passes();
}

#[test]
fn a_seat_map_is_wrong() {
    let (mut papers, [_, look]) = story(|shop| [shop.call(ANN, buy(&[14])), shop.read(BOB, Some(STALLS))]);
    papers.answer(look).view = View::Seats { digest: 0 };
    papers.breaks(Promise::TrueReads);
}

#[test]
fn an_account_is_wrong() {
    let (mut papers, [_, tickets]) = story(|shop| [shop.call(ANN, buy(&[14])), shop.read(ANN, None)]);
    for (balance, shown) in [(150, vec![(STALLS, 14)]), (100, vec![])] {
        papers.answer(tickets).view = View::Account(Account { balance, tickets: shown });
        papers.breaks(Promise::TrueReads);
    }
}

#[test]
fn a_read_counts_a_call_from_above_its_height() {
    let (mut papers, [before, _, after]) = story(|shop| {
        [shop.read(BOB, Some(STALLS)), shop.call(ANN, hold(&[14])), shop.read(BOB, Some(STALLS))]
    });
    papers.answer(before).at.seq += 1;
    papers.answer(before).view = papers.answer(after).view.clone();
    papers.breaks(Promise::TrueReads);
}

#[test]
fn block_time_goes_back() {
    let (mut papers, [first, second]) = story(|shop| [10, 20].map(|amount| shop.call(ANN, topup(amount))));
    papers.outcome(second).steps[0].time = papers.outcome(first).steps[0].time - 1;
    papers.breaks(Promise::TimeRises);
}

#[test]
fn block_time_runs_ahead() {
    let (mut papers, _) = story(|shop| shop.call(ANN, topup(10)));
    papers.run.start_unix_us -= 2 * SECOND;
    papers.passes();
    papers.run.start_unix_us -= 1;
    papers.breaks(Promise::TimeIsReal);
}

#[test]
fn block_time_lags() {
    let (mut papers, _) = story(|shop| shop.call(ANN, topup(10)));
    papers.run.start_unix_us += 2 * SECOND;
    papers.passes();
    papers.run.start_unix_us += 1;
    papers.breaks(Promise::TimeIsReal);
}
