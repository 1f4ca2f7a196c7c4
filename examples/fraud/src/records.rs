//! What the job reads and writes.

use serde::{Deserialize, Serialize};
use tarn::{Timed, Totals};

/// As in `schemas/payment.avsc`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Payment {
    pub id: i64,
    pub at_ms: u64,
    pub card: String,
    pub merchant: String,
    pub cents: i64,
    pub country: String,
    /// Set by the job, and in no message.
    #[serde(default)]
    pub is_history: bool,
}

impl Timed for Payment {
    fn event_time_us(&self) -> u64 {
        self.at_ms.saturating_mul(1000)
    }
}

/// As in `schemas/profile.avsc`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Profile {
    pub home_country: String,
}

/// When to raise an alert. A rule that is sent ahead of `from_ms` starts at the same payment in every run.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Rule {
    pub from_ms: u64,
    pub min_daily_count: u64,
    /// The payment is at least this many times the card's mean over 30 days.
    pub min_times_mean: u32,
    pub is_abroad: bool,
}

impl Rule {
    pub fn matches(&self, it: &Features) -> bool {
        let (day, month) = (&it.by_card[0], &it.by_card[2]);
        let is_abroad = it.home_country.as_ref().is_some_and(|home| *home != it.country);
        it.at_ms >= self.from_ms
            && day.count >= self.min_daily_count
            && it.cents as f64 >= f64::from(self.min_times_mean) * month.mean
            && (is_abroad || !self.is_abroad)
    }
}

/// One row of output, for each payment.
#[derive(Clone, Serialize, Deserialize)]
pub struct Features {
    pub id: i64,
    pub at_ms: u64,
    pub card: String,
    pub cents: i64,
    pub country: String,
    /// Over 1, 7 and 30 days.
    pub by_card: Vec<Summary>,
    /// Over an hour and a day.
    pub by_merchant: Vec<Summary>,
    /// `None` if the card has no profile.
    pub home_country: Option<String>,
    /// The names of the rules that match.
    pub alerts: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Summary {
    pub count: u64,
    pub sum: i128,
    pub mean: f64,
}

impl From<&Totals> for Summary {
    fn from(totals: &Totals) -> Summary {
        Summary { count: totals.count, sum: totals.sum, mean: totals.mean() }
    }
}
