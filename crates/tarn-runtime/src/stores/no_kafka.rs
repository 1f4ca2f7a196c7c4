//! What stands for `kafka.rs` in a binary without the feature `kafka`.

use super::{Stores, missing_feature};
use crate::settings::Settings;
use anyhow::Result;
use std::collections::BTreeMap;
use std::sync::Arc;
use tarn_connectors::{Exchange, JobIdentity, LetterWriter, MainSink, TokenProvider};
use tarn_protocol::{Epoch, TaskId};

pub(super) fn stores(
    _: &Settings,
    _: &str,
    _: JobIdentity,
    _: Epoch,
    _: BTreeMap<TaskId, LetterWriter>,
    _: Option<MainSink>,
    _: Option<TokenProvider>,
) -> Result<Stores> {
    Err(missing_feature("kafka"))
}

pub(super) fn exchange(_: &Settings, _: &str, _: JobIdentity, _: Option<TokenProvider>) -> Result<Arc<dyn Exchange>> {
    Err(missing_feature("kafka"))
}

pub(super) fn is_transactional(_: &Settings, _: &str, _: Option<TokenProvider>) -> Result<bool> {
    Err(missing_feature("kafka"))
}
