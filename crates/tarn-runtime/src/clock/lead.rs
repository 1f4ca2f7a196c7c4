//! By how much most hosts' clocks are ahead of the job's time, as they are after the whole job has been paused.

use super::{AGREEMENT_US, MAJORITY_US};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tarn_protocol::Time;

/// A clock that was set by mistake is often put right at once, and the job's time can never go back.
const STEADY_TIME: Duration = Duration::from_secs(10);
/// Workers speak twice a second.
const VOTE_LIFE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Lead {
    /// How far each host's clock was ahead, and when it last said so.
    votes: BTreeMap<String, (u64, Time)>,
    /// The lead that a majority first agreed on, and when, if one has agreed with it at every count since.
    agreed: Option<(u64, Time)>,
}

impl Lead {
    pub fn vote(&mut self, now: Time, host: &str, ahead_us: u64) {
        self.votes.insert(host.to_owned(), (ahead_us, now));
    }

    /// The lead that a majority of `hosts` has had for long enough. A host that is silent counts against it.
    pub fn count(&mut self, now: Time, hosts: &BTreeSet<&str>) -> Option<u64> {
        self.votes.retain(|host, (_, at)| now < *at + VOTE_LIFE && hosts.contains(&host[..]));
        let mut leads_us = Vec::from_iter(self.votes.values().map(|(ahead_us, _)| *ahead_us));
        leads_us.retain(|ahead_us| *ahead_us > AGREEMENT_US);
        leads_us.sort_unstable();
        let mut majorities = leads_us.windows(hosts.len() / 2 + 1);
        let lead_us =
            majorities.find(|leads_us| leads_us[leads_us.len() - 1] - leads_us[0] <= MAJORITY_US).map(|it| it[0]);
        let earlier = self.agreed.take();
        let lead_us = lead_us?;
        let earlier = earlier.filter(|(first_us, _)| first_us.abs_diff(lead_us) <= MAJORITY_US);
        let (_, since) = self.agreed.insert(earlier.unwrap_or((lead_us, now)));
        (now >= *since + STEADY_TIME).then_some(lead_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Counts once a second for a minute, among five hosts, which say what `leads` gives for that second.
    fn first_move(leads: impl Fn(u64) -> Vec<u64>) -> Option<(u64, u64)> {
        let (hosts, mut lead) = (BTreeSet::from(["a", "b", "c", "d", "e"]), Lead::default());
        (0..60).find_map(|second| {
            let now = Duration::from_secs(second);
            hosts.iter().zip(leads(second)).for_each(|(host, seconds)| lead.vote(now, host, seconds * 1_000_000));
            Some((second, lead.count(now, &hosts)? / 1_000_000))
        })
    }

    #[test]
    fn a_majority_moves_the_time_after_ten_seconds_and_no_further_than_all_of_it_has_come() {
        assert_eq!(first_move(|_| vec![600, 0, 602, 86_400, 601]), Some((10, 600)));
    }

    #[test]
    fn a_minority_or_a_majority_that_disagrees_moves_nothing() {
        assert_eq!(first_move(|_| vec![600, 600, 0, 0, 0]), None);
        assert_eq!(first_move(|_| vec![600, 600]), None);
        assert_eq!(first_move(|_| vec![600, 600, 1200, 1200, 1800]), None);
    }

    #[test]
    fn clocks_that_are_put_right_in_time_or_fall_silent_move_nothing() {
        assert_eq!(first_move(|second| vec![if second % 10 == 9 { 0 } else { 600 }; 5]), None);
        assert_eq!(first_move(|second| vec![600; if second < 5 { 5 } else { 1 }]), None);
    }

    #[test]
    fn a_second_jump_waits_for_ten_seconds_of_its_own() {
        assert_eq!(first_move(|second| vec![if second < 9 { 600 } else { 9000 }; 5]), Some((19, 9000)));
    }
}
