//! The queries. Each gives rows whose times are in milliseconds.

use crate::events::{Auction, Bid, Person};
use std::collections::BTreeMap;
use std::time::Duration;
use tarn::collections::{ListState, ValueState};
use tarn::format::Json;
use tarn::{Data, Either, Joined, Stream, Window, Windows, WithLate};

const WINDOW: Duration = Duration::from_secs(10);
const SLIDE: Duration = Duration::from_secs(2);

/// People and their auctions, by person.
type Sellers = Stream<Either<Person, Auction>, u64>;

/// Query 1: every bid, with its price in euros.
pub fn prices_in_euros(bids: Stream<Bid>) -> Stream<[u64; 4]> {
    bids.try_map("q1", |bid, _| {
        let euros = bid.price.checked_mul(908).ok_or("the price is too high to convert")? / 1000;
        Ok([bid.auction, bid.bidder, euros, bid.date_time])
    })
}

/// Query 2: the bids on a few auctions.
pub fn some_auctions(bids: Stream<Bid>) -> Stream<[u64; 2]> {
    bids.flat_map("q2", |bid, _| bid.auction.is_multiple_of(123).then_some([bid.auction, bid.price]))
}

/// Query 3: who in three states is selling in category 10. An auction may come before its seller.
pub fn local_items(sellers: Sellers) -> Stream<(String, String, String, u64), u64> {
    const SELLER: ValueState<Person> = ValueState::new("seller");
    const EARLY_AUCTIONS: ListState<u64> = ListState::new("early-auctions");

    sellers.process("q3", |event, (): &mut (), cx| {
        match event {
            Either::Left(person) => cx.value(SELLER).set(&person),
            Either::Right(auction) if auction.category == 10 => cx.list(EARLY_AUCTIONS).push(&auction.id),
            Either::Right(_) => {}
        }
        let Some(Person { name, city, state, .. }) = cx.value(SELLER).get() else { return Vec::new() };
        let (is_local, mut auctions) = (["or", "id", "ca"].contains(&state.as_str()), cx.list(EARLY_AUCTIONS));
        let auctions = std::iter::from_fn(|| auctions.pop_front()).filter(|_| is_local);
        auctions.map(|auction| (name.clone(), city.clone(), state.clone(), auction)).collect()
    })
}

/// Query 5: every two seconds, the auctions that had the most bids in the last ten.
pub fn hot_items(bids: Stream<Bid>) -> Stream<[u64; 3], u64> {
    let windows = Windows::sliding(WINDOW, SLIDE);
    let counts = timely(bids.key_by(|bid| bid.auction).window("q5-count", windows, |count: &mut u64, _| *count += 1));
    let keep_best = |(most, auctions): &mut (u64, Vec<u64>), count: &Window<u64, u64>| {
        if count.value > *most {
            (*most, *auctions) = (count.value, Vec::new());
        }
        auctions.extend((count.value == *most).then_some(count.key));
    };
    timely(counts.key_by(|count| count.end_us).window("q5-best", Windows::tumbling(SLIDE), keep_best)).flat_map(
        "q5",
        |Window { end_us, value: (most, auctions), .. }, _| {
            auctions.into_iter().map(move |auction| [end_us / 1000, auction, most])
        },
    )
}

/// Query 7: the bids that had the highest price of their ten seconds.
pub fn highest_bids(bids: Stream<Bid>) -> Stream<[u64; 4], u64> {
    let windows = Windows::tumbling(WINDOW);
    // Each of many keys finds its own highest first, so that no one task sees every bid.
    let shares = bids.clone().key_by(|bid| bid.bidder % 64);
    let highs = timely(shares.window("q7-high", windows, |high: &mut u64, bid| *high = bid.price.max(*high)));
    let tops =
        timely(highs.key_by(|_| ()).window("q7-top", windows, |top: &mut u64, high| *top = high.value.max(*top)));
    // A window's event time is its last microsecond.
    let (before, after) = (WINDOW - Duration::from_micros(1), Duration::ZERO);
    timely(tops.key_by(|top| top.value).interval_join("q7-join", bids.key_by(|bid| bid.price), before, after))
        .map("q7", |Joined { right: bid, .. }, _| [bid.auction, bid.bidder, bid.price, bid.date_time])
}

/// Query 8: the people who opened an auction in the same ten seconds in which they joined.
pub fn new_sellers(sellers: Sellers) -> Stream<(u64, String, u64), u64> {
    let note = |(name, sells): &mut (Option<String>, bool), event: &Either<Person, Auction>| match event {
        Either::Left(person) => *name = Some(person.name.clone()),
        Either::Right(_) => *sells = true,
    };
    timely(sellers.window("q8-window", Windows::tumbling(WINDOW), note))
        .flat_map("q8", |Window { key, start_us, value: (name, sells), .. }, _| {
            Some((key, name.filter(|_| sells)?, start_us / 1000))
        })
}

/// Query 11: how many bids each bidder made before each pause of ten seconds.
pub fn bidder_sessions(bidders: Stream<Bid, u64>) -> Stream<[u64; 4], u64> {
    timely(bidders.session_window("q11-count", WINDOW, |count: &mut u64, _| *count += 1, |count, more| *count += more))
        .map("q11", |session, _| [session.key, session.value, session.start_us / 1000, session.end_us / 1000])
}

/// Query 12: how many bids each bidder made in each ten seconds of the job's own clock.
pub fn bids_by_the_clock(bidders: Stream<Bid, u64>) -> Stream<[u64; 3], u64> {
    const WINDOW_US: u64 = WINDOW.as_micros() as u64;

    bidders.process_with_timers(
        "q12",
        |_, counts: &mut BTreeMap<u64, u64>, cx| {
            let end_us = (cx.now_us() / WINDOW_US + 1) * WINDOW_US;
            if !counts.contains_key(&end_us) {
                cx.set_timer_at_us(end_us);
            }
            *counts.entry(end_us).or_default() += 1;
            None
        },
        |counts, cx| counts.pop_first().map(|(end_us, count)| [cx.key(), count, end_us / 1000]),
    )
}

/// A stage's results. Its late records go to a stream of their own.
fn timely<U, T: Data, K: Data>((results, late): WithLate<U, T, K>) -> Stream<U, K> {
    late.sink("late", Json);
    results
}
