//! Rules 1 to 8.

use crate::reference::{Engine, Flaw};
use crate::story::{DRAINED_US, HOP_US, Story};
use crate::{assert_breaks, assert_breaks_only, assert_passes};
use tarn_bench::check::Rule;
use tarn_bench::contract::{Payment, Verdict, mix, risk_answer};
use tarn_bench::workload::Input;

fn is_payment(input: &Input) -> bool {
    matches!(input, Input::Payment(_))
}

fn is_flag(input: &Input) -> bool {
    matches!(input, Input::Flag(_))
}

#[test]
fn a_payment_lost_before_the_first_stage_is_missed() {
    let mut story = Story::new();
    story.inputs.remove(story.find(is_payment));
    assert_breaks_only(Rule::ExactlyOnce, "has no verdict", story.run(Flaw::None).judge());
}

#[test]
fn a_payment_taken_twice_is_caught_though_every_chain_includes_both() {
    let mut story = Story::new();
    let place = story.find(is_payment);
    story.inputs.insert(place, story.inputs[place].clone());
    assert_breaks(Rule::ExactlyOnce, "has another verdict", story.run(Flaw::None).judge());
}

#[test]
fn a_verdict_committed_twice_is_caught() {
    let mut story = Story::correct();
    story.verdicts.insert(500, story.verdicts[500]);
    assert_breaks_only(Rule::ExactlyOnce, "has another verdict", story.judge());
}

#[test]
fn a_verdict_for_a_payment_never_sent_is_caught() {
    let mut story = Story::new();
    let payment = Payment { id: 42, amount: 1, ..Payment::default() };
    story.inputs.insert(1000, (story.inputs[1000].0, Input::Payment(payment)));
    assert_breaks_only(Rule::ExactlyOnce, "no valid payment had this id", story.run(Flaw::None).judge());
}

#[test]
fn an_amount_changed_before_the_first_stage_is_caught() {
    let mut story = Story::new();
    let place = story.find(is_payment);
    let Input::Payment(payment) = &mut story.inputs[place].1 else { unreachable!() };
    payment.amount += 1;
    assert_breaks_only(Rule::ExactlyOnce, "was sent", story.run(Flaw::None).judge());
}

#[test]
fn a_memo_changed_before_the_first_stage_breaks_the_last_chain() {
    let mut story = Story::new();
    let place = story.find(is_payment);
    let Input::Payment(payment) = &mut story.inputs[place].1 else { unreachable!() };
    payment.memo_5 ^= 1;
    assert_breaks_only(Rule::Chains, "verdict_chain", story.run(Flaw::None).judge());
}

#[test]
fn a_payment_of_nothing_that_gets_a_verdict_is_caught() {
    let mut story = Story::new();
    let decode = |input: &Input| match input {
        Input::Invalid(invalid) => Payment::decode(&invalid.value).filter(|payment| payment.amount == 0),
        _ => None,
    };
    let place = story.find(|input| decode(input).is_some());
    story.inputs[place].1 = Input::Payment(decode(&story.inputs[place].1).unwrap());
    assert_breaks(Rule::ExactlyOnce, "no valid payment had this id", story.run(Flaw::None).judge());
}

#[test]
fn rejects_that_are_lost_doubled_or_changed_are_caught() {
    let tamperings: [fn(&mut Story); 4] = [
        |story| drop(story.rejects.pop()),
        |story| story.rejects.push(story.rejects[0].clone()),
        |story| story.rejects[0].value.push(0),
        |story| story.rejects.iter_mut().find(|reject| reject.key.is_none()).unwrap().key = Some(vec![]),
    ];
    for tamper in tamperings {
        let mut story = Story::correct();
        tamper(&mut story);
        assert_breaks_only(Rule::ExactlyOnce, "in rejects", story.judge());
    }
}

#[test]
fn a_verdict_with_the_wrong_key_or_size_is_caught() {
    let story = Story::correct();
    let mut output = story.output();
    output[0][9].key = None;
    assert_breaks_only(Rule::ExactlyOnce, "not its card", story.judge_readings(&output, &output));
    output[0][9].value.push(0);
    assert_breaks(Rule::ExactlyOnce, "is no verdict", Story::correct().judge_readings(&output, &output));
}

#[test]
fn inputs_that_were_never_acknowledged_may_have_their_effect_or_not() {
    for lost in [0, 30] {
        let mut story = Story::new();
        story.inputs.retain(|&(now_us, _)| now_us < DRAINED_US);
        story.inputs.truncate(story.inputs.len() - lost);
        for receipt in story.receipts.by_lane.iter_mut().flatten() {
            receipt.acknowledged_us.take_if(|&mut at_us| at_us > DRAINED_US - 100_000);
        }
        assert_passes(story.run(Flaw::None).judge_by_receipts());
    }
}

#[test]
fn a_card_whose_payments_were_swapped_before_the_first_stage_is_caught() {
    let mut story = Story::new();
    let (place, [first, second]) = neighbours(&story, |a, b| a.card == b.card && a.merchant != b.merchant);
    (story.inputs[place].1, story.inputs[place + 1].1) = (Input::Payment(second), Input::Payment(first));
    assert_breaks_only(Rule::CardOrder, "which was sent later", story.run(Flaw::None).judge());
}

