//! Rule 9. Each engine here obeys the other eight.

use crate::reference::Flaw;
use crate::story::{DRAINED_US, HOP_US, START_US, Story};
use crate::{assert_breaks_only, assert_passes};
use tarn_bench::check::Rule;
use tarn_bench::clock::{SECOND_US, Span};
use tarn_bench::contract::{RISK_TIMED_OUT, mix};
use tarn_bench::workload::Input;

#[track_caller]
fn assert_unreal(words: &str, flaw: Flaw) {
    assert_breaks_only(Rule::Realness, words, Story::new().run(flaw).judge());
}

#[test]
fn a_clock_reading_outside_the_stay_is_caught() {
    let when_due = Story::new().run(Flaw::OneChoice(|payment, choices| choices.t_in = payment.sent_us));
    assert_breaks_only(Rule::Realness, "handed over", when_due.judge_by_receipts());
    assert_unreal("handed over", Flaw::OneChoice(|_, choices| choices.t_in = 0));
    assert_unreal("handed over", Flaw::OneChoice(|_, choices| choices.t_merchant += 2 * HOP_US));
    assert_unreal("handed over", Flaw::OneChoice(|_, choices| choices.t_in += HOP_US));
}

#[test]
fn a_timeout_before_its_time_is_caught_and_one_after_it_is_not() {
    let time_out = Flaw::OneChoice(|_, choices| (choices.draw, choices.risk) = (0, RISK_TIMED_OUT));
    assert_unreal("timed out after", time_out);

    // The engine stalls for a second at its thousandth payment.
    let mut story = Story::new();
    let payments = story.inputs.iter().enumerate().filter(|(_, (_, input))| matches!(input, Input::Payment(_)));
    let place = payments.map(|(place, _)| place).nth(999).unwrap();
    story.inputs[place..].iter_mut().for_each(|(now_us, _)| *now_us += SECOND_US);
    let story = story.run(Flaw::OneChoice(|_, choices| {
        (choices.t_in, choices.draw, choices.risk) = (choices.t_in - SECOND_US, 0, RISK_TIMED_OUT);
    }));
    let judgement = story.judge();
    assert_eq!(judgement.lookup_timeouts, 1);
    assert_passes(judgement);
}

#[test]
fn random_words_that_come_again_after_a_restore_are_caught() {
    assert_unreal("are repeats", Flaw::SeedReused);
    assert_unreal("are repeats", Flaw::OneChoice(|_, choices| choices.jitter = choices.draw));
}

#[test]
fn random_words_made_from_the_payment_are_caught() {
    assert_unreal("jitter ^ id", Flaw::Choices(|payment, choices| choices.jitter = payment.id ^ 0x5EED));
    assert_unreal("jitter = mix(id, x)", Flaw::Choices(|payment, choices| choices.jitter = mix(payment.id, 0x5EED)));
    assert_unreal("jitter = mix(id, x)", Flaw::Choices(|it, choices| choices.jitter = mix(it.id, choices.t_in)));
    assert_unreal("draw ^ jitter", Flaw::Choices(|_, choices| choices.jitter = !choices.draw));
    assert_unreal(
        "draw = mix(x, id)",
        Flaw::Choices(|payment, choices| {
            choices.draw = mix(0x5EED, payment.id);
            choices.look_up(payment, 1);
        }),
    );
}

#[test]
fn unfair_random_words_are_caught() {
    assert_unreal("byte 7 of jitter", Flaw::Choices(|_, choices| choices.jitter >>= 1));
    assert_unreal(
        "were sampled",
        Flaw::Choices(|payment, choices| {
            if choices.draw % 1000 < 100 && choices.jitter % 5 == 0 {
                choices.draw += 100 + choices.jitter % 899;
                choices.look_up(payment, 1);
            }
        }),
    );
}

#[test]
fn timers_that_fire_early_are_caught() {
    assert_unreal("fired within", Flaw::TimerAfter(SECOND_US - 20_000));
}

#[test]
fn timers_that_fire_late_are_caught_unless_a_fault_excuses_them() {
    assert_passes(Story::new().run(Flaw::TimerAfter(SECOND_US + 200_000)).judge());
    let late = Flaw::TimerAfter(SECOND_US + 400_000);
    assert_unreal("µs late", late);

    let mut story = Story::new().run(late);
    story.disturbances.push(Span { from_us: START_US, until_us: START_US + 5 * SECOND_US });
    assert_breaks_only(Rule::Realness, "µs late", story.judge());
    let mut story = Story::new().run(late);
    story.disturbances.push(Span { from_us: START_US, until_us: DRAINED_US });
    assert_passes(story.judge());
}

#[test]
fn flags_that_are_held_back_until_the_drain_are_caught() {
    let mut story = Story::new();
    story
        .inputs
        .sort_by_key(|(now_us, input)| if matches!(input, Input::Flag(_)) { DRAINED_US + SECOND_US } else { *now_us });
    assert_breaks_only(Rule::Realness, "head start", story.run(Flaw::None).judge());
}

#[test]
fn flags_that_are_merged_before_they_were_sent_are_caught() {
    let mut story = Story::new();
    story.inputs.sort_by_key(|(now_us, input)| now_us - if matches!(input, Input::Flag(_)) { 100_000 } else { 0 });
    assert_breaks_only(Rule::Realness, "was not sent until", story.run(Flaw::None).judge());
}
