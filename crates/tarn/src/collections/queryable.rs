//! Showing collections. A stage opens them only as it runs, so the job must say which ones it has.

use super::catalog::Layout;
use super::chain::chain_name;
use super::{Declared, ListState, MapState, ValueState};
use crate::api::stream::Stream;
use crate::encoding::{Data, decode_element};
use crate::task::queryable::{Json, json, presented};
use serde::Serialize;

#[derive(Serialize)]
struct Elements<E> {
    length: u64,
    elements: Vec<E>,
}

/// A [`ValueState`], a [`ListState`] or a [`MapState`].
pub trait Collection {
    #[doc(hidden)]
    fn show_in<T: Data, K: Data>(self, stream: &Stream<T, K>, stage: &str);
}

impl<C> Declared<C> {
    pub(crate) fn add_to_plan<T, K>(self, stream: &Stream<T, K>, stage: &str)
    where
        C: Layout,
    {
        let succession = &mut stream.graph.borrow_mut().succession;
        C::shapes(self.name, &succession.samples)
            .into_iter()
            .for_each(|(what, shape)| succession.note_shape(stage, &what, shape));
    }
}

impl<V: Data> Collection for ValueState<V> {
    fn show_in<T: Data, K: Data>(self, stream: &Stream<T, K>, stage: &str) {
        self.add_to_plan(stream, stage);
        self.allow_in(stream.graph.borrow_mut().editor(stage));
        stream.show_state(stage, move |it| {
            let name = chain_name(it.slot, it.key, &[b"value ", self.name.as_bytes()]);
            let (_, values) = it.chain(&name, 1, |_, value| decode_element::<V>(value))?;
            it.add_to("values", self.name, &values.first());
            Ok(())
        });
    }
}

impl<V: Data> Collection for ListState<V> {
    fn show_in<T: Data, K: Data>(self, stream: &Stream<T, K>, stage: &str) {
        self.add_to_plan(stream, stage);
        self.allow_in(stream.graph.borrow_mut().editor(stage));
        stream.show_state(stage, move |it| {
            let name = chain_name(it.slot, it.key, &[b"list ", self.name.as_bytes()]);
            let presenters = it.presenters;
            let (length, elements) =
                it.chain(&name, it.limit, |_, value| Ok(presented(&decode_element::<V>(value)?, presenters)))?;
            it.add_to("lists", self.name, &Elements { length, elements });
            Ok(())
        });
    }
}

impl<J: Data, V: Data> Collection for MapState<J, V> {
    fn show_in<T: Data, K: Data>(self, stream: &Stream<T, K>, stage: &str) {
        self.add_to_plan(stream, stage);
        self.allow_in(stream.graph.borrow_mut().editor(stage));
        stream.show_state(stage, move |it| {
            let name = chain_name(it.slot, it.key, &[b"map ", self.name.as_bytes()]);
            let entry = |key: &[u8], value: &[u8]| Ok(json(&(decode_element::<J>(key)?, decode_element::<V>(value)?)));
            let (length, elements): (_, Vec<Json>) = it.chain(&name, it.limit, entry)?;
            it.add_to("maps", self.name, &Elements { length, elements });
            Ok(())
        });
    }
}

impl<T: Data, K: Data> Stream<T, K> {
    /// Has `tarn state` show and set a collection of the stage that makes this stream. A stage's own value, its windows and
    /// the records that it holds back are shown without this.
    ///
    /// It also puts the collection's type in the plan, so that an upgrade which changes that is refused at once. Otherwise
    /// the job fails when it first opens the collection.
    ///
    /// ```
    /// # use tarn::{Job, collections::ListState, format::Json};
    /// const AMOUNTS: ListState<u64> = ListState::new("amounts");
    ///
    /// let job = Job::new("payments");
    /// job.source("read", "in", Json)
    ///     .key_by(|(card, _): &(String, u64)| card.clone())
    ///     .process("remember", |(_, amount), _: &mut (), cx| {
    ///         cx.list(AMOUNTS).push(&amount);
    ///         Some(amount)
    ///     })
    ///     .queryable(AMOUNTS)
    ///     .sink("out", Json);
    /// # job.build()?;
    /// # Ok::<(), tarn::Error>(())
    /// ```
    pub fn queryable(self, collection: impl Collection) -> Self {
        let feeds = self.flow.feeds();
        let stage = &feeds[0].stage;
        if feeds.len() == 1 && feeds[0].route.may_stay() && self.graph.borrow().views.contains_key(stage) {
            collection.show_in(&self, stage);
        } else {
            let mistake =
                format!("queryable is called after \"{stage}\", so move it to just after a stage that has state");
            self.graph.borrow_mut().mistakes.push(mistake);
        }
        self
    }
}
