//! The process that `tarn backfill` starts for each share of the tasks.

use super::boundary::Boundary;
use super::examiner::Examiner;
use super::pace::Pace;
use super::task::BackfillTask;
use super::wire::{self, Link, Profile, Request, Setup, Source, SourceKind, Stub, Timing};
use super::{joins, order};
use crate::api::time::micros;
use crate::api::wall_clock::Zone;
use crate::interpreter::repeat;
use crate::plan::graph::Graph;
use anyhow::{Context, Result, anyhow, bail};
use rustix::event::{PollFd, PollFlags};
use serde::Serialize;
use std::collections::BTreeMap;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::Arc;
use tarn_plan::program::{Plan, Program, TaskSetting};
use tarn_plan::release::Release;
use tarn_plan::savepoint::upload_task;
use tarn_protocol::TaskId;
use tarn_state::{Pool, SpreadCheckpoints, State};
use tokio::runtime::Runtime;

struct Worker<'a> {
    graph: &'a Graph,
    setup: &'a Setup,
    plan: Arc<Plan>,
    tasks: BTreeMap<TaskId, BackfillTask>,
    /// By the names of the sources.
    examiners: BTreeMap<&'a str, Examiner<'a>>,
    pool: Pool,
    runtime: Runtime,
}

/// Answers the command's requests. Once it has started, the process ends when the command does.
pub(crate) fn serve(graph: &Graph) -> Result<()> {
    let link = Link(std::io::stdin().as_fd().try_clone_to_owned()?.into());
    link.send(&serde_json::to_string(&Release::this())?).context("only `tarn backfill` can run this command")?;
    // The command may have refused its arguments, and says so itself.
    let Ok(Request::Start(setup)) = link.send(&profile(graph)).and_then(|()| link.receive()) else { return Ok(()) };
    let (socket, dir) = (link.0.try_clone()?, setup.dir.clone());
    let watch = std::thread::spawn(move || exit_with_command(&socket, dir));
    match Worker::start(graph, setup) {
        Err(error) => answer::<()>(&link, Err(error)),
        Ok(mut worker) => {
            answer(&link, Ok(serde_json::to_string(&(&worker.plan, graph.describe_state(), graph.own_code()))?));
            while let Ok(request) = link.receive() {
                worker.handle(request, &link);
            }
        }
    }
    watch.join().map_err(|_| anyhow!("cannot watch the command"))
}

/// If the command is gone, [`exit_with_command`] sees to that.
fn answer<T: Serialize>(link: &Link, outcome: Result<T>) {
    let _ = link.send(&outcome.map_err(|error| format!("{error:#}")));
}

/// The command cannot clean up after a kill, and the job's code may never return.
fn exit_with_command(socket: &UnixStream, dir: PathBuf) {
    while rustix::event::poll(&mut [PollFd::new(socket, PollFlags::RDHUP)], None).is_err() {}
    let _ = std::fs::remove_dir_all(dir);
    let _ = rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::KILL);
}

fn profile(graph: &Graph) -> Profile {
    let describe = |id: tarn_protocol::VertexId| {
        let vertex = &graph.vertices[id.0];
        let (stage, stream) = (vertex.stages().next()?.to_owned(), vertex.source.clone()?);
        let kind = match graph.served().iter().any(|endpoint| endpoint.requests == stream) {
            true => SourceKind::Requests,
            false if graph.backfill.tables.contains(&stage) => SourceKind::Table,
            false => SourceKind::Events,
        };
        let hands_over = graph.hands_over(id);
        let timing = |it: crate::Watermarks| Timing {
            lag_us: micros(it.lag),
            ahead_max_us: micros(it.ahead_max),
            is_made_up: graph.has_made_up_times(id),
            hands_over,
        };
        Some(Source {
            vertex: id,
            has_changes: graph.succession.changelogs.values().any(|sources| sources.contains(&stage)),
            awaited_by: graph.load_order.sources_after(id),
            time_reader: graph.backfill.time_readers.get(&stage).cloned(),
            stage,
            stream,
            kind,
            turn: vertex.turn.number,
            timing: vertex.watermarks.map(timing),
            has_read_mark: graph.mark_readers().any(|reader| graph.reaches(id, reader)),
        })
    };
    Profile {
        sources: graph.sources().filter_map(describe).collect(),
        lookups: graph.backfill.lookups.keys().cloned().collect(),
        dead_letters: graph.dead_letters.clone(),
    }
}

