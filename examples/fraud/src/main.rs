//! Gives each card payment the features that a fraud model wants, and the alerts that it raises.
//!
//! `README.md` says how to run it, and `features.sql` is the same computation as a batch query.

mod records;
#[cfg(test)]
mod tests;

use records::{Features, Payment, Profile, Rule, Summary};
use std::process::ExitCode;
use std::time::Duration;
use tarn::format::{Avro, Changelog, Json, Raw, SchemaRegistry};
use tarn::{Job, NoArguments, Rolling, Stream, Watermarks};

const HOUR: Duration = Duration::from_secs(60 * 60);
const DAY: Duration = Duration::from_secs(24 * 60 * 60);
/// How far out of order a partition's payments may be.
const LAG: Duration = Duration::from_secs(60);

fn main() -> ExitCode {
    tarn::try_main(|NoArguments| {
        let registry = SchemaRegistry::from_env()?;
        let payment = Avro::new(&registry, include_str!("../schemas/payment.avsc"))?;
        let profile = Avro::new(&registry, include_str!("../schemas/profile.avsc"))?;
        let card = Avro::new(&registry, r#""string""#)?;

        let job = Job::new("fraud");
        job.dead_letters("failed");
        write_features(
            job.timed_source("read-history", "history", payment.clone(), Watermarks::lagging(LAG)),
            job.timed_source("read-payments", "payments", payment, Watermarks::lagging(LAG)),
            job.source("read-profiles", "profiles", Changelog(card, profile)),
            job.source("read-rules", "rules", Changelog(Raw, Json)),
        );
        Ok(job)
    })
}

/// It takes its sources as arguments, so that a test can give it JSON and needs no schema registry.
fn write_features(
    history: Stream<Payment>,
    payments: Stream<Payment>,
    profiles: Stream<(String, Option<Profile>)>,
    rules: Stream<(String, Option<Rule>)>,
) {
    let history = history.load_first().map("mark", |payment, _| Payment { is_history: true, ..payment });
    let merchants = history.union(payments).key_by(|payment| payment.merchant.clone());
    let (by_merchant, late) = merchants.rolling("by-merchant", [HOUR, DAY], |payment| payment.cents);
    late.sink("late", Json);

    // What one rolling aggregate lets through is never late for the next.
    let cards = by_merchant.key_by(|it| it.record.card.clone());
    let (by_card, _) = cards.rolling("by-card", [DAY, 7 * DAY, 30 * DAY], |it| it.record.cents);

    by_card
        .filter("drop-history", |it, _| !it.record.record.is_history)
        .join_table("profile", profiles, features)
        .process_with_broadcast("check", rules.broadcast("rules"), |mut features, (): &mut (), rules, _| {
            let matching = rules.iter().filter(|(_, rule)| rule.matches(&features));
            features.alerts = matching.map(|(name, _)| name.clone()).collect();
            Some(features)
        })
        .sink("features", Json);
}

fn features(by_card: Rolling<Rolling<Payment>>, profile: Option<&Profile>) -> Features {
    let by_merchant = by_card.record;
    let Payment { id, at_ms, card, cents, country, .. } = by_merchant.record;
    Features {
        id,
        at_ms,
        card,
        cents,
        country,
        by_card: by_card.aggregates.iter().map(Summary::from).collect(),
        by_merchant: by_merchant.aggregates.iter().map(Summary::from).collect(),
        home_country: profile.map(|profile| profile.home_country.clone()),
        alerts: Vec::new(),
    }
}
