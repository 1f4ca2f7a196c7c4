//! How a job declares its features.

use super::cell::Cell;
use super::filling::WhileFilling;
use super::number::ToNumber;
use super::schema::{Aggregate, Range, Schema};
use super::unseen::Unseen;
use crate::encoding::{Data, WithNames, encode_key};
use crate::upgrade::succession::Succession;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

const PRECISION: f64 = 0.05;
const EVENT_TIME_LAG: Duration = Duration::from_secs(86_400);
/// MessagePack's null.
const NULL: &[u8] = &[0xc0];

const COUNT: &str = "a count";

type Getter<T, U> = Box<dyn Fn(&T) -> U + Send + Sync>;

/// One aggregate of records of type `T`. A record whose value is `None` or NaN is left out of it.
#[must_use]
pub struct Feature<T> {
    aggregate: Aggregate,
    /// It is part of the feature's meaning, which is stored.
    kind: &'static str,
    meaning: String,
    /// Two checksums of the code of its functions, in a language that can read that.
    code: Option<(String, String)>,
    cell_of: Getter<T, Cell>,
    conditions: Vec<Getter<T, bool>>,
    ranges: Option<Vec<Range>>,
}

impl<T> Feature<T> {
    fn new(kind: &'static str, aggregate: Aggregate, cell_of: impl Fn(&T) -> Cell + Send + Sync + 'static) -> Self {
        let (meaning, code, conditions, ranges) = Default::default();
        Feature { aggregate, kind, meaning, code, cell_of: Box::new(cell_of), conditions, ranges }
    }

    fn numeric<N: ToNumber>(
        kind: &'static str,
        aggregate: Aggregate,
        value_of: impl Fn(&T) -> N + Send + Sync + 'static,
    ) -> Self {
        Feature::new(kind, aggregate, move |record| value_of(record).to_amount().into())
    }

    /// How many records there are.
    pub fn count() -> Self {
        Feature::numeric(COUNT, Aggregate::Sum, |_| 1)
    }

    /// The sum of their values, which is exact if they are integers.
    pub fn sum<N: ToNumber>(value_of: impl Fn(&T) -> N + Send + Sync + 'static) -> Self {
        Feature::numeric("a sum", Aggregate::Sum, value_of)
    }

    /// The mean of their values.
    pub fn mean<N: ToNumber>(value_of: impl Fn(&T) -> N + Send + Sync + 'static) -> Self {
        Feature::numeric("a mean", Aggregate::Mean, value_of)
    }

    /// The least of their values.
    pub fn min<N: ToNumber>(value_of: impl Fn(&T) -> N + Send + Sync + 'static) -> Self {
        Feature::numeric("a minimum", Aggregate::Min, value_of)
    }

    /// The greatest of their values.
    pub fn max<N: ToNumber>(value_of: impl Fn(&T) -> N + Send + Sync + 'static) -> Self {
        Feature::numeric("a maximum", Aggregate::Max, value_of)
    }

    /// The value that is `rank` of the way through their values in order, rounding down: 0.5 gives the lower median.
    ///
    /// On a busy key it comes from a DDSketch, and is within 1% of that value.
    pub fn quantile<N: ToNumber>(value_of: impl Fn(&T) -> N + Send + Sync + 'static, rank: f64) -> Self {
        Feature::numeric("a quantile", Aggregate::Quantile(rank), value_of)
    }

    /// How many different values they have. A value may be anything that can be a key.
    ///
    /// On a busy key it comes from a HyperLogLog sketch, whose standard error is 2.3%.
    pub fn distinct<V: Data>(value_of: impl Fn(&T) -> V + Send + Sync + 'static) -> Self {
        Feature::new("a distinct count", Aggregate::Distinct, move |record| {
            // As MessagePack, so that a value keeps its hash when its type is made wider or optional.
            let mut bytes = Vec::new();
            encode_key(&WithNames(value_of(record)), &mut bytes).unwrap_or_else(|fault| fault.escape());
            match &bytes[size_of::<u64>()..] {
                NULL => Cell::Empty,
                // As many bits as a float holds exactly, since a sample keeps floats.
                value => Cell::Integer((xxh3_64(value) >> (u64::BITS - f64::MANTISSA_DIGITS)) as i64),
            }
        })
    }

    /// Takes only the records for which `condition` is true. The others are still answered.
    pub fn when(mut self, condition: impl Fn(&T) -> bool + Send + Sync + 'static) -> Self {
        self.conditions.push(Box::new(condition));
        self
    }

    /// Gives it ranges of its own, in place of the stage's.
    pub fn over(self, ranges: impl IntoIterator<Item: Into<Range>>) -> Self {
        Feature { ranges: Some(ranges.into_iter().map(Into::into).collect()), ..self }
    }

    /// Says in words what its functions take from a record, such as `"euro cents of approved payments"`.
    ///
    /// An upgrade is refused if a feature keeps its name but has other words, another aggregate, or has gained or lost
    /// its condition. Tarn cannot see into the functions themselves, so without words each higher version must say
    /// that they are [unchanged](Features::unchanged_in).
    pub fn meaning(self, words: &str) -> Self {
        Feature { meaning: words.to_owned(), ..self }
    }

    /// For another language: two checksums of the code of its functions. Later versions must repeat each, if they have it.
    /// The second is finer, and plans of stored format 28 lack it.
    #[doc(hidden)]
    pub fn code(self, code: Option<(String, String)>) -> Self {
        Feature { code, ..self }
    }

    fn describe(&self) -> String {
        let condition = if self.conditions.is_empty() { "" } else { " with a condition" };
        let words = if self.meaning.is_empty() { String::new() } else { format!(" ({})", self.meaning) };
        format!("{}{condition}{words}", self.kind)
    }
}

