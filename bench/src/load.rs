//! The open-loop load generator.
//!
//! Each lane has a thread, which sends whatever has fallen due since its last request. A backlog is only the distance
//! between the lane's place and the schedule's, so it takes no memory, and it counts in full against the waits.

use crate::clock::now_us;
use crate::history::{Lanes, Receipt, Receipts};
use crate::transport::{Batch, Stop, Transport, Writer};
use crate::workload::{Input, Workload};
use anyhow::{Result, bail};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

/// A lane starts a request at most this often, which adds half as much to the mean wait.
const PACE: Duration = Duration::from_millis(2);
const REQUEST_BYTES_MAX: usize = 512 << 10;
const RECENT_INPUTS: u64 = 1 << 20;

/// Sends a workload as it falls due, until dropped.
pub struct Load {
    shared: Arc<Shared>,
    stop: Stop,
}

struct Shared {
    /// Whoever uses or changes the schedule reads the clock under this lock, so that what was once due stays so.
    workload: Mutex<Arc<Workload>>,
    lanes: Lanes,
    /// Every lane asks which lane each input takes, and drawing its card is slow. So the first to ask leaves the
    /// answer here, as `(number + 1) * lanes + lane`.
    recent_lanes: Vec<AtomicU64>,
    progress: Vec<Mutex<Progress>>,
}

#[derive(Default)]
struct Progress {
    /// Each of the lane's inputs below this number is acknowledged.
    done_below: u64,
    owed: Owed,
    receipts: Vec<Receipt>,
    error: Option<String>,
}

/// The output that acknowledged inputs are owed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Owed {
    /// One for each payment.
    pub verdicts: u64,
    /// One for each invalid input.
    pub rejects: u64,
}

impl Load {
    /// Connects a writer for each lane. They send what `workload`, and later changes to it, make due.
    pub fn start(transport: &dyn Transport, workload: Workload, lanes: Lanes) -> Result<Load> {
        let progress = (0..lanes.count()).map(|_| Mutex::default()).collect();
        let recent_lanes = (0..RECENT_INPUTS).map(|_| AtomicU64::default()).collect();
        let shared = Arc::new(Shared { workload: Mutex::new(Arc::new(workload)), lanes, recent_lanes, progress });
        let load = Load { shared, stop: Stop::default() };
        for lane in 0..lanes.count() {
            let mut writer = transport.writer(lanes.stream(lane).name(), load.stop.clone())?;
            let (shared, stop) = (load.shared.clone(), load.stop.clone());
            thread::Builder::new().name(format!("lane-{lane}")).spawn(move || {
                if let Err(error) = shared.send(lane, &mut *writer, &stop) {
                    shared.progress[lane].lock().error = Some(format!("{error:#}"));
                }
            })?;
        }
        Ok(load)
    }

    /// Changes what falls due from now on. `change` is given the present time.
    pub fn reschedule(&self, change: impl FnOnce(&mut Workload, u64)) {
        let mut workload = self.shared.workload.lock();
        change(Arc::make_mut(&mut workload), now_us());
    }

    /// How many inputs have fallen due.
    pub fn due_count(&self) -> u64 {
        self.shared.due().1
    }

    /// How many inputs there will be in all, if the schedule has an end and does not change.
    pub fn final_count(&self) -> u64 {
        self.shared.due().0.due_count(u64::MAX)
    }

    /// Every input below this number is acknowledged.
    pub fn acknowledged_below(&self) -> u64 {
        self.shared.progress.iter().map(|progress| progress.lock().done_below).min().unwrap_or(0)
    }

    /// The output that is owed so far, whether or not it has come.
    pub fn owed(&self) -> Owed {
        let lanes = self.shared.progress.iter().map(|progress| progress.lock().owed);
        lanes.fold(Owed::default(), |a, b| Owed { verdicts: a.verdicts + b.verdicts, rejects: a.rejects + b.rejects })
    }

    /// Fails if a lane has had to give up.
    pub fn ensure_healthy(&self) -> Result<()> {
        match self.shared.progress.iter().find_map(|progress| progress.lock().error.clone()) {
            Some(error) => bail!("the load generator gave up: {error}"),
            None => Ok(()),
        }
    }

    /// Stops sending, and says what was sent. A request that is still open counts as unacknowledged.
    pub fn finish(&self) -> (Workload, Receipts) {
        self.stop.raise();
        let by_lane = self.shared.progress.iter().map(|progress| progress.lock().receipts.clone()).collect();
        (Workload::clone(&self.shared.due().0), Receipts { lanes: self.shared.lanes, by_lane })
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.stop.raise();
    }
}

impl Shared {
    fn due(&self) -> (Arc<Workload>, u64) {
        let workload = self.workload.lock();
        (workload.clone(), workload.due_count(now_us()))
    }

    /// The input must be due, so that no change of schedule can alter it.
    fn lane_of(&self, workload: &Workload, number: u64) -> usize {
        let (recent, count) = (&self.recent_lanes[(number % RECENT_INPUTS) as usize], self.lanes.count() as u64);
        let base = (number + 1) * count;
        let known = recent.load(Relaxed).checked_sub(base).filter(|lane| *lane < count);
        known.map(|lane| lane as usize).unwrap_or_else(|| {
            let lane = self.lanes.of_input(workload, number);
            recent.store(base + lane as u64, Relaxed);
            lane
        })
    }

    fn send(&self, lane: usize, writer: &mut dyn Writer, stop: &Stop) -> Result<()> {
        let (mut next, mut owed, mut batch) = (0, Owed::default(), Batch::default());
        loop {
            let began = Instant::now();
            let (workload, due) = self.due();
            batch.clear();
            while next < due && batch.as_bytes().len() < REQUEST_BYTES_MAX {
                if self.lane_of(&workload, next) == lane {
                    let input = workload.input(next);
                    owed.verdicts += u64::from(matches!(input, Input::Payment(_)));
                    owed.rejects += u64::from(matches!(input, Input::Invalid(_)));
                    input.write(&mut batch);
                }
                next += 1;
            }
            // `finish` raises `stop` and then takes this lock, so nothing is sent that its receipts lack.
            let mut progress = self.progress[lane].lock();
            if stop.is_raised() {
                return Ok(());
            }
            if !batch.is_empty() {
                let index = progress.receipts.len();
                progress.receipts.push(Receipt { below: next, handed_us: now_us(), acknowledged_us: None });
                drop(progress);
                writer.append(&batch)?;
                progress = self.progress[lane].lock();
                progress.receipts[index].acknowledged_us = Some(now_us());
            }
            (progress.done_below, progress.owed) = (next, owed);
            drop(progress);
            if next == due {
                thread::sleep(PACE.saturating_sub(began.elapsed()));
            }
        }
    }
}
