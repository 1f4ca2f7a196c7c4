//! What an upgrade leaves its stages without: the rows from before it, or a field in those that wait. The engine dates each such
//! gap, and keeps it for the versions to come.

use super::filling::ROWS;
use super::routes::{Route, Since};
use super::{Upgrade, is_of_right};
use std::collections::BTreeMap;
use tarn::interpreter::{Opening, Past};

impl Upgrade<'_> {
    pub(super) fn openings(&self) -> Vec<Opening> {
        let mut all = BTreeMap::<_, u64>::new();
        // A source that a savepoint has counts even if it is to start elsewhere. One that is new has no extent.
        for route in self.own.outputs.values().flatten() {
            let Some(source) = self.kept(route.stages()[0]).filter(|it| !self.is_discarded(&it.stage)) else {
                continue;
            };
            let former_us = self.notes.as_ref().and_then(|it| it.lags_us.get(&source.stage)).copied();
            let lag_us = former_us.unwrap_or(source.lag.unwrap_or_default().as_micros() as u64);
            // By then, the rows that wait now have left all the stages so far.
            let mut left_us = lag_us;
            for own in route.reached().filter_map(|stage| self.kept(stage)) {
                let mut open = |what, after_us: u64| {
                    let longest_us = all.entry((&own.stage, what, &source.stage)).or_default();
                    *longest_us = after_us.max(*longest_us);
                };
                if own.reach.is_some() && !self.is_inherited(&own.stage) {
                    open(ROWS, lag_us);
                }
                if own.holds_rows && self.keeps_rows(&own.stage) {
                    left_us = left_us.saturating_add(own.reach.unwrap_or_default().as_micros() as u64);
                    let fields = self.lacking_fields(own).into_iter().filter(|id| !(own.has_table && is_of_right(id)));
                    fields.for_each(|id| open(id, left_us));
                }
            }
        }
        let opening = |((stage, what, source), after_us): ((&String, &str, &String), _)| Opening {
            stage: stage.clone(),
            what: what.to_owned(),
            source: source.clone(),
            after_us,
        };
        all.into_iter().map(opening).collect()
    }

    /// How `output` would get rows wrong that have waited since before an earlier upgrade.
    pub(super) fn find_early_use(&self, output: &str, routes: &[Route], past: &Past) -> Option<String> {
        let stored = self.stored_routes(output);
        let matching = self.matching(output, &stored, routes);
        routes.iter().enumerate().find_map(|(index, route)| {
            route.stages().into_iter().skip(1).find_map(|stage| {
                let (own, gaps) = self.kept(stage).zip(past.gaps.0.get(stage))?;
                let passed_us = self.watermark_us(stage, past);
                let open = gaps.iter().filter(|(id, end_us)| own.names.contains_key(*id) && **end_us > passed_us);
                let fields = Vec::from_iter(open.map(|(id, _)| &**id));
                let harm = route.find_harm(stage, &fields, Since::Earlier, &matching.formers(index, stage))?;
                Some(format!(
                    "as of the last checkpoint, rows from before an earlier upgrade may still wait in {stage}. They lack {}, which \
                     would be null in them and so decide {harm} of {output}. Let them leave and run `tarn checkpoint`, or use \
                     coalesce(new, old) until then, or accept that with {}",
                    Vec::from_iter(fields.iter().map(|id| &*own.names[*id])).join(", "),
                    self.discarding(output)
                ))
            })
        })
    }

    /// That of the sources before `stage`.
    fn watermark_us(&self, stage: &str, past: &Past) -> u64 {
        let routes = self.own.outputs.values().flatten().map(Route::stages).filter(|it| it.contains(&stage));
        let extents = Vec::from_iter(routes.filter_map(|it| past.extents.get(it[0])));
        let lowest_us = extents.iter().filter_map(|it| it.lowest_us).min();
        lowest_us.or(extents.iter().map(|it| it.highest_us).max()).unwrap_or(0)
    }
}
