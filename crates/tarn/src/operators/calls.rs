//! The calls that one lookup has under way. One Tokio task polls them all, and one timer times them all out.
//!
//! A call's future lives in a *seat*, which is used again with its box and its waker. So a call allocates nothing here, and
//! Tokio's timers never hear of one that is answered in time.

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::AcqRel};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;
use tarn_state::prefetch_value;
use tokio::task::coop::{has_budget_remaining, unconstrained};
use tokio::time::{Instant, Sleep, sleep_until};

/// A timer that is this late shows that the process has stood still. Answers may then lie unread in its sockets.
const STANDSTILL_MIN: Duration = Duration::from_millis(100);
/// Their calls get this long for reading them, once.
const REPRIEVE_MAX: Duration = Duration::from_secs(1);

pub(super) struct Calls<F, E> {
    seats: Vec<Seat<F>>,
    free: Vec<usize>,
    woken: Arc<Woken>,
    /// The seats that have been taken from `woken`, and not polled yet.
    to_poll: VecDeque<usize>,
    /// It is due no later than any call's deadline.
    timer: Pin<Box<Option<Sleep>>>,
    /// Is given each call's number and its output, or `None` if it has timed out.
    on_end: E,
}

struct Seat<F> {
    future: Pin<Box<Option<F>>>,
    number: u64,
    /// `None` if the seat is free, or the call's time has run out or never will.
    deadline: Option<Instant>,
    reprieve: Option<Duration>,
    is_overdue: bool,
    signal: Arc<Signal>,
    waker: Waker,
}

#[derive(Default)]
struct Woken {
    seats: Mutex<Vec<usize>>,
    task: AtomicWaker,
}

/// What wakes one seat.
struct Signal {
    seat: usize,
    is_listed: AtomicBool,
    woken: Arc<Woken>,
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_listed.swap(true, AcqRel) {
            let mut seats = self.woken.seats.lock();
            seats.push(self.seat);
            if seats.len() == 1 {
                self.woken.task.wake();
            }
        }
    }
}

impl<F: Future, E: FnMut(u64, Option<F::Output>)> Calls<F, E> {
    pub fn new(on_end: E) -> Self {
        let (seats, free, woken, to_poll) = Default::default();
        Calls { seats, free, woken, to_poll, timer: Box::pin(None), on_end }
    }

    /// Whether another call can start now, if `most` may be under way. If not, the task will be woken.
    pub fn has_room(&self, most: usize, context: &Context<'_>) -> bool {
        self.len() < most && may_go_on(context)
    }

    /// How many are under way.
    pub fn len(&self) -> usize {
        self.seats.len() - self.free.len()
    }

    pub fn start(&mut self, number: u64, timeout: Duration, future: F) {
        let index = self.free.pop().unwrap_or_else(|| self.add_seat());
        let seat = &mut self.seats[index];
        seat.future.set(Some(future));
        (seat.number, seat.deadline, seat.is_overdue) = (number, Instant::now().checked_add(timeout), false);
        seat.reprieve = Some(timeout.min(REPRIEVE_MAX));
        self.poll_seat(index);
        if let Some(deadline) = self.seats[index].deadline
            && Option::as_ref(&self.timer).is_none_or(|timer| deadline < timer.deadline())
        {
            self.timer.set(Some(sleep_until(deadline)));
        }
    }

    fn add_seat(&mut self) -> usize {
        let (seat, woken) = (self.seats.len(), self.woken.clone());
        let signal = Arc::new(Signal { seat, is_listed: AtomicBool::new(false), woken });
        let waker = Waker::from(signal.clone());
        self.seats.push(Seat {
            future: Box::pin(None),
            number: 0,
            deadline: None,
            reprieve: None,
            is_overdue: false,
            signal,
            waker,
        });
        seat
    }

    /// Polls the calls that have been woken.
    pub fn poll_woken(&mut self, context: &Context<'_>) {
        self.woken.task.register(context.waker());
        let known = self.to_poll.len();
        self.to_poll.extend(self.woken.seats.lock().drain(..));
        // Steps have run since these calls began, and have pushed them out of the processor's cache.
        self.to_poll.range(known..).for_each(|index| prefetch_value(&*self.seats[*index].future));
        while let Some(index) = self.to_poll.pop_front_if(|_| may_go_on(context)) {
            self.seats[index].signal.is_listed.swap(false, AcqRel);
            self.poll_seat(index);
        }
    }

    /// Wakes the calls whose time has run out. Each is polled once more, since its answer may have come meanwhile.
    /// `extended` gives the later deadline of a call that has been given one.
    pub fn poll_timer(&mut self, context: &mut Context<'_>, extended: impl Fn(u64) -> Option<Instant>) {
        while let Some(timer) = self.timer.as_mut().as_pin_mut()
            && pin!(unconstrained(timer)).poll(context).is_ready()
        {
            let now = Instant::now();
            for seat in &mut self.seats {
                let Some(deadline) = seat.deadline.take_if(|deadline| *deadline <= now) else { continue };
                if let Some(later) = extended(seat.number).filter(|later| *later > deadline) {
                    seat.deadline = Some(later);
                } else if let Some(reprieve) = seat.reprieve.take_if(|_| now >= deadline + STANDSTILL_MIN) {
                    seat.deadline = Some(now + reprieve);
                } else {
                    seat.is_overdue = true;
                    seat.waker.wake_by_ref();
                }
            }
            self.timer.set(self.seats.iter().filter_map(|seat| seat.deadline).min().map(sleep_until));
        }
    }

    fn poll_seat(&mut self, index: usize) {
        let seat = &mut self.seats[index];
        // A service may wake a call that has ended.
        let Some(future) = seat.future.as_mut().as_pin_mut() else { return };
        let output = match future.poll(&mut Context::from_waker(&seat.waker)) {
            Poll::Ready(output) => Some(output),
            Poll::Pending if seat.is_overdue => None,
            Poll::Pending => return,
        };
        seat.future.set(None);
        seat.deadline = None;
        self.free.push(index);
        (self.on_end)(seat.number, output);
    }
}

/// Once a task has used up its budget, Tokio's sockets and channels refuse it until its next turn. So polling more calls
/// would be wasted, and this asks for that turn.
fn may_go_on(context: &Context<'_>) -> bool {
    let has_budget = has_budget_remaining();
    if !has_budget {
        context.waker().wake_by_ref();
    }
    has_budget
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    #[tokio::test]
    async fn an_answer_that_came_while_the_process_stood_still_counts() {
        let ending = Cell::new(None);
        let mut calls = Calls::new(|_, output: Option<()>| ending.set(Some(output)));
        // As with a connection, it takes several turns to come through.
        calls.start(0, REPRIEVE_MAX, async {
            for _ in 0..10 {
                tokio::task::yield_now().await;
            }
        });
        std::thread::sleep(REPRIEVE_MAX + STANDSTILL_MIN);
        let ended = std::future::poll_fn(|context| {
            calls.poll_woken(context);
            calls.poll_timer(context, |_| None);
            ending.get().map_or(Poll::Pending, Poll::Ready)
        });
        assert_eq!(ended.await, Some(()));
    }
}
