# Journal

Each page records one design decision: the problem, the options that were tried with their numbers, and the wrong
guesses. A page describes the code at the time of that decision, and [the manual](../README.md#documentation) describes
it today. [`bugs`](bugs) has a page for each kind of bug, and [the known issues](../README.md#known-issues) list the open ones.

Language models wrote Muster and this journal. Every review, reading of code and judgement reported here is a model's,
and "I" is a model. "By reading" means that a model inferred the statement from the code, and did not reproduce it.

| Area | Pages |
|---|---|
| Figures | [Baseline](baseline.md), [roofline](roofline.md), [the storm at full scale](full-scale.md), [the same on 0.4.0](scale-0.4.0.md), [where its time goes in 0.5.0](storm-time-0.5.0.md), [the benchmarks of 0.4.0](release-benchmarks-0.4.0.md), [of 0.5.0](release-benchmarks-0.5.0.md), [version 0.1.0](first-release-figures.md), [the heaviest loads](heaviest-loads.md), [the cost of the correctness fixes](cost-of-correctness-fixes.md) |
| SQL | [Compiler](catalog.md), [values](values.md), [JSON](exact-json.md), [collations](collations.md), [errors on another tenant's row](prefilters.md), [query forms](query-forms.md), [re-executed queries](reexecution.md), [mutation forms](mutation-forms.md), [`WITH`](with-clauses.md), [the values of pending writes](pending-values.md), [access](access.md), [declared access](declared-access.md), [checking old definitions again](recheck-from-source.md) |
| What a device shows | [Overlay](overlay.md), [retaining rows](overlay-retention.md), [conflicting promises](overlay-conflicts.md), [holds](holds.md), [undo](undo-revisions.md), [random sweeps](overlay-sweeps.md), [refilling a window](window-refill.md), [one path for all queries](query-sources.md), [the status of a result](freshness.md), [its time](result-times.md), [screens offline](offline-screens.md) |
| The device | [Store and state machine](device-sync.md), [full disks and erasure](device-storage-safety.md), [a damaged schema](schema-copy.md), [encryption](store-encryption.md), [CPU and memory](device-cpu.md), [work per change](device-work.md), [web SDK](web-sdk.md), [Kotlin SDK](kotlin-sdk.md), [Node.js SDK](node-sdk.md), [React Native, Swift and Android](mobile-sdks.md) |
| The network | [Transports](transports.md), [slow links](slow-links.md), [attachments](attachments.md), [the right to name one](attachment-rights.md) |
| The node | [Views](views.md), [its records](node-records.md), [warm views](warm-views.md), [cold starts](cold-start.md), [hydration](hydration.md), [partitions](partitions.md), [a storm's stages](storm-stages.md), [isolation](isolation.md), [slow failures](slow-failures.md), [failure at peak](failure-at-peak.md), [the connection budget](connection-budget.md), [limits](node-limits.md), [CPU](node-cpu.md), [the storm's tail](storm-tail.md), [overlapping its stages](storm-pipeline.md), [shards](shards.md), [moves of keys](key-moves.md), [their proofs](move-proofs.md), [copies of shards](copied-shards.md) |
| Large sets | [On the device](set-storage.md), [on the node](set-transfer.md), [snapshots](set-snapshots.md), [when deltas are sent](set-rounds.md) |
| Writes | [Throughput](push-throughput.md), [transaction boundaries](transaction-boundaries.md), [a transaction per backlog](backlog-transactions.md), [concurrent pushes](push-concurrency.md), [their admission](push-admission.md), [the cost per write](cost-per-write.md), [per transaction](transaction-costs.md), [an application's transactions](application-transactions.md), [verdicts](write-verdicts.md), [verdicts without source text](verdicts-by-trial.md), [hidden dependencies](hidden-dependencies.md), [the rule that replaced their trials](dependent-write-rule.md), [silent skips](replaced-rows.md), [an audit of decisions by text](decisions-by-text.md), [epochs](epoch-fence.md), [proving a position](commit-proofs.md), [restores](restores.md), [the restore rule](restore-rule.md) |
| PostgreSQL | [Change stream](change-stream.md), [bulk transactions](bulk-transactions.md), [work that grows with the nodes](work-per-node.md), [failover](database-failover.md), [schema changes](schema-changes.md), [rolling upgrade](rolling-upgrade.md), [compatible migrations](compatible-migrations.md), [unsupported releases](unsupported-releases.md) |
| Test tools | [Fleet simulator](simulator.md), [its size](fleet-size.md), [many machines](many-machines.md), [seeding](seeding.md), [local clusters](local-clusters.md), [checker](checker.md), [its speed](checker-speed.md), [deterministic simulation](simulation.md), [promise check](promise-check.md), [the test run](test-run.md) |
| Findings | [Fault tests](fault-tests.md), [stricter checks](strict-checks.md), [stricter simulation](strict-simulation.md), [what the checks may accept](check-review.md), [the tests that changed in 0.4.0](changed-tests-0.4.0.md), [those of 0.5.0](changed-tests-0.5.0.md), [their exemptions](check-exemptions.md), [caveats](caveats.md), [costs that remain](remaining-costs.md), [the leads about limits](limit-leads.md), [memory under a cap](memory-under-a-cap.md), [the manual and the installations](manual-check.md), [outside check](outside-check.md), [that of 0.4.0](outside-check-0.4.0.md), [of 0.5.0](outside-check-0.5.0.md), [the code against its dependencies' manuals](documentation-check.md) |
