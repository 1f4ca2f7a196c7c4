//! Decodes a source task's messages.

use super::Operator;
use crate::encoding::Data;
use crate::fault::{Fault, Result};
use crate::format::{Decode, Message, Rejected};
use crate::lineage::Lineage;
use crate::pipe::{Pipe, Rank, Tag};
use crate::step::Step;
use std::rc::Rc;
use std::sync::Arc;
use tarn_runtime::program::Fetched;

/// How much of a bad message an error shows.
const EXCERPT_BYTES: usize = 80;

pub(crate) struct Source<T, F> {
    pub stream: String,
    pub format: Arc<F>,
    pub records: Rc<Pipe<T>>,
    pub rejects: Rc<Pipe<Rejected>>,
    pub keeps_rejects: bool,
}

impl<T: Data, F: Decode<T>> Operator for Source<T, F> {
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let (mut records, mut rejects) = (self.records.write(), self.rejects.write());
        let key = step.keys.add(&[]);
        for (index, &Fetched { partition, offset, message }) in (0..).zip(step.input.messages) {
            let tag = Tag { rank: Rank::of_input(index), key, lineage: Lineage::of_message(partition, offset) };
            match self.format.decode(message) {
                Ok(record) => records.push(tag, record),
                Err(error) if self.keeps_rejects => {
                    rejects.push(tag, Rejected { message: message.into(), reason: error.to_string() });
                }
                Err(error) => return Err(undecodable(&self.stream, message, &error)),
            }
        }
        step.output.records = step.input.messages.len() as u64;
        Ok(())
    }
}

fn undecodable(stream: &str, message: Message<'_>, error: &crate::Error) -> Fault {
    let excerpt = message.value[..message.value.len().min(EXCERPT_BYTES)].escape_ascii();
    Fault::new(format!(
        "stream \"{stream}\" has a message that cannot be decoded ({error}), which starts `{excerpt}`; \
         to set such messages aside, read it with source_with_rejects"
    ))
}
