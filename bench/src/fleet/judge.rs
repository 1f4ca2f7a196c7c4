//! The judge: makes the topics, times the run, merges what the clients found, and reports.

use super::apart::Apart;
use super::delays;
use super::desk::{self, Desk};
use super::incidents::{self, Lookout};
use super::plan::Plan;
use super::record::{Entry, Record};
use super::report::{Pace, Report, StepReport};
use super::timetable::Timetable;
use super::usage::Readings;
use crate::clock::{SECOND_US, Span, micros, millis, now_us};
use crate::contract::Stream;
use crate::patience::{PATIENCE, wait_at_most};
use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::net::{TcpListener, UdpSocket};
use std::path::Path;
use std::sync::Arc;
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

/// The clients learn of a change to the timetable this long before it matters. It is also the workload's quiet.
const NOTICE_US: u64 = 3 * SECOND_US;
/// How long the clients read on after the last answer that is owed, in case of one that is not.
const LINGER: Duration = Duration::from_millis(500);

struct Judge {
    plan: Arc<Plan>,
    desk: Mutex<Desk>,
    lookout: Mutex<Lookout>,
    readings: Readings,
    record: Record,
}

pub fn run(plan: &Arc<Plan>, logs: &Path) -> Result<Report> {
    let judge = Judge::open(plan, logs)?;
    eprintln!("waiting for the job to be protected, and for {} clients", plan.clients.len());
    wait_at_most(plan.patience, "the job and the clients", || {
        judge.ensure_hope()?;
        Ok((judge.lookout.lock().is_well() && judge.desk.lock().clients.len() == plan.clients.len()).then_some(()))
    })?;
    let mut timetable = Timetable::new(plan, now_us() + NOTICE_US);
    eprintln!("the load begins at Unix time {:.1}", timetable.load.from_us as f64 / SECOND_US as f64);
    let drained = judge.load(&mut timetable).and_then(|()| judge.drain(timetable));
    let steps = timetable.steps(plan).into_iter().map(|(rate, span)| (rate, span.from_us, span.until_us));
    judge.record.add(&Entry::Steps(steps.collect()));
    let mut report = judge.measure(&timetable);
    if let Err(error) = drained.and_then(|()| judge.close(timetable, &mut report)) {
        report.problems.push(format!("{error:#}"));
    }
    report.problems.iter().for_each(|problem| eprintln!("problem: {problem}"));
    report.correct = report.violations == 0 && report.problems.is_empty();
    judge.record.add(&Entry::Report(&report));
    Ok(report)
}

impl Judge {
    /// Makes the topics and then begins to listen, so that a client that reaches the judge finds them.
    fn open(plan: &Arc<Plan>, logs: &Path) -> Result<Arc<Judge>> {
        eprintln!("waiting for {} brokers", plan.kafka.len());
        let topics = plan.topics();
        wait_at_most(plan.patience, "the brokers", || Ok(topics.brokers().ok().filter(|&up| up == plan.kafka.len())))?;
        if plan.run.is_some() {
            topics.delete_every_topic()?;
        }
        for stream in Stream::ALL {
            topics.create_topics(&[stream.name()], plan.partitions_of(stream)).context("try another --prefix")?;
        }
        let desk = Mutex::new(Desk { apart: Apart::new(plan)?, ..Desk::default() });
        let record = Record::open(plan, logs)?;
        let address = plan.judge_address()?;
        let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        let socket = UdpSocket::bind(address)?;
        let lookout = Mutex::new(if plan.is_control() { Lookout::without_job() } else { Lookout::default() });
        let judge = Arc::new(Judge { plan: plan.clone(), desk, lookout, readings: Readings::default(), record });
        let [attendant, watchman, gatherer, scribe] = [(); 4].map(|()| judge.clone());
        spawn(move || desk::attend(&listener, &attendant.desk, &attendant.plan, &attendant.record));
        spawn(move || gatherer.readings.gather(&gatherer.plan, &socket, &gatherer.record));
        if !plan.is_control() {
            spawn(move || incidents::keep_watch(&watchman.plan, &watchman.lookout));
            spawn(move || scribe.record.follow_status(&scribe.plan));
        }
        Ok(judge)
    }

    fn ensure_hope(&self) -> Result<()> {
        if let Some(loss) = &self.desk.lock().loss {
            bail!("{loss}");
        }
        let status = &self.lookout.lock().status;
        ensure!(!status.has_failed(), "the job has failed: {}", status.error.as_deref().unwrap_or_default());
        Ok(())
    }

