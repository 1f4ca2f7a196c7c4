//! A job of one task whose stages never run, since the test changes the rows itself.

use futures::future::BoxFuture;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tarn_connectors::{LetterWriter, StartingOffsets, TokenProvider};
use tarn_plan::edit::{EditError, EditRequest, Prepared};
use tarn_plan::models::Model;
use tarn_plan::outline::Outline;
use tarn_plan::program::{BroadcastCache, Failure, Plan, Program, Stages, TaskSetting};
use tarn_plan::query::{GivenKey, LocateError, Located, Query, RowReader, Shown};
use tarn_plan::task_meta::SourceMeta;
use tarn_protocol::VertexId;

pub struct OneTask;

/// For the methods that only stages, sources and operators' commands call.
macro_rules! never_called {
    ($(fn $name:ident($($argument:ty),*) -> $answer:ty;)*) => {
        $(fn $name(&self, $(_: $argument),*) -> $answer { unreachable!(stringify!($name)) })*
    };
}

impl Program for OneTask {
    fn plan(&self, _: u32) -> Plan {
        let vertex =
            serde_json::json!({"stages": ["rows"], "shape": {"parallelism": 1, "upstreams": [], "sink": false}});
        serde_json::from_value(serde_json::json!({"name": "seeded", "vertices": [vertex], "outputs": []})).unwrap()
    }

    fn sieves(&self) -> fn(&[u8]) -> Option<tarn_state::Sieve> {
        |_| None
    }

    fn own_code(&self) -> Option<u32> {
        None
    }

    fn has_dead_letters(&self) -> bool {
        false
    }

    fn letter_writer(&self, _: VertexId) -> Option<LetterWriter> {
        None
    }

    fn models(&self) -> &[Arc<Model>] {
        &[]
    }

    fn broadcast_cache(&self, _: VertexId) -> Option<Box<dyn BroadcastCache>> {
        None
    }

    never_called! {
        fn keep_freed_memory(Option<std::time::Duration>) -> ();
        fn heirs(&Plan) -> Result<BTreeSet<String>, String>;
        fn heirs_of_rows(&Plan) -> Result<BTreeSet<String>, String>;
        fn rename(&mut Plan) -> tarn_plan::program::Renames;
        fn sources_in(&Plan) -> Vec<tarn_protocol::TaskId>;
        fn vet_past(&Plan, &[SourceMeta]) -> Result<(), String>;
        fn opens_gaps(&Plan) -> bool;
        fn gaps_after(&Plan, &tarn_plan::program::Renames, &[SourceMeta]) -> Result<Vec<u8>, String>;
        fn own_stages(&str) -> Vec<String>;
        fn find_reload_obstacle(&str, &[u8]) -> Result<Option<&'static str>, String>;
        fn names_starting_offsets(&str) -> bool;
        fn table_sources() -> BTreeMap<String, Vec<String>>;
        fn describe_state() -> serde_json::Value;
        fn vet_schemas(TaskSetting) -> BoxFuture<'static, Result<(), String>>;
        fn has_watermarks(VertexId) -> bool;
        fn is_timed_source(VertexId) -> bool;
        fn reads_changelog(VertexId) -> bool;
        fn starting_offsets(&str) -> StartingOffsets;
        fn loaded_from(&str) -> BTreeSet<String>;
        fn timed_output() -> Option<&str>;
        fn endpoints() -> Vec<tarn_plan::endpoint::Served>;
        fn kafka_token_provider() -> Option<TokenProvider>;
        fn reword(&mut String) -> ();
        fn outline(VertexId) -> Outline;
        fn locate(&str, GivenKey<'_>) -> Result<Located, LocateError>;
        fn spell_key(VertexId, &[u8]) -> Option<String>;
        fn show(&Query, &[u8], &mut dyn RowReader) -> Result<Shown, Failure>;
        fn prepare_edit(&EditRequest) -> Result<Vec<Prepared>, EditError>;
        fn warm_up() -> ();
        fn instantiate(TaskSetting) -> Box<dyn Stages>;
        fn serve_backfill() -> anyhow::Result<()>;
    }
}
