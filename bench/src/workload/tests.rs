use super::*;
use crate::clock::SECOND_US;
use std::collections::HashMap;

fn workload(seed: u64) -> Workload {
    let shape = Shape {
        cards: 10_000_000,
        merchants: 1_000_000,
        terminals: 2_000_000,
        wide: false,
        payments_per_flag: 1000,
        invalid_one_in: 1000,
    };
    Workload::new(seed, &shape).unwrap()
}

fn payments(workload: &Workload, numbers: std::ops::Range<u64>) -> impl Iterator<Item = Payment> {
    numbers.filter_map(|number| match workload.input(number) {
        Input::Payment(payment) => Some(payment),
        _ => None,
    })
}

#[test]
fn the_busiest_keys_get_the_share_that_zipf_gives_them() {
    let mut workload = workload(1);
    workload.set_rate(0, 1_000_000);
    let payments: Vec<_> = payments(&workload, 0..1_000_000).collect();
    let check = |key_of: fn(&Payment) -> u64, keys: u32, skew: f64| {
        let mut counts = HashMap::<u64, u32>::new();
        payments.iter().for_each(|payment| *counts.entry(key_of(payment)).or_default() += 1);
        let expected = payments.len() as f64 / (1..=keys).map(|rank| f64::from(rank).powf(-skew)).sum::<f64>();
        let busiest = f64::from(*counts.values().max().unwrap());
        assert!((busiest / expected - 1.0).abs() < 0.05, "{busiest} against {expected}");
    };
    check(|payment| payment.card, 10_000_000, 0.8);
    check(|payment| payment.merchant, 1_000_000, 0.9);
    check(|payment| payment.terminal, 2_000_000, 0.7);
}

#[test]
fn flags_and_every_kind_of_invalid_input_are_mixed_in() {
    let mut workload = workload(2);
    workload.set_rate(0, 1_000_000);
    let (mut flags, mut kinds) = (0, HashSet::new());
    for number in 0..1_000_000 {
        match workload.input(number) {
            Input::Flag(_) => flags += 1,
            Input::Invalid(invalid) => _ = kinds.insert((invalid.stream.name(), invalid.value.len())),
            Input::Payment(payment) => assert_eq!(workload.number_of(payment.id), number),
        }
    }
    assert!((900..1100).contains(&flags), "{flags} flags");
    assert_eq!(kinds.len() as u64, Invalid::KINDS);
}

#[test]
fn a_change_of_rate_leaves_earlier_inputs_as_they_were() {
    let mut workload = workload(3);
    workload.set_rate(SECOND_US, 300);
    let before: Vec<_> = (0..workload.due_count(2 * SECOND_US)).map(|number| workload.input(number)).collect();
    workload.set_rate(2 * SECOND_US, 0);
    workload.set_rate(5 * SECOND_US, 900);
    assert_eq!(workload.due_count(6 * SECOND_US), 1200);
    assert_eq!(before, (0..300).map(|number| workload.input(number)).collect::<Vec<_>>());
    assert_eq!((workload.due_us(299), workload.due_us(1199)), (2 * SECOND_US, 6 * SECOND_US));
}

#[test]
fn preloading_pays_once_with_every_card() {
    let mut workload = Workload::new(4, &Shape { cards: 5000, ..workload(4).shape }).unwrap();
    workload.preload(0, 1000);
    let cards: HashSet<_> = payments(&workload, 0..workload.due_count(60 * SECOND_US)).map(|it| it.card).collect();
    workload.set_rate(60 * SECOND_US, 1000);
    assert_eq!(cards.len(), 5000);
    assert!(payments(&workload, 5000..9000).all(|payment| cards.contains(&payment.card)));
}

#[test]
fn closing_payments_visit_every_flagged_merchant_and_share_no_terminal() {
    let mut workload = workload(1);
    workload.set_rate(0, 100_000);
    let closing_us = SECOND_US;
    let sent = workload.due_count(closing_us);
    workload.close(closing_us, 1000);
    let closing: Vec<_> = payments(&workload, sent..workload.due_count(u64::MAX)).collect();
    assert_eq!(closing.iter().map(|payment| payment.terminal).collect::<HashSet<_>>().len(), closing.len());
    for number in 0..sent {
        if let Input::Flag(flag) = workload.input(number) {
            assert!(closing.iter().any(|payment| payment.merchant == flag.merchant));
        }
    }
}