impl<'a> Worker<'a> {
    fn start(graph: &'a Graph, setup: Setup) -> Result<Worker<'a>> {
        let setup = graph.backfill.setup.get_or_init(|| setup);
        if let Some(zone) = setup.zone.as_ref().filter(|name| Zone::named(name).rules.is_none()) {
            bail!("--time-zone {zone} is no time zone; give one like UTC, Europe/Copenhagen or +05:30");
        }
        for (stage, stub) in &setup.stubs {
            if let Stub::Answer(json) = stub {
                let unfit = |why| anyhow!("--stub {stage}={json} is no answer of that lookup's service: {why}");
                graph.backfill.lookups[stage](json).map_err(unfit)?;
            }
        }
        let mut at_timers = joins::vet(graph, setup).map_err(anyhow::Error::msg)?;
        at_timers.extend(order::vet(graph, setup).map_err(anyhow::Error::msg)?);
        graph.backfill.at_timers.get_or_init(|| at_timers);
        let plan = Arc::new(graph.plan(setup.parallelism));
        let (topology, pool) = (plan.topology(), Pool::new(setup.memory_bytes as usize)?);
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let (thread, mut tasks) = (std::thread::current(), BTreeMap::new());
        let wake = Arc::new(move || thread.unpark());
        for task in topology.tasks().filter(|task| topology.locate(*task).1 % setup.parallelism == setup.number) {
            let ((vertex, index), runtime) = (topology.locate(task), runtime.handle().clone());
            let setting = TaskSetting {
                plan: plan.clone(),
                instance: setup.instance,
                calls: Default::default(),
                vertex,
                index,
                memory_bytes: setup.memory_bytes as usize,
                runtime,
                wake: wake.clone(),
            };
            let state = State::create(&pool, setup.dir.join(format!("task-{task}")));
            tasks.insert(
                task,
                BackfillTask::new(graph, Pace::new(graph, setup, vertex), setting, topology.consumers(task), state)?,
            );
        }
        let examiners = graph.backfill.sources.iter().map(|(source, decode)| {
            (source.as_str(), Examiner::new(decode, graph.backfill.conventions(source).expect("it has its setup")))
        });
        Ok(Worker { graph, setup, plan, tasks, examiners: examiners.collect(), pool, runtime })
    }

    fn handle(&mut self, request: Request, link: &Link) {
        match request {
            Request::Start(_) => unreachable!("a worker is started once"),
            Request::Bind { source, time, columns, row } => {
                answer(link, Ok(self.examine(&source, |it| it.bind(&row, columns, time.as_ref()))));
            }
            Request::Try { source, time, row } => {
                answer(link, self.examine(&source, |it| it.try_row(&row, time.as_ref())));
            }
            Request::HasId { source, time, row, field } => {
                answer(link, Ok(self.examine(&source, |it| it.has_id(&row, time.as_ref(), &field))));
            }
            Request::Examine { source, time, id_field, rows } => {
                answer(link, Ok(self.examine(&source, |it| it.examine(&rows, time.as_ref(), id_field.as_deref()))));
            }
            Request::Run(works) => {
                let run = |work: &wire::Work| self.tasks.get_mut(&work.task).expect("it is this worker's").run(work);
                answer(link, works.iter().map(run).collect::<Result<Vec<_>>>());
                self.pool.leave_room_for(self.tasks.values().map(BackfillTask::timer_bytes).sum());
            }
            Request::Save { checkpoints, tick, boundaries } => {
                let save = |(id, task): (TaskId, BackfillTask)| {
                    let boundary = boundaries.get(&self.plan.topology().locate(id).0);
                    let boundary = boundary.map(|(edge, it, rows)| Boundary::new(edge.clone(), it.clone(), rows));
                    let (state, saved) = task.save(boundary)?;
                    let store = SpreadCheckpoints::new(&checkpoints, &self.plan.name, self.setup.instance)?;
                    upload_task(&store, id, tick, state, saved.into_part(tick), false, self.runtime.handle())
                };
                let _entered = self.runtime.enter();
                answer(link, std::mem::take(&mut self.tasks).into_iter().try_for_each(save));
            }
        }
    }

    fn examine<T>(&mut self, source: &str, work: impl FnOnce(&mut Examiner<'a>) -> T) -> T {
        let examiner = self.examiners.get_mut(source).expect("it is one of the job's sources");
        repeat(self.graph.interpreter.as_deref(), 0, || work(examiner))
    }
}
