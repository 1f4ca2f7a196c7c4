//! Where a record would come in its step if records went through the task one at a time.
//!
//! A rank is a range of numbers. Along a pipe the ranges rise and do not overlap. The records that one record gives rise
//! to share out its range, so however many they are, none passes a later record on another branch.

use crate::step::fault::Fault;

/// Each input's range has two to the power of this. Sharing it among `n` records uses up `log2(n)` of them, rounded up.
/// A rank with only one left is *spent*: several records may have it.
const INPUT_BITS: u32 = 37;

/// The fault of a job in which two branches bring the same spent rank, so that nothing says which record came first.
pub(crate) fn order_lost() -> Fault {
    Fault::new(
        "two branches cannot keep their order when they join, since the numbers of records that the stages of one task \
         made of one record multiply to more than 2^35; call key_by between those stages, before the stream forks",
    )
}

/// Whether this is the [place](Rank::place) of a spent rank.
#[inline]
pub(crate) fn is_spent(place: u64) -> bool {
    place & 1 == 1
}

/// A range whose length is a power of two and divides its start, as its middle. The lowest bit that is set says which.
#[derive(Clone, Copy)]
pub(crate) struct Rank(u64);

impl Rank {
    /// For what timers and answers give rise to, which comes before any input that has yet to pass.
    pub const FIRST: Rank = Rank::of(0, INPUT_BITS);

    /// For the step's input at `index`.
    #[inline]
    pub fn of_input(index: u64) -> Rank {
        Rank::of((index + 1).min((u64::MAX >> INPUT_BITS) - 1) << INPUT_BITS, INPUT_BITS)
    }

    /// The index of the step's input that the record comes of, if it comes of one.
    #[inline]
    pub fn input(self) -> Option<usize> {
        ((self.start() >> INPUT_BITS) as usize).checked_sub(1)
    }

    /// The same range, further on by the [`start`](Self::start) of an input's rank.
    #[inline]
    pub fn raised(self, offset: u64) -> Rank {
        Rank(self.0 + offset)
    }

    const fn of(start: u64, bits: u32) -> Rank {
        Rank(start | 1 << (bits - 1))
    }

    /// Records go in the order of this.
    #[inline]
    pub fn start(self) -> u64 {
        self.0 & (self.0 - 1)
    }

    /// Its start, which is even, plus one if it is spent.
    #[inline]
    pub fn place(self) -> u64 {
        self.start() | self.0 & 1
    }

    #[inline]
    pub fn end(self) -> u64 {
        (self.0 | (self.0 - 1)) + 1
    }
}

/// Narrows ranks, whose starts never fall, until they do not overlap. Each stays within what it was, and so keeps its
/// place among the records of other pipes.
pub(crate) fn separate<T>(batch: &mut [T], rank_of: impl Fn(&mut T) -> &mut Rank) {
    let mut first = 0;
    while first < batch.len() {
        let (start, mut end, mut count) = (rank_of(&mut batch[first]).start(), u64::MAX, 0);
        for rank in batch[first..].iter_mut().map(|record| *rank_of(record)) {
            if rank.start() > start {
                end = end.min(rank.start());
                break;
            }
            (end, count) = (end.min(rank.end()), count + 1usize);
        }
        let (room_bits, count_bits) = ((end - start).ilog2(), count.next_power_of_two().ilog2());
        let bits = room_bits.saturating_sub(count_bits).max(1);
        // If there is too little room, neighbours share a rank.
        let shared_bits = count_bits - (room_bits - bits);
        for (index, record) in (0..).zip(&mut batch[first..first + count]) {
            *rank_of(record) = Rank::of(start + (index >> shared_bits << bits), bits);
        }
        first += count;
    }
}
