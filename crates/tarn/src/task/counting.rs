//! A task's counts and its commonest keys, as the runtime sees them.

use super::Task;
use tarn_plan::program::{Counting, Figure, Figures, FrequentKey};

impl Counting for Task {
    fn figures(&self) -> Figures {
        let stations = &self.circuit.stations;
        let own = Vec::from_iter(stations.iter().map(|it| (&it.stage, it.counters.own.borrow())));
        let own =
            own.iter().flat_map(|(stage, all)| all.iter().map(|(name, count)| (Figure::Counter(stage, name), *count)));
        let built_in = stations.iter().flat_map(|it| it.counters.built_in(&it.stage));
        built_in.chain(own).chain([(Figure::Records, self.records)]).collect()
    }

    fn frequent_keys(&self, now_us: u64) -> Vec<FrequentKey> {
        self.key_sample.as_ref().map_or(Vec::new(), |sample| sample.commonest(now_us))
    }
}

impl Task {
    pub(super) fn restore_figures(&mut self, figures: &Figures) {
        for (figure, count) in figures.iter() {
            let (Figure::DeadLetters(stage) | Figure::LateRecords(stage) | Figure::Counter(stage, _)) = figure else {
                self.records = count;
                continue;
            };
            // The plumbing around a stage goes by that stage's name too.
            let named = self.members.iter().zip(&self.circuit.stations).filter(|(_, station)| station.stage == stage);
            named.max_by_key(|(member, _)| member.is_stage()).inspect(|(_, it)| it.counters.restore(figure, count));
        }
    }
}