    /// Follows the steps, and cuts them short if the engine falls too far behind.
    fn load(&self, timetable: &mut Timetable) -> Result<()> {
        if self.plan.preload {
            self.preload(timetable)?;
        }
        let workload = timetable.workload(&self.plan)?;
        while now_us() < timetable.load.until_us {
            self.desk.lock().timetable = Some(*timetable);
            self.narrate_a_second(timetable)?;
            let overdue = workload.due_count(now_us().saturating_sub(micros(self.plan.backlog_limit)));
            let answers = overdue - overdue / self.plan.shape.payments_per_flag;
            if self.desk.lock().seen() < answers && now_us() + NOTICE_US < timetable.load.until_us {
                eprintln!("the backlog is over its limit, so the load ends early");
                timetable.load.until_us = now_us() + NOTICE_US;
            }
        }
        Ok(())
    }

    /// Puts off the second step for as long as the engine needs for the first. A backlog does no harm there.
    fn preload(&self, timetable: &mut Timetable) -> Result<()> {
        let (mut last_seen, mut last_progress) = (0, Instant::now());
        while last_seen < self.plan.shape.cards {
            // The next look is a second away.
            timetable.prolong_first_step(&self.plan, now_us() + NOTICE_US + SECOND_US);
            self.desk.lock().timetable = Some(*timetable);
            self.narrate_a_second(timetable)?;
            let seen = self.desk.lock().seen();
            if seen > last_seen {
                (last_seen, last_progress) = (seen, Instant::now());
            }
            ensure!(last_progress.elapsed() < PATIENCE, "the preload has stopped at {seen} cards");
        }
        let next_us = timetable.steps(&self.plan)[0].1.until_us;
        eprintln!(
            "every card is loaded, and the next step begins at Unix time {:.1}",
            next_us as f64 / SECOND_US as f64
        );
        Ok(())
    }

    fn narrate_a_second(&self, timetable: &Timetable) -> Result<()> {
        sleep(Duration::from_secs(1));
        let until_us = now_us() / SECOND_US * SECOND_US;
        let (span, desk) = (Span { from_us: until_us - SECOND_US, until_us }, self.desk.lock());
        let [waits, lags, appends] = [&desk.timeline, &desk.lags, &desk.appends].map(|timeline| timeline.during(span));
        let apart = desk.apart.during(span);
        drop(desk);
        let [p50, p99, worst, lag, append] =
            [waits.quantile_us(0.5), waits.quantile_us(0.99), waits.worst_us(), lags.worst_us(), appends.worst_us()]
                .map(millis);
        let harmed = BTreeSet::from_iter(self.plan.broker_faults.iter().map(|fault| fault.place));
        let apart = String::from_iter(harmed.into_iter().filter_map(|place| {
            Some(format!("  apart from broker {}: {} ms", place + 1, apart[place].worst_wait_ms?))
        }));
        let (second, count) = (until_us.saturating_sub(timetable.load.from_us) / SECOND_US, waits.count());
        let job = if self.plan.is_control() {
            "control".to_owned()
        } else {
            let status = &self.lookout.lock().status;
            let protection = if status.protected { "protected" } else { "unprotected" };
            format!("{}, {protection}, {} workers, epoch {}", status.state, status.workers.len(), status.epoch)
        };
        let senders = format!("senders lag {lag}, append {append} ms");
        eprintln!("{second:4} s {count:8}/s  p50 {p50:6} p99 {p99:6} worst {worst:6} ms{apart}  {senders}  {job}");
        self.ensure_hope()
    }

    /// Waits until all that the timetable has in it is acknowledged and answered.
    fn drain(&self, timetable: Timetable) -> Result<()> {
        self.desk.lock().timetable = Some(timetable);
        let inputs = timetable.workload(&self.plan)?.due_count(u64::MAX);
        let (mut last_seen, mut last_progress) = (0, Instant::now());
        loop {
            self.narrate_a_second(&timetable)?;
            let desk = self.desk.lock();
            let (seen, owed) = (desk.seen(), desk.owed().count());
            if desk.acknowledged_below() == inputs && seen >= owed {
                return Ok(());
            }
            if seen > last_seen {
                (last_seen, last_progress) = (seen, Instant::now());
            }
            ensure!(last_progress.elapsed() < PATIENCE, "the output has stopped at {seen} of {owed} answers");
        }
    }

