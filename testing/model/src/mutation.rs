//! Unsafe variants of the protocol. Each alters a machine's inputs or outputs in the model's drivers.

/// A change to the protocol that some property must catch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Mutation {
    /// Every write quorum has W - 1 members.
    SmallerWriteQuorum,
    /// Every read quorum has R - 1 members.
    SmallerReadQuorum,
    /// A write is acknowledged after W - 1 commits.
    EarlyAcknowledgement,
    /// A reader returns the highest root without writing it back.
    NoWriteBack,
    /// Ballots have no writer id, so two writers can use the same one.
    EqualBallots,
    /// After a timeout, a writer proposes another write under the same ballot and version.
    SecondProposalInBallot,
    /// Accepting a proposal does not raise `promised`.
    AcceptWithoutPromise,
    /// A share accepts a proposal whose parent it has not applied.
    AcceptWithoutParent,
    /// A takeover picks the proposal with the lowest ballot.
    TakeoverPicksLowestBallot,
    /// A takeover discards a proposal that R - 1 shares do not hold.
    TakeoverDiscardsEarly,
    /// A takeover discards a proposal when fewer than k of the first W reports hold it.
    TakeoverDiscardsMissingBlocks,
    /// A holder that does not answer the fetch counts as a non-holder.
    SilentHolderDenies,
    /// A holder that has since applied the proposal counts as a non-holder.
    AppliedHolderDenies,
    /// A holder that has since lost its disk counts as a non-holder.
    WipedHolderDenies,
    /// A holder that has since been rolled back counts as a non-holder.
    UnsyncedHolderDenies,
    /// A holder that lacks the tree of the proposal's parent counts as a non-holder.
    ParentDenialCounts,
    /// A denial by the next epoch's holder of a share index counts against the previous holder.
    SuccessorDenies,
    /// A preempted writer reports a conflict.
    ConflictOnPreemption,
    /// A writer reports a refusal after its proposal was sent.
    RefusalAfterProposal,
    /// A writer reports a conflict if a share refuses its proposal with a later root.
    ConflictOnLaterRoot,
    /// A writer reports a refusal if a deletion has dropped the root of its proposal's version.
    RefusalBelowDeletion,
    /// A wiped share copies the highest ballot and root of all peers, and votes in the same epoch.
    WipedShareVotes,
    /// A move's target counts its own report in the handover.
    TargetCountsItself,
    /// A handover counts the report of another target.
    TargetCountsOtherTarget,
    /// A handover counts a member that has no vote to report toward R.
    AbstainerCountsAsVoter,
    /// A handover waits for only R installations.
    HandoverAtReadQuorum,
    /// A handover does not adopt the accepted proposal.
    HandoverSkipsProposal,
    /// A handover does not adopt the highest ballot.
    HandoverSkipsBallot,
    /// A handover counts members that have not installed the new placement.
    HandoverBeforeInstallation,
    /// A member of both placements votes in the new one without a handover.
    ContinuingMemberSkipsHandover,
    /// A writer adds replies from the new epoch to those from the old one.
    QuorumMixesEpochs,
    /// A writer other than the creator skips the promise.
    SecondWriterSkipsPromise,
    /// A manager proposes its own placement although the register holds another.
    ManagerIgnoresRegister,
    /// A former member frees its data once its successors have its applied version, although it
    /// holds the blocks of a later one.
    ReleaseAtAppliedVersion,
    /// Catch-up fetches only from the members of the installed placement.
    CatchUpIgnoresFormerMembers,
    /// A writer and the shares continue after a deletion.
    WriteAfterDeletion,
    /// A restarted share votes after any R answers.
    RestartedPeerCountsAsSynced,
    /// A peer with an equal digest counts as synced, whatever its state.
    EqualDigestCountsAsSynced,
    /// A witnessed share votes after R - 1 witnessed peers, instead of W - 1.
    WitnessedPeerCountsAsSynced,
    /// A restarted share counts as witnessed although no witness has answered.
    RestartedShareCountsAsWitnessed,
    /// A witnessed peer counts only as restarted, so W of them wait while three racks are silent.
    WitnessedPeerCountsAsRestarted,
    /// A share whose server has detected a rollback counts like one that has only restarted.
    RolledBackShareCounts,
    /// A sync does not adopt the highest ballot.
    SyncSkipsBallot,
    /// A sync ignores the peers' accepted proposals.
    SyncSkipsProposal,
    /// A sync does not adopt the peers' votes on the placement register.
    SyncSkipsRegister,
    /// A sync does not install a peer's later placement.
    SyncSkipsPlacement,
    /// A handover trusts members that have not synced since they restarted.
    HandoverSkipsSyncRule,
    /// A share that was rolled back to before its handover votes after repeating only that.
    HandoverCountsAsSync,
    /// F - 1 acceptances decide a fast proposal.
    SmallerFastQuorum,
    /// R - 1 answers exclude a fast proposal for a reader.
    SmallerFastReadQuorum,
    /// A writer adds the acceptances of one body under an earlier ballot to those under its current
    /// one.
    AcceptancesAcrossBallots,
    /// A share that has adopted a proposal answers as if it had accepted it.
    AdoptionCountsAsAcceptance,
    /// A share promises a recovery ballot although it holds a proposal above the ballot's origin.
    RecoveryIgnoresOrigin,
    /// A reader returns a certified root without writing it back.
    NoCertifiedWriteBack,
    /// A reader ignores proposals, and returns the highest root.
    ReaderIgnoresProposals,
    /// A read of a range ignores a proposal that leaves the range's first segment unchanged.
    ReadChecksOnlyFirstSegment,
    /// A read of a range ignores a proposal that changes the file's size outside it.
    ReadIgnoresSizeChange,
    /// A holder that refuses an audit, or does not answer it, counts as a false holder.
    RefusalProvesLie,
    /// A holder that serves invalid blocks still counts as a holder for readers and recoveries.
    InvalidBlocksProveNothing,
    /// A certified root of an earlier epoch is used without corroboration.
    NoCorroboration,
    /// Over f holders of its body corroborate such a root.
    FewBodiesCorroborate,
    /// A recovery ballot of an earlier epoch excludes a rival although over f voters lack its body.
    ObsoleteBallotExcludes,
    /// A client's reads also ignore a proposal with which its writer repeats another's body.
    OwnReadsIgnoreRepeatedBody,
    /// A takeover decides a fast body at W acceptances, as if its ballot chose the rules.
    BallotChoosesRules,
    /// W acceptances decide a classic body without confirmations.
    ClassicBodySkipsConfirmation,
    /// A writer retracts a confirmation, and still signs the root.
    EveryConfirmationIsRetracted,
    /// A root that is not synced counts toward its write-back.
    UnsyncedRootCounts,
    /// A sync does not adopt confirmations.
    SyncSkipsConfirmation,
    /// After an unclean stop, a share does not wait for silent members.
    NoMemberWait,
    /// A joining share that has seen fewer than W installations counts toward a full write-back.
    ReadOnlyShareCommits,
    /// A reader returns a root that only R shares have.
    WriteBackAtReadQuorum,
    /// One share's unsigned record proves a root final.
    ObservationCountsAsSigned,
    /// A share counts a peer without a root among the W holders that make its own final.
    NonHolderCountsTowardFinality,
    /// The reports of R - 1 previous members suffice for read access, and for exclusion in a handover.
    SmallerHandoverReadQuorum,
    /// A full share votes with the hashes in a recovery before k + f shares have the blocks.
    HashVoteWithoutBlockQuorum,
    /// A share that cannot fetch a proposal takes any staging for its blocks.
    StagingIsNotCompared,
    /// A share that holds only the hashes of a proposal does not report it.
    HashHolderReportsNothing,
    /// A writer acknowledges a root without waiting until W shares store its blocks.
    AcknowledgementBeforeStorage,
    /// A share frees the replaced records of a version that fewer than W shares store.
    ParentIsNotRetained,
    /// A full share refuses every proposal whose blocks it lacks.
    NoHashVotes,
    /// An audit takes W acceptances of a fast proposal for its decision.
    AuditNeedsOnlyAcceptances,
    /// A deletion or truncation that retains its parent needs only that parent's root.
    RetentionWithoutParent,
    /// A catch-up frees the applied version although the new root lists it.
    CatchUpDropsAppliedVersion,
    /// A catch-up frees the accepted proposal although the new root lists its version.
    CatchUpDropsAcceptedVersion,
    /// A former member frees its data once its successors have the latest version.
    ReleaseIgnoresRetainedVersions,
    /// A former member frees its data once the file is deleted.
    ReleaseAtDeletion,
    /// A former member takes a version that over f members lack for unrecoverable.
    MissingVersionIsUnrecoverable,
    /// A share frees a retained version by its own clock alone.
    ExpiryByOwnClock,
    /// A share frees a retained version by the clocks of over f peers, against its own.
    ExpiryByPeerClocks,
    /// A share accepts a new body that its newest snapshot would show.
    ShareAcceptsStaleBody,
    /// A share refuses such a body even if a takeover must repeat it.
    ShareRefusesRepeatedStaleBody,
    /// A share accepts such a body in a recovery although at most f members hold it.
    StaleRecoveryNeedsNoHolder,
    /// A writer that finds its version free proposes its earlier body as a repeated one.
    RetryKeepsStamp,
    /// A writer raises the stamp without retaining the parent.
    StampRetainsNothing,
    /// The creation of a snapshot returns before any server has the catalog.
    CreationSkipsServers,
    /// It returns without waiting for the writers' next rounds.
    CreationSkipsWait,
    /// A sync or a handover does not learn the peers' catalog.
    RepairSkipsCatalog,
    /// A share answers a snapshot read without storing the catalog.
    SnapshotReadSkipsCatalog,
    /// A snapshot read returns although its silent members could complete a stale proposal.
    SnapshotReadIgnoresSilentMembers,
    /// A snapshot read returns after its first round although liars could have a stale proposal repeated.
    SnapshotReadSetsNoFence,
    /// A catalog below the upper stamp of an entry frees it.
    OldCatalogFrees,
    /// One deleted snapshot in the range of an entry frees it.
    AnyDeletionFrees,
}