#[test]
fn a_card_whose_verdicts_were_swapped_in_the_output_is_caught() {
    let mut story = Story::correct();
    let place = story.verdicts.array_windows().position(|[(_, a), (_, b)]| a.card == b.card).unwrap();
    story.verdicts.swap(place, place + 1);
    assert_breaks(Rule::CardOrder, "before it has card_n", story.judge());
}

#[test]
fn a_card_that_moves_to_another_partition_is_caught() {
    let story = Story::correct();
    let mut output = story.output();
    let moved = output[0].pop().unwrap();
    output[1].push(moved);
    assert_breaks(Rule::CardOrder, "in partitions 0 and 1", story.judge_readings(&output, &output));
}

/// The first two payments in a row that are related in this way.
fn neighbours(story: &Story, are_related: fn(&Payment, &Payment) -> bool) -> (usize, [Payment; 2]) {
    let mut pairs = story.inputs.array_windows().enumerate();
    let found = pairs.find_map(|(place, pair)| match pair {
        [(_, Input::Payment(a)), (_, Input::Payment(b))] if are_related(a, b) => Some((place, [*a, *b])),
        _ => None,
    });
    found.expect("the story has such a pair")
}

/// Runs two payments side by side, and lets the second overtake the first at the merchant or at the terminal.
fn overtake(are_related: fn(&Payment, &Payment) -> bool, at_merchant: [usize; 2], at_terminal: [usize; 2]) -> Story {
    let (mut story, mut engine) = (Story::new(), Engine::new(Flaw::None));
    let (place, payments) = neighbours(&story, are_related);
    story.feed(&mut engine, 0..place);
    let now_us = story.inputs[place + 1].0;
    let mut verdicts = payments.map(|payment| engine.card_stages(&payment, now_us));
    at_merchant.into_iter().for_each(|which| engine.merchant_stages(&mut verdicts[which]));
    at_terminal.into_iter().for_each(|which| engine.terminal_stage(&mut verdicts[which], now_us));
    for (mut verdict, payment) in verdicts.into_iter().zip(payments) {
        engine.scoring_stages(&mut verdict, &payment);
        story.verdicts.push((now_us + HOP_US, verdict));
    }
    story.feed(&mut engine, place + 2..story.inputs.len());
    story
}

#[test]
fn overtaking_on_a_shared_road_is_caught() {
    let story =
        overtake(|a, b| (a.card, a.merchant) == (b.card, b.merchant) && a.terminal != b.terminal, [1, 0], [0, 1]);
    assert_breaks_only(Rule::Counts, "of the same card", story.judge());
    let story = overtake(|a, b| (a.card, a.merchant, a.terminal) == (b.card, b.merchant, b.terminal), [0, 1], [1, 0]);
    assert_breaks_only(Rule::Counts, "on the same road", story.judge());
}

#[test]
fn overtaking_by_another_road_is_allowed() {
    assert_passes(overtake(|a, b| a.card != b.card && a.merchant == b.merchant, [1, 0], [0, 1]).judge());
    let by_another_merchant =
        |a: &Payment, b: &Payment| (a.card, a.terminal) == (b.card, b.terminal) && a.merchant != b.merchant;
    assert_passes(overtake(by_another_merchant, [0, 1], [1, 0]).judge());
}

#[test]
fn a_merchant_or_terminal_that_counts_a_resent_payment_twice_is_caught() {
    for is_at_merchant in [true, false] {
        let (mut story, mut engine) = (Story::new(), Engine::new(Flaw::None));
        story.feed(&mut engine, 0..1000);
        let (seen_us, mut resent) = *story.verdicts.last().unwrap();
        if is_at_merchant {
            engine.merchant_stages(&mut resent)
        } else {
            engine.terminal_stage(&mut resent, seen_us)
        }
        story.feed(&mut engine, 1000..story.inputs.len());
        assert_breaks(Rule::Counts, "its count goes from", story.judge());
    }
}

#[test]
fn one_flipped_bit_in_any_field_of_one_verdict_is_caught() {
    for bit in (0..25).flat_map(|field| [64 * field, 64 * field + 63]) {
        let mut story = Story::correct();
        let mut value = story.verdicts[5000].1.encode();
        value[bit / 8] ^= 1 << (bit % 8);
        story.verdicts[5000].1 = Verdict::decode(&value).unwrap();
        assert!(story.judge().findings.count() > 0, "bit {bit} went unnoticed");
    }
}

