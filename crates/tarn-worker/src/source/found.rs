//! The partitions that have been found for a source task, on their way to the step that begins them.

use tokio::sync::mpsc;

/// Partitions that have been found together, each with its first offset. Most lists after the first are empty.
type List = Vec<(u32, u64)>;

pub(super) struct Found {
    lists: mpsc::Receiver<List>,
    /// Those that have come and have not been taken, as one.
    arrived: Option<List>,
    is_known: bool,
}

impl Found {
    pub fn new(lists: mpsc::Receiver<List>) -> Found {
        Found { lists, arrived: None, is_known: false }
    }

    /// Whether the first list has been taken, so that the task knows its partitions.
    pub fn is_known(&self) -> bool {
        self.is_known
    }

    /// Whether the task has, or may have, a partition that has not been taken.
    pub fn may_have_more(&mut self) -> bool {
        self.receive();
        !self.is_known || self.arrived.as_ref().is_some_and(|list| !list.is_empty())
    }

    pub fn take(&mut self) -> impl Iterator<Item = (u32, u64)> + use<> {
        self.receive();
        self.is_known |= self.arrived.is_some();
        self.arrived.take().into_iter().flatten()
    }

    fn receive(&mut self) {
        while let Ok(list) = self.lists.try_recv() {
            self.arrived.get_or_insert_default().extend(list);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_task_may_have_more_partitions_until_it_has_looked_and_taken_all_that_were_found() {
        let (finder, lists) = mpsc::channel(4);
        let mut found = Found::new(lists);
        assert!(found.take().count() == 0 && found.may_have_more() && !found.is_known(), "it has yet to look");
        for list in [vec![], vec![], vec![(3, 0)], vec![], vec![(5, 0), (7, 9)]] {
            let was_known = found.is_known();
            finder.try_send(list.clone()).unwrap();
            finder.try_send(Vec::new()).unwrap();
            assert_eq!(found.may_have_more(), !was_known || !list.is_empty());
            assert_eq!(Vec::from_iter(found.take()), list);
            assert!(found.is_known() && !found.may_have_more());
        }
    }
}
