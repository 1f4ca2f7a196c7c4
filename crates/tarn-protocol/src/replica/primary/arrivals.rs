//! The frames that a task has received and not yet taken.
//!
//! A replay takes them in the order of its log, so until the task is live each input has a queue of its own. From then
//! on they are taken as they came, from one queue, which stays in the processor's cache however many inputs there are.

use crate::flow::take_bytes;
use crate::{Stamp, Tick};
use bytes::Bytes;
use smallvec::SmallVec;
use std::collections::VecDeque;

pub(super) struct Arrival {
    pub input: u32,
    pub tick: Tick,
    pub origin: Stamp,
    /// Its producer's guess at an earlier one. If it has no origin, that of the job's oldest input when it came.
    pub guessed: Stamp,
    pub arrived: Stamp,
    pub payload: Bytes,
}

#[derive(Default)]
pub(super) struct Arrivals {
    /// Empty once the task is live.
    by_input: Vec<Queue>,
    in_order: Queue,
}

#[derive(Default)]
struct Queue {
    frames: VecDeque<Arrival>,
    /// How many of those the driver has been shown.
    previewed: usize,
}

impl Arrivals {
    pub fn new(inputs: usize) -> Arrivals {
        Arrivals { by_input: (0..inputs).map(|_| Queue::default()).collect(), in_order: Queue::default() }
    }

    pub fn go_live(&mut self) {
        let mut by_input = std::mem::take(&mut self.by_input);
        let mut order: Vec<(Tick, u32)> =
            by_input.iter().flat_map(|queue| &queue.frames).map(|frame| (frame.tick, frame.input)).collect();
        order.sort_unstable();
        self.in_order.frames = order.into_iter().map(|(_, input)| by_input[input as usize].take()).collect();
    }

    pub fn size_bytes(&self) -> usize {
        let queues = self.by_input.iter().chain([&self.in_order]);
        queues.flat_map(|queue| &queue.frames).map(|frame| frame.payload.len()).sum()
    }

    /// Whether a live step would find any.
    pub fn are_waiting(&self) -> bool {
        !self.in_order.frames.is_empty()
    }

    pub fn push(&mut self, frame: Arrival) {
        self.queue_of(Some(frame.input)).frames.push_back(frame);
    }

    /// The earliest that has not been previewed: of `input` in a replay, and otherwise of all.
    pub fn preview(&mut self, input: Option<u32>) -> Option<&Arrival> {
        let queue = self.queue_of(input);
        let frame = queue.frames.get(queue.previewed)?;
        queue.previewed += 1;
        Some(frame)
    }

    /// Picks the inputs of the earliest, about `room_bytes` of them, for a live step. Also gives their highest tick.
    pub fn offer(&self, room_bytes: usize) -> (SmallVec<[u32; 8]>, Tick) {
        let mut highest = Tick::ZERO;
        let frames = self.in_order.frames.iter().take_while(|_| room_bytes > 0);
        let chosen = take_bytes(frames, room_bytes, |frame| frame.payload.len());
        (chosen.inspect(|frame| highest = highest.max(frame.tick)).map(|frame| frame.input).collect(), highest)
    }

    /// The frame that a live step would take first.
    pub fn first(&self) -> Option<&Arrival> {
        self.in_order.frames.front()
    }

    pub fn first_arrival(&self) -> Stamp {
        self.first().map_or(Stamp::NONE, |frame| frame.arrived)
    }

    /// The earliest origin among the next `count` that a live step would take.
    pub fn origin_of_next(&self, count: usize) -> Stamp {
        self.in_order.frames.iter().take(count).map(|frame| frame.origin).min().unwrap_or_default()
    }

    /// The earliest guess among them. One that came with no origin before the worker had heard a tick has `inherited`.
    pub fn guess_origin_of_next(&self, count: usize, inherited: Stamp) -> Option<Stamp> {
        let guess = |frame: &Arrival| match frame.guessed {
            Stamp::NONE => (frame.origin == Stamp::NONE).then_some(inherited),
            guessed => Some(guessed),
        };
        self.in_order.frames.iter().take(count).filter_map(guess).min()
    }

    /// A step's first frame, which is known to be here.
    pub fn next_of(&self, input: u32) -> &Bytes {
        &self.by_input.get(input as usize).unwrap_or(&self.in_order).frames[0].payload
    }

    /// Takes a step's next frame, which is known to be here.
    pub fn take(&mut self, input: u32) -> Bytes {
        let frame = self.queue_of(Some(input)).take();
        assert_eq!(frame.input, input, "a live step takes frames as they came");
        frame.payload
    }

    fn queue_of(&mut self, input: Option<u32>) -> &mut Queue {
        input.and_then(|input| self.by_input.get_mut(input as usize)).unwrap_or(&mut self.in_order)
    }
}

impl Queue {
    fn take(&mut self) -> Arrival {
        self.previewed = self.previewed.saturating_sub(1);
        self.frames.pop_front().expect("it was vouched for")
    }
}