/// The first run's verdicts were committed up to some point. The rest come from a replay that made one choice afresh.
/// Each of the two is correct by itself.
#[test]
fn a_replay_that_made_one_choice_afresh_is_caught() {
    let second_thoughts: [(Flaw, &str); 4] = [
        (Flaw::OneChoice(|_, choices| choices.t_in -= 1), "card_chain"),
        (Flaw::OneChoice(|_, choices| choices.draw -= 1000), "card_chain"),
        (Flaw::OneChoice(|_, choices| choices.t_merchant += 1), "merchant_chain"),
        (Flaw::OneChoice(|_, choices| choices.jitter ^= 1), "verdict_chain"),
    ];
    for (flaw, chain) in second_thoughts {
        assert_passes(Story::new().run(flaw).judge());
        let mut story = Story::new().run(flaw);
        story.verdicts[..1000].copy_from_slice(&Story::correct().verdicts[..1000]);
        assert_breaks_only(Rule::Chains, chain, story.judge());
    }
}

#[test]
fn a_replay_that_asked_the_risk_service_again_is_caught() {
    let first =
        Story::new().run(Flaw::OneChoice(|it, choices| (choices.draw, choices.risk) = (0, risk_answer(it.id, 1))));
    let mut story =
        Story::new().run(Flaw::OneChoice(|it, choices| (choices.draw, choices.risk) = (0, risk_answer(it.id, 2))));
    story.verdicts[..1000].copy_from_slice(&first.verdicts[..1000]);
    assert_breaks_only(Rule::Chains, "card_chain", story.judge());
}

#[test]
fn a_replay_that_fired_a_timer_at_another_point_is_caught() {
    let mut story = Story::new().run(Flaw::TimerAfter(1_005_000));
    story.verdicts[..9000].copy_from_slice(&Story::correct().verdicts[..9000]);
    assert_breaks(Rule::Chains, "recomputes as", story.judge());
}

#[test]
fn a_risk_that_the_service_cannot_have_given_is_caught() {
    let flaws: [(Flaw, &str); 5] = [
        (Flaw::OneChoice(|_, choices| (choices.draw, choices.risk) = (99, 0)), "cannot answer"),
        (Flaw::OneChoice(|it, choices| (choices.draw, choices.risk) = (0, risk_answer(it.id + 1, 5))), "cannot answer"),
        (Flaw::OneChoice(|it, choices| (choices.draw, choices.risk) = (0, risk_answer(it.id, 0))), "cannot answer"),
        (Flaw::OneChoice(|it, choices| (choices.draw, choices.risk) = (100, risk_answer(it.id, 5))), "not sampled"),
        (Flaw::OneChoice(|it, choices| (choices.draw, choices.risk) = (999, mix(it.id, 5))), "not sampled"),
    ];
    for (flaw, words) in flaws {
        assert_breaks_only(Rule::Risk, words, Story::new().run(flaw).judge());
    }
}

#[test]
fn a_flag_that_is_lost_or_doubled_is_caught() {
    let mut story = Story::new();
    story.inputs.remove(story.find(is_flag));
    assert_breaks(Rule::Flags, "flag_chain", story.run(Flaw::None).judge());

    let mut story = Story::new();
    let place = story.find(is_flag);
    story.inputs.insert(place, story.inputs[place].clone());
    assert_breaks(Rule::Flags, "flag_chain", story.run(Flaw::None).judge());
}

#[test]
fn losing_the_very_last_flag_is_caught_by_a_closing_payment() {
    let mut story = Story::new();
    story.inputs.remove(story.inputs.iter().rposition(|(_, input)| is_flag(input)).unwrap());
    assert_breaks(Rule::Flags, "closing payment", story.run(Flaw::None).judge());
}

#[test]
fn a_count_of_flags_that_falls_is_caught() {
    let mut story = Story::correct();
    let (_, verdict) = story.verdicts.iter_mut().find(|(_, verdict)| verdict.flag_n == 2).unwrap();
    (verdict.flag_n, verdict.flag_chain) = (0, 0);
    assert_breaks(Rule::Flags, "flag_n falls", story.judge());
}

#[test]
fn a_burst_that_skips_is_caught() {
    let mut story = Story::correct();
    story.verdicts.iter_mut().find(|(_, verdict)| verdict.burst == 2).unwrap().1.burst = 3;
    assert_breaks(Rule::Bursts, "burst goes from 1 to 3", story.judge());
}

#[test]
fn losing_one_of_the_last_timers_is_caught_by_a_closing_payment() {
    let story = Story::new().run(Flaw::TimerLostAfter(DRAINED_US - 100_000));
    assert_breaks(Rule::Bursts, "closing payment", story.judge());
}

#[test]
fn a_rollback_that_rewrote_what_was_seen_is_caught_though_both_versions_are_correct() {
    let story = Story::new().run(Flaw::OneChoice(|_, choices| choices.jitter ^= 1));
    let (first, second) = (Story::correct().output(), story.output());
    assert_breaks_only(Rule::Reread, "not what the reader first saw", story.judge_readings(&first, &second));
}

#[test]
fn output_that_has_shrunk_or_grown_since_it_was_read_is_caught() {
    let whole = Story::correct().output();
    let mut short = whole.clone();
    short[2].pop();
    assert_breaks(Rule::Reread, "but the reader saw", Story::correct().judge_readings(&whole, &short));
    assert_breaks_only(Rule::Reread, "but the reader saw", Story::correct().judge_readings(&short, &whole));
}