    fn measure(&self, timetable: &Timetable) -> Report {
        let (plan, desk, lookout) = (&self.plan, self.desk.lock(), self.lookout.lock());
        let (timeline, run) = (&desk.timeline, Span::since(timetable.load.from_us));
        let step = |(rate, span)| {
            let (pace, usage) = (Pace::new(timeline, rate, span), self.readings.usage(plan, span));
            let per_core = if usage.engine_cores > 0.0 { pace.achieved_rate as f64 / usage.engine_cores } else { 0.0 };
            let acknowledged = desk.from_acknowledgement.during(span);
            StepReport {
                pace,
                from_acknowledgement_ms: [0.5, 0.99, 1.0].map(|share| millis(acknowledged.quantile_us(share))),
                apart_from_broker: desk.apart.during(span),
                worst_send_lag_ms: millis(desk.lags.during(span).worst_us()),
                worst_append_ms: millis(desk.appends.during(span).worst_us()),
                evictions: lookout.evictions_during(span),
                checkpoints: lookout.checkpoints_during(span),
                protected_share: lookout.protected_share(span),
                kafka_per_second: lookout.requests.per_second(span),
                payments_per_core_second: per_core as u64,
                usage,
                storage: lookout.storage.report(&self.readings, span),
            }
        };
        let steps: Vec<_> = timetable.steps(plan).into_iter().map(step).collect();
        let disturbances = lookout.disturbances(plan, timeline, run).into_iter();
        let mut report = Report {
            control: plan.is_control(),
            sample_one_in: plan.terms().sample_one_in,
            reread: !plan.no_reread,
            reread_from: plan.reread_from.get(),
            seed: timetable.seed,
            workers: plan.workers.len(),
            parallelism: plan.parallelism(),
            peak_rate: steps.iter().filter(|step| step.pace.may_be_peak()).map(|step| step.pace.rate).max(),
            worst_wait_ms: millis(timeline.during(run).worst_us()),
            clock_offset_ms: millis(self.readings.clock_offset_us()),
            apart_from_broker: desk.apart.during(run),
            evictions: lookout.evictions,
            recoveries: lookout.status.recoveries.clone(),
            takeovers: lookout.status.takeovers,
            rollbacks: lookout.status.rollbacks,
            checkpoints: lookout.status.checkpoints,
            steps,
            by_second: delays::by_second(&desk.by_due_time, timetable.load),
            incidents: disturbances.map(|span| lookout.incident(&desk, &self.readings, span, run.from_us)).collect(),
            ..Report::default()
        };
        for (name, count) in lookout.status.workers.iter().flat_map(|worker| &worker.counters) {
            *report.counters.entry(name.clone()).or_default() += count;
        }
        report
    }

    /// Has the closing payments sent, at the highest rate that was achieved, and then judges all.
    fn close(&self, mut timetable: Timetable, report: &mut Report) -> Result<()> {
        // A preload finds no rows on disk, so its rate may be far more than the engine can take later.
        let achieved =
            report.steps.iter().skip(self.plan.preload.into()).map(|step| step.pace.rate.min(step.pace.achieved_rate));
        if !self.plan.is_control() {
            let rate = achieved.filter(|&rate| rate > 0).max().unwrap_or(self.plan.steps[0].rate);
            timetable.closing = Some((now_us() + NOTICE_US, rate));
            eprintln!("sending the closing payments");
            self.drain(timetable)?;
        }
        sleep(LINGER);
        eprintln!("collecting the clients' summaries");
        self.desk.lock().is_over = true;
        let run = Span::since(timetable.load.from_us);
        wait_at_most(self.plan.patience, "the clients' summaries", || {
            self.ensure_hope()?;
            Ok((self.desk.lock().summaries == self.plan.clients.len()).then_some(()))
        })?;

        let mut desk = self.desk.lock();
        let disturbances = self.lookout.lock().disturbances(&self.plan, &desk.timeline, run);
        let (summary, workload) = (std::mem::take(&mut desk.summary), timetable.workload(&self.plan)?);
        let judgement = match self.plan.is_control() {
            true => summary.judge_copies(&self.plan.terms(), &workload, &desk.owed()),
            false => summary.judge(&self.plan.terms(), &workload, &desk.owed(), &disturbances),
        };
        eprint!("{}", judgement.findings);
        (report.verdicts, report.lookup_timeouts) = (judgement.verdicts, judgement.lookup_timeouts);
        report.violations = judgement.findings.count();
        Ok(())
    }
}
