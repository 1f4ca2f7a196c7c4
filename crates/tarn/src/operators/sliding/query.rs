//! Shows a key's open sliding windows.

use super::block::{Block, Merge};
use super::layout::{self, Layout};
use crate::encoding::Data;
use crate::operators::older_rows;
use crate::operators::windows::{OpenWindow, ends_to_show};
use crate::step::fault::Result;
use crate::task::queryable::{Inspection, presented};

/// Each block has a timer at the end of one of its windows, so it looks for those that end among the stage's timers.
pub(crate) fn show<A: Data + Default>(it: &mut Inspection<'_>, layout: Layout, merge: Option<&Merge<A>>) -> Result<()> {
    let singles_until_us;
    (singles_until_us, it.meta) = older_rows::read_meta(it.meta)?;
    let (ends_us, mut block, mut open) = (ends_to_show(it, layout.windows)?, Block::new(), Vec::new());
    let all = ends_us.first().zip(ends_us.last()).map(|(first_us, last_us)| *first_us..=*last_us);
    for (block_us, _) in all.into_iter().flat_map(|ends_us| layout.blocks(ends_us)) {
        block.read(&it.bytes(&[it.key, &layout::suffix(block_us)].concat())?.unwrap_or_default())?;
        if block.first_open().is_none() && layout.may_have_singles(block_us, singles_until_us) {
            for (window, name) in layout.singles(it.key, block_us) {
                if let Some(single) = it.bytes(&name)? {
                    block.push(window, layout::single_value(&single)?);
                }
            }
        }
        while let Some(window) = block.first_open() {
            let [start_us, end_us] = layout.windows.bounds(layout.end_us(block_us, window));
            open.push(OpenWindow {
                start_us,
                end_us,
                value: presented(&block.close(window, layout.last, merge)?.map_err(|it| it.fault)?, it.presenters),
            });
        }
        if open.len() > it.limit {
            break;
        }
    }
    it.add_list("windows", open);
    Ok(())
}
