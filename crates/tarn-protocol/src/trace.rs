//! Moments worth knowing about. A real worker times recoveries by them, and the simulator counts them to show that it
//! reaches the rare paths.

/// Something that has just happened on a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::VariantArray)]
pub enum TraceEvent {
    /// A standby became a primary.
    Promoted,
    /// A primary became a standby, by a trade.
    Demoted,
    /// A part of a checkpoint was uploaded after its primary had been replaced.
    UploadedByFormer,
    /// A primary that was appointed after a checkpoint's cut has seen to it that its part is stored, with its reserve in hand.
    UploadedByHeir,
    /// A new primary has settled the log that it inherits, and starts to replay it.
    Settled,
    /// A new primary has replayed its log and passed rule 8's check.
    WentLive,
    /// Rule 8's check failed.
    CheckFailed,
    /// A consumer that was restored again could not get as far as its predecessor, or a producer may differ from its own.
    /// So the whole job must roll back.
    RestoreAbandoned,
    /// A sink's first transaction was committed.
    FirstCommit,
    /// A consumer's carried steps made an inherited log longer.
    ExtendedByCarried,
    /// A fellow standby's steps made an inherited log longer.
    ExtendedByFellow,
    /// A log stopped where its incarnation fell.
    StoppedAtZombieStep,
    /// A log that was inherited held an earlier seal.
    InheritedSeal,
    /// A rollback found steps to replay in the ledger.
    ReplaysLedger,
    /// A rollback found steps in the ledger that a newer incarnation's overrule.
    OverruledInLedger,
    /// A consumer that was itself recovering put off its answer.
    AnswerHeldBack,
    /// A consumer answered with what its log needs, which was more than it had received.
    LogNeedsMore,
    /// A consumer was replaced before it answered.
    AskedAgain,
    /// Frames left with decisions on board.
    Carried,
    /// Frames went to a task of the same worker before their decisions were safe.
    LeftEarly,
    /// A standby turned away steps that had come ahead of their producer's.
    StepsOutOfOrder,
    /// A receiver saw a gap, and the sender went back.
    Resent,
    /// Frames for a consumer's replay were asked of the archive.
    ReadArchive,
    /// A message was passed on for two other workers.
    Relayed,
    /// Frames may have been lost with a relay, so their channel was probed at once.
    Rerouted,
    /// A message from an epoch that the worker has not read was held.
    HeldForEpoch,
    /// A message from or to a replaced role was refused.
    Fenced,
    /// A sink's transaction failed or was fenced, so it starts over.
    SinkReopened,
    /// A cut was dropped because the epoch changed.
    CutAbandoned,
    /// A consumer's count at a cut has spared the standbys some frames.
    TailShortened,
    /// A new primary's seal is safe, and the control store has named it since. From here on, finality is local.
    SealEstablished,
    /// A rollback ended a log at a step whose frames no producer's log makes.
    DroppedOrphans,
    /// A rollback left out an incarnation that a later seal had passed over.
    VoidedIncarnation,
}
