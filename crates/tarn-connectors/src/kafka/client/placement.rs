//! Placing a topic's replicas so that its partitions come in pairs that share no broker.

use std::collections::BTreeMap;

/// A broker's id and its rack.
pub type Seat = (i32, Option<String>);

/// The replicas of twice `pairs` partitions, leader first, or `None` if there are too few brokers. Partition `i` shares
/// no broker with partition `i + pairs`. Leaders take turns from the `first` on.
///
/// Partitions with the same leader mostly get the same followers, so that one request can carry them all and be held
/// up by no more brokers than one of them would be.
pub fn in_pairs(brokers: Vec<Seat>, replicas: usize, pairs: usize, first: usize) -> Option<Vec<Vec<i32>>> {
    if replicas == 0 || brokers.len() < 2 * replicas {
        return None;
    }
    let ring = alternate_racks(brokers);
    let (ones, others): (Vec<_>, Vec<_>) =
        (0..pairs).map(|pair| place_pair(&ring, replicas, first + pair).into()).unzip();
    Some([ones, others].concat())
}

/// The first broker of each rack, then the second of each, and so on.
fn alternate_racks(mut brokers: Vec<Seat>) -> Vec<Seat> {
    brokers.sort();
    let mut counts = BTreeMap::new();
    let rank = |seat: Seat| (*counts.entry(seat.1.clone()).and_modify(|count| *count += 1).or_insert(0), seat);
    let mut ranked = Vec::from_iter(brokers.into_iter().map(rank));
    ranked.sort_by(|(a, (_, rack_a)), (b, (_, rack_b))| (a, rack_a).cmp(&(b, rack_b)));
    ranked.into_iter().map(|(_, seat)| seat).collect()
}

/// The two partitions take turns to pick the next free broker after their leader, in a rack that is new to them if any is.
fn place_pair(ring: &[Seat], replicas: usize, start: usize) -> [Vec<i32>; 2] {
    let mut chosen = [start, start + replicas].map(|leader| vec![leader % ring.len()]);
    for side in [0, 1].repeat(replicas - 1) {
        let own = &chosen[side];
        let after_leader = (0..ring.len()).map(|step| (own[0] + step) % ring.len());
        let free = after_leader.filter(|at| !chosen.iter().any(|taken| taken.contains(at)));
        let next = free.min_by_key(|at| own.iter().filter(|taken| ring[**taken].1 == ring[*at].1).count());
        chosen[side].extend(next);
    }
    chosen.map(|places| places.into_iter().map(|at| ring[at].0).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn pairs_share_no_broker_and_spread_over_racks_and_leaders() {
        for (count, racks) in (6..20).flat_map(|count| [1, 2, 3].map(|racks| (count, racks))) {
            let rack = |id: &i32| id * racks / count;
            let brokers = (0..count).map(|id| (id, Some(rack(&id).to_string()))).collect();
            let placed = in_pairs(brokers, 3, count as usize, 5).unwrap();
            let (ones, others) = placed.split_at(count as usize);
            for (one, other) in ones.iter().zip(others) {
                assert_eq!(BTreeSet::from_iter(one.iter().chain(other)).len(), 6);
            }
            for side in [ones, others] {
                assert_eq!(BTreeSet::from_iter(side.iter().map(|replicas| replicas[0])).len(), count as usize);
                assert!(side.iter().all(|ids| BTreeSet::from_iter(ids.iter().map(rack)).len() == racks as usize));
            }
        }
        assert_eq!(in_pairs((0..5).map(|id| (id, None)).collect(), 3, 4, 0), None);
    }
}
