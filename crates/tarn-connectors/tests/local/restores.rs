//! A position in one copy of a log, tried in another that has gone its own way.

use crate::{LIMITS, Served};
use tarn_connectors::local::Limits;
use tarn_connectors::{Continuity, InputPosition};

#[tokio::test]
async fn a_position_holds_in_a_copy_of_the_log_just_as_far_as_the_two_agree() {
    for seed in 0..8 {
        let (mut random, mut copies) = (fastrand::Rng::with_seed(seed), Vec::new());
        let shared = random.u64(..4);
        for copy in ["original", "restored"] {
            let (served, end) = (Served::with(Limits { partitions: 1, ..LIMITS }).await, shared + random.u64(1..6));
            for offset in 0..end {
                served.append(&[if offset < shared { "shared" } else { copy }.as_bytes()], None).await.unwrap();
            }
            served.clients().input.resume("in", &[]).await.unwrap();
            copies.push((served.clients().input, end, served));
        }
        let [(original, read, _), (restored, end, _)] = &copies[..] else { unreachable!() };
        for offset in 1..=*read {
            let mut at = InputPosition::starting_at(offset);
            at.landmark.pass(&original.read("in", 0, offset - 1).next().await.unwrap(), 1);
            let expected = match offset {
                _ if offset <= shared => Continuity::Unbroken,
                _ if offset <= *end => Continuity::Overwritten,
                _ => Continuity::CutBackTo(*end),
            };
            assert_eq!(restored.continuity("in", 0, at).await, Ok(expected), "seed {seed}, offset {offset}");
            assert_eq!(original.continuity("in", 0, at).await, Ok(Continuity::Unbroken));
        }
    }
}
