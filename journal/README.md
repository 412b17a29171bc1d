# Journal

Each entry records one problem, the options with their numbers, and what failed. An entry describes the code of its own time; the [manual](../README.md) describes the present one.

## Decisions

### Goodput and speed

- [The baseline](baseline.md)
- [Goodput: where the time goes](goodput.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [The servers' kernel time](kernel-time-on-small-servers.md)
- [Carrying 1.2 billion parameters](real-size.md)
- [The overhead of a round](round-overhead.md)
- [The control path of a round](round-control-path.md)
- [The control path of thousands of hosts](large-fleets.md)
- [Six thousand hosts without a collapse](fleet-overload.md)
- [The leader's stalls with 6,000 hosts](leader-stalls.md)
- [What the fixes of 0.3.0 cost together](cost-of-fixes.md)
- [What grew in a long run](endurance.md)
- [Faults on separate machines](separate-machines.md)
- [Sizing the servers](sizing-the-servers.md)
- [Where an aggregator's CPU time goes](aggregator-cpu-time.md)
- [The cost of a poll and a pass](cost-of-a-request.md)
- [The fixed cost of a replica](fixed-cost-of-a-replica.md)
- [Gateways for aggregators](aggregator-gateways.md)
- [The timeline of a round](timeline-of-a-round.md)
- [Where replicas spend their time with a large fleet](large-fleet-profile.md)
- [Batches of large uploads](batches-of-large-uploads.md)
- [A sum's digest before the seal](digest-before-the-seal.md)
- [The step in one pass](fused-step.md)
- [The order of a process's hashes](order-of-hashes.md)
- [From the seal to the commit, and the CPU time of a round](server-cpu-at-full-size.md)
- [Summing rounds again: the tail, and the work](resumming-at-full-size.md)
- [The full size after the work on rollbacks and commits](full-size-after-the-rollback-work.md)
- [Two hundred convictions in one round](conviction-bursts.md)
- [A recomputed round at the pace of a new one](recomputation-at-scale.md)
- [Convictions among 20,000 hosts on separate machines](twenty-thousand-hosts.md)
- [The pace of 20,000 hosts in rounds of 5 s](pace-of-twenty-thousand-hosts.md)
- [First audits before repeats](first-audits-before-repeats.md)
- [Goodput with every pass repeated](goodput-with-every-pass-repeated.md)
- [Bursts of faulty keys with slow referees](referee-bursts.md)
- [A game needed another execution by each party](games-from-signed-traces.md)
- [Why two late fakes on slow links cost over 5%](late-fakes-on-slow-links.md)

### The ledger

- [The shape of the ledger](ledger-transition.md)
- [The table of contributions, and its compiled rules](contribution-table.md)
- [The stall of a conviction, and the frozen transition](conviction-stall.md)
- [Named rules, and records that can gain a field](named-rules.md)
- [Changing the rules of a running ledger](ledger-revisions.md)
- [Format versions and the independent verifier](format-versions.md)
- [The ledger assigns participant indexes](indexes-at-enrollment.md)
- [How the leader drives rounds](leader-planning.md)
- [Rounds with far fewer contributions than usual](thin-rounds.md)
- [Changing the local steps of a running run](amended-training.md)
- [Two work levels](work-levels.md)
- [Adding a dataset to a running run](added-data.md)

### Audits, disputes and rollbacks

- [The audit policy](audit-policy.md)
- [Assigning audits to slow auditors](audit-assignment.md)
- [Auditing every contribution, from its acceptance](audits-at-acceptance.md)
- [Which coverage rule is the default](coverage-rule.md)
- [When a pass stands](standing-passes.md)
- [Auditing a convicted key's final work](final-audits.md)
- [A crowd that left stopped the run](departing-crowds.md)
- [Where audits and disputes fall short of the requirements](limits-of-audits.md)
- [Probation: a false header costs the work, not the volunteer](probation.md)
- [What a pardon covers](pardons.md)
- [Hints, and leaving a stale slot](hints.md)
- [Many faults at once: the referee's queue](presumed-fakes.md)
- [The dispute game](dispute-game.md)
- [Known bugs of fraud-proof systems, and our own](known-dispute-bugs.md)
- [Trace model](trace-model.md)
- [Proving one tile](tile-proofs.md)
- [Re-executing beside the game, and telling mistakes from fraud](referee-confirmation.md)
- [The owner confirms a referee](confirming-a-referee.md)
- [Who recomputes, and when](rollback-strategies.md)
- [Recomputing only what a fake influenced](selective-rederivation.md)
- [Re-execution against re-summing](reexecution-against-resumming.md)
- [Coverage of substituted slots](substitute-coverage.md)
- [Scheduling substitutes](substitute-scheduling.md)
- [Defending against a backdoor](backdoor-defences.md)
- [Ranking outliers across screens](screen-scores.md)
- [Verdicts of ancestors and successors](verdicts-of-related-runs.md)
- [Idle capacity against collusion](required-repeats.md)
- [Loading the initial weights for round 1](early-initial-weights.md)
- [Spares against duplicates](spares-against-duplicates.md)
- [A volunteer asks the referee about a mismatch](volunteers-ask-the-referee.md)

### Replicas

- [Our own replicated log](own-replicated-log.md)
- [Adding and removing replicas, with old disks](membership-changes.md)
- [Keeping a replica's memory and restart time flat](replica-history.md)
- [Replacing a slow leader and an empty replica](replica-replacement.md)
- [The owner declares a replica lost](declaring-a-replica-lost.md)
- [Reconnecting after a total outage](outage-recovery.md)
- [Timeouts that follow the distance, and blame that follows the loss](timeouts-and-distance.md)
- [Gateway processes](gateway-processes.md)
- [Waking 10,000 long polls](duty-polling.md)
- [The read path](read-path.md)
- [Knowing whether a node can do its job](node-health.md)
- [Replacing a dead leader sooner](faster-failover.md)
- [The removed nodes of a related run](removed-nodes-of-related-runs.md)

### Aggregators and storage

- [No aggregator vouches for another](aggregator-integrity.md)
- [The aggregator reconciles with the ledger](aggregator-reconciliation.md)
- [What an aggregator keeps, and in which form](aggregator-retention.md)
- [One owner for the state of a stored round](round-catalog.md)
- [The aggregator's upload path](upload-path.md)
- [One pure decision per upload](upload-decisions.md)
- [Several ingest processes per aggregator](ingest-processes.md)
- [The fixed cost of a process and of a stripe](fixed-cost-of-a-stripe.md)
- [The optimizer's step in place](step-in-place.md)
- [One pass over a fully audited round's updates](one-pass-screens.md)
- [Summing rounds again](resumming.md)
- [Adding missed deltas in a few passes](batched-catch-up.md)
- [Slow and replaced aggregators](slow-aggregators.md)
- [Moving a stripe's copy between aggregators](moving-stripe-copies.md)
- [A short disk only delays rounds](disk-reservation.md)
- [When the archive's copy counts](archive-durability.md)
- [Archive compact sums instead of updates](compact-sums.md)
- [The compact sum's code in 64 lanes](vector-sum-code.md)
- [A round that awaited retention was in no bucket](sums-at-finality.md)
- [A short disk deleted a round's only independent copy](second-bucket.md)
- [The archive assumed a nearby bucket](cloud-bucket.md)
- [Deltas and weights come from a public bucket](mirror.md)
- [A budget for an aggregator's memory](memory-budget.md)
- [Who a rollback waits for](rollback-priorities.md)

### Network and clients

- [The HTTP engine](http-engine.md)
- [The transport between nodes](peer-transport.md)
- [The cost of a received and a relayed byte](bulk-records.md)
- [What clients and nodes pin](tls-trust.md)
- [Admitting connections before their TLS handshake](connection-admission.md)
- [Bounding what one client can take](client-limits.md)
- [Priorities on a node's link](link-priorities.md)
- [Turns to upload on full links](upload-admission.md)
- [No second copy of bytes that are still arriving](relays-on-full-links.md)
- [Moving each payload once](slow-links.md)
- [A pure schedule for each call](call-schedule.md)
- [Hedged requests in the participant client](client-hedging.md)
- [How a client obtains the weights of any round](client-weights-cache.md)
- [One resumable engine for every execution](compute-engine.md)
- [A volunteer's memory](volunteer-memory.md)
- [Several GPUs, saved options and the service](several-devices.md)

### Training

- [Speed of the tensor kernels](codec-kernels.md)
- [Vector kernels for the large models' codec](vector-kernels.md)
- [Codecs for large models](large-model-codecs.md)
- [Selecting the entries of an update](update-selection.md)
- [The decoder's fast path](decoder-fast-path.md)
- [Weight decay, the schedule and the default shard count](weight-decay.md)
- [The llama program](llama-program.md)
- [The costs of a Llama contribution outside its steps](llama-fixed-costs.md)
- [A Llama contribution on several cores](llama-on-cpus.md)
- [A Llama step for small GPUs](low-memory-step.md)
- [Signed digests for the self-test](signed-self-test.md)
- [Moments in float32](narrow-moments.md)

### Owners and downstream users

- [Local clusters and the command line](local-cluster-and-command-line.md)
- [Which files `init` trains on](data-files.md)
- [Taking data down](data-takedown.md)
- [What `plan` and `amend` may claim](pace-limits.md)
- [Orders and successor runs](successor-runs.md)
- [A restore continues as a successor](restore-as-successor.md)
- [The archive holds what a restore needs](recovery-from-the-archive.md)
- [What verification may claim](signed-freshness.md)
- [`fetch` fails closed, and follows hand-overs](fetch-fails-closed.md)
- [Watchers and witnesses](witnesses.md)
- [Export and offline replay](offline-replay.md)
- [Parallel replay](parallel-replay.md)
- [The index of an export](export-index.md)
- [Sign-up links, names and what a successor inherits](sign-up.md)
- [What an added dataset left out](unordered-datasets.md)
- [A witness on a copy of its directory](copied-witness-directory.md)

### Tests and reviews

- [The simulator](simulator.md)
- [A history checker that shares nothing with the ledger](history-checker.md)
- [One honest client for volunteers, cheaters and the simulator](participant-injection.md)
- [The load test, and what it found](load-test.md)
- [A load generator that costs less than the servers](lean-clients.md)
- [Tests that hold on every schedule](deterministic-tests.md)
- [Mutation testing of the log and the replica](mutation-testing.md)
- [The independent check](independent-check.md)
- [Reading the whole source for design](design-review.md)
- [Reading the code against its libraries](library-review.md)
- [The time of CI](ci-time.md)

## Bug reports

### Restores, hand-overs and successors

- [The alert missed a restored run's first advisory](advisory-alert-of-a-successor.md)
- [`submit --sign-again` replaced a newer key by an older one](age-of-restored-rotations.md)
- [`fetch` missed an ancestor's withdrawal after one of its machines was reused](ancestor-on-a-reused-machine.md)
- [A hand-over refused the applications that waited with an expired link](applications-of-an-expired-link.md)
- [A restored run drew from published beacon values](beacon-after-a-restore.md)
- [An audit of choice after a restore convicted its honest auditor](chosen-audit-after-restore.md)
- [A closing statement admitted checkpoints that only replaced keys certify](closing-statements-and-replaced-keys.md)
- [What `init --from` and `hand-over` took from a parent](continued-checkpoints.md)
- [A copy from before the upgrade forked a final round](copies-without-a-stamp.md)
- [Five gaps in what a successor inherits](erased-chunks-of-successors.md)
- [A successor did not know which of its data was erased](erased-data-in-successors.md)
- [An exclusion did not reach an existing successor](exclusions-in-successors.md)
- [An added dataset or a repeated `backup` made a run unrestorable](failed-backup-after-added-data.md)
- [`follow_entries` joined two histories](followed-entries-after-restore.md)
- [Volunteers failed to follow a hand-over](following-hand-overs.md)
- [A forked ancestor blocked every download of its successor](forked-ancestors.md)
- [`hand-over` ended the run and then refused](hand-over-checks.md)
- [A hand-over could build on a fake that a repair had found](hand-over-from-a-suspected-fake.md)
- [A volunteer with a full state directory exited at a hand-over](hand-over-on-a-full-disk.md)
- [A restored ledger serves only reads](holding-a-restored-ledger.md)
- [A hand-over ended the unredeemed invites of earlier releases](indexed-invites-after-a-hand-over.md)
- [`hand-over` refused a licence for good, and `init --from` excused a named range](inherited-shared-text.md)
- [`init` signed a successor's draft as an unrelated run](init-on-a-successor-draft.md)
- [A lagging follower stayed on wrongly restored replicas](lagging-follower-on-a-backup.md)
- [A hand-over from an earlier round ignores later challenges](later-challenges-at-a-hand-over.md)
- [Lost and forked ledgers](lost-and-forked-ledgers.md)
- [The documented steps after a majority had followed a backup did not work](majority-on-a-backup.md)
- [With an old copy of its key, a volunteer took its probation for a ban](old-copy-took-probation-for-ban.md)
- [Commands during and after a hand-over missed the other run](orders-around-a-hand-over.md)
- [A paused successor took the volunteers of a restored run](paused-successor.md)
- [After a restore, one banned invite ended every start of `join`](refused-key-ended-other-invites.md)
- [`reinstate` succeeded without effect for a key that had not followed](reinstate-before-following.md)
- [A replica that followed a backup blocked the genuine ledger](replica-that-followed-a-backup.md)
- [A successor lost its parent when all known replicas were replaced](replicas-that-a-successor-missed.md)
- [A restore dropped the successor of its run without a word](restore-after-a-hand-over.md)
- [Volunteers waited for a successor that a restore had undone](restore-before-hand-over.md)
- [`restore` closed a live run, and replaced a closing statement by an older one](restore-closed-a-live-run.md)
- [`restore` disowned final rounds that its sources held](restore-disowned-final-rounds.md)
- [`restore --draft` stopped the original run](restore-draft-held-the-run.md)
- [What a restore leaves open](restore-limits.md)
- [`restore` lost amendments, the optimizer's state, credit and probations](restore-lost-known-state.md)
- [`restore` lost the orders after its newest ledger](restore-lost-later-orders.md)
- [`restore` and `backup` failed although their sources sufficed](restore-refused-sufficient-sources.md)
- [`restore` signed another release of a plug-in](restore-signed-another-release.md)
- [`restore` applied the forged entries of another party's export](restore-trusted-forged-exports.md)
- [An ancestor that had lost its last round passed for an outage](restored-ancestor.md)
- [Restoring a dependency let a cheater escape](restored-dependency-between-trials.md)
- [`invite` repeated an index after a restore](restored-invite-indexes.md)
- [A reader overturned the owner's orders after a restore](restored-order-numbers.md)
- [`amend add-referee` reused an index after a restore](restored-referee-indexes.md)
- [With retention, a restored round kept its updates until a restart](restored-round-not-pruned.md)
- [A second closing statement removed a withdrawal](second-closing-statement.md)
- [`hand-over` and `restore` never met random faults](simulated-successors.md)
- [`fetch` accepted a withdrawn lineage over a slow link](slow-ancestors.md)
- [A snapshot of all machines forked rounds that the archive held](snapshots-of-all-machines.md)
- [A successor's servers differed from the old run's](successor-cluster-settings.md)
- [A successor had no archive if one aggregator was tuned differently](successor-dropped-the-archive.md)
- [`hand-over` put the successor on a proxy](successor-on-a-proxy.md)
- [`hand-over` put the successor on retired machines](successor-on-retired-machines.md)
- [A running volunteer did not follow a successor on its run's own ports](successor-on-the-old-ports.md)
- [A restored run on the lost run's machines opened no round](successor-over-old-directories.md)
- [What a hand-over dropped of its participants](successor-participants.md)
- [A claim waited for ever at a successor that inherits no key](successor-without-keys.md)
- [A restore convicted, stalled or ended running volunteers](volunteers-after-restore.md)

### Removed and excluded data

- [`data add` made the held-out files training data](added-data-repeats.md)
- [A carriage return hid an excluded document](carriage-returns.md)
- [The dataset mirror got passwords and chose what volunteers request](dataset-mirror-client.md)
- [One error of the dataset mirror failed a download, and a silent one starved a host](dataset-mirror-outages.md)
- [The referee and excluded data](dispute-after-exclusion.md)
- [`--document` missed copies, and successors trained on excluded data](document-search.md)
- [A successor trained on an excluded document](excluded-documents.md)
- [Training data replaced an excluded held-out chunk](excluded-held-out-data.md)
- [One replica's short list of exclusions convicted volunteers](exclusions-second-replica.md)
- [One large exclusion blocked every later removal](large-exclusion-blocked-removals.md)
- [A dataset was added after its shards had been deleted](late-order-of-added-data.md)
- [A group without an archive could not rebuild a round that read removed data](lost-group-after-a-removal.md)
- [Many excluded ranges blocked the referee](many-excluded-ranges.md)
- [A slow link got no chunk from the dataset mirror](mirror-on-a-slow-link.md)
- [A successor published a `--bytes` range once the parent had stopped](named-ranges-without-servers.md)
- [`submit` logged a removal with the readers of a lost history](outdated-removal-readers.md)
- [A parallel read hid an outage of the dataset mirror](parallel-mirror-reads.md)
- [A removal during an export ends it with status 1](removal-during-an-export.md)
- [A removal of data discarded the audits of a convicted key's final work](removal-of-pending-audits.md)
- [`data remove` filled the disks for good](removal-on-a-short-disk.md)
- [An aggregator's list of removed chunks outlived its ledger](removal-without-ledger.md)
- [A removal could make a loss in the archive permanent](removed-data-and-archive.md)
- [Removed data stayed in a cache and in a temporary file](removed-data-copies.md)
- [A removed referee's certificate could not be revoked](removed-referee-certificate.md)
- [A start could wait forever for removed data](removed-reference.md)
- [A repeated exclusion used up the run's ranges](repeated-exclusions.md)
- [A removal that a restored ledger had lost could not be repeated](repeating-a-lost-removal.md)
- [`data rounds` omitted the readers of a document's erased part](rounds-of-erased-parts.md)
- [A successor's shards replaced its parent's on the mirror](shared-dataset-mirror.md)
- [A header of a lost history convicted its honest signer](signed-exclusions.md)
- [Hashes of excluded documents on the aggregators](stored-fingerprints.md)
- [A takedown in a new successor missed the inherited datasets](takedown-before-inherited-orders.md)
- [A takedown searched for another field than the run's](takedown-text-field.md)
- [A Llama's fraud proof held the training tokens](tokens-in-fraud-proofs.md)
- [Exclusions that the parent's ledger does not list](unlisted-exclusions.md)

### Plug-ins and installations

- [The allowed releases of dependencies did not all work](dependency-bounds.md)
- [A GPU's self-test left most of a contribution unchecked](device-self-test.md)
- [A host that flushed subnormal floats was convicted](floating-point-mode.md)
- [Duplicate or Latin-1 package metadata defeated the comparison of dependencies](irregular-package-metadata.md)
- [A conda package that a plug-in imported late had no digest](late-conda-dependencies.md)
- [A hard link to a package without a RECORD stopped the signing](late-dependency-without-a-record.md)
- [With NumPy 2.5, no server started](numpy-array-alias.md)
- [A plug-in can convict an honest host](plugin-convictions.md)
- [Errors of a plug-in that held finality for good](program-errors-that-held-finality.md)
- [The release check mishandled errors and missing files](release-check-errors.md)
- [A volunteer that installed the successor's release was convicted](release-installed-while-running.md)
- [A replaced dependency, compiled module or data file convicted an honest volunteer](replaced-dependencies.md)
- [Resuming after a reinstallation without a restart (failed attempts)](resuming-without-a-restart.md)
- [The volunteer's service worked during a pause, outside its hours, or on another GPU](service-misses-its-settings.md)
- [Ctrl-C did not stop a volunteer during its self-test](stop-during-self-test.md)
- [A change that raised no audit event convicted a running volunteer](unobserved-file-reads.md)
- [With a full state directory, a plug-in's host equivocated](unrecorded-header.md)
- [`replay` of 0.1.0 refuses a correct certificate](voided-passes-and-release-0.1.0.md)
- [Nodes imported modules from the working directory](working-directory-imports.md)
- [A referee with a wrong installation of a plug-in convicted honest keys](wrongly-installed-referee.md)

### Exports and verification

- [A model card stated local steps that no contribution had](amended-steps-in-model-cards.md)
- [Wrong counts in certificates](certificate-counts.md)
- [A verified checkpoint pointed to remote code](code-keys-of-a-configuration.md)
- [Proofs, rankings and successors disagreed about credit after a proved fake](credit-of-proved-fakes.md)
- [Two documented ways to export failed](documented-export-calls.md)
- [`/v1/evidence` had no answer for some rollbacks](evidence-of-a-presumption.md)
- [No export ended after a group's loss in a run with a caught cheater](export-after-group-loss.md)
- [Replay skipped the audit draws](export-draw-coverage.md)
- [`export` deleted other files through a link](export-foreign-files.md)
- [A successful `export` did not replay](export-repair.md)
- [`export` never ended at a mirror without the ledger's end](export-short-ledger.md)
- [`export` trusted its unsigned index](export-trusted-index.md)
- [`export` took an outage of the archive for a missing sum](export-without-sums.md)
- [The independent verifier refused genuine exports](independent-verifier-convictions.md)
- [The Node.js verifier refused correct runs](independent-verifier-gaps.md)
- [A restore lost the withdrawal of an earlier round](lost-withdrawal-of-an-earlier-round.md)
- [An advisory raised no alert](missed-advisory-alert.md)
- [Genuine checkpoints were refused, or called diverged](model-card-comparison.md)
- [Six commands had six rules for exit status 0](one-exit-status.md)
- [`replay` held one execution per thread](replay-execution-memory.md)
- [`replay` refused a genuine export of a plug-in at random](replay-hash-seeds.md)
- [`replay` named no conviction after a pardon](replay-pardons.md)
- [`replay` mixed two rounds in one report](replay-report-round.md)
- [Commands and files omitted an advisory that they knew](reported-advisories.md)
- [Other runs' keys convicted honest keys](reports-of-unrelated-runs.md)
- [An interrupted first export started again at entry 1](resumed-ledger-downloads.md)
- [`fetch` and `init` deleted a user's `.incomplete`](staging-directory-name.md)
- [An old credit notice hid a conviction](stale-credit-notice.md)
- [A killed `export` did not resume in a container](temporary-names-in-a-container.md)
- [`fetch` failed with two lists of witnesses](two-lists-of-witnesses.md)
- [Two invalid arguments raised undocumented errors](unchecked-export-arguments.md)
- [Old replies passed for current ones](unsigned-answers.md)
- [A watcher exceeded the memory with which it admitted its samples](watcher-exceeds-its-memory.md)
- [A watcher reported its fakes to a removed referee](watcher-reports.md)
- [A watcher left its retries to its caller](watcher-retries.md)
- [A watcher dropped samples silently, or never finished them](watcher-samples.md)
- [A watcher moved to a successor without the old run's last rounds](watcher-skipped-rounds.md)
- [A restarted witness cosigned the round that it had found false](witness-forgot-its-finding.md)
- [What readers and witnesses still cannot check](witness-limits.md)
- [A plain watcher made a copy of a witness's directory pass as the original](witness-stamp-renewed-by-plain-watcher.md)

### The archive and aggregators

- [Files outside the data directory ended an aggregator](aggregator-node-files.md)
- [A new archive was said to have lost objects](archive-added-after-pruning.md)
- [The archive could not free a disk without a free byte](archive-and-full-disk.md)
- [Several short clock steps ended the wait for the archive](archive-clock-steps.md)
- [Which errors of the archive mean a loss](archive-error-classes.md)
- [One bad object, or a rate limit, stopped the archive's repair](archive-object-losses.md)
- [One member uploads each object after an outage of the archive](archive-takeovers.md)
- [The archive lost two missed fakes](archived-round-backups.md)
- [The archive lost a missed fake](archived-round-parities.md)
- [A removed replica predicted every audit](beacon-of-a-removed-replica.md)
- [Backups that could not be evicted stopped the run](blocked-evictions.md)
- [A replaced aggregator called itself complete too early](complete-replacement.md)
- [A move never ended after the loss of its source and its target](conclusive-answers-during-a-move.md)
- [`declare-lost` missed an aggregator that was ahead](declaration-missed-an-aggregator.md)
- [`declare-lost` waited for a removed aggregator](declaration-with-former-groups.md)
- [An old `node.toml` gave up a round's only backup](default-backup-eviction.md)
- [One outage ended the archiving of states on some stores](deletion-of-an-absent-object.md)
- [Non-final rounds took every file descriptor](descriptor-reserve.md)
- [A timeout or a lost object pruned a round that retention keeps](early-sum-adoption.md)
- [A substitute's second header convicted nobody once its host was convicted](equivocation-on-a-struck-slot.md)
- [A short disk evicted the backup of a round with a damaged block](eviction-of-a-damaged-round.md)
- [A referee's restart lost its proof of a final fake](fakes-found-by-a-repair.md)
- [Exchanged update files of release 0.2.0 were served](files-without-a-trailer.md)
- [A lost group never recovered if the run once had a rollback](group-loss-after-rollback.md)
- [Repairs after the loss of a group run in the order of their rounds](group-loss-order.md)
- [A hanging archive stopped the repair of non-final rounds](hanging-archive-and-open-rounds.md)
- [Nothing maintained a backup once it was the only copy](last-copies-of-a-sum.md)
- [A late archive let a snapshot of all machines fork the run](late-archive-after-a-cold-start.md)
- [One missing delta in the archive kept a lost group from rebuilding](lost-delta-after-group-loss.md)
- [An aggregator's work was quadratic in its stripes](many-stripes.md)
- [A move never ended while its group lacked a round](moves-with-lost-rounds.md)
- [An aggregator served the optimizer state of a damaged snapshot](optimizer-of-a-damaged-snapshot.md)
- [A balance put two members of a group on one machine](order-of-a-stripes-moves.md)
- [The history checker missed every outage of a run with a move](outages-after-a-move.md)
- [No scrubber read the copies of a partly copied round](partly-copied-rounds.md)
- [An aggregator asked for a payload that its full disk could not take](payload-requested-for-a-full-disk.md)
- [`plan` omitted the parities](plan-omitted-parities.md)
- [`export` omitted a round's sum on one member's word](pruned-on-one-members-word.md)
- [Retention keeps a round's sum](pruned-round-sums.md)
- [The repair of an empty disk ranked all missing rounds for each batch](quadratic-repair-ranking.md)
- [Aggregators erased intact updates after a passing read error](read-outages.md)
- [Aggregators stalled for the square of the fleet after a recomputation](recomputed-round-costs.md)
- [Newly found losses starved the repairs that had begun](repair-order-after-archive-loss.md)
- [A waiting repair downloaded its whole round again and again](repeated-archive-downloads.md)
- [A loss in the archive, together with a further fault](replacements-and-archive-losses.md)
- [An aggregator stalled for 20 s when it restarted during many verdicts](restart-during-many-verdicts.md)
- [A second drain undid the first](second-drain.md)
- [Repair after a large loss in the archive filled the disks](short-disk-after-archive-loss.md)
- [Space that a short disk could not get back](short-disk-after-rollback.md)
- [A peer's short range crashed a healthy aggregator](short-range-from-a-peer.md)
- [A SIGHUP for a node's unit ended its gateways](sighup-and-gateways.md)
- [A parity that every member had skipped was never built](skipped-parities.md)
- [`declare-lost` counted positions from before the survivor's pause](stale-positions-in-a-declaration.md)
- [An aggregator's start read one file per pruned round](start-of-an-old-aggregator.md)
- [A lagging aggregator answered `stored` for an accepted upload](stored-after-accepted.md)
- [A struck fake was given up while its only holder restarted](struck-fake-on-a-silent-member.md)
- [A reproducible struck update was given up](struck-update-under-a-false-commitment.md)
- [An aggregator served another round's file for good](swapped-round-files.md)
- [Replies that an aggregator used without a check](unchecked-peer-replies.md)
- [Hosts waited for good for a lost abandoned delta](undoing-lost-deltas.md)
- [Updates were named only by their sum](updates-named-by-sum.md)
- [One wrong value in an aggregator kept a third of the hosts out of every round](wrong-refusals-of-an-aggregator.md)
- [One wrong value in a repair stopped the referee](wrong-values-in-repairs.md)

### Audits and referees

- [The leader and the referee ignored `amend timing`](amended-timing-in-leader-and-referee.md)
- [One anonymous report stopped a replica](anonymous-reports.md)
- [`audit --round` waited minutes for a silent cheater](audit-command-behind-a-silent-game.md)
- [`audit --round` denied a fake that the referee had proved](audit-of-a-convicted-host.md)
- [Auditors that do not audit, and keys that get no audits](auditors-that-do-not-audit.md)
- [An audit on a lost base stopped finality for good](audits-on-a-lost-base.md)
- [A backlog of 140,000 audits stalled the leader and the referees](backlog-of-returning-auditors.md)
- [A recomputed round never sealed although an honest key could work](blocked-recomputation.md)
- [Each convicting verdict judged all pending headers again](bursts-of-false-verdicts.md)
- [A challenge could wait until its round was final](challenge-behind-the-draws.md)
- [The history checker rejected a correct `invalid`](challenge-of-a-damaged-header.md)
- [`audit --round` gave no verdict, or a wrong one](challenge-outcomes.md)
- [One false challenge made a run with two work levels unreplayable](claim-signature-suffix.md)
- [A leader with a wrong state revealed a secret early](confirmed-reveals.md)
- [A pardon lowered the counter of convictions](conviction-counter.md)
- [A lying challenger escaped if its partner copied its result](copied-challenges.md)
- [A sampled run stopped after a rollback dropped a pass](coverage-of-dropped-passes.md)
- [A sampled run selected no coverage audit after its auditors had left](coverage-without-auditors.md)
- [A key's 65th equivocation was dropped](deferred-suspicions.md)
- [A round became final while the repeat that exposed a colluder was in dispute](dispute-of-abandoned-work.md)
- [One wrong value in the leader made a ledger fail its replay](draw-inputs.md)
- [A hint was executed until its round was final, and held that round](endless-hint.md)
- [With a slow referee, a key on probation never returned](endless-trials.md)
- [Clones of an honest key were convicted on a random slot](equivocation-on-a-varying-slot.md)
- [Safety depended on the fleet's idle time](every-pass-repeated.md)
- [An aggregator dropped evidence of equivocation](evidence-after-pardon.md)
- [A busy referee let the passer of a presumed fake escape](expiring-presumed-passes.md)
- [A pardoned key kept its final audits](final-audits-of-a-pardoned-key.md)
- [Final fakes made the referee distrust itself](final-fakes-as-references.md)
- [A scripted forger equivocated by accident](forger-that-equivocated.md)
- [A referee's outage made two online parties look silent](game-after-a-referees-outage.md)
- [A conviction had no operation and no fraud proof](games-after-verdicts.md)
- [A header of the other work level hid an equivocation](header-of-the-other-level.md)
- [An earlier conviction hid a false pass](hidden-false-passes.md)
- [Silent auditors held finality for 40 round lengths beside an idle referee](idle-referee-and-silent-auditors.md)
- [A late pass of a fake convicted nobody](late-duplicate-passes.md)
- [Two late headers convicted nobody in a plug-in's run](late-equivocations.md)
- [A faulty referee convicted every key once all rounds were final](mass-conviction-in-an-idle-run.md)
- [An added referee could not move, and `plan` accepted edits that the run ignores](moved-referee.md)
- [Proved offences that convicted nobody](offences-after-pardons.md)
- [A false challenge or an equivocation did not ban a key whose probation was pending](offences-during-a-pending-probation.md)
- [Two values of `HTTPS_PROXY` did not work](proxies-with-tls-or-unicode-passwords.md)
- [A removal erased the inputs of a fake that a repair had found](rechecks-of-suspected-fakes.md)
- [A referee that is added during a game logs its parties as silent (open)](referee-added-during-a-game.md)
- [A recomputed round waits while no volunteer can substitute](referee-as-substitute.md)
- [A long backlog blocked the referee's event loop](referee-backlog.md)
- [Removed and malformed referees on the nodes](referee-membership.md)
- [The owner's files and the ledger disagreed about referees](referee-orders.md)
- [`amend keys` admitted a referee whose order was refused](referee-without-an-order.md)
- [A referee without a reference trusted its installation](referee-without-references.md)
- [The referee served less urgent work first](referee-work-order.md)
- [A wrong referee's refusal ended a round's repair](refusals-of-a-wrong-referee.md)
- [An unchecked fake convicted a pardoned key again](replayed-abandoned-headers.md)
- [Replayed challenges and equivocations](replayed-statements.md)
- [Many addresses could delay a true report of a fake](report-queue.md)
- [An amendment shortened the challenge window of committed rounds](shortened-challenge-window.md)
- [One colluder could end the audit of a convicted key's final fake](single-pass-final-audits.md)
- [Starting a slot beside an audit's step (failed attempt)](slot-beside-an-audit-step.md)
- [An auditor uploaded an update](slot-offered-to-an-auditor.md)
- [Why seed 52001615 exceeded the simulator's limit on progress](slow-finality-of-one-seed.md)
- [A failover dropped the spare audits](spares-after-a-failover.md)
- [A referee that doubted itself kept a wrong volunteer waiting](stale-doubt-of-the-referee.md)
- [Reports of absent headers starved a watcher's true report](starved-reports.md)
- [Suspected fakes kept the referee from getting a reference](suspected-fakes-without-references.md)
- [A test needed one fake to escape the sample](timed-fakes-and-the-sample.md)
- [One transient error convicted an honest auditor](transient-audit-error.md)
- [A key skipped its trial when a round's headers arrived together](trial-at-the-deadline.md)
- [One wrong value in a referee logged wrong losses and paused the run](unconfirmed-losses.md)
- [Two equivocations that no design proves](unproved-equivocations.md)
- [A referee's wrong installation ended the wait for its verdict](verdicts-during-a-mismatch.md)
- [In a version 1 run, an amended audit policy applies to the open round](version-1-policy-amendments.md)
- [One entry reassigned a whole backlog of audits](version-1-reassignment.md)
- [Silent auditors limited a sampled version 1 run to one coverage audit in 40 round lengths](version-1-silent-auditors.md)
- [A varying slot stopped a version 1 run for good](version-1-varying-slots.md)
- [Replicas counted all voided passes again for each certificate](voided-pass-counts.md)
- [A version 1 run never rechecked final work whose pass was void](voided-work-of-version-1.md)
- [Keys that withhold repeats slow a busy run (open)](withheld-repeats.md)
- [One wrong value in a referee's program struck honest work](wrong-program-in-a-referee.md)
- [One wrong run id convicted an honest host](wrong-run-id-in-a-referee.md)

### Replicas

- [A read outage at the start dropped intact anchors](anchor-dropped-in-a-read-outage.md)
- [Aggregators anchored themselves to a ledger that they rejected](anchor-on-a-rejected-ledger.md)
- [A failed write of a follower's anchor was not repeated](anchor-write-not-repeated.md)
- [The page cache answered the probe of a failed volume](cached-read-probe.md)
- [A rollback multiplied a client's copies of the weights](client-weights-memory.md)
- [A waiting `servers promote` never ended](concurrent-promotions.md)
- [One replica's wrong history stayed in a healthy aggregator](confirmed-final-rounds.md)
- [One flipped bit in `node-orders` kept a node out for good](damaged-node-orders.md)
- [A restart truncated a segment that had been repaired](damaged-segment-header.md)
- [Release 0.2.0 accepted upgraded replica directories](downgraded-replicas.md)
- [Keeping a stalled leader's term lengthens the outage](extending-a-stalled-leaders-term.md)
- [A failed mount at the first upgraded start began a second ledger](failed-mount-at-an-upgrade.md)
- [A recovery acknowledged records whose only sync had failed](failed-write-back.md)
- [A replica called intact log entries damaged](false-report-of-a-damaged-entry.md)
- [Five servers stopped after two failures](five-machines-with-three-copies.md)
- [A run with one replica could not add another](growing-a-single-replica.md)
- [Handovers and suspensions under overload](handovers-under-overload.md)
- [A replica whose reads hung kept its volunteers](hanging-log-read.md)
- [An I/O error in the history ended a replica at its start](history-errors-at-start.md)
- [Records that moved to another index](history-record-positions.md)
- [Intermittent read errors erased committed entries on every replica](intermittent-read-errors-on-replicas.md)
- [Repeating an interrupted `servers add` admitted two nodes](interrupted-addition.md)
- [An invite did not outlast its replicas](invites-after-all-replicas-changed.md)
- [Old replies, short forks and replaced keys passed online checks](ledger-notices.md)
- [An outage of the replicas' disks closed challenge windows](ledger-time-during-disk-outages.md)
- [What no check of a wrong result can do](limits-of-wrong-value-checks.md)
- [One replica's clock decided whether a link had expired](link-expiry-by-one-clock.md)
- [A replica without the current beacon chain stopped the run](missing-replica-keys.md)
- [One failing machine stopped the run](one-failing-machine.md)
- [One replica's wrong value restarted a healthy referee](one-rejection-of-a-provisional-anchor.md)
- [An aggregator that reached only one serving replica could not start](one-serving-replica-in-reach.md)
- [A leader with a slow disk refused every order for 90 s](orders-behind-a-slow-disk.md)
- [Overlapping removals left the beacon chain with a removed replica](overlapping-removals.md)
- [Attempts to reproduce overload and memory growth](overload-and-memory-checks.md)
- [Slots lost in the round after a replica falls silent](polls-at-a-silent-replica.md)
- [Two followers granted each other's pre-vote](pre-vote-ties.md)
- [A token of a clean stop does not prove a replica's disk current](proving-a-clean-stop.md)
- [Nodes wrote into another directory after a mount or an unmount](replaced-data-directory.md)
- [After a power cut, a replaced machine copied the whole ledger](replacement-after-a-power-cut.md)
- [A replaced replica counted as complete too early](replica-copy-metrics.md)
- [A replica without free inodes was never suspended](replica-without-inodes.md)
- [One wrong value in a replica or a follower](replica-wrong-values.md)
- [A leader on a saturated core stopped ledger time, and kept leading](saturated-leader.md)
- [The servers' memory grew in long runs](server-memory-growth.md)
- [Readers stalled the run after each conviction](shared-recounts.md)
- [A single replica dropped damaged last entries](single-replica-anchor.md)
- [A reply mixed two states of the ledger](single-state-replies.md)
- [Readers believed a replica that was not serving](status-of-non-serving-replica.md)
- [A suspension that could not commit blocked two healthy replicas](uncommitted-suspension.md)
- [Nothing reported a replica whose history directory failed](unreported-history-errors.md)
- [Leads about audits and finality that showed no bug](unreproduced-ledger-leads.md)
- [A power cut emptied an added replica's beacon key](unsynced-files-of-an-added-node.md)
- [The URL of a lagging replica failed every command](url-of-a-replica-that-does-not-serve.md)
- [Confirming verdicts stalled the leader](verdicts-stalled-the-leader.md)
- [One failure during a promotion stopped the run](voter-lost-during-a-promotion.md)
- [The watchdog missed a hang that held the interpreter lock](watchdog-and-native-code.md)
- [Each conviction read the whole history, and withheld certificates meanwhile](work-index.md)
- [Wrong counters, settings and keys](wrong-counters.md)
- [One wrong value in the leader made a ledger that never replays](wrong-draws-of-a-leader.md)
- [More seeds with wrong values](wrong-value-seeds.md)

### Volunteers and the network

- [Clients ignored `amend timing`](amended-timing-in-clients.md)
- [Clients believed another run, and exited at another role](answers-of-another-run.md)
- [`join_run` exceeded its CPU limit](api-thread-pools.md)
- [An approved applicant ended after a restart or with a full disk](applicant-lacked-recoveries.md)
- [An application's reply missed an approval that came during the request](application-during-an-approval.md)
- [A backlog at another gateway delayed a shared read](backlog-at-another-gateway.md)
- [A host missed every round beside one paused replica](calls-cancelled-before-their-hedge.md)
- [Four sentences about clients, and a lead about the download limit](client-promises.md)
- [Confirming the exclusions cost hosts on slow links their rounds](confirmation-before-computing.md)
- [A dozen idle addresses held every connection](connection-eviction.md)
- [Bodies that took seconds to decode](decoding-limits.md)
- [`--download-mbit` let 8 MiB arrive at the link's speed](download-limit-bursts.md)
- [Error replies repeated the request](error-reply-size.md)
- [One address's reads stopped certificates and notices](fair-read-queues.md)
- [A first `join` failed on a full home directory](first-join-on-a-full-home.md)
- [A flood of one link kept out the applicants of all links](flood-of-one-link.md)
- [Three gaps in the checks of exports and the search for documents](gaps-in-downloads-and-searches.md)
- [`in_progress` cut off a plain download](in-progress-within-a-body.md)
- [What a client without a key can still delay](keyless-load.md)
- [A lapsed volunteer that returns alone](lapsed-volunteer-alone.md)
- [Slow senders delayed the owner's large orders](large-orders-behind-slow-senders.md)
- [Three leads on clients](leads-on-clients.md)
- [A transfer that an outage had lost held its client for 20 s](lost-transfers.md)
- [Slow readers at most addresses slowed down all downloads](many-slow-readers.md)
- [A mirror's replies could end a volunteer](mirror-replies.md)
- [Hosts that were fast enough missed rounds](missed-rounds-of-fast-hosts.md)
- [One silent aggregator hid the others' `not_found`](not-found-beside-a-silent-node.md)
- [A nearly full state directory kept its partial snapshot](partial-snapshot-on-a-full-disk.md)
- [A node logged `RuntimeError` from `_write_frame`](ping-on-a-closed-transport.md)
- [Long polls reached a proxy's timeout](polls-behind-proxies.md)
- [Four reads ignore `min_log_index` and `epoch`](reads-without-a-position.md)
- [The documented cache hid `in_progress` from readers](rebuilds-behind-a-cache.md)
- [A repeated upload got `stale_base` although it kept its slot](retries-at-learning-rate-zero.md)
- [`export` gave up while a healthy aggregator was sending](retry-timeout-during-a-transfer.md)
- [Second copies in the first overloaded round](second-copies-on-full-links.md)
- [A host on a slow link sent one update twice (untraced)](second-copy-on-a-slow-link.md)
- [One slow reader lowered every download's rate](slow-reader-link-estimate.md)
- [A slow reader kept a whole array of an aggregator](slow-readers-of-a-state.md)
- [`fetch --round` of a large model gave up during the rebuild](slow-rebuilds.md)
- [Relays of small updates stalled aggregators inside TLS](small-relays-over-tls.md)
- [A snapshot of a lost history displaced the final one](snapshot-of-lost-history.md)
- [A proxy with TLS that closes a tunnel makes a volunteer print tracebacks](tls-proxy-tracebacks.md)
- [Turns for uploads sustained themselves on idle links](turns-for-small-uploads.md)
- [A host lost every slot at an aggregator that could not reach its group](upload-held-until-the-seal.md)
- [A volunteer exceeded the memory with which it was admitted, or leaked it](volunteer-exceeds-its-memory.md)
- [`join` and `audit` ended wrongly](volunteer-exit-status.md)
- [Granting memory was quadratic in the waiting addresses](waiting-addresses.md)

### Tests and checkers

- [The live upgrade passed without checking its history](checked-live-upgrade.md)
- [Blind spots of the history checker](checker-blind-spots.md)
- [The history checker excused too much (b570071, and held rounds)](checker-exemptions.md)
- [`loadtest` reported a false violation for a pretrained model](checker-initial-weights.md)
- [The demo convicted without naming the false operation](demo-without-a-fraud-proof.md)
- [The simulator's check of P1 was lax during changes of servers](durability-checks-of-server-changes.md)
- [Faults among 20,000 hosts on separate machines](faults-among-twenty-thousand-hosts.md)
- [A test of body scheduling depended on CPU time](flaky-body-limit-test.md)
- [Which admitted faults are limits, and which are open bugs](limits-and-open-bugs.md)
- [The live upgrade could not start from 0.4.0](live-upgrade-from-a-compatible-release.md)
- [`loadtest` failed in a run with retention](loadtest-retention.md)
- [Mutation testing did not reach the compiled rules](mutants-of-compiled-rules.md)
- [New simulator seeds for release 0.5.0](new-seeds-of-0.5.0.md)
- [A review of six loosened tests, and of the skipped ones](smaller-weakened-tests.md)
- [Twelve known limits had no test, and three statements were inexact](tests-of-the-limits.md)
- [Four tests on real processes failed in one CI run](tests-that-failed-under-load.md)
- [The history-bound scenario capped its cheater after a failure](uncapped-history-bound.md)
- [The history checker excused cases without checking their conditions](unchecked-exemptions.md)

### Commands, orders and keys

- [The dashboard's warning of a delay ignored `amend timing`](amended-timing-in-the-dashboard.md)
- [`amend schedule` accepted a rate of 0](amended-zero-rate.md)
- [The steps of a key rotation left out the cache](cache-after-key-rotation.md)
- [The expiry warning came late](certificate-expiry-warning.md)
- [Two `amend add-referee` wrote one directory](concurrent-amendments.md)
- [A repeated `init` destroyed the shards of one that was still running](concurrent-creation.md)
- [Two directories issued the same invite index at the same moment](concurrent-invites.md)
- [A confirmed order became unconfirmed again after a power loss](confirmed-order-after-a-power-loss.md)
- [The credit of a participant who had yet to enroll was `invalid`](credit-before-enrollment.md)
- [The dashboard misreported incidents](dashboard-incidents.md)
- [The default start and end tokens of Transformers](default-delimiters.md)
- [The limit on arrays refused a valid removal](dense-orders.md)
- [A removal and a hand-over did not wait for rechecks](due-rechecks.md)
- [A fraud proof kept removed data](fraud-proofs-with-training-data.md)
- [Three gaps of the key generations](gaps-of-key-generations.md)
- [A small last file was held out entirely](held-out-last-file.md)
- [Replacing the replicas one by one lost the invite count](invite-count-of-a-replacement.md)
- [`invite` signed useless invites for a run that had ended](invites-of-an-ended-run.md)
- [A restored run directory brought a leaked peer key back](key-generations.md)
- [Four leads on model data and deployment](leads-on-model-data.md)
- [Six leads on the owner's commands](leads-on-owner-commands.md)
- [What an old directory or an earlier run left behind](leftovers-of-earlier-runs-and-backups.md)
- [`up` stopped healthy nodes, stopped supervising, and left a worker behind](local-supervision.md)
- [The dashboard misled in several states](misleading-dashboard-states.md)
- [`init` signed model files that Transformers cannot read](model-files-with-a-byte-order-mark.md)
- [`init` trained another model or text than it was given](model-import.md)
- [Two leads that showed no bug](offline-orders-and-forged-markers.md)
- [A reader submitted lost orders after a restore](order-authorizations.md)
- [Refused orders that applied, and applied orders that failed](order-outcomes.md)
- [`submit --sign-again` refused an earlier release's rotation](overtaken-rotation-of-an-earlier-release.md)
- [The pace alert missed a run that repeats slowed down](pace-alert-and-repeats.md)
- [`init` signed a Parquet file whose checksum showed damage](parquet-page-checksums.md)
- [`plan` counted no space for rollbacks](plan-omitted-rollbacks.md)
- [A rollback made a healthy leader report a wrong value](plans-checked-before-their-confirmation.md)
- [The dashboard hid a presumption's recomputation, and failed on its finding](presumptions-on-the-dashboard.md)
- [Orders that replicas refuse](refused-orders.md)
- [Two faults of a command that repeats an unconfirmed order](repeated-unconfirmed-orders.md)
- [A replaced server certificate stayed valid](replaced-server-certificates.md)
- [A rolling restart could not go on after a change of name](restart-order-after-a-rename.md)
- [A rotation in an outdated copy locked out an added node](rotation-in-an-outdated-copy.md)
- [`amend keys` in another copy of the run directory locked out added nodes](rotation-in-another-copy.md)
- [Commands misjudged the run file](run-file-edits.md)
- [An amended schedule applied late](schedule-amendment-start.md)
- [`submit --sign-again` and key rotations](signing-orders-again.md)
- [`up` waited silently for replicas without their ledger](silent-up-without-a-ledger.md)
- [Chat transcripts were trained with their special tokens spelled as text](special-tokens-in-documents.md)
- [An interrupted `init` of an earlier release left keys behind](staged-run-of-an-earlier-release.md)
- [A replica that had been cut off vouched for a restored ledger](stale-verification.md)
- [One unreadable file left a referee ready but idle](unreadable-suspect-cases.md)
- [A power cut after a deployment left empty node directories](unsynced-deployment.md)
- [`up` sometimes said that a held replica was not ready](up-warned-of-a-held-ledger.md)
