//! The parts of the generator's events that the queries read. Its times are in milliseconds since 1970.

use serde::{Deserialize, Serialize};
use tarn::Timed;

#[derive(Clone, Serialize, Deserialize)]
pub enum Event {
    Person(Person),
    Auction(Auction),
    Bid(Bid),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Person {
    pub id: u64,
    pub name: String,
    pub city: String,
    pub state: String,
    pub date_time: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Auction {
    pub id: u64,
    pub seller: u64,
    pub category: u64,
    pub date_time: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Bid {
    pub auction: u64,
    pub bidder: u64,
    pub price: u64,
    pub date_time: u64,
}

impl Timed for Event {
    fn event_time_us(&self) -> u64 {
        match self {
            Event::Person(person) => person.event_time_us(),
            Event::Auction(auction) => auction.event_time_us(),
            Event::Bid(bid) => bid.event_time_us(),
        }
    }
}

impl Timed for Person {
    fn event_time_us(&self) -> u64 {
        self.date_time.saturating_mul(1000)
    }
}

impl Timed for Auction {
    fn event_time_us(&self) -> u64 {
        self.date_time.saturating_mul(1000)
    }
}

impl Timed for Bid {
    fn event_time_us(&self) -> u64 {
        self.date_time.saturating_mul(1000)
    }
}
