//! Kestrel's hashing, records and parameters, written from the workload's description and from nothing else.

use std::fmt;
use std::time::Duration;

const INCREMENT: u64 = 0x9E37_79B9_7F4A_7C15;
const MULTIPLIERS: [u64; 2] = [0xBF58_476D_1CE4_E5B9, 0x94D0_49BB_1331_11EB];
/// The inverses of [`MULTIPLIERS`], modulo 2^64.
const DIVISORS: [u64; 2] = [0x96DE_1B17_3F11_9089, 0x3196_42B2_D24D_8EC3];

/// The hash from which every chain is made.
pub fn mix(a: u64, b: u64) -> u64 {
    let z = (a.rotate_left(23) ^ b).wrapping_add(INCREMENT);
    let z = (z ^ (z >> 30)).wrapping_mul(MULTIPLIERS[0]);
    let z = (z ^ (z >> 27)).wrapping_mul(MULTIPLIERS[1]);
    z ^ (z >> 31)
}

/// The `b` for which `mix(a, b)` is `mixed`.
pub fn unmix(a: u64, mixed: u64) -> u64 {
    let unshift = |z: u64, bits: u32| z ^ (z >> bits) ^ (z >> (2 * bits));
    let z = unshift(mixed, 31).wrapping_mul(DIVISORS[1]);
    let z = unshift(z, 27).wrapping_mul(DIVISORS[0]);
    unshift(z, 30).wrapping_sub(INCREMENT) ^ a.rotate_left(23)
}

/// Mixes each of `words` into `chain` in turn.
pub fn fold(chain: u64, words: &[u64]) -> u64 {
    words.iter().fold(chain, |chain, &word| mix(chain, word))
}

/// The `chain` for which `fold(chain, words)` is `folded`.
pub fn unfold(folded: u64, words: &[u64]) -> u64 {
    words.iter().rfold(folded, |mixed, &word| (unmix(0, mixed) ^ word).rotate_right(23))
}

/// What the risk service answers about payment `id` when it has drawn `nonce`.
pub fn risk_answer(id: u64, nonce: u32) -> u64 {
    u64::from(nonce) << 32 | mix(id, nonce.into()) & 0xFFFF_FFFF
}

/// The `risk` of a sampled payment for which no answer came in time.
pub const RISK_TIMED_OUT: u64 = 1;

/// One of the job's four streams.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stream {
    /// Input, keyed by card.
    Payments,
    /// Input, keyed by merchant.
    Flags,
    /// Output, keyed by card.
    Verdicts,
    /// Output: invalid inputs, as they came.
    Rejects,
}

impl Stream {
    /// All four.
    pub const ALL: [Stream; 4] = [Stream::Payments, Stream::Flags, Stream::Verdicts, Stream::Rejects];

    /// Its name, before any prefix.
    pub fn name(self) -> &'static str {
        match self {
            Stream::Payments => "payments",
            Stream::Flags => "flags",
            Stream::Verdicts => "verdicts",
            Stream::Rejects => "rejects",
        }
    }
}

/// The settings of the pipeline that decide what a correct verdict is.
#[derive(Clone, Debug, clap::Args)]
pub struct Parameters {
    /// Size of a card's profile; a multiple of 8
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u64).range(8..))]
    pub profile_bytes: u64,
    /// How many payments in 1,000 go to the risk service
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(..=1000))]
    pub sample_permille: u64,
    /// How long a payment waits for the risk service
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    pub lookup_timeout: Duration,
}

impl Parameters {
    /// The pipeline's own flags for them.
    pub fn flags(&self) -> [String; 3] {
        [
            format!("--profile-bytes={}", self.profile_bytes),
            format!("--sample-permille={}", self.sample_permille),
            format!("--lookup-timeout={}ms", self.lookup_timeout.as_millis()),
        ]
    }
}

/// The partition in which Kafka's own partitioner puts a key.
pub fn partition_of(key: &[u8], partitions: u32) -> u32 {
    (murmur2::murmur2(key, murmur2::KAFKA_SEED) & 0x7FFF_FFFF) % partitions
}

/// Declares a record whose fields are little-endian words, in the order given.
macro_rules! record {
    ($(#[$doc:meta])* $name:ident { $($field:ident)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        pub struct $name {
            $(#[doc = concat!("The field `", stringify!($field), "`.")] pub $field: u64,)*
        }

        impl $name {
            /// The size of its message's value.
            pub const BYTES: usize = 8 * [$(stringify!($field)),*].len();

            /// Its message's value.
            pub fn encode(&self) -> [u8; Self::BYTES] {
                let words = [$(self.$field.to_le_bytes()),*];
                words.as_flattened().try_into().expect("one word for each field")
            }

            /// Reads a value, if it has the right size.
            pub fn decode(value: &[u8]) -> Option<$name> {
                let mut words = value.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word));
                (value.len() == Self::BYTES).then_some($name { $($field: words.next()?),* })
            }
        }
    };
}

record! {
    /// A message of `payments`.
    Payment { id card merchant terminal amount sent_us memo_0 memo_1 memo_2 memo_3 memo_4 memo_5 }
}

record! {
    /// A message of `flags`.
    Flag { id merchant }
}

record! {
    /// A message of `verdicts`.
    Verdict {
        id card merchant terminal amount sent_us t_in card_n evicted draw risk card_chain flag_n flag_chain merchant_n
        t_merchant merchant_chain terminal_n burst terminal_chain jitter total score decision verdict_chain
    }
}

const _: () = assert!(Payment::BYTES == 96 && Flag::BYTES == 16 && Verdict::BYTES == 200);

impl Payment {
    /// The six words that only the last chain shows.
    pub fn memo(&self) -> [u64; 6] {
        [self.memo_0, self.memo_1, self.memo_2, self.memo_3, self.memo_4, self.memo_5]
    }
}

/// Shows at most the first 32 of some bytes, in hexadecimal.
pub struct Hex<'a>(pub &'a [u8]);

impl fmt::Display for Hex<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{} bytes: ", self.0.len())?;
        self.0.iter().take(32).try_for_each(|byte| write!(f, "{byte:02x}"))?;
        write!(f, "{}]", if self.0.len() > 32 { ".." } else { "" })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mix_from_zero_is_the_first_output_of_splitmix() {
        assert_eq!(mix(0, 0), 0xE220_A839_7B1D_CDAF);
    }

    #[test]
    fn mixing_and_folding_can_be_undone() {
        for (a, b) in (0..1000).map(|_| rand::random::<(u64, u64)>()) {
            assert_eq!(unmix(a, mix(a, b)), b);
            assert_eq!(unfold(fold(a, &[b, 1, 2]), &[b, 1, 2]), a);
        }
    }
}