enum Time<T> {
    NotChosen,
    Arrival,
    Event(Getter<T, u64>),
}

/// All the features of one stage. See [`Stream::features`](crate::Stream::features).
#[must_use]
pub struct Features<T> {
    features: Vec<(String, Feature<T>)>,
    ranges: Vec<Range>,
    time: Time<T>,
    precision: f64,
    lag: Option<Duration>,
    unchanged_in: u32,
    pub(super) while_filling: Option<WhileFilling>,
}

impl<T> Features<T> {
    /// No features yet, and the ranges of those to come. A range includes both its ends.
    pub fn over(ranges: impl IntoIterator<Item: Into<Range>>) -> Self {
        let ranges = ranges.into_iter().map(Into::into).collect();
        Features {
            features: Vec::new(),
            ranges,
            time: Time::NotChosen,
            precision: PRECISION,
            lag: None,
            unchanged_in: 0,
            while_filling: None,
        }
    }

    /// Adds a feature. Its state is found by `name`, and its values are called `NAME_RANGE`.
    pub fn with(mut self, name: &str, feature: Feature<T>) -> Self {
        self.features.push((name.to_owned(), feature));
        self
    }

    /// Goes by the records' own times, in microseconds since 1970. The input needs no watermark.
    ///
    /// A backlog is merged by time on its way to the stage, so its records get the features that they would have had live.
    pub fn time(self, time_us_of: impl Fn(&T) -> u64 + Send + Sync + 'static) -> Self {
        Features { time: Time::Event(Box::new(time_us_of)), ..self }
    }

    /// Goes by [the job's clock](crate::Context::now_us) as each record reaches the stage. This is the default, unless a
    /// timed source leads to the stage: then the job must choose.
    pub fn by_arrival(self) -> Self {
        Features { time: Time::Arrival, ..self }
    }

    /// Lets the start of a range be off by this share of its length, instead of 0.05. Halving it doubles a busy key's
    /// state and the cost of its records.
    ///
    /// For a record that is some time behind its key's newest, the start may be off by twice this share of the range and
    /// that time together. The end may be early by twice this share of that time, and is never late.
    pub fn precision(self, precision: f64) -> Self {
        Features { precision, ..self }
    }

    /// Keeps history for this much longer than the longest range: by default a day with [`time`](Self::time), and
    /// otherwise no longer.
    ///
    /// A record that is further behind its key's newest still counts for the others, but gets `None` for each range that
    /// may have lost records. An idle key is kept for this much longer too.
    pub fn lag(self, lag: Duration) -> Self {
        Features { lag: Some(lag), ..self }
    }

    /// Chooses what a feature gives that an upgrade adds, or a range that is longer than its feature's history, until that
    /// range has filled. Such an upgrade is refused without this. It makes no difference to a new job.
    pub fn while_filling(self, choice: WhileFilling) -> Self {
        Features { while_filling: Some(choice), ..self }
    }

    /// Says that in `version` the features without a [meaning](Feature::meaning) take from a record what they took in the
    /// version that it takes over from. **Tarn cannot check this.** A call that is left in the code covers no later version.
    pub fn unchanged_in(self, version: u32) -> Self {
        Features { unchanged_in: version, ..self }
    }

    /// Notes what a later version must know of each feature's functions, to tell whether it may go on with its history.
    pub(super) fn note_meanings(&self, stage: &str, succession: &mut Succession) {
        for (name, it) in &self.features {
            succession.note_meaning(stage, name, &it.describe());
            if it.meaning.is_empty() && (it.kind != COUNT || !it.conditions.is_empty()) {
                let (stage, feature) = (stage.to_owned(), name.clone());
                succession.unseen_features.push(Unseen { stage, feature, unchanged_in: self.unchanged_in });
            }
            if let Some((code, detail)) = &it.code {
                for (part, checksum) in [("its code", code), ("its code or its constants", detail)] {
                    let words = format!("{checksum} ({})", it.meaning);
                    succession.note_words(stage, &format!("feature {name:?} in {part}"), &words);
                }
            }
        }
    }

    pub(super) fn goes_by_records(&self) -> bool {
        matches!(self.time, Time::Event(_))
    }

    /// The record's own time, if the stage goes by that.
    pub(super) fn time_us(&self, record: &T) -> Option<u64> {
        if let Time::Event(time_us_of) = &self.time { Some(time_us_of(record)) } else { None }
    }

    pub(super) fn has_time(&self) -> bool {
        !matches!(self.time, Time::NotChosen)
    }

    /// With what is wrong with it.
    pub(super) fn schema(&self) -> (Schema, Vec<String>) {
        let usual_lag = if matches!(self.time, Time::Event(_)) { EVENT_TIME_LAG } else { Duration::ZERO };
        let mut schema = Schema::new(self.precision, self.lag.unwrap_or(usual_lag));
        for (name, it) in &self.features {
            schema.add(name, it.aggregate, &it.describe(), it.ranges.as_ref().unwrap_or(&self.ranges));
        }
        let mistakes = schema.mistakes();
        (schema, mistakes)
    }

    /// The record's own time, if the stage goes by that, and what the record adds to each feature.
    pub(super) fn extract(&self, record: &T) -> (Option<u64>, Vec<Cell>) {
        let cell = |(_, it): &(String, Feature<T>)| match it.conditions.iter().all(|holds| holds(record)) {
            true => (it.cell_of)(record),
            false => Cell::Empty,
        };
        (self.time_us(record), self.features.iter().map(cell).collect())
    }
}
