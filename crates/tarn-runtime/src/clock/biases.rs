//! How far each host's clock is ahead of the median host's.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A vote that was slow to come makes its host look behind, so the highest of the last few counts.
const VOTES_KEPT: usize = 8;

/// By host, how far its last votes were ahead of the leader's uptime, which no correction moves.
#[derive(Default)]
pub struct Biases {
    votes_us: BTreeMap<String, VecDeque<i64>>,
    biases_us: BTreeMap<String, i64>,
}

impl Biases {
    pub fn vote(&mut self, host: &str, ahead_us: i64) {
        let votes_us = self.votes_us.entry(host.to_owned()).or_default();
        votes_us.push_front(ahead_us);
        votes_us.truncate(VOTES_KEPT);
    }

    /// Finds the median of `hosts`. A host that has not voted could be on either side, so there is none until all have.
    pub fn count(&mut self, hosts: &BTreeSet<&str>) {
        self.votes_us.retain(|host, _| hosts.contains(&host[..]));
        let ahead_us = self.votes_us.iter().filter_map(|(host, votes_us)| Some((host, *votes_us.iter().max()?)));
        let mut sorted_us = Vec::from_iter(ahead_us.clone().map(|(_, it)| it));
        sorted_us.sort_unstable();
        let median_us = sorted_us.get(hosts.len() / 2).filter(|_| sorted_us.len() == hosts.len());
        self.biases_us =
            ahead_us.filter_map(|(host, it)| Some((host.clone(), it.saturating_sub(*median_us?)))).collect();
    }

    /// As of the last count.
    pub fn of(&self, host: &str) -> Option<i64> {
        self.biases_us.get(host).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_wrong_clock_nor_a_slow_vote_gives_a_right_host_a_bias() {
        let (hosts, mut biases) = (BTreeSet::from(["a", "b", "c"]), Biases::default());
        [("a", 800), ("b", 0)].into_iter().for_each(|(host, ahead_us)| biases.vote(host, ahead_us));
        biases.count(&hosts);
        assert_eq!(biases.of("a"), None);
        [("c", 0), ("c", -500), ("b", -700)].into_iter().for_each(|(host, ahead_us)| biases.vote(host, ahead_us));
        biases.count(&hosts);
        assert_eq!(["a", "b", "c"].map(|host| biases.of(host)), [Some(800), Some(0), Some(0)]);
    }
}
