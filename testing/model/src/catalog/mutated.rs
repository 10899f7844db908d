//! For each mutation, a small scenario in which it can break a property.

use super::*;
use crate::{Availability, Mutation, Rollbacks};

fn add_race(grid: Scenario) -> Scenario {
    Scenario { writers: vec![(2, 4), (2, 4), (1, 4)], ..grid }
}

fn add_racing_managers(grid: Scenario) -> Scenario {
    let moves = vec![build_move(1, &[0]), build_move(1, &[1])];
    Scenario { moves, manager_ballot_count: 3, ..grid }
}

fn add_rollbacks(rollback_count: u8, grid: Scenario) -> Scenario {
    Scenario { rollback_count, has_snapshots: true, ..grid }
}

/// 3-of-9 has W = 6, and is the smallest placement with a liar in which W shares remain without three
/// racks and 2W - N exceeds f + 1.
fn add_old_disks_to_nine_racks(rollback_count: u8, rollbacks: Rollbacks) -> Scenario {
    Scenario { liars: Vec::new(), rollback_count, rollbacks, ..add_creator(1, build_grid(3, 9, 1)) }
}

/// Returns a scenario that is safe without `mutation`, and unsafe with it.
pub fn build_mutated_scenario(mutation: Mutation) -> Scenario {
    use Mutation::*;
    let (majority, fast) = (build_majority_grid(), build_fast_grid());
    let scenario = match mutation {
        SmallerWriteQuorum
        | SmallerReadQuorum
        | EarlyAcknowledgement
        | EqualBallots
        | AcceptWithoutPromise
        | AcceptWithoutParent
        | TakeoverPicksLowestBallot
        | TakeoverDiscardsEarly
        | SilentHolderDenies
        | ConflictOnPreemption
        | RefusalAfterProposal => add_race(majority),
        SecondProposalInBallot | AppliedHolderDenies => {
            Scenario { writers: vec![(8, 4); 2], ..add_fast_bodies(majority) }
        }
        NoWriteBack => Scenario { read_count: 8, ..add_creator(2, majority) },
        WriteBackAtReadQuorum | ObservationCountsAsSigned | NonHolderCountsTowardFinality => {
            Scenario { read_count: 8, ..add_creator(2, build_grid(2, 5, 1)) }
        }
        EveryConfirmationIsRetracted => {
            Scenario { read_count: 8, ..add_creator(2, add_fast_bodies(build_grid(2, 5, 1))) }
        }
        TakeoverDiscardsMissingBlocks | ClassicBodySkipsConfirmation => {
            add_creator_and_rival(Scenario { bodies: Bodies::Classic, ..fast })
        }
        WipedShareVotes | WipedHolderDenies => {
            Scenario { wipe_count: 1, ..add_creator_and_rival(add_fast_bodies(majority)) }
        }
        SecondWriterSkipsPromise => add_creator_and_rival(majority),
        ConflictOnLaterRoot | RefusalBelowDeletion | WriteAfterDeletion => {
            Scenario { has_deletion: true, ..add_race(majority) }
        }

        ManagerIgnoresRegister => add_racing_managers(majority),
        // The target shares a rack, so W rises from 3 to 4 and R falls from 3 to 2.
        ContinuingMemberSkipsHandover => Scenario {
            moves: vec![Move { targets: vec![(0, 1)], ..build_move(1, &[]) }],
            ..add_creator(1, build_grid(1, 5, 0))
        },
        ReadOnlyShareCommits => Scenario {
            read_count: 40,
            ..add_move(&[0, 1, 2], add_creator(12, build_grid(1, 4, 0)))
        },
        HandoverAtReadQuorum | SmallerHandoverReadQuorum => {
            add_move(&[0, 1], add_creator(6, build_grid(1, 4, 0)))
        }
        ReleaseAtAppliedVersion | AbstainerCountsAsVoter => Scenario {
            has_release: true,
            ..add_move(&[0, 1], add_creator(1, add_fast_bodies(majority)))
        },
        TargetCountsItself
        | TargetCountsOtherTarget
        | HandoverBeforeInstallation
        | CatchUpIgnoresFormerMembers
        | QuorumMixesEpochs => add_move(&[0, 1], add_creator(6, add_fast_bodies(majority))),
        HandoverSkipsProposal | HandoverSkipsBallot | SuccessorDenies => {
            add_move(&[0, 1], add_creator_and_rival(add_fast_bodies(majority)))
        }

        // 2W - N - 1 old disks are witnessed. With those that missed the write, they number R + 1.
        WitnessedPeerCountsAsSynced => Scenario {
            liars: Vec::new(),
            rollback_count: 3,
            rollbacks: Rollbacks::Witnessed,
            ..add_creator(1, build_grid(4, 10, 1))
        },
        RestartedPeerCountsAsSynced | RestartedShareCountsAsWitnessed => {
            add_old_disks_to_nine_racks(3, Rollbacks::Undetected)
        }
        // Two old disks and the share that missed the second write have equal digests.
        EqualDigestCountsAsSynced => add_rollbacks(
            2,
            add_creator(2, Scenario { quorums: Some((3, 2)), ..build_grid(1, 4, 0) }),
        ),
        WitnessedPeerCountsAsRestarted => random::build_restart_scenario(0),
        RolledBackShareCounts => add_rollbacks(2, add_creator(1, build_grid(2, 5, 1))),
        UnsyncedHolderDenies => {
            Scenario { rollback_count: 2, ..add_creator(1, add_fast_bodies(build_grid(1, 5, 0))) }
        }
        ParentDenialCounts => Scenario {
            writers: vec![(2, 4), (1, 4)],
            has_creator: true,
            has_deletion: true,
            truncates_instead: true,
            ..add_fast_bodies(majority)
        },
        SyncSkipsBallot | SyncSkipsProposal => {
            add_rollbacks(1, add_creator_and_rival(add_fast_bodies(majority)))
        }
        NoMemberWait => random::build_volatile_cache_scenario(0),
        SyncSkipsRegister => add_rollbacks(1, add_racing_managers(majority)),
        SyncSkipsPlacement | HandoverSkipsSyncRule | HandoverCountsAsSync => {
            add_rollbacks(2, add_move(&[0, 1], add_creator(3, majority)))
        }

        SmallerFastQuorum | SmallerFastReadQuorum | ReaderIgnoresProposals => {
            add_creator(2, add_fast_bodies(build_grid(3, 10, 2)))
        }
        ReadChecksOnlyFirstSegment | ReadIgnoresSizeChange => add_creator(4, fast),
        RefusalProvesLie => Scenario { read_count: 8, ..add_creator(4, fast) },
        InvalidBlocksProveNothing => random::build_false_holder_scenario(0),
        NoCorroboration | FewBodiesCorroborate => add_forged_certificates(1, build_grid(1, 6, 1)),
        ObsoleteBallotExcludes => add_forged_certificates(0, fast),
        AcceptancesAcrossBallots | BallotChoosesRules => add_race(fast),
        AdoptionCountsAsAcceptance => {
            add_move(&[0, 1], add_creator_and_rival(add_fast_bodies(majority)))
        }
        RecoveryIgnoresOrigin => {
            Scenario { forged_recovery_count: 4, ..add_creator_and_rival(fast) }
        }
        NoCertifiedWriteBack | StagingIsNotCompared => {
            Scenario { forged_recovery_count: 4, read_count: 20, ..add_creator_and_rival(fast) }
        }
        OwnReadsIgnoreRepeatedBody => Scenario { own_read_count: 1, ..add_creator_and_rival(fast) },
        HashVoteWithoutBlockQuorum
        | AcknowledgementBeforeStorage
        | ParentIsNotRetained
        | NoHashVotes => Scenario {
            writers: vec![(2, 4)],
            has_creator: true,
            recovery_count: 3,
            read_count: 4,
            liars: Vec::new(),
            expected_availability: Some(Availability::Deletable),
            ..add_full_disks(4, 2, add_fast_bodies(build_grid(3, 10, 2)))
        },
        AuditNeedsOnlyAcceptances => Scenario { has_audits: true, ..add_race(fast) },
        HashHolderReportsNothing => add_full_disks(4, 1, add_race(build_grid(3, 10, 2))),
        UnsyncedRootCounts => {
            Scenario { read_count: 8, power_loss_count: 3, ..add_creator(2, majority) }
        }
        SyncSkipsConfirmation => {
            add_rollbacks(1, add_creator(1, add_fast_bodies(build_grid(2, 8, 1))))
        }

        RetentionWithoutParent => Scenario {
            writers: vec![(1, 4), (1, 4)],
            has_deletion: true,
            ..add_retention(add_full_disks(2, 1, add_fast_bodies(majority)))
        },
        CatchUpDropsAppliedVersion => Scenario {
            recovery_count: 3,
            read_count: 4,
            has_deletion: true,
            ..add_retention(add_full_disks(2, 2, add_creator(2, add_fast_bodies(majority))))
        },
        CatchUpDropsAcceptedVersion => Scenario {
            recovery_count: 3,
            read_count: 4,
            ..add_retention(add_full_disks(1, 1, add_creator(2, add_fast_bodies(majority))))
        },
        ReleaseIgnoresRetainedVersions | MissingVersionIsUnrecoverable | ReleaseAtDeletion => {
            Scenario {
                has_release: true,
                has_deletion: mutation == ReleaseAtDeletion,
                ..add_retention(add_move(&[0, 1], add_creator(2, add_fast_bodies(majority))))
            }
        }
        ExpiryByOwnClock | ExpiryByPeerClocks => {
            Scenario { expired_clock_servers: vec![0], ..add_retention(add_creator(2, fast)) }
        }

        ShareAcceptsStaleBody
        | StampRetainsNothing
        | CreationSkipsServers
        | CreationSkipsWait
        | SnapshotReadSkipsCatalog
        | RetryKeepsStamp
        | OldCatalogFrees => {
            add_catalogs(1, Scenario { writers: vec![(4, 4)], ..add_fast_bodies(majority) })
        }
        SnapshotReadIgnoresSilentMembers => add_catalogs(
            1,
            Scenario { liars: Vec::new(), recovery_count: 2, ..add_creator(3, fast) },
        ),
        SnapshotReadSetsNoFence => Scenario {
            power_loss_count: 8,
            recovery_count: 3,
            ..add_catalogs(1, add_creator(2, add_fast_bodies(build_grid(1, 7, 1))))
        },
        AnyDeletionFrees => add_catalogs(3, Scenario { writers: vec![(4, 4)], ..majority }),
        ShareRefusesRepeatedStaleBody => add_catalogs(1, add_creator(2, add_fast_bodies(majority))),
        StaleRecoveryNeedsNoHolder => Scenario {
            forged_recovery_count: 4,
            staged_servers: vec![0, 1, 2],
            ..add_catalogs(1, add_creator(2, fast))
        },
        RepairSkipsCatalog => {
            add_catalogs(1, add_move(&[0, 1], add_creator(6, add_fast_bodies(majority))))
        }
    };
    Scenario { mutation: Some(mutation), ..scenario }
}
